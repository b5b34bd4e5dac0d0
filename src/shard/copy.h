// One shard on one server: it takes the role that the master's configuration gives it.
#pragma once

#include "shard/follower.h"
#include "shard/primary.h"

namespace nightjar {

class Copy {
 public:
  Copy(ServerContext& context, ShardId shard)
      : context_(context), replica_(context, shard), follower_(context, replica_) {}

  void Configure(const pb::ShardConfig& config);
  // These three return false if the frame is malformed.
  bool OnReplication(ConnectionId connection, const pb::Replication& message);
  bool OnEntry(ConnectionId connection, const EntryFrameHeader& header, ByteView entry);
  bool OnRequest(ConnectionId connection, uint32_t flags, ByteView step, ByteView read);
  void OnHello(ConnectionId connection, const pb::Hello& hello);
  void OnFence(ConnectionId connection, const pb::Fence& fence);
  void OnExportOrder();
  void OnClosed(ConnectionId connection);
  // True if it has more to do at once.
  bool Poll();
  void Report(pb::ServerReport& report) const;
  bool snapshot_underway() const { return replica_.snapshot_underway(); }

 private:
  bool Appointed() const;
  void UpdateRole();
  void StepDown();
  void Export();

  ServerContext& context_;
  Replica replica_;
  Follower follower_;
  pb::ShardConfig config_;
  std::unique_ptr<Primary> primary_;

  // These may overtake the placement, or arrive while the copy loads.
  std::map<ConnectionId, pb::Hello> early_hellos_;
  std::vector<std::pair<ConnectionId, pb::Fence>> early_fences_;

  bool export_ordered_ = false;
  std::shared_ptr<const Weights> exporting_;
  std::optional<absl::StatusOr<pb::ModelPart>> exported_;
};

}  // namespace nightjar
