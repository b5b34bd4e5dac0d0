#include "learn/models/column_averages.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

// Release 0.2.0 kept no averages, and a job inherits its parent's L1 only after it is configured.
TEST(InheritAveragesTest, AnOldParentWithL1MayHaveLearntZeros) {
  for (const float l1 : {0.0F, 5.0F}) {
    pb::JobSpec job;
    job.mutable_input()->add_columns("site");
    job.add_matrices()->add_columns(0);
    pb::JobSpec parent = job;
    parent.mutable_matrices(0)->set_l1(l1);
    InheritAverages(&parent, job);
    EXPECT_EQ(job.averages().columns(0).has_learnt_zeros(), l1 > 0);
  }
}

}  // namespace
}  // namespace nightjar
