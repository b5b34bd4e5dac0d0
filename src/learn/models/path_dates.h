// The dates that input paths name, as in logs/2025-03-01/part-0.csv. Days are written as YYYYMMDD.
#pragma once

#include "learn/models/model_kind.h"

namespace nightjar {

// The day by which a job's weights age: the latest of its series, or today if its path has none.
uint32_t LatestDay(const ModelRequest& request);

// Records the job's date in its series, and makes the job a backfill if only its paths show that.
// Call it after PlanDays.
void PlanBackfillByPath(const ModelRequest& request, pb::JobSpec& job);

}  // namespace nightjar
