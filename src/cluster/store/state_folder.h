// An agent's state folder, which is also a local cluster's:
//
//   name, named-on, agent.lock, health, cluster
//   servers/JOB/N/               one server's replicas
//   logs/JOB/ROLE-N.ATTEMPT.log
//   job-code/JOB/                the job's program, while the job runs here
//   cluster-of/JOB               whose job that is
//   discarded/JOB[.runN]         see store_mark.h
//   store/, secret, train.lock, logs/agent.log    local clusters only
//
// The folder may also hold a user's files, or another cluster's jobs. So a job's files are removed
// only for a cluster whose record lists that job, or that cluster-of/JOB names.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "cluster/records/records.pb.h"

namespace nightjar {

// The name of every local cluster, so that it knows its jobs even if its store is lost.
inline constexpr char kLocalCluster[] = "local";

class StateFolder {
 public:
  using Path = std::filesystem::path;
  explicit StateFolder(const Path& root) : root_(std::filesystem::absolute(root)) {}

  const Path& root() const { return root_; }
  Path name_file() const { return root_ / "name"; }
  Path named_on_file() const { return root_ / "named-on"; }
  Path discarded() const { return root_ / "discarded"; }
  Path agent_lock() const { return root_ / "agent.lock"; }
  Path health_file() const { return root_ / "health"; }
  Path cluster_file() const { return root_ / "cluster"; }
  Path train_lock() const { return root_ / "train.lock"; }
  Path secret_file() const { return root_ / "secret"; }
  Path store_folder() const { return root_ / "store"; }
  std::string store_url() const { return "sqlite://" + store_folder().string(); }
  Path agent_log() const { return root_ / "logs/agent.log"; }
  Path logs(const std::string& job) const { return OfJob("logs", job); }
  Path code(const std::string& job) const { return OfJob("job-code", job); }
  Path server(const std::string& job, uint32_t id) const {
    return OfJob("servers", job) / std::to_string(id);
  }

  // The folders in which Nightjar creates and removes files of any name.
  std::vector<Path> OwnFolders() const;
  // False only if the folder is known to hold neither a store nor an agent's files.
  bool HasBeenUsed() const;
  bool HoldsServers() const;
  std::vector<uint32_t> ServersOf(const std::string& job) const;
  // What each job's replicas take of the disk.
  std::map<std::string, uint64_t> ReplicaBytes() const;
  // What the current job's replicas take, and those that RemoveSpentJobs would remove.
  uint64_t BytesLeftTo(const pb::CurrentJob& current) const;
  // ReplicaBytes for the jobs that this cluster will never remove, such as those of an earlier
  // secret.
  std::map<std::string, uint64_t> ForeignReplicaBytes(const pb::CurrentJob& current) const;
  // This cluster's jobs that have replicas here, and have dropped out of its list.
  std::vector<std::string> ForgottenJobs(const pb::CurrentJob& current) const;
  // Creates the server's folder, with an empty mark for NoteStoreSequence.
  absl::Status PrepareServer(const std::string& job, uint32_t id) const;

  // Takes the server's folder out of use at once. Returns where it went, to be removed at leisure.
  absl::StatusOr<Path> SetServerAside(const std::string& job, uint32_t id) const;
  void RemoveServers(const std::string& job) const;
  // Of every job, since an agent fetches it anew whenever it joins one.
  void RemoveCodeCopies() const;
  // For a local cluster, whose job `previous` has given way to `job`.
  void RemoveServersOfOtherJobs(const std::string& job, const std::string& previous) const;
  // Notes that the listed jobs are this cluster's. Removes the servers of its earlier jobs that
  // cannot be resumed, and their logs once the history has dropped them.
  void RemoveSpentJobs(const pb::CurrentJob& current, const std::string& cluster) const;
  // Removes a local cluster's files, and then the folder if it is empty.
  void RemoveAll() const;

  // An embedded store can be restored from a backup, or deleted, behind the servers' backs. So the
  // master marks their folders with each write's sequence number, before it acts on that write.
  void NoteStoreSequence(const std::string& job, uint32_t servers, uint64_t sequence) const;
  // Fails if a server here has seen more than a store whose current job is at `sequence`.
  // `newest_job` is the store's, which is above `job` if that has gone on as a fallback.
  absl::Status CheckStoreIsNotOlder(const std::string& job, uint64_t sequence,
                                    const std::string& newest_job = "") const;

 private:
  Path OfJob(const char* kind, const std::string& job) const;
  std::vector<std::string> JobsOf(const std::string& cluster) const;
  void NoteJob(const std::string& job, const std::string& cluster) const;

  Path root_;
};

}  // namespace nightjar
