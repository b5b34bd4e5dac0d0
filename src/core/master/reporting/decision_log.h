// Logs each decision of the master, with its evidence, on one line.
#pragma once

#include "core/master/state/cluster.h"

namespace nightjar {

// It finds decisions by comparing saved states. So none can be forgotten, and none is logged that
// a crash of the master would undo.
class DecisionLog {
 public:
  explicit DecisionLog(const Cluster& cluster);

  // Call after each save.
  void Update();

 private:
  void LogReplacements();
  void LogAttempts();
  void LogTasks();
  void LogShard(ShardId shard);
  void LogWaiting();
  void LogPhase();

  const Cluster& cluster_;
  // As of the last update.
  uint32_t replaced_;
  std::vector<pb::AttemptState> attempts_;             // In the order of Cluster::slots.
  std::vector<std::pair<pb::JoinStage, bool>> tasks_;  // With whether it is leaving.
  std::vector<pb::ShardConfig> configs_;
  std::vector<std::string> obstacles_;
  std::string waiting_;
  std::optional<pb::JobStatus::State> phase_;
};

}  // namespace nightjar
