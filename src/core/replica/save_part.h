// A part is one shard's share of a save point, in storage: see core/master/safety/cuts.h.
//
//   part = header record, which names the save point and the shard; then a snapshot's records
//
// The parts of a resize have another form: see dealt_part.h.
#pragma once

#include "core/replica/replica_state.h"
#include "core/replica/server.h"

namespace nightjar {

Bytes PartHeaderRecord(const pb::SavePoint& save_point, ShardId shard);

// Hands over the records that fill this range, once each is checked. It blocks on storage.
absl::Status ReadRecordsOfPart(const StoredPart& part, uint64_t begin, uint64_t end,
                               const std::function<absl::Status(ByteView record)>& take);
// Names the part in an error.
absl::Status BlamePart(const pb::SavePoint& save_point, ShardId part, const absl::Status& read);

// The state in which a continuation's replica begins: the weights and the ledger of its part of
// JobShape.base, and an empty log. It blocks on storage. DataLoss if the part is damaged or gone.
absl::StatusOr<ReplicaState> LoadBase(const ServerSetup& setup, ShardId shard);

}  // namespace nightjar
