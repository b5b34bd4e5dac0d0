#include "cli/roles/oom_watch.h"

#include <gtest/gtest.h>

#include <cstdio>
#include <fstream>

#include "io/os/process.h"

namespace nightjar {
namespace {

TEST(OomWatch, BlamesOnlyANewKillAndOnlyBriefly) {
  const std::string path = testing::TempDir() + "vmstat-" + RandomHex(8);
  const auto count = [&](int kills) { std::ofstream(path) << "pgfault 9\noom_kill " << kills; };
  count(3);
  OomWatch watch(path);
  EXPECT_FALSE(watch.KilledLately(Time(1s)));
  count(4);
  EXPECT_TRUE(watch.KilledLately(Time(2s)));
  EXPECT_TRUE(watch.KilledLately(Time(4s)));
  EXPECT_FALSE(watch.KilledLately(Time(9s)));
  std::remove(path.c_str());
}

}  // namespace
}  // namespace nightjar
