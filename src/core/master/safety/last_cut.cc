#include "core/master/safety/last_cut.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/master/judgement/notices.h"
#include "core/master/judgement/placement.h"

namespace nightjar {
namespace {

// The planner and the scheduler have this long to find room, and a small shard to be copied.
constexpr Duration kTimeToFindRoom = 2 * kSurveyInterval;
// A task that has not paused by then does not hold up the cut. Another cut takes its last steps.
constexpr Duration kTimeToPause = 2 * kSurveyInterval;
// The pause outlasts the notice by this much, since the servers take a moment to end.
constexpr Duration kTimeToLeave = 2 * kSurveyInterval;
// A pause that begins this long before the notice ends stays within the promise.
constexpr Duration kEarliestPause = kPromise - 2 * kTimeToLeave;

uint64_t StepsSaved(const pb::MasterState& state) {
  uint64_t steps = 0;
  for (const pb::TaskState& task : state.tasks()) steps += task.steps();
  return steps;
}

}  // namespace

// A pause that the last master began holds for each shard until this one has heard its machines.
LastCut::LastCut(StateEditor& state, const Resizer& resizer) : state_(state), resizer_(resizer) {
  if (cluster_.draft.pause() != kPauseForNotice) return;
  for (ShardId shard = 0; shard < cluster_.shards.size(); ++shard)
    risks_[shard] = {.ends = kOneFault, .need = Need::kPause};
}

void LastCut::Review() {
  Need need = Need::kNothing;
  // Scoring and the export need the servers too, and may take long.
  const bool needs_servers =
      cluster_.phase() == pb::JobStatus::RUNNING ||
      (cluster_.phase() == pb::JobStatus::EXPORTING && !cluster_.draft.publishing());
  if (cluster_.continuation.save_every && needs_servers &&
      (!risks_.empty() || std::ranges::any_of(cluster_.machines, HasNotice))) {
    if (MastersAreAboutToGo()) need = Need::kPause;
    for (ShardId shard = 0; shard < cluster_.shards.size(); ++shard)
      need = std::max(need, ReviewShard(shard));
  } else {
    risks_.clear();
  }
  if (std::exchange(need_, need) != need) need_since_ = cluster_.clock.now();
  const bool pauses = need == Need::kPause && cluster_.phase() == pb::JobStatus::RUNNING;
  if (pauses && cluster_.draft.pause() == 0) {
    spdlog::info("training pauses for a save point before a notice ends");
    state_.SetPause(kPauseForNotice);
  } else if (!pauses && cluster_.draft.pause() == kPauseForNotice) {
    state_.SetPause(0);
  }
}

LastCut::Need LastCut::ReviewShard(ShardId shard) {
  const Moment now = cluster_.clock.now();
  if (const std::optional<Moment> end = EndOfNotice(cluster_, shard))
    risks_.try_emplace(shard, Risk{now}).first->second.ends = *end;
  if (!risks_.contains(shard)) return Need::kNothing;
  Risk& risk = risks_.at(shard);
  const Duration left = risk.ends - now;
  if (left <= -kTimeToLeave || HasReplicaThatStays(cluster_, shard)) {
    risks_.erase(shard);
    return Need::kNothing;
  }
  // The need only rises, unless a replica turns out to have a longer notice.
  if (left > EarliestPause() + kTimeToLeave) risk.need = std::min(risk.need, Need::kSavePoint);
  // A notice that is too short for a copy and then a cut gets both at once.
  if (now - risk.since >= kTimeToFindRoom || left <= kStallLimit)
    risk.need = std::max(risk.need, Judge(shard, left));
  return risk.need;
}

bool LastCut::MastersAreAboutToGo() const {
  const MachineView* last = LastMachineForMasters(cluster_);
  if (last == nullptr) return false;
  const Duration left = last->notice_ends - cluster_.clock.now();
  // Each report shifts the notice's end a little, and that must not lift the pause.
  if (cluster_.draft.pause() == kPauseForNotice)
    return left > -kTimeToLeave && left <= EarliestPause() + kTimeToLeave;
  return left > Duration{} && left <= EarliestPause() &&
         (cluster_.clock.Since(last->draining_since) >= kTimeToFindRoom || left <= kStallLimit);
}

LastCut::Need LastCut::Judge(ShardId shard, Duration left) const {
  bool may_be_copied = false;
  for (const pb::Member& joiner : cluster_.config(shard).joining()) {
    const MachineView* machine = cluster_.MachineOf(Slot::Server(joiner.server()));
    if (machine == nullptr || HasNotice(*machine)) continue;
    const std::optional<Duration> needed = TimeToCatchUp(cluster_, joiner.server());
    // A copy may slow down, and there must then still be time for the cut.
    if (needed && 2 * *needed < left && left > kOneFault) return Need::kNothing;
    may_be_copied |= !needed;
  }
  if (left <= EarliestPause()) return Need::kPause;
  // A cut that is begun just before the pause would only delay the one that follows.
  return may_be_copied || left <= EarliestPause() + kOneFault ? Need::kNothing : Need::kSavePoint;
}

// Where a save point takes longer than the promise allows, steps matter more than the stall.
Duration LastCut::EarliestPause() const {
  return std::max(kEarliestPause, took_ * 3 / 2 + kTimeToPause);
}

bool LastCut::IsUnmet() const {
  return is_wanted() && StepsSaved(cluster_.draft) > saved_.steps &&
         (need_ == Need::kPause || saved_.ordered < need_since_);
}

// The second half of the notice is left for a suspended job's agents to hand its files over.
bool LastCut::NeedsTime() const {
  const Moment now = cluster_.clock.now();
  return std::ranges::any_of(risks_, [&](const auto& entry) {
    const Risk& risk = entry.second;
    return now - risk.since < risk.ends - now && (now - risk.since < kTimeToFindRoom || IsUnmet());
  });
}

bool LastCut::IsDue() const {
  if (!IsUnmet() || cluster_.clock.Since(ordered_.ordered) < kSurveyInterval) return false;
  return need_ != Need::kPause || resizer_.AllTasksHavePaused() ||
         cluster_.clock.Since(need_since_) >= kTimeToPause;
}

bool LastCut::ShouldStartOver() const {
  if (need_ != Need::kPause || ordered_.ordered >= need_since_ || !IsDue() ||
      StepsSaved(cluster_.draft) <= ordered_.steps) {
    return false;
  }
  const Moment now = cluster_.clock.now();
  const MachineView* for_masters = LastMachineForMasters(cluster_);
  Moment ends = for_masters != nullptr ? for_masters->notice_ends : Moment::max();
  for (const auto& [shard, risk] : risks_) ends = std::min(ends, risk.ends);
  return std::max(took_, now - ordered_.ordered) < ends - now;
}

void LastCut::OnCutSaved() {
  saved_ = ordered_;
  if (need_ != Need::kPause) took_ = cluster_.clock.Since(ordered_.ordered);
}

void LastCut::OnCutOrdered() { ordered_ = {cluster_.clock.now(), StepsSaved(cluster_.draft)}; }

}  // namespace nightjar
