#include "job/offer.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <iostream>
#include <thread>
#include "weights/matrix_spec.h"

namespace nightjar {
namespace {

constexpr Duration kAgentPatience = 20s;
// Whoever names a number knows that they are on their way, perhaps through a scheduler's queue.
constexpr Duration kCountedAgentPatience = 10min;

// Empty if nothing is lacking.
std::string Lacking(const std::vector<pb::AgentRecord>& agents, const JobRequest& request) {
  uint32_t masters = 0, servers = 0, workers = 0;
  for (const pb::AgentRecord& agent : agents) {
    masters += agent.runs_master();
    servers += agent.machine().runs_servers();
    workers += agent.machine().runs_workers();
  }
  if (agents.empty()) return "no agent has registered";
  if (agents.size() < request.agents) {
    return absl::StrCat("only ", agents.size(), " of ", request.agents, " agents have registered");
  }
  if (masters == 0) return "no agent may run the master";
  if (servers < 2) return "updates are saved on two machines, and fewer agents may run servers";
  if (workers > 0) return "";
  return request.job.model == pb::JobSpec::CUSTOM
             ? "no agent that may run workers was started with `-- PROGRAM`"
             : "no agent may run workers";
}

double DenseBytes(const pb::JobSpec& job) {
  double bytes = 0;
  for (const pb::MatrixSpec& matrix : job.matrices()) {
    bytes += static_cast<double>(matrix.rows()) * static_cast<double>(HeldRowBytes(matrix));
  }
  return bytes;
}

absl::Status CheckRoom(const pb::JobSpec& job, const Offer& offer, const char* resource,
                       uint64_t (pb::AgentReport::*room_of)() const) {
  const double needed = DenseBytes(job) * job.replicas();
  const double per_server = needed / job.servers();
  double room = 0, servers_that_fit = 0;
  for (const pb::AgentReport& machine : offer) {
    if (!machine.runs_servers() || needed == 0) continue;
    const auto here = static_cast<double>((machine.*room_of)());
    room += here;
    servers_that_fit += std::floor(here / per_server);
  }
  if (needed == 0 || servers_that_fit >= job.servers()) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the model is too large: %d copies need %.1f GB of %s, %.1f GB for each of %d servers, and "
      "%s %.1f GB. Lower --weights, or use more machines",
      job.replicas(), needed / 1e9, resource, per_server / 1e9, job.servers(),
      offer.size() == 1 ? "this machine has" : "the machines have", room / 1e9));
}

}  // namespace

absl::StatusOr<Offer> AwaitAgents(const JobStore& store, const JobRequest& request) {
  const Time start = Time::clock::now();
  const Duration patience = request.agents == 0 ? kAgentPatience : kCountedAgentPatience;
  std::string said;
  for (size_t seen = 0;;) {
    NJ_ASSIGN_OR_RETURN(std::vector<pb::AgentRecord> agents, store.LiveAgents());
    std::erase_if(agents, [](const pb::AgentRecord& agent) { return agent.machine().draining(); });
    Offer offer;
    for (pb::AgentRecord& agent : agents) {
      if (request.job.model == pb::JobSpec::CUSTOM && !agent.has_program()) {
        agent.mutable_machine()->set_runs_workers(false);
      }
      offer.push_back(agent.machine());
    }
    const std::string lacking = Lacking(agents, request);
    // Once it has had to wait, it also waits until no more are arriving.
    if (lacking.empty() && (said.empty() || agents.size() <= seen)) return offer;
    if (!lacking.empty() && Time::clock::now() - start > patience) {
      return absl::FailedPreconditionError(absl::StrCat(lacking, ". Run `nightjar agent --store ",
                                                        request.store,
                                                        " --state DIR` on each machine"));
    }
    if (said.empty()) std::cerr << "Waiting for agents: " << (said = lacking) << ".\n";
    seen = agents.size();
    std::this_thread::sleep_for(500ms);
  }
}

Capacity CapacityOf(const Offer& offer) {
  Capacity capacity{.cores = 0};
  for (const pb::AgentReport& machine : offer) {
    capacity.cores += machine.cores();
    capacity.memory_bytes += machine.memory_bytes();
    if (machine.whole_cluster()) continue;
    if (machine.runs_servers()) ++capacity.server_machines;
    if (machine.runs_workers()) capacity.worker_cores += machine.cores();
  }
  return capacity;
}

absl::Status CheckFits(const pb::JobSpec& job, const Offer& offer) {
  NJ_RETURN_IF_ERROR(CheckRoom(job, offer, "memory", &pb::AgentReport::memory_bytes));
  return CheckRoom(job, offer, "disk", &pb::AgentReport::disk_bytes);
}

}  // namespace nightjar
