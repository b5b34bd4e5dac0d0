#include "cli/submit/resize.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

#include <iostream>
#include <thread>

#include "cli/submit/offer.h"
#include "cli/submit/roster.h"
#include "cluster/records/continuations.h"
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

// The job's present replicas are deleted before the new ones are written.
absl::StatusOr<Offer> OfferToResizedJob(const JobStore& store,
                                        const std::optional<StateFolder>& local,
                                        const std::string& job) {
  Offer offer;
  if (local) {
    offer = {OfferOfLocalCluster(*local)};
  } else {
    NJ_ASSIGN_OR_RETURN(const Roster live, ReadRoster(store));
    for (const pb::AgentRecord& agent : live.ours) {
      if (!agent.machine().draining()) offer.push_back(agent.machine());
    }
  }
  for (pb::AgentReport& machine : offer) {
    const auto own = machine.replica_bytes().find(job);
    if (own != machine.replica_bytes().end())
      machine.set_disk_bytes(machine.disk_bytes() + own->second);
  }
  return offer;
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
    NJ_ASSIGN_OR_RETURN(const Offer offer, OfferToResizedJob(view.store(), local, seen.job()));
    NJ_RETURN_IF_ERROR(CheckFits(WithServers(record.spec(), servers), offer));
  }
  return view.store().UpdateCurrent([&](pb::CurrentJob& current) {
    pb::CurrentJob* own = FindJobRecord(current, seen.job());
    if (own == nullptr || own->ended()) return false;
    own->set_resize_to(stays ? 0 : servers);
    return true;
  });
}

// OK once the job trains on that many servers. Unavailable, with the reason, until then.
absl::Status LookAtResize(const ClusterView& view, const std::string& job, uint32_t servers) {
  NJ_ASSIGN_OR_RETURN(const pb::CurrentJob last, ReadEndOfChain(view, job));
  NJ_ASSIGN_OR_RETURN(const pb::JobRecord record, view.store().ReadJob(last.job()));
  const bool has_them = record.spec().servers() == servers;
  if (last.ended() && !(has_them && last.succeeded())) return EndedUnresized(view, last);
  if (!has_them && last.resize_to() != servers) {
    const auto& chain = record.continuations();
    const bool has_lost_base =
        last.resize_to() == 0 && !chain.empty() && !chain.rbegin()->resizes();
    return absl::AbortedError(absl::StrCat(
        "job ", last.job(), " goes on with ", record.spec().servers(), " servers: ",
        has_lost_base ? chain.rbegin()->cause() : "another command has replaced the request"));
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
  absl::Status status;
  do {
    status = RequestResize(view, local, job, servers);
  } while (absl::IsAborted(status));
  NJ_RETURN_IF_ERROR(status);
  for (std::string said;; std::this_thread::sleep_for(kBetweenResizeLooks)) {
    status = LookAtResize(view, job, servers);
    if (!absl::IsUnavailable(status)) return status;
    // Reasons count seconds and servers, and a line is worth printing only if more has changed.
    std::string reason(status.message());
    std::erase_if(reason, absl::ascii_isdigit);
    if (reason.empty() || std::exchange(said, reason) == reason) continue;
    std::cerr << "Waiting: " << status.message() << '\n';
  }
}

}  // namespace nightjar
