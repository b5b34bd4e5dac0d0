#include "learn/calibration/cell_times.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "learn/calibration/cells.h"

namespace nightjar {
namespace {

struct HourRange {
  auto operator<=>(const HourRange&) const = default;
  int64_t size() const { return end - begin; }

  int64_t begin = INT64_MAX;
  int64_t end = INT64_MIN;
};

// The hours of one job's rows, without its few late ones and strays.
HourRange HoursOfJob(const CellTimes& times, std::span<const pb::Cell> cells) {
  std::map<HourRange, double> hourly_weights;
  double most = 0;
  for (const pb::Cell& cell : cells) {
    const std::optional<int64_t> hour = times.HourOf(cell);
    const int64_t begin = hour.value_or(int64_t{kHoursOfDay} * cell.day());
    const int hours = hour ? 1 : kHoursOfDay;
    most = std::max(most, hourly_weights[{begin, begin + hours}] += double{cell.weight()} / hours);
  }
  HourRange all;
  for (const auto& [range, weight] : hourly_weights) {
    if (10 * weight >= most) all = {std::min(all.begin, range.begin), std::max(all.end, range.end)};
  }
  return all;
}

}  // namespace

CellTimes::CellTimes(const pb::LevelTable& table, const pb::TablePlan& plan) {
  for (int planned = 0; planned < plan.columns_size(); ++planned) {
    const auto column = static_cast<int>(plan.columns(planned));
    if (plan.has_hours() && std::cmp_equal(plan.hours(), planned)) {
      planned_.hours = planned;
      hour_column_ = column;
    } else if (table.columns(column).has_weekend() && !weekday_column_) {
      planned_.weekdays = planned;
      weekday_column_ = column;
    }
  }
}

std::optional<int64_t> CellTimes::HourOf(const pb::Cell& cell) const {
  const int value = hour_column_ ? ValueIn(cell, *hour_column_) : -1;
  if (value < 0 || value >= kHoursOfDay) return std::nullopt;
  return int64_t{kHoursOfDay} * (cell.day() + 1) - 1 - cell.hours_left();
}

void CellTimes::MoveByDays(int days, pb::Cell& cell) const {
  cell.set_day(cell.day() + days);
  if (!weekday_column_) return;
  if (const int weekday = ValueIn(cell, *weekday_column_); weekday >= 0 && weekday < 7) {
    SetValue(cell, *weekday_column_, (weekday + days % 7 + 7) % 7);
  }
}

void CellTimes::BeginDayLater(int hours, pb::Cell& cell) const {
  if (!HourOf(cell)) return;
  const int left = static_cast<int>(cell.hours_left()) + hours;
  const auto days = static_cast<int>(std::floor(static_cast<double>(left) / kHoursOfDay));
  cell.set_hours_left(left - days * kHoursOfDay);
  MoveByDays(-days, cell);
}

void PlaceMisdatedJobs(const CellTimes& times, std::span<const pb::Cell> tonight,
                       pb::LevelTable& table) {
  // The nights that a long weekend has missed may be made up for in any order.
  constexpr int64_t kLeastLead = int64_t{3} * kHoursOfDay;
  std::map<uint32_t, std::vector<pb::Cell>> jobs;
  for (const pb::Cell& cell : table.cells()) jobs[cell.job()].push_back(cell);
  const HourRange own = HoursOfJob(times, tonight);
  HourRange ahead;
  uint32_t first_ahead = table.jobs();
  for (; !jobs.empty(); jobs.erase(first_ahead)) {
    const HourRange last = HoursOfJob(times, jobs.rbegin()->second);
    if (last.begin < own.end + kLeastLead) break;
    ahead = {std::min(ahead.begin, last.begin), std::max(ahead.end, last.end)};
    first_ahead = jobs.rbegin()->first;
  }
  if (jobs.empty() || first_ahead == table.jobs()) return;
  HourRange hole{INT64_MIN, own.begin};
  for (const auto& [job, cells] : jobs) {
    hole.begin = std::max(hole.begin, HoursOfJob(times, cells).end);
  }
  if (2 * std::abs(hole.size() - ahead.size()) > ahead.size()) return;
  const auto days = std::lround(static_cast<double>(hole.begin - ahead.begin) / kHoursOfDay);
  for (pb::Cell& cell : *table.mutable_cells()) {
    if (cell.job() >= first_ahead) times.MoveByDays(static_cast<int>(days), cell);
  }
}

}  // namespace nightjar
