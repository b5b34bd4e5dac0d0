#include "learn/models/thin_array.h"

#include <gtest/gtest.h>

#include <map>

#include "base/numbers.h"

namespace nightjar {
namespace {

TEST(ThinArray, HoldsWhatAMapDoes) {
  for (const uint64_t size : {uint64_t{2}, uint64_t{1000}, uint64_t{1} << 35}) {
    std::map<Key, float> expected{{0, -1}};
    // Spread ones, some that share their low bits, and a crowd that overflows past the last line.
    for (uint64_t i = 1; i < size / 10 && i < 20'000; ++i) expected[Mix64(i) % size] = i;
    for (Key index = uint64_t{1} << 32; index < size; index += uint64_t{1} << 33)
      expected[index] = 2;
    for (uint64_t i = 1; i < std::min<uint64_t>(size, 40); ++i) expected[size - i] = 0.5;
    ThinArray array(size, expected.size());
    for (const auto& [index, value] : expected) array.Set(index, value);
    for (const auto& [index, value] : expected) {
      ASSERT_EQ(*array.Find(index), value);
      for (const Key near : {(index + 1) % size, (index + (uint64_t{1} << 32)) % size}) {
        ASSERT_EQ(*array.Find(near), expected.contains(near) ? expected.at(near) : 0);
      }
    }
  }
}

}  // namespace
}  // namespace nightjar
