// The vector loops against plain code, on every instruction set that the processor has.
#include "data/input/text/field_kernels.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

#include "data/input/encode/feature_hash.h"
#include "data/input/encode/values.h"

namespace nightjar {
namespace {

class Kernels : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  // Lines of equally many values, which `draw` makes.
  void MakeLines(size_t fields, std::string_view line_end, const auto& draw) {
    text_.clear();
    values_.assign(1 + random_() % kBatchRecords, {});
    std::vector<std::pair<size_t, size_t>> spans;
    for (std::vector<std::string>& row : values_) {
      const size_t begin = text_.size();
      for (size_t i = 0; i < fields; ++i) text_ += (i > 0 ? "," : "") + row.emplace_back(draw());
      spans.emplace_back(begin, text_.size() - begin);
      text_ += line_end;
    }
    text_.append(kRecordPadding, ',');
    records_.clear();
    for (const auto& [begin, size] : spans) records_.push_back({&text_[begin], size});
    bounds_.assign((records_.size() + 1) * (fields + FieldTable::kSpareBounds), 0);
    table_ = {text_.data(), bounds_.data()};
  }

  std::mt19937_64 random_{1};
  std::string text_;
  std::vector<std::vector<std::string>> values_;
  std::vector<Record> records_;
  std::vector<uint32_t> bounds_;
  FieldTable table_{};
};

TEST_P(Kernels, FindTheFirstLineEnds) {
  for (int round = 0; round < 300; ++round) {
    const size_t size = random_() % 700;
    const size_t one_in = 1 + random_() % 100;
    std::string text;
    std::vector<uint32_t> expected;
    std::vector<uint32_t> ends(1 + random_() % 64);
    for (size_t i = 0; i < size + kRecordPadding; ++i) {
      text += random_() % one_in == 0 ? '\n' : random_() % 1000 == 0 ? '"' : 'x';
      if (text[i] != '\n' || i >= size || text.find('"') < i) continue;
      if (expected.size() < ends.size()) expected.push_back(i);
    }
    ends.resize(FindLineEnds({text.data(), size}, '"', ends));
    ASSERT_EQ(ends, expected);
  }
}

TEST_P(Kernels, CutExactlyTheBatchesOfShortFields) {
  constexpr std::string_view kDamage("\0\r\" .\\,x", 8);
  for (int round = 0; round < 2000; ++round) {
    const size_t fields = 2 + random_() % 45;
    MakeLines(fields, round % 2 == 0 ? "\n" : "\r\n", [&] {
      std::string value(round % 5 == 0 ? 8 : random_() % 9, 'a');
      for (char& byte : value) byte = "az09-_`b\xe2\x80"[random_() % 10];
      return random_() % 3000 == 0 ? value + std::string(1 + random_() % 300, 'y') : value;
    });
    for (int i = 0; i < round % 3; ++i) {
      const Record& record = records_[random_() % records_.size()];
      record.data[random_() % record.size] = kDamage[random_() % kDamage.size()];
    }
    const std::optional<std::string_view> line = JoinRecords(records_, ',');
    if (!line) continue;
    std::vector<FieldWords> words(fields + 8);
    const std::optional<bool> special = CutShortFields(records_, ',', fields, words.data());
    bool suitable = GetParam() != HWY_SCALAR;
    for (size_t row = 0; row < records_.size(); ++row) {
      const std::vector<std::string> values =
          absl::StrSplit(std::string(records_[row].text()), ',');
      suitable &= values.size() == fields;
      for (size_t i = 0; i < values.size(); ++i) {
        suitable &= values[i].size() <= 8;
        if (special && !*special) {
          ASSERT_EQ(TextOfWord(words[i][row]), values[i]) << round;
        }
      }
    }
    ASSERT_EQ(special.has_value(), suitable) << round;
    ASSERT_TRUE(!special || *special || line->find_first_of(kDamage.substr(0, 6)) == kNone);
    ASSERT_TRUE(!special || !*special || round % 3 > 0) << round;
  }
}

TEST_P(Kernels, OnePassTakesExactlyTheBatchesThatArePlainLineByLine) {
  constexpr std::string_view kDamage("\0\r\" .\\,x", 8);
  for (int round = 0; round < 1000; ++round) {
    const size_t fields = 2 + random_() % 20;
    const size_t wanted = fields - random_() % 2;
    const bool allows_more = random_() % 2 == 0;
    MakeLines(fields, round % 2 == 0 ? "\n" : "\r\n",
              [&] { return std::string(random_() % (1 + round % 12), 'a'); });
    bool same_counts = true;
    for (int i = 0; i < round % 3; ++i) {
      const Record& record = records_[random_() % records_.size()];
      char& byte = record.data[random_() % record.size];
      const char damage = kDamage[random_() % kDamage.size()];
      same_counts &= (std::exchange(byte, damage) == ',') == (damage == ',');
    }
    std::vector<uint32_t> other_bounds = bounds_;
    FieldTable other{table_.text, other_bounds.data()};
    const std::optional<FoundFields> found =
        FindUniformFields(records_, ',', wanted, allows_more, table_);
    const FoundFields expected = FindFields(records_, ',', wanted, allows_more, other);
    const bool plain = (expected.irregular | expected.quoted) == 0;
    ASSERT_TRUE(found ? plain : !plain || !same_counts) << round;
    for (size_t row = 0; found && row < records_.size(); ++row) {
      ASSERT_TRUE(found->marked || records_[row].text().find_first_of(".\\") == kNone);
      for (size_t i = 0; i < wanted; ++i) ASSERT_EQ(table_.field(row, i), other.field(row, i));
    }
  }
}

TEST_P(Kernels, HashWhatTheyDoNotLeave) {
  for (int round = 0; round < 200; ++round) {
    const size_t fields = 2 + random_() % 20;
    const std::vector<double> cuts(round % 3 == 0 ? 1 : 0, 40);
    MakeLines(fields, "\n", [&]() -> std::string {
      if (random_() % 8 == 0) return "";
      if (round % 5 == 0 && random_() % 8 == 0) return std::string(random_() % 300, 'x');
      return absl::StrCat(round % 2 == 0 && random_() % 3 == 0 ? "-" : "",
                          random_() >> (round % 7 == 0 ? 30 : 41) >> random_() % 23);
    });
    ASSERT_TRUE(FindUniformFields(records_, ',', fields, false, table_));
    for (size_t field = 0; field < fields; ++field) {
      LoadedFields loaded{};
      LoadWords(table_, field, fields, records_.size(), loaded);
      const FieldWords& words = loaded.words[field % 8];
      std::array<Feature, kBatchRecords> texts{};
      std::array<Feature, kBatchRecords> numbers{};
      const RowMask long_texts = HashShortTexts(words, records_.size(), 5, false, texts.data());
      std::array<Feature, kBatchRecords> plain_texts{};
      HashPlainTexts({{{&words, 5, plain_texts.data()}}}, records_.size());
      ASSERT_EQ(plain_texts, texts);
      std::array<Feature, kBatchRecords> any_texts{};
      const RowMask too_long =
          HashLongTexts(table_, field, records_.size(), 5, false, any_texts.data());
      const uint32_t octave_bits = field % 3;
      const RowMask left =
          HashShortNumbers(words, records_.size(), 5, cuts, octave_bits, numbers.data());
      for (size_t row = 0; row < records_.size(); ++row) {
        const std::string& value = values_[row][field];
        ASSERT_EQ(long_texts >> row & 1, value.size() > 8) << value;
        ASSERT_TRUE(value.size() > 8 || texts[row] == HashText(5, value)) << value;
        ASSERT_EQ(too_long >> row & 1, value.size() > kLongestVectorText) << value;
        ASSERT_TRUE(value.size() > kLongestVectorText || any_texts[row] == HashText(5, value));
        if (GetParam() == HWY_SCALAR) continue;  // It leaves every number.
        ASSERT_EQ(left >> row & 1, value.size() > 8 || value.starts_with('x')) << value;
        if ((left >> row & 1) != 0) continue;
        ASSERT_EQ(numbers[row], value.empty() ? HashText(5, "")
                                              : HashNumber(5, std::stod(value), cuts, octave_bits));
      }
    }
  }
}

TEST_P(Kernels, LeaveLongTextsThatMayBeAnotherSpelling) {
  const std::vector<std::string> left{"\\N", "7.0", "12345678901.0", "-1234567890123456789.00"};
  const std::vector<std::string> taken{"", "example.com/a.b", "12345678901234567890", "7"};
  MakeLines(2, "\n", [&] { return (random_() % 2 == 0 ? left : taken)[random_() % 4]; });
  ASSERT_TRUE(FindUniformFields(records_, ',', 2, false, table_));
  std::array<Feature, kBatchRecords> features{};
  for (const size_t field : {0, 1}) {
    const RowMask found = HashLongTexts(table_, field, records_.size(), 5, true, features.data());
    for (size_t row = 0; row < records_.size(); ++row) {
      EXPECT_EQ(found >> row & 1, std::ranges::count(left, values_[row][field]));
    }
  }
}

TEST_P(Kernels, ReadDecimalsAsThePlainCodeDoes) {
  constexpr std::string_view kCharacters = "0000123456789999..-e/:";
  size_t taken = 0;
  for (int round = 0; round < 1000; ++round) {
    MakeLines(2, "\n", [&] {
      std::string value(random_() % 10, ' ');
      for (char& c : value) c = kCharacters[random_() % (round % 4 == 0 ? 16 : kCharacters.size())];
      return value;
    });
    ASSERT_TRUE(FindUniformFields(records_, ',', 2, false, table_));
    LoadedFields loaded{};
    const size_t count = records_.size();
    LoadWords(table_, 0, 2, count, loaded);
    std::array<float, kBatchRecords> numbers{};
    std::array<Feature, kBatchRecords> features{};
    std::array<Feature, kBatchRecords> indices{};
    const RowMask unread = ReadShortNumbers(loaded.words[0], count, 1e6, numbers.data());
    const RowMask unhashed = HashShortNumbers(loaded.words[0], count, 5, {}, 0, features.data());
    const RowMask no_index = HashShortIndices(loaded.words[0], count, 5, indices.data());
    ForEachRow(LowBits(count) & ~unread, [&](size_t row) {
      const std::string& value = values_[row][0];
      EXPECT_EQ(numbers[row], static_cast<float>(ParseNumber(value, 1e6).value_or(NAN))) << value;
      taken += value.find('.') != kNone ? 1 : 0;
    });
    ForEachRow(LowBits(count) & ~unhashed, [&](size_t row) {
      const std::string& value = values_[row][0];
      if (value.empty()) return;
      EXPECT_EQ(features[row], HashNumber(5, ParseNumber(value, 1e9).value_or(NAN))) << value;
    });
    ForEachRow(LowBits(count) & ~no_index, [&](size_t row) {
      ASSERT_EQ(values_[row][0].find_first_not_of("0123456789"), kNone);
      EXPECT_EQ(indices[row], HashWord(5, std::stoull(values_[row][0])));
    });
  }
  EXPECT_TRUE(taken > 1000 || GetParam() == HWY_SCALAR) << taken;
}

TEST_P(Kernels, FindPairsOnlyWhereColonsAndSpacesAlternate) {
  for (int round = 0; round < 300; ++round) {
    const size_t pairs = 1 + random_() % 40;
    std::string text;
    for (size_t i = 0; i < pairs; ++i) absl::StrAppend(&text, i > 0 ? " " : "", i, ":", round);
    char& byte = text[random_() % text.size()];
    if (round % 2 == 1) byte = byte == ' ' ? ':' : round % 4 == 1 ? ' ' : '\0';
    const size_t size = text.size();
    text.append(kRecordPadding, ':');
    std::vector<uint32_t> bounds(size + 1 + FieldTable::kSpareBounds);
    ASSERT_EQ(FindPairs({text.data(), size}, bounds.data()), round % 2 == 1 ? 0 : pairs) << text;
    for (size_t i = 0; i < pairs && round % 2 == 0; ++i) {
      const FieldTable table{text.data(), bounds.data(), 2};
      ASSERT_EQ(table.field(i, 0), absl::StrCat(i));
      ASSERT_EQ(table.field(i, 1), absl::StrCat(round));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Every, Kernels, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& info) { return hwy::TargetName(info.param); });

}  // namespace
}  // namespace nightjar
