// LABEL [qid:N] INDEX:VALUE ... [# comment]
#include <absl/container/flat_hash_map.h>

#include <charconv>

#include "input/feature_hash.h"
#include "input/parser.h"
#include "input/values.h"

namespace nightjar {
namespace {

bool IsSpace(char c) { return c == ' ' || c == '\t' || c == '\r'; }

// Takes the next word off `text`. Empty at the end, or at a comment.
std::string_view TakeWord(std::string_view& text) {
  size_t begin = 0;
  while (begin < text.size() && IsSpace(text[begin])) ++begin;
  size_t end = begin;
  while (end < text.size() && !IsSpace(text[end]) && text[end] != '#') ++end;
  const std::string_view word(text.data() + begin, end - begin);
  text.remove_prefix(end);
  return word;
}

class LibsvmParser : public Parser {
 public:
  LibsvmParser(const pb::InputSpec& spec, Labels labels) : labels_(labels) {
    for (const auto& scale : spec.value_scales()) divisors_[scale.feature()] = scale.divisor();
  }

  void Parse(std::span<const Record> records, const FileLayout& /*layout*/, Rows& rows,
             std::vector<Rejection>& rejections) override {
    for (size_t index = 0; index < records.size(); ++index) {
      const size_t entries = rows.features.size();
      std::string fault = ParseRow(records[index].text(), rows);
      if (fault.empty()) continue;
      rows.features.resize(entries);
      rows.values.resize(entries);
      rejections.push_back({index, std::move(fault)});
    }
  }

 private:
  // Returns what is wrong, if anything.
  std::string ParseRow(std::string_view text, Rows& rows) const {
    if (text.empty()) return kOverlongLine;
    std::string_view word = TakeWord(text);
    const std::optional<float> label = labels_ == Labels::kRequired ? ParseClick(word) : 0;
    if (!label) return BadClick(word);
    if (word.find(':') == std::string_view::npos) word = TakeWord(text);
    if (word.starts_with("qid:")) word = TakeWord(text);
    for (; !word.empty(); word = TakeWord(text)) {
      uint64_t index = 0;
      const auto [colon, error] = std::from_chars(word.begin(), word.end(), index);
      if (error != std::errc() || colon == word.end() || *colon != ':') {
        return Excerpt(word) + " is not INDEX:VALUE";
      }
      const std::string_view number(colon + 1, word.end());
      const std::optional<double> value = number == "1" ? 1 : ParseNumber(number, kMaxFeatureValue);
      if (!value) return BadNumber("the value", number, kMaxFeatureValue);
      rows.features.push_back(HashWord(seed_, index));
      rows.values.push_back(Scaled(rows.features.back(), static_cast<float>(*value)));
    }
    rows.labels.push_back(*label);
    rows.row_ends.push_back(rows.features.size());
    return {};
  }

  float Scaled(Feature feature, float value) const {
    if (divisors_.empty()) return value;
    const auto found = divisors_.find(feature);
    constexpr auto kLimit = static_cast<float>(kMaxFeatureValue);
    return found == divisors_.end() ? value : std::clamp(value / found->second, -kLimit, kLimit);
  }

  absl::flat_hash_map<Feature, float> divisors_;
  Labels labels_;
  uint64_t seed_ = ColumnSeed(kLibsvmColumn);
};

}  // namespace

std::unique_ptr<Parser> MakeLibsvmParser(const pb::InputSpec& spec, Labels labels) {
  return std::make_unique<LibsvmParser>(spec, labels);
}

}  // namespace nightjar
