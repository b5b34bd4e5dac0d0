#include "gate/model_checks.h"

#include <gmock/gmock.h>

namespace nightjar {
namespace {

// What the gate says of a night with 0.5% clicks, whose sample has another rate.
std::string Objections(double sampled_rate, double mean_prediction) {
  pb::JobSpec job;
  pb::GatePlan plan;
  plan.mutable_sample()->set_rows(4000);
  Evidence evidence;
  evidence.totals.set_rows(1'000'000);
  evidence.totals.set_weight(1'000'000);
  evidence.totals.set_labels(5000);
  evidence.training.rows = 4000;
  evidence.training.label_mean = sampled_rate;
  evidence.training.mean_prediction = mean_prediction;
  Findings findings;
  CheckModel(job, plan, evidence, findings);
  std::string reasons;
  for (const Refusal& refusal : findings.Settle(plan)) reasons += refusal.reason;
  return reasons;
}

TEST(ModelChecksTest, BlamesTheOrderForAModelFarFromBothItsNightAndItsSample) {
  EXPECT_THAT(Objections(0.03, 0.0001), testing::HasSubstr("the order of the rows"));
  EXPECT_THAT(Objections(0, 0.0001), testing::HasSubstr("the order of the rows"));
  EXPECT_THAT(Objections(0.6, 0.99), testing::HasSubstr("the order of the rows"));
  EXPECT_THAT(Objections(0.03, 0.2), testing::HasSubstr("the order of the rows"));
}

TEST(ModelChecksTest, PassesAModelThatPredictsTheRateOfEither) {
  EXPECT_EQ(Objections(0.03, 0.005), "");
  EXPECT_EQ(Objections(0.03, 0.03), "");
  EXPECT_EQ(Objections(0, 0.005), "");
}

}  // namespace
}  // namespace nightjar
