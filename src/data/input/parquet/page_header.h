// What precedes each page of a Parquet file, in Thrift's compact protocol.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace nightjar {

struct PageHeader {
  enum Type : uint32_t { kData = 0, kDictionary = 2, kDataV2 = 3 };
  enum Encoding : uint32_t {
    kPlain = 0,
    kPlainDictionary = 2,
    kRle = 3,
    kDeltaBinaryPacked = 5,
    kDeltaLengthByteArray = 6,
    kDeltaByteArray = 7,
    kRleDictionary = 8,
    kByteStreamSplit = 9,
  };
  static constexpr uint32_t kAbsent = UINT32_MAX;

  bool has_indices() const { return encoding == kPlainDictionary || encoding == kRleDictionary; }

  uint32_t type = kAbsent;
  uint32_t bytes = kAbsent;
  uint32_t stored_bytes = kAbsent;
  std::optional<uint32_t> checksum;
  uint32_t values = kAbsent;  // With the nulls.
  uint32_t encoding = kAbsent;
  // In version 1.
  uint32_t definition_encoding = kAbsent;
  uint32_t repetition_encoding = kAbsent;
  // In version 2, where the levels come first and are never compressed.
  uint32_t definition_bytes = 0;
  uint32_t repetition_bytes = 0;
  bool is_compressed = true;
};

// Takes one off the front. Nothing if it is corrupt, or goes on beyond `bytes`.
std::optional<PageHeader> TakePageHeader(ByteView& bytes);

}  // namespace nightjar
