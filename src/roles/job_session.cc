#include "roles/job_session.h"

#include <absl/random/random.h>
#include <spdlog/spdlog.h>

#include "os/machine.h"
#include "protocol/control.h"

namespace nightjar {
namespace {

constexpr Duration kReconnectDelay = 300ms;
constexpr Duration kWorkerGrace = 10s;
constexpr Duration kMissedBeat = 1500ms;
constexpr size_t kMostUnsentBytes = 1 << 20;

}  // namespace

JobSession::JobSession(EventLoop& loop, pb::AgentReport machine, ProcessSetup setup,
                       const pb::CurrentJob& current)
    : loop_(loop),
      machine_(std::move(machine)),
      processes_(setup, current.job(), current.custom_worker()),
      run_(current.run()),
      report_interval_(std::max(current.report_interval_ms(), 1U) * 1ms),
      earlier_cpu_seconds_(machine_.whole_cluster() ? 0 : OwnCpuSeconds()) {
  machine_.set_job(current.job());
  machine_.set_incarnation(absl::Uniform<uint64_t>(absl::BitGen()));
  machine_.set_disk_bytes(DescribeMachine(setup.folder.root()).disk_bytes());
  if (current.custom_worker() && setup.program.empty()) machine_.set_runs_workers(false);
}

void JobSession::FollowMaster(const pb::CurrentJob& current) {
  if (current.address().empty()) doubts_master_at_ = {};
  if (current.address().empty() || current.attempt() <= master_attempt_) return;
  master_attempt_ = current.attempt();
  master_address_ = current.address();
  spdlog::info("master attempt {} is at {}", master_attempt_, master_address_);
  Disconnect();
  next_connect_ = {};
  doubts_master_at_ = Time::clock::now() + kMissedBeat;
  processes_.SetMasterAddress(master_address_);
}

void JobSession::Disconnect() {
  if (connection_ != 0) loop_.Close(std::exchange(connection_, 0));
}

void JobSession::OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) {
  if (connection != connection_) return;
  const std::optional<pb::Control> message = ParseControl(payload);
  if (type != FrameType::kControl || !message) return Disconnect();
  if (!ended()) doubts_master_at_ = now + kMissedBeat;
  if (message->has_launch()) {
    const pb::Launch& launch = message->launch();
    const pb::ProcessId::Role role = launch.process().role();
    const bool offered = role == pb::ProcessId::WORKER   ? machine_.runs_workers()
                         : role == pb::ProcessId::SERVER ? machine_.runs_servers()
                                                         : false;
    if (offered && launch.incarnation() == machine_.incarnation() &&
        launch.job().id() == machine_.job()) {
      processes_.Launch(launch);
    }
  } else if (message->has_stop()) {
    processes_.Stop(message->stop().process());
  } else if (message->dismiss().job_ended()) {
    End(now);
  }
}

void JobSession::OnClosed(Time /*now*/, ConnectionId connection) {
  if (connection != connection_) return;
  connection_ = 0;
  doubts_master_at_ = {};
  if (absl::IsUnauthenticated(loop_.close_cause())) {
    spdlog::error("the master at {} has another secret: give every agent the same secret file",
                  master_address_);
  }
}

Time JobSession::Poll(Time now) {
  if (ended()) {
    if (now < kill_at_) return kill_at_;
    processes_.KillWorkers();
    return Time::max();
  }
  const Time next_start = processes_.StartSome(now);
  if (master_address_.empty()) return next_start;
  if (connection_ == 0) {
    if (now < next_connect_) return std::min(next_start, next_connect_);
    connection_ = loop_.Connect(master_address_);
    next_report_ = now;
    next_connect_ = now + kReconnectDelay + static_cast<int>(machine_.incarnation() % 200) * 1ms;
  }
  if (processes_.has_news()) {
    // A long report is not repeated for each of hundreds of starts.
    next_report_ = std::min(next_report_,
                            last_report_ + Duration(20us) * static_cast<int>(processes_.active()));
  }
  if (now >= next_report_) Report(now);
  return std::min(next_start, next_report_);
}

void JobSession::Report(Time now) {
  pb::Control message;
  pb::AgentReport& report = *message.mutable_agent_report();
  report = machine_;
  report.set_cpu_seconds(OwnCpuSeconds() - earlier_cpu_seconds_);
  processes_.FillReport(report);
  if (loop_.UnsentBytes(connection_) < kMostUnsentBytes) SendControl(loop_, connection_, message);
  last_report_ = now;
  next_report_ = now + report_interval_;
  if (machine_.whole_cluster()) {
    // The model's report takes its CPU time from the last of these, so a short job needs fresh
    // ones.
    const Duration least = 5ms + Duration(200us) * static_cast<int>(processes_.active());
    next_report_ = std::min(next_report_, now + std::max(least, (now - started_) / 100));
  }
}

void JobSession::Drain() {
  machine_.set_draining(true);
  processes_.DropSpares();
  next_report_ = {};
}

void JobSession::End(Time now) {
  if (ended()) return;
  kill_at_ = now + kWorkerGrace;
  doubts_master_at_ = {};
  processes_.Close();
}

}  // namespace nightjar
