#include "sim/cluster/two_jobs.h"

#include "cluster/records/earlier_jobs.h"

namespace nightjar::sim {
namespace {

constexpr Duration kSharedProgressLimit = 30s;
// A drain may have to wait for the other job's recovery.
constexpr Duration kGatheringLimit = 2 * kSharedProgressLimit;

// A job that is suspended loses its processes, wherever they run.
void NoteSuspension(Stage& stage) {
  if (SuspendedJobs(stage.store.current.job).empty()) return;
  stage.audit.probes.Hit(Probe::kJobSuspended);
  for (MachineId id = 0; id < stage.scenario.machines(); ++id) stage.audit.Struck(id);
}

// Does what `train` does: asks a delegate for the agents, until there is room for the job.
class SecondCommand : public Node {
 public:
  SecondCommand(Stage& stage, Process& self, pb::CurrentJob job)
      : stage_(stage),
        self_(self),
        job_(std::move(job)),
        next_(stage.world.now() + stage.world.random().Between(0s, 6s)) {}

  void OnFrame(Time, ConnectionId, FrameType type, ByteView payload) override {
    const std::optional<pb::ClusterMessage> message = ParseCluster(type, payload);
    if (!message || !stage_.store.up) return;
    PresentAgents agents;
    for (const pb::AgentRecord& agent : message->roster().agents()) agents.push_back(&agent);
    CurrentRecord& current = stage_.store.current;
    const auto next = MakeRoom(current.job, Succeed(current.job, job_), agents);
    if (!next.ok()) return;
    stage_.world.Trace("== the second job starts: ", next->ShortDebugString());
    current = {*next, current.version + 1};
    NoteSuspension(stage_);  // The scheduler may end it before the next look.
    next_ = Time::max();
  }
  void OnClosed(Time, ConnectionId) override {}
  Time Poll(Time now) override {
    if (now < next_) return next_;
    self_.Close(connection_);
    if (const auto& seats = stage_.store.delegates.record.seats(); !seats.empty()) {
      connection_ = self_.Connect(seats[tries_++ % seats.size()].address());
      pb::ClusterMessage question;
      question.set_wants_roster(true);
      SendCluster(self_, connection_, question);
    }
    return next_ = now + 1s;
  }

 private:
  Stage& stage_;
  Process& self_;
  const pb::CurrentJob job_;
  Time next_;
  ConnectionId connection_ = 0;
  int tries_ = 0;
};

}  // namespace

TwoJobs::TwoJobs(Stage& stage, std::deque<Machine>& machines, Masters& first)
    : stage_(stage), first_(first), second_(stage, stage.second->job, machines) {
  Process& command = stage_.world.Spawn("command", stage_.scenario.machines());
  command.Host(std::make_unique<SecondCommand>(stage_, command, second_.FirstRecord()));
  Watch();
}

void TwoJobs::Watch() {
  const pb::CurrentJob& current = stage_.store.current.job;
  const auto trains = [](const Masters& masters) {
    return masters.last_answer().state() == pb::JobStatus::RUNNING;
  };
  Audit& audit = stage_.audit;
  audit.probes.Hit(Probe::kJobsSideBySide,
                   RunningJobs(current).size() == 2 && trains(first_) && trains(second_));
  NoteSuspension(stage_);
  const std::string& violation = stage_.second->audit.violation();
  audit.Require(violation.empty(), "the second job", violation);
  stage_.world.After(50ms, [this] { Watch(); });
}

void TwoJobs::DemandSuccess() {
  struct Progress {
    const Masters& masters;
    const StagedJob& job;
    std::string mark;
    Time since;
  };
  World& world = stage_.world;
  Audit& audit = stage_.audit;
  std::array jobs = {Progress{first_, stage_.first}, Progress{second_, stage_.second->job}};
  const Time deadline = world.now() + stage_.scenario.job_limit + stage_.second->scenario.job_limit;
  for (size_t ended = 0; ended < jobs.size() && audit.violation().empty();) {
    ended = 0;
    for (Progress& each : jobs) {
      const std::string& id = each.job.scenario.job.id();
      const pb::CurrentJob* record = FindJobRecord(stage_.store.current.job, id);
      const pb::JobStatus& status = each.masters.last_answer();
      if (HasEnded(status.state())) {
        ++ended;
        audit.Require(status.state() == pb::JobStatus::SUCCEEDED && each.job.audit.published(),
                      "job succeeds", id, ": ", status.explanation());
        continue;
      }
      const bool runs = record != nullptr && IsRunning(*record);
      const bool gathers = runs && record->gathering();
      std::string mark = absl::StrCat(runs, gathers, status.state());
      for (const pb::ProcessStatus& task : status.tasks())
        absl::StrAppend(&mark, " ", task.steps());
      if (std::exchange(each.mark, mark) != mark || !runs) each.since = world.now();
      audit.Require(world.now() - each.since < (gathers ? kGatheringLimit : kSharedProgressLimit),
                    gathers ? "a job gets its agents" : "progress in 30 s", id, ": ",
                    status.explanation(), "; ", stage_.store.current.job.ShortDebugString());
      audit.Require(world.now() < deadline, "job ends", id, ": ", status.explanation());
    }
    world.RunUntil([&] { return !audit.violation().empty(); }, 100ms);
  }
}

}  // namespace nightjar::sim
