#include "core/replica/ledger.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

TEST(LedgerTest, ASnapshotWithoutAFirstLossBeginsAtItsMean) {
  const pb::JobShape job;
  pb::SnapshotHead head;
  Ledger(job).Save(head);
  head.set_rows(10);
  head.set_loss(500);
  EXPECT_EQ(Ledger::Load(job, head).value().totals().counters.first_loss(), 50);
  head.mutable_counters()->set_first_loss(2);
  EXPECT_EQ(Ledger::Load(job, head).value().totals().counters.first_loss(), 2);
}

// A master whose store was restored from a backup would otherwise grant those splits again.
TEST(LedgerTest, AMarkCountsTheSplitsOfAnOpenSpan) {
  pb::JobShape job;
  job.set_workers(1);
  Ledger ledger(job);
  Step fast;
  fast.header = {.summary = {.rows = 5}};
  fast.trailer.span_end = Position{2, 7};
  ledger.Record(fast);
  EXPECT_EQ(ledger.Mark(0).splits(), 3);
}

}  // namespace
}  // namespace nightjar
