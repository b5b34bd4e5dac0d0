#include "registry/model_io/storage_patience.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

Time At(int seconds) { return Time() + 1h + seconds * 1s; }

TEST(StoragePatienceTest, OneOutageGetsThePatienceOnce) {
  StoragePatience patience(300s);
  EXPECT_TRUE(patience.AllowsAnotherTry(At(0), At(430), At(400)));
  EXPECT_TRUE(patience.AllowsAnotherTry(At(431), At(700), At(400)));
  EXPECT_FALSE(patience.AllowsAnotherTry(At(701), At(702), At(400)));
}

TEST(StoragePatienceTest, ASecondOutageGetsItsOwn) {
  StoragePatience patience(300s);
  EXPECT_TRUE(patience.AllowsAnotherTry(At(0), At(70), At(1)));
  EXPECT_TRUE(patience.AllowsAnotherTry(At(71), At(350), At(280)));
  EXPECT_TRUE(patience.AllowsAnotherTry(At(351), At(570), At(280)));
  EXPECT_TRUE(patience.AllowsAnotherTry(At(571), At(600), At(572)));
  EXPECT_FALSE(patience.AllowsAnotherTry(At(601), At(873), At(572)));
}

TEST(StoragePatienceTest, TriesThatAlwaysFailPartWayComeToAnEnd) {
  for (const auto& [work, limit] : {std::pair(1, 310), std::pair(100, 900)}) {
    StoragePatience patience(300s);
    int now = 0;
    while (now < limit && patience.AllowsAnotherTry(At(now), At(now + work), At(now + work))) {
      now += work;
    }
    EXPECT_LT(now, limit);
  }
}

}  // namespace
}  // namespace nightjar
