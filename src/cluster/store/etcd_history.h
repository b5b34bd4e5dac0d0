// Keeps the old values that Nightjar leaves in etcd from filling it.
//
// etcd can compact only the history of all keys at once. So Nightjar compacts an etcd only if no
// other program has a key or a history there. In any other it stops writing before the quota is
// reached. See journal/bugs/etcd-history-of-others-compacted.md.
#pragma once

#include <atomic>
#include <optional>

#include "cluster/store/etcd_gateway.h"

namespace nightjar {

// Calls block. Thread-safe.
class EtcdHistory {
 public:
  // `prefix` begins all of Nightjar's keys, and ends in a slash.
  EtcdHistory(EtcdGateway& gateway, std::string prefix)
      : gateway_(gateway), prefix_(std::move(prefix)) {}

  // Compacts if that is due and allowed. Unavailable, with the remedy, if etcd stays nearly full.
  absl::Status MakeRoom();

  // Every transaction that writes must include this put, so the key's version counts Nightjar's
  // revisions. If etcd has had no others, even a user who may read only the prefix can see that.
  nlohmann::json Tally() const;
  std::string TallyKey() const { return prefix_ + "~writes"; }

  // Fails for as long as MakeRoom does, once that has failed.
  absl::Status BeforeWrite() { return is_nearly_full_ ? MakeRoom() : absl::OkStatus(); }
  // Makes room after many bytes from this process, or many writes from all processes together.
  void AfterWrite(uint64_t revision, uint64_t bytes);

 private:
  static constexpr uint64_t kBytesBetweenChecks = 8 << 20;

  bool CompactIfOursAlone();
  // Each gives a revision up to which all of etcd's history is Nightjar's, if it can prove that.
  std::optional<uint64_t> AloneByTally();
  std::optional<uint64_t> AloneBySearch();
  bool ShowsOnlyOurDeletions(std::string_view begin, std::string_view end, uint64_t revision);
  bool IsNearlyFull();

  EtcdGateway& gateway_;
  const std::string prefix_;
  std::atomic<uint64_t> unchecked_bytes_ = kBytesBetweenChecks;
  std::atomic<uint64_t> foreign_deletion_ = 0;  // The revision of one that a search has found.
  std::atomic<bool> is_nearly_full_ = false;
  std::atomic<bool> has_warned_ = false;
};

}  // namespace nightjar
