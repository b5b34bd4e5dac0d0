#include "data/input/archive/zstd_blocks.h"

#include <zstd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>

namespace nightjar::zstd {
namespace {

using namespace std::string_literals;

// For blocks and for their literals. Treeless literals use the last tree.
enum Type : uint8_t { kRaw, kRle, kCompressed, kTreeless };

// The little-endian number at `at`, with zeros for bytes beyond the end.
uint64_t NumberAt(std::string_view bytes, size_t at) {
  uint64_t number = 0;
  if (at < bytes.size()) bytes.copy(reinterpret_cast<char*>(&number), sizeof number, at);
  return number;
}

uint64_t Bits(uint64_t number, int first, int count) {
  return number >> first & ((uint64_t{1} << count) - 1);
}

size_t LiteralsSectionBytes(uint64_t header) {
  const uint64_t type = Bits(header, 0, 2);
  const auto format = static_cast<int>(Bits(header, 2, 2));
  if (type == kCompressed || type == kTreeless) {
    const int bytes = std::max(format, 1) + 2;
    const int bits = 4 * bytes - 2;
    return bytes + Bits(header, 4 + bits, bits);
  }
  const int bytes = format % 2 == 0 ? 1 : format / 2 + 2;
  if (type == kRle) return bytes + 1;
  return bytes + (bytes == 1 ? Bits(header, 3, 5) : Bits(header, 4, 8 * bytes - 4));
}

std::string BlockHeader(Type type, size_t bytes) {
  const size_t header = bytes << 3 | size_t{type} << 1;
  return {reinterpret_cast<const char*>(&header), kBlockHeaderBytes};
}

std::string CompressedBlock(const std::string& content) {
  return BlockHeader(kCompressed, content.size()) + content;
}

}  // namespace

Block ParseBlock(std::string_view stored) {
  const uint64_t header = NumberAt(stored, 0);
  const uint64_t type = Bits(header, 1, 2);
  Block block{.bytes = kBlockHeaderBytes + (type == kRle ? 1 : Bits(header, 3, 21)),
              .last = Bits(header, 0, 1) == 1};
  if (type != kCompressed || block.bytes > stored.size()) return block;
  const std::string_view content = stored.substr(0, block.bytes).substr(kBlockHeaderBytes);
  const size_t literals = LiteralsSectionBytes(NumberAt(content, 0));
  if (Bits(NumberAt(content, 0), 0, 2) == kCompressed) block.tree = content.substr(0, literals);
  const uint64_t sequences = NumberAt(content, literals);
  const uint64_t first = Bits(sequences, 0, 8);
  const uint64_t modes = Bits(sequences, first < 128 ? 8 : first < 255 ? 16 : 24, 8);
  constexpr uint64_t kRepeatMode = 3;
  block.own_tables = first > 0 && Bits(modes, 2, 2) != kRepeatMode &&
                     Bits(modes, 4, 2) != kRepeatMode && Bits(modes, 6, 2) != kRepeatMode;
  return block;
}

std::string RawBlockHeader(size_t bytes) { return BlockHeader(kRaw, bytes); }

std::string MakePrelude(uint64_t window, std::string_view tree, std::string_view block) {
  std::string prelude = "\x28\xb5\x2f\xfd\0"s;  // No size and no checksum.
  prelude += static_cast<char>((std::bit_width(window - 1) - 10) << 3);
  const size_t run = std::min<uint64_t>(window, kMaxBlockBytes);
  for (uint64_t zeros = 0; zeros < window; zeros += run) prelude += BlockHeader(kRle, run) + '\0';
  if (!tree.empty()) prelude += CompressedBlock(std::string(tree) + '\0');  // No sequences.
  return prelude.append(block);
}

// A frame starts with the offsets 1, 4 and 8, and a block can only lower or replace them. So any
// offset over 8 came from the block. The probe writes eight marks and copies three bytes from the
// oldest offset, three times over. A copy starts with a mark if its offset is 8 or less.
bool SetsAllOffsets(const std::string& prelude) {
  constexpr char kMark = '\xff';
  const std::string marks = {static_cast<char>(24 << 3 | kRle), kMark};
  // Three sequences, each code constant: 8 literals, the third offset, a match of 3.
  const std::string frame = prelude + CompressedBlock(marks + "\x03\x54\x08\x01\x00\x0f"s);
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  ZSTD_DCtx_setParameter(context.get(), ZSTD_d_windowLogMax, 31);
  std::string text(kMaxBlockBytes + 1, '\0');
  ZSTD_outBuffer out{text.data(), text.size(), 0};
  for (ZSTD_inBuffer in{frame.data(), 0, 0}; const size_t end : {prelude.size(), frame.size()}) {
    in.size = end;
    do {
      out.pos = 0;
      if (ZSTD_isError(ZSTD_decompressStream(context.get(), &out, &in)) != 0) return false;
    } while (in.pos < in.size || out.pos == out.size);
  }
  return out.pos == 33 && text[8] != kMark && text[19] != kMark && text[30] != kMark;
}

}  // namespace nightjar::zstd
