#include "agent/job_session.h"

#include "protocol/control.h"

namespace nightjar {
namespace {

constexpr Duration kReconnectDelay = 300ms;
constexpr Duration kWorkerGrace = 10s;
constexpr size_t kMostUnsentBytes = 1 << 20;

}  // namespace

JobSession::JobSession(Time now, Network& network, Launcher& launcher, pb::AgentReport machine,
                       const pb::CurrentJob& current)
    : network_(network),
      launcher_(launcher),
      machine_(std::move(machine)),
      run_(current.run()),
      custom_worker_(current.custom_worker()),
      report_interval_(std::max(current.report_interval_ms(), 1U) * 1ms),
      started_(now) {
  machine_.set_job(current.job());
}

void JobSession::FollowMaster(const pb::CurrentJob& current) {
  if (current.address().empty() || current.attempt() <= master_attempt_) return;
  master_attempt_ = current.attempt();
  master_address_ = current.address();
  Disconnect();
  next_connect_ = {};
  launcher_.SetMasterAddress(master_address_);
}

void JobSession::Disconnect() {
  if (connection_ != 0) network_.Close(std::exchange(connection_, 0));
}

void JobSession::OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) {
  if (connection != connection_) return;
  const std::optional<pb::Control> message = ParseControl(payload);
  if (type != FrameType::kControl || !message) return Disconnect();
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
  } else if (message->has_discard()) {
    processes_.Discard(message->discard().server());
  } else if (message->has_stop()) {
    processes_.Stop(message->stop().process());
  } else if (message->has_disk_trial()) {
    disk_trial_ = std::min<uint64_t>(message->disk_trial().bytes(), kMaxFrameBytes);
  } else if (message->dismiss().job_ended()) {
    End(now);
  }
}

void JobSession::OnClosed(ConnectionId connection) {
  if (connection == connection_) connection_ = 0;
}

Time JobSession::Poll(Time now) {
  if (ended()) {
    if (now < kill_at_) return kill_at_;
    processes_.KillAll(pb::ProcessId::WORKER);
    return Time::max();
  }
  const Time next_start = processes_.StartSome() ? now : Time::max();
  if (master_address_.empty()) return next_start;
  if (connection_ == 0) {
    if (now < next_connect_) return std::min(next_start, next_connect_);
    connection_ = network_.Connect(master_address_);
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
  report.set_disk_answered(std::exchange(disk_answered_, false));
  launcher_.Describe(report);
  processes_.FillReport(report);
  if (network_.UnsentBytes(connection_) < kMostUnsentBytes)
    SendControl(network_, connection_, message);
  last_report_ = now;
  next_report_ = now + report_interval_;
  if (machine_.whole_cluster()) {
    // The model's report takes its CPU time from the last one, so a short job needs fresh ones.
    const Duration least = 5ms + Duration(200us) * static_cast<int>(processes_.active());
    next_report_ = std::min(next_report_, now + std::max(least, (now - started_) / 100));
  }
}

void JobSession::OnDiskTried(bool answered) {
  if (!std::exchange(disk_trial_, std::nullopt) || !answered) return;
  disk_answered_ = true;
  next_report_ = {};
}

void JobSession::Drain() {
  machine_.set_draining(true);
  launcher_.WindDown();
  next_report_ = {};
}

void JobSession::End(Time now) {
  if (ended()) return;
  // A server has nothing left to save, while a custom worker may have last things to do.
  kill_at_ = custom_worker_ ? now + kWorkerGrace : now;
  launcher_.WindDown();
  processes_.Close();
  processes_.KillAll(pb::ProcessId::SERVER);
}

}  // namespace nightjar
