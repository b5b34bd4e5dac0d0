#include "job/module.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <map>

namespace nightjar {
namespace {

// What each part of the module is, in words for the user, by what it is called.
std::map<std::string, std::string> PartsInWords(const pb::ModuleSpec& module) {
  const auto list = [](const auto& names) { return "[" + absl::StrJoin(names, ", ") + "]"; };
  std::map<std::string, std::string> parts{{"the list of raw numbers", list(module.numbers())},
                                           {"the list of further labels", list(module.labels())}};
  for (const pb::ModuleTable& table : module.tables()) {
    parts["'" + table.name() + "'"] =
        absl::StrCat(table.shared() ? "a shared" : "a", " table of width ", table.width(), " for ",
                     list(table.columns()));
  }
  for (const pb::ModuleTensor& tensor : module.tensors()) {
    const char* role = tensor.role() == pb::ModuleTensor::TRAINED  ? "a trained "
                       : tensor.role() == pb::ModuleTensor::SUMMED ? "a running "
                                                                   : "a constant ";
    parts["'" + tensor.name() + "'"] = role + tensor.type();
  }
  return parts;
}

}  // namespace

std::optional<std::string> ModuleChange(const pb::ModuleSpec& before, const pb::ModuleSpec& now) {
  auto were = PartsInWords(before);
  auto are = PartsInWords(now);
  for (const auto& [name, what] : are) were.try_emplace(name, "absent");
  for (const auto& [name, was] : were) {
    const std::string& is = are.try_emplace(name, "absent").first->second;
    if (is != was) return absl::StrCat(name, " was ", was, ", and is now ", is);
  }
  return std::nullopt;
}

}  // namespace nightjar
