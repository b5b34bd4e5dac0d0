// What every part of the master works on: the durable state, and what it has heard since it began.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "master/listening.h"
#include "master/saved_state.h"
#include "protocol/control.h"
#include "protocol/shard_map.h"
#include "protocol/step_times.h"

namespace nightjar {

using MachineId = uint32_t;

// Names a task or a server.
struct Slot {
  pb::ProcessId::Role role;
  uint32_t id;

  static Slot Worker(TaskIndex id) { return {pb::ProcessId::WORKER, id}; }
  static Slot Server(ServerId id) { return {pb::ProcessId::SERVER, id}; }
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
  Lateness lateness;
};

// The cores that a machine's processes keep busy, over the last ten seconds or so.
class CpuUse {
 public:
  void Observe(Moment now, double cpu_seconds);
  // Nothing until it has been seen at work for a few seconds.
  std::optional<double> cores() const;
  bool measured() const { return seconds_ >= 3; }

 private:
  std::optional<Moment> observed_;
  double total_cpu_seconds_ = 0;
  double cpu_seconds_ = 0;
  double seconds_ = 0;
};

struct MachineView : Contact {
  pb::AgentReport report;
  uint32_t workers = 0;  // Placed here in the draft.
  std::vector<ServerId> servers;
  std::vector<Supersession> strays;  // Ended in the draft, and not yet stopped.
  bool hosts_master = false;
  CpuUse cpu;

  std::optional<Moment> trouble;  // When an attempt here last lost its disk or its peers.
  std::optional<Moment> disk_failed;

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
  std::optional<Moment> whole_since;        // In sync for all its shards.
};

struct ShardView {
  bool heard = false;  // From a copy that has read its disk.
  Moment changed{};    // When its configuration last did.
  Moment down_since{};
  Moment last_commit{};
  Moment last_present{};             // When a copy that could lead it was last at hand.
  std::optional<Moment> calm_since;  // Its primary has been committing promptly.
  Moment active{};                   // When a report last showed new steps or reads.
  uint64_t activity = 0;
  uint64_t keys = 0;
  Moment keys_at{};
  double keys_per_second = 0;
  std::vector<uint64_t> witnessed;    // By task: steps that a worker says this shard acknowledged.
  std::string obstacle;               // Why it cannot be recovered yet.
  std::optional<ServerId> recovered;  // The copy that may lead it again.
  bool yields = false;                // It is down, and another shard gets its disks read first.
};

const pb::AttemptState& AttemptIn(const pb::MasterState& state, Slot slot);
inline bool MayLaunch(const pb::AttemptState& attempt) {
  return attempt.has_machine() && !attempt.needs_fence();
}

using Members = google::protobuf::RepeatedPtrField<pb::Member>;
bool Contains(const Members& members, const pb::Member& member);

struct Cluster {
  Cluster(MasterSetup setup, pb::MasterState state, Network& network, MasterHost& host);

  const pb::MasterState& saved() const { return store.saved(); }
  pb::JobStatus& summary() { return *draft.mutable_summary(); }
  bool ending() const { return HasEnded(draft.summary().state()); }
  // The first cause stands. Once publishing has begun, only its result ends the job.
  void End(pb::JobStatus::State state, const std::string& explanation);
  void Fail(const std::string& cause) { End(pb::JobStatus::FAILED, cause); }
  void FailOutdated(const std::string& evidence);
  // Every shard has shown that it is no newer than the store. Until then, nothing is decided that
  // a newer store might have decided differently.
  bool StoreIsTrusted() const;

  pb::TaskState& task(TaskIndex id) { return *draft.mutable_tasks(static_cast<int>(id)); }
  const pb::TaskState& task(TaskIndex id) const { return draft.tasks(static_cast<int>(id)); }
  pb::ServerState& server(ServerId id) { return *draft.mutable_servers(static_cast<int>(id)); }
  pb::ShardState& shard(ShardId id) { return *draft.mutable_shards(static_cast<int>(id)); }
  const pb::ShardState& shard(ShardId id) const { return draft.shards(static_cast<int>(id)); }
  const pb::ShardConfig& config(ShardId id) const { return shard(id).config(); }
  const pb::TaskState& saved_task(TaskIndex id) const {
    return saved().tasks(static_cast<int>(id));
  }
  const pb::ShardConfig& saved_config(ShardId id) const {
    return saved().shards(static_cast<int>(id)).config();
  }
  pb::AttemptState& attempt(Slot slot);
  const pb::AttemptState& attempt(Slot slot) const { return AttemptIn(draft, slot); }
  ProcessView& view(Slot slot);
  const ProcessView& view(Slot slot) const;
  const MachineView* MachineOf(Slot slot) const;
  std::string HostOf(Slot slot) const;

  // Its reports are arriving on time.
  bool Responsive(const Contact& contact) const;
  pb::Member Newest(ServerId server) const;
  // This attempt is the server's newest.
  bool IsCurrent(const pb::Member& member) const;
  // From the newest attempt of that server, or null.
  const pb::CopyReport* CopyOf(ShardId shard, ServerId server) const;
  // From the shard's primary, provided that it knows of its term; else null.
  const pb::CopyReport* PrimaryReport(ShardId shard) const;
  // The connection to the saved primary, once it has had the placement; else 0.
  ConnectionId PrimaryConnection(ShardId shard) const;

  const pb::JobSpec job;
  const ShardMap map{job};
  const pb::InputPlan plan;
  const bool resumed;
  Network& network;
  SavedState store;
  pb::MasterState& draft;
  ListeningClock clock;
  double seconds = 0;          // Since the job was submitted.
  double rows_counted_at = 0;  // When, likewise, a report last raised the rows trained.
  std::array<uint64_t, kStepTimeBuckets> step_times{};
  bool review_wanted = true;

  std::vector<Slot> slots;  // Servers, then workers.
  std::vector<MachineView> machines;
  std::vector<WorkerView> workers;
  std::vector<ServerView> servers;
  std::vector<ShardView> shards;
  std::vector<Supersession> superseded;
};

inline uint64_t GrantCount(const pb::TaskState& task) {
  return task.first_sequence() + static_cast<uint64_t>(task.splits_size());
}

}  // namespace nightjar
