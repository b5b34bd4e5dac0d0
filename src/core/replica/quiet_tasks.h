// When a primary last heard from each task, and which of them it names to the master.
#pragma once

#include <functional>
#include <map>

#include "core/replica/context.h"
#include "core/replica/ledger.h"

namespace nightjar {

class QuietTasks {
 public:
  // A shorter silence is never reported.
  static constexpr Duration kNotable = 750ms;

  QuietTasks(ServerContext& context, const Ledger& tip, const Ledger& committed)
      : context_(context), tip_(tip), committed_(committed), heard_(tip.tasks(), context.now) {}

  // Also call this when a task could not make itself heard until now.
  void Hear(TaskIndex task);
  void OnJoin(TaskIndex task) {
    heard_.resize(tip_.tasks(), context_.now);
    Hear(task);
  }
  // A task cannot step while its read is parked, so its silence counts from the answer. A waiting
  // worker still sends pulses, so this, unlike Hear, does not excuse a pulse that is overdue.
  void OnReadAnswered(TaskIndex task) { heard_[task] = context_.now; }
  Duration QuietFor(TaskIndex task) const { return context_.now - heard_[task]; }
  // A pulse shows that the worker's machine runs, but not that its program gets anywhere.
  void OnPulse(TaskIndex task, AttemptNumber attempt, ConnectionId connection);
  // Has the server report soon if one has stopped. A paused connection's are not being read.
  void CheckPulses(const std::function<bool(ConnectionId)>& is_paused);
  // Reads wait for the `holding` tasks, which ascend. The `paused` ones are not being read.
  void Report(std::span<const TaskIndex> holding, std::span<const TaskIndex> paused,
              pb::ServerReport& report) const;

 private:
  struct Pulse {
    ConnectionId connection;
    AttemptNumber attempt;
    Time heard;
    bool missed = false;
  };

  ServerContext& context_;
  const Ledger& tip_;
  const Ledger& committed_;
  std::vector<Time> heard_;
  std::map<TaskIndex, Pulse> pulses_;
  Time next_check_;
};

}  // namespace nightjar
