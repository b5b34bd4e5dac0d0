// A log entry: one record that holds a group of steps and fences. The same bytes go to the
// primary's disk, over the network and to the backups' disks.
#pragma once

#include "core/storage/record.h"

namespace nightjar {

using LogIndex = uint64_t;  // From 1.

struct EntryHeader {
  uint64_t term = 0;
  LogIndex index = 0;
  LogIndex commit_index = 0;  // When the entry was made. Recovery applies no further.
};

constexpr size_t kEmptyEntryBytes = kRecordHeaderBytes + sizeof(EntryHeader);

// `entry` must have at least kEmptyEntryBytes.
inline EntryHeader HeaderOf(ByteView entry) {
  EntryHeader header;
  std::memcpy(static_cast<void*>(&header), entry.data() + kRecordHeaderBytes, sizeof header);
  return header;
}

inline ByteView BodyOf(ByteView entry) { return entry.substr(kEmptyEntryBytes); }

inline Bytes StartEntry() {
  Bytes entry = StartRecord();
  entry.Put(EntryHeader{});
  return entry;
}

inline SharedBytes SealEntry(Bytes entry, const EntryHeader& header) {
  std::memcpy(entry.data() + kRecordHeaderBytes, &header, sizeof header);
  return Share(SealRecord(std::move(entry)));
}

}  // namespace nightjar
