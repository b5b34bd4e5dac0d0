// Keeps each hour's level over a series with several jobs a day.
//
// The bias takes each job's level, so gradients compare only the hours within a job. The model
// therefore remembers such jobs as *parts* of days. An hour's level is by how much its parts have
// usually differed from the day that ended with them. See
// journal/bugs/jobs-of-hours-never-learn-the-day.md.
#pragma once

#include "job/job.pb.h"
#include "learn/calibration/stretches.h"
#include "nightjar/rows.h"

namespace nightjar {

// Sets the hours of a job that covers only a part of the day.
void PlanHours(const Rows& sample, pb::JobSpec& job);

// Whether the column has had all 24 hours. Until then, small numbers may be anything else.
bool HasShownHours(const Stretches& parts, const std::string& column);

// Adds `part`, whose level leaves out its weekday's, and fits the hours' levels again.
void LearnHourLevels(const pb::InputSpec& input, const pb::Stretch& part,
                     pb::ColumnAverages& averages);

}  // namespace nightjar
