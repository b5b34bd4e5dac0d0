#include "core/replica/read_gate.h"

#include <algorithm>

namespace nightjar {

ReadGate::~ReadGate() {
  for (const auto& reads : parked_) {
    for (const auto& [clock, read] : reads) Refund(read);
  }
  for (const ParkedRead& read : allowed_) Refund(read);
}

void ReadGate::Refund(const ParkedRead& read) {
  if (read.sections) context_.parked_bytes -= read.sections->size();
}

uint64_t ReadGate::SpareTicks(std::span<const Section> sections) const {
  uint64_t spare = UINT32_MAX;
  for (const Section& section : sections) {
    const TaskClock lowest = std::min(ledger_.lowest_clock(section.matrix), TaskClock(INT64_MAX));
    const TaskClock highest_allowed = lowest + context_.job().staleness();
    spare = std::min<uint64_t>(spare, highest_allowed - std::min(highest_allowed, section.clock));
  }
  return spare;
}

void ReadGate::Park(ParkedRead read, ByteView sections) {
  // A turn has no keys, and would lose its place in the queue if it had to be sent again.
  if (read.turn || context_.parked_bytes + sections.size() <= context_.setup.limits.parked_bytes) {
    context_.parked_bytes += sections.size();
    read.sections = Bytes(sections);
  }
  Place(std::move(read));
}

void ReadGate::Place(ParkedRead read) {
  const auto unmet =
      std::ranges::find_if(read.needs, [&](const SectionHeader& need) { return !Allows(need); });
  read.allowed = context_.now;
  if (unmet == read.needs.end()) return allowed_.push_back(std::move(read));
  const SectionHeader need = *unmet;
  parked_[need.matrix].emplace(ClockNeeded(need), std::move(read));
  ++waiting_;
}

void ReadGate::Recheck() {
  for (MatrixId matrix = 0; matrix < parked_.size(); ++matrix) {
    auto& reads = parked_[matrix];
    while (!reads.empty() && reads.begin()->first <= ledger_.lowest_clock(matrix)) {
      --waiting_;
      Place(std::move(reads.extract(reads.begin()).mapped()));
    }
  }
}

std::optional<ParkedRead> ReadGate::TakeAllowed(
    absl::FunctionRef<bool(const ParkedRead&)> has_room) {
  const auto found = std::ranges::find_if(allowed_, has_room);
  if (found == allowed_.end()) return std::nullopt;
  ParkedRead read = std::move(*found);
  allowed_.erase(found);
  Refund(read);
  return read;
}

void ReadGate::Forget(uint64_t session, std::span<const uint64_t> ids) {
  const auto forget = [&](const ParkedRead& read) {
    const bool goes = read.session == session && std::ranges::count(ids, read.id) > 0;
    if (goes) Refund(read);
    return goes;
  };
  for (auto& reads : parked_) {
    waiting_ -= std::erase_if(reads, [&](const auto& entry) { return forget(entry.second); });
  }
  std::erase_if(allowed_, forget);
}

std::vector<TaskIndex> ReadGate::HoldingTasks() const {
  std::vector<TaskIndex> holding;
  for (TaskIndex task = 0; task < ledger_.tasks() && waiting_ > 0; ++task) {
    for (MatrixId matrix = 0; matrix < parked_.size(); ++matrix) {
      const auto& reads = parked_[matrix];
      if (reads.empty() || !ledger_.IsBelow(task, matrix, reads.begin()->first)) continue;
      holding.push_back(task);
      break;
    }
  }
  return holding;
}

}  // namespace nightjar
