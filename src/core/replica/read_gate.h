// Enforces the staleness bound: a read is parked until every task's committed clock is high enough.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>

#include "core/replica/context.h"
#include "core/replica/ledger.h"

namespace nightjar {

struct ParkedRead {
  ConnectionId connection = 0;
  uint64_t session = 0;
  uint64_t id = 0;
  Time arrived;
  size_t reply_bytes = 0;
  std::vector<SectionHeader> needs;
  bool turn = false;
  uint64_t turn_rows = 0;
  Time allowed;                   // By the bound.
  std::optional<Bytes> sections;  // Absent if there was no room. The worker then sends it again.
};

class ReadGate {
 public:
  ReadGate(ServerContext& context, const Ledger& ledger)
      : context_(context), ledger_(ledger), parked_(context.job().matrices_size()) {}
  ~ReadGate();
  ReadGate(const ReadGate&) = delete;
  ReadGate& operator=(const ReadGate&) = delete;

  bool Allows(const SectionHeader& section) const {
    return ledger_.lowest_clock(section.matrix) >= ClockNeeded(section);
  }
  // How much higher the clocks of an allowed read could be.
  uint64_t SpareTicks(std::span<const Section> sections) const;
  void Park(ParkedRead read, ByteView sections);
  // Call when the ledger has changed.
  void Recheck();
  // Takes the oldest read that the bound allows and `has_room` accepts.
  std::optional<ParkedRead> TakeAllowed(absl::FunctionRef<bool(const ParkedRead&)> has_room);
  void Forget(uint64_t session, std::span<const uint64_t> ids);

  bool has_allowed() const { return !allowed_.empty(); }
  size_t waiting() const { return waiting_; }
  // The tasks that keep the next reads waiting.
  std::vector<TaskIndex> HoldingTasks() const;

 private:
  TaskClock ClockNeeded(const SectionHeader& section) const {
    return section.clock - std::min<TaskClock>(section.clock, context_.job().staleness());
  }
  void Place(ParkedRead read);
  void Refund(const ParkedRead& read);

  ServerContext& context_;
  const Ledger& ledger_;
  // Each read is filed under the first matrix that it waits for, by the clock that it needs.
  std::vector<std::multimap<TaskClock, ParkedRead>> parked_;
  size_t waiting_ = 0;
  std::deque<ParkedRead> allowed_;
};

}  // namespace nightjar
