#include "data/input/schema/typed_forms.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>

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

TEST(TypedForms, NoLaterNightChangesThat) {
  for (const Case& first : Cases()) {
    for (const Case& later : Cases()) {
      pb::ColumnEncoding encoding = FirstNight(first.usual, first.lone);
      Train(later.usual, later.lone, encoding);
      EXPECT_EQ(Spell(first.typed, encoding), first.text)
          << testing::PrintToString(first.usual) << testing::PrintToString(later.usual);
    }
  }
}

TEST(TypedForms, AnIntegerReachesZerosThatComeLaterUnlessItsLengthIsKnownWithout) {
  pb::ColumnEncoding encoding = FirstNight({"10001", "0", "90.0", "unknown"}, {"1234"});
  Train({"10001"}, {"02134"}, encoding);
  EXPECT_EQ(Spell(Integer(2134), encoding), "2134");
  Train({"02134", "00090", "00501"}, {}, encoding);
  EXPECT_EQ(Spell(Integer(2134), encoding), "02134");
  EXPECT_EQ(Spell(Integer(90), encoding), "90");
  EXPECT_EQ(Spell(Integer(0), encoding), "0");
  Train({"2134", "10001"}, {}, encoding);
  EXPECT_EQ(Spell(Integer(2134), encoding), "2134");
  EXPECT_EQ(Spell(Double(501), encoding), "00501");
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
