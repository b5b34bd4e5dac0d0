// The master's state machine: a job's control plane, from the first launch to the published model.
// Agents, servers, workers and status queries connect to it; it opens no connection itself.
//
//   state/      What it has decided and heard, the transitions that change that, and its outbox.
//   safety/     What may be saved, promoted, fenced, granted or published. A mistake here loses
//   data. judgement/  Who seems dead or slow, and where work should go. A mistake here costs only
//   time. reporting/  What users see.
//
// Judgement and reporting get only the constant view, Cluster, and return their conclusions.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "protocol/master_state.pb.h"
#include "protocol/ports.h"

namespace nightjar {

struct MasterSetup {
  pb::JobSpec job;
  pb::InputPlan plan;
  std::optional<pb::MasterState> saved;  // What the store holds; nothing for a new job.
  std::string host;
  uint32_t pid = 0;
  uint32_t attempt = 0;  // The master takes this number or the last saved one plus 1, if higher.
  uint32_t agents = 0;   // How many there were when it was submitted. 0 if unknown.
  Duration job_age{};    // How long ago the job was submitted.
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
  // An error fails the job with that message.
  virtual void Publish(const pb::Publication& publication,
                       std::function<void(absl::Status)> done) = 0;
};

class Master : public Node {
 public:
  // Refuses a saved state of another version or another job. The ports must outlive the master.
  static absl::StatusOr<std::unique_ptr<Master>> Create(MasterSetup setup, Network& network,
                                                        MasterHost& host);

  // What a StatusQuery and a Cancel frame do, for callers in the same process, who then Poll.
  // `answer` runs after a save that starts after this call; never, if this master is deposed.
  virtual void QueryStatus(std::function<void(const pb::JobStatus&)> answer) = 0;
  virtual void Cancel() = 0;
  // AlreadyExists, here or from publishing, means that the input repeats rows.
  virtual void Fail(const absl::Status& cause) = 0;

  // Another master has taken over. This one sends nothing more, and its process should exit.
  virtual bool deposed() const = 0;
  // Set once the job's end is saved. By then every connected process has been sent Dismiss with
  // job_ended, agents too. The master goes on answering queries and dismissing latecomers.
  virtual const std::optional<pb::JobStatus>& outcome() const = 0;
};

inline bool HasEnded(pb::JobStatus::State state) { return state >= pb::JobStatus::SUCCEEDED; }

// The status that a stored state shows, without the live details that only its master knows.
pb::JobStatus DescribeJob(const pb::MasterState& state);

// Makes a cancelled or failed job's state fit to be resumed by a new master.
void ReopenJob(pb::MasterState& state);

}  // namespace nightjar
