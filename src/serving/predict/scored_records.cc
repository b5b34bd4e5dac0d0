#include "serving/predict/scored_records.h"

#include "data/input/encode/feature_hash.h"
#include "data/input/encode/values.h"

namespace nightjar {

uint32_t CodedTexts::CodeOf(std::string_view text) {
  const absl::string_view key(text.data(), text.size());
  return known_.try_emplace(key, known_.size()).first->second;
}

void CodedTexts::Append(const CodedTexts& other) {
  std::vector<uint32_t> own_codes;
  for (const std::string_view text : other.TextsByCode()) own_codes.push_back(CodeOf(text));
  for (const uint32_t code : other.codes_) codes_.push_back(own_codes[code]);
}

std::vector<std::string_view> CodedTexts::TextsByCode() const {
  std::vector<std::string_view> texts(known_.size());
  for (const auto& [text, code] : known_) texts[code] = text;
  return texts;
}

std::string PlainSpelling(std::string_view text) {
  std::array<char, 24> buffer;  // NOLINT(*-member-init)
  return std::string(IsNullMarker(text) ? "" : AsWholeNumber(text, buffer));
}

uint64_t GroupOfText(std::string_view text) {
  const std::string plain = PlainSpelling(text);
  return plain.empty() ? kNoGroup : HashText(1, plain);
}

absl::Status ScoredRecords::Append(const ScoredRecords& other) {
  if (size() + other.size() > UINT32_MAX) {
    return absl::InvalidArgumentError("slices, groups and comparisons take 4 billion rows at most");
  }
  const auto append = [](auto& to, const auto& from) {
    to.insert(to.end(), from.begin(), from.end());
  };
  for (size_t output = 0; output < labels.size(); ++output) {
    for (const auto& [record, excess] : other.excesses[output])
      excesses[output][size() + record] = excess;
  }
  append(weights, other.weights);
  append(groups, other.groups);
  for (size_t output = 0; output < labels.size(); ++output) {
    append(labels[output], other.labels[output]);
    append(scores[output], other.scores[output]);
  }
  for (size_t column = 0; column < by.size(); ++column) by[column].Append(other.by[column]);
  return absl::OkStatus();
}

}  // namespace nightjar
