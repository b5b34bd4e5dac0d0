// How the store's values become records. Every record that a process acts on goes through here.
#pragma once

#include <optional>

#include "cluster/records/cluster.pb.h"
#include "cluster/records/release.h"
#include "cluster/store/store.h"

namespace nightjar {

template <typename Record>
struct Stored {
  Record record;
  StoreVersion version = kAbsent;
  bool exists() const { return version != kAbsent; }
};

std::string JobKey(const std::string& job, const std::string& name);

absl::Status DamagedInStore(const std::string& what);
absl::Status CheckSigner(const StoreEntry& entry);
absl::Status CheckRecordVersion(const std::string& key, uint32_t version);

// Whether the names in a record are safe to use in paths, and suit the key that it was found under.
bool HasSoundNames(const std::string& key, const pb::CurrentJob& current);
bool HasSoundNames(const std::string& key, const pb::JobRecord& job);
inline bool HasSoundNames(const std::string&, const pb::Ticket&) { return true; }
inline bool HasSoundNames(const std::string&, const pb::PastJob&) { return true; }
inline bool HasSoundNames(const std::string&, const pb::Delegates&) { return true; }
inline bool HasSoundNames(const std::string&, const pb::PlanChunk&) { return true; }
inline bool HasSoundNames(const std::string&, const pb::CodeChunk&) { return true; }
inline bool HasSoundNames(const std::string&, const pb::MasterRecord&) { return true; }

template <typename Record>
std::string EncodeRecord(Record record) {
  record.set_version(RecordVersion());
  return record.SerializeAsString();
}

// Unauthenticated if the entry was not written with our secret.
template <typename Record>
absl::StatusOr<Stored<Record>> DecodeRecord(const StoreEntry& entry) {
  Stored<Record> stored{.version = entry.version};
  if (!stored.exists()) return stored;
  NJ_RETURN_IF_ERROR(CheckSigner(entry));
  if (!stored.record.ParseFromString(entry.value)) return DamagedInStore(entry.key);
  NJ_RETURN_IF_ERROR(CheckRecordVersion(entry.key, stored.record.version()));
  if (!HasSoundNames(entry.key, stored.record)) return DamagedInStore(entry.key);
  return stored;
}

// For a value that only one writer could have made. After Unavailable, the same call may be
// repeated: it recognizes its own earlier write.
absl::StatusOr<StoreVersion> SwapOnce(Store& store, const std::string& key, StoreVersion expected,
                                      const std::string& value, Glance* glance = nullptr);

// With a `base`, the result holds little more than the differences from it.
std::string Compress(std::string_view plain, std::string_view base = {});
// Nothing if `packed` is damaged, or was made from another base.
std::optional<std::string> Decompress(std::string_view packed, std::string_view base = {});

}  // namespace nightjar
