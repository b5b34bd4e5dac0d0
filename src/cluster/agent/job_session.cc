#include "cluster/agent/job_session.h"

#include "core/protocol/control.h"

namespace nightjar {
namespace {

constexpr Duration kWorkerGrace = 10s;
constexpr Duration kBlockedRetry = 20ms;

}  // namespace

JobSession::JobSession(Time now, Network& network, Launcher& launcher, pb::AgentReport machine,
                       const pb::CurrentJob& current, pb::StoreMark store_mark)
    : network_(network),
      launcher_(launcher),
      machine_(std::move(machine)),
      carrier_(network, machine_.incarnation()),
      run_(current.run()),
      custom_worker_(current.custom_worker()),
      started_(now),
      store_mark_(std::move(store_mark)) {
  machine_.set_job(current.job());
}

void JobSession::Attach(Time now, ConnectionId master) {
  connection_ = master;
  if (master == 0) return;
  reported_ = false;
  carrier_.StartOver(now);
}

void JobSession::OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) {
  if (connection != connection_) {
    slow_frames_.OnFrame(connection);
    return carrier_.OnFrame(now, connection, type, payload);
  }
  const std::optional<pb::Control> message = ParseControl(payload);
  if (type != FrameType::kControl || !message) return;
  message->has_process() ? carrier_.Deliver(message->process(), payload) : OnOrder(now, *message);
}

void JobSession::OnOrder(Time now, const pb::Control& message) {
  if (message.has_launch()) {
    const pb::Launch& launch = message.launch();
    const pb::ProcessId::Role role = launch.process().role();
    // An agent that has given up the role still lets the job copy the replicas on its disk.
    const bool offered = role == pb::ProcessId::WORKER ? machine_.runs_workers()
                         : role == pb::ProcessId::SERVER
                             ? machine_.runs_servers() || HoldsReplicas()
                             : false;
    if (offered && launch.incarnation() == machine_.incarnation() &&
        launch.job().id() == machine_.job()) {
      processes_.Launch(launch);
    }
  } else if (message.has_report_schedule()) {
    carrier_.SetSchedule(now, message.report_schedule());
  } else if (message.has_roll_call()) {
    carrier_.Answer(now, message.roll_call());
  } else if (message.has_discard()) {
    processes_.Discard(message.discard().server());
  } else if (message.store_mark().saves() > store_mark_.saves()) {
    store_mark_ = message.store_mark();
    store_mark_is_new_ = true;
  } else if (message.has_stop()) {
    processes_.Stop(message.stop().process());
  } else if (message.has_disk_trial()) {
    disk_trial_ = std::min<uint64_t>(message.disk_trial().bytes(), kMaxFrameBytes);
  } else if (message.has_link_trial()) {
    link_trial_ = message.link_trial().address();
  } else if (message.has_link_survey()) {
    link_survey_ = message.link_survey();
  } else if (message.dismiss().job_ended()) {
    End(now);
  }
}

Time JobSession::Poll(Time now) {
  if (ended()) {
    if (now < kill_at_) return kill_at_;
    processes_.KillAll(pb::ProcessId::WORKER);
    return Time::max();
  }
  const Time next_start = processes_.StartSome(now) ? now : processes_.ContinueServers(now);
  if (connection_ == 0) return next_start;
  if (!slow_frames_.Look(now, network_).empty()) {
    network_.Send(connection_, FrameType::kControl, SlowFrames::Notice(), nullptr);
  }
  if (processes_.has_news()) {
    // A long report is not repeated for each of hundreds of starts.
    next_description_ = std::min(
        next_description_, described_ + Duration(20us) * static_cast<int>(processes_.active()));
  }
  const Time next_call = carrier_.CallRollIfDue(now);
  const auto due = [&] { return std::min(next_description_, carrier_.NextDispatch()); };
  if (now >= due()) {
    // A report never queues behind another, so a master that falls behind gets fewer.
    if (reported_ && network_.UnsentBytes(connection_) > 0) {
      return std::min(next_start, now + kBlockedRetry);
    }
    Report(now, now >= next_description_ || processes_.has_news() || carrier_.IsRegular());
  }
  return std::min({next_start, next_call, due()});
}

void JobSession::Report(Time now, bool describe) {
  pb::Control message;
  carrier_.Dispatch(now, message);
  if (describe) {
    pb::AgentReport& report = *message.mutable_agent_report() = machine_;
    report.set_recalled(recalled_ && !report.draining());
    if (recalled_) report.set_draining(true);
    if (drain_deadline_ > now)
      report.set_notice_ms(std::min<int64_t>((*drain_deadline_ - now) / 1ms, UINT32_MAX));
    report.set_disk_answered(std::exchange(disk_answered_, false));
    report.set_link_answered(std::exchange(link_answered_, false));
    if (surveyed_) *report.mutable_surveyed() = *std::exchange(surveyed_, {});
    report.set_written_us(now.time_since_epoch() / 1us);
    if (store_mark_.has_saves()) *message.mutable_kept_mark() = store_mark_;
    launcher_.Describe(report);
    reported_replicas_ = !report.server_disks().empty();
    processes_.FillReport(report);
    described_ = now;
    // The model's report takes its CPU time from the last one, so a short job needs fresh ones.
    const Duration least = 5ms + Duration(200us) * static_cast<int>(processes_.active());
    next_description_ =
        machine_.whole_cluster() ? now + std::max(least, (now - started_) / 100) : Time::max();
  }
  SendControl(network_, connection_, message);
  reported_ = true;
}

std::optional<pb::StoreMark> JobSession::TakeStoreMark() {
  return std::exchange(store_mark_is_new_, false) ? std::optional(store_mark_) : std::nullopt;
}

void JobSession::OnStoreMarkKept(const pb::StoreMark& mark) {
  if (connection_ == 0 || !reported_ || ended()) return;
  pb::Control message;
  *message.mutable_store_mark() = mark;
  SendControl(network_, connection_, message);
}

void JobSession::OnDiskTried(bool answered) {
  if (!std::exchange(disk_trial_, std::nullopt) || !answered) return;
  disk_answered_ = true;
  next_description_ = {};
}

void JobSession::OnLinkTried(bool answered) {
  if (!std::exchange(link_trial_, std::nullopt) || !answered) return;
  link_answered_ = true;
  next_description_ = {};
}

void JobSession::OnLinksSurveyed(pb::LinkSurvey answered) {
  surveyed_ = std::move(answered);
  next_description_ = {};
}

void JobSession::Drain(Time deadline) {
  drain_deadline_ = deadline;
  machine_.set_draining(true);
  launcher_.WindDown();
  next_description_ = {};
}

void JobSession::SetRecalled(bool recalled) {
  if (std::exchange(recalled_, recalled) != recalled) next_description_ = {};
}

// This also holds after the master has announced the end. Only the current record, which comes
// later, says whether the job can be resumed.
bool JobSession::HoldsReplicas() {
  pb::AgentReport report;
  launcher_.Describe(report);
  return !report.server_disks().empty();
}

void JobSession::End(Time now) {
  if (ended()) return;
  // A server has nothing left to save, while a custom worker may have last things to do.
  kill_at_ = custom_worker_ ? now + kWorkerGrace : now;
  launcher_.WindDown();
  carrier_.DismissAll();
  processes_.Close();
  processes_.KillAll(pb::ProcessId::SERVER);
}

}  // namespace nightjar
