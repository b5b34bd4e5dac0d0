#include "learn/models/key_numbering.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

// The keys of a shift by 20 or more all want one slot at first.
TEST(KeyNumbering, GivesEqualKeysOneIdWhateverTheLengthAndTheGuess) {
  KeyNumbering<Key> numbering;
  for (const size_t count : {0, 1, 5000, 65'536, 65'537, 9}) {
    for (const int shift : {0, 20, 47}) {
      if (shift > 0 && count > 65'536) continue;
      for (const size_t expected : {size_t{0}, count}) {
        std::vector<Key> keys(count);
        for (size_t i = 0; i < count; ++i) keys[i] = Mix64(i) % count << shift;
        std::vector<Key> ids = keys;
        PlainVector<Key> distinct = {UINT64_MAX};
        numbering.Number(ids, expected, distinct);
        for (size_t i = 0; i < count; ++i) ASSERT_EQ(distinct.at(1 + ids[i]), keys[i]);
        std::ranges::sort(distinct);
        EXPECT_TRUE(std::ranges::adjacent_find(distinct) == distinct.end());
      }
    }
  }
}

}  // namespace
}  // namespace nightjar
