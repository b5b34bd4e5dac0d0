// Numbers the distinct keys of several sections of one matrix.
#pragma once

#include "protocol/data_frames.h"

namespace nightjar {

class KeyUnion {
 public:
  // The sections, at least one, must have their `keys`, within the matrix. Returns a section with
  // the distinct ones and the highest clock, which lasts until the next call. Appends to `places`
  // where each of the sections' keys is in it. The same keys always give the same order.
  Section Unite(const pb::JobSpec& job, std::span<const Section* const> sections,
                std::vector<uint32_t>& places);

 private:
  template <typename WireKey>
  std::span<const WireKey> Number(std::span<const Section* const> sections,
                                  std::span<uint32_t> places);
  void Pack(std::span<const uint32_t> rows, size_t regions, std::span<uint32_t> places);

  std::vector<uint32_t> slots_;
  Bytes keys_;
  Bytes packed_;
};

}  // namespace nightjar
