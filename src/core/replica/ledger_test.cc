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

}  // namespace
}  // namespace nightjar
