#include "sim/world/world.h"

#include <gmock/gmock.h>

#include "sim/world/process.h"

namespace nightjar::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Recorder : Node {
  void OnFrame(Time, ConnectionId, FrameType, ByteView payload) override {
    heard.emplace_back(payload);
  }
  void OnClosed(Time, ConnectionId) override { heard.emplace_back("closed"); }
  Time Poll(Time) override { return Time::max(); }
  std::vector<std::string> heard;
};

struct WorldTest : testing::Test {
  void Say(ByteView words) { a.Send(link, FrameType::kEntry, words, nullptr); }

  World world{1};
  Process& a = world.Spawn("a", 0);
  Process& b = world.Spawn("b", 1);
  Recorder& at_a = a.Host(std::make_unique<Recorder>());
  Recorder& at_b = b.Host(std::make_unique<Recorder>());
  ConnectionId link = a.Connect("b");
};

TEST_F(WorldTest, PartitionHoldsFramesAndKeepsTheirOrder) {
  world.Block(0, 1);
  Say("one");
  Say("two");
  world.RunFor(5s);
  EXPECT_THAT(at_b.heard, IsEmpty());
  world.Heal();
  world.RunFor(1s);
  EXPECT_THAT(at_b.heard, ElementsAre("one", "two"));
}

TEST_F(WorldTest, PausedReceiverPushesBack) {
  b.Pause();
  Say(std::string(world.options().socket_bytes + 5, 'x'));
  world.RunFor(60s);
  EXPECT_EQ(a.UnsentBytes(link), 5);
  b.Resume();
  world.RunFor(1s);
  EXPECT_EQ(a.UnsentBytes(link), 0);
  EXPECT_EQ(at_b.heard.size(), 1);
}

TEST_F(WorldTest, KillClosesConnectionsAndDropsWork) {
  b.Run(
      0, [] { ADD_FAILURE(); }, nullptr);
  b.Kill();
  world.RunFor(1s);
  EXPECT_THAT(at_a.heard, ElementsAre("closed"));
}

TEST_F(WorldTest, PowerLossShowsOnlyWhenTheLinkTimesOut) {
  world.RunFor(1s);
  b.PowerOff();
  Say("anyone?");
  world.RunFor(world.options().break_after - 1s);
  EXPECT_THAT(at_a.heard, IsEmpty());
  world.RunFor(2s);
  EXPECT_THAT(at_a.heard, ElementsAre("closed"));
}

TEST(SimDiskTest, PowerLossKeepsWhatWasSyncedAndSometimesLosesTheRest) {
  World world(1);
  std::set<DiskImage> outcomes;
  for (int i = 0; i < 200; ++i) {
    SimDisk disk(world);
    const auto view = disk.Open();
    const auto file = *view->OpenToAppend("log", 0);
    ASSERT_TRUE(file->Append({{"safe"}}).ok() && file->Sync().ok() && view->SyncNames().ok());
    ASSERT_TRUE(file->Append({{"!"}}).ok() && view->OpenToAppend("new", 0).ok());
    disk.LosePower();
    EXPECT_THAT(disk.Image()["log"], testing::StartsWith("safe"));
    outcomes.insert(disk.Image());
  }
  EXPECT_EQ(outcomes.size(), 6);  // The byte is kept, lost or zeroed; the name is kept or lost.
}

}  // namespace
}  // namespace nightjar::sim
