#include "agent/agent.h"

#include <algorithm>

namespace nightjar {
namespace {

enum AgentLane : uint32_t { kCurrentLane, kRegisterLane, kCleanLane, kDiskLane };

// An agent rests this many times as long as its last read took, so that a slow store can recover.
constexpr int kRestPerRead = 4;
constexpr Duration kLongestRest = 5s;
constexpr Duration kRegisterRetry = 2s;

}  // namespace

Agent::Agent(AgentSetup setup, Network& network, Background& background, AgentHost& host)
    : offer_(std::move(setup.offer)),
      renewal_(setup.renewal),
      drain_time_(setup.drain_time),
      jitter_(setup.seed),
      network_(network),
      background_(background),
      host_(host),
      election_(machine().name(), jitter_.Next(), offer_.runs_master()) {}

void Agent::OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) {
  if (session_) session_->OnFrame(now, connection, type, payload);
}

void Agent::OnClosed(Time /*now*/, ConnectionId connection) {
  if (session_) session_->OnClosed(connection);
}

void Agent::OnProcess(Time now, const pb::ProcessReport& change) {
  if (!session_) return;
  session_->processes().OnProcess(change);
  read_now_ |= session_->own_master().OnProcess(now, change);
}

Time Agent::Poll(Time now) {
  if (answer_) OnAnswer(now, *std::exchange(answer_, std::nullopt));
  if (const auto record = std::exchange(watched_, std::nullopt);
      record && record->version > version_)
    OnCurrent({.asked = now, .answered = now, .current = *record});
  const Time wake = session_ ? session_->Poll(now) : Time::max();
  const bool idle = !session_ || session_->processes().active() == 0;
  if (machine().draining() && (idle || now >= drain_deadline_)) exit_.emplace();
  if (idle && current_.ended()) RetireJob();
  if (exit_) return Time::max();
  if (session_ && session_->disk_trial() && !trying_disk_) TryDisk(*session_->disk_trial());
  if (now >= NextRead()) UseStore(now);
  if (now >= NextRegistration()) Register(now);
  return std::min({wake, drain_deadline_, NextRead(), NextRegistration()});
}

void Agent::Drain(Time now) {
  // A local cluster has nowhere to move its work, and a second notice means "now".
  if (machine().whole_cluster() || machine().draining()) exit_.emplace();
  offer_.mutable_machine()->set_draining(true);
  drain_deadline_ = now + drain_time_;
  register_after_ = {};
  if (session_) session_->Drain();
}

bool Agent::ReleaseClaim(pb::CurrentJob& current) const {
  if (!election_.IsMine(current) || current.ended()) return false;
  current.clear_agent();
  current.clear_address();
  return true;
}

Time Agent::NextRegistration() const {
  return machine().whole_cluster() || registering_ ? Time::max() : registered_ + register_after_;
}

void Agent::Register(Time now) {
  registering_ = true;
  registered_ = now;
  auto status = std::make_shared<absl::Status>();
  background_.Run(
      kRegisterLane, [&host = host_, offer = offer_, status] { *status = host.Register(offer); },
      [this, status] {
        registering_ = false;
        register_after_ = jitter_.Around(status->ok() ? renewal_ : kRegisterRetry);
      });
}

void Agent::TryDisk(uint64_t bytes) {
  trying_disk_ = true;
  auto status = std::make_shared<absl::Status>();
  background_.Run(
      kDiskLane, [&host = host_, bytes, status] { *status = host.TryDisk(bytes); },
      [this, status] {
        trying_disk_ = false;
        if (session_) session_->OnDiskTried(status->ok());
      });
}

Time Agent::NextRead() const {
  if (reading_) return Time::max();
  if (read_now_) return {};
  const Duration rest = std::min(kRestPerRead * (answered_ - asked_), kLongestRest);
  return std::max(answered_ + rest, election_.NextRead());
}

// Reads the current record, after trying to swap it if asked. The read shows who won.
void Agent::UseStore(Time now, std::optional<CurrentRecord> swap) {
  reading_ = true;
  read_now_ = false;
  asked_ = now;
  version_when_asked_ = version_;
  auto answer = std::make_shared<absl::StatusOr<CurrentRecord>>();
  background_.Run(
      kCurrentLane,
      [&host = host_, answer, swap = std::move(swap)] {
        const absl::Status status =
            swap ? host.SwapCurrent(swap->version, swap->job) : absl::OkStatus();
        *answer = status.ok() || absl::IsAborted(status) ? host.ReadCurrent() : status;
      },
      [this, answer] { answer_ = std::move(*answer); });
}

void Agent::OnAnswer(Time now, const absl::StatusOr<CurrentRecord>& answer) {
  reading_ = false;
  const bool is_first = std::exchange(answered_, now) == Time();
  // The watch may overtake a read. Otherwise a lower version means that the store was restored.
  if (answer.ok() && answer->version < version_ && version_ != version_when_asked_) return;
  if (answer.ok()) return OnCurrent({.asked = asked_, .answered = now, .current = *answer});
  election_.StoreFailed(now);
  if (machine().whole_cluster() && !absl::IsUnavailable(answer.status())) exit_ = answer.status();
  // It was started with the wrong certificate or password.
  if (is_first && absl::IsPermissionDenied(answer.status())) exit_ = answer.status();
}

void Agent::OnCurrent(Observation seen) {
  const Time now = seen.answered;
  current_ = seen.current.job;
  version_ = seen.current.version;
  FollowJob(now);
  if (session_) seen.own_master = session_->own_master().StateOf(current_.attempt());
  std::optional<pb::CurrentJob> claim = election_.Observe(seen);
  if (claim && !reading_) Claim(now, *std::move(claim));
}

void Agent::FollowJob(Time now) {
  if (session_ && !session_->IsFor(current_)) LeaveJob();
  if (version_ == 0) {
    if (machine().whole_cluster()) exit_.emplace();
    return;
  }
  std::string jobs = current_.job();
  for (const pb::CurrentJob& earlier : current_.earlier()) {
    if (!earlier.discarded()) jobs += earlier.job();
  }
  if (std::exchange(cleaned_for_, jobs) != jobs) {
    background_.Run(
        kCleanLane, [&host = host_, current = current_] { host.RemoveSpentJobs(current); }, [] {});
  }
  if (current_.ended()) {
    if (session_) session_->End(now);
    return;
  }
  JobSession& session = session_ ? *session_ : JoinJob(now);
  session.FollowMaster(current_);
  if (election_.IsMine(current_)) session.own_master().Ensure(now, current_);
}

void Agent::Claim(Time now, pb::CurrentJob claim) {
  if (machine().draining()) {
    // Nobody can move this machine's processes while it holds a claim that it does not use.
    if (election_.IsMine(current_)) exit_.emplace();
    return;
  }
  if (const auto reason = session_->own_master().HopelessBecause()) {
    claim = current_;
    claim.set_ended(true);
    claim.set_abandoned(*reason);
  }
  UseStore(now, CurrentRecord{std::move(claim), version_});
}

JobSession& Agent::JoinJob(Time now) {
  pb::AgentReport report = machine();
  report.set_incarnation(jitter_.Next());
  if (current_.custom_worker() && !offer_.has_program()) report.set_runs_workers(false);
  return session_.emplace(now, network_, host_.JoinJob(current_), std::move(report), current_);
}

void Agent::LeaveJob() {
  if (!session_) return;
  session_.reset();
  host_.LeaveJob();
}

void Agent::RetireJob() {
  LeaveJob();
  if (machine().whole_cluster()) {
    exit_.emplace();
  } else if ((current_.succeeded() || current_.discarded()) &&
             std::exchange(retired_, current_.job()) != current_.job()) {
    // A job that failed or was cancelled keeps its servers' folders, to be resumed.
    background_.Run(
        kCleanLane, [&host = host_, job = retired_] { host.RemoveServers(job); }, [] {});
  }
}

}  // namespace nightjar
