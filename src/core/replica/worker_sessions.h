// The workers that are connected to a primary.
#pragma once

#include <map>
#include <optional>

#include "core/protocol/recent_keys.h"
#include "core/replica/context.h"
#include "core/storage/log_entry.h"

namespace nightjar {

// One worker's use of one connection, from its Hello until it is refused or the connection closes.
struct WorkerSession {
  static constexpr StepNumber kAllSteps = UINT64_MAX;

  uint64_t id;
  ConnectionId connection;
  TaskIndex task;
  AttemptNumber attempt;
  bool welcomed = false;
  bool refused = false;
  LogIndex last_push = 0;                     // The entry whose commit saves its newest step.
  std::optional<LogIndex> acknowledge_after;  // An acknowledgement waits for this entry.
  std::vector<uint64_t> open_reads;
  std::optional<Time> read_at;     // When a read was last answered, if one was since its last step.
  size_t partial_frame_bytes = 0;  // At the last round of heartbeats.
  Duration arriving_for{};         // The next request, while it is read and trickles.
  RecentKeys recent_keys;
  StepNumber most_acknowledged = kAllSteps;  // Lower only during a cut: see part_maker.h.
};

using WorkerSessions = std::map<ConnectionId, WorkerSession>;

// Null if that session has ended, even if its connection now carries another.
inline WorkerSession* FindSession(WorkerSessions& sessions, ConnectionId connection, uint64_t id) {
  const auto found = sessions.find(connection);
  return found != sessions.end() && found->second.id == id ? &found->second : nullptr;
}

}  // namespace nightjar
