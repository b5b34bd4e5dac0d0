// What the master will ask of the machines, for whoever checks a cluster before submitting a job.
#pragma once

#include "protocol/job.pb.h"
#include "protocol/master.pb.h"

namespace nightjar {

// What each process needs, in bytes. Sparse matrices count as empty.
struct Needs {
  explicit Needs(const pb::JobSpec& job);

  // For how many servers the machine has both memory and disk.
  uint64_t ServersOn(const pb::AgentReport& machine) const;

  uint64_t server_memory;
  uint64_t server_disk;  // For two snapshots, and the shortest log that is kept between them.
  uint64_t worker_memory;
};

// The largest JobSpec.snapshot_log_bytes with which one server's files stay within `disk_bytes`.
uint64_t LongestSnapshotLog(const pb::JobSpec& job, uint64_t disk_bytes);

// No more servers than this can share a machine without two holding the same shard. Any machines
// that have room for all servers within this bound can be given them: see judgement/layout.h.
uint32_t MostServersOnAMachine(const pb::JobSpec& job);

}  // namespace nightjar
