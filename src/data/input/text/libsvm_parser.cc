// LABEL [qid:N] INDEX:VALUE ... [# comment]
#include <fast_float/fast_float.h>

#include <bit>
#include <charconv>
#include <cmath>

#include "data/input/encode/feature_hash.h"
#include "data/input/encode/labels.h"
#include "data/input/encode/repeated_indices.h"
#include "data/input/encode/values.h"
#include "data/input/text/field_kernels.h"

namespace nightjar {
namespace {

bool IsSpace(char c) { return c == ' ' || c == '\t' || c == '\r'; }

bool EndsWord(std::string_view text, size_t at) {
  return at == text.size() || IsSpace(text[at]) || text[at] == '#';
}

// False if only a comment, or nothing, is left.
bool SkipSpaces(std::string_view& text) {
  while (!text.empty() && IsSpace(text[0])) text.remove_prefix(1);
  return !text.empty() && text[0] != '#';
}

// Skips spaces, and leaves the word in `text`.
std::string_view NextWord(std::string_view& text) {
  SkipSpaces(text);
  size_t end = 0;
  while (!EndsWord(text, end)) ++end;
  return text.substr(0, end);
}

// Takes "INDEX:", or nothing.
bool TakeIndex(std::string_view& text, uint64_t& index) {
  constexpr size_t kSafeDigits = 19;
  constexpr uint64_t kZeros = 0x3030303030303030;
  // Up to 8 digits at once. The record's padding makes the load safe.
  const uint64_t word = fast_float::read_u64(text.data());
  const uint64_t others = ((word + 0x4646464646464646) | (word - kZeros)) & 0x8080808080808080;
  size_t size = std::min<size_t>(std::countr_zero(others) / 8, text.size());
  if (size == 0) return false;
  index = fast_float::parse_eight_digits_unrolled(((word - kZeros) << (64 - 8 * size)) + kZeros);
  for (; size < text.size() && text[size] >= '0' && text[size] <= '9'; ++size) {
    index = 10 * index + (text[size] - '0');
  }
  if (size == text.size() || text[size] != ':') return false;
  if (size > kSafeDigits && std::from_chars(text.data(), &text[size], index).ec != std::errc()) {
    return false;
  }
  text.remove_prefix(size + 1);
  return true;
}

bool TakeValue(std::string_view& text, float& value) {
  size_t size = 1;
  value = 1;
  if (!text.starts_with('1') || !EndsWord(text, 1)) {
    const char* begin = text.data() + (text.starts_with('+') && !text.starts_with("+-") ? 1 : 0);
    const auto result = fast_float::from_chars(begin, text.data() + text.size(), value);
    size = result.ptr - text.data();
    if (result.ec != std::errc() || !EndsWord(text, size)) return false;
    if (!(std::abs(value) <= kMaxFeatureValue)) return false;
  }
  text.remove_prefix(size);
  return true;
}

class LibsvmParser : public Parser {
 public:
  LibsvmParser(const pb::InputSpec& spec, Labels labels)
      : labels_(labels), clicks_(spec), drops_repeats_(spec.repeats() == pb::InputSpec::ONCE) {}

  void Parse(std::span<const Record> records, const FileLayout& /*layout*/, Rows& rows,
             std::vector<Rejection>& rejections) override {
    for (size_t index = 0; index < records.size(); ++index) {
      const size_t entries = rows.features.size();
      std::string fault = ParseRow(records[index].text(), rows);
      if (fault.empty()) continue;
      rows.features.resize(entries);
      rows.values.resize(entries);
      std::string_view text = records[index].text();
      rows.skipped_clicks +=
          labels_ == Labels::kRequired && clicks_.Read(NextWord(text)) > 0 ? 1 : 0;
      rejections.push_back({index, std::move(fault)});
    }
  }

 private:
  // Returns what is wrong, if anything.
  std::string ParseRow(std::string_view text, Rows& rows) {
    if (text.empty()) return kOverlongLine;
    const std::string_view first = NextWord(text);
    const std::optional<float> label = labels_ == Labels::kRequired ? clicks_.Read(first) : 0;
    if (!label) return clicks_.Fault(first);
    if (first.find(':') == std::string_view::npos) text.remove_prefix(first.size());
    if (SkipSpaces(text) && text.starts_with("qid:")) text.remove_prefix(NextWord(text).size());
    if (SkipSpaces(text) && AppendPlainEntries(text, rows)) text = {};
    while (SkipSpaces(text)) {
      uint64_t index = 0;
      float value = 0;
      if (!TakeIndex(text, index)) return Excerpt(NextWord(text)) + " is not INDEX:VALUE";
      if (!TakeValue(text, value)) {
        if (NextWord(text).find(':') != std::string_view::npos) {
          return "it has LIBFFM's FIELD:INDEX:VALUE, where libsvm has INDEX:VALUE";
        }
        return BadNumber("the value", text.substr(0, text.find(' ')), kMaxFeatureValue);
      }
      rows.features.push_back(HashWord(seed_, index));
      rows.values.push_back(value);
    }
    if (drops_repeats_) repeats_.DropFromOpenRow(rows);
    rows.labels.push_back(*label);
    rows.row_ends.push_back(rows.features.size());
    return {};
  }

  // The same by faster means, if single spaces divide the entries and all are sound. Otherwise it
  // appends nothing.
  bool AppendPlainEntries(std::string_view text, Rows& rows) {
    text = text.substr(0, text.find('#'));
    while (IsSpace(text.back())) text.remove_suffix(1);
    bounds_.resize(std::max(bounds_.size(), text.size() + 1 + FieldTable::kSpareBounds));
    const size_t entries = FindPairs(text, bounds_.data());
    bool sound = entries > 0;
    const size_t before = rows.features.size();
    for (size_t first = 0; first < entries && sound; first += kBatchRecords) {
      const FieldTable table{const_cast<char*>(text.data()), &bounds_[2 * first], 2};
      sound = AppendEntries(table, std::min(entries - first, kBatchRecords), rows);
    }
    if (sound) return true;
    rows.features.resize(before);
    rows.values.resize(before);
    return false;
  }

  bool AppendEntries(const FieldTable& table, size_t count, Rows& rows) {
    alignas(64) std::array<Feature, kBatchRecords> features;  // NOLINT(*-member-init)
    alignas(64) std::array<float, kBatchRecords> values;      // NOLINT(*-member-init)
    bool sound = true;
    for (const size_t field : {0, 1}) LoadWords(table, field, 2, count, loaded_);
    ForEachRow(HashShortIndices(loaded_.words[0], count, seed_, features.data()), [&](size_t i) {
      const std::string_view digits = table.field(i, 0);
      std::string_view with_colon(digits.data(), digits.size() + 1);
      uint64_t index = 0;
      sound &= TakeIndex(with_colon, index);
      features[i] = HashWord(seed_, index);
    });
    ForEachRow(ReadShortNumbers(loaded_.words[1], count, kMaxFeatureValue, values.data()),
               [&](size_t i) {
                 std::string_view value = table.field(i, 1);
                 sound &= TakeValue(value, values[i]) && value.empty();
               });
    rows.features.insert(rows.features.end(), features.begin(), features.begin() + count);
    rows.values.insert(rows.values.end(), values.begin(), values.begin() + count);
    return sound;
  }

  Labels labels_;
  ClickReader clicks_;
  bool drops_repeats_;
  RepeatDropper repeats_;
  uint64_t seed_ = ColumnSeed(kLibsvmColumn);
  std::vector<uint32_t> bounds_;
  LoadedFields loaded_{};
};

}  // namespace

std::unique_ptr<Parser> MakeLibsvmParser(const pb::InputSpec& spec, Labels labels) {
  return std::make_unique<LibsvmParser>(spec, labels);
}

}  // namespace nightjar
