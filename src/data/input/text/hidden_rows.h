// Damage that has few line ends, and so would count as a line or two however many rows it cost:
// zeros after a power cut, an archive's bytes, and lines that end in a bare CR.
#pragma once

#include <cstdint>
#include <string_view>

#include "job/job.pb.h"

namespace nightjar {

inline constexpr const char* kBareCr = "its lines end in a bare CR; save it with LF or CRLF";
inline constexpr const char* kNotText =
    "it is damaged, or is no text: it has long runs of zeros or other binary bytes. Give UTF-8 "
    "text, plain or packed once with gzip or zstd";

// Whether the bytes are mostly zeros, or have as many control characters as packed data has.
bool IsBinary(std::string_view bytes);

// Those that have text on both sides.
size_t CountBareCrs(std::string_view text);

// Weighs such damage in one piece by its bytes.
class HiddenRows {
 public:
  // A shorter line hides few rows, so only longer ones need to be looked into.
  static constexpr size_t kLongLineBytes = 4 << 10;

  HiddenRows(const pb::Piece& piece, double max_damaged_share);

  // Whether, with these bytes at this offset, the file has lost more than it may.
  bool IsTooMuchWith(uint64_t bytes, uint64_t offset);

 private:
  uint64_t file_bytes_;
  uint64_t piece_bytes_;
  double max_share_;
  uint64_t lost_bytes_ = 0;
};

}  // namespace nightjar
