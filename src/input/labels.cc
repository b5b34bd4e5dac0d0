#include "input/labels.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <array>

#include "input/values.h"

namespace nightjar {
namespace {

// The spelling under which labels are compared: +2, 2.0 and 2 are one, as are Yes and yes.
std::string PlainLabel(std::string_view text) {
  std::array<char, 24> buffer{};
  if (text.starts_with('+')) text.remove_prefix(1);
  return absl::AsciiStrToLower(std::string(AsWholeNumber(text, buffer)));
}

}  // namespace

ClickReader::ClickReader(const pb::InputSpec& spec)
    : labels_are_rates_(spec.labels_are_rates()), name_(spec.label()) {
  for (const std::string& label : spec.positive()) positive_.push_back(PlainLabel(label));
}

std::optional<float> ClickReader::ReadRare(std::string_view text) const {
  if (text == name_) return std::nullopt;
  if (!positive_.empty()) {
    if (std::ranges::count(positive_, PlainLabel(text)) > 0) return 1;
    return text.empty() || IsNullMarker(text) ? std::nullopt : std::optional<float>(0);
  }
  if (const std::optional<bool> truth = ParseTruth(text)) return *truth ? 1 : 0;
  if (const std::optional<double> number = ParseNumber(text, 1)) {
    if (*number < 0 && *number != -1) return std::nullopt;
    return std::max(0.0F, static_cast<float>(*number));
  }
  const std::string word = PlainLabel(text);
  if (word == "yes" || word == "y" || word == "t") return 1;
  if (word == "no" || word == "n" || word == "f") return 0;
  return std::nullopt;
}

std::optional<float> ClickReader::ReadRate(std::string_view text, float trials) const {
  const std::optional<double> number = ParseNumber(text, kMaxRowWeight);
  if (!number || !positive_.empty()) return Read(text);
  if (*number < 0) return std::nullopt;
  if (*number < 1 || (*number == 1 && labels_are_rates_)) return *number;
  if (*number > trials || labels_are_rates_) return std::nullopt;
  return *number / trials;
}

std::string ClickReader::Fault(std::string_view text) const {
  if (text.empty() || IsNullMarker(text)) return "the label is empty";
  if (text == name_) return "it is a header";
  return "the label " + Excerpt(text) + " is not 0 or 1, -1 or +1, yes or no, or a rate";
}

std::string RateFault(std::string_view text, float trials) {
  return absl::StrCat("the label ", Excerpt(text), " is not a number of clicks out of ", trials,
                      " trials");
}

std::string WeightFault(std::string_view text) {
  return ParseNumber(text, kMaxRowWeight) ? "the weight " + Excerpt(text) + " is negative"
                                          : BadNumber("the weight", text, kMaxRowWeight);
}

}  // namespace nightjar
