#include "job/module.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <cmath>
#include <map>

namespace nightjar {
namespace {

// What each part of the module is, in words for the user, by what it is called.
std::map<std::string, std::string> PartsInWords(const pb::ModuleSpec& module) {
  const auto list = [](const auto& names) { return "[" + absl::StrJoin(names, ", ") + "]"; };
  std::map<std::string, std::string> parts{{"the list of raw numbers", list(module.numbers())},
                                           {"the list of further labels", list(module.labels())}};
  std::vector<std::string> vectors;
  for (const pb::ModuleVector& vector : module.vectors()) {
    vectors.push_back(absl::StrCat(vector.column(), " of width ", vector.width()));
  }
  parts["the list of vectors"] = list(vectors);
  for (const pb::ModuleTable& table : module.tables()) {
    parts["'" + table.name() + "'"] =
        absl::StrCat(table.shared() ? "a shared" : "a", " table of width ", table.width(), " for ",
                     list(table.columns()));
  }
  for (const pb::ModuleTensor& tensor : module.tensors()) {
    const char* role = tensor.role() == pb::ModuleTensor::TRAINED    ? "a trained "
                       : tensor.role() == pb::ModuleTensor::CONSTANT ? "a constant "
                                                                     : "a running ";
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

std::optional<std::string> OtherSketch(const pb::ModuleSpec& before, const pb::ModuleSpec& now) {
  constexpr double kRounding = 1e-5;
  for (const pb::ModuleSketch& is : now.sketches()) {
    const auto was = std::ranges::find(before.sketches(), is.name(), &pb::ModuleSketch::name);
    if (was == before.sketches().end()) continue;
    if (std::abs(is.projection() - was->projection()) > kRounding * was->norm()) return is.name();
  }
  return std::nullopt;
}

std::vector<float> StatisticOf(const pb::ModuleTensor& tensor, std::span<const float> row) {
  std::vector<float> values(row.begin(), row.end());
  if (tensor.role() == pb::ModuleTensor::SUMMED) {
    if (!tensor.name().ends_with("running_var")) return values;
    for (float& value : values) value = std::exp(value);
    return values;
  }
  const size_t count = row.size() / 2 - 1;
  values.resize(count);
  const double weight = row[2 * count];
  const double kept = std::exp(double{row[2 * count + 1]});
  for (size_t i = 0; weight > 0 && i < count; ++i) {
    values[i] = static_cast<float>(kept * row[i] + (1 - kept) * row[count + i] / weight);
  }
  return values;
}

}  // namespace nightjar
