#include "cluster/status/curve.h"

#include <gtest/gtest.h>

#include "core/protocol/trained_weight.h"
#include "job/label_totals.h"

namespace nightjar {
namespace {

// Trains more rows at this mean loss, and takes a sample.
void TrainAt(double loss, uint64_t rows, pb::JobStatus& status) {
  status.set_rows_trained(status.rows_trained() + rows);
  status.set_loss_sum(status.loss_sum() + loss * static_cast<double>(rows));
  *status.add_history() = TotalsOf(status);
}

TEST(Curve, EachPointHasTheLossOfItsOwnRows) {
  pb::JobStatus status;
  EXPECT_TRUE(CurveJson(status).empty());
  TrainAt(0, 0, status);
  TrainAt(4, 1000, status);
  TrainAt(0, 0, status);  // A stall.
  TrainAt(1, 999, status);
  TrainAt(1, 1, status);  // Too few rows for a point.
  EXPECT_EQ(CurveJson(status).dump(), R"([{"rows":1000,"loss":4.0},{"rows":2000,"loss":1.0}])");
  status.set_squared_loss(true);
  EXPECT_EQ(CurveJson(status)[0]["loss"], 2);
}

TEST(Curve, ALongJobHasAtMostFiftyPoints) {
  pb::JobStatus status;
  for (int i = 0; i < 240; ++i) TrainAt(1, 1000, status);
  const auto curve = CurveJson(status);
  EXPECT_EQ(curve.size(), 48);
  EXPECT_EQ(curve.back()["rows"], 240'000);
}

TEST(Curve, AnOutputWithoutRowsHasNoLoss) {
  pb::JobStatus status;
  for (const char* label : {"click", "sale"}) {
    pb::Output output;
    output.set_label(label);
    status.add_outputs(output.SerializeAsString());
  }
  auto& sums = *status.mutable_counters()->mutable_sums();
  sums.Resize(1 + 2 * kOutputSums, 0);
  const auto teach = [&](int output, double weight, double loss) {
    sums[1 + output * kOutputSums + kTaughtWeight] += weight;
    sums[1 + output * kOutputSums + kOutputLoss] += weight * loss;
  };
  teach(0, 100, 3);
  TrainAt(1, 100, status);
  teach(0, 100, 2);
  teach(1, 10, 0.5);
  TrainAt(1, 100, status);
  EXPECT_EQ(CurveJson(status).dump(),
            R"([{"rows":100,"loss":3.0,"outputs":{"click":3.0,"sale":null}},)"
            R"({"rows":200,"loss":2.0,"outputs":{"click":2.0,"sale":0.5}}])");
}

}  // namespace
}  // namespace nightjar
