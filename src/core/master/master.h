// The master's state machine: a job's control plane, from the first launch to the published model.
// Agents and status queries connect to it; it opens no connection itself. Servers and workers talk
// to it through their agents.
//
// - state/ holds what the master has decided and heard, the transitions that change it, and the
//   messages that it has yet to send.
// - safety/ decides what may be saved, promoted, fenced, granted or published. A mistake there can
//   lose data.
// - judgement/ decides who seems dead or slow, and where work should go. A mistake there costs only
//   time.
// - reporting/ builds what users see.
//
// Judgement and reporting get only the constant view, Cluster, and return their conclusions.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "core/master/finisher.h"
#include "core/protocol/fitness.h"
#include "core/protocol/master_state.pb.h"
#include "core/protocol/ports.h"
#include "core/protocol/report_rates.h"
#include "core/protocol/save_points.h"

namespace nightjar {

// Whether a job that has lost a shard may be left to a continuation: see safety/giving_up.h.
struct ContinuationPolicy {
  bool allowed = false;
  std::optional<Duration> after;  // The user's wait for lost machines, in place of the default.
  std::string advice;             // For the failure of a job that may not.
  // The chain has had its last continuation, unless this job makes a save point.
  bool is_spent = false;
  std::optional<Duration> save_every;  // The least time between cuts. Nothing: there are none.
  bool may_grow = false;               // It gets more servers by itself if its tables need them.
  bool scales_log = true;              // False if the user gave JobShape.snapshot_log_bytes.
  bool has_fallback = false;           // As in CurrentJob.
  bool is_fallback = false;            // It goes on because its resized job could not load.
  uint32_t sound_save_point = 0;       // That job found the later ones damaged.
};

struct MasterSetup {
  pb::JobShape job;
  std::string description;  // For Launch.description.
  WorkPlan plan;
  std::optional<pb::MasterState> saved;  // What the store holds; nothing for a new job.
  std::string host;
  std::string agent;  // The name of the one that started this master.
  uint32_t pid = 0;
  uint32_t attempt = 0;  // The master takes this number or the last saved one plus 1, if higher.
  uint32_t agents = 0;   // How many there were when it was submitted. 0 if unknown.
  uint32_t run = 0;      // As in CurrentJob.
  Duration job_age{};    // How long ago the job was submitted.
  ContinuationPolicy continuation;
  pb::Continuation origin;  // Empty in a chain's first job.
  // Of the origin's newest save point. It is needed only if there is one, and nothing is saved.
  absl::StatusOr<pb::SavePointManifest> manifest = absl::UnknownError("it was not read");
  // The simulator lowers this, so that its small clusters report as seldom as large ones.
  uint32_t reports_per_second = kOtherReportsPerSecond;
};

// What the master needs besides the network. Each `done` runs later, on the master's thread, and
// is followed by a Poll. The host drops callbacks that would outlive the master.
class MasterHost {
 public:
  virtual ~MasterHost() = default;
  // Replaces the stored state, provided that this master still leads. The host retries until it
  // knows; `saved` is false if another master has taken over. One save is in flight at a time,
  // and one starts at least every second, so the store's revision is the master's heartbeat.
  // `state` stays valid and unchanged until `done`.
  virtual void Save(const pb::MasterState& state, std::function<void(bool saved)> done) = 0;
  // Writes the manifest and the report. A later master may repeat the call with the same parts.
  // An error fails the job with that message. AlreadyExists means that the input repeats rows.
  virtual void Publish(const pb::JobResults& results, std::function<void(absl::Status)> done) = 0;
  // These three work on save points in storage, and only a job that has cuts calls them. Finding
  // one may overtake the others. Only DataLoss shows that it is damaged or gone.
  using Done = std::function<void(absl::Status)>;
  virtual void WriteManifest(const pb::SavePointManifest& manifest, Done done) = 0;
  virtual void FindSavePoint(const pb::SavePoint& save_point, Done done) = 0;
  virtual void RemoveSavePoints(const SavePointSweep& sweep, std::function<void()> done) = 0;

  // Changes whenever a call to storage gets somewhere.
  virtual Time LastStorageProgress() const { return {}; }
  // False while what carries the agents' frames is silent, so that their silence means nothing.
  virtual bool HearsAgents(Time /*now*/) const { return true; }
  // Before each save: whether the job needs machines that this master does not hear.
  virtual void SetStranded(bool /*stranded*/) {}
  // Likewise: whether stopping the servers now could lose the job.
  virtual void SetExposed(bool /*exposed*/) {}
  // Likewise: see judgement/self_check.h.
  virtual void SetFitness(Fitness /*fitness*/) {}
  // Whether the store has shown its doubt for so long that a delegate could have taken over.
  virtual bool HasShownDoubt() const { return true; }
};

class Master : public Node {
 public:
  // Refuses a saved state of another version or another job. The ports must outlive the master.
  static absl::StatusOr<std::unique_ptr<Master>> Create(MasterSetup setup, Network& network,
                                                        MasterHost& host,
                                                        std::unique_ptr<Finisher> finisher);

  // What a StatusQuery and a Cancel frame do, for callers in the same process, who then Poll.
  // `answer` runs after a save that starts after this call; never, if this master is deposed.
  virtual void QueryStatus(std::function<void(const pb::JobStatus&)> answer) = 0;
  virtual void Cancel() = 0;
  // Asks for a resize: see safety/cuts.h. The request stands until the next call. 0 asks for none.
  virtual void RequestServers(uint32_t servers) = 0;
  virtual void Fail(const std::string& cause) = 0;
  // Ends the job with the outcome of a publication that its saved state does not know of.
  virtual void Conclude(const absl::Status& outcome) = 0;

  // Another master has taken over. This one sends nothing more, and its process should exit.
  virtual bool deposed() const = 0;
  // Its Publish has hung, and that is saved. Its process should exit, for a new master to try.
  virtual bool hung() const = 0;
  // Set once the job's end is saved. By then every connected agent has been sent Dismiss with
  // job_ended. The master goes on answering queries and dismissing latecomers. If the outcome has a
  // continuation, the host must start that.
  virtual const std::optional<pb::JobStatus>& outcome() const = 0;
};

inline bool HasEnded(pb::JobStatus::State state) { return state >= pb::JobStatus::SUCCEEDED; }

// The status that a stored state shows, without the live details that only its master knows.
pb::JobStatus DescribeJob(const pb::MasterState& state);

// Makes a cancelled or failed job's state fit to be resumed by a new master.
void ReopenJob(pb::MasterState& state);

}  // namespace nightjar
