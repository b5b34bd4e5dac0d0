#include "cluster/store/job_history.h"

#include <gtest/gtest.h>

#include "cluster/store/memory_store.h"

namespace nightjar {
namespace {

TEST(JobHistory, KeepsAMonthAndListsAJobOnce) {
  MemoryStoreContents contents;
  const JobHistory history(std::make_shared<MemoryStore>(contents));
  for (int night = 100; night <= 140; ++night) {
    pb::PastJob job;
    job.set_job(std::to_string(night));
    job.set_since_unix_ms(night * 24h / 1ms);
    for (const char* state : {"failed", "succeeded"}) {
      job.set_state(state);
      ASSERT_TRUE(history.Add(job, job.since_unix_ms()).ok());
    }
  }
  const std::vector<pb::PastJob> jobs = *history.Read();
  ASSERT_EQ(jobs.size(), 32);
  EXPECT_EQ(jobs.front().job(), "109");
  EXPECT_EQ(jobs.back().state(), "succeeded");
}

}  // namespace
}  // namespace nightjar
