#include "core/replica/replicator.h"

#include <algorithm>

#include "base/time_spent.h"
#include "core/replica/changes.h"
#include "core/replica/term_history.h"
#include "core/table/matrix_spec.h"

namespace nightjar {
namespace {

// An entry costs each replica a sync and two messages. So while nobody waits for its commit, it
// collects steps for this long, or until it is full.
constexpr Duration kLongestGathering = 100ms;
// The more pushes are summed together, the fewer sums there are for each of them to log, send and
// apply. Turns say when a commit is needed, so a job that takes them can gather for longer.
constexpr size_t kMostBytesToSum = size_t{8} << 20;
constexpr Duration kLongestGatheringWithTurns = 400ms;
// Workers that yield must wait anyway, and the sum of their steps may be all that the link carries.
constexpr Duration kGatheringForSlowJoiner = 500ms;
constexpr size_t kMostEntriesForSlowDisk = 256;  // In case it has hung.
// Training yields in short bursts. Reports smooth over the gaps between them.
constexpr Duration kYieldReportedFor = 2s;
// A new attempt waits behind the queue three times: for its fence, its Hello and its first step.
constexpr std::chrono::duration<double> kLongestQueue = 2s;

}  // namespace

Replicator::Replicator(ServerContext& context, ReplicaStorage& storage,
                       const pb::ShardConfig& config)
    : context_(context),
      storage_(storage),
      self_(context.self()),
      term_(config.term()),
      first_index_(open_index()),
      merger_(context.job()),
      row_merger_(context.job(), context.setup.limits.least_keys_to_sum),
      dense_(context.job(), storage.shard(), context.setup.offload) {
  Reconfigure(config);
  // As in Raft, entries of earlier terms are committed only by committing one of this term.
  OpenEntry();
  Seal();
}

// Commits stop waiting for joiners here. That is safe because the master adds a joiner only in the
// epoch in which the primary reported it as caught up.
void Replicator::Reconfigure(const pb::ShardConfig& config) {
  NJ_CHECK(config.term() == term_ && config.primary() == self_);
  std::vector<Progress> backups;
  const auto add = [&](const pb::Member& id, bool in_sync) {
    if (id == self_ || id.server() >= context_.servers.size()) return;
    const auto known =
        std::ranges::find_if(backups_, [&](const Progress& b) { return b.link->backup() == id; });
    // A joiner that has not caught up lacks committed entries, and must never be able to lead.
    NJ_CHECK(!in_sync || known == backups_.end() || known->in_sync || known->caught_up);
    const bool is_known = known != backups_.end();
    Progress& backup = backups.emplace_back(Progress{
        is_known ? known->link : std::make_shared<BackupLink>(context_, storage_, term_, id),
        in_sync});
    const bool is_dropped = is_known && known->in_sync && !in_sync;
    const bool was_on_probation = is_known && known->probation;
    const bool on_probation = std::ranges::count(config.on_probation(), id) > 0;
    if (is_dropped) stall_watch_.OnDropped(context_.now);
    if (is_dropped || on_probation != was_on_probation) backup.link->StartJoining();
    if (on_probation && was_on_probation) {
      backup.probation = known->probation;
    } else if (on_probation) {
      backup.probation.emplace(context_.now, ReadProgress(*backup.link));
      backup.link->RedialIfSlow();
      slow_watch_ = {};
    }
  };
  for (const pb::Member& id : config.in_sync()) add(id, true);
  for (const pb::Member& id : config.joining()) add(id, false);
  backups_ = std::move(backups);
  configured_at_ = context_.now;
  stalled_.reset();
  on_hold_ = config.on_hold();
  awaits_release_ = false;
}

void Replicator::OnMessage(ConnectionId connection, const pb::Replication& message) {
  for (const Progress& backup : backups_) backup.link->OnMessage(connection, message);
}

void Replicator::OnClosed(ConnectionId connection) {
  for (const Progress& backup : backups_) backup.link->OnClosed(connection);
}

Bytes& Replicator::OpenEntry() {
  if (dense_.full()) AddChange(open_, dense_);
  if (OpenIsFull()) Seal();
  if (open_.empty()) {
    open_ = StartEntry();
    opened_at_ = context_.now;
    open_.Reserve(usual_entry_bytes_);
  }
  return open_;
}

void Replicator::AddStep(const Step& step, std::optional<Time> read_at) {
  NJ_CHECK(serving() && !open_.empty());
  timer_.OnStep(read_at);
  if (!window_rows_) {  // The term's first step: earlier ones have been applied, or never will be.
    window_rows_ = storage_.state().weights->WindowRows();
    storage_.state().weights->CancelNumbers();
  }
  unmerged_ = step;
  dense_.Take(unmerged_.sections);
  for (Section& section : unmerged_.sections) {
    if (!merger_.Take(section) && !row_merger_.Take(section, HasSlowLink())) continue;
    section.count = 0;
    section.form = KeyForm::kPlain;
    section.keys = section.values = {};
  }
  if (HasSlowLink() && CountKeys(step.sections) > 0) {
    const bool summed = 8 * CountKeys(unmerged_.sections) < CountKeys(step.sections);
    for (const Progress& backup : backups_) backup.link->SetStepsAreSummed(summed);
  }
  *window_rows_ += RowsInWindow(context_.job(), step.header.summary.rows);
  const bool closes_window = *window_rows_ >= context_.job().window_rows();
  Weights& weights = WeightsToNumber();
  if (closes_window && row_merger_.has_gradients()) AddChange(open_, row_merger_, weights);
  // Only now: rows must be numbered in the order in which they are logged.
  numbered_.resize(step.sections.size());
  for (size_t i = 0; i < numbered_.size(); ++i) weights.Number(unmerged_.sections[i], numbered_[i]);
  if (!closes_window) return AddChange(open_, unmerged_);
  // This step closes the optimizer's window, so the sums so far must be logged with it.
  open_ends_window_ = merger_.bytes() >= context_.setup.limits.sums_worth_an_entry;
  AddChange(open_, unmerged_, merger_);
  window_rows_ = 0;
}

Weights& Replicator::WeightsToNumber() const {
  const WeightsQueue& weights = storage_.state().weights;
  return numbering_searches_ ? *weights : weights.WithoutWaiting();
}

bool Replicator::OpenIsFull() const {
  return open_ends_window_ || open_.size() >= context_.setup.limits.full_entry_bytes ||
         merger_.bytes() >= kMostBytesToSum ||
         row_merger_.bytes() >= context_.setup.limits.most_summed_bytes;
}

bool Replicator::HasSlowLink() const {
  return std::ranges::any_of(backups_, [](const Progress& b) { return b.link->link_is_slow(); });
}

bool Replicator::HasSlowDisk() const {
  const auto is_slow = [](const Progress& b) { return b.in_sync && b.link->writes_slowly(); };
  return context_.log_turns.WritesSlowly(context_.now) || std::ranges::any_of(backups_, is_slow);
}

// How many uncommitted entries the open one may follow. Waiting for them lets it gather more.
size_t Replicator::MostEntriesAhead() const {
  // A slow disk's next write takes all that it has by then, and the one after is a long way off.
  // But a disk may be slow for its bytes, and sealing early would multiply those of large sums.
  const bool splits_sums = open_bytes() - open_.size() >= context_.setup.limits.sums_worth_an_entry;
  if (!splits_sums && context_.now - opened_at_ >= kLongestGathering && HasSlowDisk()) {
    return kMostEntriesForSlowDisk;
  }
  // A dense window that is full gains nothing by waiting, so it travels while the last is synced.
  return dense_.full() ? 1 : 0;
}

void Replicator::Seal() {
  const Duration merged = TimeSpentOn(Activity::kMerging);
  AddChange(open_, dense_);
  AddChange(open_, merger_);
  row_merger_.ExpectBursts(HasSlowDisk());
  AddChange(open_, row_merger_, WeightsToNumber());
  timer_.OnSealed(open_index(), TimeSpentOn(Activity::kMerging) - merged);
  open_ends_window_ = false;
  // The next entry reserves this much, because growing it would copy its steps again.
  usual_entry_bytes_ = std::min(std::max(usual_entry_bytes_ / 8 * 7, open_.size() / 2 * 3),
                                2 * context_.setup.limits.full_entry_bytes);
  const EntryHeader header{term_, open_index(), storage_.state().applied()};
  for (const Progress& backup : backups_) {
    if (backup.throttles()) backup.link->throttle().OnLogGrew(context_.now, open_.size());
  }
  logged_bytes_ += open_.size();
  replicated_bytes_ += open_.size() * backups_.size();
  storage_.Append(SealEntry(std::exchange(open_, Bytes()), header));
  sealed_at_.push_back(context_.now);
}

void Replicator::Commit() {
  if (std::ranges::none_of(backups_, &Progress::in_sync)) return;  // One machine is not enough.
  LogIndex replicated = storage_.state().last();
  for (const Progress& backup : backups_) {
    if (backup.counts()) replicated = std::min(replicated, backup.link->synced());
  }
  timer_.OnSynced(storage_.synced(), replicated);
  const LogIndex commit_index = std::min(storage_.synced(), replicated);
  if (commit_index < first_index_) return;
  if (on_hold_) {
    if (commit_index > storage_.state().applied() && !std::exchange(awaits_release_, true))
      context_.report_soon = true;
    return;
  }
  if (!serving()) context_.report_soon = true;
  const bool advances = commit_index > storage_.state().applied();
  const size_t queued = storage_.state().tail_bytes;
  const Duration applied = TimeSpentOn(Activity::kApplying);
  storage_.Commit(commit_index, term_);
  timer_.OnCommitted(storage_.state().applied());
  timer_.OnApplied(storage_.state().applied() - storage_.state().queued_entries,
                   TimeSpentOn(Activity::kApplying) - applied);
  if (advances) {
    NJ_CHECK(storage_.state().applied() <= commit_index && Lacking(commit_index).empty());
    timely_bytes_ += static_cast<double>(queued - storage_.state().tail_bytes);
    timely_bytes_ /= 1 + (context_.now - WaitBegan()) / kLongestQueue;
    committed_at_ = context_.now;
  }
  while (sealed_at_.size() > storage_.state().tail.size()) sealed_at_.pop_front();
}

size_t Replicator::QueueLimit() const {
  const size_t most = context_.setup.limits.uncommitted_bytes;
  return std::clamp(static_cast<size_t>(timely_bytes_), most / 16, most);
}

void Replicator::Poll(bool awaited) {
  const Duration longest =
      context_.job().rows_in_flight() > 0 ? kLongestGatheringWithTurns : kLongestGathering;
  const Duration gathered = context_.now - opened_at_;
  const bool due = HasSlowLink() && Headroom() < 0 ? gathered >= kGatheringForSlowJoiner
                                                   : awaited || gathered >= longest;
  if (OpenIsFull() || (!open_.empty() && due && sealed_at_.size() <= MostEntriesAhead())) Seal();
  // In a ring every server would forward as much as it saved.
  if (ShardMap(context_.job()).spread() && backups_.size() >= 2 && backups_[0].in_sync &&
      backups_[1].in_sync) {
    backups_[0].link->SendForBoth(*backups_[1].link);
  }
  std::optional<LogIndex> pin;
  const Progress* held = JoinerToHold();
  const bool can_commit = std::ranges::any_of(backups_, &Progress::in_sync);
  for (Progress& backup : backups_) {
    const bool gives_way = can_commit && !backup.counts() && backup.link->link_is_needed();
    backup.link->Poll(backup.standing(), &backup == held || gives_way);
    context_.ReportWhenMissed(backup.link->last_heard());
    // Training does not yield to a backup on probation, so log kept for it would have no bound.
    if (backup.probation) {
      WatchProbation(backup);
      continue;
    }
    if (!backup.in_sync) AdvanceJoin(backup);
    if (const auto after = backup.link->NeedsAfter()) pin = std::min(*after, pin.value_or(*after));
  }
  storage_.Pin(pin);
  TimeReplicas();
  WatchForStall();
}

// A primary that has lost both backups stops the job until one joiner is whole, so it feeds only
// one. The shards of a ring prefer different ones, whose disks then share the work. A joiner that
// has paused, or would need over twice the other's time, holds nobody. See
// journal/mass-preemption.md.
const Replicator::Progress* Replicator::JoinerToHold() const {
  if (backups_.size() != 2 || std::ranges::any_of(backups_, &Progress::counts)) return nullptr;
  const bool ascending = backups_[0].link->backup().server() < backups_[1].link->backup().server();
  const size_t preferred = (storage_.shard() + (ascending ? 0 : 1)) % 2;
  const BackupLink& first = *backups_[preferred].link;
  const Progress& second = backups_[1 - preferred];
  const std::optional<double> first_needs = first.SecondsLeft();
  const std::optional<double> second_needs = second.link->SecondsLeft();
  const bool holds = first_needs && second_needs && *first_needs <= 2 * *second_needs &&
                     context_.now - first.advanced_at() < kMissedAfter;
  return holds ? &second : nullptr;
}

void Replicator::NoteYield() {
  const auto headroom = [this](const Progress& backup) { return backup.Headroom(context_.now); };
  std::ranges::min_element(backups_, {}, headroom)->yielded_at = context_.now;
}

int64_t Replicator::Headroom() const {
  int64_t headroom = CatchUpThrottle::kNoLimit;
  for (const Progress& backup : backups_)
    headroom = std::min(headroom, backup.Headroom(context_.now));
  return headroom - static_cast<int64_t>(open_bytes());
}

Replicator::Replicas Replicator::Lacking(LogIndex index) const {
  Replicas lacking;
  if (sealed_at_.empty()) return lacking;
  if (storage_.synced() < index) lacking.push_back(&self_);
  for (const Progress& backup : backups_) {
    if (backup.counts() && backup.link->synced() < index) lacking.push_back(&backup.link->backup());
  }
  return lacking;
}

Replicator::Replicas Replicator::Lagging() const {
  return Lacking(open_index() - sealed_at_.size());
}

void Replicator::TimeReplicas() {
  const Duration passed = context_.now - std::exchange(polled_at_, context_.now);
  for (auto& [server, times] : times_) {
    if (std::exchange(times.is_awaited, false)) times.waited += passed;
    if (std::exchange(times.is_busy, false)) times.busy += passed;
  }
  const Replicas lagging = Lagging();
  if (lagging.size() == 1) times_[lagging[0]->server()].is_awaited = true;
  for (const pb::Member* member : Lacking(storage_.state().last())) {
    times_[member->server()].is_busy = true;
  }
}

void Replicator::WatchForStall() {
  const Replicas lagging = Lagging();
  const auto would_remain = [&](const Progress& backup) {
    return backup.in_sync && backup.link->backup() != *lagging[0];
  };
  std::optional<StallWatch::Wait> wait;
  if (lagging.size() == 1 && *lagging[0] != self_ && std::ranges::any_of(backups_, would_remain)) {
    // The time that the other backup waited for this one to forward the entry was not its own.
    Time began = WaitBegan();
    for (const Progress& backup : backups_) began = std::max(began, backup.link->resent_at());
    wait = {lagging[0]->server(), storage_.state().applied() + 1, began};
  }
  stall_watch_.Observe(context_.now, wait);
  const std::optional<ServerId> was_too_slow = slow_watch_.TooSlow();
  slow_watch_.Observe(context_.now,
                      stall_watch_.LongerThan(context_.now, SlowBackupWatch::kLongWait));
  if (slow_watch_.TooSlow() && !was_too_slow) context_.report_soon = true;
  // In a ring, a server that has stopped also leads a shard, which it cannot hand over. So the job
  // would wait for it all the same.
  if (!ShardMap(context_.job()).spread() || !serving() ||
      std::ranges::count_if(backups_, &Progress::in_sync) < 2) {
    return stalled_.reset();
  }
  const std::optional<ServerId> before =
      std::exchange(stalled_, stall_watch_.Stalled(context_.now));
  if (stalled_ && !before) context_.report_soon = true;
}

Probation::Reading Replicator::ReadProgress(const BackupLink& link) const {
  // The wait that put a backup on probation says nothing about the other replicas.
  const Time began = sealed_at_.empty() ? context_.now : std::max(WaitBegan(), configured_at_);
  return {.logged = logged_bytes_,
          .written = link.written_bytes(),
          .backup_wait = link.WriteWait(),
          .commit_wait = context_.now - began};
}

void Replicator::WatchProbation(Progress& backup) {
  const bool carried = backup.probation->carries_job();
  backup.probation->Observe(context_.now, ReadProgress(*backup.link));
  if (backup.probation->carries_job() != carried) context_.report_soon = true;
}

void Replicator::AdvanceJoin(Progress& backup) {
  if (!backup.join_index && backup.link->IsNear()) backup.join_index = storage_.state().last();
  if (backup.join_index && !backup.caught_up && backup.link->synced() >= *backup.join_index) {
    backup.caught_up = true;
    context_.report_soon = true;
  }
}

void Replicator::Report(pb::ReplicaReport& replica, pb::ServerReport& report) const {
  replica.set_serving(serving());
  // Entries of its own term are committed only when it says so.
  const ReplicaState& state = storage_.state();
  *replica.mutable_commit_limit() = PositionInLog(
      state.log, serving() ? state.applied() : std::min(storage_.synced(), first_index_ - 1));
  if (!sealed_at_.empty()) replica.set_commit_wait_ms(context_.MillisSince(WaitBegan()));
  for (const pb::Member* member : Lagging()) {
    *replica.add_lagging() = *member;
    const auto backup = std::ranges::find_if(
        backups_, [&](const Progress& b) { return b.link->backup() == *member; });
    replica.add_arrived_for_ms(
        backup == backups_.end() ? 0 : ToMilliseconds(backup->link->ReceivedFor(WaitBegan())));
  }
  for (const ServerId server : ShardMap(context_.job()).ServersOf(storage_.shard())) {
    const Times times = times_.contains(server) ? times_.at(server) : Times{};
    replica.add_waited_us(times.waited / 1us);
    replica.add_busy_us(times.busy / 1us);
  }
  replica.set_snapshot_bytes(storage_.state().weights.SnapshotBytes());
  for (const Progress& backup : backups_) {
    const BackupLink& link = *backup.link;
    if (!backup.in_sync) {
      pb::CatchUp& catch_up = *replica.add_catch_up();
      link.Report(catch_up);
      catch_up.set_slows_training(backup.yielded_at &&
                                  context_.now - *backup.yielded_at < kYieldReportedFor);
    }
    if (stalled_ == link.backup().server()) *replica.mutable_stalled() = link.backup();
    if (slow_watch_.TooSlow() == link.backup().server() || (backup.throttles() && link.is_outrun()))
      *replica.mutable_too_slow() = link.backup();
    if (backup.probation && backup.probation->carries_job())
      *replica.add_carry_job() = link.backup();
    if (backup.caught_up) *replica.add_caught_up() = link.backup();
    context_.NoteIfSilent(report, link.backup(), link.connection(), link.last_heard(),
                          link.link_is_slow() || context_.link_share.IsSlow(context_.now),
                          !link.ever_heard());
  }
}

}  // namespace nightjar
