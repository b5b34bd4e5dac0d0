#include "cli/submit/resize.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

#include <iostream>
#include <thread>

#include "cli/submit/offer.h"
#include "cli/submit/roster.h"
#include "cluster/records/continuations.h"
#include "cluster/sharing/division.h"
#include "cluster/status/status_text.h"
#include "core/protocol/save_points.h"
#include "core/table/snapshot_chunk.h"
#include "job/shape.h"

namespace nightjar {
namespace {

constexpr Duration kBetweenResizeLooks = 250ms;
// A shard's level sample is planned at up to 32 MiB, and one can hold kMaxKeptBytes.
constexpr uint32_t kMostSamplesOfAShard = 3;

absl::StatusOr<pb::CurrentJob> ReadEndOfChain(const ClusterView& view, const std::string& job) {
  NJ_ASSIGN_OR_RETURN(const pb::CurrentJob current, view.Current());
  if (const pb::CurrentJob* last = FindEndOfChain(current, job)) return *last;
  return absl::NotFoundError(absl::StrCat("there is no job ", job, "; `nightjar jobs` lists them"));
}

absl::Status CheckLevelSampleFits(const pb::JobRecord& job, uint32_t servers) {
  if (!job.spec().has_level_sample() || job.spec().level_sample().reread()) return absl::OkStatus();
  pb::JobShape shape = ShapeOf(job.spec());
  const auto& chain = job.continuations();
  if (const pb::SavePoint* base = chain.empty() ? nullptr : NewestSavePoint(*chain.rbegin())) {
    *shape.mutable_base() = *base;
  }
  std::vector<uint32_t> numbers = ServersOfChain(shape);
  numbers.push_back(servers);
  std::map<ShardId, uint32_t> samples;
  for (uint32_t first = 0; first < numbers.front(); ++first) {
    if (++samples[KeeperOf(first, numbers)] <= kMostSamplesOfAShard) continue;
    return absl::InvalidArgumentError(absl::StrCat(
        "on ", servers, " servers, one would have to keep the level samples of more than ",
        kMostSamplesOfAShard, " of the ", numbers.front(),
        " that the job began with. Ask for more"));
  }
  return absl::OkStatus();
}

// Where the disks lack room for both, the job's replicas are deleted before the new ones are
// written.
Offer OfferToResizedJob(const PresentAgents& agents, const std::string& job) {
  Offer offer;
  for (const pb::AgentRecord* agent : agents) {
    if (!agent->machine().draining()) offer.push_back(agent->machine());
  }
  for (pb::AgentReport& machine : offer) {
    const auto own = machine.replica_bytes().find(job);
    if (own != machine.replica_bytes().end())
      machine.set_disk_bytes(machine.disk_bytes() + own->second);
  }
  return offer;
}

absl::Status CheckLogsFit(const pb::JobRecord& job, const pb::JobSpec& resized,
                          const Offer& offer) {
  if (!job.options().contains(kLogLengthOption)) return absl::OkStatus();
  const uint64_t longest = DefaultSnapshotLogBytes(resized, offer);
  if (longest >= std::min(resized.snapshot_log_bytes(), DefaultSnapshotLogBytes(job.spec(), offer)))
    return absl::OkStatus();
  return absl::ResourceExhaustedError(
      absl::StrCat("on ", resized.servers(), " servers, the disks have room for logs of ", longest,
                   " bytes, and the job was given --snapshot-bytes ", resized.snapshot_log_bytes(),
                   ". Ask for fewer servers, or use more machines"));
}

// The resized job must fit the cluster, and the part of it that the scheduler could lend.
absl::Status CheckRoomForResize(const ClusterView& view, const std::optional<StateFolder>& local,
                                const pb::JobRecord& job, uint32_t servers) {
  Roster roster;
  if (local) {
    *roster.ours.emplace_back().mutable_machine() = OfferOfLocalCluster(*local);
  } else {
    NJ_ASSIGN_OR_RETURN(roster, ReadRoster(view.store()));
  }
  PresentAgents agents;
  for (const pb::AgentRecord& agent : roster.ours) agents.push_back(&agent);
  const std::string& id = OwnIdOf(job);
  std::vector<const pb::AgentReport*> machines;
  for (const pb::AgentRecord* agent : agents) machines.push_back(&agent->machine());
  pb::JobSpec resized = WithServers(job.spec(), servers);
  resized.set_spread_replicas(
      ShapeForResize(ShapeOf(job.spec()), servers, machines).spread_replicas());
  NJ_RETURN_IF_ERROR(CheckFits(resized, OfferToResizedJob(agents, id)));
  NJ_RETURN_IF_ERROR(CheckLogsFit(job, resized, OfferToResizedJob(agents, id)));

  NJ_ASSIGN_OR_RETURN(pb::CurrentJob current, view.Current());
  pb::CurrentJob* own = FindJobRecord(current, id);
  if (local || own == nullptr || !IsRunning(*own) || !IsShared(current)) return absl::OkStatus();
  own->mutable_demand()->set_machines_for_resize(MachinesForResize(ShapeOf(job.spec()), servers));
  const absl::Status fits =
      CheckFits(resized, OfferToResizedJob(Division(current, agents).AgentsOf(id), id));
  if (fits.ok()) return fits;
  return {fits.code(), absl::StrCat("counting only the machines that ",
                                    own->max_cores() > 0 ? "--max-cores and " : "",
                                    "the other jobs leave to this one, ", fits.message())};
}

absl::Status CheckMayResize(const pb::CurrentJob& record, const pb::JobRecord& job,
                            uint32_t servers) {
  const pb::JobSpec& spec = job.spec();
  if (!AllowsContinuations(record.give_up_after_ms(), spec)) {
    return absl::FailedPreconditionError(absl::StrCat(
        "a resized job is a continuation, and this job allows none. Cancel it, and resume it with "
        "--give-up-after 60s"));
  }
  if (servers < spec.replicas()) {
    return absl::InvalidArgumentError(absl::StrCat(
        "the job keeps ", spec.replicas(), " copies of each shard, so it needs as many servers"));
  }
  NJ_RETURN_IF_ERROR(CheckLevelSampleFits(job, servers));
  return CheckMatrices(WithServers(ShapeOf(spec), servers));
}

absl::Status EndedUnresized(const ClusterView& view, const pb::CurrentJob& record) {
  NJ_ASSIGN_OR_RETURN(const pb::JobStatus outcome, view.Outcome(record));
  return absl::FailedPreconditionError(absl::StrCat("job ", record.job(), " has ended (",
                                                    StateName(outcome),
                                                    "), and only a running job can be resized"));
}

// Aborted if the chain has moved on meanwhile.
absl::Status RequestResize(const ClusterView& view, const std::optional<StateFolder>& local,
                           const std::string& job, uint32_t servers) {
  NJ_ASSIGN_OR_RETURN(const pb::CurrentJob seen, ReadEndOfChain(view, job));
  if (seen.ended()) return EndedUnresized(view, seen);
  NJ_ASSIGN_OR_RETURN(const pb::JobRecord record, view.store().ReadJob(seen.job()));
  const bool stays = record.spec().servers() == servers;
  if (!stays) {
    NJ_RETURN_IF_ERROR(CheckMayResize(seen, record, servers));
    NJ_RETURN_IF_ERROR(CheckRoomForResize(view, local, record, servers));
  }
  return view.store().UpdateCurrent([&](pb::CurrentJob& current) {
    pb::CurrentJob* own = FindJobRecord(current, seen.job());
    if (own == nullptr || own->ended()) return false;
    own->set_resize_to(stays ? 0 : servers);
    return true;
  });
}

// OK once the job trains on that many servers. Unavailable, with the reason, until then. `before`
// is the chain's last record from before the request.
absl::Status LookAtResize(const ClusterView& view, const std::string& job, uint32_t servers,
                          const pb::CurrentJob& before) {
  NJ_ASSIGN_OR_RETURN(const pb::CurrentJob last, ReadEndOfChain(view, job));
  NJ_ASSIGN_OR_RETURN(const pb::JobRecord record, view.store().ReadJob(last.job()));
  const bool has_them = record.spec().servers() == servers;
  if (last.ended() && !(has_them && last.succeeded())) return EndedUnresized(view, last);
  if (!has_them && last.resize_to() != servers) {
    const auto& chain = record.continuations();
    // The request has made a resized job, and that has given up its save point.
    const bool has_lost_base = last.resize_to() == 0 && last.job() != before.job() &&
                               last.continues() != before.job() && !chain.empty() &&
                               !chain.rbegin()->resizes();
    const bool is_undone = last.run() != before.run() && !last.undone_resize().empty();
    return absl::AbortedError(
        absl::StrCat("job ", last.job(), " goes on with ", record.spec().servers(), " servers: ",
                     is_undone       ? last.undone_resize()
                     : has_lost_base ? chain.rbegin()->cause()
                                     : "another command has replaced the request"));
  }
  if (last.suspended()) return absl::UnavailableError("the job is suspended");
  if (!last.ended()) {
    NJ_ASSIGN_OR_RETURN(const pb::JobStatus status, view.AskStatus(last));
    const bool has_loaded = status.milestones().loaded() > 0 && !status.has_continuation();
    // An earlier request that was just withdrawn may still be carried out.
    if (!has_them || !has_loaded || status.has_resize()) {
      const std::string& obstacle = status.resize().obstacle();
      return absl::UnavailableError(obstacle.empty() ? status.explanation() : obstacle);
    }
  }
  std::cout << "Job " << last.job() << " has " << servers << " servers.\n";
  return absl::OkStatus();
}

}  // namespace

absl::Status ResizeJob(const ClusterView& view, const std::optional<StateFolder>& local,
                       const std::string& job, uint32_t servers) {
  NJ_ASSIGN_OR_RETURN(const pb::CurrentJob before, ReadEndOfChain(view, job));
  absl::Status status;
  do {
    status = RequestResize(view, local, job, servers);
  } while (absl::IsAborted(status));
  NJ_RETURN_IF_ERROR(status);
  for (std::string said;; std::this_thread::sleep_for(kBetweenResizeLooks)) {
    status = LookAtResize(view, job, servers, before);
    if (!absl::IsUnavailable(status)) return status;
    // Reasons count seconds and servers, and a line is worth printing only if more has changed.
    std::string reason(status.message());
    std::erase_if(reason, absl::ascii_isdigit);
    if (reason.empty() || std::exchange(said, reason) == reason) continue;
    std::cerr << "Waiting: " << status.message() << '\n';
  }
}

}  // namespace nightjar
