// Deltas, through the Weights that make them.
#include <gtest/gtest.h>

#include "core/table/testing.h"

namespace nightjar {
namespace {

class DeltaTest : public testing::Test {
 protected:
  // The live weights number their rows, as a primary's do.
  void Step(size_t keys, const std::vector<Weights*>& others = {}) {
    const TestStep step = RandomStep(job_, 0, keys, random_);
    std::vector<Section> sections(step.sections().begin(), step.sections().end());
    std::vector<Bytes> numbers(sections.size());
    for (size_t i = 0; i < sections.size(); ++i) live_->Number(sections[i], numbers[i]);
    live_->Apply(sections, 0);
    for (Weights* other : others) {
      ASSERT_TRUE(other->Check(sections).ok());
      other->Apply(sections, 0);
    }
  }

  // Steps go on while the delta is made. Returns its size.
  size_t ExpectDeltaBringsUpToDate(Generation since, size_t keys_meanwhile) {
    const std::string expected = SnapshotOf(*live_);
    size_t bytes = 0;
    live_->BeginDelta(since);
    behind_->PrepareForDelta();
    while (true) {
      live_->StartGeneration();
      if (keys_meanwhile > 0) Step(keys_meanwhile);
      const auto chunk = live_->NextSnapshotChunk();
      if (!chunk) break;
      EXPECT_TRUE(behind_->Restore(chunk->view()).ok());
      bytes += chunk->size();
    }
    EXPECT_EQ(live_->UndoBytes(), 0);
    EXPECT_TRUE(SnapshotOf(*behind_) == expected);
    return bytes;
  }

  const pb::JobShape job_ = MixedJob(1, 400'000);
  std::unique_ptr<Weights> live_ = Weights::Create(job_, 0).value();
  std::unique_ptr<Weights> behind_ = Weights::Create(job_, 0).value();
  std::mt19937_64 random_{5};
};

TEST_F(DeltaTest, FitsAnyMomentSinceItsGenerationBegan) {
  // Three steps make a window, so these leave it open and closed at each end.
  for (int shared = 0; shared < 4; ++shared) {
    live_ = Weights::Create(job_, 0).value();
    behind_ = Weights::Create(job_, 0).value();
    for (int step = 0; step < 4; ++step) Step(10'000, {behind_.get()});
    const Generation since = live_->StartGeneration();
    for (int step = 0; step < shared; ++step) Step(2'000, {behind_.get()});
    for (int step = 0; step < 4 + shared; ++step) {
      Step(2'000);
      live_->StartGeneration();
    }
    ExpectDeltaBringsUpToDate(since, 2'000);
  }
}

TEST_F(DeltaTest, RowsKeepTheirNumbersOverThoseThatAFormerPrimaryReserved) {
  Step(1'000, {behind_.get()});
  const TestStep lost = RandomStep(job_, 0, 100, random_);
  Bytes numbers;
  for (Section section : lost.sections()) behind_->Number(section, numbers);
  const Generation since = live_->StartGeneration();
  Step(1'000);
  ExpectDeltaBringsUpToDate(since, 0);
  for (int step = 0; step < 3; ++step) Step(1'000, {behind_.get()});
  EXPECT_TRUE(SnapshotOf(*behind_) == SnapshotOf(*live_));
}

TEST_F(DeltaTest, HoldsRowsThatWentBackToZero) {
  const auto push = [&](int64_t sign, Weights& weights) {
    TestStep step(job_);
    step.Add<float>(0, {1}, {static_cast<float>(sign)}).Add<int64_t>(3, {7}, {sign});
    step.Add<int64_t>(4, {7}, {sign, sign}).ApplyTo(weights);
  };
  push(1, *live_);
  push(1, *behind_);
  const Generation since = live_->StartGeneration();
  push(-1, *live_);
  ExpectDeltaBringsUpToDate(since, 0);
}

TEST(Delta, SizeFollowsTheChangeWhileStampsAreReused) {
  constexpr size_t kWidth = 64;
  constexpr size_t kRowBytes = kWidth * sizeof(float) + sizeof(Key);
  constexpr size_t kRowsInGeneration = 50;
  const pb::JobShape job = TestJob(1, {TestMatrix(pb::MatrixSpec::FLOAT_SUM, 0, kWidth)});
  const auto weights = Weights::Create(job, 0).value();
  std::mt19937_64 random(1);
  std::vector<Key> keys(kRowsInGeneration);
  for (Generation generation = 0; generation < 800;) {
    generation = weights->StartGeneration();
    std::ranges::generate(keys, std::ref(random));
    TestStep(job).Add(0, keys, std::vector<float>(keys.size() * kWidth, 1)).ApplyTo(*weights);
    if (generation < kGenerationsKnown || generation % 80 != 0) continue;
    const Generation since = generation - kGenerationsKnown + 1;
    constexpr double kChanged = kGenerationsKnown * kRowsInGeneration * kRowBytes;
    EXPECT_NEAR(static_cast<double>(weights->DeltaBytes(since)) / kChanged, 1, 0.05);
    weights->BeginDelta(since);
    size_t bytes = 0;
    while (const auto chunk = weights->NextSnapshotChunk()) bytes += chunk->size();
    EXPECT_NEAR(static_cast<double>(bytes) / kChanged, 1.005, 0.005) << generation;
  }
}

}  // namespace
}  // namespace nightjar
