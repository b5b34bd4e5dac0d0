#include "core/replica/quiet_tasks.h"

#include <algorithm>

#include "core/protocol/report_rates.h"

namespace nightjar {
namespace {

constexpr Duration kPulseLateness = 600ms;
constexpr Duration kCheckInterval = 50ms;
// A saturated primary misses pulses all the time, and must not swamp the master with that.
constexpr Duration kRestAfterAlarm = 1s;

}  // namespace

void QuietTasks::Hear(TaskIndex task) {
  heard_[task] = context_.now;
  if (const auto pulse = pulses_.find(task); pulse != pulses_.end())
    pulse->second.heard = context_.now;
}

void QuietTasks::OnPulse(TaskIndex task, AttemptNumber attempt, ConnectionId connection) {
  if (attempt == tip_.attempt(task)) pulses_[task] = {connection, attempt, context_.now};
}

void QuietTasks::CheckPulses(const std::function<bool(ConnectionId)>& is_paused) {
  if (context_.now < next_check_) return;
  next_check_ = context_.now + kCheckInterval;
  std::erase_if(pulses_, [this](const auto& each) {
    return each.second.attempt != tip_.attempt(each.first) || tip_.Mark(each.first).retired();
  });
  const Duration limit = PulseInterval(context_.job()) + kPulseLateness;
  for (auto& [task, pulse] : pulses_) {
    if (is_paused(pulse.connection)) pulse.heard = context_.now;
    const bool was_missed = std::exchange(pulse.missed, context_.now - pulse.heard >= limit);
    if (was_missed || !pulse.missed) continue;
    context_.report_soon = true;
    next_check_ = context_.now + kRestAfterAlarm;
  }
}

void QuietTasks::Report(std::span<const TaskIndex> holding, std::span<const TaskIndex> paused,
                        pb::ServerReport& report) const {
  std::vector<bool> is_paused(tip_.tasks());
  for (const TaskIndex task : paused) is_paused[task] = true;
  // Tasks at one pace have been quiet for half a step at the median, and at most for a whole one.
  std::vector<Time> heard = heard_;
  const auto median = heard.begin() + (std::ssize(heard) - 1) / 2;
  std::ranges::nth_element(heard, median);
  for (TaskIndex task = 0; task < committed_.tasks(); ++task) {
    if (const auto pulse = pulses_.find(task); pulse != pulses_.end() && pulse->second.missed) {
      context_.AddSilence(*report.mutable_silent_tasks(), task, pulse->second.attempt,
                          pulse->second.heard);
      report.mutable_silent_tasks()->rbegin()->set_pulse_stopped(true);
      continue;
    }
    // A quiet task that has fallen behind, or is overdue, is reported even before reads wait for
    // it, so that the master can replace it before the job stalls.
    const Duration quiet = QuietFor(task);
    const bool overdue = quiet > 2 * (context_.now - *median) && tip_.IsActive(task);
    const bool dropping = quiet >= kNotable && (tip_.IsBehind(task) || overdue);
    const bool holds = std::ranges::binary_search(holding, task);
    if (!dropping && !holds) continue;
    // A task whose steps are still on their way here is not the one that is late.
    if (tip_.steps(task) != committed_.steps(task) || is_paused[task]) continue;
    context_.AddSilence(*report.mutable_silent_tasks(), task, tip_.attempt(task), heard_[task]);
    report.mutable_silent_tasks()->rbegin()->set_early(!holds);
  }
}

}  // namespace nightjar
