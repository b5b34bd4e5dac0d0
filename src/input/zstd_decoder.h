// Decodes the blocks of a zstd frame. libzstd decodes their literals, and this their sequences.
#pragma once

#include <zstd.h>

#include <span>

#include "base/bytes.h"
#include "input/zstd_tables.h"

namespace nightjar::zstd {

class Decoder {
 public:
  void BeginFrame(uint64_t window);
  // Takes a whole block with its header, which it changes only during the call. Returns its text,
  // which lasts until the next call, or nothing if it is corrupt.
  std::optional<ByteView> Decode(std::span<char> block);

 private:
  // Where the decoding of a block's sequences stands.
  struct Progress {
    const char* stream;  // Read backwards, from `bits` down to 0.
    int64_t bits;
    std::array<size_t, 3> states;
    size_t left;  // Sequences.
    const char* literals;
    const char* literals_end;
    char* out;
    char* out_end;
  };

  std::optional<size_t> DecodeCompressed(std::span<char> content, char* out);
  bool BeginSequences(ByteView section, Progress& progress);
  bool CopyMatch(char* out, size_t distance, size_t length);
  bool RunUsualSequences(Progress& progress);
  bool RunSequence(Progress& progress);
  char* lap() { return ring_.data() + kMargin; }

  // Copies read and write whole vectors, up to this far beyond what they must.
  static constexpr size_t kMargin = 64;

  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  Bytes literals_;
  Tables tables_;
  std::array<size_t, 3> offsets_{};  // The latest first.

  // Text is written in laps of a little over a window. Before the present lap lies a copy of the
  // last one's end, so that a vector load finds adjacent text on one side or the other.
  Bytes ring_;
  uint64_t window_ = 0;
  size_t filled_ = 0;    // Of the present lap.
  size_t last_lap_ = 0;  // Its length, if there was one.
};

}  // namespace nightjar::zstd
