#include "registry/gate/model_checks.h"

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
  if (sampled_rate > 0) evidence.training.calibration = mean_prediction / sampled_rate;
  Findings findings;
  CheckModel(job, plan, evidence, findings);
  std::string reasons;
  for (const Refusal& refusal : findings.Settle(plan)) reasons += refusal.reason;
  return reasons;
}

TEST(ModelChecksTest, RefusesAModelFarFromASampleThatIsLikeItsNight) {
  EXPECT_THAT(Objections(0.005, 0.0001), testing::HasSubstr("times the real clicks"));
  EXPECT_THAT(Objections(0.005, 0.2), testing::HasSubstr("times the real clicks"));
}

TEST(ModelChecksTest, RefusesANightWithoutWeight) {
  pb::GatePlan plan;
  plan.mutable_sample();
  Evidence evidence;
  evidence.totals.set_rows(1000);
  Findings findings;
  CheckModel({}, plan, evidence, findings);
  EXPECT_EQ(findings.Settle(plan).size(), 1);
}

TEST(ModelChecksTest, RefusesADivergedLossOfAnyKindOfModel) {
  const auto is_refused = [](pb::JobSpec::Model model, double first_loss, double mean_loss) {
    pb::JobSpec job;
    job.set_model(model);
    pb::GatePlan plan;
    Findings findings;
    CheckModel(job, plan, {.loss = 100 * mean_loss, .rows_trained = 100, .first_loss = first_loss},
               findings);
    return !findings.Settle(plan).empty();
  };
  for (const auto model : {pb::JobSpec::LR, pb::JobSpec::FM, pb::JobSpec::CUSTOM}) {
    EXPECT_TRUE(is_refused(model, 0.69, 2));
    EXPECT_TRUE(is_refused(model, 0.69, INFINITY));
    EXPECT_TRUE(is_refused(model, 400, 1000));
    EXPECT_FALSE(is_refused(model, 400, 300));
    EXPECT_FALSE(is_refused(model, 0.001, 0.1)) << "a first step without a click";
  }
}

TEST(ModelChecksTest, AnotherModuleIsHeldToThePreviousReport) {
  // The previous module had 0.8 of a constant's loss of 0.5.
  const auto is_refused = [](uint64_t rows, double constant, double share) {
    pb::GatePlan plan;
    plan.mutable_of_other_module()->set_rows(rows);
    plan.mutable_of_other_module()->set_loss(0.4);
    plan.mutable_of_other_module()->set_constant_loss(0.5);
    const Metrics scores{.rows = rows, .logloss = share * constant, .constant_loss = constant};
    Findings findings;
    CheckModel({}, plan, {.held_out = scores}, findings);
    return !findings.Settle(plan).empty();
  };
  EXPECT_TRUE(is_refused(100'000, 0.5, 0.82));
  EXPECT_FALSE(is_refused(100'000, 0.5, 0.803));
  EXPECT_FALSE(is_refused(200, 0.5, 0.82)) << "chance";
  EXPECT_FALSE(is_refused(100'000, 0.6, 0.85)) << "other rows, which are harder";
  EXPECT_TRUE(is_refused(100'000, 0.3, 0.95)) << "other rows, with a lower loss";
}

TEST(ModelChecksTest, TheLastStepsAreJudgedOnlyIfThereWasNoFinalCheck) {
  const auto is_refused = [](double late_loss, double final_loss) {
    Evidence evidence{
        .loss = 56, .rows_trained = 1000, .first_loss = 0.056, .late_loss = late_loss};
    evidence.final_check.set_loss(final_loss);
    evidence.totals.set_rows(1000);
    evidence.totals.set_weight(1000);
    evidence.totals.set_labels(10);
    pb::GatePlan plan;
    Findings findings;
    CheckModel(pb::JobSpec(), plan, evidence, findings);
    return !findings.Settle(plan).empty();
  };
  EXPECT_TRUE(is_refused(2, 0));
  EXPECT_FALSE(is_refused(0.69, 0)) << "half of the last rows are clicks";
  EXPECT_FALSE(is_refused(2, 0.056));
}

TEST(ModelChecksTest, RefusesALateDivergenceButNotAHardSample) {
  const auto is_refused = [](double mean_loss, double final_loss, double final_rate) {
    Evidence evidence{.loss = 1000 * mean_loss, .rows_trained = 1000, .first_loss = mean_loss};
    evidence.final_check.set_loss(final_loss);
    evidence.final_check.set_label_mean(final_rate);
    evidence.totals.set_rows(1000);
    evidence.totals.set_weight(1000);
    evidence.totals.set_labels(10);
    pb::GatePlan plan;
    Findings findings;
    CheckModel({}, plan, evidence, findings);
    return !findings.Settle(plan).empty();
  };
  for (const double scale : {1, 1000}) {
    EXPECT_TRUE(is_refused(0.056 * scale, 2 * scale, 0.01));
    EXPECT_TRUE(is_refused(0.056 * scale, 0.12 * scale, 0.01));
    EXPECT_FALSE(is_refused(0.056 * scale, 0.1 * scale, 0.01));
    EXPECT_FALSE(is_refused(0.056 * scale, 0.69 * scale, 0.5))
        << "half of the sampled rows are clicks";
  }
}

TEST(ModelChecksTest, ANegativeLossIsJudgedByItsRise) {
  const auto is_refused = [](double first_loss, double mean_loss, double final_loss) {
    Evidence evidence{.loss = 1000 * mean_loss, .rows_trained = 1000, .first_loss = first_loss};
    evidence.final_check.set_loss(final_loss);
    pb::GatePlan plan;
    Findings findings;
    CheckModel({}, plan, evidence, findings);
    return !findings.Settle(plan).empty();
  };
  EXPECT_FALSE(is_refused(-1.8, -1.8, -1.5));
  EXPECT_FALSE(is_refused(-0.01, -0.01, 0.2));
  EXPECT_FALSE(is_refused(5, -1, 2)) << "most of what training has gained remains";
  EXPECT_TRUE(is_refused(-1.8, -1.8, 1));
  EXPECT_TRUE(is_refused(-1.8, -1.8, INFINITY));
  EXPECT_TRUE(is_refused(-1.8, 1, 1)) << "it diverged early";
}

// What the gate says after `epochs` over a night that kept one unclicked row in 100.
bool RefusesThinned(pb::JobSpec::Model model, uint32_t epochs, double own_ratio, double own_loss,
                    std::optional<double> held_out_ratio = {}, double held_out_rate = 0.01) {
  pb::JobSpec job;
  job.set_model(model);
  job.set_epochs(epochs);
  pb::GatePlan plan;
  plan.mutable_sample();
  Evidence evidence{.worth = 25, .held_out_worth = 25};
  evidence.totals.set_rows(uint64_t{20'000} * epochs);
  evidence.totals.set_weight(1e6 * epochs);
  evidence.totals.set_labels(1e4 * epochs);
  const auto scores = [](double ratio, double rate, double loss) {
    return Metrics{.rows = 20'000,
                   .logloss = loss * Entropy(rate),
                   .calibration = ratio,
                   .label_mean = rate,
                   .constant_loss = Entropy(rate)};
  };
  evidence.training = scores(own_ratio, 0.01, own_loss);
  if (held_out_ratio) evidence.held_out = scores(*held_out_ratio, held_out_rate, 0.95);
  Findings findings;
  CheckModel(job, plan, evidence, findings);
  return !findings.Settle(plan).empty();
}

TEST(ModelChecksTest, AModelThatKnowsThinnedRowsByHeartNeedsHeldOutRows) {
  EXPECT_FALSE(RefusesThinned(pb::JobSpec::LR, 3, 0.8, 0.4));
  EXPECT_FALSE(RefusesThinned(pb::JobSpec::LR, 1, 0.4, 0.8));
  EXPECT_TRUE(RefusesThinned(pb::JobSpec::LR, 3, 0.4, 0.8));
  EXPECT_TRUE(RefusesThinned(pb::JobSpec::FM, 3, 0.8, 0.4));
  EXPECT_FALSE(RefusesThinned(pb::JobSpec::FM, 3, 0.2, 0.4, 1.05));
}

TEST(ModelChecksTest, HeldOutRowsRefuseALevelThatMissesBothTheirRateAndTheNights) {
  EXPECT_TRUE(RefusesThinned(pb::JobSpec::LR, 3, 1, 0.9, 0.75));
  EXPECT_TRUE(RefusesThinned(pb::JobSpec::LR, 3, 1, 0.9, 1.3));
  EXPECT_FALSE(RefusesThinned(pb::JobSpec::LR, 3, 1, 0.9, 0.75, 0.01 / 0.75)) << "a busier day";
}

TEST(ModelChecksTest, SortedRatingsHaveNotDiverged) {
  pb::JobSpec job;
  job.mutable_input()->set_format(pb::InputSpec::RATINGS);
  Evidence evidence{.rows_trained = 100, .first_loss = 0.001};
  evidence.totals.mutable_ratings()->set_highest(100);
  for (const auto& [mean_loss, objections] : {std::pair(900, 0), std::pair(90'000, 1)}) {
    evidence.loss = 100 * mean_loss;
    pb::GatePlan plan;
    Findings findings;
    CheckModel(job, plan, evidence, findings);
    EXPECT_EQ(findings.Settle(plan).size(), objections);
  }
}

TEST(ModelChecksTest, PassesAModelThatPredictsTheRateOfEither) {
  EXPECT_EQ(Objections(0.03, 0.005), "");
  EXPECT_EQ(Objections(0.03, 0.03), "");
  EXPECT_EQ(Objections(0, 0.005), "");
}

}  // namespace
}  // namespace nightjar
