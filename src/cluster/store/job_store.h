// A cluster's records in the store:
//
//   current            pb::CurrentJob; swapping it starts a job, claims its master or lends agents
//   jobs/ID/spec       pb::JobRecord; a continuation uses its first job's plan and code
//   jobs/ID/plan/N     pb::PlanChunk
//   jobs/ID/master[/N] pb::MasterRecord
//   code/ID/N          pb::CodeChunk; apart, so that a list of jobs/ stays small
//   candidates/HASH    pb::Delegates; another secret or release has another HASH
//   queue/RANDOM       pb::Ticket
//   history/TIME-ID    pb::PastJob
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/time.h"
#include "cluster/store/job_history.h"
#include "cluster/store/job_queue.h"
#include "cluster/store/master_log.h"

namespace nightjar {

// How often an agent gives a sign of life. A delegate also renews its record's lease, which lasts
// several times as long.
constexpr Duration kAgentCheckIn = 30s;

constexpr Duration kNoticeLifetime = 1min;

inline constexpr char kCancelledWithoutMaster[] = "it was cancelled while it had no master";

struct LiveDelegates {
  pb::Delegates ours;
  size_t strangers = 0;                          // About how many agents have another secret.
  std::vector<pb::Delegates> of_other_releases;  // With our secret.
};

int64_t UnixMillis();

// A later job's id sorts after an earlier one's.
std::string NewJobId(const std::string& previous);

// Calls block and are thread-safe. Errors are those of Store, or a record that cannot be read.
// Unauthenticated means that the record was not written with the secret.
class JobStore {
 public:
  static absl::StatusOr<JobStore> Open(const std::string& url, const std::string& secret,
                                       const pb::StoreAccess& access = {});
  JobStore(std::shared_ptr<Store> store, std::string secret)
      : store_(std::move(store)), secret_(std::move(secret)) {}

  const std::string& secret() const { return secret_; }
  JobQueue queue() const { return JobQueue(store_); }
  JobHistory history() const { return JobHistory(store_); }
  void Disconnect() const { store_->Disconnect(); }
  void NeverDeferLogins() const { store_->NeverDeferLogins(); }
  absl::Status CheckHasRoom() const { return store_->CheckHasRoom(); }

  absl::StatusOr<Stored<pb::CurrentJob>> ReadCurrent() const;
  absl::StatusOr<StoreVersion> SwapCurrent(StoreVersion expected, pb::CurrentJob current) const;
  // Reads, changes and swaps, again if it loses a race or the reply. So `change` may find its own
  // work done. Aborted if it returns false.
  absl::Status UpdateCurrent(const std::function<bool(pb::CurrentJob&)>& change) const;
  // Ends a running or suspended job, or its continuation, without asking the master. Does nothing
  // to any other.
  absl::Status Abandon(const std::string& job, const std::string& reason) const;
  // Likewise, if that time is past the job's deadline.
  absl::Status EndIfOverdue(const pb::CurrentJob& seen, int64_t unix_ms = UnixMillis()) const;
  // Abandons a job so that it publishes nothing. Fails if it is too late for that.
  absl::Status Cancel(const std::string& job) const;
  // Records that no master of the run in `seen` can publish any more.
  absl::Status NoteWithdrawn(const pb::CurrentJob& seen) const;
  // Records that the run in `seen`, which was ended as it was publishing, has succeeded after all.
  absl::Status NotePublished(const pb::CurrentJob& seen) const;
  // Whether the job has stopped because the store was restored from a backup.
  absl::StatusOr<bool> HasFoundStoreOutdated(const std::string& job) const;
  // Fails, and ends the suspended job, if a later one in `seen` found that the store was restored.
  absl::Status CheckMayResume(const pb::CurrentJob& seen, const std::string& job) const;
  // Has the agents delete the replicas of an ended job. Aborted if there is no such job.
  absl::Status Discard(const std::string& job) const;

  absl::Status WriteJob(pb::JobRecord record, const pb::InputPlan& plan) const;
  // Writes the record of the job `id`, which takes over from the job `before`.
  absl::Status WriteContinuation(const pb::JobRecord& before, const std::string& id,
                                 const pb::Continuation& continuation) const;
  absl::StatusOr<pb::JobRecord> ReadJob(const std::string& job) const;
  absl::StatusOr<pb::InputPlan> ReadPlan(const pb::JobRecord& record) const;
  // Call it after WriteJob, by whose record the code is found and removed.
  absl::Status WriteCode(const std::string& job, const std::string& archive) const;
  absl::StatusOr<pb::CodeChunk> ReadCodeChunk(const std::string& job, uint32_t chunk) const;
  // Undoes WriteCode's packing of the joined chunks. DataLoss unless the archive has this hash.
  absl::StatusOr<pb::CodeArchive> OpenCode(std::string_view chunks,
                                           const std::string& sha256) const;
  // Also removes the code of the jobs that cannot be resumed.
  absl::Status RemoveForgottenJobs(const pb::CurrentJob& current) const;

  absl::StatusOr<MasterLog> ReadMaster(const std::string& job) const {
    return MasterLog::Read(store_, job);
  }

  // The next three deal with a current record that is not ours, and do nothing to one that is.
  // Puts `last` back, also if the record was deleted.
  absl::Status RestoreCurrent(const pb::CurrentJob& last) const;
  // Removes it. Unless `even_unfinished`, fails if it lists a job that runs or can be resumed.
  absl::Status DiscardCurrent(bool even_unfinished) const;
  // Signs the records of a job from a release that did not sign, if `is_known` vouches for it.
  absl::Status AdoptCurrent(const std::function<bool(const std::string& job)>& is_known) const;

  // A record that was written without the secret counts as empty, so that a swap replaces it.
  absl::StatusOr<Stored<pb::Delegates>> ReadDelegates() const;
  absl::Status SwapDelegates(StoreVersion expected, pb::Delegates delegates) const;
  absl::Status RenewDelegates() const;
  // Leaves out the records that no delegate has lately renewed.
  absl::StatusOr<LiveDelegates> ListDelegates() const;

 private:
  // Ends the job for the reason that `why` gives, unless that is empty or the job has ended.
  absl::Status EndJob(const std::string& job,
                      const std::function<std::string(const pb::CurrentJob&)>& why) const;
  std::string DelegatesKey() const;

  std::shared_ptr<Store> store_;
  std::string secret_;
};

}  // namespace nightjar
