#include "registry/gate/hourly_rates.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <set>

#include "data/input/encode/column_encoder.h"
#include "data/input/plan/input_order.h"
#include "job/level_table.pb.h"
#include "registry/gate/hours.h"
#include "registry/gate/job_span.h"
#include "registry/gate/slice_tallies.h"

namespace nightjar {
namespace {

constexpr uint32_t kWholeDay = (1U << 24) - 1;

struct SeriesByHour {
  std::vector<HourRows> earlier;  // The oldest comes first.
  std::vector<HourRows> tonight;
};

HourRows RowsOfHour(int hour, const SliceTally& tally, double rows_per_weight) {
  HourRows part{.hours = 1U << hour};
  part.counts.set_rows(std::llround(std::max(tally.rows * rows_per_weight, 1.0)));
  part.counts.set_label_mean(tally.mean());
  return part;
}

int CountHours(std::span<const HourRows> parts, bool with_minor) {
  uint32_t hours = 0;
  for (const HourRows& part : parts) hours |= with_minor || !part.is_minor ? part.hours : 0;
  return std::popcount(hours);
}

pb::LevelTable LevelTableIn(const pb::ColumnAverages* averages) {
  pb::LevelTable table;
  const bool is_sound = averages != nullptr && !averages->tables().empty() &&
                        table.ParseFromString(averages->tables(0));
  return is_sound ? table : pb::LevelTable();
}

// Empty if the rows have no hour, or if the job has added nothing to the table, as a tiny one does.
SeriesByHour HoursInTable(const LabelCounts& label) {
  const pb::LevelTable table = LevelTableIn(label.after);
  const uint32_t own_job = LevelTableIn(label.before).jobs();
  // The rows' own hour joins the table before any other.
  const auto column = std::ranges::find_if(table.columns(), &pb::TableColumn::is_hours);
  const auto place = static_cast<size_t>(column - table.columns().begin());
  if (column == table.columns().end() || table.jobs() != own_job + 1) return {};

  using TimeAndHour = std::pair<int64_t, int>;  // In hours since 1970, and since midnight.
  std::map<uint32_t, std::map<TimeAndHour, SliceTally>> jobs;
  double own_weight = 0;
  for (const pb::Cell& cell : table.cells()) {
    if (cell.job() == own_job) own_weight += cell.weight();
    const int hour = place < cell.values().size() ? cell.values()[place] - 1 : -1;
    if (hour < 0 || hour >= 24 || cell.weight() <= 0) continue;
    SliceTally& tally = jobs[cell.job()][{int64_t{24} * cell.day() - cell.hours_left(), hour}];
    const double lift = cell.job() == own_job ? label.lift : 1;
    tally = {tally.rows + cell.weight(),
             tally.labels + std::min<double>(cell.clicks() / lift, cell.weight())};
  }
  if (!jobs.contains(own_job)) return {};

  const double rows_per_weight = static_cast<double>(Impressions(label.tonight)) / own_weight;
  SeriesByHour series;
  std::multimap<int64_t, HourRows> by_time;  // An hour that was trained late is not the latest.
  for (const auto& [job, tallies] : jobs) {
    std::vector<HourRows> parts;
    for (const auto& [time, tally] : tallies) {
      parts.push_back(RowsOfHour(time.second, tally, rows_per_weight));
    }
    MarkPartsOfJob(parts);
    if (job == own_job) {
      series.tonight = std::move(parts);
      continue;
    }
    auto part = parts.begin();
    for (const auto& [time, tally] : tallies) by_time.emplace(time.first, *part++);
  }
  for (const auto& [time, part] : by_time) series.earlier.push_back(part);
  return series;
}

// The place of the column that gave this count, if one did.
std::optional<int> PlaceOfClock(const pb::InputSpec& spec, const pb::HourCount& clock) {
  const std::string source = ColumnOfCount(clock);
  for (int place = 0; place < PlainColumns(spec); ++place) {
    const pb::ColumnEncoding& encoding = spec.encodings(place);
    const bool may_be_hour = encoding.type() == pb::ColumnEncoding::HOUR ||
                             encoding.type() == pb::ColumnEncoding::CATEGORY;
    if (may_be_hour && !source.empty() && encoding.source() == source) return place;
  }
  return std::nullopt;
}

// Divides jobs into hours, by the slices of a column that agrees with tonight's hours. Another
// column may be in another time zone than the folders are.
class HourSlicer {
 public:
  HourSlicer(const pb::InputSpec& spec, const pb::GatePlan& plan) {
    for (const pb::HourCount& clock : plan.hours()) {
      const std::optional<int> place = PlaceOfClock(spec, clock);
      const bool agrees = plan.job_hours() == 0 || ShareOfHours(clock, plan.job_hours()) >
                                                       ShareOfHours(clock, kWholeDay) * 0.75;
      if (!place || !agrees) continue;
      key_ = ColumnKey(spec, *place);
      const ColumnEncoder encoder(spec.columns(*place), spec.encodings(*place));
      for (const auto& [feature, hour] : HoursByFeature(encoder)) {
        hours_.emplace(hour, static_cast<uint32_t>(feature));
      }
      break;
    }
  }

  // Gives no parts if the slices lack that column.
  std::vector<HourRows> Divide(const pb::Slices& slices) const {
    std::vector<HourRows> parts;
    NightSlices columns = UnpackSlices(slices);
    const auto& tallies = columns[key_].values;
    for (const auto& [hour, value] : hours_) {
      if (tallies.contains(value)) parts.push_back(RowsOfHour(hour, tallies.at(value), 1));
    }
    return parts;
  }

 private:
  uint32_t key_ = 0;
  std::set<std::pair<int, uint32_t>> hours_;  // Each hour with each of its values in the slices.
};

SeriesByHour HoursInRecords(const pb::InputSpec& spec, const pb::GatePlan& plan,
                            const LabelCounts& label) {
  const HourSlicer slicer(spec, plan);
  const auto add_job = [&](uint32_t hours, const pb::Night& counts, const pb::Slices& slices,
                           std::vector<HourRows>& all) {
    if (counts.rows() == 0) return;
    std::vector<HourRows> parts;
    if (!label.in_record && !std::has_single_bit(hours)) parts = slicer.Divide(slices);
    if (parts.empty()) {
      HourRows& part = parts.emplace_back(HourRows{.hours = hours == 0 ? kWholeDay : hours});
      part.counts.set_rows(Impressions(counts));
      part.counts.set_label_mean(counts.label_mean());
    }
    MarkPartsOfJob(parts);
    all.insert(all.end(), parts.begin(), parts.end());
  };
  SeriesByHour series;
  for (const pb::Night& job : plan.parent().nights()) {
    add_job(job.job_hours(), label.in_record ? label.in_record(job) : job, job.slices(),
            series.earlier);
  }
  // The slices have the rates of tonight's own partitions.
  add_job(plan.job_hours(), label.tonight, label.lift == 1 ? plan.slices() : pb::Slices(),
          series.tonight);
  return series;
}

}  // namespace

HoursVerdict JudgeByHours(const pb::InputSpec& spec, const pb::GatePlan& plan,
                          const LabelCounts& label) {
  if (!plan.parent_binds()) return {};
  const bool has_hourly_jobs =
      plan.job_hours() != 0 || std::ranges::any_of(plan.parent().nights(), IsHourly);
  const SeriesByHour exact = HoursInTable(label);
  // In a series that has never had a whole day as one job, only the table may show hourly jobs.
  const bool covers_few_hours =
      !exact.tonight.empty() && !exact.tonight[0].of_night &&
      (plan.only_new() || CountHours(exact.tonight, /*with_minor=*/false) <= kMostHoursOfAJob) &&
      CountHours(exact.earlier, /*with_minor=*/true) >= kLeastHoursOfANight;
  if (!has_hourly_jobs && !covers_few_hours) return {};
  const HoursVerdict verdict = CompareWithSameHours(exact.earlier, exact.tonight, label.tonight);
  if (verdict.odd || verdict.is_known || !has_hourly_jobs) return verdict;
  const SeriesByHour recorded = HoursInRecords(spec, plan, label);
  return CompareWithSameHours(recorded.earlier, recorded.tonight, label.tonight);
}

std::string NameOfHours(uint32_t hours) {
  return (std::has_single_bit(hours) ? "the hour " : "the hours ") + ListHours(hours);
}

std::string DescribeClickRate(const OddHours& odd) {
  return absl::StrFormat("in %s, %.3g%% of the rows are clicks, where earlier days had %.3g%%",
                         NameOfHours(odd.hours), 100 * odd.rate, 100 * odd.usual);
}

void KeepOnlySlicesOfHours(const pb::InputSpec& spec, std::string kept, pb::Night& job) {
  for (const pb::HourCount& clock : job.hours()) {
    const std::optional<int> place = PlaceOfClock(spec, clock);
    if (!place || std::has_single_bit(job.job_hours())) continue;
    const uint32_t key = ColumnKey(spec, *place);
    if (SlicesOfColumn(kept, key).empty()) kept += SlicesOfColumn(job.slices().tallies(), key);
  }
  job.clear_slices();
  if (!kept.empty()) job.mutable_slices()->set_tallies(kept);
}

}  // namespace nightjar
