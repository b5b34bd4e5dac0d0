#include "core/replica/save_part.h"

#include <absl/strings/str_format.h>

#include "core/replica/checkpoint_loader.h"
#include "core/replica/dealt_part.h"

namespace nightjar {
namespace {

absl::StatusOr<ReplicaState> ReadOwnPart(const ServerSetup& setup, ShardId shard) {
  const Bytes header = PartHeaderRecord(setup.job.base(), shard);
  CheckpointLoader loader(setup, shard);
  bool has_header = false;
  const auto is_whole = [&] { return loader.state() && !loader.inside_checkpoint(); };
  const auto take_record = [&](ByteView record) {
    if (is_whole()) return absl::DataLossError("it goes on beyond its end");
    if (std::exchange(has_header, true)) return loader.Take(record);
    return record == header.view() ? absl::OkStatus() : absl::DataLossError("it is another's");
  };
  NJ_ASSIGN_OR_RETURN(const StoredPart part, setup.open_part(setup.job.base().number(), shard));
  NJ_RETURN_IF_ERROR(ReadRecordsOfPart(part, 0, part.size, take_record));
  if (!is_whole()) return absl::DataLossError("it is cut short");
  return ReplicaState{.ledger = std::move(loader.state()->ledger),
                      .weights = std::move(loader.state()->weights)};
}

absl::StatusOr<ReplicaState> ReadBase(const ServerSetup& setup, ShardId shard) {
  if (setup.job.base().resizes()) return GatherDealtParts(setup, shard);
  absl::StatusOr<ReplicaState> state = ReadOwnPart(setup, shard);
  NJ_RETURN_IF_ERROR(BlamePart(setup.job.base(), shard, state.status()));
  return state;
}

}  // namespace

// A store that is restored from a backup gives out a number again, though not at the same time.
Bytes PartHeaderRecord(const pb::SavePoint& save_point, ShardId shard) {
  const std::string owner =
      absl::StrFormat("%s %d %.6f", save_point.job(), save_point.number(), save_point.seconds());
  return FileOwner(owner, shard).HeaderRecord();
}

absl::Status ReadRecordsOfPart(const StoredPart& part, uint64_t begin, uint64_t end,
                               const std::function<absl::Status(ByteView record)>& take) {
  if (begin >= end || end > part.size) return absl::DataLossError("it is cut short");
  Bytes partial;  // The start of a record.
  NJ_RETURN_IF_ERROR(part.read(begin, end, [&](ByteView piece) -> absl::Status {
    partial.Append(piece);
    ByteView rest = partial.view();
    while (const std::optional<ByteView> record = FirstRecord(rest)) {
      if (!IsIntactRecord(*record)) return absl::DataLossError("a checksum is wrong");
      NJ_RETURN_IF_ERROR(take(*record));
      rest.remove_prefix(record->size());
    }
    if (rest.size() > kMaxFrameBytes) return absl::DataLossError("a record's size is wrong");
    if (rest.size() != partial.size()) partial = Bytes(rest);
    return absl::OkStatus();
  }));
  return partial.empty() ? absl::OkStatus() : absl::DataLossError("it is cut short");
}

absl::Status BlamePart(const pb::SavePoint& save_point, ShardId part, const absl::Status& read) {
  if (read.ok()) return read;
  return {read.code(), absl::StrFormat("part %d of save point %d cannot be read: %s", part,
                                       save_point.number(), read.message())};
}

absl::StatusOr<ReplicaState> LoadBase(const ServerSetup& setup, ShardId shard) {
  absl::StatusOr<ReplicaState> state = ReadBase(setup, shard);
  // The bytes may have been damaged on their way.
  if (absl::IsDataLoss(state.status())) state = ReadBase(setup, shard);
  if (state.ok()) state->ledger.Inherit();
  return state;
}

}  // namespace nightjar
