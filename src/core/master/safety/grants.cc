#include "core/master/safety/grants.h"

#include <algorithm>
#include <queue>

#include "core/master/state/strain.h"

namespace nightjar {
namespace {

constexpr double kSecondsAhead = 15;  // Enough to ride out the master's own restart.
// A task that slows down trains what it holds late, and old rows undo what was learnt of drift.
constexpr double kMostOfJob = 0.125;
constexpr double kMemorySeconds = 10;
constexpr double kPrior = 0.5;       // Splits credited to every task, so that no pace is zero.
constexpr uint64_t kLeastHeld = 2;   // One to read, and one to fetch meanwhile.
constexpr double kGrowth = 8;        // The most splits to hold for each that the task has finished.
constexpr double kMostShare = 1.25;  // Of an equal one: an early starter only looks fast.
constexpr uint64_t kMostHeldInAll = 50000;  // Bounds the saved state.

// A worker can yield to the server beside it only while it holds little, since it must finish what
// it holds in time. These shares of time are relative to the other tasks'. See journal/yielding.md.
constexpr double kYieldsBelowShare = 2.0 / 3;
constexpr double kEndsEarlyBelowShare = 0.5;
constexpr double kSecondsAheadIfItYields = kSecondsAhead / 4;
constexpr double kSecondsOfEarlyEnd = 2 * kSecondsAhead;
constexpr double kMostEndedEarly = 0.125;  // Of all tasks.

// Of the task's machine, or 1 if no server is there.
double TimeShareBesideServer(const Cluster& cluster, TaskIndex id) {
  const MachineView* machine = cluster.MachineOf(Slot::Worker(id));
  return machine == nullptr || machine->servers.empty() ? 1 : ShareOfItsTime(*machine);
}

}  // namespace

void TakeBackSplits(StateEditor& state, TaskIndex id, uint64_t begun) {
  NJ_CHECK(state.view().task(id).leaving() && state.view().task(id).attempt().needs_fence());
  // Once every task has been told that it gets no more, nobody else could take them.
  if (std::ranges::all_of(state.view().draft.tasks(), &pb::TaskState::last)) return;
  state.ReturnSplits(id, begun);
}

Grants::Grants(StateEditor& state)
    : state_(state), total_(SplitsOfJob(cluster_)), readers_(cluster_.workers.size()) {
  for (TaskIndex id = 0; id < readers_.size(); ++id) {
    readers_[id].known = !cluster_.resumed;
    readers_[id].reading = cluster_.task(id).first_sequence();
  }
}

void Grants::AddNewTasks() { readers_.resize(cluster_.workers.size(), {.known = true}); }

uint64_t Grants::Held(TaskIndex id) const {
  const uint64_t granted = GrantCount(cluster_.task(id));
  return granted - std::min(granted, readers_[id].reading);
}

void Grants::OnReport(TaskIndex id) {
  const pb::WorkerReport& report = cluster_.workers[id].report;
  if (!report.joined()) return;
  if (!faded_) faded_ = cluster_.clock.now();
  AddNewTasks();
  Reader& reader = readers_[id];
  const uint64_t reading = std::min(report.reading_split(), GrantCount(cluster_.task(id)));
  if (reading > reader.reading) {
    if (reader.known) reader.lately += static_cast<double>(reading - reader.reading);
    reader.reading = reading;
  }
  reader.known = reader.asked = true;
  if (!cluster_.task(id).last() && Held(id) < std::max(kLeastHeld, reader.wanted / 4) &&
      cluster_.StoreIsTrusted()) {
    state_.RequestSave();
  }
}

void Grants::Fade() {
  if (!faded_) return;
  const double elapsed = Seconds(cluster_.clock.Since(*faded_));
  faded_ = cluster_.clock.now();
  const double kept = kMemorySeconds / (kMemorySeconds + elapsed);
  window_seconds_ = (window_seconds_ + elapsed) * kept;
  for (Reader& reader : readers_) reader.lately *= kept;
}

Grants::Outlook Grants::Survey() const {
  Outlook outlook;
  double fastest_pace = 0;
  outlook.outstanding = static_cast<double>(UngrantedSplits(cluster_));
  for (TaskIndex id = 0; id < readers_.size(); ++id) {
    if (cluster_.task(id).last()) continue;
    outlook.total_lately += readers_[id].lately + kPrior;
    const double time_share = TimeShareBesideServer(cluster_, id);
    outlook.total_time_share += time_share;
    outlook.outstanding += static_cast<double>(Held(id));
    // A task on a slowed machine is only fast until it yields.
    const double pace = readers_[id].lately * time_share;
    if (++outlook.open_tasks == 1 || pace > fastest_pace) {
      outlook.fastest = id;
      fastest_pace = pace;
    }
  }
  outlook.total_rate = outlook.total_lately / std::max(window_seconds_, 1e-3);
  return outlook;
}

double Grants::RelativeTimeShare(TaskIndex id, const Outlook& outlook) const {
  return TimeShareBesideServer(cluster_, id) * outlook.open_tasks / outlook.total_time_share;
}

uint64_t Grants::Wanted(TaskIndex id, const Outlook& outlook) const {
  const double lately = readers_[id].lately;
  const double total_rate = outlook.total_rate;
  const double seconds_left = outlook.outstanding / total_rate;
  // A grant cannot be taken back, so the end is dealt in ever smaller portions.
  const double portion = std::max(seconds_left / 2, 0.9 * seconds_left - 1.5);
  const double job_seconds = static_cast<double>(total_) / total_rate;
  const bool may_yield = RelativeTimeShare(id, outlook) < kYieldsBelowShare;
  const double ahead = std::min(
      {may_yield ? kSecondsAheadIfItYields : kSecondsAhead, portion, kMostOfJob * job_seconds});
  const double share =
      std::min((lately + kPrior) / outlook.total_lately, kMostShare / outlook.open_tasks);
  // A count of a few splits says little about pace. Whoever reported first would get a long run of
  // them, and the others would be dealt later ones to train at the same time.
  const double earned = kLeastHeld + std::min(kGrowth, lately) * lately;
  const double splits = std::min(ahead * total_rate * share + 1, earned);
  return std::max(kLeastHeld,
                  std::min(static_cast<uint64_t>(splits), kMostHeldInAll / cluster_.job.workers()));
}

// Near the end, a slow task would still be on one more split long after the others had finished.
bool Grants::WouldFinishLate(TaskIndex id, const Outlook& outlook) const {
  if (id == outlook.fastest) return false;  // Someone must take what is left.
  const double mean = outlook.total_lately / outlook.open_tasks;
  const double speed = std::max(readers_[id].lately - kPrior, kPrior) / mean;
  const double rounds_left = outlook.outstanding / outlook.open_tasks;
  if (mean < 2 || speed > 0.6 || (Held(id) < kLeastHeld && rounds_left > 16)) return false;
  return static_cast<double>(Held(id) + 1) / speed > rounds_left;
}

// The task would soon have to stop yielding. The job loses less if it does without the task.
bool Grants::ShouldEndEarly(TaskIndex id, const Outlook& outlook) const {
  if (id == outlook.fastest || outlook.outstanding > kSecondsOfEarlyEnd * outlook.total_rate ||
      RelativeTimeShare(id, outlook) >= kEndsEarlyBelowShare) {
    return false;
  }
  const auto ended = std::ranges::count_if(cluster_.draft.tasks(), &pb::TaskState::last);
  return static_cast<double>(ended + 1) <= kMostEndedEarly * cluster_.draft.tasks_size();
}

void Grants::Deal() {
  const pb::MasterState& draft = cluster_.draft;
  if (!cluster_.StoreIsTrusted() || cluster_.ending()) return;
  // An elastic job adds tasks as soon as its first are placed, and they all share the first deal.
  const bool is_first = draft.next_split() == 0;
  if (is_first && total_ > 0 && IsElastic(cluster_.job) &&
      !cluster_.task(0).attempt().has_machine())
    return;
  AddNewTasks();
  Fade();
  const Outlook outlook = Survey();
  // Each split goes to the task that will reach it soonest, which keeps training in file order.
  using Turn = std::pair<double, TaskIndex>;
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns;
  const auto queue = [&](TaskIndex id) {
    if (Held(id) >= readers_[id].wanted) return;
    turns.emplace(static_cast<double>(Held(id)) / (readers_[id].lately + kPrior), id);
  };
  for (TaskIndex id = 0; id < readers_.size(); ++id) {
    if (cluster_.task(id).last() || !readers_[id].known) continue;
    // A program may take minutes to start, and would then train its splits out of order.
    if (cluster_.task(id).stage() == pb::NUMBERED && !is_first) continue;
    // A grant costs a message. The others will report before they run short.
    if (!std::exchange(readers_[id].asked, false)) continue;
    readers_[id].wanted = Wanted(id, outlook);
    queue(id);
  }
  while (!turns.empty() && UngrantedSplits(cluster_) > 0) {
    const TaskIndex id = turns.top().second;
    turns.pop();
    if (WouldFinishLate(id, outlook) || ShouldEndEarly(id, outlook)) {
      // A task is never left waiting for an answer.
      if (Held(id) < kLeastHeld) state_.CloseGrants(id);
      continue;
    }
    NJ_CHECK(!cluster_.task(id).last());
    state_.GrantNextSplit(id);
    queue(id);
  }
  if (UngrantedSplits(cluster_) > 0) return;
  for (TaskIndex id = 0; id < readers_.size(); ++id) state_.CloseGrants(id);
}

double Grants::SavedShare() const {
  if (total_ == 0) return 0;
  uint64_t saved = 0;
  for (const pb::TaskState& task : cluster_.draft.tasks()) {
    saved += task.done() ? GrantCount(task) : task.first_sequence();
  }
  return static_cast<double>(saved) / static_cast<double>(total_);
}

}  // namespace nightjar
