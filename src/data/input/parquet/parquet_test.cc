#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <random>

#include "data/input/parquet/plain_values.h"
#include "data/input/parquet/rle_decoder.h"

namespace nightjar {
namespace {

using testing::ElementsAre;

void OnEachInstructionSet(absl::FunctionRef<void()> test) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    test();
  }
  hwy::SetSupportedTargetsForTest(0);
}

// Appends a run of random numbers to both `numbers` and `bytes`.
void AddRun(uint32_t width, std::mt19937& random, std::vector<uint32_t>& numbers,
            std::string& bytes) {
  const bool packed = random() % 2 == 0;
  const size_t length = 1 + random() % 40;
  bytes += static_cast<char>(2 * length + (packed ? 1 : 0));
  const size_t first_bit = 8 * bytes.size();
  bytes.append(packed ? length * width : (width + 7) / 8, '\0');
  for (size_t i = 0; i < (packed ? 8 * length : 1); ++i) {
    const uint32_t number = random() & ((uint64_t{1} << width) - 1);
    numbers.insert(numbers.end(), packed ? 1 : length, number);
    for (size_t bit = 0, at = first_bit + i * width; bit < width; ++bit, ++at) {
      bytes[at / 8] = static_cast<char>(bytes[at / 8] | (number >> bit & 1) << at % 8);
    }
  }
}

TEST(RleDecoder, ReadsEveryWidthInPortionsOfAnySize) {
  OnEachInstructionSet([] {
    std::mt19937 random(1);
    for (uint32_t width = 0; width <= 32; ++width) {
      std::vector<uint32_t> numbers;
      std::string bytes;
      for (int run = 0; run < 30; ++run) AddRun(width, random, numbers, bytes);
      bytes.append(kValuePadding, '\xff');
      RleDecoder decoder = RleDecoder::OfRuns({bytes.data(), bytes.size() - kValuePadding}, width);
      std::vector<uint32_t> read(numbers.size() + kSpareNumbers);
      for (size_t done = 0, count = 0; done < numbers.size(); done += count) {
        count = std::min<size_t>(random() % 100, numbers.size() - done);
        ASSERT_TRUE(decoder.Read(count, &read[done]));
      }
      EXPECT_FALSE(decoder.Read(1, read.data()));
      read.resize(numbers.size());
      EXPECT_EQ(read, numbers) << width;
    }
  });
}

TEST(RleDecoder, ReadsAnUnpaddedLastGroupButNoFurther) {
  const std::string bytes = "\x03\x21" + std::string(kValuePadding, '\xff');
  RleDecoder decoder = RleDecoder::OfRuns({bytes.data(), 2}, 4);
  std::array<uint32_t, 2 + kSpareNumbers> read{};
  ASSERT_TRUE(decoder.Read(2, read.data()));
  EXPECT_EQ(std::pair(read[0], read[1]), std::pair(1U, 2U));
  EXPECT_FALSE(decoder.Read(1, read.data()));
}

TEST(RleDecoder, FindsTheZerosAmongBitsInPortionsOfAnySize) {
  OnEachInstructionSet([] {
    std::mt19937 random(3);
    std::vector<uint32_t> numbers(300, 0);
    std::string bytes("\xd8\x04\0", 3);  // A header of two bytes.
    for (int run = 0; run < 300; ++run) AddRun(1, random, numbers, bytes);
    bytes.append(kValuePadding, '\0');
    RleDecoder decoder = RleDecoder::OfRuns({bytes.data(), bytes.size() - kValuePadding}, 1);
    for (size_t done = 0, count = 0; done < numbers.size(); done += count) {
      count = std::min<size_t>(random() % 257, numbers.size() - done);
      std::array<uint64_t, 5> expected{};
      for (size_t i = 0; i < count; ++i)
        expected[i / 64] |= uint64_t{1 - numbers[done + i]} << i % 64;
      std::array<uint64_t, 5> zeros{};
      ASSERT_TRUE(decoder.FindZeros(count, zeros.data()));
      ASSERT_EQ(zeros, expected) << done;
    }
    std::array<uint64_t, 2> beyond{};
    EXPECT_FALSE(decoder.FindZeros(1, beyond.data()));
  });
}

TEST(SpreadAmongNulls, KeepsTheOrderOfTheValues) {
  OnEachInstructionSet([] {
    constexpr size_t kCount = 2001;
    std::mt19937 random(2);
    std::vector<uint64_t> nulls(kCount / 64 + 1);
    std::vector<uint32_t> indices(kCount + kSpareNumbers);
    std::vector<uint32_t> expected(kCount);
    for (uint32_t i = 0, present = 0; i < kCount; ++i) {
      if (random() % 2 == 0) {
        nulls[i / 64] |= uint64_t{1} << i % 64;
      } else {
        expected[i] = indices[present++] = 1000 + i;
      }
    }
    std::vector<uint32_t> spread(indices.size());
    SpreadAmongNulls(nulls.data(), kCount, indices.data(), spread.data());
    spread.resize(kCount);
    EXPECT_EQ(spread, expected);
  });
}

std::vector<std::string> SpellPlain(ValueKind kind, StoredType stored, std::string bytes) {
  const size_t count = bytes.size() / stored.value_bytes;
  bytes.append(kValuePadding, '\0');
  std::vector<std::string> texts;
  VisitPlainValues({kind}, stored, bytes, count, 0, [&](const ParquetEntries& entries) {
    SpellingBuffer buffer{};
    for (size_t i = 0; i < entries.size(); ++i) texts.emplace_back(entries.Spell(i, buffer));
  });
  return texts;
}

TEST(PlainValues, SpellsTheExtremesOfWideDecimals) {
  const std::string lowest = '\x80' + std::string(15, '\0');
  const std::string highest = '\x7f' + std::string(15, '\xff');
  const std::string round = std::string(9, '\0') + std::string("\x23\x86\xf2\x6f\xc1\0\0", 7);
  EXPECT_THAT(
      SpellPlain(ValueKind::kDecimal,
                 {.physical = StoredType::kFixed, .value_bytes = 16, .scale = 3},
                 lowest + highest + round + std::string(16, '\xff') + std::string(16, '\0')),
      ElementsAre("-170141183460469231731687303715884105.728",
                  "170141183460469231731687303715884105.727", "10000000000000.000", "-0.001",
                  "0.000"));
}

TEST(PlainValues, AnInt96FarOutOfRangeBecomesNoOtherYear) {
  const auto year = [](int64_t nanoseconds, int32_t day) {
    std::string bytes(AsBytes<int64_t>({&nanoseconds, 1}));
    bytes.append(AsBytes<int32_t>({&day, 1})).append(kValuePadding, '\0');
    std::string text;
    VisitPlainValues({.kind = ValueKind::kTimestamp, .ticks_per_second = 1'000'000},
                     {.value_bytes = 12}, bytes, 1, 0, [&](const ParquetEntries& entries) {
                       SpellingBuffer buffer{};
                       text = entries.Spell(0, buffer);
                     });
    return text.substr(0, text.find('-'));
  };
  EXPECT_EQ(year(0, 2'460'341), "2024");
  EXPECT_EQ(year(-32'509'551'616'000, -105'862'232), "290000");  // As Spark writes it.
  EXPECT_EQ(year(0, 215'964'323), "294247");                     // It wrapped around to 2024.
}

TEST(PlainValues, WidensHalfFloats) {
  constexpr std::array<uint16_t, 6> kHalves{0x3c00, 0xc100, 0x7bff, 0x0001, 0xfc00, 0x7e00};
  EXPECT_THAT(SpellPlain(ValueKind::kFloat, {.physical = StoredType::kFixed, .value_bytes = 2},
                         std::string(AsBytes<uint16_t>(kHalves))),
              ElementsAre("1", "-2.5", "65504", "5.9604645e-08", "-inf", ""));
}

}  // namespace
}  // namespace nightjar
