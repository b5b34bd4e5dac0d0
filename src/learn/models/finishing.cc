#include "learn/models/finishing.h"

#include <google/protobuf/unknown_field_set.h>

#include "data/input/plan/input_check.h"
#include "job/carried.h"
#include "job/eval_sums.h"
#include "job/label_totals.h"
#include "learn/calibration/level.h"
#include "learn/models/model_kind.h"

namespace nightjar {
namespace {

class ModelFinisher final : public Finisher {
 public:
  explicit ModelFinisher(pb::JobSpec job) : job_(std::move(job)) {}

  bool NeedsSettlement() const override { return kind_.NeedsCalibration(job_); }
  // A network's level lies in the report, and not in a bias on the servers.
  bool SettlementChangesParts() const override { return !kind_.traits().has_network; }
  std::string Sums() const override { return sums_.SerializeAsString(); }

  bool Add(const std::string& serialized) override {
    pb::EvalSums sums;
    if (!sums.ParseFromString(serialized)) return false;
    MergeSums(sums, sums_);
    return true;
  }

  std::string Settle(const pb::ReplicaReport& report) override {
    pb::TrainedTotals totals;
    totals.set_rows(report.rows());
    *totals.mutable_labels() = LabelsIn(report.counters());
    const pb::Calibration found = kind_.Calibrate(job_, std::exchange(sums_, {}), totals);
    NJ_CHECK(SettlementChangesParts() || found.bias_shift() == 0);
    return found.SerializeAsString();
  }

 private:
  const pb::JobSpec job_;
  const ModelKind& kind_ = KindOf(job_.model());
  pb::EvalSums sums_;
};

}  // namespace

WorkPlan PlanWork(const pb::JobSpec& job, pb::InputPlan plan) {
  // A user's program is not started again only for this. Publishing reports a damaged plan.
  const std::vector<pb::Split> checks =
      HasCustomWorker(job.model())
          ? std::vector<pb::Split>()
          : PlanInputChecks(FilesToCheck(plan).value_or(std::vector<BlobInfo>()), job.workers());
  plan = WithLevelOrders(job, std::move(plan));
  WorkPlan work{.estimated_rows = plan.estimated_rows()};
  for (const pb::Split& split : plan.train()) work.splits.push_back(split.SerializeAsString());
  for (const pb::Split& split : plan.eval()) {
    const bool reruns = split.purpose() == pb::Split::FINAL_CHECK;
    work.scoring.push_back({.split = split.SerializeAsString(),
                            .settles = split.purpose() == pb::Split::LEVEL,
                            .compares = split.purpose() == pb::Split::COMPARISON,
                            .closes = reruns,
                            .reruns = reruns});
  }
  for (const pb::Split& check : checks) {
    work.scoring.push_back({.split = check.SerializeAsString(), .closes = true});
  }
  return work;
}

std::unique_ptr<Finisher> NewFinisher(pb::JobSpec job) {
  return std::make_unique<ModelFinisher>(std::move(job));
}

void AdoptStoredCalibration(pb::MasterState& state) {
  auto& unknown = *pb::MasterState::GetReflection()->MutableUnknownFields(&state);
  std::string fields;
  unknown.SerializeToString(&fields);
  auto stored = Carried<pb::Calibration>(fields);
  if (!stored.has_bias_shift()) return;
  stored.DiscardUnknownFields();
  state.set_settlement(stored.SerializeAsString());
  unknown.DeleteByNumber(pb::Calibration::kBiasShiftFieldNumber);
  unknown.DeleteByNumber(pb::Calibration::kAveragesFieldNumber);
}

pb::Publication AsPublication(const pb::JobResults& results) {
  pb::Publication publication;
  for (const std::string& part : results.parts()) {
    *publication.add_parts() = Carried<pb::ModelPart>(part);
  }
  *publication.mutable_eval() = Carried<pb::EvalSums>(results.eval());
  *publication.mutable_status() = results.status();
  const auto calibration = Carried<pb::Calibration>(results.settlement());
  if (calibration.has_averages()) *publication.mutable_averages() = calibration.averages();
  return publication;
}

}  // namespace nightjar
