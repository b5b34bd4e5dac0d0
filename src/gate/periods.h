// The time that a job's input covers. A day is no short night after a job on weeks of history, and
// neither is a quiet hour in an hourly series.
#pragma once

#include "gate/sample_split.h"
#include "gate/series.h"

namespace nightjar {

using Periods = google::protobuf::RepeatedPtrField<pb::Period>;

// One for each time in the files' names, and for each column of times. Blocks on storage. Only a
// series' first job may be a history, for which all of `spread` is read again.
Periods FindPeriods(const InputSurvey& input, const SpreadRows& spread, bool is_first);

// Tonight's period, if it is a part of a day and the series has had such parts in a row. Else null.
const pb::Period* HourlyPeriod(const pb::GatePlan& plan);

// The fewest impressions that tonight's period may have, if the parent's nights are no measure of
// it.
std::optional<double> LeastVolumeOfPeriod(const pb::GatePlan& plan, bool warm);

// Sets record.hourly.
void NoteHourlyVolume(const pb::GatePlan& plan, const pb::Night& tonight, pb::GateRecord& record);

}  // namespace nightjar
