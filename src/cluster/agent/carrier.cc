#include "cluster/agent/carrier.h"

#include "core/protocol/report_rates.h"

namespace nightjar {
namespace {

// Later answers follow as news.
constexpr Duration kRollCallWait = 100ms;
// A master that has not yet sent a schedule may be swamped, so it is not pressed.
constexpr Duration kUnscheduledInterval = 10s;

}  // namespace

Carrier::~Carrier() {
  for (const auto& [connection, link] : links_) network_.Close(connection);
}

void Carrier::Add(Time now, const pb::ProcessId& process, ConnectionId link) {
  links_[link].process = process;
  links_[link].started = now;
  by_process_[KeyOf(process)] = link;
}

void Carrier::OnFrame(Time now, ConnectionId link, FrameType type, ByteView payload) {
  const auto found = links_.find(link);
  if (found == links_.end()) return;
  Link& from = found->second;
  pb::Control message;
  if (type == FrameType::kControl) message = ParseControl(payload).value_or(pb::Control());
  // A worker runs its user's code, and may speak only as itself.
  const bool is_server = from.process.role() == pb::ProcessId::SERVER;
  const bool is_report = is_server ? message.has_server_report() : message.has_worker_report();
  const bool is_answer =
      is_server ? message.has_fence() || message.has_cut_answer() : message.has_eval_result();
  if (!is_report && !is_answer) {
    network_.Close(link);
    return OnClosed(link);
  }
  *message.mutable_process() = from.process;
  if (!from.first_report) from.first_report = now;
  // A worker cannot know how long a wrapper script ran before its program.
  if (message.worker_report().has_start_ms()) {
    message.mutable_worker_report()->set_start_ms(std::max(
        message.worker_report().start_ms(), ToMilliseconds(*from.first_report - from.started)));
  }
  queue_.push_back(std::move(message));
  if (!is_report) return;
  if (from.report) queue_.erase(*from.report);
  from.report = std::prev(queue_.end());
  from.ready = true;
  if (std::exchange(from.awaited, false)) --awaited_;
}

void Carrier::OnClosed(ConnectionId link) {
  const auto closed = links_.extract(link);
  if (!closed) return;
  by_process_.erase(KeyOf(closed.mapped().process));
  if (closed.mapped().awaited) --awaited_;
}

void Carrier::Deliver(const pb::ProcessId& process, ByteView order) {
  const auto found = by_process_.find(KeyOf(process));
  if (found != by_process_.end()) network_.Send(found->second, FrameType::kControl, order, nullptr);
}

void Carrier::DismissAll() {
  pb::Control message;
  message.mutable_dismiss()->set_reason("the job has ended");
  message.mutable_dismiss()->set_job_ended(true);
  for (const auto& [connection, link] : links_) SendControl(network_, connection, message);
}

void Carrier::StartOver(Time now) {
  Forget();
  interval_ = std::max(interval_, kUnscheduledInterval);
  CallRoll(now);
}

// Of the interval, so that machines that had news together do not go on reporting together.
Duration Carrier::RandomShare() { return Duration(jitter_.Next() % interval_.count()); }

void Carrier::SetSchedule(Time now, const pb::ReportSchedule& schedule) {
  interval_ = std::max(schedule.interval_ms(), 1U) * 1ms;
  news_gap_ = schedule.news_gap_ms() * 1ms;
  next_call_ = std::min(next_call_, now + RandomShare());
}

void Carrier::Answer(Time now, const pb::RollCall& call) {
  answering_ = call;
  CallRoll(now);
}

void Carrier::CallRoll(Time now) {
  next_call_ = now + interval_;
  call_ends_ = std::min(call_ends_, now + kRollCallWait);
  pb::Control message;
  message.mutable_roll_call();
  for (auto& [connection, link] : links_) {
    if (!std::exchange(link.ready, false)) continue;
    link.awaited = true;
    ++awaited_;
    SendControl(network_, connection, message);
  }
}

Time Carrier::CallRollIfDue(Time now) {
  if (now >= next_call_) CallRoll(now);
  return next_call_;
}

bool Carrier::IsRegular() const {
  const auto has_reported = [](const auto& each) { return each.second.report.has_value(); };
  return calling() || (!links_.empty() && std::ranges::all_of(links_, has_reported));
}

Time Carrier::NextDispatch() const {
  if (calling()) return awaited_ == 0 ? Time() : call_ends_;
  return queue_.empty() ? Time::max() : next_news_;
}

void Carrier::Dispatch(Time now, pb::Control& message) {
  // Gaps that went unused are saved up, as in a token bucket.
  if (!calling() && !queue_.empty()) {
    next_news_ = std::max(std::min(next_news_, now), now - kNewsPerReport * news_gap_) + news_gap_;
    if (IsRegular()) next_call_ = std::max(next_call_, now + interval_ - RandomShare() / 4);
  }
  if (answering_) *message.mutable_answered() = *answering_;
  for (pb::Control& said : queue_) *message.add_carried() = std::move(said);
  Forget();
}

void Carrier::Forget() {
  queue_.clear();
  answering_.reset();
  for (auto& [connection, link] : links_) {
    link.awaited = false;
    link.report.reset();
  }
  awaited_ = 0;
  call_ends_ = Time::max();
}

}  // namespace nightjar
