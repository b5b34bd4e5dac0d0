// The master's saved state, as a ring of records.
//
// etcd keeps its last 100,000 writes in memory, so writes must be small. Slot 0 holds a whole
// state, and each later slot only what changed since the one before. A save is one compare-and-swap
// of the next slot. Every writer agrees on which slot that is, so a new master's first save fences
// its predecessor.
//
// A store that is restored under a live master takes its next save too, which leaves a gap. That
// master then stops, and readers see a job that has failed for good.
#pragma once

#include <array>

#include "cluster/store/records.h"
#include "core/protocol/master_state.pb.h"

namespace nightjar {

// Calls block. Not thread-safe.
class MasterLog {
 public:
  static constexpr size_t kSlots = 256;

  static absl::StatusOr<MasterLog> Read(std::shared_ptr<Store> store, std::string job);

  // Of the master that saved last; 0 if none has.
  uint32_t attempt() const { return attempt_; }
  // Rises with every write.
  uint64_t sequence() const { return sequence_; }
  // Nothing if no state was saved yet.
  absl::StatusOr<std::optional<pb::MasterState>> State() const;

  // Aborted if another has written since this log was read. After Unavailable, the same call may
  // be repeated.
  absl::Status Save(uint32_t attempt, const pb::MasterState& state);
  // Saves the same state again, so that no earlier reader can save.
  absl::Status Fence(uint32_t attempt) { return Append(attempt, state_); }

 private:
  MasterLog(std::shared_ptr<Store> store, std::string job)
      : store_(std::move(store)), job_(std::move(job)) {}

  std::string KeyOf(size_t slot) const;
  std::string_view BaseOfNextSlot() const;
  absl::Status Replay(const pb::MasterRecord& record);
  absl::Status FailForGap(uint64_t last_sequence);
  absl::Status CheckSlotBefore(Glance before) const;
  absl::Status Append(uint32_t attempt, std::string state);

  std::shared_ptr<Store> store_;
  std::string job_;
  std::array<StoreVersion, kSlots> versions_{};
  size_t next_slot_ = 0;
  uint32_t attempt_ = 0;
  uint64_t sequence_ = 0;
  std::string state_;  // Serialized.
};

}  // namespace nightjar
