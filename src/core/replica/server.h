// A server process's state machine: the replicas that it holds, and its link to its agent.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/thread_name.h"
#include "core/protocol/ports.h"
#include "core/protocol/save_points.h"
#include "core/protocol/shard_map.h"
#include "core/replica/sync_note.h"
#include "core/table/snapshot_chunk.h"
#include "core/table/weights.h"

namespace nightjar {

// Sizes at which a server takes another path. The simulator's data is tiny, so it shrinks them.
struct ServerLimits {
  // For each shard that it leads: steps that are not committed, and replies that are not sent.
  size_t uncommitted_bytes = size_t{32} << 20;
  size_t reply_bytes = size_t{128} << 20;
  size_t large_request_bytes = size_t{256} << 10;  // A larger one must wait for room to arrive.
  size_t parked_bytes = size_t{64} << 20;          // For the keys of all reads that wait.
  // Reads that become allowed together are answered a few at a time, between other work.
  size_t keys_in_one_poll = 100'000;

  // For each replica's WeightsQueue. Less work than the first is not worth waking a thread. A
  // backup that takes over first applies what is queued, which for the second takes about a fifth
  // of a second. It may have put off as much again, which it then applies as it commits.
  size_t least_bytes_to_queue = size_t{32} << 10;
  size_t most_queued_bytes = size_t{32} << 20;

  size_t full_entry_bytes = size_t{1} << 20;
  // A log entry that went on into the optimizer's next window would split that one's sums in two.
  size_t sums_worth_an_entry = size_t{16} << 10;

  // For RowMerger: of a section, and of an entry's sums.
  size_t least_keys_to_sum = 128;
  size_t most_summed_bytes = size_t{8} << 20;

  // How much a backup may be sent and not yet acknowledge. This bounds the memory at both ends.
  size_t unacknowledged_bytes = size_t{16} << 20;
  // A smaller entry is not worth a second hop, and is sent to each backup.
  size_t least_bytes_to_forward = size_t{256} << 10;
  size_t disk_read_bytes = size_t{4} << 20;
  // A backup acknowledges whole pieces, so on a slow link large ones would look like no progress.
  size_t snapshot_piece_bytes = size_t{1} << 20;
  // A shard with one replica stops the job until it is copied. Above this size, its stored files
  // could take over 30 s where a fresh snapshot would not.
  uint64_t large_snapshot_bytes = uint64_t{1} << 30;
  size_t held_dealt_bytes = size_t{32} << 20;  // For each part of a resize: see dealt_part.h.
  // A piece larger than the window would be acknowledged less often than the window promises.
  size_t PieceBytes() const { return std::min(snapshot_piece_bytes, unacknowledged_bytes); }
};

// A shard whose tasks have all retired.
struct FinishedShard {
  ShardId id;
  const Weights& weights;
  ByteView settlement;      // See core/master/finisher.h.
  ByteView keyed_counters;  // Empty, except in kKeyedCounterKeeper.
};

struct ServerSetup {
  pb::JobShape job;
  ServerId id = 0;
  AttemptNumber attempt = 0;
  std::string address;  // Where it listens.
  uint64_t seed = 0;    // For jitter.

  // These two run as background work. The first gives a shard's weights before any step.
  std::function<absl::StatusOr<std::unique_ptr<Weights>>(ShardId)> initial_weights;
  // The master stores the result, and hands it over for publication.
  std::function<absl::StatusOr<std::string>(const FinishedShard&)> export_part;
  // These three are for save points, and run as background work too. The first makes the file for a
  // part of the save point with that number. Nothing of it shows in storage before its one Sync.
  std::function<absl::StatusOr<std::unique_ptr<AppendFile>>(uint32_t number, ShardId)> create_part;
  // DataLoss if the part is gone.
  std::function<absl::StatusOr<StoredPart>(uint32_t number, ShardId)> open_part;
  std::function<uint64_t()> free_disk_bytes;
  // FailedPrecondition if this machine lacks the mount of --out, so that files would land on its
  // own disk. It runs as background work, before a part or an export is written.
  std::function<absl::Status()> check_out = absl::OkStatus;
  // When such work last got anywhere, as in base/storage_progress.h.
  std::function<Time()> storage_progress = [] { return Time(); };
  // Makes the empty weights into which a snapshot is restored.
  std::function<decltype(Weights::Create)> create_weights = Weights::Create;
  // Divides the chunks of such weights' snapshots, for a resize.
  std::function<decltype(DealChunk)> deal_chunk = DealChunk;

  // Outlives the process.
  std::function<SyncNote&(ShardId)> sync_note;

  // The initial weights come from storage, as in a warm start. An empty successor then asks its
  // primary for a snapshot instead, since storage may be slow or away.
  bool initial_weights_are_stored = false;

  Offload offload = RunWhenAwaited;
  // Runs a task on a thread that only this shard's weights use, and then has the server polled.
  // Without it, the server's own thread does their work.
  std::function<void(ShardId, std::function<void()>)> run_beside;

  ServerLimits limits;
};

// A ServerSetup::run_beside that uses lanes which no disk work does.
inline auto RunOnLanesOf(Background& background) {
  return [&background](ShardId shard, std::function<void()> task) {
    const auto named = [shard, task = std::move(task)] {
      NameThread("weights", shard);
      task();
    };
    background.Run(UINT32_MAX - shard.value(), named, [] {});
  };
}

class Server : public Node {
 public:
  // The ports must outlive the server, and background work must have stopped before it goes.
  static std::unique_ptr<Server> Create(ServerSetup setup, Network& network, Disk& disk,
                                        Background& background);

  // The connection to its agent, which stands in for the master. It is never made again.
  virtual void SetAgent(ConnectionId link) = 0;
  // Set, to the reason, once this process has been told to exit.
  virtual const std::optional<std::string>& dismissal() const = 0;
};

}  // namespace nightjar
