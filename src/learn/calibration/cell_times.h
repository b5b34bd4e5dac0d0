// The time of a level table's cells. Hours are counted since 1970, as the cells' days are.
#pragma once

#include <optional>
#include <span>

#include "job/level_table.pb.h"

namespace nightjar {

constexpr int kHoursOfDay = 24;

// The columns of the rows' own time, as places in TablePlan.columns.
struct PlannedTimes {
  std::optional<int> hours;
  std::optional<int> weekdays;
};

class CellTimes {
 public:
  CellTimes(const pb::LevelTable& table, const pb::TablePlan& plan);

  const PlannedTimes& planned() const { return planned_; }
  // As a place in LevelTable.columns.
  std::optional<int> weekday_column() const { return weekday_column_; }

  // Nothing for a cell that stands for its whole day.
  std::optional<int64_t> HourOf(const pb::Cell& cell) const;

  // These two keep the cell's value of the hour, and change its day and weekday. The second leaves
  // a cell without an hour alone.
  void MoveByDays(int days, pb::Cell& cell) const;
  void BeginDayLater(int hours, pb::Cell& cell) const;

 private:
  PlannedTimes planned_;
  std::optional<int> hour_column_;
  std::optional<int> weekday_column_;
};

// A series may jump ahead by days, and then go on where it was, with a hole of just the length of
// the jobs that jumped. Those jobs had a wrong clock, and would hold the level until the series
// reaches their dates. This moves their cells into the hole. Jobs that fill a gap leave no such
// hole. `tonight` is not in the table yet. See journal/local-nights.md.
void PlaceMisdatedJobs(const CellTimes& times, std::span<const pb::Cell> tonight,
                       pb::LevelTable& table);

}  // namespace nightjar
