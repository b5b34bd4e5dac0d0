#include "core/session/stand_ins.h"

#include <algorithm>

#include "core/table/late_rows.h"

namespace nightjar {
namespace {

constexpr double kMemorySeconds = 2;
constexpr double kMeanShareOfLimit = 0.6;

bool MeetsBound(const Read& earlier, ShardId shard, const Read& wanted) {
  const uint64_t spare = earlier.HeaderFrom(shard).spare_ticks;
  return std::ranges::equal(earlier.parts(), wanted.parts(), [spare](auto& had, auto& want) {
    NJ_CHECK(had.keys == want.keys && had.encoding == want.encoding);
    return want.clock <= had.clock + spare;
  });
}

// The newest read whose reply from `shard` may serve the last one, or null.
const Read* SourceFor(ShardId shard, StandIns::Reads reads) {
  if (!reads.back()->Awaits(shard)) return reads.back();
  const auto found = std::find_if(reads.rbegin(), reads.rend(), [&](const Read* read) {
    return !read->Awaits(shard) && MeetsBound(*read, shard, *reads.back());
  });
  return found == reads.rend() ? nullptr : *found;
}

}  // namespace

StandIns::StandIns(const pb::JobShape& job) : job_(job) {
  for (ShardId shard = 0; shard < ShardMap(job).shards(); ++shard) {
    most_late_rows_.push_back(static_cast<double>(MostLateRows(job, shard)));
  }
}

void StandIns::OnReply(Time now, const ReplyHeader& header) {
  if (header.arrived_rows <= heard_rows_) return;
  const uint64_t gained = header.arrived_rows - std::exchange(heard_rows_, header.arrived_rows);
  const std::optional<Time> before = std::exchange(heard_at_, now);
  if (!before) return;
  const double seconds = (now - *before) / 1.0s;
  const double kept = kMemorySeconds / (kMemorySeconds + seconds);
  recent_rows_ = kept * (recent_rows_ + static_cast<double>(gained));
  recent_seconds_ = kept * (recent_seconds_ + seconds);
}

double StandIns::JobRows(Time now) const {
  // A new attempt's first replies differ by the shards' lags, which is no measure of speed.
  constexpr double kLeastSeconds = 0.1;
  const double speed = recent_rows_ / std::max(recent_seconds_, kLeastSeconds);
  return static_cast<double>(heard_rows_) + speed * ((now - heard_at_.value_or(now)) / 1.0s);
}

// Each reply counts by its bytes, so the few shards that hold a network count most.
double StandIns::MeanRows(Reads reads) const {
  double rows = 0;
  double bytes = 0;
  for (ShardId shard = 0; shard < ShardMap(job_).shards(); ++shard) {
    const Read& source = *SourceFor(shard, reads);
    const auto size = static_cast<double>(source.ValuesFrom(shard).size());
    rows += size * static_cast<double>(source.HeaderFrom(shard).job_rows);
    bytes += size;
  }
  return bytes > 0 ? rows / bytes : static_cast<double>(heard_rows_);
}

bool StandIns::Suffice(Time now, Reads reads) const {
  if (reads.back()->answered()) return true;
  const double rows_at_push = JobRows(now) + static_cast<double>(job_.workers()) * job_.step_rows();
  for (ShardId shard = 0; shard < ShardMap(job_).shards(); ++shard) {
    const Read* source = SourceFor(shard, reads);
    if (source == reads.back()) continue;
    if (source == nullptr) return false;
    const double late = rows_at_push - static_cast<double>(source->HeaderFrom(shard).job_rows);
    if (late > most_late_rows_[shard]) return false;
  }
  return rows_at_push - MeanRows(reads) <=
         kMeanShareOfLimit * static_cast<double>(job_.rows_in_flight());
}

Read StandIns::Complete(Reads reads) {
  Read read = reads.back()->Unanswered();
  for (ShardId shard = 0; shard < ShardMap(job_).shards(); ++shard) {
    if (!read.Awaits(shard)) continue;
    const Read* source = SourceFor(shard, reads);
    NJ_CHECK(source != nullptr &&
             read.Accept(source->HeaderFrom(shard), Bytes(source->ValuesFrom(shard))));
  }
  rows_of_step_ = MeanRows(reads);
  return read;
}

void StandIns::OnStep(Time now) {
  if (!rows_of_step_) return;
  late_rows_ += std::max(JobRows(now) - *std::exchange(rows_of_step_, std::nullopt), 0.0);
  ++steps_;
}

void StandIns::Report(pb::WorkerReport& report) const {
  report.set_fast_steps(steps_);
  report.set_late_rows(static_cast<uint64_t>(late_rows_));
}

}  // namespace nightjar
