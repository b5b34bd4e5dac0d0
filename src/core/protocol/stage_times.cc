#include "core/protocol/stage_times.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <numeric>

#include "core/protocol/step_times.h"

namespace nightjar {
namespace {

// A stage's buckets are this many times shorter than a whole step's.
constexpr int kStageZoom = 16;

int KnownStages(const TimesByStage& times) {
  return std::min<int>(times.size(), kStepStageNames.size());
}

pb::StageTimes& AddCount(int stage, int bucket, uint64_t count, TimesByStage& times) {
  while (times.size() <= stage) times.Add();
  auto& counts = *times[stage].mutable_counts();
  counts.Resize(std::max(counts.size(), bucket + 1), 0);
  counts[bucket] += count;
  return times[stage];
}

}  // namespace

void RecordStage(StepStage stage, Duration time, TimesByStage& times) {
  const double seconds = std::max(std::chrono::duration<double>(time).count(), 0.0);
  pb::StageTimes& timed =
      AddCount(static_cast<int>(stage), StepTimeBucket(time * kStageZoom), 1, times);
  timed.set_seconds(timed.seconds() + seconds);
  timed.set_longest_seconds(std::max(timed.longest_seconds(), seconds));
}

void AddStageTimes(const TimesByStage& before, const TimesByStage& after, TimesByStage& totals) {
  for (int stage = 0; stage < KnownStages(after); ++stage) {
    const pb::StageTimes& old =
        stage < before.size() ? before[stage] : pb::StageTimes::default_instance();
    const pb::StageTimes& now = after[stage];
    for (int bucket = 0; bucket < std::min(now.counts_size(), kStepTimeBuckets); ++bucket) {
      const uint64_t known = bucket < old.counts_size() ? old.counts(bucket) : 0;
      if (now.counts(bucket) > known) AddCount(stage, bucket, now.counts(bucket) - known, totals);
    }
    pb::StageTimes& total = AddCount(stage, 0, 0, totals);
    total.set_seconds(total.seconds() + std::max(0.0, now.seconds() - old.seconds()));
    total.set_longest_seconds(std::max(total.longest_seconds(), now.longest_seconds()));
  }
}

std::vector<StageSummary> SummarizeStages(const TimesByStage& times) {
  std::vector<StageSummary> summaries;
  for (int stage = 0; stage < KnownStages(times); ++stage) {
    const pb::StageTimes& timed = times[stage];
    std::vector<uint64_t> up_to(timed.counts_size());
    std::partial_sum(timed.counts().begin(), timed.counts().end(), up_to.begin());
    if (up_to.empty() || up_to.back() == 0) continue;
    const uint64_t count = up_to.back();
    const auto percentile = [&](uint64_t percent) {
      const auto bucket = static_cast<int>(
          std::ranges::lower_bound(up_to, (count * percent + 99) / 100) - up_to.begin());
      if (bucket + 1 >= kStepTimeBuckets) return timed.longest_seconds();
      return std::min(StepTimeBoundSeconds(bucket) / kStageZoom, timed.longest_seconds());
    };
    summaries.push_back({kStepStageNames[stage], count,
                         timed.seconds() / static_cast<double>(count), percentile(50),
                         percentile(99), timed.longest_seconds()});
  }
  return summaries;
}

std::string DescribeStages(const TimesByStage& times) {
  std::string line = "milliseconds by stage (median/99%/longest):";
  for (const StageSummary& stage : SummarizeStages(times)) {
    absl::StrAppendFormat(&line, " %s %.1f/%.1f/%.1f", stage.name, 1e3 * stage.median,
                          1e3 * stage.p99, 1e3 * stage.longest);
  }
  return line;
}

}  // namespace nightjar
