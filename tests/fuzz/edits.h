// Random bytes rarely get past a protocol's first check. So these fuzzers start from sound frames
// or records, and read their input as a list of small edits to them.
#pragma once

#include <google/protobuf/message.h>

#include <array>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace nightjar {

struct Edit {
  uint8_t kind;  // With `nth`, picks the frame or record.
  uint8_t nth;
  uint8_t how;
  uint8_t value;
  uint32_t where;

  // Mostly a near miss or a limit.
  uint64_t Change(uint64_t old) const {
    constexpr std::array<uint64_t, 8> kLimits = {UINT64_MAX, INT64_MAX,  UINT32_MAX,      INT32_MAX,
                                                 1 << 16,    0x7fc00000, 0x7ff8ULL << 48, 0};
    if (value < 64) return value % 8;
    if (value < 128) return old + value % 8 - 4;
    if (value < 192) return old ^ (uint64_t{1} << value % 64);
    return kLimits[value % 8] - (value / 8 % 2);
  }
};

inline std::vector<Edit> ReadEdits(ByteReader reader) {
  std::vector<Edit> edits;
  while (const auto edit = reader.Take<Edit>()) edits.push_back(*edit);
  return edits;
}

inline void EditBytes(const Edit& edit, std::string& bytes) {
  const size_t at = edit.where % (bytes.size() + 1);
  if (edit.how % 8 == 0) return bytes.resize(at);
  if (edit.how % 8 == 1) return void(bytes.insert(at & ~size_t{7}, edit.value, '\0'));
  const size_t width = size_t{1} << edit.how / 8 % 4;
  const size_t start = at / width * width;
  if (start + width > bytes.size()) return;
  uint64_t number = 0;
  std::memcpy(&number, &bytes[start], width);
  number = edit.Change(number);
  std::memcpy(&bytes[start], &number, width);
}

// Changes, clears or adds one field, at any depth.
void EditMessage(const Edit& edit, google::protobuf::Message& message);

}  // namespace nightjar
