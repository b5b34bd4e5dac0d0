// The end of a job, in the terms that the master knows: see core/master/finisher.h.
#pragma once

#include <memory>

#include "core/master/finisher.h"
#include "core/protocol/master_state.pb.h"
#include "job/publication.pb.h"

namespace nightjar {

WorkPlan PlanWork(const pb::JobSpec& job, pb::InputPlan plan);

// Its sums are pb::EvalSums, and its settlement is a pb::Calibration.
std::unique_ptr<Finisher> NewFinisher(pb::JobSpec job);

// If a release before 0.4.0 has saved a calibration in `state`, makes that the settlement.
void AdoptStoredCalibration(pb::MasterState& state);

pb::Publication AsPublication(const pb::JobResults& results);

}  // namespace nightjar
