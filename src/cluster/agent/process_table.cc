#include "cluster/agent/process_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace nightjar {
namespace {
constexpr int kStartsPerPass = 8;  // Keeps reports flowing while hundreds start.
// The master ends a stopped server within a second, unless its shard could not recover without it.
// One that is still here after this long keeps the job waiting, for a signal that may never come.
constexpr Duration kLongestStop = 10s;
}  // namespace

void ProcessTable::Launch(const pb::Launch& launch) {
  const ProcessKey id = KeyOf(launch.process());
  if (closed_ || !known_.insert(id).second) return;
  *listed_[id].mutable_process() = launch.process();
  queue_.push_back(launch);
}

void ProcessTable::Stop(const pb::ProcessId& process) {
  const ProcessKey id = KeyOf(process);
  known_.insert(id);
  std::erase_if(queue_, [&](const pb::Launch& launch) { return KeyOf(launch.process()) == id; });
  const auto listed = listed_.extract(id);
  if (!listed || listed.mapped().state() == pb::ProcessReport::EXITED) return;
  if (listed.mapped().pid() != 0) launcher_.Kill(listed.mapped().pid());
}

void ProcessTable::Discard(uint32_t server) {
  const auto uses_it = [server](const pb::ProcessId& process) {
    return process.role() == pb::ProcessId::SERVER && process.id() == server;
  };
  if (std::ranges::none_of(queue_, uses_it, &pb::Launch::process) &&
      std::ranges::none_of(living_, [&](const auto& each) { return uses_it(each.second); })) {
    launcher_.RemoveServer(server);
  }
}

bool ProcessTable::StartSome(Time now) {
  int started = 0;
  for (auto next = queue_.begin(); next != queue_.end();) {
    const bool is_worker = next->process().role() == pb::ProcessId::WORKER;
    if ((is_worker && launcher_.AwaitsCode()) || !ClearFolder(next->process())) {
      ++next;
      continue;
    }
    if (started++ == kStartsPerPass) return true;
    Start(now, *next);
    next = queue_.erase(next);
  }
  return false;
}

// Two attempts of a server share a folder, so the earlier one must be gone before the next starts.
// Returns whether the folder is free.
bool ProcessTable::ClearFolder(const pb::ProcessId& process) {
  if (process.role() != pb::ProcessId::SERVER) return true;
  bool is_free = true;
  for (const auto& [pid, other] : living_) {
    if (other.role() != process.role() || other.id() != process.id()) continue;
    if (other.attempt() < process.attempt()) launcher_.Kill(pid);
    is_free = false;
  }
  return is_free;
}

void ProcessTable::Start(Time now, const pb::Launch& launch) {
  pb::ProcessReport& report = listed_[KeyOf(launch.process())];
  has_news_ = true;
  const absl::StatusOr<pb::ProcessReport> started = launcher_.Start(launch, listed_.size() - 1);
  if (started.ok()) {
    report.MergeFrom(*started);
    living_[report.pid()] = launch.process();
    carrier_.Add(now, launch.process(), launcher_.LinkTo(report.pid()));
    return;
  }
  report.set_state(pb::ProcessReport::EXITED);
  report.set_exit_code(1);
  report.set_last_words(std::string(started.status().message()));
}

void ProcessTable::OnProcess(Time now, const pb::ProcessReport& change) {
  const auto living = living_.find(change.pid());
  if (living == living_.end()) return;
  if (const auto listed = listed_.find(KeyOf(living->second)); listed != listed_.end()) {
    listed->second.MergeFrom(change);
    listed->second.set_state(change.state());  // A merge skips RUNNING, which is zero.
    has_news_ = true;
  }
  if (change.state() != pb::ProcessReport::STOPPED) {
    continue_at_.erase(change.pid());
  } else if (living->second.role() == pb::ProcessId::SERVER) {
    continue_at_.try_emplace(change.pid(), now + kLongestStop);
  }
  if (change.state() == pb::ProcessReport::EXITED) living_.erase(living);
}

Time ProcessTable::ContinueServers(Time now) {
  Time next = Time::max();
  for (auto& [pid, due] : continue_at_) {
    if (now >= due) {
      spdlog::warn("continuing server {}, which was stopped", living_.at(pid).id());
      launcher_.Continue(pid);
      due = now + kLongestStop;
    }
    next = std::min(next, due);
  }
  return next;
}

void ProcessTable::Close() {
  closed_ = true;
  queue_.clear();
}

void ProcessTable::KillAll(pb::ProcessId::Role role) {
  for (const auto& [pid, process] : living_) {
    if (process.role() == role) launcher_.Kill(pid);
  }
}

void ProcessTable::FillReport(pb::AgentReport& report) {
  has_news_ = false;
  for (const auto& [id, process] : listed_) *report.add_processes() = process;
}

}  // namespace nightjar
