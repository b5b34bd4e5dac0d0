#include "registry/gate/partitions.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/column_names.h"
#include "registry/gate/hours.h"
#include "registry/gate/slice_tallies.h"

namespace nightjar {
namespace {

// A folder of hours or dates is no partition of the traffic: same_hours.h judges the time.
bool DividesTraffic(const pb::ColumnEncoding& encoding, const FolderValues& folders,
                    const pb::GatePlan& plan) {
  const auto counts_it = [&](const pb::HourCount& clock) {
    return ColumnOfCount(clock) == encoding.source();
  };
  return encoding.type() == pb::ColumnEncoding::CATEGORY && !encoding.passing() &&
         std::ranges::count(folders.keys, encoding.source()) > 0 &&
         std::ranges::none_of(plan.hours(), counts_it);
}

// Only earlier jobs in which tonight's values were a minor part count. Those show the values beside
// the others, in the same hours.
std::optional<double> LiftOfValues(const ColumnSlices& tonight, uint32_t key,
                                   const pb::GateRecord& record) {
  constexpr double kMostShareOfPart = 0.9;
  constexpr double kLeastClicksOfPart = 30;
  double clicks = 0;
  double at_usual_rate = 0;
  for (const pb::Night& job : record.nights()) {
    const ColumnSlices past = UnpackSlices(job.slices())[key];
    SliceTally own;
    for (const auto& [value, slice] : past.values) {
      if (tonight.values.contains(value)) own = {own.rows + slice.rows, own.labels + slice.labels};
    }
    if (own.rows >= kMostShareOfPart * past.all.rows) continue;
    clicks += own.labels;
    at_usual_rate += own.rows * past.all.mean();
  }
  return clicks >= kLeastClicksOfPart ? std::optional(clicks / at_usual_rate) : std::nullopt;
}

}  // namespace

double LiftOfPartitions(const pb::InputSpec& spec, const std::string& url,
                        const pb::GatePlan& plan) {
  const FolderValues folders(url);
  const NightSlices tonight = UnpackSlices(plan.slices());
  // Two columns may go together, as a region and a country do, so only the strongest counts.
  double strongest = 1;
  for (int column = 0; column < std::min(PlainColumns(spec), spec.encodings_size()); ++column) {
    const uint32_t key = ColumnKey(spec, column);
    if (!tonight.contains(key) || !DividesTraffic(spec.encodings(column), folders, plan)) continue;
    const double lift = LiftOfValues(tonight.at(key), key, plan.parent()).value_or(1);
    if (std::abs(std::log(lift)) > std::abs(std::log(strongest))) strongest = lift;
  }
  return strongest;
}

std::vector<std::string> SlicesToKeepOfPartitions(const pb::InputSpec& spec, const Nights& jobs) {
  constexpr size_t kMostPartitions = 32;
  constexpr int kMostJobsAgo = 7 * 24;
  std::map<uint32_t, std::pair<size_t, int>> fullest;  // By column: its values, and their job.
  for (int job = std::max(jobs.size() - kMostJobsAgo, 0); job < jobs.size(); ++job) {
    for (const auto& [key, column] : UnpackSlices(jobs[job].slices()))
      fullest[key] = std::max(fullest[key], {column.values.size(), job});
  }
  std::vector<std::string> kept(jobs.size());
  for (int column = 0; column < std::min(PlainColumns(spec), spec.encodings_size()); ++column) {
    const uint32_t key = ColumnKey(spec, column);
    const auto [values, job] = fullest[key];
    const bool is_category = spec.encodings(column).type() == pb::ColumnEncoding::CATEGORY;
    if (is_category && values > 1 && values <= kMostPartitions)
      kept[job] += SlicesOfColumn(jobs[job].slices().tallies(), key);
  }
  return kept;
}

}  // namespace nightjar
