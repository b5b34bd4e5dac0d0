// A store for tests, which keeps each key's history as etcd does. Not thread-safe.
#pragma once

#include <map>

#include "cluster/store/store.h"

namespace nightjar {

struct MemoryStoreContents {
  std::map<std::string, StoreEntry, std::less<>> entries;
  StoreVersion revision = 0;
  size_t bytes_written = 0;
};

class MemoryStore final : public Store {
 public:
  explicit MemoryStore(MemoryStoreContents& contents) : contents_(contents) {}

  absl::StatusOr<StoreEntry> Get(std::string_view key) override {
    const auto found = contents_.entries.find(key);
    return found == contents_.entries.end() ? StoreEntry{std::string(key)} : found->second;
  }

  absl::StatusOr<std::vector<StoreEntry>> List(std::string_view prefix) override {
    std::vector<StoreEntry> listed;
    for (const auto& [key, entry] : contents_.entries) {
      if (key.starts_with(prefix)) listed.push_back(entry);
    }
    return listed;
  }

 private:
  absl::StatusOr<StoreVersion> Swap(std::string_view key, StoreVersion expected,
                                    std::string_view value, Glance* /*glance*/) override {
    StoreEntry entry = Get(key).value();
    if (entry.version != expected) return kAbsent;
    entry.value = value;
    entry.version = ++contents_.revision;
    if (entry.history.writes++ == 0) entry.history.created = entry.version;
    contents_.bytes_written += value.size();
    contents_.entries[entry.key] = entry;
    return entry.version;
  }

  absl::StatusOr<bool> Erase(std::string_view key, StoreVersion expected) override {
    if (Get(key)->version == expected) contents_.entries.erase(std::string(key));
    return !contents_.entries.contains(key);
  }

  MemoryStoreContents& contents_;
};

}  // namespace nightjar
