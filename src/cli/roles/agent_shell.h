// The process around the agent's state machine: its signals, its children and the store.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "core/protocol/agent.pb.h"

namespace nightjar {

struct AgentOptions {
  std::string store;
  pb::StoreAccess store_access;
  std::string state;
  std::string secret_file;
  pb::ListenSpec listen;  // Without hosts: the address from which this machine reaches the store.
  // Agents to ask for the delegates, which spares etcd a login for each new agent. Empty by
  // default, as it needs fixed addresses. Set it where hundreds start with a password:
  // journal/candidates.md.
  std::vector<std::string> seeds;
  std::string domain;
  uint32_t cores = 0;  // 0: what the machine has. Likewise the memory.
  uint64_t memory_bytes = 0;
  bool runs_master = true;
  bool runs_servers = true;
  bool runs_workers = true;
  uint32_t spares = 1;
  uint32_t drain_seconds = 20;
  std::vector<std::string> program;  // The worker for custom jobs.
  // Run the programs that jobs bring. Off by default, since every holder of the secret can then run
  // anything as this user: journal/job-code.md.
  bool allow_code = false;
  // The operator's word that no stranger can write to etcd, or could under 0.1.0. Off by default,
  // as the agent cannot tell: journal/bugs/operators-word.md.
  bool allow_open_store = false;
  bool adopt_unsigned = false;
  bool whole_cluster = false;  // Runs one local job, and exits when it has ended.
};

// Returns after SIGINT, or after SIGTERM and a drain. Call it before any thread is started.
absl::Status RunAgent(AgentOptions options);

}  // namespace nightjar
