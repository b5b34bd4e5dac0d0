#include "core/master/judgement/pace.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "core/master/judgement/median.h"
#include "core/master/judgement/placement.h"

namespace nightjar {
namespace {

// A server at a third of its peers' speed is waited for alone two thirds of the time.
constexpr double kLaggingShare = 0.3;
constexpr double kLaggingWorkerShare = 0.5;
constexpr double kSevereShare = 2 * kLaggingShare;
constexpr double kSevereWorkerShare = 0.7;
constexpr double kCrippledSpeed = 0.25;
// Among equal servers that are saturated, one or another is often last for seconds on end.
constexpr double kTimesOthers = 3;
// Times what its peers do.
constexpr double kMoreWork = 1.1;
constexpr double kFarMoreWork = 1.5;
constexpr double kBusyMemorySeconds = 5;
// Tasks that take turns spend most of their waiting on those, and only the rest on replies.
constexpr double kSlowPrimaryShare = 0.1;
constexpr int kMostDoublings = 8;

// The index of the greatest share, if it is large, and far above the mean of the others. At most
// `among` of them can have a share.
std::optional<uint32_t> Outlier(const std::vector<double>& shares, size_t among,
                                double least = kLaggingShare) {
  if (among < 2) return std::nullopt;
  const auto top = std::ranges::max_element(shares);
  const double others =
      (std::reduce(shares.begin(), shares.end()) - *top) / static_cast<double>(among - 1);
  if (*top < std::max(least, kTimesOthers * others)) return std::nullopt;
  return static_cast<uint32_t>(top - shares.begin());
}

}  // namespace

bool Laggard::severe() const { return share >= kSevereShare || crippling(); }

// The share understates this for a slow primary, since its own shard waits for both backups.
bool Laggard::crippling() const {
  const auto is_heavy = [](double load) { return load >= kCrippledSpeed; };
  return 1 - workers_waiting < kCrippledSpeed && std::ranges::count_if(loads, is_heavy) == 1;
}

bool Laggard::has_more_work() const { return !work.empty() && work[who.slot.id] > kMoreWork; }

PaceSurvey::PaceSurvey(const Cluster& cluster)
    : cluster_(cluster), shards_(cluster.shards.size()) {}

void PaceSurvey::SampleShards(Moment last_sample) {
  for (ShardId id = 0; id < shards_.size(); ++id) {
    ShardWaits& waits = shards_[id];
    const pb::ReplicaReport* report = cluster_.PrimaryReport(id);
    // Waits during a repair say nothing about the machines, even if it fell between two samples.
    if (report == nullptr || !cluster_.config(id).joining().empty() ||
        cluster_.shards[id].changed >= last_sample) {
      waits = {};
      continue;
    }
    waits.workers.Observe(sampled_,
                          cluster_.shards[id].sole_wait_seconds / static_cast<double>(present_));
    const Moment reported = cluster_.servers[cluster_.config(id).primary().server()].last_heard;
    waits.keys.Observe(reported, static_cast<double>(report->keys()));
    waits.bytes.Observe(reported, static_cast<double>(report->sent_bytes()));
    waits.commits.resize(cluster_.job.replicas());
    waits.busy.resize(cluster_.job.replicas(), RecentShare(kBusyMemorySeconds));
    const int replicas = std::min(
        {report->waited_us_size(), report->busy_us_size(), static_cast<int>(waits.commits.size())});
    for (int i = 0; i < replicas; ++i) {
      waits.busy[i].Observe(reported, static_cast<double>(report->busy_us(i)) / 1e6);
      waits.commits[i].Observe(reported, static_cast<double>(report->waited_us(i)) / 1e6);
    }
  }
}

// A slow machine slows all its workers, so they count as one while they are the minority.
bool PaceSurvey::FewHoldReads(const pb::ReplicaReport& report) const {
  const size_t holding = report.holding_tasks().size();
  const size_t few = std::max<size_t>(present_ / 8, 1);
  if (holding >= kMostTasksNamed) return false;
  if (holding <= few) return true;
  std::set<const MachineView*> machines;
  for (const TaskIndex task : report.holding_tasks()) {
    const MachineView* machine =
        task < tasks_.size() ? cluster_.MachineOf(Slot::Worker(task)) : nullptr;
    if (machine == nullptr || machine->report.whole_cluster()) return false;
    machines.insert(machine);
  }
  return machines.size() == 1 && 2 * holding <= tasks_.size();
}

void PaceSurvey::SampleTasks(Duration elapsed) {
  std::set<TaskIndex> holding;
  for (ShardId id = 0; id < shards_.size(); ++id) {
    const pb::ReplicaReport* report = cluster_.PrimaryReport(id);
    // A shard that is slow to commit may already have the steps that its readers wait for.
    if (report == nullptr || !cluster_.shards[id].calm_since) continue;
    // A silent primary's last report does not say whom reads wait for now.
    if (!cluster_.Responsive(cluster_.servers[cluster_.config(id).primary().server()])) continue;
    if (!FewHoldReads(*report)) continue;
    holding.insert(report->holding_tasks().begin(), report->holding_tasks().end());
  }
  for (const TaskIndex task : holding) {
    if (task < tasks_.size()) tasks_[task].held_seconds += Seconds(elapsed);
  }
  double waiting = 0;
  training_ = 0;
  for (TaskIndex id = 0; id < tasks_.size(); ++id) {
    const WorkerView& worker = cluster_.workers[id];
    if (!worker.report.joined() || cluster_.task(id).done()) {
      tasks_[id] = {};
      continue;
    }
    tasks_[id].waiting.Observe(worker.last_heard, Seconds(Millis(worker.report.waited_ms())));
    tasks_[id].steps.Observe(worker.last_heard, static_cast<double>(worker.report.saved_steps()));
    // One that has read all that it was granted waits for the master.
    if (!cluster_.task(id).last() && worker.report.reading_split() >= worker.report.known_splits())
      tasks_[id].holding = {};
    tasks_[id].holding.Observe(sampled_, tasks_[id].held_seconds);
    waiting += tasks_[id].waiting.value();
    ++training_;
  }
  workers_waiting_ = waiting / std::max(training_, 1);
}

// Commits that have stopped altogether are for Progress to judge.
bool PaceSurvey::HasStopped(ServerId server) const {
  return std::ranges::any_of(cluster_.map.ShardsOf(server), [&](ShardId shard) {
    const pb::ReplicaReport* report = cluster_.PrimaryReport(shard);
    return report != nullptr && Millis(report->commit_wait_ms()) >= kStallLimit * 4 / 5;
  });
}

// Above 1 for a server whose shard is hot, or that leads more than one.
std::vector<double> PaceSurvey::Work(RecentShare ShardWaits::*measure) const {
  std::vector<double> shards;
  std::vector<double> servers(cluster_.servers.size());
  for (ShardId id = 0; id < shards_.size(); ++id) {
    shards.push_back((shards_[id].*measure).value());
    servers[cluster_.config(id).primary().server()] += shards.back();
  }
  const double usual = Median(shards);
  for (double& work : servers) work = usual > 0 ? std::max(1.0, work / usual) : 1;
  return servers;
}

// The server on a slow machine whose shard this one leads, besides its own.
std::optional<ServerId> PaceSurvey::StandsInFor(ServerId server) const {
  if (cluster_.map.spread()) return std::nullopt;
  for (const ShardId shard : cluster_.map.ShardsOf(server)) {
    const ServerId owner = cluster_.map.PreferredPrimary(shard);
    const MachineView* machine = cluster_.MachineOf(Slot::Server(owner));
    if (owner != server && cluster_.config(shard).primary().server() == server &&
        machine != nullptr && FoundSlow(cluster_, *machine)) {
      return owner;
    }
  }
  return std::nullopt;
}

// A slow primary makes its backups look busy too, so each server counts with its middle shard.
std::vector<double> PaceSurvey::LoadsBeside(ServerId laggard) const {
  std::vector<std::vector<double>> busy(cluster_.servers.size());
  for (ShardId id = 0; id < shards_.size(); ++id) {
    if (shards_[id].busy.empty()) continue;
    auto share = shards_[id].busy.begin();
    for (const ServerId server : cluster_.map.ServersOf(id))
      busy[server].push_back((share++)->value());
  }
  std::vector<double> loads;
  loads.reserve(busy.size());
  for (const auto& shares : busy) loads.push_back(shares.empty() ? 0 : Median(shares));
  const double own = loads[laggard];
  for (double& load : loads) load = load < own ? load / own : 1;
  return loads;
}

// A slow disk, link or processor delays the commits of all of a server's shards. The last
// two also delay its replies as a primary.
std::optional<Laggard> PaceSurvey::FindServer() const {
  std::vector<std::array<double, 2>> longest(cluster_.servers.size());  // Two of its shards' waits.
  std::vector<double> replies(cluster_.servers.size());
  for (ShardId id = 0; id < shards_.size(); ++id) {
    const ShardWaits& waits = shards_[id];
    if (!waits.workers.measured()) continue;
    replies[cluster_.config(id).primary().server()] += waits.workers.value();
    auto share = waits.commits.begin();
    for (const ServerId server : cluster_.map.ServersOf(id)) {
      double& lesser = *std::ranges::min_element(longest[server]);
      lesser = std::max(lesser, (share++)->value());
    }
  }
  // One of its several shards may only have an unlucky connection.
  const double compared = std::min(cluster_.map.replicas_per_server(), 2U);
  std::vector<double> commits;
  commits.reserve(longest.size());
  for (const auto& [a, b] : longest) commits.push_back((a + b) / compared);
  const auto slow_replies = Outlier(replies, shards_.size());
  const auto slow_commits = Outlier(commits, commits.size());
  if (!slow_commits && !slow_replies) return std::nullopt;
  const ServerId server = slow_commits ? *slow_commits : *slow_replies;
  const double share = std::min(1.0, (slow_commits ? commits : replies)[server]);
  std::vector<double> work = Work(&ShardWaits::keys);
  const bool hot = work[server] > kFarMoreWork;
  std::ranges::transform(work, Work(&ShardWaits::bytes), work.begin(), std::ranges::max);
  const std::string evidence = absl::StrFormat(
      "%s wait for it alone %.0f%% of the time%s", slow_commits ? "commits" : "workers",
      100 * share, work[server] > kMoreWork ? ", and it has more work than its peers" : "");
  std::vector<double> loads = LoadsBeside(server);
  // Replies do not queue behind each other as commits do, so their share is time that is lost.
  for (ServerId other = 0; other < loads.size() && !slow_commits; ++other) {
    if (other != server) loads[other] = std::min(loads[other], 1 - share);
  }
  if (const auto owner = StandsInFor(server)) {
    loads[*owner] = std::exchange(loads[server], 1 / kTwoLeads);
    const std::string detail =
        absl::StrFormat("server %d leads its shard too, and %s", server.value(), evidence);
    return Laggard{{Slot::Server(*owner), detail},
                   share,
                   !HasStopped(server),
                   false,
                   std::move(loads),
                   std::move(work)};
  }
  return Laggard{{Slot::Server(server), evidence},
                 share,
                 !hot && !HasStopped(server),
                 Outlier(replies, shards_.size(), kSlowPrimaryShare) == server.value(),
                 std::move(loads),
                 std::move(work)};
}

bool PaceSurvey::IsAtWork(TaskIndex task) const {
  return tasks_[task].holding.measured() && tasks_[task].waiting.value() < workers_waiting_ / 2;
}

// The task, and those on its machine that wait as little.
std::vector<TaskIndex> PaceSurvey::AtWorkBeside(TaskIndex task) const {
  std::vector<TaskIndex> group{task};
  const MachineView* machine = cluster_.MachineOf(Slot::Worker(task));
  if (machine == nullptr || machine->report.whole_cluster()) return group;
  for (TaskIndex id = 0; id < tasks_.size(); ++id) {
    if (id != task && IsAtWork(id) && cluster_.MachineOf(Slot::Worker(id)) == machine)
      group.push_back(id);
  }
  if (std::cmp_greater(2 * group.size(), training_)) group.resize(1);
  return group;
}

std::optional<Laggard> PaceSurvey::FindWorker() const {
  std::vector<double> holding(tasks_.size());
  for (TaskIndex id = 0; id < tasks_.size(); ++id) {
    if (IsAtWork(id)) holding[id] = tasks_[id].holding.value();
  }
  const auto last = static_cast<uint32_t>(std::ranges::max_element(holding) - holding.begin());
  std::vector<TaskIndex> group = AtWorkBeside(last);
  // Neighbours are last by turns. They are one laggard, which keeps the name that it has.
  const double held = holding[last];
  if (laggard_ && !laggard_->who.slot.is_server()) {
    const auto named = std::ranges::find(group, TaskIndex(laggard_->who.slot.id));
    if (named != group.end()) std::iter_swap(group.begin(), named);
  }
  const TaskIndex task = group[0];
  double waiting = workers_waiting_ * training_;
  double steps = 0;
  for (const TaskWaits& each : tasks_) steps += each.steps.value();
  for (const TaskIndex id : group) {
    // One that has stopped altogether is for Progress to judge.
    if (Millis(cluster_.workers[id].report.unaided_ms()) > kStallLimit / 2) return {};
    holding[id] = id == task ? held : 0;
    waiting -= tasks_[id].waiting.value();
    steps -= tasks_[id].steps.value();
  }
  if (Outlier(holding, present_ - group.size() + 1) != task.value()) return {};
  const auto others = static_cast<double>(std::max(training_ - static_cast<int>(group.size()), 1));
  const double share = std::min(1.0, waiting / others);
  // One that is as fast as the others, but a whole staleness behind, also keeps them waiting a
  // little.
  if (share < kLaggingWorkerShare) return std::nullopt;
  // Nor is one slow that is catching up with them.
  const auto catches_up = [&](TaskIndex id) {
    return tasks_[id].steps.value() > kFarMoreWork * steps / others;
  };
  if (catches_up(task)) return std::nullopt;
  std::erase_if(group, [&](TaskIndex id) { return id == task || catches_up(id); });
  const std::string evidence = absl::StrFormat("the other tasks wait for %s %.0f%% of the time",
                                               group.empty() ? "it" : "its machine", 100 * share);
  return Laggard{.who = {Slot::Worker(task), evidence},
                 .share = std::min(share, held),
                 .slow_machine = true,
                 .neighbours = std::move(group)};
}

Duration PaceSurvey::Limit(Slot slot) const {
  const auto found = moves_.find({slot.role, slot.id});
  if (found == moves_.end()) return kSlowLimit;
  const Duration limit = kSlowLimit * (1 << std::min(2 * found->second.count, kMostDoublings));
  return lagging_since_ - found->second.last < kSlownessLasts + limit ? limit : kSlowLimit;
}

void PaceSurvey::NoteMove(Slot slot) {
  const bool again = Limit(slot) > kSlowLimit;
  Moves& moves = moves_[{slot.role, slot.id}];
  moves = {again ? moves.count + 1 : 1, cluster_.clock.now()};
  laggard_.reset();
}

bool PaceSurvey::Survey() {
  const Duration elapsed = cluster_.clock.Since(sampled_);
  if (elapsed < kSurveyInterval) return false;
  const Moment last_sample = std::exchange(sampled_, cluster_.clock.now());
  tasks_.resize(cluster_.workers.size());
  present_ = tasks_.size() - std::ranges::count_if(cluster_.draft.tasks(), HasLeft);
  // The processes' totals grew while the master's clock stood still.
  if (cluster_.clock.running_since() >= last_sample) {
    std::ranges::fill(shards_, ShardWaits{});
    std::ranges::fill(tasks_, TaskWaits{});
  }
  SampleShards(last_sample);
  SampleTasks(elapsed);
  std::optional<Laggard> next;
  if (cluster_.phase() == pb::JobStatus::RUNNING && workers_waiting_ >= kHeldBackShare) {
    next = FindWorker();
    if (!next) next = FindServer();
  }
  if (next) {
    next->workers_waiting = workers_waiting_;
    const Slot slot = next->who.slot;
    const AttemptNumber attempt = cluster_.attempt(slot).number();
    if (std::exchange(lagging_attempt_, attempt) != attempt || !laggard_ ||
        laggard_->who.slot != slot) {
      lagging_since_ = sampled_;
      lagged_seconds_ = 0;
    } else {
      const auto [mild, severe] = slot.is_server()
                                      ? std::pair(kLaggingShare, kSevereShare)
                                      : std::pair(kLaggingWorkerShare, kSevereWorkerShare);
      const double weight = std::clamp((next->share - mild) / (severe - mild), 0.0, 1.0);
      lagged_seconds_ += Seconds(elapsed) * (next->crippling() ? 1 : weight);
    }
    // More work explains mild lag. A repair gives its neighbours more, and a backlog afterwards.
    const auto settled = [&](const ServerView& server) {
      return server.whole_since && cluster_.clock.Since(*server.whole_since) >= kStallLimit;
    };
    const bool explained = next->has_more_work() || !std::ranges::all_of(cluster_.servers, settled);
    if (explained && !next->severe()) lagged_seconds_ = 0;
    next->lagged_seconds = lagged_seconds_;
    next->slow_machine &= lagged_seconds_ >= Seconds(Limit(slot));
  }
  laggard_ = std::move(next);
  return true;
}

}  // namespace nightjar
