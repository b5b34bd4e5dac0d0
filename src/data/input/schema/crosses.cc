#include "data/input/schema/crosses.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/column_names.h"
#include "data/input/encode/values.h"
#include "data/input/schema/absent_columns.h"

namespace nightjar {
namespace {

constexpr std::string_view kNoEarlierCrosses = "none";

// A name may itself hold a colon, so each is the longest that fits.
absl::StatusOr<Names> ParseCross(const std::string& text, std::span<const pb::AbsentColumn> known) {
  Names names;
  for (const pb::AbsentColumn& column : known) names.push_back(column.name());
  const NameIndex columns(std::move(names));
  const auto refuse = [&](const auto&... reason) {
    return absl::InvalidArgumentError(absl::StrCat("--cross ", Excerpt(text), ": ", reason...));
  };
  const Names words = absl::StrSplit(text, ':');
  Names crossed;
  for (auto first = words.begin(); first != words.end();) {
    std::optional<uint32_t> column;
    auto last = words.end();
    for (; last != first; --last) {
      const std::string name = absl::StrJoin(first, last, ":");
      column = columns.Find(name);
      // Without its punctuation, "a:b" would be taken for a column named "ab".
      if (column && (last == first + 1 || columns.names()[*column] == name)) break;
    }
    if (last == first) {
      return refuse(Excerpt(*first), " is not among the features, which are ",
                    ListNames(columns.names()));
    }
    const std::string& name = columns.names()[*column];
    if (IsVector(known[*column].encoding())) return refuse("a vector cannot be crossed");
    if (std::ranges::count(crossed, name) > 0 &&
        known[*column].encoding().type() != pb::ColumnEncoding::LIST) {
      return refuse("only a list can be crossed with itself");
    }
    crossed.push_back(name);
    first = last;
  }
  if (crossed.size() < 2) return refuse("it takes two or more columns, as in site:ad");
  return crossed;
}

// The cross with each of its columns replaced by the last feature that a warm start has added to
// it, such as price.cuts3.
Names WithAddedFeatures(const Names& crossed, const NameIndex& columns, const pb::InputSpec& spec) {
  Names latest = crossed;
  for (std::string& name : latest) {
    const pb::ColumnEncoding& own = spec.encodings(static_cast<int>(*columns.Find(name)));
    for (int column = 0; column < spec.encodings_size(); ++column) {
      const pb::ColumnEncoding& other = spec.encodings(column);
      if (other.added() && other.source() == own.source() &&
          IsBucketed(other.type()) == IsBucketed(own.type())) {
        name = spec.columns(column);
      }
    }
  }
  std::ranges::sort(latest);
  return latest;
}

}  // namespace

absl::Status AddCrosses(const pb::InputSpec* previous, pb::InputSpec& spec) {
  const NameIndex columns({spec.columns().begin(), spec.columns().end()});
  std::vector<Names> crosses;
  const std::vector<pb::AbsentColumn> known = KnownColumns(&spec);
  const auto is_present = [&](const std::string& name) {
    return std::ranges::count(columns.names(), name) > 0;
  };
  if (std::ranges::count(spec.crosses(), kNoEarlierCrosses) == 0) {
    for (const pb::AbsentColumn& earlier : KnownColumns(previous)) {
      const auto& crossed = earlier.encoding().crossed();
      if (crossed.empty()) continue;
      crosses.emplace_back(crossed.begin(), crossed.end());
      if (!std::ranges::all_of(crossed, is_present)) *spec.add_absent() = earlier;
    }
  }
  for (const std::string& text : spec.crosses()) {
    if (text == kNoEarlierCrosses) continue;
    NJ_ASSIGN_OR_RETURN(Names crossed, ParseCross(text, known));
    std::ranges::sort(crossed);  // A:B is B:A.
    if (std::ranges::count(crosses, crossed) == 0) crosses.push_back(std::move(crossed));
  }
  std::erase_if(crosses,
                [&](const Names& crossed) { return !std::ranges::all_of(crossed, is_present); });
  for (size_t cross = 0, given = crosses.size(); cross < given; ++cross) {
    Names latest = WithAddedFeatures(crosses[cross], columns, spec);
    if (std::ranges::count(crosses, latest) == 0) crosses.push_back(std::move(latest));
  }
  for (const Names& crossed : crosses) {
    const std::string name = absl::StrJoin(crossed, ":");
    if (std::ranges::count(spec.columns(), name) > 0) {
      return absl::InvalidArgumentError("a column and a cross are both named " + Excerpt(name));
    }
    const auto encoding_of = [&](const std::string& column) -> const pb::ColumnEncoding& {
      return spec.encodings(static_cast<int>(*columns.Find(column)));
    };
    const pb::ColumnEncoding& first = encoding_of(crossed[0]);
    pb::ColumnEncoding encoding;
    encoding.set_type(pb::ColumnEncoding::CROSS);
    encoding.set_source(first.source());
    encoding.set_optional(first.optional());
    encoding.set_added(std::ranges::any_of(crossed, &pb::ColumnEncoding::added, encoding_of));
    encoding.mutable_crossed()->Add(crossed.begin(), crossed.end());
    spec.add_columns(name);
    *spec.add_encodings() = encoding;
  }
  return absl::OkStatus();
}

}  // namespace nightjar
