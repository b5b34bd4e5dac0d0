#include "learn/calibration/partial_days.h"

#include <algorithm>
#include <bitset>
#include <map>
#include <set>

#include "learn/calibration/cells.h"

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

double MedianOrZero(std::vector<double> numbers) {
  if (numbers.empty()) return 0;
  std::ranges::sort(numbers);
  return (numbers[(numbers.size() - 1) / 2] + numbers[numbers.size() / 2]) / 2;
}

double WithinExcess(double part, double excess) {
  return std::clamp(part, std::min(excess, 0.0), std::max(excess, 0.0));
}

void RaiseOffset(double level, pb::Cell& cell) {
  cell.set_offset(static_cast<float>(cell.offset() + cell.slope() * level));
}

// How far the cells lie above a level, or 0 if that may be chance. Parts with hardly a click lie
// far off, and more often below, so to correct those would move the level.
double SureExcess(std::span<const pb::Cell> cells, double level) {
  constexpr double kSureDeviations = 3;
  double miss = 0;
  double variance = 0;
  double of_click = 0;
  for (const pb::Cell& cell : cells) {
    const double chance = Sigmoid(cell.offset() + cell.slope() * level);
    const double dispersion = DispersionOf(cell, {.dispersion = 1 + cell.excess_dispersion()});
    miss += cell.clicks() - cell.weight() * chance;
    variance += cell.weight() * chance * (1 - chance) * dispersion;
    of_click = std::max(of_click, dispersion);
  }
  const bool is_sure = std::abs(miss) > kSureDeviations * std::sqrt(variance) + of_click;
  return is_sure ? LevelOfCells(cells) - level : 0;
}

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
  return MedianOrZero(std::move(excesses));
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
    corrections[key] = WithinExcess(usual, own);
  }
  for (pb::Cell& cell : cells) {
    const double correction = corrections[{cell.job(), cell.day()}];
    RaiseOffset(correction, cell);
  }
}

void CorrectCycleOfParts(std::vector<pb::Cell>& cells) {
  struct Job {
    std::vector<pb::Cell> cells;
    std::map<uint32_t, double> excesses;  // By part, over `level`.
    double level = 0;
  };
  if (std::ranges::all_of(cells, [](const pb::Cell& cell) { return cell.part() == 0; })) return;
  std::map<uint32_t, Job> jobs;
  for (const pb::Cell& cell : cells) jobs[cell.job()].cells.push_back(cell);
  std::map<uint32_t, std::vector<double>> passing;  // By part: what the next jobs did not keep.
  for (const Job* before = nullptr; auto& [number, job] : jobs) {
    job.level = LevelOfCells(job.cells);
    std::map<uint32_t, std::vector<pb::Cell>> parts;
    for (const pb::Cell& cell : job.cells) parts[cell.part()].push_back(cell);
    for (const auto& [part, own] : parts) job.excesses[part] = SureExcess(own, job.level);
    if (before != nullptr && before->excesses.size() > 1) {
      for (const auto& [part, excess] : before->excesses)
        passing[part].push_back(WithinExcess(excess - (job.level - before->level), excess));
    }
    before = &job;
  }
  std::map<uint32_t, double> usual;
  for (auto& [part, excesses] : passing) usual[part] = MedianOrZero(std::move(excesses));
  for (pb::Cell& cell : cells) {
    const double correction =
        WithinExcess(usual[cell.part()], jobs[cell.job()].excesses[cell.part()]);
    RaiseOffset(correction, cell);
  }
}

void CorrectWeeklyPattern(std::span<Period> days) {
  constexpr int64_t kWeek = 7;
  const int64_t count = std::ssize(days);
  if (count <= kWeek) return;
  std::vector<double> levels;
  for (const Period& day : days) levels.push_back(LevelOfCells(day.cells));
  std::vector<double> excesses;
  for (int64_t day = 0; day < count; ++day) {
    const auto first = levels.begin() + std::clamp<int64_t>(day - kWeek / 2, 0, count - kWeek);
    excesses.push_back(levels[day] - MedianOrZero({first, first + kWeek}));
  }
  for (int64_t day = 0; day < count; ++day) {
    std::vector<double> of_weekday;
    for (int64_t other = 0; other < count; ++other) {
      if (other != day && (days[other].cells[0].day() - days[day].cells[0].day()) % kWeek == 0)
        of_weekday.push_back(excesses[other]);
    }
    const double correction = WithinExcess(MedianOrZero(std::move(of_weekday)), excesses[day]);
    for (pb::Cell& cell : days[day].cells) RaiseOffset(correction, cell);
  }
}

}  // namespace nightjar
