// What the label of a click log means.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "input/values.h"
#include "protocol/job.pb.h"

namespace nightjar {

class ClickReader {
 public:
  explicit ClickReader(const pb::InputSpec& spec);

  // 1 for a click, 0 for none, or a rate between them. Nothing for damage.
  std::optional<float> Read(std::string_view text) const {
    if (positive_.empty()) {
      if (text.size() == 1 && (text[0] | 1) == '1') return text[0] & 1;
      if (text == "-1") return 0;
      if (text == "+1") return 1;
    }
    return ReadRare(text);
  }

  // The click rate of a row that sums `trials` impressions.
  std::optional<float> ReadRate(std::string_view text, float trials) const;

  // Why Read gave nothing.
  std::string Fault(std::string_view text) const;

 private:
  std::optional<float> ReadRare(std::string_view text) const;

  std::vector<std::string> positive_;
  bool labels_are_rates_;
  std::string name_;  // Of the column. In a stray header, y is no yes.
};

// Why ReadRate gave nothing.
std::string RateFault(std::string_view text, float trials);

// A row's weight, or its trials. Nothing for damage.
inline std::optional<float> ReadWeight(std::string_view text) {
  const std::optional<double> weight = ParseNumber(text, kMaxRowWeight);
  return weight >= 0 ? std::optional<float>(weight) : std::nullopt;
}
std::string WeightFault(std::string_view text);

}  // namespace nightjar
