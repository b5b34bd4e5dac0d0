#include "master/attempts.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "master/membership.h"
#include "master/placement.h"
#include "master/recovery.h"

namespace nightjar {
namespace {

constexpr uint32_t kCrashLimit = 4;
constexpr uint32_t kRunningServerCrashLimit = 7;  // With delays between them: 15 s in all.
constexpr Duration kServerProvesItself = 3s;
constexpr Duration kLastCopyLimit = 10s;
constexpr Duration kFailingDiskLimit = 300s;
constexpr Duration kSpreadEvery = 1s;
constexpr Duration kGatherFor = 1s;
constexpr Duration kGatherPerProcess = 5ms;
constexpr Duration kLongestGather = 8s;
constexpr int kTimelineLength = 200;
constexpr size_t kDetailLength = 160;

bool IsOwnFault(const Verdict& verdict) {
  return verdict.cause == pb::Replacement::CRASHED || verdict.cause == pb::Replacement::DISK_FAILED;
}

bool BlamesMachine(const Verdict& verdict) {
  return verdict.cause == pb::Replacement::DISK_FAILED ||
         verdict.cause == pb::Replacement::UNREACHABLE ||
         verdict.cause == pb::Replacement::SILENT || verdict.cause == pb::Replacement::NOT_STARTED;
}

// Cuts between characters, since a protobuf string must be valid UTF-8.
std::string Shorten(const std::string& text) {
  size_t end = std::min(text.size(), kDetailLength);
  while (end > 0 && (static_cast<unsigned char>(text[end]) & 0xc0) == 0x80) --end;
  return text.substr(0, end);
}

std::optional<Verdict> FailedCopy(const ServerView& server) {
  for (const pb::CopyReport& copy : server.report.copies()) {
    if (copy.state() != pb::CopyReport::FAILED) continue;
    return Verdict{pb::Replacement::DISK_FAILED,
                   absl::StrCat("its copy of shard ", copy.shard(), " failed: ", copy.error())};
  }
  return std::nullopt;
}

bool InSyncEverywhere(const Cluster& cluster, ServerId server) {
  return std::ranges::all_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    const Members& in_sync = cluster.config(shard).in_sync();
    return in_sync.size() >= 2 && Contains(in_sync, cluster.Newest(server));
  });
}

// A job that has trained waits for a disk to be freed, as it would for an absent one.
bool ShardsCanSpare(const Cluster& cluster, ServerId server) {
  return std::ranges::all_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
    const Members& in_sync = cluster.config(shard).in_sync();
    return in_sync.size() - (Contains(in_sync, cluster.Newest(server)) ? 1 : 0) >= 2 ||
           (cluster.draft.opened() &&
            cluster.clock.Since(cluster.shards[shard].last_commit) < kFailingDiskLimit);
  });
}

bool APeerCanBePlaced(const Cluster& cluster, ServerId server) {
  return std::ranges::any_of(cluster.map.PeersOf(server), [&](ServerId peer) {
    const Slot slot = Slot::Server(peer);
    return !cluster.attempt(slot).has_machine() && ChooseMachine(cluster, slot);
  });
}

}  // namespace

void Attempts::Replace(size_t scorers_wanted) {
  liveness_.Survey();
  for (ServerId id = 0; id < cluster_.servers.size(); ++id) ReviewServer(id);
  if (!cluster_.StoreIsTrusted()) return;
  for (TaskIndex id = 0; id < cluster_.workers.size(); ++id) ReviewWorker(id);
  MendLinks();
  KeepScorers(scorers_wanted);
  SpreadLoad();
}

void Attempts::ReviewServer(ServerId id) {
  const Slot slot = Slot::Server(id);
  const MachineView* machine = cluster_.MachineOf(slot);
  if (machine == nullptr) return;
  ServerView& server = cluster_.servers[id];
  const ListeningClock& clock = cluster_.clock;
  if (!server.heard || !InSyncEverywhere(cluster_, id)) {
    server.whole_since.reset();
  } else if (!server.whole_since) {
    server.whole_since = clock.now();
  } else if (clock.Since(*server.whole_since) >= kServerProvesItself) {
    cluster_.attempt(slot).clear_crashes();
  }

  auto verdict = liveness_.Judge(slot);
  if (verdict && verdict->certain) return Supersede(slot, *verdict);
  const uint32_t others = CopiesWithout(cluster_, id);
  if (verdict) {
    // A shard's last copies are worth more silent than gone, unless another disk can stand in.
    const bool stand_in =
        clock.Since(server.last_heard) >= kLastCopyLimit && AnotherHolderIsBack(cluster_, id);
    if (others > 0 || stand_in || verdict->cause == pb::Replacement::STOPPED) {
      Supersede(slot, *verdict);
    }
    return;
  }
  if (others > 0 && (verdict = FailedCopy(server))) return Supersede(slot, *verdict);
  const auto disk = AwaitedDisk(cluster_, id);
  if (disk && &cluster_.machines[*disk] != machine &&
      (others > 0 || !APeerCanBePlaced(cluster_, id))) {
    Supersede(slot, {pb::Replacement::MOVED, "a shard needs its earlier disk"});
    return Assign(slot, *disk);  // Its leaving may take another shard down, which wants it back.
  }
  if (others == 0) return;
  if (BlocksAwaitedDisk(cluster_, id)) {
    return Supersede(slot,
                     {pb::Replacement::MOVED, "a peer needs its earlier disk on this machine"});
  }
  if (machine->report.draining() && others >= 2 && ChooseMachine(cluster_, slot)) {
    Supersede(slot, {pb::Replacement::MOVED, "its machine is draining"});
  }
}

void Attempts::ReviewWorker(TaskIndex id) {
  const Slot slot = Slot::Worker(id);
  const MachineView* machine = cluster_.MachineOf(slot);
  if (machine == nullptr) return;
  auto verdict = liveness_.Judge(slot);
  if (!verdict && machine->report.draining() &&
      (cluster_.task(id).done() || ChooseMachine(cluster_, slot))) {
    verdict = {pb::Replacement::MOVED, "its machine is draining"};
  }
  if (verdict) Supersede(slot, *verdict);
}

void Attempts::MendLinks() {
  // Replacing one server voids the evidence against the others.
  for (const auto& [slot, verdict] : links_.BlameAmongServers()) {
    if (CopiesWithout(cluster_, slot.id) > 0) return Supersede(slot, verdict);
  }
  for (const auto& [slot, verdict] : links_.BlameBetweenWorkersAndServers()) {
    if (!slot.is_server() || CopiesWithout(cluster_, slot.id) > 0) Supersede(slot, verdict);
  }
}

void Attempts::KeepScorers(size_t wanted) {
  const auto& tasks = cluster_.draft.tasks();
  auto running = static_cast<size_t>(std::count_if(
      tasks.begin(), tasks.end(), [](const auto& task) { return !task.attempt().vacant(); }));
  for (TaskIndex id = 0; id < cluster_.workers.size() && running < wanted; ++id) {
    if (!cluster_.task(id).attempt().vacant()) continue;
    Renumber(Slot::Worker(id));
    ++running;
  }
}

void Attempts::SpreadLoad() {
  if (gathering_ || cluster_.clock.Since(last_spread_) < kSpreadEvery ||
      cluster_.draft.summary().state() != pb::JobStatus::RUNNING) {
    return;
  }
  last_spread_ = cluster_.clock.now();
  size_t tries = 8 + cluster_.workers.size() / 16;
  bool servers_may_move = std::ranges::all_of(
      cluster_.servers, [](const ServerView& server) { return server.whole_since.has_value(); });
  // The most crowded go first, and workers before servers, which must be copied.
  std::vector<Slot> crowded;
  for (const Slot slot : cluster_.slots) {
    const MachineView* machine = cluster_.MachineOf(slot);
    if (machine != nullptr && machine->load() > machine->cores() &&
        cluster_.Responsive(cluster_.view(slot)) &&
        (slot.is_server() ? machine->workers == 0 : !cluster_.task(slot.id).done())) {
      crowded.push_back(slot);
    }
  }
  std::ranges::stable_sort(crowded, std::greater(), [&](Slot slot) {
    const MachineView& machine = *cluster_.MachineOf(slot);
    return std::pair(machine.servers.size(), 1.0 * machine.load() / machine.cores());
  });
  for (const Slot slot : crowded) {
    if (tries-- == 0) return;
    if (slot.is_server() && !(servers_may_move && CopiesWithout(cluster_, slot.id) >= 2)) {
      continue;
    }
    const auto target = ChooseRoomierMachine(cluster_, slot);
    if (!target) continue;
    Supersede(slot, {pb::Replacement::MOVED, "another machine has more room"});
    Assign(slot, *target);
    servers_may_move &= !slot.is_server();
  }
}

bool Attempts::SpendCrash(Slot slot, const Verdict& verdict) {
  pb::AttemptState& attempt = cluster_.attempt(slot);
  attempt.set_crashes(attempt.crashes() + 1);
  const bool started = cluster_.draft.summary().state() != pb::JobStatus::STARTING;
  if (attempt.crashes() < (slot.is_server() && started ? kRunningServerCrashLimit : kCrashLimit)) {
    return true;
  }
  // A bad disk costs the job one copy, and no more.
  if (verdict.cause == pb::Replacement::DISK_FAILED && ShardsCanSpare(cluster_, slot.id)) {
    return true;
  }
  cluster_.Fail(absl::StrCat(slot.Name(), " failed ", attempt.crashes(),
                             " times without progress, last on ", cluster_.HostOf(slot), ": ",
                             verdict.detail));
  return false;
}

void Attempts::Supersede(Slot slot, const Verdict& verdict) {
  if (!cluster_.attempt(slot).has_machine()) return;
  const bool finished = !slot.is_server() && cluster_.task(slot.id).done();
  if (IsOwnFault(verdict) && !SpendCrash(slot, verdict)) return;
  MachineView& machine = cluster_.machines[cluster_.attempt(slot).machine()];
  // A program that crashes twice in one place may do better in another.
  if (BlamesMachine(verdict) || (IsOwnFault(verdict) && cluster_.attempt(slot).crashes() >= 2)) {
    machine.trouble = cluster_.clock.now();
  }
  if (verdict.cause == pb::Replacement::DISK_FAILED) machine.disk_failed = cluster_.clock.now();
  if (verdict.cause == pb::Replacement::MACHINE_LOST) liveness_.NoteLostMachine();
  if (!finished) Record(slot, verdict);
  Release(slot);
  if (!finished) Renumber(slot);
}

void Attempts::Record(Slot slot, const Verdict& verdict) {
  pb::JobStatus& summary = cluster_.summary();
  summary.set_attempts_replaced(summary.attempts_replaced() + 1);
  summary.set_replaced_by_cause(verdict.cause, summary.replaced_by_cause(verdict.cause) + 1);
  if (summary.timeline_size() == kTimelineLength) summary.mutable_timeline()->DeleteSubrange(0, 1);
  pb::Replacement& entry = *summary.add_timeline();
  entry.set_seconds(cluster_.seconds);
  *entry.mutable_process() = slot.Process(cluster_.attempt(slot).number());
  entry.set_cause(verdict.cause);
  entry.set_detail(Shorten(verdict.detail));
  entry.set_host(cluster_.HostOf(slot));
}

void Attempts::Release(Slot slot) {
  pb::AttemptState& attempt = cluster_.attempt(slot);
  MachineView& machine = cluster_.machines[attempt.machine()];
  if (const ConnectionId connection = cluster_.view(slot).connection) {
    cluster_.superseded.push_back({slot, attempt.number(), connection});
  }
  machine.strays.push_back({slot, attempt.number()});
  if (slot.is_server()) {
    std::erase(machine.servers, slot.id);
    cluster_.servers[slot.id] = {};
    cluster_.servers[slot.id].former_machine = attempt.machine();
    cluster_.server(slot.id).clear_address();
  } else {
    --machine.workers;
    cluster_.workers[slot.id] = {};
  }
  cluster_.view(slot).last_heard = cluster_.clock.now();
  attempt.clear_machine();
  attempt.clear_pid();
  attempt.set_vacant(true);
  cluster_.store.SaveSoon();
}

void Attempts::Renumber(Slot slot) {
  pb::AttemptState& attempt = cluster_.attempt(slot);
  attempt.set_number(attempt.number() + 1);
  attempt.set_needs_fence(!slot.is_server());
  attempt.set_vacant(false);
  cluster_.store.SaveSoon();
}

void Attempts::Assign(Slot slot, MachineId id) {
  pb::AttemptState& attempt = cluster_.attempt(slot);
  MachineView& machine = cluster_.machines[id];
  attempt.set_machine(id);
  attempt.set_incarnation(machine.report.incarnation());
  if (MayLaunch(attempt)) attempt.set_shown(attempt.number());
  if (slot.is_server()) machine.servers.push_back(slot.id);
  if (!slot.is_server()) ++machine.workers;
  cluster_.view(slot).last_heard = cluster_.clock.now();
  cluster_.store.SaveSoon();
}

// Agents arrive one by one, and the first must not be given the whole job.
bool Attempts::StillGathering() {
  if (!gathering_) return false;
  size_t cores = 0;
  size_t worker_cores = 0;
  size_t machines = 0;
  Moment last_arrival{};
  for (const MachineView& machine : cluster_.machines) {
    if (!machine.heard) continue;
    if (machine.report.whole_cluster()) return gathering_ = false;
    ++machines;
    cores += machine.cores();
    if (machine.report.runs_workers()) worker_cores += machine.cores();
    last_arrival = std::max(last_arrival, machine.first_heard);
  }
  const Duration quiet = cluster_.clock.Since(last_arrival);
  const auto processes = static_cast<int>(cluster_.slots.size());
  const bool enough = cores >= cluster_.slots.size() && machines >= cluster_.servers.size() &&
                      worker_cores >= cluster_.workers.size();
  const Duration wait = std::min(kGatherFor + kGatherPerProcess * processes, kLongestGather);
  gathering_ = machines == 0 || quiet < (enough ? kTick : wait);
  return gathering_;
}

// A passing cause, such as a full disk, gets time to pass.
Duration Attempts::LaunchDelay(Slot slot) const {
  const uint32_t crashes = cluster_.attempt(slot).crashes();
  const bool starting = cluster_.draft.summary().state() == pb::JobStatus::STARTING;
  if (!slot.is_server() || crashes < (starting ? kCrashLimit : 3)) return {};
  return 1s * (1 << std::min(crashes - 3, 3U));
}

void Attempts::Place() {
  if (StillGathering()) return;
  bool servers_placed = true;
  for (const Slot slot : cluster_.slots) {
    const pb::AttemptState& attempt = cluster_.attempt(slot);
    if (attempt.has_machine() || attempt.vacant()) continue;
    // At the start, workers could use up the memory that a server is still to get.
    if (!slot.is_server() && !servers_placed && attempt.number() == 1 &&
        cluster_.draft.shards(0).holders().empty()) {
      return;
    }
    if (cluster_.clock.Since(cluster_.view(slot).last_heard) < LaunchDelay(slot)) continue;
    if (const auto machine = ChooseMachine(cluster_, slot)) {
      Assign(slot, *machine);
    } else if (slot.is_server()) {
      servers_placed &= attempt.number() > 1;
    } else {
      return;  // Workers are alike, so none of the others fits either.
    }
  }
}

}  // namespace nightjar
