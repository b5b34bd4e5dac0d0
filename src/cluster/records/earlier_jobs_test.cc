#include "cluster/records/earlier_jobs.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

pb::CurrentJob Follow(const pb::CurrentJob& current, int id, const std::string& out,
                      bool succeeds) {
  pb::CurrentJob next;
  next.set_job(std::to_string(id));
  next.set_out(out);
  next = Succeed(current, next);
  next.set_ended(true);
  next.set_succeeded(succeeds);
  return next;
}

TEST(EarlierJobs, AFailedJobOutlastsAnyNumberOfSuccessesUntilItsOutIsReused) {
  pb::CurrentJob current = Follow({}, 100, "ads", false);
  for (int id = 101; id < 150; ++id) current = Follow(current, id, "search", true);
  EXPECT_EQ(current.earlier_size(), 3);
  ASSERT_NE(FindJobRecord(current, "100"), nullptr);
  EXPECT_TRUE(NeedsReplicas(*FindJobRecord(current, "100")));
  EXPECT_EQ(FindJobRecord(Follow(current, 150, "ads", true), "100"), nullptr);
}

TEST(EarlierJobs, TheListIsBoundedAndAResumedJobLeavesIt) {
  pb::CurrentJob current;
  for (int id = 100; id < 150; ++id) current = Follow(current, id, std::to_string(id), false);
  EXPECT_EQ(current.earlier_size(), 8);
  current = Follow(current, 145, "145", false);
  EXPECT_EQ(std::ranges::count(current.earlier(), "145", &pb::CurrentJob::job), 0);
  EXPECT_EQ(NewestJob(current), "149");
}

TEST(EarlierJobs, SuccessesDoNotCountAgainstTheUnfinishedJobs) {
  pb::CurrentJob current;
  for (int id = 100; id < 120; ++id) current = Follow(current, id, std::to_string(id), id >= 108);
  EXPECT_NE(FindJobRecord(current, "100"), nullptr);
}

TEST(EarlierJobs, ALongJobIsRememberedAfterItsEndHoweverManyStartedBesideIt) {
  pb::CurrentJob current = Follow({}, 100, "night", false);
  current.clear_ended();
  for (int id = 101; id < 150; ++id) current = Follow(current, id, "hourly", true);
  pb::CurrentJob* night = FindJobRecord(current, "100");
  ASSERT_TRUE(night != nullptr && IsRunning(*night));
  night->set_ended(true);
  night->set_succeeded(true);
  for (int id = 150; id < 152; ++id) current = Follow(current, id, "hourly", true);
  EXPECT_NE(FindJobRecord(current, "100"), nullptr);
  EXPECT_EQ(FindJobRecord(Follow(current, 152, "hourly", true), "100"), nullptr);
}

}  // namespace
}  // namespace nightjar
