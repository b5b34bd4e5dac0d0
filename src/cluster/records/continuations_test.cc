#include "cluster/records/continuations.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

// Job 100 has been resized, and job 200 is loading.
class ResizedChain : public testing::Test {
 protected:
  ResizedChain() {
    current_.set_job("100");
    current_.set_out("model");
    current_.set_attempt(4);
    pb::Continuation resize;
    resize.set_resizes(true);
    resize.set_keeps_replicas(true);
    StartContinuation(End("100"), "100", "200", resize);
  }

  pb::CurrentJob& End(const std::string& job) {
    FindJobRecord(current_, job)->set_ended(true);
    return current_;
  }

  void Start(const std::string& job, const std::string& out) {
    pb::CurrentJob next;
    next.set_job(job);
    next.set_out(out);
    current_ = Succeed(current_, next);
  }

  void GoBack(const std::string& job) {
    pb::Continuation failure;
    failure.set_falls_back(true);
    failure.set_cause("a checksum is wrong");
    FallBack(End(job), job, failure);
  }

  pb::CurrentJob current_;
};

TEST_F(ResizedChain, TheOldReplicasStayButGetNoTwinsOrHandovers) {
  EXPECT_TRUE(IsFallback(current_, "100"));
  EXPECT_TRUE(DormantJobs(current_).empty());
}

TEST_F(ResizedChain, TheOldJobGoesOnInALaterRunWithItsOwnMasters) {
  current_.set_deadline_unix_ms(77);
  GoBack("200");
  EXPECT_EQ(FindEndOfChain(current_, "200"), &current_);
  EXPECT_EQ(current_.job(), "100");
  EXPECT_TRUE(IsRunning(current_) && NeedsReplicas(current_));
  EXPECT_EQ(std::tuple(current_.run(), current_.attempt(), current_.deadline_unix_ms()),
            std::tuple(1, 4, 77));
  EXPECT_EQ(NewestJob(current_), "200");
  EXPECT_FALSE(NeedsReplicas(*FindJobRecord(current_, "200")));
}

TEST_F(ResizedChain, AContinuationOfTheLoadingJobInheritsTheFallback) {
  StartContinuation(End("200"), "200", "300", {});
  GoBack("300");
  EXPECT_EQ(FindEndOfChain(current_, "200")->job(), "100");
}

TEST_F(ResizedChain, AForgottenJobsIdStillLeadsToItsChain) {
  StartContinuation(End("200"), "200", "300", {});
  for (const char* job : {"301", "302", "303"}) Start(job, job);
  ASSERT_EQ(FindJobRecord(current_, "200"), nullptr);
  EXPECT_EQ(FindEndOfChain(current_, "200"), FindJobRecord(current_, "300"));
}

TEST_F(ResizedChain, TheFallbackIsRememberedUntilItsChainIsReplaced) {
  for (const char* job : {"301", "302", "303", "304"}) Start(job, job);
  ASSERT_NE(FindJobRecord(current_, "100"), nullptr);
  Start("305", "model");
  EXPECT_FALSE(IsFallback(current_, "100"));
  EXPECT_EQ(FindJobRecord(current_, "100"), nullptr);
}

}  // namespace
}  // namespace nightjar
