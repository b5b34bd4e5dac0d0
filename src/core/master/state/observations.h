// What a master has heard since it began. None of it is saved, and a new master starts without it.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "core/master/state/health.h"
#include "core/master/state/listening.h"
#include "core/master/state/reach.h"
#include "core/protocol/control.h"
#include "core/protocol/master_state.pb.h"
#include "core/protocol/stage_times.h"
#include "core/protocol/step_times.h"

namespace nightjar {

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

// An attempt that is to be stopped once its end is saved.
struct Supersession {
  Slot slot;
  AttemptNumber attempt;
};

// The way to one attempt: its agent passes on what names it.
struct Route {
  ConnectionId agent = 0;
  pb::ProcessId process;
};

// The master's contact with an agent or an attempt.
struct Contact {
  ConnectionId connection = 0;  // The agent's. 0 until it has been heard on one that is open.
  bool heard = false;
  Moment first_heard{};
  Moment last_heard{};    // Until it is heard: when the master began to expect it.
  Moment steady_since{};  // No report has been overdue since, even while the clock rested.
  Duration rested{};      // The clock's total, when it was last heard.
  // When the master made the latest roll call that it has answered.
  Moment call_answered{};
  // How much later than the clock's report interval its next report is due, on its machine.
  // Negative if the master has demanded one sooner.
  Duration slack{};
  RecentMaximum lateness;  // Of its reports.
};

struct MachineView : Contact {
  pb::AgentReport report;
  std::vector<Slot> listed;  // The newest attempts in that report.
  Duration interval{};       // Between its roll calls, as it was told on this connection.
  Moment held_up_until{};    // Its reports wait behind a frame that is still arriving.
  std::optional<Moment> closed;
  Moment draining_since{};
  Moment notice_ends{};  // If it has notice.
  // The same in seconds of the job, by its first report of that notice. Unlike the former it does
  // not jitter, so machines that are ranked by it keep their order.
  double goes_at = 0;
  Moment start_advanced{};  // When an attempt here last got its process, or first reported.
  uint32_t workers = 0;     // Placed here in the draft.
  std::vector<ServerId> servers;
  std::vector<Supersession> strays;  // Ended in the draft, and not yet stopped.
  bool hosts_master = false;
  bool has_new_agent = false;  // No earlier master knew it.
  RecentShare busy_cores{10};
  RecentShare worked{2};  // These two are in cores, of the whole machine: see state/strain.h.
  RecentShare stolen{2};

  std::array<Health, 2> health;          // By role.
  std::optional<ServerId> cut_from;      // Until its agent has reached that server.
  std::optional<ServerId> doubted_link;  // Likewise, but nothing here has failed to reach it.
  std::optional<ServerId> trying;        // The server of its latest link trial.
  bool missed_by_workers =
      false;                   // A server here was once replaced because they could not reach it.
  bool ran_worker = false;     // One has reported from here to this master.
  bool start_was_cut = false;  // One was cut off as it started, and none has trained here since.
  bool trained = false;        // As in MachineState.
  bool lacked_out = false;     // A server here could not use --out, under this agent's incarnation.
  std::optional<Moment> found_slow;
  struct LateCopy {
    Moment seen;
    double bytes_per_second;
  };
  std::optional<LateCopy> late_copy;  // The last one here that would have outlasted a notice.
  // The latest attempt here that was on probation, or was about to be.
  struct SlowServer {
    pb::Member member;
    Moment seen;
  };
  std::optional<SlowServer> slow_server;
  double slow_share = 0;  // For how much of its time the job then waited for this machine.

  uint32_t load() const { return workers + static_cast<uint32_t>(servers.size()); }
  bool MayBeCutOff() const { return cut_from || doubted_link; }
  bool HasDisk(ServerId server) const;
  uint32_t cores() const { return std::max(report.cores(), 1U); }
  // The processor time that it may use, in cores.
  double capacity() const {
    return report.cpu_quota() > 0 ? std::min<double>(report.cpu_quota(), cores()) : cores();
  }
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
  RecentShare waiting{10};  // For the servers.
  RecentShare steps{10};
  RecentShare rows{10};
  // On greeted_on.
  struct Sent {
    uint64_t grants = 0;
    bool last = false;
    std::optional<uint32_t> scoring;
  } sent;
};

// How far primaries have got in sending their shards to a joiner. The shards share its link, and
// may take turns, so only their sum has a pace.
struct CopyProgress {
  struct OfShard {
    uint64_t done = 0;
    uint64_t left = 0;
  };
  Moment began{};
  Moment reported{};
  uint64_t bytes = 0;  // Between those two.
  std::map<ShardId, OfShard> shards;

  double BytesPerSecond() const {
    return reported > began ? static_cast<double>(bytes) / Seconds(reported - began) : 0;
  }
};

struct ServerView : ProcessView {
  pb::ServerReport report;
  std::optional<MachineId> former_machine;  // Of the attempt before it.
  Moment placed{};                      // When this master last gave any of its attempts a machine.
  std::optional<Moment> disk_answered;  // To its agent, while its own write was overdue.
  Moment caught_up_more{};              // As a joiner, it last wrote something that a primary sent.
  CopyProgress copy;
  std::optional<Moment> whole_since;  // In sync for all its shards.
  std::optional<Moment> relieved;     // When it last gave up a lead while it was strained.
  // It was moved to another domain by choice, or workers have missed its machine, and no worker's
  // agent has reached it since.
  bool untried_by_workers = false;
  // When it was last found to cost most of the job's speed, with no machine to move to.
  std::optional<Moment> found_too_slow;
  // Of its latest probation, for the log. They are not saved, so a new master does not know them.
  std::string probation_grounds = "an earlier master found it too slow";
  bool set_aside = false;  // See Decision::sets_aside.

  // It cannot read back what it writes, so it can bring no joiner up to date.
  bool HasUnreadableDisk() const;
};

// What the last review concluded about a shard that has no primary.
struct Recovery {
  std::string obstacle;            // Why it cannot be recovered yet.
  std::optional<ServerId> leader;  // The replica that may become its primary.
};

struct ShardView {
  bool heard = false;       // From a replica that has read its disk.
  Moment changed{};         // When its configuration last did.
  int repeated_epochs = 0;  // The latest in a row that changed no member.
  Moment down_since{};
  Moment last_commit{};
  Moment last_present{};             // When a replica that could lead it was last at hand.
  std::optional<Moment> calm_since;  // Its primary has been committing promptly.
  Moment active{};                   // When a report last showed new steps or reads.
  uint64_t activity = 0;
  Moment welcomed{};  // When one last showed commits without either, as each Hello makes.
  uint64_t committed = 0;
  uint64_t keys = 0;
  Moment keys_at{};
  double keys_per_second = 0;
  double sole_wait_seconds = 0;     // Summed over workers: they waited for this shard alone.
  std::vector<uint64_t> witnessed;  // By task: steps that a worker says this shard acknowledged.
  // The servers that could not read its part of the job's base and have not loaded since, and why.
  std::map<ServerId, std::string> lack_base;
  Recovery recovery;
  bool yields = false;  // It is down, and another shard gets its disks read first.
};

// The one process that the rest of the job spends its time waiting for.
struct PaceSetter {
  Slot slot;
  std::string evidence;
};

// Before the job gives up, it makes sure that its newest save point is still in storage.
struct SavePointSearch {
  bool is_wanted = false;
  std::optional<Moment> unanswered_since;
  uint32_t found = 0;  // The number of the last that was.
  Moment found_at{};
};

struct Observations {
  Observations(const pb::JobShape& job, const pb::MasterState& state);

  ProcessView& view(Slot slot);
  void AddTask(Moment advanced);
  uint64_t MeanLateRows() const { return fast_steps > 0 ? late_rows / fast_steps : 0; }

  ListeningClock clock;
  double seconds = 0;          // Since the job was submitted.
  double rows_counted_at = 0;  // When, likewise, a report last raised the rows trained.
  std::array<uint64_t, kStepTimeBuckets> step_times{};
  TimesByStage stage_times;
  uint64_t fast_steps = 0;  // These two are as in WorkerReport, summed over all attempts.
  uint64_t late_rows = 0;
  Moment last_call_answered{};  // When the master made the latest roll call that has come back.
  Moment last_machine_loss{};
  // When an attempt or the master was last replaced, or a worker's successor joined.
  std::optional<Moment> last_repair;
  Moment last_first_contact{};  // When a worker was last seen to get through to a primary.
  // Exports that were cut off as hung since a part was last finished, and when the latest was.
  uint32_t export_stalls = 0;
  Moment last_export_stall{};
  std::vector<ShardId> cut_exports;  // The shards that the latest left without a part.
  // By held-out split, which passes from task to task: how often its scoring was cut off as hung.
  std::map<uint32_t, uint32_t> scoring_stalls;
  // The same for attempts that had not warmed up, and so may only have been compiling.
  std::map<uint32_t, uint32_t> scoring_cut_starts;
  Moment publishing_advanced{};
  bool has_shown_doubt = false;       // The delegates have had time to give a second opinion.
  std::vector<Moment> task_advanced;  // When each was last seen to save a step, in any attempt.
  std::map<TaskIndex, std::pair<uint64_t, uint64_t>> task_places;  // Saved split and record.
  std::set<TaskIndex> ticking_tasks;  // Without input: by its last report, it only ticked clocks.
  std::map<ServerId, std::set<AttemptNumber>> attempts_without_out;
  // When a worker last failed on a machine where none had trained.
  std::optional<Moment> unproven_machine_failed;
  std::set<MachineId> unordered_trials;  // Their agents have yet to hear of a doubted link.
  Reach reach;
  SavePointSearch search;
  std::optional<PaceSetter> pace_setter;

  std::vector<Slot> slots;  // Servers, then workers.
  std::vector<MachineView> machines;
  std::vector<WorkerView> workers;
  std::vector<ServerView> servers;
  std::vector<ShardView> shards;
};

}  // namespace nightjar
