#include "core/protocol/word_masks.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

namespace nightjar {
namespace {

// The arrays have no room to spare, so that a sanitizer sees any access beyond them.
void CheckRoundTrip(const std::vector<uint16_t>& words) {
  std::vector<uint16_t> expected = words;
  ASSERT_EQ(CountZeros(words), std::erase(expected, 0));
  std::vector<uint64_t> mask(MaskBytes(words.size()) / 8, ~uint64_t{0});
  MaskNonZeros(words, mask.data());
  ASSERT_EQ(CountBits(mask), expected.size());
  std::vector<uint16_t> selected(expected.size());
  SelectWords(words, mask.data(), selected);
  ASSERT_EQ(selected, expected);
  std::vector<uint16_t> spread(words.size(), 1);
  SpreadWords(selected, mask.data(), spread);
  ASSERT_EQ(spread, words);
}

TEST(WordMasks, SelectAndSpreadWordsOnEveryProcessor) {
  std::mt19937 random(1);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (size_t size = 0; size < 300; ++size) {
      for (const uint32_t percent : {0, 5, 50, 95, 100}) {
        std::vector<uint16_t> words(size);
        for (uint16_t& word : words) word = random() % 100 < percent ? random() : 0;
        ASSERT_NO_FATAL_FAILURE(CheckRoundTrip(words)) << hwy::TargetName(target);
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace nightjar
