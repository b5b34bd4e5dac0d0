// A job whose servers ran out of memory would resume on the same machines, since its files are
// there and no server can load them to send them on. So the files move first, as in a drain.
#pragma once

#include <functional>

#include "cli/submit/roster.h"
#include "core/protocol/master_state.pb.h"

namespace nightjar {

// The most memory of any machine on which a server of the job ran out. 0 if none did, or if this
// agent has more, is gone or is draining.
uint64_t OutgrownMemory(const pb::MasterState& state, const Roster& roster,
                        const std::string& agent);

// Blocks while agents hand the files of this ended job to larger machines, if there are any.
absl::Status LeaveOutgrownMachines(const JobStore& store, const pb::JobRecord& stored,
                                   const std::function<absl::Status()>& still_wanted);

}  // namespace nightjar
