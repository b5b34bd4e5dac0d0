// Servers whose weights' threads are behind their logs.
#include "core/replica/testing.h"

namespace nightjar {
namespace {

class WeightsThreadTest : public ServerTest {
 protected:
  WeightsThreadTest() {
    weights_have_threads_ = true;
    large_snapshot_bytes_ = 0;  // A lone primary then sends a joiner a snapshot as it writes it.
    for (ServerId id = 0; id < 3; ++id) {
      processes_[id]->Kill();
      Start(id);
    }
    Place(0, {0, 1, 2});
  }

  // These two return well before a loop would wait for a thread that stands still.
  void PushBriefly(Puppet& worker, StepNumber number, int64_t value) {
    Bytes step;
    step.Put(StepHeader{0, 1, number});
    step.Put(SectionHeader{number, 1, 0, Encoding::kInt64});
    step.Put(uint64_t{0});
    step.Put(value);
    Send(worker, step, {});
    world_.RunFor(200ms);
  }
  void PullBriefly(Puppet& worker, uint64_t id) {
    Send(worker, {}, ReadOfRow(id));
    world_.RunFor(200ms);
  }

  static Bytes ReadOfRow(uint64_t id) {
    Bytes read;
    read.Put(ReadHeader{id});
    read.Put(SectionHeader{0, 1, 0, Encoding::kInt64});
    read.Put(uint64_t{0});
    return read;
  }
  int64_t RowAt(ServerId id) const {
    const uint32_t row = 0;
    const Section section{{.count = 1, .encoding = Encoding::kInt64}, AsBytes(std::span(&row, 1))};
    Bytes values;
    first_weights_[id]->Read({&section, 1}, values);
    return AsSpan<int64_t>(values.view())[0];
  }
};

TEST_F(WeightsThreadTest, CommitsAndReadsDoNotWaitForABackupToApply) {
  Puppet& worker = Join(0);
  weights_stand_still_[1] = true;
  for (StepNumber number = 0; number < 3; ++number) PushBriefly(worker, number, 5);
  PullBriefly(worker, 1);
  EXPECT_EQ(Saved(worker), 3);
  EXPECT_EQ(LastValue(worker), 15);
  EXPECT_EQ(RowAt(1), 0);
}

TEST_F(WeightsThreadTest, ABackupAppliesWhatItHasQueuedBeforeItLeads) {
  Puppet& worker = Join(0);
  weights_stand_still_[1] = true;
  for (StepNumber number = 0; number < 3; ++number) PushBriefly(worker, number, 5);
  ASSERT_EQ(RowAt(1), 0);
  Place(1, {1, 2});
  EXPECT_EQ(RowAt(1), 15);
}

TEST_F(WeightsThreadTest, AQueuedReadShowsExactlyTheStepsThatItsHeaderNames) {
  Puppet& worker = Join(0);
  weights_stand_still_[0] = true;
  PushBriefly(worker, 0, 5);
  PullBriefly(worker, 1);
  PushBriefly(worker, 1, 7);
  ASSERT_EQ(Saved(worker), 2);
  ASSERT_FALSE(Answered(worker, 1));
  world_.RunFor(10s);
  ASSERT_EQ(worker.replies.back().header.read, 1);
  EXPECT_EQ(Saved(worker), 1);
  EXPECT_EQ(LastValue(worker), 5);
}

TEST_F(WeightsThreadTest, AFormerPrimaryDropsTheReadsThatItHadQueued) {
  Puppet& worker = Join(0);
  weights_stand_still_[0] = true;
  PullBriefly(worker, 1);
  Place(1, {0, 1, 2});
  world_.RunFor(10s);
  EXPECT_EQ(RefusalOf(worker), pb::Refusal::NOT_PRIMARY);
  EXPECT_FALSE(Answered(worker, 1));
}

TEST_F(WeightsThreadTest, ADraftThatIsFinishedBeforeItIsOpenedIsNoDamage) {
  Puppet& worker = Join(0);
  for (StepNumber number = 0; number < 100; ++number) PushBriefly(worker, number, 5);
  for (const ServerId id : {1, 2}) processes_[id]->Kill();
  disks_[2].Restore({});
  Start(2);
  weights_stand_still_[0] = true;
  processes_[0]->extra_work_delay = 1s;  // So that damage would last until a report.
  Place(0, {0}, {2});
  for (int look = 0; look < 120; ++look) {
    ASSERT_FALSE(master_.reports[0].files_damaged());
    world_.RunFor(250ms);
  }
  EXPECT_EQ(master_.reports[0].caught_up_size(), 1);
}

}  // namespace
}  // namespace nightjar
