// A reply whose values are largely zeros, as under L1 or with many new keys, leaves them out:
//
//   a bit for each 16-bit word of its values, set unless the word is 0, then the other words
//
// It needs no flag, as it is shorter than the reply that was asked for.
#pragma once

#include "core/protocol/word_masks.h"

namespace nightjar {

// Appends the mask and the other words. A step's gradients may have that form too: recent_keys.h.
void AppendWithoutZeros(std::span<const uint16_t> words, size_t zeros, Bytes& out);

// Nothing if too little would be saved.
std::optional<Bytes> OmitZeros(ByteView values);
// Nothing unless `sparse` stands for exactly `size` bytes.
std::optional<Bytes> RestoreZeros(ByteView sparse, size_t size);

}  // namespace nightjar
