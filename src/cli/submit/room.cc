#include "cli/submit/room.h"

#include <set>

#include "cluster/records/earlier_jobs.h"
#include "cluster/sharing/scheduler.h"
#include "job/shape.h"
#include "learn/models/model_kind.h"

namespace nightjar {
namespace {

// A large cluster's roster is long, and a command may wait for hours.
constexpr Duration kRosterLasts = 2s;

PresentAgents AgentsIn(const Roster& roster) {
  PresentAgents agents;
  for (const pb::AgentRecord& agent : roster.ours) agents.push_back(&agent);
  return agents;
}

}  // namespace

RoomSearch::RoomSearch(const JobRequest& request, const JobStore& store) : store_(store) {
  wish_.set_job(NewJobId(""));
  wish_.set_out(request.job.out);
  wish_.set_priority(request.priority);
  wish_.set_max_cores(request.max_cores);
  wish_.set_custom_worker(HasCustomWorker(request.job.model));
  if (request.code_archive) wish_.set_code_sha256(request.code.sha256());
  pb::JobShape least;
  least.set_workers(request.job.least_workers.value_or(request.job.workers.value_or(1)));
  least.set_servers(2);
  least.set_replicas(2);
  *wish_.mutable_demand() = DemandOf(least, Needs(least));
}

void RoomSearch::SetJob(const pb::JobSpec& job) {
  wish_.set_job(job.id());
  *wish_.mutable_demand() = DemandOf(ShapeOf(job), Needs(ShapeOf(job)));
  roster_expires_ = {};
}

absl::Status RoomSearch::ReadAgents() {
  if (Time::clock::now() < roster_expires_) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(roster_, ReadRoster(store_));
  roster_expires_ = Time::clock::now() + kRosterLasts;
  return absl::OkStatus();
}

absl::StatusOr<std::string> RoomSearch::FindObstacle(const pb::CurrentJob& current) {
  pb::CurrentJob after = Succeed(current, wish_);
  if (!IsShared(after)) return "";
  NJ_RETURN_IF_ERROR(ReadAgents());
  return std::string(MakeRoom(current, std::move(after), AgentsIn(roster_)).status().message());
}

absl::StatusOr<pb::CurrentJob> RoomSearch::Take(const pb::CurrentJob& current,
                                                pb::CurrentJob next) const {
  next.set_priority(wish_.priority());
  next.set_max_cores(wish_.max_cores());
  *next.mutable_demand() = wish_.demand();
  absl::StatusOr<pb::CurrentJob> after =
      MakeRoom(current, Succeed(current, std::move(next)), AgentsIn(roster_));
  return after.ok() ? after : absl::AbortedError(after.status().message());
}

absl::StatusOr<Offer> RoomSearch::WithinMaxCores(Offer offer) {
  if (wish_.max_cores() == 0) return offer;
  roster_expires_ = {};
  NJ_RETURN_IF_ERROR(ReadAgents());
  NJ_ASSIGN_OR_RETURN(const PresentAgents agents, AgentsWithinMaxCores(wish_, AgentsIn(roster_)));
  std::set<std::string> names;
  for (const pb::AgentRecord* agent : agents) names.insert(agent->machine().name());
  std::erase_if(offer, [&](const pb::AgentReport& each) { return !names.contains(each.name()); });
  return offer;
}

}  // namespace nightjar
