// What a master has heard since it began. None of it is saved, and a new master starts without it.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "master/state/listening.h"
#include "protocol/control.h"
#include "protocol/master_state.pb.h"
#include "protocol/step_times.h"

namespace nightjar {

using MachineId = uint32_t;

// Names a task or a server.
struct Slot {
  pb::ProcessId::Role role;
  uint32_t id;

  static Slot Worker(TaskIndex id) { return {pb::ProcessId::WORKER, id}; }
  static Slot Server(ServerId id) { return {pb::ProcessId::SERVER, id}; }
  bool operator==(const Slot&) const = default;
  bool is_server() const { return role == pb::ProcessId::SERVER; }
  std::string Name() const;
  pb::ProcessId Process(AttemptNumber attempt) const;
};

// An attempt that is to be dismissed or stopped once its end is saved.
struct Supersession {
  Slot slot;
  AttemptNumber attempt;
  ConnectionId connection = 0;
};

// The master's contact with an agent or an attempt.
struct Contact {
  ConnectionId connection = 0;  // 0 while there is none.
  bool heard = false;
  Moment first_heard{};
  Moment last_heard{};    // Until it is heard: when the master began to expect it.
  Moment steady_since{};  // No report has been overdue since.
  std::optional<Moment> closed;
  RecentMaximum lateness;  // Of its reports.
};

struct MachineView : Contact {
  pb::AgentReport report;
  uint32_t workers = 0;  // Placed here in the draft.
  std::vector<ServerId> servers;
  std::vector<Supersession> strays;  // Ended in the draft, and not yet stopped.
  bool hosts_master = false;
  RecentShare busy_cores{10};

  std::optional<Moment> trouble;  // When an attempt here last lost its disk or its peers.
  std::optional<Moment> disk_failed;
  std::optional<Moment> found_slow;

  uint32_t load() const { return workers + static_cast<uint32_t>(servers.size()); }
  bool HasDisk(ServerId server) const;
  uint32_t cores() const { return std::max(report.cores(), 1U); }
};

// Starts afresh with each attempt.
struct ProcessView : Contact {
  std::optional<pb::ProcessReport> seen;  // By its agent.
  Moment seen_since{};                    // In that state.
  uint64_t listed_in = 0;                 // The last agent report that named it.
  bool vanished = false;                  // Its agent once listed it, and no longer does.
  ConnectionId launched_on = 0;
  ConnectionId greeted_on = 0;  // The connection that has had the whole placement.
};

struct WorkerView : ProcessView {
  pb::WorkerReport report;
  // On greeted_on.
  struct Sent {
    uint64_t grants = 0;
    bool last = false;
    std::optional<uint32_t> scoring;
  } sent;
};

struct ServerView : ProcessView {
  pb::ServerReport report;
  std::optional<MachineId> former_machine;  // Of the attempt before it.
  std::optional<Moment> loading_since;      // Some replica has been reading its disk.
  std::optional<Moment> disk_answered;      // To its agent, while its own write was overdue.
  std::optional<Moment> whole_since;        // In sync for all its shards.
};

// What the last review concluded about a shard that has no primary.
struct Recovery {
  std::string obstacle;            // Why it cannot be recovered yet.
  std::optional<ServerId> leader;  // The replica that may become its primary.
};

struct ShardView {
  bool heard = false;  // From a replica that has read its disk.
  Moment changed{};    // When its configuration last did.
  Moment down_since{};
  Moment last_commit{};
  Moment last_present{};             // When a replica that could lead it was last at hand.
  std::optional<Moment> calm_since;  // Its primary has been committing promptly.
  Moment active{};                   // When a report last showed new steps or reads.
  uint64_t activity = 0;
  uint64_t keys = 0;
  Moment keys_at{};
  double keys_per_second = 0;
  double sole_wait_seconds = 0;     // Summed over workers: they waited for this shard alone.
  std::vector<uint64_t> witnessed;  // By task: steps that a worker says this shard acknowledged.
  Recovery recovery;
  bool yields = false;  // It is down, and another shard gets its disks read first.
};

// The one process that the rest of the job spends its time waiting for.
struct PaceSetter {
  Slot slot;
  std::string evidence;
};

struct Observations {
  Observations(const pb::JobSpec& job, const pb::MasterState& state);

  ProcessView& view(Slot slot);

  ListeningClock clock;
  double seconds = 0;          // Since the job was submitted.
  double rows_counted_at = 0;  // When, likewise, a report last raised the rows trained.
  std::array<uint64_t, kStepTimeBuckets> step_times{};
  Moment last_machine_loss{};
  Moment export_began{};
  Moment last_part_exported{};
  std::optional<PaceSetter> pace_setter;

  std::vector<MachineView> machines;
  std::vector<WorkerView> workers;
  std::vector<ServerView> servers;
  std::vector<ShardView> shards;
  std::vector<Supersession> superseded;  // Still connected, and not yet dismissed.
};

}  // namespace nightjar
