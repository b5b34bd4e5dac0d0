#include "core/master/reporting/decision_log.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/master/judgement/placement.h"
#include "core/master/judgement/probation.h"
#include "core/master/judgement/replacement.h"

namespace nightjar {
namespace {

// Evidence may quote a process's last words.
template <typename... Parts>
void LogLine(const Parts&... parts) {
  std::string line = absl::StrCat(parts...);
  std::ranges::replace_if(line, absl::ascii_iscntrl, ' ');
  spdlog::info("{}", line);
}

std::string NameServers(const Members& members) {
  if (members.empty()) return "none";
  return absl::StrJoin(members, " ", [](std::string* text, const pb::Member& member) {
    absl::StrAppend(text, member.server());
  });
}

std::string WhyItLeft(const Cluster& cluster, ShardId shard, const pb::Member& member) {
  if (!cluster.IsCurrent(member)) return "was replaced";
  if (cluster.servers[member.server()].set_aside) return "is silent and has no other machine";
  if (!cluster.HasFailed(shard, member.server())) return "was taken out";
  const pb::ReplicaReport* replica = cluster.ReplicaOf(shard, member.server());
  return absl::StrCat("lost its replica (", replica != nullptr ? replica->error() : "", ")");
}

std::string WhyItLeads(const Cluster& cluster, const pb::ShardConfig& before,
                       const pb::ShardConfig& now) {
  const ServerId server = now.primary().server();
  if (!before.has_primary()) {
    const pb::ReplicaReport* replica = cluster.ReplicaOf(now.shard(), server);
    const uint64_t last = replica != nullptr ? replica->last().index() : 0;
    if (last == 0) return "starts its log";
    return absl::StrCat("recovers it with the longest log, of ", last, " entries");
  }
  if (!Contains(now.in_sync(), before.primary())) return "takes over";
  const MachineView* former = cluster.MachineOf(Slot::Server(before.primary().server()));
  if (former != nullptr && former->report.draining()) return "takes over from a draining machine";
  if ((former != nullptr && FoundSlow(cluster, *former)) ||
      IsOnProbation(cluster, before.primary().server()))
    return "takes over from a slow machine";
  if (cluster.servers[before.primary().server()].relieved >= cluster.shards[now.shard()].changed)
    return "takes over from a machine that loses time to its host";
  return "takes back its lead";
}

std::string ExplainChange(const Cluster& cluster, const pb::ShardConfig& before,
                          const pb::ShardConfig& now) {
  std::vector<std::string> changes;
  const auto note = [&](const pb::Member& member, const std::string& what) {
    changes.push_back(absl::StrCat("server ", member.server(), " ", what));
  };
  for (const Members* members : {&before.in_sync(), &before.joining()}) {
    for (const pb::Member& member : *members) {
      if (Contains(now.in_sync(), member) || Contains(now.joining(), member)) continue;
      note(member, WhyItLeft(cluster, now.shard(), member));
    }
  }
  for (const pb::Member& member : now.in_sync()) {
    if (before.has_primary() && Contains(before.joining(), member)) note(member, "caught up");
  }
  for (const pb::Member& member : now.joining()) {
    const bool on_probation = Contains(now.on_probation(), member);
    if (on_probation != Contains(before.on_probation(), member)) {
      const std::string& grounds = cluster.servers[member.server()].probation_grounds;
      note(member, on_probation ? "is put on probation, since " + grounds : "ends its probation");
    } else if (Contains(before.in_sync(), member)) {
      note(member, "held commits up, and must catch up");
    }
  }
  if (now.has_primary() && !(before.has_primary() && now.primary() == before.primary())) {
    note(now.primary(), WhyItLeads(cluster, before, now));
  }
  if (!changes.empty()) return absl::StrJoin(changes, ", ");
  if (before.on_hold() && !now.on_hold()) return "its replicas have reported, and may commit";
  return std::ranges::equal(before.joining(), now.joining())
             ? "commits waited too long for a joiner"
             : "its replicas are named";
}

const char* WhyUnplaced(const Cluster& cluster, Slot slot) {
  if (!CanPlace(cluster, slot)) return "no agent can take it";
  return LaunchDelay(cluster, slot) > Duration{} ? "it keeps crashing"
                                                 : "more agents may be coming";
}

}  // namespace

DecisionLog::DecisionLog(const Cluster& cluster)
    : cluster_(cluster),
      replaced_(cluster.draft.summary().attempts_replaced()),
      obstacles_(cluster.shards.size()) {
  for (const Slot slot : cluster.slots) attempts_.push_back(cluster.attempt(slot));
  for (const pb::TaskState& task : cluster.draft.tasks())
    tasks_.emplace_back(task.stage(), task.leaving());
  for (const pb::ShardState& shard : cluster.draft.shards()) configs_.push_back(shard.config());
}

void DecisionLog::Update() {
  LogReplacements();
  LogAttempts();
  LogTasks();
  for (ShardId shard = 0; shard < configs_.size(); ++shard) LogShard(shard);
  LogWaiting();
  LogPhase();
}

void DecisionLog::LogReplacements() {
  const pb::JobStatus& summary = cluster_.saved().summary();
  const auto added = static_cast<int>(summary.attempts_replaced() - replaced_);
  replaced_ = summary.attempts_replaced();
  for (int i = std::max(summary.timeline_size() - added, 0); i < summary.timeline_size(); ++i) {
    const pb::Replacement& entry = summary.timeline(i);
    LogLine("replaced ", Slot{entry.process().role(), entry.process().id()}.Name(), ", attempt ",
            entry.process().attempt(), ", on ", entry.host(), ": ",
            absl::AsciiStrToLower(pb::Replacement::Cause_Name(entry.cause())), ": ",
            entry.detail());
  }
}

void DecisionLog::LogAttempts() {
  attempts_.resize(cluster_.servers.size() + cluster_.saved().tasks_size());
  for (size_t i = 0; i < attempts_.size(); ++i) {
    const Slot slot = cluster_.slots[i];
    const pb::AttemptState& now = AttemptIn(cluster_.saved(), slot);
    pb::AttemptState& before = attempts_[i];
    const bool renumbered = now.number() != before.number();
    const bool placed = now.has_machine() && (renumbered || !before.has_machine());
    if (placed) {
      const pb::MachineState& host = cluster_.saved().machines(static_cast<int>(now.machine()));
      const MachineView& machine = cluster_.machines[now.machine()];
      LogLine("placed ", slot.Name(), ", attempt ", now.number(), ", on ", host.host(), " (agent ",
              host.name(), "; cores: ", machine.cores(), ", servers: ", machine.servers.size(),
              ", workers: ", machine.workers, ")");
    }
    if (before.needs_fence() && !now.needs_fence()) {
      LogLine("fenced ", slot.Name(), ": every shard refuses its attempts before ", now.number());
    }
    before = now;
  }
}

void DecisionLog::LogTasks() {
  tasks_.resize(cluster_.saved().tasks_size(), {pb::NUMBERED, false});
  for (TaskIndex id = 0; id < tasks_.size(); ++id) {
    const pb::TaskState& now = cluster_.saved_task(id);
    const auto [stage, leaving] = std::exchange(tasks_[id], {now.stage(), now.leaving()});
    if (stage != pb::JOINED && now.stage() == pb::JOINED) {
      LogLine("task ", id, " joined at clocks ", absl::StrJoin(now.clocks(), " "));
    }
    if (!leaving && now.leaving()) {
      LogLine("task ", id, " leaves: the job has no machine or no input for it");
    }
  }
}

void DecisionLog::LogShard(ShardId shard) {
  const pb::ShardConfig& now = cluster_.saved_config(shard);
  if (pb::ShardConfig& before = configs_[shard]; before.epoch() != now.epoch()) {
    LogLine("shard ", shard, ", epoch ", now.epoch(), ": ", ExplainChange(cluster_, before, now),
            " (primary: ", now.has_primary() ? absl::StrCat(now.primary().server()) : "none",
            ", in sync: ", NameServers(now.in_sync()), ", joining: ", NameServers(now.joining()),
            ")");
    before = now;
  }
  // A shard that has never had a primary is only starting.
  const bool down = !now.has_primary() && now.term() > 0;
  const std::string obstacle = down ? cluster_.shards[shard].recovery.obstacle : "";
  if (std::exchange(obstacles_[shard], obstacle) != obstacle && !obstacle.empty()) {
    LogLine("shard ", shard, " is down: ", obstacle);
  }
}

void DecisionLog::LogWaiting() {
  std::vector<Slot> unplaced;
  for (size_t i = 0; i < attempts_.size() && !cluster_.ending(); ++i) {
    if (!attempts_[i].has_machine() && !attempts_[i].vacant())
      unplaced.push_back(cluster_.slots[i]);
  }
  if (unplaced.empty()) return waiting_.clear();
  const std::string waiting =
      absl::StrCat(unplaced[0].Name(),
                   unplaced.size() > 1 ? absl::StrCat(" and ", unplaced.size() - 1, " more") : "",
                   ": ", WhyUnplaced(cluster_, unplaced[0]));
  if (std::exchange(waiting_, waiting) == waiting) return;
  const auto reports = [&](const MachineView& machine) { return cluster_.Responsive(machine); };
  LogLine("waiting to place ", waiting,
          " (agents reporting: ", std::ranges::count_if(cluster_.machines, reports), ")");
}

void DecisionLog::LogPhase() {
  const pb::JobStatus& summary = cluster_.saved().summary();
  if (std::exchange(phase_, summary.state()) == summary.state()) return;
  LogLine("job ", cluster_.job.id(), ": ",
          absl::AsciiStrToLower(pb::JobStatus::State_Name(summary.state())),
          summary.explanation().empty() ? "" : ": ", summary.explanation());
}

}  // namespace nightjar
