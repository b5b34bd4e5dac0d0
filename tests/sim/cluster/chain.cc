#include "sim/cluster/chain.h"

#include "cluster/records/continuations.h"
#include "core/master/state/timeouts.h"

namespace nightjar::sim {

Chain::Chain(Stage& stage, std::deque<Machine>& machines, Masters& first)
    : stage_(stage), machines_(machines), first_(first) {
  stage_.start_continuation = std::bind_front(&Chain::Continue, this);
}

StagedJob& Chain::last_job() const {
  return last_ == 0 ? stage_.first : stage_.continuations[last_ - 1].job;
}

bool Chain::HasStopped() const {
  const pb::JobStatus& status = last_masters().last_answer();
  return (HasEnded(status.state()) && !status.has_continuation()) ||
         !stage_.audit.violation().empty();
}

// By the true machines: some shard is left with fewer than two of its disks.
bool Chain::HasLostShard() const {
  const pb::MasterState saved = last_masters().SavedState();
  const auto exists = [&](const pb::ReplicaDisk& disk) {
    const std::string& name = saved.machines(static_cast<int>(disk.machine())).name();
    return std::ranges::count(machines_, name, &Machine::name) > 0;
  };
  return std::ranges::any_of(saved.shards(), [&](const pb::ShardState& shard) {
    const auto left = std::ranges::count_if(shard.in_sync_disks(), exists);
    return left < 2 && left < shard.in_sync_disks_size();
  });
}

// Damage that came after the job had loaded its save point, and that it never met, is no excuse.
// Nor is any once the job has opened, since its replicas then have snapshots of their own.
bool Chain::HasDamagedBase() const {
  const pb::SavePoint* base = NewestSavePoint(last_job().origin);
  const pb::MasterState saved = last_masters().SavedState();
  return base != nullptr && stage_.saves.IsDamaged(base->number()) &&
         !saved.base_failure().empty() && !saved.opened();
}

// A continuation may pass over only the damaged ones among the save points that the store has
// named.
void Chain::CheckBase(const pb::Continuation& continuation) {
  Audit& audit = stage_.audit;
  const pb::SavePoint* base = NewestSavePoint(continuation);
  const uint32_t number = base != nullptr ? base->number() : 0;
  const pb::MasterState saved = last_masters().SavedState();
  for (const uint32_t named : stage_.saves.last_named()) {
    audit.Require(named <= number || stage_.saves.IsDamaged(named) || !audit.history_holds(),
                  "the newest save point is used", "it starts from ", number, ", and not ", named);
    audit.probes.Hit(Probe::kMissingSavePointSkipped,
                     named > number && saved.base_failure().empty());
  }
  const bool advanced = base != nullptr && base->job() == continuation.continues();
  in_a_row_ = continuation.resizes() ? 0 : advanced ? 1 : in_a_row_ + 1;
  audit.probes.Hit(Probe::kContinuedFromSavePoint, base != nullptr);
  audit.probes.Hit(Probe::kDamagedBaseGivenUp, !saved.base_failure().empty());
  audit.probes.Hit(Probe::kLostWhileLoading,
                   !last_job().origin.save_points().empty() && !saved.opened() && HasLostShard());
}

void Chain::CheckResize(const pb::Continuation& continuation, const Scenario& next) {
  Audit& audit = stage_.audit;
  const StagedJob& before = last_job();
  const uint32_t servers = before.scenario.job.servers();
  if (!continuation.resizes()) {
    const bool was_resized = before.origin.resizes();
    const bool is_undone = was_resized && next.job.servers() != servers;
    audit.Require(!is_undone || !before.origin.keeps_replicas() ||
                      last_masters().SavedState().opened() || !audit.history_holds(),
                  "a resize loses no work", "the old replicas are passed over");
    audit.probes.Hit(Probe::kResizeUndone, is_undone);
    audit.probes.Hit(Probe::kContinuedAfterResize, was_resized && next.job.servers() == servers);
    return;
  }
  audit.probes.Hit(next.job.servers() > servers ? Probe::kResizedUp : Probe::kResizedDown);
  audit.probes.Hit(Probe::kResizedAgain, next.job.base().servers_size() > 2);
  audit.probes.Hit(Probe::kResizedAfterLoss, inherited_request_);
  const Audit::Heritage* heritage = stage_.saves.HeritageOf(next.job.base());
  if (heritage == nullptr || !before.audit.history_holds()) return;
  audit.probes.Hit(Probe::kResizedInSpan, heritage->has_open_span);
  constexpr char kCheck[] = "a resize loses no work";
  audit.Require(continuation.rows_trained_again() == 0, kCheck, continuation.rows_trained_again(),
                " rows are trained again");
  for (TaskIndex task = 0; task < heritage->steps[0].size(); ++task) {
    audit.Require(before.audit.MostAppliedSteps(task) == heritage->steps[0][task], kCheck, "task ",
                  task, " has taken steps since the cut");
  }
}

void Chain::Continue(pb::Continuation continuation) {
  // The simulated disks are large, so some runs act as if they had no room for the old replicas.
  if (stage_.scenario.job.seed() % 3 == 0) continuation.clear_keeps_replicas();
  Audit& audit = stage_.audit;
  const StagedJob& before = last_job();
  const std::string& id = before.scenario.job.id();
  stage_.world.Trace("== a continuation takes over: ", continuation.cause());
  audit.Require(continuation.continues() == id, "one continuation a job", continuation.continues(),
                " is continued twice");
  audit.Require(!before.audit.published() || !audit.history_holds(), "a chain publishes once", id,
                " has published, and is continued");
  // No fault but the loss of a machine lasts as long as the default patience.
  const bool was_asked = continuation.resizes() && stage_.scenario.weather == Weather::kResizes;
  audit.Require(was_asked || HasLostShard() || HasDamagedBase() ||
                    stage_.scenario.continuation.after || !audit.history_holds(),
                "only a lost shard is given up", continuation.cause());
  if (continuation.falls_back()) return GoBack(continuation);
  CheckBase(continuation);
  audit.probes.Hit(Probe::kContinued);
  audit.probes.Hit(Probe::kContinuedAgain, !masters_.empty());
  audit.probes.Hit(Probe::kContinuedInExport,
                   last_masters().SavedState().summary().milestones().trained() > 0);

  Scenario scenario = stage_.scenario.StartingFrom(NewestSavePoint(continuation));
  CheckResize(continuation, scenario);
  const StagedJob& newest = masters_.empty() ? stage_.first : stage_.continuations.back().job;
  scenario.job.set_id(newest.scenario.job.id() + "+");
  const uint32_t first_folder = newest.first_folder + ShardMap(newest.scenario.job).servers();
  OtherJob& next = stage_.continuations.emplace_back(
      stage_.world, std::move(scenario), stage_.audit, first_folder, newest.name_suffix + "+");
  next.job.origin = continuation;
  if (const pb::SavePoint* base = NewestSavePoint(continuation)) {
    if (const auto* heritage = stage_.saves.HeritageOf(*base)) next.audit.Inherit(*heritage);
  }
  masters_.emplace_back(stage_, next.job, machines_).TakeAgeFrom(first_);
  if (continuation.resizes()) resized_ = last_;
  last_ = masters_.size();
  StartContinuation(stage_.store.current.job, id, next.scenario.job.id(), continuation);
  inherited_request_ = !continuation.resizes() && stage_.store.current.job.resize_to() != 0;
  if (masters_.size() == 1) ForwardViolations();
}

// The old job's own audit goes on, and so finds any step that it has lost meanwhile.
void Chain::GoBack(const pb::Continuation& continuation) {
  Audit& audit = stage_.audit;
  for (size_t id = resized_; id < stage_.continuations.size() && audit.history_holds(); ++id) {
    audit.Require(!masters_[id].SavedState().opened(), "a resize loses no work",
                  "a job that has opened is passed over");
  }
  audit.probes.Hit(Probe::kFellBack);
  FallBack(stage_.store.current.job, continuation.continues(), continuation);
  last_ = resized_;
  for (const Machine& machine : machines_) audit.Struck(machine.id());  // Its processes have ended.
}

void Chain::ForwardViolations() {
  for (const OtherJob& job : stage_.continuations) {
    stage_.audit.Require(job.audit.violation().empty(), "a continuation", job.audit.violation());
  }
  stage_.world.After(50ms, [this] { ForwardViolations(); });
}

void Chain::DemandSuccess() {
  World& world = stage_.world;
  Audit& audit = stage_.audit;
  const Time deadline = world.now() + 2 * stage_.scenario.job_limit;
  std::string progress;
  for (Time since; !HasStopped(); world.RunFor(100ms)) {
    const pb::JobStatus& status = last_masters().last_answer();
    std::string seen = absl::StrCat(last_, " ", status.state());
    for (const pb::ProcessStatus& task : status.tasks()) absl::StrAppend(&seen, " ", task.steps());
    if (std::exchange(progress, seen) != seen) since = world.now();
    if (world.now() - since >= kPromise) {
      audit.Require(HasLostShard(), "progress in 30 s", status.explanation());
      audit.Require(world.now() - since < kGoneForGood + 2 * kPromise, "a lost shard is given up",
                    status.explanation());
    }
    audit.Require(world.now() < deadline, "job ends", status.explanation());
  }
  world.RunFor(100ms);  // For the last job's violations.
  const pb::JobStatus& status = last_masters().last_answer();
  const bool has_succeeded =
      status.state() == pb::JobStatus::SUCCEEDED && last_job().audit.published();
  const pb::SavePoint* newest = NewestSavePoint(status);
  const std::string& id = last_job().scenario.job.id();
  const bool is_spent = in_a_row_ == kMostContinuations &&
                        (newest == nullptr || newest->job() != id) &&
                        (HasLostShard() || HasDamagedBase());
  audit.probes.Hit(Probe::kChainSpent, !has_succeeded && is_spent);
  audit.Require(has_succeeded || is_spent, "job succeeds", status.explanation());
}

}  // namespace nightjar::sim
