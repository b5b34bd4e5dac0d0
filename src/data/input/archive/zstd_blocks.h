// The little of zstd's format (RFC 8878) that it takes to restart inside a frame.
//
// Besides a window of text, a block may depend on the last Huffman tree, the last three FSE tables
// and the three latest offsets. libzstd can neither save nor load those. So a restart decodes a
// made-up frame, whose prelude sets them by repeating real blocks over a window of zeros. Raw
// blocks then supply the real window without disturbing them, and the archive's own blocks follow.
#pragma once

#include <string>
#include <string_view>

namespace nightjar::zstd {

inline constexpr size_t kBlockHeaderBytes = 3;
inline constexpr size_t kMaxBlockBytes = 128 << 10;

struct Block {
  size_t bytes = 0;  // With its header.
  bool last = false;
  std::string_view tree;    // Its literals section, if that has a Huffman tree.
  bool own_tables = false;  // It has sequences, and repeats no FSE table.
};

// The block at the start of `stored`, which may be cut or corrupt.
Block ParseBlock(std::string_view stored);

std::string RawBlockHeader(size_t bytes);

// The start of a frame that leaves a decoder with the tables that it has after `block`. That block
// must have its own tables, and `tree` is the last one up to it.
std::string MakePrelude(uint64_t window, std::string_view tree, std::string_view block);

// Whether it also leaves the right three offsets.
bool SetsAllOffsets(const std::string& prelude);

}  // namespace nightjar::zstd
