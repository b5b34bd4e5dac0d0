#include "data/input/encode/odd_numbers.h"

#include <gtest/gtest.h>

#include <random>

#include "data/input/encode/learnt_spelling.h"

namespace nightjar {
namespace {

std::string RandomNumberLikeText(std::mt19937& random) {
  constexpr std::array<std::string_view, 26> kParts{
      "0", "0", "00", "1", "5", "7", "12", "250", "1234567", ".", ".",  ".0", ",",
      "-", "+", "e",  "E", "$", "%", "(",  ")",   "'",       "€", "R$", "５", "x"};
  std::string text;
  for (size_t parts = 1 + random() % 5; parts > 0; --parts)
    text += kParts[random() % kParts.size()];
  return text;
}

// The quick filters may pass over only texts in which the sample's slow rule finds no doubt.
TEST(OddNumbers, WorkersDoubtTheSameNumbersAsTheSample) {
  std::mt19937 random(1);
  int doubts = 0;
  for (int trial = 0; trial < 60'000; ++trial) {
    pb::InputSpec spec;
    spec.set_format(pb::InputSpec::CSV);
    pb::ColumnEncoding& encoding = *spec.add_encodings();
    encoding.set_type(trial % 2 == 0 ? pb::ColumnEncoding::CATEGORY : pb::ColumnEncoding::LIST);
    encoding.set_reads_literals(true);
    encoding.set_keeps_fractions(random() % 4 != 0);
    encoding.set_ignores_zeros(random() % 4 == 0);
    encoding.set_written_digits(std::array{0, 0, 3, 9}[random() % 4]);
    const std::string text = RandomNumberLikeText(random);
    const std::optional<std::string> typed = RetypeNumber(text);
    const bool is_odd = typed && IsSpeltAsTyped(text, *typed, ColumnEncoder("", encoding)) == false;

    OddNumbers numbers(spec);
    uint64_t word = text.size() > sizeof word ? UINT64_MAX : 0;
    if (word == 0) text.copy(reinterpret_cast<char*>(&word), sizeof word);
    for (int row = 0; row < 2 && numbers.sieve(0).Sift({&word, 1}) != 0; ++row)
      numbers.Note(0, text);
    Tallies tallies;
    numbers.MoveTo(tallies);
    AddTalliedDoubts(tallies, /*epochs=*/1, spec);
    ASSERT_EQ(typed && IsInDoubt(*typed, encoding), is_odd) << text << encoding.DebugString();
    if (is_odd) ++doubts;
  }
  EXPECT_GT(doubts, 5'000);
}

}  // namespace
}  // namespace nightjar
