// Applies a model's day levels. A *day level* is added to the margin of each row that has a certain
// value, such as a weekday or an hour. Training and all scorers add them, and level_table.h finds
// them.
//
// Where days begin at another hour than midnight, the hours in between are the day's *edge*. They
// belong to the neighbouring date, so their rows also get an *edge level* for their weekday.
#pragma once

#include <optional>
#include <span>

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// Adds to each margin the level of the row's feature in this column, if it has one.
void AddDayLevels(const pb::ColumnAverage& column, std::span<const Feature> features,
                  std::span<float> margins);
// The same for all columns. It also adds a deep model's bias, which is the level of every day.
void AddDayLevels(const pb::ColumnAverages& averages, const Rows& rows, std::span<float> margins);
// The level table measures a model without its edge levels, since it replaces those whole.
void AddDayLevelsWithoutEdge(const pb::ColumnAverages& averages, const Rows& rows,
                             std::span<float> margins);

// The places of the columns that have the edge's hours and its levels, if a model has both.
struct EdgeColumns {
  int hours;
  int weekdays;
};
std::optional<EdgeColumns> FindEdgeColumns(const pb::ColumnAverages& averages);
void AddEdgeLevels(const pb::ColumnAverages& averages, const Rows& rows, std::span<float> margins);

// The same for the margins of each output: see OfOutput.
void AddLevelsOfOutputs(const pb::ColumnAverages& averages, const Rows& rows,
                        std::span<float> margins);

}  // namespace nightjar
