#include "cluster/agent/agent.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/records/job_records.h"

namespace nightjar {
namespace {

constexpr Duration kReadInterval = 200ms;
// A master that beats needs little watching, and these reads are most of the store's work.
constexpr Duration kReadIntervalWhileBeating = 600ms;
constexpr Duration kBeatMissedAfter = 1500ms;
constexpr Duration kStandAside = 30s;
constexpr Duration kHandoverRetry = 2s;
constexpr Duration kSuspendedWatchInterval = 2s;
// A master that crashes on so many machines does so by itself.
constexpr int kMostMachinesTried = 8;

}  // namespace

Agent::Agent(AgentSetup setup, Network& network, Background& background, AgentHost& host)
    : offer_(std::move(setup.offer)),
      drain_time_(setup.drain_time),
      jitter_(setup.seed),
      network_(network),
      background_(background),
      host_(host),
      election_(machine().name(), jitter_.Next()),
      line_(network_, jitter_.Next()) {
  if (machine().whole_cluster()) return;
  member_.emplace(std::move(setup.member), offer_, jitter_.Next(), current_, network, background,
                  host);
}

void Agent::OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) {
  if (type != FrameType::kCluster) {
    line_.OnFrame(connection);
    if (session_) session_->OnFrame(now, connection, type, payload);
    return;
  }
  std::optional<pb::ClusterMessage> message = ParseCluster(type, payload);
  if (!message || !member_) return;
  if (connection == line_.carrier()) network_.Deliver(now, connection, *message, *this);
  if (auto later = member_->OnMessage(now, connection, *std::move(message))) {
    FollowJob(now, *std::move(later));
    read_now_ |= member_->seated();
  }
}

void Agent::OnClosed(Time now, ConnectionId connection) {
  line_.OnClosed(now, connection);
  if (session_) session_->OnClosed(connection);
  if (member_) member_->OnClosed(now, connection);
}

void Agent::OnProcess(Time now, const pb::ProcessReport& change) {
  if (!session_) return;
  session_->processes().OnProcess(change);
  read_now_ |= session_->own_master().OnProcess(now, change);
}

Time Agent::Poll(Time now) {
  if (answer_) OnAnswer(now, *std::exchange(answer_, std::nullopt));
  if (member_) member_->SetAside(now < aside_until_);
  Time wake = member_ ? member_->Poll(now) : Time::max();
  if (now < aside_until_) wake = std::min(wake, aside_until_);
  if (member_ && !member_->refusal().ok()) exit_ = member_->refusal();
  read_now_ |= member_ && member_->TakeLookedUp();
  wake = std::min(wake, FollowMaster(now));
  if (session_) wake = std::min(wake, session_->Poll(now));
  const bool idle = !session_ || session_->processes().active() == 0;
  if (idle && current_.job.ended()) RetireJob();
  if (exit_) return Time::max();
  const bool handed_over = HandOver(now);
  if (now < next_handover_) wake = std::min(wake, next_handover_);
  if (machine().draining()) {
    // Until a server's successor has caught up, the files here may become a shard's last copy.
    const bool needed = !handed_over || !idle || (session_ && session_->HoldsReplicas());
    if (!needed || now >= drain_deadline_) exit_.emplace();
  }
  if (exit_) return Time::max();
  if (member_) wake = std::min({wake, WatchSuspended(now), MakeTwins(now)});
  if (session_ && !keeping_mark_) KeepStoreMark();
  if (session_ && session_->disk_trial() && !trying_disk_) TryDisk(*session_->disk_trial());
  if (session_ && session_->link_trial() && !trying_link_) TryLink(*session_->link_trial());
  if (now >= NextRead()) UseStore(now);
  return std::min({wake, drain_deadline_, NextRead()});
}

Time Agent::FollowMaster(Time now) {
  if (!session_) return Time::max();
  const pb::CurrentJob& job = current_.job;
  MasterLine::Route route;
  if (!job.address().empty()) {
    route.master = NameOfMaster(job);
    if (election_.IsMine(job)) {
      route.address = job.address();
    } else if (member_) {
      route.carrier = member_->LinkTo(job.agent());
    }
  }
  const Time wake = session_->ended() ? Time::max() : line_.Follow(now, route);
  if (attached_ != line_.connection()) {
    attached_ = line_.connection();
    session_->Attach(now, attached_);
  }
  return wake;
}

void Agent::Drain(Time now) {
  // A local cluster has nowhere to move its work, and a second notice means "now".
  if (machine().whole_cluster() || machine().draining()) exit_.emplace();
  offer_.mutable_machine()->set_draining(true);
  drain_deadline_ = now + drain_time_;
  if (member_) member_->Drain();
  if (session_) session_->Drain();
}

bool Agent::ReleaseClaim(pb::CurrentJob& current) const {
  if (!election_.IsMine(current) || current.ended()) return false;
  current.clear_agent();
  current.clear_address();
  return true;
}

// No master moves the replicas of a job that is suspended, or waits to be resumed. Returns whether
// none is left here that should go, because the machine drains or the job has outgrown it.
bool Agent::HandOver(Time now) {
  const auto should_go = [this](const pb::CurrentJob& job) {
    return machine().draining() || std::ranges::count(job.outgrown(), machine().name()) > 0;
  };
  if (!should_go(current_.job) && std::ranges::none_of(current_.job.earlier(), should_go))
    return true;
  std::vector<pb::CurrentJob> jobs = JobRecords(current_.job);
  std::erase_if(jobs, [&](const pb::CurrentJob& job) {
    return !should_go(job) || !NeedsReplicas(job) || (session_ && session_->IsFor(job)) ||
           handed_over_.contains({job.job(), job.run()});
  });
  if (jobs.empty() || handing_over_ || now < next_handover_) return jobs.empty();
  handing_over_ = true;
  // Suspended jobs go first.
  std::ranges::stable_sort(jobs, {}, &pb::CurrentJob::ended);
  auto done = std::make_shared<decltype(handed_over_)>();
  background_.Run(
      kHandoverLane,
      [&host = host_, jobs, done] {
        for (const pb::CurrentJob& job : jobs) {
          if (host.HandOver(job).ok()) done->emplace(job.job(), job.run());
        }
      },
      [this, now, done] {
        handing_over_ = false;
        next_handover_ = now + jitter_.Around(kHandoverRetry);
        handed_over_.merge(*done);
      });
  return false;
}

Time Agent::WatchSuspended(Time now) {
  if (!election_.IsMine(current_.job) ||
      std::ranges::all_of(current_.job.earlier(), &pb::CurrentJob::ended)) {
    return Time::max();
  }
  if (now < next_watch_) return next_watch_;
  background_.Run(
      kWatchLane, [&host = host_, current = current_.job] { host.WatchSuspended(current); },
      [this, now] { next_watch_ = now + kSuspendedWatchInterval; });
  return next_watch_ = Time::max();
}

Time Agent::MakeTwins(Time now) {
  std::vector<pb::CurrentJob> jobs;
  for (const pb::CurrentJob& job : current_.job.earlier()) {
    if (!job.ended() && std::ranges::count(job.copiers(), machine().name()) > 0)
      jobs.push_back(job);
  }
  if (jobs.empty() || machine().draining()) return Time::max();
  if (now < next_twins_) return next_twins_;
  background_.Run(
      kHandoverLane,
      [&host = host_, jobs] {
        for (const pb::CurrentJob& job : jobs) host.MakeTwins(job);
      },
      [this, now] { next_twins_ = now + jitter_.Around(kHandoverRetry); });
  return next_twins_ = Time::max();
}

void Agent::KeepStoreMark() {
  std::optional<pb::StoreMark> mark = session_->TakeStoreMark();
  if (!mark) return;
  keeping_mark_ = true;
  background_.Run(
      kCleanLane,
      [&host = host_, job = current_.job.job(), mark] { host.KeepStoreMark(job, *mark); },
      [this, job = current_.job.job(), mark] {
        keeping_mark_ = false;
        if (session_ && current_.job.job() == job) session_->OnStoreMarkKept(*mark);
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

void Agent::TryLink(const std::string& address) {
  trying_link_ = true;
  auto status = std::make_shared<absl::Status>();
  background_.Run(
      kLinkLane,
      [&host = host_, job = current_.job.job(), address, status] {
        *status = host.TryLink(job, address);
      },
      [this, status] {
        trying_link_ = false;
        if (session_) session_->OnLinkTried(status->ok());
      });
}

Time Agent::NextRead() const {
  if (reading_) return Time::max();
  if (read_now_) return {};
  return !member_ || member_->follows_store() ? next_read_ : Time::max();
}

// Reads the current record, after trying to swap it if asked. The read shows who won.
void Agent::UseStore(Time now, std::optional<CurrentRecord> swap) {
  reading_ = true;
  read_now_ = false;
  asked_ = now;
  version_when_asked_ = current_.version;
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
  next_read_ = now + jitter_.Around(kReadInterval);
  if (!answer.ok()) {
    election_.StoreFailed();
    if (!member_ && !absl::IsUnavailable(answer.status())) exit_ = answer.status();
    // A record that cannot be read is no job. The agents must still hear that the store answers.
    if (member_ && current_.version == 0) member_->OnCurrent(now, /*is_mine=*/false);
    return;
  }
  // News may overtake a read. Otherwise a lower version means that the store was restored.
  if (answer->version < current_.version && current_.version != version_when_asked_) return;
  FollowJob(now, *answer);
  const bool has_master = !answer->job.address().empty() && !answer->job.ended();
  if (member_ && has_master && now - changed_ < kBeatMissedAfter) {
    next_read_ = now + jitter_.Around(kReadIntervalWhileBeating);
  }
  Observation seen{.asked = asked_, .answered = now, .current = *answer};
  if (session_) seen.own_master = session_->own_master().StateOf(answer->job.attempt());
  if (member_) seen.unseated_at = member_->SeenWithoutSeat(answer->job.agent());
  seen.hears_stray = member_ && member_->HearsStray();
  seen.lacks_links = member_ && member_->LacksLinks();
  std::optional<pb::CurrentJob> claim = election_.Observe(seen);
  if (claim && (!member_ || member_->seated())) Claim(now, *std::move(claim));
}

void Agent::FollowJob(Time now, CurrentRecord current) {
  if (!current.job.address().empty() && current.job.address() != current_.job.address()) {
    spdlog::info("the master is at {}", current.job.address());
  }
  if (current.version != current_.version) changed_ = now;
  const bool has_new_master = current.job.attempt() != current_.job.attempt();
  current_ = std::move(current);
  const pb::CurrentJob& job = current_.job;
  if (member_) member_->OnCurrent(now, election_.IsMine(job));
  if (session_ && !session_->IsFor(job)) LeaveJob();
  // A restored store may have forgotten the end that a master announced. The next master can find
  // that out only from the agents, and an ended session would never report to it.
  if (session_ && session_->ended() && has_new_master && !job.ended()) LeaveJob();
  if (current_.version == 0) {
    if (machine().whole_cluster()) exit_.emplace();
    return;
  }
  std::string jobs = job.job();
  for (const pb::CurrentJob& earlier : job.earlier()) {
    if (!earlier.discarded()) jobs += earlier.job();
  }
  if (std::exchange(cleaned_for_, jobs) != jobs) {
    background_.Run(
        kCleanLane, [&host = host_, job] { host.RemoveSpentJobs(job); }, [] {});
  }
  if (job.ended()) {
    if (session_) session_->End(now);
    return;
  }
  JobSession& session = session_ ? *session_ : JoinJob(now);
  if (election_.IsMine(job)) session.own_master().Ensure(now, job);
}

void Agent::Claim(Time now, pb::CurrentJob claim) {
  if (machine().draining()) {
    if (!election_.IsMine(current_.job)) return;
    // Its work and its replicas have yet to be moved: by another's master, if there can be one.
    if (member_ && member_->KnowsUntriedAgent()) {
      pb::CurrentJob released = current_.job;
      ReleaseClaim(released);
      return UseStore(now, CurrentRecord{std::move(released), current_.version});
    }
  }
  if (now < aside_until_ && !election_.IsMine(current_.job)) return;
  // This machine may have been mended since it stood aside.
  if (now >= aside_until_ && std::exchange(aside_until_, {}) != Time()) {
    session_->own_master().Forgive();
  }
  if (const auto reason = session_->own_master().HopelessBecause()) {
    claim = GiveUpMaster(now, *reason);
  }
  const std::string& crash = session_->own_master().last_crash();
  if (election_.IsMine(current_.job) && !crash.empty()) claim.set_last_crash(crash);
  UseStore(now, CurrentRecord{std::move(claim), current_.version});
}

// The fault may be this machine's, so the job ends only if no other does better.
pb::CurrentJob Agent::GiveUpMaster(Time now, const std::string& reason) {
  pb::CurrentJob next = current_.job;
  if (!member_ || !member_->KnowsUntriedAgent() || next.failed_on_size() >= kMostMachinesTried) {
    next.set_ended(true);
    next.set_abandoned(reason);
    return next;
  }
  aside_until_ = now + kStandAside;
  next.add_failed_on(machine().name());
  ReleaseClaim(next);
  return next;
}

JobSession& Agent::JoinJob(Time now) {
  pb::AgentReport report = machine();
  report.set_incarnation(jitter_.Next());
  if (current_.job.custom_worker() &&
      !RunsCustomWorker(offer_, !current_.job.code_sha256().empty())) {
    report.set_runs_workers(false);
  }
  return session_.emplace(now, network_, host_.JoinJob(current_.job), std::move(report),
                          current_.job, host_.RecallStoreMark(current_.job.job()));
}

void Agent::LeaveJob() {
  if (!session_) return;
  line_.Close();
  attached_ = 0;
  aside_until_ = {};
  session_.reset();
  host_.LeaveJob();
}

void Agent::RetireJob() {
  LeaveJob();
  if (machine().whole_cluster()) {
    exit_.emplace();
  } else if ((current_.job.succeeded() || current_.job.discarded()) &&
             std::exchange(retired_, current_.job.job()) != current_.job.job()) {
    // A job that failed or was cancelled keeps its servers' folders, to be resumed.
    background_.Run(
        kCleanLane, [&host = host_, job = retired_] { host.RemoveServers(job); }, [] {});
  }
}

}  // namespace nightjar
