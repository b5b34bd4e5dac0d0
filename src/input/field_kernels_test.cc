// The vector loops against plain code, on every instruction set that the processor has.
#include "input/field_kernels.h"

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

#include "input/feature_hash.h"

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
      text += random_() % one_in == 0 ? '\n' : 'x';
      if (text[i] == '\n' && i < size && expected.size() < ends.size()) expected.push_back(i);
    }
    ends.resize(FindLineEnds({text.data(), size}, ends));
    ASSERT_EQ(ends, expected);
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
      const RowMask left = HashShortIntegers(words, records_.size(), 5, cuts, numbers.data());
      for (size_t row = 0; row < records_.size(); ++row) {
        const std::string& value = values_[row][field];
        ASSERT_EQ(long_texts >> row & 1, value.size() > 8) << value;
        ASSERT_TRUE(value.size() > 8 || texts[row] == HashText(5, value)) << value;
        if (GetParam() == HWY_SCALAR) continue;  // It leaves every number.
        ASSERT_EQ(left >> row & 1, value.size() > 8 || value.starts_with('x')) << value;
        if ((left >> row & 1) != 0) continue;
        ASSERT_EQ(numbers[row],
                  value.empty() ? HashText(5, "") : HashNumber(5, std::stod(value), cuts));
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Every, Kernels, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& info) { return hwy::TargetName(info.param); });

}  // namespace
}  // namespace nightjar
