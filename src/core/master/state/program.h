// A job has one version of its program. A custom worker reports a digest of each file of its code,
// and the first digest of each file becomes the job's. The worker learns where the servers are only
// once the saved state has all of its digests, so no later master can admit another version.
#pragma once

#include <optional>
#include <string>

#include "core/protocol/master.pb.h"
#include "core/protocol/master_state.pb.h"

namespace nightjar {

// The first by name of the worker's files of which the job has another version.
inline std::optional<std::string> ChangedProgramFile(const pb::MasterState& state,
                                                     const pb::WorkerReport& worker) {
  std::optional<std::string> changed;
  for (const auto& [file, digest] : worker.program()) {
    const auto known = state.program().find(file);
    if (known == state.program().end() || known->second == digest) continue;
    if (!changed || file < *changed) changed = file;
  }
  return changed;
}

inline bool RecordsProgramOf(const pb::MasterState& state, const pb::WorkerReport& worker) {
  for (const auto& [file, digest] : worker.program()) {
    const auto known = state.program().find(file);
    if (known == state.program().end() || known->second != digest) return false;
  }
  return true;
}

}  // namespace nightjar
