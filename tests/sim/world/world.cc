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

void World::After(Duration delay, std::function<void()> action) {
  events_.push_back({now_ + delay, NewId(), std::move(action)});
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
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.time;
    event.action();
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

void World::Block(MachineId from, MachineId to) {
  if (from != to) blocked_.emplace(from, to);
}

void World::Unblock(MachineId from, MachineId to) { blocked_.erase({from, to}); }

void World::Heal() { blocked_.clear(); }

void World::AddToFingerprint(uint64_t value) {
  fingerprint_ = Mix64(fingerprint_ ^ value) + now_.time_since_epoch().count();
}

void World::WriteTrace(const std::string& line) const {
  const std::chrono::duration<double> elapsed = now_ - kStart;
  *options_.trace << absl::StrFormat("%10.6f %s\n", elapsed.count(), line) << std::flush;
}

}  // namespace nightjar::sim
