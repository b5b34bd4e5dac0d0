#include "data/input/schema/typed_forms.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <set>

#include "data/input/encode/learnt_spelling.h"

namespace nightjar::typed_forms_test {
namespace {

using Texts = std::vector<std::string>;

struct Typed {
  uint64_t word;
  FieldType type;
};

Typed Integer(int64_t value) { return {static_cast<uint64_t>(value), {ValueKind::kSigned}}; }
Typed Double(double value) { return {std::bit_cast<uint64_t>(value), {ValueKind::kDouble}}; }
Typed Float(float value) { return {std::bit_cast<uint64_t>(double{value}), {ValueKind::kFloat}}; }
constexpr Typed kTrue{1, {ValueKind::kBoolean}};
constexpr Typed kDay{1, {ValueKind::kDate}};  // 1970-01-02
constexpr Typed kMidnight{86'400, {.kind = ValueKind::kTimestamp}};
constexpr Typed kMoment{120, {.kind = ValueKind::kTimestamp, .ticks_per_second = 1000}};
constexpr const char* kRefused = "refused";

// A night has each of the `usual` texts in ten rows, and each of the `lone` ones in one.
void Train(const Texts& usual, const Texts& lone, pb::ColumnEncoding& encoding) {
  Texts values = lone;
  for (const std::string& text : usual) values.insert(values.end(), 10, text);
  SettleTypedValues(values, encoding);
  NoteDoubts(values, encoding);
}

pb::ColumnEncoding FirstNight(const Texts& usual, const Texts& lone = {}) {
  pb::ColumnEncoding encoding;
  encoding.set_reads_literals(true);
  encoding.set_keeps_fractions(true);
  Train(usual, lone, encoding);
  return encoding;
}

std::string Spell(const Typed& value, const pb::ColumnEncoding& encoding) {
  SpellingBuffer buffer{};
  return std::string(SpellAsLearnt(value.word, value.type, encoding, buffer).value_or(kRefused));
}

struct Case {
  Texts usual;
  Typed typed;
  std::string text;
  Texts lone = {};
};

const std::vector<Case>& Cases() {
  static const std::vector<Case> kCases{
      {{"7", "120", "-3"}, Integer(7), "7"},
      {{"7", "120"}, Double(7), "7"},
      {{"7.0", "120.0"}, Integer(7), "7"},
      {{"7", "120", "unknown"}, Integer(7), "7"},
      {{"1", "2"}, Integer(1), "1", {"1,000"}},
      {{"1", "2"}, Integer(1), "1", {"007"}},
      {{"02134", "10001"}, Integer(2134), "02134"},
      {{"02134", "10001", "unknown", "none"}, Double(2134), "02134", {"97"}},
      {{"007", "120", "1200"}, Integer(7), "007"},
      {{"007", "90", "120", "web"}, Integer(7), kRefused},
      {{"010", "10"}, Integer(10), kRefused},
      {{"1", "2", "$9"}, Integer(9), kRefused, {"9"}},
      {{"no", "yes", "unknown"}, Integer(1), kRefused},
      {{"4.1", "4.2"}, Double(4.1), "4.1"},
      {{"4.1", "4.2"}, Double(4.1F), "4.1"},
      {{"4.1", "4.2"}, Double(4.1), "4.1", {"4.20"}},
      {{"4.1", "4.10"}, Double(4.1), kRefused},
      {{"7,5", "8,5"}, Double(7.5), kRefused},
      {{"0.123456789012", "0.5"}, Float(0.5), kRefused},
      {{"123456789", "123456790"}, Float(123456789), kRefused},
      {{"0", "1", "2"}, kTrue, "1"},
      {{"0", "1"}, kTrue, "1", {"True"}},
      {{"true", "false", "unknown"}, kTrue, "true", {"True"}},
      {{"TRUE", "FALSE"}, kTrue, "TRUE"},
      {{"true", "True", "false"}, kTrue, kRefused},
      {{"true", "False", "unknown"}, kTrue, kRefused, {"false"}},
      {{"no", "yes"}, kTrue, kRefused},
      {{"1950-03-01", "1951-03-01"}, kMidnight, "1970-01-02", {"1950-03-01 00:00:00"}},
      {{"1950-03-01 00:00:00", "1951-03-01 00:00:00"}, kDay, "1970-01-02 00:00:00", {"1950-03-01"}},
      {{"1950-03-01", "0"}, kDay, "1970-01-02"},
      {{"1/31/1950", "2/1/1950"}, kDay, kRefused},
      {{"1950-03-01 03:04:05.120", "1950-03-01 03:04:05"}, kMoment, "1970-01-01 00:00:00.120"},
      {{"1950-03-01 03:04:05.120000", "1950-03-01 03:04:05"}, kMoment, kRefused},
      {{"1950-03-01T03:04:05", "1951-03-01T03:04:05"}, kMidnight, kRefused},
  };
  return kCases;
}

TEST(TypedForms, AValueIsSpeltAsTheFirstNightHadItOrIsRefused) {
  for (const auto& [usual, typed, text, lone] : Cases()) {
    EXPECT_EQ(Spell(typed, FirstNight(usual, lone)), text) << testing::PrintToString(usual);
  }
}

TEST(TypedForms, ANanIsTheFilesWordUntilTheyLeaveItEmpty) {
  EXPECT_EQ(Spell(Float(NAN), FirstNight({"7.0", "120.0", "nan"})), "nan");
  EXPECT_EQ(Spell(Double(NAN), FirstNight({"7.0", "120.0", "NaN", ""})), "");
  EXPECT_EQ(Spell(Double(NAN), FirstNight({"7.0", "120.0"}, {"NaN"})), "");
  pb::ColumnEncoding encoding = FirstNight({"7.0", "120.0", "NaN"});
  Train({"7.0", "NaN"}, {""}, encoding);
  EXPECT_EQ(Spell(Double(NAN), encoding), "NaN");
  Train({"7.0", ""}, {}, encoding);
  EXPECT_EQ(Spell(Double(NAN), encoding), "");
}

TEST(TypedForms, ALaterNightChangesNoSpellingAndRefusesOnlyNumbersInDoubt) {
  for (const Case& first : Cases()) {
    for (const Case& later : Cases()) {
      pb::ColumnEncoding encoding = FirstNight(first.usual, first.lone);
      const auto doubts = encoding.doubted_numbers();
      Train(later.usual, later.lone, encoding);
      const std::string text = Spell(first.typed, encoding);
      if (text == kRefused) *encoding.mutable_doubted_numbers() = doubts;
      EXPECT_EQ(Spell(first.typed, encoding), first.text)
          << testing::PrintToString(first.usual) << testing::PrintToString(later.usual);
    }
  }
}

TEST(TypedForms, ALaterSpellingPutsOnlyItsOwnNumberInDoubt) {
  pb::ColumnEncoding encoding = FirstNight({"10001", "1", "2.5", "90", "unknown"});
  Train({"1", "2.5", "90", "0090"}, {"4.10", "02134", "01"}, encoding);
  EXPECT_EQ(Spell(Double(4.1), encoding), kRefused);
  EXPECT_EQ(Spell(Float(4.1F), encoding), kRefused);
  EXPECT_EQ(Spell(Integer(2134), encoding), kRefused);
  EXPECT_EQ(Spell(Double(90), encoding), kRefused);
  EXPECT_EQ(Spell(Integer(1), encoding), "1");
  EXPECT_EQ(Spell(Double(2.5), encoding), "2.5");
  EXPECT_EQ(Spell(Integer(2135), encoding), "2135");
  Train({"4.1", "2134"}, {}, encoding);
  EXPECT_EQ(Spell(Double(4.1), encoding), kRefused);
}

TEST(TypedForms, ManyDoubtsCoverTheirShapeInOneEntry) {
  pb::ColumnEncoding encoding = FirstNight({"10001", "90"});
  for (int code = 2000; code < 2100; ++code) Train({"0" + std::to_string(code)}, {}, encoding);
  EXPECT_EQ(encoding.doubted_numbers_size(), 1);
  EXPECT_EQ(Spell(Integer(7000), encoding), kRefused);
  EXPECT_EQ(Spell(Integer(10001), encoding), "10001");
  EXPECT_EQ(Spell(Integer(90), encoding), "90");
}

TEST(TypedForms, AColumnOfNumbersReadsEverySpellingAsTheTypedOne) {
  pb::ColumnEncoding encoding;
  encoding.set_kind(pb::ColumnEncoding::NUMBERS);
  Train({"4.1", "4.10", "007", "90"}, {}, encoding);
  const ColumnEncoder encoder("bid", encoding);
  const std::vector<std::pair<Typed, Texts>> numbers{
      {Double(4.1), {"4.1", "4.10", "04.1", "41e-1", "4,1"}},
      {Double(1e-5), {"1e-05", "1e-5", "1.0E-5", "0.00001"}},
      {Float(9.6F), {"9.6", "9.600000381469727"}},
      {Integer(7), {"7", "007", "+7", "7.00", "$7"}},
      {Integer(-7), {"-7", "-007", "-7.0"}},
      {Integer(0), {"0", "-0", "-0.0", "0E-10"}},
      {Integer(INT64_MAX), {"9223372036854775807", "09223372036854775807"}},
      {Integer(INT64_MAX - 1), {"9223372036854775806.00"}},
      {Double(INFINITY), {"inf", "Infinity"}},
      {Double(NAN), {"", "NaN", "NA"}}};
  std::set<std::optional<Feature>> features{encoder.Encode("unknown")};
  for (const auto& [typed, texts] : numbers) {
    const std::optional<Feature> feature = encoder.Encode(Spell(typed, encoding));
    EXPECT_TRUE(features.insert(feature).second) << texts[0];
    for (const std::string& text : texts) EXPECT_EQ(encoder.Encode(text), feature) << text;
  }
}

TEST(TypedForms, AColumnOfTextTakesNoTypedNumber) {
  pb::ColumnEncoding encoding = FirstNight({"7", "4.1"});
  encoding.set_kind(pb::ColumnEncoding::TEXTS);
  EXPECT_EQ(Spell(Integer(7), encoding), kRefused);
  EXPECT_EQ(Spell(Double(4.1), encoding), kRefused);
  EXPECT_EQ(Spell(Double(NAN), encoding), "");
}

TEST(TypedForms, AReleasedModelKeepsItsGuessesThroughLaterNights) {
  pb::ColumnEncoding released = FirstNight({"10001", "90"});  // Then as release 0.5.0 went on.
  released.set_written_digits(5);
  released.set_plain_lengths(1 << 2 | 1 << 5);
  for (const auto& [typed, text] :
       {std::pair("4.1", "4.10"), {"7", "007"}, {"8", ""}, {"nan", "NaN"}}) {
    pb::ColumnEncoding::WrittenNumber& number = *released.add_written_numbers();
    number.set_typed(typed);
    number.set_text(text);
  }
  for (int night = 0; night < 2; ++night) {
    EXPECT_EQ(Spell(Integer(2134), released), "02134");
    EXPECT_EQ(Spell(Integer(90), released), "90");
    EXPECT_EQ(Spell(Integer(7), released), "007");
    EXPECT_EQ(Spell(Integer(8), released), kRefused);
    EXPECT_EQ(Spell(Double(4.1), released), "4.10");
    EXPECT_EQ(Spell(Double(NAN), released), "NaN");
    Train({"02134", "90", "007", "4.10", "NaN"}, {}, released);
  }
}

TEST(TypedForms, AnUpgradeTakesNoIntegersFromAColumnOfPlainOnes) {
  pb::ColumnEncoding released;
  released.set_spelling(pb::ColumnEncoding::NEVER_PADDED);
  Train({"1", "30", "+7", "true"}, {}, released);
  EXPECT_EQ(Spell(Integer(1), released), "1");
  EXPECT_EQ(Spell(kTrue, released), "1");
}

TEST(TypedForms, ANightOfOneValueSettlesNothing) {
  pb::ColumnEncoding encoding = FirstNight({"unknown", ""});
  Train({"02134", "10001"}, {}, encoding);
  EXPECT_EQ(Spell(Integer(2134), encoding), "02134");
  EXPECT_EQ(Spell(kTrue, FirstNight({"true"})), "true");
}

TEST(TypedForms, AModelThatDoesNotKnowItsZerosTakesNoIntegersUntilItsNextNight) {
  pb::ColumnEncoding released;  // As release 0.2.0 wrote it.
  released.set_spelling(pb::ColumnEncoding::ZERO_PADDED);
  EXPECT_EQ(Spell(Integer(2134), released), kRefused);
  Train({"02134", "10001"}, {}, released);
  EXPECT_EQ(Spell(Integer(2134), released), "02134");
}

}  // namespace
}  // namespace nightjar::typed_forms_test
