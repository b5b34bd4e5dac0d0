// The control plane's durable state: small values behind compare-and-swap.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace nightjar {

// Rises with every write to a key, also across deletion, and may skip numbers.
using StoreVersion = uint64_t;
inline constexpr StoreVersion kAbsent = 0;

// Below etcd's default request limit, and the same for both stores.
inline constexpr size_t kMaxStoreValueBytes = 1'400'000;

struct StoreEntry {
  std::string key;
  std::string value;
  StoreVersion version = kAbsent;
};

// Calls block, for a few seconds at most, and may come from several threads. All are linearizable,
// and a write that returned is durable. Unavailable means try again; a write that failed so may
// have landed, or may still land.
class Store {
 public:
  // `etcd://HOST:PORT,...[/prefix]`, or `sqlite://FOLDER` for the embedded store, which processes
  // on one machine can share.
  static absl::StatusOr<std::unique_ptr<Store>> Open(std::string_view url);
  virtual ~Store() = default;

  // A missing key has version kAbsent.
  virtual absl::StatusOr<StoreEntry> Get(std::string_view key) = 0;
  // Sorted by key.
  virtual absl::StatusOr<std::vector<StoreEntry>> List(std::string_view prefix) = 0;
  // Returns the new version, or Aborted if the key is not at `expected`. A lost reply is settled
  // by reading back, so writers that compete must write different values.
  absl::StatusOr<StoreVersion> CompareAndSwap(std::string_view key, StoreVersion expected,
                                              std::string_view value);
  // Succeeds if the key is missing.
  virtual absl::Status Delete(std::string_view key) = 0;

 private:
  // Returns kAbsent if the key is not at `expected`.
  virtual absl::StatusOr<StoreVersion> Swap(std::string_view key, StoreVersion expected,
                                            std::string_view value) = 0;
};

}  // namespace nightjar
