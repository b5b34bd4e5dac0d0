#include "cli/submit/offer.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <iostream>
#include <map>
#include <thread>

#include "cli/submit/other_releases.h"
#include "cli/submit/queue_place.h"
#include "cli/submit/roster.h"
#include "cluster/records/earlier_jobs.h"
#include "core/master/sizing.h"
#include "core/protocol/shard_map.h"
#include "core/protocol/worker_range.h"
#include "io/os/files.h"
#include "io/os/loopback.h"
#include "io/os/machine.h"
#include "io/os/open_file_limit.h"
#include "job/shape.h"
#include "learn/models/model_kind.h"
#include "registry/model_io/manifest.h"

namespace nightjar {
namespace {

constexpr Duration kAgentPatience = 20s;
// Whoever names a number knows that they are on their way, perhaps through a scheduler's queue.
constexpr Duration kCountedAgentPatience = 10min;

// Each run of `replicas` servers in the ring holds a shard, so no two of them may share a machine.
uint32_t ServerMachinesNeeded(const JobOptions& job) {
  if (!job.servers) return std::max(job.replicas.value_or(2), 2U);
  const uint32_t servers = *job.servers;
  if (job.replicas == 2U) return 2;  // They are spread.
  const uint32_t most_on_one = servers / std::min(job.replicas.value_or(3), servers);
  return std::max((servers + most_on_one - 1) / most_on_one, 2U);
}

// Empty if nothing is lacking.
std::string Lacking(const Roster& roster, const JobRequest& request) {
  const std::vector<pb::AgentRecord>& agents = roster.ours;
  uint32_t masters = 0, servers = 0, workers = 0;
  for (const pb::AgentRecord& agent : agents) {
    masters += agent.runs_master();
    servers += agent.machine().runs_servers();
    workers += agent.machine().runs_workers();
  }
  if (!roster.unreachable.empty()) return roster.unreachable;
  if (agents.empty()) return "no agent has registered, or none that may run the master";
  if (agents.size() < request.agents) {
    return absl::StrCat("only ", agents.size(), " of ", request.agents, " agents have registered");
  }
  if (masters == 0) return "no agent may run the master";
  if (const uint32_t needed = ServerMachinesNeeded(request.job); servers < needed) {
    return absl::StrCat("to keep a shard's copies apart, these --servers and --replicas need ",
                        needed, " agents that may run servers, not ", servers);
  }
  if (workers > 0) return "";
  if (request.code_archive) return "no agent that may run workers was started with --allow-code";
  return HasCustomWorker(request.job.model)
             ? "no agent that may run workers was started with `-- PROGRAM`"
             : "no agent may run workers";
}

// Waiting would not help, unless --agents says that more are on their way.
absl::Status CheckSomeAllowCode(const std::vector<pb::AgentRecord>& agents,
                                const JobRequest& request) {
  const auto runs_it = [](const pb::AgentRecord& agent) {
    return agent.allows_code() && agent.machine().runs_workers();
  };
  if (!request.code_archive || agents.size() < std::max(request.agents, 1U) ||
      std::ranges::any_of(agents, runs_it)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrCat("the job brings its code, and of the cluster's ", agents.size(),
                   " agents none that may run workers was started with --allow-code"));
}

// An agent that reaches the store by loopback listens only there, unless it is given --host.
bool ListensOnLoopback(const pb::AgentRecord& agent) { return IsLoopback(agent.machine().host()); }

std::string LoopbackAdvice(const std::string& who) {
  return absl::StrCat(who,
                      " listens on loopback, where other machines cannot reach it. If the "
                      "cluster has other machines, start it with --host and its machine's address");
}

// Agents that cannot reach the delegates are on no list, so this may be why they seem to be
// missing.
std::string AdviceOnMissingAgents(const Roster& roster, const JobRequest& request) {
  const std::string start =
      absl::StrCat("Run `nightjar agent --store ", request.store, " --state DIR` on each machine");
  return roster.on_loopback.empty()
             ? start
             : absl::StrCat(start, ". ", LoopbackAdvice("Agent " + roster.on_loopback));
}

void WarnIfSomeAreOnLoopback(const std::vector<pb::AgentRecord>& agents) {
  const auto found = std::ranges::find_if(agents, ListensOnLoopback);
  if (found == agents.end() || std::ranges::all_of(agents, ListensOnLoopback)) return;
  if (!found->runs_master() && !found->machine().runs_servers()) return;
  std::cerr << LoopbackAdvice("Agent " + found->machine().name()) << ".\n";
}

absl::Status WrongSecret(const JobRequest& request) {
  return absl::UnauthenticatedError(absl::StrCat("the agents of ", request.store,
                                                 " have another secret than the one in ",
                                                 SharedSecretFile(request.secret_file).string()));
}

// For a cluster that has too few agents of this release.
absl::Status RefuseOtherReleases(const JobStore& store) {
  NJ_ASSIGN_OR_RETURN(const std::string others, NameAgentsOfOtherReleases(store));
  if (others.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(others + ". Install the same release on every machine");
}

// A machine may hold only one of a shard's replicas, however large it is.
uint64_t ServersThatFit(const pb::JobSpec& job, const pb::AgentReport& machine, bool with_disk) {
  if (!machine.runs_servers()) return 0;
  const Needs needs(ShapeOf(job));
  return std::min<uint64_t>(
      with_disk ? needs.ServersOn(machine)
                : machine.memory_bytes() / std::max<uint64_t>(needs.server_memory, 1),
      machine.whole_cluster() ? ShardMap(job).servers() : MostServersOnAMachine(ShapeOf(job)));
}

// Too few machines are not for this to explain.
absl::Status CheckPorts(const pb::JobSpec& job, const Offer& offer) {
  uint64_t usable = 0;
  bool is_limited = false;
  for (const pb::AgentReport& machine : offer) {
    if (!machine.runs_servers()) continue;
    usable += std::min<uint64_t>(PortsForServers(machine), MostServersOnAMachine(ShapeOf(job)));
    is_limited |= PortsForServers(machine) < MostServersOnAMachine(ShapeOf(job));
  }
  if (!is_limited || usable >= ShardMap(job).servers()) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrCat(
      "the job has ", ShardMap(job).servers(), " servers, and the agents have ports for ", usable,
      ". Widen their --ports, or lower --servers"));
}

// However small the model is, a ring of five servers needs five machines.
absl::Status CheckMachines(const pb::JobSpec& job, const Offer& offer) {
  if (std::ranges::any_of(offer, &pb::AgentReport::whole_cluster)) return absl::OkStatus();
  const uint64_t machines = std::ranges::count_if(offer, &pb::AgentReport::runs_servers);
  const uint64_t servers = ShardMap(job).servers(), on_each = MostServersOnAMachine(ShapeOf(job));
  if (machines * on_each >= servers) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "no machine may hold two copies of a shard, so %d servers need %d machines. The cluster has "
      "%d that run servers, with room for %d. Change --servers, or use more machines",
      servers, (servers + on_each - 1) / on_each, machines, machines * on_each));
}

absl::Status CheckRoom(const pb::JobSpec& job, const Offer& offer, bool with_disk) {
  uint64_t room = 0, servers_that_fit = 0;
  for (const pb::AgentReport& machine : offer) {
    if (machine.runs_servers()) room += with_disk ? machine.disk_bytes() : machine.memory_bytes();
    servers_that_fit += ServersThatFit(job, machine, with_disk);
  }
  if (servers_that_fit >= ShardMap(job).servers()) return absl::OkStatus();
  const uint64_t per_server =
      with_disk ? Needs(ShapeOf(job)).server_disk : Needs(ShapeOf(job)).server_memory;
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the model is too large: with %d copies, each of %d servers needs %.1f GB of %s, and %s "
      "%.1f GB, with room for %d. %s, or use more machines",
      job.replicas(), ShardMap(job).servers(), static_cast<double>(per_server) / 1e9,
      with_disk ? "disk" : "memory",
      offer.size() == 1 ? "this machine has" : "the machines together have",
      static_cast<double>(room) / 1e9, servers_that_fit,
      job.model() == pb::JobSpec::DEEP ? "Lower --width, raise --min-count"
                                       : "Lower --weights or --rank"));
}

// The master packs the servers in the same way if it must.
uint64_t WorkersThatFit(const pb::JobSpec& job, const Offer& offer) {
  std::vector<MachineRoom> machines;
  for (const pb::AgentReport& machine : offer) {
    machines.push_back({ServersThatFit(job, machine, /*with_disk=*/true),
                        machine.runs_workers() ? machine.memory_bytes() : 0});
  }
  return PackForMostWorkers(ShapeOf(job), machines).workers;
}

absl::Status CheckRoomForWorkers(const pb::JobSpec& job, const Offer& offer) {
  if (std::ranges::any_of(offer, &pb::AgentReport::whole_cluster)) return absl::OkStatus();
  const uint64_t workers = WorkersThatFit(job, offer);
  if (workers >= LeastWorkers(job)) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the job is too large: beside the servers, the machines have memory for %d of %d workers. "
      "Lower --workers or %s, or use more machines",
      workers, LeastWorkers(job),
      job.span_steps() > 1               ? "--span-steps"
      : job.model() == pb::JobSpec::DEEP ? "--step-rows"
                                         : "--weights"));
}

}  // namespace

pb::AgentReport OfferOfLocalCluster(const StateFolder& folder) {
  pb::AgentReport machine = DescribeMachine(folder.root());
  machine.set_whole_cluster(true);
  machine.set_runs_servers(true);
  for (const auto& [job, bytes] : folder.ReplicaBytes()) {
    (*machine.mutable_replica_bytes())[job] = bytes;
  }
  return machine;
}

absl::StatusOr<Offer> AwaitAgents(const JobStore& store, const JobRequest& request,
                                  const std::function<absl::Status()>& still_wanted) {
  const Time start = Time::clock::now();
  const Duration patience = request.agents == 0 ? kAgentPatience : kCountedAgentPatience;
  std::string said;
  for (size_t seen = 0;;) {
    NJ_ASSIGN_OR_RETURN(Roster live, ReadRoster(store));
    if (live.ours.empty() && live.strangers > 0) return WrongSecret(request);
    if (live.ours.empty()) NJ_RETURN_IF_ERROR(RefuseOtherReleases(store));
    std::vector<pb::AgentRecord>& agents = live.ours;
    NJ_RETURN_IF_ERROR(CheckSomeAllowCode(agents, request));
    std::erase_if(agents, [](const pb::AgentRecord& agent) { return agent.machine().draining(); });
    Offer offer;
    for (pb::AgentRecord& agent : agents) {
      if (HasCustomWorker(request.job.model) &&
          !RunsCustomWorker(agent, request.code_archive != nullptr)) {
        agent.mutable_machine()->set_runs_workers(false);
      }
      offer.push_back(agent.machine());
    }
    const std::string lacking = Lacking(live, request);
    // Once it has had to wait, it also waits until no more are arriving.
    if (lacking.empty() && (said.empty() || agents.size() <= seen)) {
      WarnIfSomeAreOnLoopback(agents);
      // A record that cannot be read is the caller's to deal with.
      if (const auto current = store.ReadCurrent(); current.ok()) {
        AddSpentDisk(current->record, request, offer);
      }
      return offer;
    }
    if (!lacking.empty() && Time::clock::now() - start > patience) {
      if (live.strangers > 0) return WrongSecret(request);
      NJ_RETURN_IF_ERROR(RefuseOtherReleases(store));
      NJ_RETURN_IF_ERROR(store.CheckHasRoom());
      return absl::FailedPreconditionError(
          absl::StrCat(lacking, ". ", AdviceOnMissingAgents(live, request)));
    }
    if (!lacking.empty() && std::exchange(said, lacking) != lacking) {
      std::cerr << "Waiting for agents: " << lacking << ".\n";
    }
    NJ_RETURN_IF_ERROR(still_wanted());
    seen = agents.size();
    std::this_thread::sleep_for(500ms);
  }
}

absl::Status CheckMaySubmit(const JobStore& store, const JobRequest& request) {
  const auto current = store.ReadCurrent();
  if (current.ok() && current->exists()) return CheckEarlierReleaseHasLeft(store, current->record);
  if (!absl::IsUnauthenticated(current.status())) NJ_RETURN_IF_ERROR(current.status());
  // An agent with --adopt-unsigned signs an earlier release's job before it registers.
  if (!current.ok()) {
    NJ_RETURN_IF_ERROR(
        AwaitAgents(store, request, [&] { return CheckDeadline(request); }).status());
  }
  NJ_ASSIGN_OR_RETURN(const Roster live, ReadRoster(store));
  if (live.strangers > 0 && live.strangers >= live.ours.size()) return WrongSecret(request);
  return store.DiscardCurrent(/*even_unfinished=*/request.fresh);
}

absl::Status CheckCodeIsAllowed(const JobStore& store, const JobRequest& request) {
  if (!request.code_archive) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const Roster live, ReadRoster(store));
  return CheckSomeAllowCode(live.ours, request);
}

void GiveNotice(const JobStore& store, const JobOptions& options) {
  constexpr uint64_t kLeastBytes = 64 << 20;
  constexpr uint64_t kWeightBytes = 8;
  pb::ModelIndex index;
  if (!options.weights || !options.servers) {
    const auto model = ReadManifest(options.init.empty() ? options.out : options.init);
    if (model.ok()) index = model->index;
  }
  const pb::JobSpec& last = index.job();
  uint64_t last_weights = 0;
  for (const pb::MatrixSpec& matrix : last.matrices()) last_weights += matrix.rows();
  uint64_t table_bytes = options.weights.value_or(last_weights) * kWeightBytes;
  // A warm start fills its embedding tables at once, and they take at least their files' size.
  for (const pb::ModelPart& part : index.parts()) {
    if (options.init.empty() || !part.has_layout()) continue;
    table_bytes += part.bytes() - part.layout().head_bytes();
    table_bytes += part.state_bytes() - part.state_layout().head_bytes();
    table_bytes += part.spared_bytes() + part.spared_state_bytes();
  }
  if (table_bytes < kLeastBytes) return;
  Offer offer;
  for (const pb::AgentRecord& agent : ReadRoster(store).value_or(Roster()).ours) {
    offer.push_back(agent.machine());
  }
  const Capacity capacity = CapacityOf(offer);
  // A large job takes about a server for every four cores.
  const uint32_t likely =
      std::min(std::max(capacity.worker_cores / 4, 3U), capacity.server_machines);
  const uint32_t servers = options.servers.value_or(last.servers() > 0 ? last.servers() : likely);
  if (servers == 0) return;
  const uint64_t bytes = table_bytes / servers * std::min(options.replicas.value_or(3), servers);
  const auto apart = std::ranges::count_if(offer, [](const pb::AgentReport& machine) {
    return machine.runs_servers() && !machine.runs_workers();
  });
  const bool beside_workers = apart < servers && capacity.server_machines <= 4 * servers;
  pb::Notice notice;
  notice.set_unix_ms(UnixMillis());
  notice.set_server_bytes(bytes);
  notice.set_beside_workers(beside_workers);
  if (bytes >= kLeastBytes) ReadRoster(store, &notice).IgnoreError();
}

void AddSpentDisk(const pb::CurrentJob& current, const JobRequest& request, Offer& offer) {
  pb::CurrentJob next;
  next.set_out(request.job.out);
  next = Succeed(current, next);
  for (pb::AgentReport& machine : offer) {
    for (const auto& [job, bytes] : machine.replica_bytes()) {
      if (FindJobRecord(current, job) == nullptr) continue;
      const pb::CurrentJob* kept = FindJobRecord(next, job);
      // A local cluster keeps no earlier job.
      if (machine.whole_cluster() || kept == nullptr || !NeedsReplicas(*kept)) {
        machine.set_disk_bytes(machine.disk_bytes() + bytes);
      }
    }
  }
}

Capacity CapacityOf(const Offer& offer) {
  Capacity capacity{.cores = 0};
  for (const pb::AgentReport& machine : offer) {
    capacity.cores += machine.cores();
    capacity.memory_bytes += machine.memory_bytes();
    if (machine.whole_cluster()) continue;
    if (machine.runs_servers()) {
      ++capacity.server_machines;
      capacity.server_ports = std::min<uint64_t>(capacity.server_ports, PortsForServers(machine));
    }
    if (!machine.runs_workers()) continue;
    capacity.worker_cores += machine.cores();
    ++capacity.worker_machines;
  }
  return capacity;
}

bool CanSpreadReplicas(const pb::JobSpec& job, const Offer& offer) {
  constexpr uint32_t kSpareMachines = 3;
  // A backup displaces workers, so only a few of their machines count as free.
  constexpr double kShareOfWorkersMachines = 0.25;
  pb::JobSpec spread = job;
  spread.set_spread_replicas(true);
  // In a ring with two replicas, a lost server needs a machine apart from both its neighbours, so
  // the job could stand still with two machines left. Spread replicas need only those two.
  if (job.replicas() == 2 && job.servers() > 2 &&
      std::ranges::none_of(offer, &pb::AgentReport::whole_cluster)) {
    return CheckPorts(spread, offer).ok();
  }
  const Needs needs(ShapeOf(spread));
  double machines = 0;
  for (const pb::AgentReport& machine : offer) {
    if (!machine.runs_servers() || needs.ServersOn(machine) == 0) continue;
    machines += machine.runs_workers() ? kShareOfWorkersMachines : 1;
  }
  return machines >= job.servers() * job.replicas() + kSpareMachines;
}

// A ring needs one server outside the largest domain, and two if it has more servers than replicas.
bool CanUseSmallRings(const pb::JobSpec& job, const Offer& offer) {
  std::map<std::string, uint64_t> room;
  uint64_t total = 0, largest = 0;
  for (const pb::AgentReport& machine : offer) {
    const uint64_t servers = ServersThatFit(job, machine, /*with_disk=*/true);
    total += servers;
    largest = std::max(largest, room[machine.domain()] += servers);
  }
  return total == largest ||
         total - largest >= job.servers() / job.replicas() + job.servers() % job.replicas();
}

uint64_t DefaultSnapshotLogBytes(const pb::JobSpec& job, const Offer& offer) {
  constexpr uint64_t kShortest = uint64_t{1} << 20;
  uint64_t bytes = uint64_t{256} << 20;
  const auto fit = [&](const pb::AgentReport& machine) {
    return ServersThatFit(job, machine, /*with_disk=*/true);
  };
  const auto machines = static_cast<uint64_t>(std::ranges::count_if(offer, fit));
  for (const pb::AgentReport& machine : offer) {
    if (fit(machine) == 0) continue;
    // Its share of the servers, and one more from a machine that is lost.
    const uint64_t share = (ShardMap(job).servers() + machines - 1) / machines + 1;
    const uint64_t disk_bytes = machine.disk_bytes() / std::min(fit(machine), share);
    bytes = std::min(bytes, LongestSnapshotLog(ShapeOf(job), disk_bytes));
  }
  return std::max(bytes, kShortest);
}

absl::Status CheckFits(const pb::JobSpec& job, const Offer& offer) {
  for (const pb::AgentReport& machine : offer) {
    if (machine.whole_cluster()) NJ_RETURN_IF_ERROR(CheckOpenFileLimitOfLocalCluster(ShapeOf(job)));
    if (machine.open_files() == 0) continue;
    NJ_RETURN_IF_ERROR(
        CheckOpenFileLimit(ShapeOf(job), machine.open_files(), "agent " + machine.name()));
  }
  NJ_RETURN_IF_ERROR(CheckPorts(job, offer));
  NJ_RETURN_IF_ERROR(CheckMachines(job, offer));
  NJ_RETURN_IF_ERROR(CheckRoom(job, offer, /*with_disk=*/false));
  NJ_RETURN_IF_ERROR(CheckRoom(job, offer, /*with_disk=*/true));
  return CheckRoomForWorkers(job, offer);
}

}  // namespace nightjar
