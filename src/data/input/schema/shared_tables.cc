#include "data/input/schema/shared_tables.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <set>
#include <utility>

#include "data/input/encode/column_names.h"
#include "data/input/encode/values.h"
#include "data/input/schema/absent_columns.h"

namespace nightjar {

absl::StatusOr<std::map<uint32_t, std::string>> SharedTables(const pb::InputSpec* previous,
                                                             const pb::InputSpec& spec) {
  const NameIndex tonight({spec.columns().begin(), spec.columns().end()});
  Names names = tonight.names();  // And then those that only the model has.
  std::map<uint32_t, std::string> trained;
  for (const pb::AbsentColumn& column : KnownColumns(previous)) {
    const uint32_t place = tonight.Find(column.name()).value_or(names.size());
    if (place == names.size()) names.push_back(column.name());
    // A name that is only like tonight's, such as that of a cross, gives way to the exact one.
    if (names[place] == column.name() || !trained.contains(place)) {
      trained[place] = column.encoding().table();
    }
  }
  const NameIndex columns(std::move(names));
  std::map<uint32_t, std::string> tables;
  for (const std::string& text : spec.shares()) {
    const auto refuse = [&](const auto&... reason) {
      return absl::InvalidArgumentError(absl::StrCat("--share ", Excerpt(text), ": ", reason...));
    };
    std::map<std::string, uint32_t> members;
    std::set<std::string> joined;  // The tables that some of them have already.
    const Names given = absl::StrSplit(text, ',');
    for (const std::string& name : given) {
      const std::optional<uint32_t> place = columns.Find(name);
      if (!place) {
        return refuse(Excerpt(name), " is not among the features, which are ",
                      ListNames(tonight.names()));
      }
      members.emplace(columns.names()[*place], *place);
      if (tables.contains(*place)) joined.insert(tables[*place]);
      if (trained.contains(*place)) joined.insert(trained[*place]);
    }
    if (members.size() < 2) return refuse("it takes two or more columns, as in ad,clicked_ads");
    if (joined.size() > 1 || joined.contains("")) {
      return refuse(
          "these columns have separate tables, in the model of --init or by another --share. Name "
          "all of a table's columns together, and train a new model");
    }
    const auto name_of = [](std::string* out, const auto& member) { *out += member.first; };
    if (joined.empty()) joined.insert(absl::StrJoin(members, ",", name_of));
    for (const auto& [name, place] : members) tables[place] = *joined.begin();
  }
  return tables;
}

}  // namespace nightjar
