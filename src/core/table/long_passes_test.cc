// A server whose load or export shows no progress for seconds is replaced as hung.
#include <gtest/gtest.h>

#include <numeric>

#include "core/table/key_index.h"
#include "core/table/position_order.h"

namespace nightjar {
namespace {

constexpr size_t kRowsOfLongPass = 1'100'000;

TEST(LongPasses, OrderingRowsShowsProgress) {
  std::vector<Key> keys(kRowsOfLongPass);
  std::iota(keys.begin(), keys.end(), 0);
  const Time began = Time::clock::now();
  OrderByPosition(keys);
  EXPECT_GT(CurrentStorageProgress().last, began);
}

TEST(LongPasses, DroppingRowsAndIndexingTheRestShowProgress) {
  KeyIndex index(4);
  for (Key key = 0; key < kRowsOfLongPass; ++key) index.FindOrAdd(key);
  const Time began = Time::clock::now();
  Time in_pass;
  size_t rows = 0;
  index.DropRowsIf([&](char*) {
    in_pass = CurrentStorageProgress().last;
    return rows++ == 0;
  });
  EXPECT_GT(in_pass, began);
  EXPECT_GT(CurrentStorageProgress().last, in_pass);
}

}  // namespace
}  // namespace nightjar
