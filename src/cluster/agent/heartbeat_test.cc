#include "cluster/agent/heartbeat.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

class HeartbeatTest : public testing::Test {
 protected:
  HeartbeatTest() { record_.add_opinions("other"); }

  void BeatFor(int seconds) {
    for (int second = 0; second < seconds; ++second) {
      heartbeat_.OnSaved(/*opened=*/true);
      const std::optional<Beat> beat = heartbeat_.Poll(now_ += 1s, std::nullopt);
      ASSERT_TRUE(beat);
      beat.value_or(Beat()).ApplyTo(record_);
      heartbeat_.OnWritten();
    }
  }

  Time now_;
  Heartbeat heartbeat_{now_};
  pb::CurrentJob record_;
};

TEST_F(HeartbeatTest, ALongLoadRaisesNoDoubt) {
  BeatFor(600);
  EXPECT_FALSE(record_.in_doubt());
}

// Only by its beats does a master learn that it has been replaced, and leave.
TEST_F(HeartbeatTest, AMasterWhoseLoadIsStuckBeatsOnInDoubt) {
  heartbeat_.SetLoadIsStuck(true);
  BeatFor(2);
  EXPECT_FALSE(record_.in_doubt());
  BeatFor(1);
  EXPECT_TRUE(record_.in_doubt());
  heartbeat_.SetLoadIsStuck(false);
  BeatFor(1);
  EXPECT_FALSE(record_.in_doubt());
}

TEST_F(HeartbeatTest, AMasterThatStaysStuckLetsTheOthersTryAgain) {
  heartbeat_.SetLoadIsStuck(true);
  BeatFor(10);
  EXPECT_EQ(record_.opinions_size(), 1);
  BeatFor(2);
  EXPECT_EQ(record_.opinions_size(), 0);
}

TEST_F(HeartbeatTest, OpinionsStandUntilTheJobAdvances) {
  heartbeat_.OnLoaded("address", 1s);
  heartbeat_.SetFitness(Fitness::kInDoubt);
  BeatFor(3);
  EXPECT_FALSE(heartbeat_.HasShownDoubt());
  BeatFor(100);
  EXPECT_TRUE(heartbeat_.HasShownDoubt());
  EXPECT_TRUE(record_.in_doubt());
  heartbeat_.SetFitness(Fitness::kUnproven);
  BeatFor(100);
  EXPECT_FALSE(record_.in_doubt());
  EXPECT_EQ(record_.opinions_size(), 1);
  heartbeat_.SetFitness(Fitness::kProven);
  BeatFor(1);
  EXPECT_EQ(record_.opinions_size(), 0);
}

}  // namespace
}  // namespace nightjar
