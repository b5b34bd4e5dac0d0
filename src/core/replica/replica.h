// A replica is one shard on one server. It acts as the primary or as a backup, as the master's
// configuration says, and passes each message to that role.
#pragma once

#include "core/replica/backup.h"
#include "core/replica/part_maker.h"
#include "core/replica/part_reader.h"
#include "core/replica/primary.h"

namespace nightjar {

class Replica {
 public:
  Replica(ServerContext& context, ShardId shard)
      : context_(context), storage_(context, shard), backup_(context, storage_) {}

  void Configure(const pb::ShardConfig& config);
  // These three return false if the frame is malformed.
  bool OnReplication(ConnectionId connection, const pb::Replication& message);
  bool OnEntry(ConnectionId connection, const EntryFrameHeader& header, ByteView entry);
  bool OnRequest(ConnectionId connection, uint32_t flags, ByteView step, ByteView read);
  void OnHello(ConnectionId connection, const pb::Hello& hello);
  void OnLargeRequest(ConnectionId connection, uint64_t bytes);
  void OnPulse(ConnectionId connection);
  void OnFence(ConnectionId connection, const pb::Fence& fence);
  void OnExportOrder(const pb::ExportOrder& order);
  void OnCutOrder(ConnectionId master, const pb::CutOrder& order);
  void OnClosed(ConnectionId connection);
  // True if it has more to do at once.
  bool Poll();
  void Report(pb::ServerReport& report) const;
  const ReplicaStorage& storage() const { return storage_; }

 private:
  bool Appointed() const;
  // The master may leave a running replica out, and then no primary talks to it.
  bool IsMember() const;
  void UpdateRole();
  void StepDown();
  uint32_t TakeExportLane();
  void Export();

  ServerContext& context_;
  ReplicaStorage storage_;
  Backup backup_;
  pb::ShardConfig config_;
  Time left_out_until_;
  std::unique_ptr<Primary> primary_;
  PartMaker parts_{context_, storage_};
  PartReader reader_{context_, storage_.shard()};

  // Messages for the primary that arrived before the placement did, or while the replica loaded.
  std::map<ConnectionId, pb::Hello> early_hellos_;
  std::vector<std::pair<ConnectionId, pb::Fence>> early_fences_;

  std::optional<pb::ExportOrder> export_order_;
  std::shared_ptr<const Weights> exporting_;
  Time export_began_;
  std::optional<absl::StatusOr<std::string>> exported_;
};

}  // namespace nightjar
