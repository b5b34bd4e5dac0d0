// What the stretches of a series, which are its last weeks' days, show of a column.
#pragma once

#include <map>

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

using Stretches = google::protobuf::RepeatedPtrField<pb::Stretch>;

// The number of columns if there is none of this name.
int PlaceOfColumn(const pb::InputSpec& input, const std::string& name);
// Null if it is no day column there.
const pb::ColumnShares* SharesIn(const pb::Stretch& stretch, const std::string& column);
// Also finds the column of a *history*: a job of a week or more, of which only the dates are kept.
const pb::ColumnShares* DatesIn(const pb::Stretch& stretch, const std::string& column);
double ShareOf(const pb::ColumnShares& column, Feature feature);

// Jobs in a row with the same values join, so that a day's level is that of all its hours.
void AppendStretch(const pb::Stretch& night, Stretches& stretches);

// For each value of a column that takes turns: in how many separate runs of stretches it has come.
// A column with a value that is always there, such as a rare flag, is left to the gradients.
std::map<Feature, int> CountTurns(const Stretches& stretches, const std::string& column);

// Whether the column's dates mostly go on where those of the job before ended. The rows' own dates
// do, and those of a month or of a campaign's start do not.
bool DatesGoOn(const Stretches& stretches, const std::string& column);

}  // namespace nightjar
