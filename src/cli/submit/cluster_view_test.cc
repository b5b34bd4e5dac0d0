#include "cli/submit/cluster_view.h"

#include <gtest/gtest.h>

#include "cluster/store/memory_store.h"

namespace nightjar {
namespace {

TEST(ClusterView, AMasterThatLeftBecauseItsJobEndedIsNotMissed) {
  MemoryStoreContents contents;
  const ClusterView view(JobStore(std::make_shared<MemoryStore>(contents), "secret"));
  pb::CurrentJob seen;
  seen.set_version(RecordVersion());
  seen.set_job(NewJobId(""));
  ASSERT_TRUE(view.store().SwapCurrent(view.store().ReadCurrent()->version, seen).ok());
  EXPECT_TRUE(absl::IsUnavailable(view.AskStatus(seen).status()));

  ASSERT_TRUE(view.store().Abandon(seen.job(), "its time is up").ok());
  const absl::StatusOr<pb::JobStatus> status = view.AskStatus(seen);
  ASSERT_TRUE(status.ok()) << status.status();
  EXPECT_EQ(status->explanation(), "its time is up");
}

}  // namespace
}  // namespace nightjar
