// Where the saved state of a job that has no master expects its servers' files. A draining agent
// moves such files itself: see cli/roles/handover.h.
#pragma once

#include <map>
#include <set>

#include "base/ids.h"
#include "core/protocol/master.pb.h"
#include "core/protocol/master_state.pb.h"

namespace nightjar {

// Whether the job would look for the server's files on that agent's machine.
bool ExpectsFilesOn(const pb::MasterState& state, ServerId server, const std::string& agent);

// Records that `to` now has an exact copy of the files that `from` had.
void NoteFilesMoved(pb::MasterState& state, ServerId server, const std::string& from,
                    const pb::AgentReport& to);
// Records that both have them. Each is then the other's twin.
void NoteFilesCopied(pb::MasterState& state, ServerId server, const std::string& from,
                     const pb::AgentReport& to);

// Takes the word of a server that has ended on how far it had synced the shard. If the shard could
// commit nothing without it, a single disk that holds as much is then known to be whole.
void NoteLastSync(pb::MasterState& state, ShardId shard, ServerId server, const pb::LastSync& last);

// The servers of which each agent has files that a shard may recover from.
std::map<std::string, std::set<ServerId>> FilesByAgent(const pb::MasterState& state);
// The server's files on that agent's machine have a twin on one that is not `away`.
bool HasTwin(const pb::MasterState& state, ServerId server, const std::string& agent,
             const std::set<std::string>& away);
// They have none, and without them and the machines that are `away`, a shard would lack the two
// disks that it recovers from.
bool NeedsTwin(const pb::MasterState& state, ServerId server, const std::string& agent,
               const std::set<std::string>& away);
// The two have a shard in common which cannot spare the server's files.
bool ShareExposedShard(const pb::MasterState& state, ServerId server, ServerId peer,
                       const std::set<std::string>& away);

}  // namespace nightjar
