// The control plane's durable state: small values behind compare-and-swap.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "core/protocol/agent.pb.h"

namespace nightjar {

// Rises with every write to a key, also across deletion, and may skip numbers.
using StoreVersion = uint64_t;
inline constexpr StoreVersion kAbsent = 0;

// Below etcd's default request limit, and the same for both stores.
inline constexpr size_t kMaxStoreValueBytes = 1'400'000;

// Who wrote a value. Whoever can write to the embedded store can read the secret beside it.
enum class Signer { kUs, kStranger, kNobody };

struct StoreEntry {
  std::string key;
  std::string value;
  StoreVersion version = kAbsent;
  Signer signer = Signer::kUs;
  // Kept by etcd only.
  struct {
    StoreVersion created = kAbsent;
    uint64_t writes = 0;  // Since then.
  } history;
};

// The version of another key at the moment of a swap.
struct Glance {
  std::string key;
  std::optional<StoreVersion> version;  // Stays empty unless the swap's own reply tells it.
};

inline bool IsEtcdUrl(std::string_view url) {
  return url.starts_with("etcd://") || url.starts_with("etcds://");
}

// Whether the URL names an etcd beyond loopback that is used with neither a login nor a
// certificate, or that answers without them. May block like a call of Store.
bool IsOpenEtcd(const std::string& url, const pb::StoreAccess& access);

// Calls block, for a few seconds at most, and may come from several threads. All are linearizable,
// and a write that returned is durable. Unavailable means try again; a write that failed so may
// have landed, or may still land.
class Store {
 public:
  // `etcd[s]://[USER:PASSWORD@]HOST:PORT,...[/prefix]`, or `sqlite://FOLDER` for the embedded
  // store, which processes on one machine can share.
  static absl::StatusOr<std::unique_ptr<Store>> Open(std::string_view url,
                                                     const pb::StoreAccess& access = {});
  virtual ~Store() = default;

  // A missing key has version kAbsent.
  virtual absl::StatusOr<StoreEntry> Get(std::string_view key) = 0;
  // Sorted by key.
  virtual absl::StatusOr<std::vector<StoreEntry>> List(std::string_view prefix) = 0;
  // Returns the new version, or Aborted if the key is not at `expected`. A lost reply is settled
  // by reading back, so writers that compete must write different values.
  absl::StatusOr<StoreVersion> CompareAndSwap(std::string_view key, StoreVersion expected,
                                              std::string_view value, Glance* glance = nullptr);
  // Succeeds if the key is missing.
  absl::Status Delete(std::string_view key);
  // Likewise, but Aborted if the key is there at another version than `expected`.
  absl::Status CompareAndDelete(std::string_view key, StoreVersion expected);

  // A key's lease says that its owner lives, and costs no write to renew. It has no effect on the
  // value. The embedded store has one machine, so its leases never end.
  virtual absl::Status RenewLease(std::string_view /*key*/, Duration /*lifetime*/) {
    return absl::OkStatus();
  }
  virtual absl::StatusOr<std::vector<bool>> AreLeased(const std::vector<StoreEntry>& entries) {
    return std::vector(entries.size(), true);
  }

  // Fails, with the remedy, if etcd is full, or too nearly so to be written.
  virtual absl::Status CheckHasRoom() { return absl::OkStatus(); }

  // For a process that will not call again soon: the store need not keep its connections.
  virtual void Disconnect() {}
  // For a process that is not one of a crowd: it logs in even to an etcd that answers slowly.
  virtual void NeverDeferLogins() {}

 private:
  // Returns kAbsent if the key is not at `expected`.
  virtual absl::StatusOr<StoreVersion> Swap(std::string_view key, StoreVersion expected,
                                            std::string_view value, Glance* glance) = 0;
  // Returns whether the key is missing afterwards.
  virtual absl::StatusOr<bool> Erase(std::string_view key, StoreVersion expected) = 0;
};

}  // namespace nightjar
