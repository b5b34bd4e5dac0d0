// Turns an option's text into a checked value.
#pragma once

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <cmath>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"

namespace nightjar {

// Also takes the form 4e9.
inline absl::StatusOr<uint64_t> ParseWhole(const std::string& text, uint64_t least, uint64_t most) {
  uint64_t value = 0;
  bool parsed = absl::SimpleAtoi(text, &value);
  if (double real = 0; !parsed && absl::SimpleAtod(text, &real) && real >= 0 && real <= 0x1p53 &&
                       real == std::floor(real)) {
    value = static_cast<uint64_t>(real);
    parsed = true;
  }
  if (parsed && value >= least && value <= most) return value;
  return absl::InvalidArgumentError(
      absl::StrCat("must be a whole number from ", least, " to ", most, ", not '", text, "'"));
}

inline absl::StatusOr<double> ParseReal(const std::string& text, double least, double most) {
  double value = 0;
  if (absl::SimpleAtod(text, &value) && value >= least && value <= most) return value;
  return absl::InvalidArgumentError(
      absl::StrFormat("must be a number from %g to %g, not '%s'", least, most, text));
}

template <typename T>
absl::StatusOr<T> ParseChoice(const std::string& text,
                              const std::vector<std::pair<std::string, T>>& choices) {
  std::vector<std::string> names;
  for (const auto& [name, value] : choices) {
    if (name == text) return value;
    names.push_back(name);
  }
  return absl::InvalidArgumentError(
      absl::StrCat("must be one of ", absl::StrJoin(names, ", "), ", not '", text, "'"));
}

template <typename Target, typename T>
absl::Status Assign(Target& target, const absl::StatusOr<T>& value) {
  if (value.ok()) target = *value;
  return value.status();
}

constexpr uint64_t kMaxWeights = uint64_t{1} << 40;
constexpr double kLeastLearningRate = 1e-12;
constexpr double kMostRate = 1e12;

}  // namespace nightjar
