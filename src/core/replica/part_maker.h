// A replica's share in a cut: see core/master/safety/cuts.h. As the primary, it begins a snapshot
// and withholds later acknowledgements for a moment. It then uploads the snapshot's file as its
// part of the save point, even if it has handed over its lead meanwhile.
//
// The upload reads the file and never the weights, so training does not wait for storage. Whatever
// goes wrong here only costs that save point.
#pragma once

#include <atomic>
#include <stop_token>

#include "core/replica/acknowledgement_hold.h"
#include "core/replica/storage_lane.h"

namespace nightjar {

class PartMaker {
 public:
  PartMaker(ServerContext& context, ReplicaStorage& storage)
      : context_(context), storage_(storage) {}
  PartMaker(const PartMaker&) = delete;
  PartMaker& operator=(const PartMaker&) = delete;

  // That of the replica's primary, or null while it is none.
  void SetHold(AcknowledgementHold* hold) { hold_ = hold; }
  // Call this whenever the storage is not ready, and the next two only while it is.
  void OnStateLost();
  void OnOrder(ConnectionId master, const pb::CutOrder& order);
  void Poll();
  const pb::UploadReport& report() const { return report_; }

 private:
  // What the upload's lane uses.
  struct Upload {
    std::stop_source stop;
    std::unique_ptr<AppendFile> file;
    absl::Status status;
    std::atomic<Time> progress;
  };
  struct Part {
    pb::SavePoint save_point;
    ConnectionId master = 0;
    Time last_order;
    std::optional<uint64_t> snapshot;  // As in Checkpointer::snapshots_begun. Nothing until begun.
    Time next_room_check;
    // While a write is under way: when it began or last got somewhere, and the lane's sign of that.
    std::optional<Time> write_advanced;
    Time progress;
    bool is_wanted = false;  // The cut has passed the master's check.
    std::shared_ptr<ReplicaStorage::OpenFiles> source;
    std::optional<ReplicaStorage::CheckpointRun> unsent;
    std::shared_ptr<Upload> upload = std::make_shared<Upload>();
  };

  // Wraps a callback, so that it does nothing once the present part has been closed.
  template <typename Handler>
  auto WhileOpen(Handler handler);
  void TryToBegin();
  void ReleaseAcknowledgements();
  void ReadOn();
  void WriteOn();
  bool WriteHangs();
  void CheckRoom();
  void Abandon(std::string_view reason);
  void Close();

  ServerContext& context_;
  ReplicaStorage& storage_;
  AcknowledgementHold* hold_ = nullptr;
  StorageLane lane_{StorageLane::kUpload, storage_.shard()};
  uint32_t hung_writes_ = 0;
  std::shared_ptr<Part> part_;
  pb::UploadReport report_;
};

}  // namespace nightjar
