#include "learn/calibration/partial_days.h"

#include <algorithm>
#include <bitset>
#include <map>
#include <set>

#include "learn/calibration/level_filter.h"

namespace nightjar {
namespace {

// The cells of a date, or one job's share of them.
struct CellsOfDate {
  void Add(const pb::Cell& cell) {
    cells.push_back(cell);
    hours.set(cell.hours_left() % hours.size());
  }

  std::vector<pb::Cell> cells;
  std::bitset<24> hours;  // By Cell.hours_left.
  double level = 0;
};

// By how much these hours lie above their day's level: the median of the weekday's other dates.
double UsualExcessOfHours(const std::map<int, CellsOfDate>& dates, int day, std::bitset<24> hours) {
  std::vector<double> excesses;
  for (const auto& [other, date] : dates) {
    const auto common = date.hours & hours;
    if (other == day || (other - day) % 7 != 0 || common.none() || common == date.hours) continue;
    std::vector<pb::Cell> within = date.cells;
    std::erase_if(within,
                  [&](const pb::Cell& cell) { return !hours[cell.hours_left() % hours.size()]; });
    excesses.push_back(LevelOfCells(within) - date.level);
  }
  if (excesses.empty()) return 0;
  std::ranges::sort(excesses);
  return (excesses[(excesses.size() - 1) / 2] + excesses[excesses.size() / 2]) / 2;
}

}  // namespace

void CorrectPartialDays(std::vector<pb::Cell>& cells) {
  using JobAndDay = std::pair<uint32_t, int>;
  std::map<int, CellsOfDate> dates;
  std::map<JobAndDay, CellsOfDate> shares;
  std::map<uint32_t, std::set<int>> days_of_jobs;
  for (const pb::Cell& cell : cells) {
    dates[cell.day()].Add(cell);
    shares[{cell.job(), cell.day()}].Add(cell);
    days_of_jobs[cell.job()].insert(cell.day());
  }
  for (auto& [day, date] : dates) date.level = LevelOfCells(date.cells);

  std::map<JobAndDay, double> corrections;
  for (const auto& [key, share] : shares) {
    const auto [job, day] = key;
    // An hourly job's model serves the next hour, which is like its own.
    if (days_of_jobs[job].size() == 1) continue;
    const double usual = UsualExcessOfHours(dates, day, share.hours);
    if (usual == 0) continue;
    // Other weeks may only explain an excess that the share really has. Otherwise last week's
    // outage would raise tonight's level. The latest date is compared with the one before it.
    const auto whole = day == dates.rbegin()->first ? std::prev(dates.end(), 2) : dates.find(day);
    const double own = LevelOfCells(share.cells) - whole->second.level;
    corrections[key] = std::clamp(usual, std::min(own, 0.0), std::max(own, 0.0));
  }
  for (pb::Cell& cell : cells) {
    const double correction = corrections[{cell.job(), cell.day()}];
    cell.set_offset(static_cast<float>(cell.offset() + cell.slope() * correction));
  }
}

}  // namespace nightjar
