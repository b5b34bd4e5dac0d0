#include "learn/models/finishing.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "job/carried.h"
#include "job/label_totals.h"

namespace nightjar {
namespace {

TEST(Finishing, TheLevelSampleIsScoredForTheSettlementAndTheRestAfterIt) {
  pb::JobSpec job;
  job.set_servers(2);
  job.mutable_level_sample();
  pb::InputPlan plan;
  plan.add_train()->add_pieces()->set_url("night");
  plan.add_eval();
  plan.add_eval()->set_purpose(pb::Split::COMPARISON);
  const WorkPlan work = PlanWork(job, plan);
  ASSERT_EQ(work.splits.size(), 1);
  EXPECT_EQ(Carried<pb::Split>(work.splits[0]).pieces(0).url(), "night");
  using ::testing::_;
  using ::testing::FieldsAre;
  EXPECT_THAT(work.scoring, testing::ElementsAre(FieldsAre(_, false, false, false, false),
                                                 FieldsAre(_, false, true, false, false),
                                                 FieldsAre(_, true, false, false, false),
                                                 FieldsAre(_, true, false, false, false)));
  EXPECT_TRUE(NewFinisher(job)->NeedsSettlement());
  job.clear_level_sample();
  EXPECT_FALSE(NewFinisher(job)->NeedsSettlement());
}

TEST(Finishing, SumsStartAfreshOnceTheModelIsSettled) {
  pb::JobSpec job;
  job.set_model(pb::JobSpec::MF);
  job.set_lowest_rating(2);
  job.set_highest_rating(4);
  const auto finisher = NewFinisher(job);
  ASSERT_TRUE(finisher->NeedsSettlement());
  pb::EvalSums sums;
  sums.add_totals(3);
  ASSERT_TRUE(finisher->Add(sums.SerializeAsString()));

  pb::ReplicaReport totals;
  AddCounters(AsCounters({.rows = 1, .lowest = 3, .highest = 5}), *totals.mutable_counters());
  pb::JobResults results;
  results.set_settlement(finisher->Settle(totals));
  ASSERT_TRUE(finisher->Add(sums.SerializeAsString()));
  ASSERT_TRUE(finisher->Add(sums.SerializeAsString()));
  EXPECT_FALSE(finisher->Add("\xff"));
  results.set_eval(finisher->Sums());

  const pb::Publication publication = AsPublication(results);
  EXPECT_THAT(publication.eval().totals(), testing::ElementsAre(6));
  EXPECT_EQ(publication.averages().ratings().lowest(), 2);
  EXPECT_EQ(publication.averages().ratings().highest(), 5);
}

// Its shards may have exported with that shift, so the job must not be calibrated again.
TEST(Finishing, AStateOfRelease030KeepsItsCalibration) {
  pb::MasterState state;
  // Version 1, a shift of 0.5, and averages with one column that weighs 2.
  ASSERT_TRUE(
      state.ParseFromString(absl::HexStringToBytes("08019d030000003fd203070a050d00000040")));
  AdoptStoredCalibration(state);
  const auto adopted = Carried<pb::Calibration>(state.settlement());
  EXPECT_EQ(adopted.bias_shift(), 0.5);
  ASSERT_EQ(adopted.averages().columns_size(), 1);
  EXPECT_EQ(adopted.averages().columns(0).weight(), 2);

  state.clear_settlement();
  EXPECT_EQ(state.SerializeAsString(), "\x08\x01");
  AdoptStoredCalibration(state);
  EXPECT_FALSE(state.has_settlement());
}

}  // namespace
}  // namespace nightjar
