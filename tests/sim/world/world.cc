#include "sim/world/world.h"

#include <absl/strings/str_format.h>

#include <algorithm>

#include "sim/world/process.h"

namespace nightjar::sim {
namespace {
constexpr Time kStart = Time(1000h);  // A real steady clock does not start at zero either.
}

World::World(uint64_t seed, WorldOptions options)
    : options_(options), random_(seed), now_(kStart) {}

World::~World() { EndAllProcesses(); }

void World::EndAllProcesses() {
  for (auto& process : processes_) process->Discard();
}

void World::After(Duration delay, std::function<void()> action, Process* process) {
  if (free_actions_.empty()) {
    free_actions_.push_back(actions_.size());
    actions_.emplace_back();
  }
  actions_[free_actions_.back()] = {std::move(action), process};
  events_.push_back({now_ + delay, NewId(), free_actions_.back()});
  free_actions_.pop_back();
  std::push_heap(events_.begin(), events_.end());
}

bool World::RunUntil(const std::function<bool()>& done, Duration limit) {
  const Time deadline = now_ + limit;
  while (!done()) {
    if (events_.empty() || events_.front().time > deadline) {
      now_ = deadline;
      return false;
    }
    std::pop_heap(events_.begin(), events_.end());
    const Event event = events_.back();
    events_.pop_back();
    now_ = event.time;
    Action action = std::move(actions_[event.action]);
    free_actions_.push_back(event.action);
    if (action.process == nullptr || action.process->state_ == Process::State::kRunning) {
      action.run();
    } else if (action.process->paused()) {
      action.process->held_.push_back(std::move(action.run));
    }
  }
  return true;
}

void World::RunFor(Duration span) {
  RunUntil([] { return false; }, span);
}

Process& World::Spawn(std::string name, MachineId machine) {
  processes_.push_back(std::make_unique<Process>(*this, name, machine));
  return *(listeners_[std::move(name)] = processes_.back().get());
}

Process* World::Listener(const std::string& address) const {
  const auto found = listeners_.find(address);
  return found == listeners_.end() ? nullptr : found->second;
}

void World::Meet(MachineId caller, MachineId callee, std::function<void()> then) {
  const std::pair<MachineId, MachineId> pair = std::minmax(caller, callee);
  const auto [meeting, is_new] = meetings_.try_emplace(pair);
  if (caller == callee || (!is_new && meeting->second.empty())) return then();
  meeting->second.push_back(std::move(then));
  if (!is_new) return;
  processor(caller).SpendOnFirstContact([this, callee, pair] {
    processor(callee).SpendOnFirstContact([this, pair] {
      for (const auto& waiter : std::exchange(meetings_[pair], {})) waiter();
    });
  });
}

void World::ForgetContacts() {
  absl::erase_if(meetings_, [](const auto& meeting) { return meeting.second.empty(); });
}

void World::Block(MachineId from, MachineId to) {
  if (from != to) blocked_.emplace(from, to);
}

void World::Unblock(MachineId from, MachineId to) { blocked_.erase({from, to}); }

void World::Heal() {
  options_.transfer_time = nullptr;
  blocked_.clear();
  all_blocked_ = false;
}

void World::AddToFingerprint(uint64_t value) {
  fingerprint_ = Mix64(fingerprint_ ^ value) + now_.time_since_epoch().count();
}

void World::WriteTrace(const std::string& line) const {
  const std::chrono::duration<double> elapsed = now_ - kStart;
  *options_.trace << absl::StrFormat("%10.6f %s\n", elapsed.count(), line) << std::flush;
}

}  // namespace nightjar::sim
