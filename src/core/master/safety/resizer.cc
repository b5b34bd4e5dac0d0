#include "core/master/safety/resizer.h"

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "core/master/judgement/growth.h"
#include "core/master/safety/giving_up.h"

namespace nightjar {
namespace {

// After a failed try, the job trains for this many times as long as it stood still.
constexpr int kTrainingPerPause = 2;
// The least that it trains for doubles with each failed try, from this.
constexpr Duration kFirstRest = kOneFault / 4;
constexpr uint32_t kMostDoubledTries = 7;
constexpr uint64_t kShortestScaledLog = uint64_t{1} << 20;

// Only such a task can commit a step before it hears of a pause. Any other gets that news together
// with the servers' addresses.
bool IsTraining(const pb::TaskState& task) { return task.stage() == pb::JOINED && !task.done(); }

bool AllTrainingTasks(const Cluster& cluster, absl::FunctionRef<bool(const WorkerView&)> holds) {
  for (TaskIndex id = 0; id < cluster.workers.size(); ++id) {
    if (IsTraining(cluster.task(id)) && !holds(cluster.workers[id])) return false;
  }
  return true;
}

}  // namespace

// A job whose tables grow would otherwise repeat at once the resize that has just been undone.
Resizer::Resizer(StateEditor& state) : state_(state) {
  if (cluster_.continuation.is_fallback) next_look_ += 2 * kPromise;
}

uint32_t Resizer::ChooseTry() {
  if (cluster_.clock.now() < next_look_ && !IsCalledOff()) return 0;
  next_look_ = cluster_.clock.now() + kSurveyInterval;
  if (IsCalledOff()) failed_tries_ = long_tries_ = 0;
  request_of_try_ = requested_;
  const bool is_running = cluster_.phase() == pb::JobStatus::RUNNING;
  const bool looks = requested_ == 0 && is_running && cluster_.continuation.may_grow;
  servers_ = looks ? ServersForGrowth(cluster_) : requested_;
  if (!cluster_.continuation.allowed || cluster_.phase() > pb::JobStatus::RUNNING) servers_ = 0;
  state_.NoteResize(servers_);
  if (servers_ == 0 || !is_running) return 0;
  std::optional<std::string> obstacle = FindObstacle();
  const auto is_at_work = [this](const WorkerView& worker) {
    return worker.report.joined() && cluster_.Responsive(worker);
  };
  if (!obstacle && !AllTrainingTasks(cluster_, is_at_work)) obstacle = "a task has no worker";
  if (obstacle) state_.NoteResizeObstacle(*obstacle);
  try_began_ = cluster_.clock.now();
  return obstacle ? 0 : servers_;
}

void Resizer::Shape(pb::SavePoint& save_point) const {
  const std::vector<uint32_t> earlier = ServersOfChain(cluster_.job);
  save_point.mutable_servers()->Assign(earlier.begin(), earlier.end());
  save_point.add_servers(servers_);
  save_point.set_resizes(true);
  save_point.set_spread_replicas(ShapeOnServers(cluster_, servers_).spread_replicas());
  // The logs were planned to fit the disks with the most servers that the chain has had.
  const uint32_t planned = std::ranges::max(earlier);
  uint64_t log = cluster_.job.snapshot_log_bytes();
  if (cluster_.continuation.scales_log && servers_ > planned)
    log = std::max(log / servers_ * planned, std::min(log, kShortestScaledLog));
  save_point.set_snapshot_log_bytes(log);
}

bool Resizer::AllTasksHavePaused() const {
  return AllTrainingTasks(cluster_, [this](const WorkerView& worker) {
    return worker.report.paused_for() == cluster_.draft.pause();
  });
}

Duration Resizer::Patience() const {
  return kOneFault * (1 << std::min(long_tries_, kMostDoubledTries));
}

void Resizer::OnFailed(const std::string& reason) {
  state_.SetPause(0);
  state_.NoteResizeObstacle("the last try failed: " + reason);
  const Duration paused = cluster_.clock.Since(try_began_);
  const Duration backoff = kFirstRest * (1 << std::min(failed_tries_++, kMostDoubledTries));
  next_look_ = cluster_.clock.now() +
               std::max<Duration>(kTrainingPerPause * paused, std::min(backoff, 2 * kPromise));
  // A try that failed sooner, as on full storage, does not show that the next needs more time.
  if (paused >= Patience()) ++long_tries_;
}

std::optional<std::string> Resizer::FindObstacle() const {
  if (HasRoomOnServers(cluster_, servers_)) return std::nullopt;
  return absl::StrFormat("its machines have no room for its tables on %d servers", servers_);
}

void Resizer::Complete() {
  const std::string cause =
      absl::StrFormat("it was resized from %d to %d servers%s", cluster_.job.servers(), servers_,
                      request_of_try_ == 0 ? ", since its tables were outgrowing them" : "");
  spdlog::info("{}, after a pause of {:.1f} s", cause, Seconds(cluster_.clock.Since(try_began_)));
  YieldToResizedJob(state_, cause, HasDiskForBoth(cluster_, servers_));
}

}  // namespace nightjar
