// After the result's size comes a series of elements. Each is a literal, or a copy of earlier
// output, and its first byte (the tag) tells which in its two lowest bits.
#include "data/input/parquet/snappy_decoder.h"

#include <array>

#include "base/vectorize.h"
#include "data/input/parquet/plain_values.h"
#include "data/input/parquet/rle_decoder.h"

namespace nightjar {
namespace {

enum Kind : uint8_t { kLiteral, kCopy1, kCopy2, kCopy4 };  // By the bytes of a copy's offset.

constexpr size_t kMoveBytes = 32;  // Short elements are moved as this much, whatever their size.
constexpr size_t kStretchBytes = 512;  // Of input, whose possible tags are sized up together.

constexpr uint32_t LengthOf(uint32_t tag) {
  return tag % 4 == kCopy1 ? 4 + tag / 4 % 8 : 1 + tag / 4;
}

// By tag. An element is short if its offset, as these give it, is at least its length. So a short
// literal gets its length as an offset, and any long element gets 0.
struct Tags {
  std::array<uint32_t, 256> length;
  std::array<uint32_t, 256> offset_mask;  // For the bytes after the tag.
  std::array<uint32_t, 256> offset_base;
};

constexpr Tags kTags = [] {
  Tags tags{};
  for (uint32_t tag = 0; tag < 256; ++tag) {
    tags.length[tag] = LengthOf(tag);
    if (LengthOf(tag) > kMoveBytes) continue;
    if (tag % 4 == kLiteral) tags.offset_base[tag] = LengthOf(tag);
    if (tag % 4 == kCopy1) tags.offset_base[tag] = tag / 32 * 256;
    if (tag % 4 == kCopy1) tags.offset_mask[tag] = 0xff;
    if (tag % 4 == kCopy2) tags.offset_mask[tag] = 0xffff;
  }
  return tags;
}();

struct Output {
  char* begin;
  char* next;
  char* end;
};

// A fault that follows a complete result spoils it.
size_t FilledBeforeFault(const Output& out) {
  return out.next == out.end ? 0 : out.next - out.begin;
}

// Takes any one element off the front of `in`, which is not empty. False if it is corrupt or cut.
bool DecodeElement(ByteView& in, Output& out) {
  constexpr uint32_t kLongestInTag = 60;  // Beyond this, a literal's length follows its tag.
  const uint32_t tag = static_cast<uint8_t>(in[0]);
  const uint32_t kind = tag % 4;
  size_t length = LengthOf(tag);
  const size_t number_bytes =
      kind == kLiteral ? length - std::min<size_t>(length, kLongestInTag) : 1U << (kind - 1);
  if (number_bytes >= in.size()) return false;
  size_t number = 0;
  for (size_t i = number_bytes; i > 0; --i) number = number << 8 | static_cast<uint8_t>(in[i]);
  in.remove_prefix(1 + number_bytes);
  if (kind == kLiteral && number_bytes > 0) length = number + 1;
  if (length > static_cast<size_t>(out.end - out.next)) return false;

  if (kind == kLiteral) {
    const size_t there = in.copy(out.next, length);
    out.next += there;
    in.remove_prefix(there);
    return there == length;
  }
  const size_t offset = kind == kCopy1 ? tag / 32 * 256 + number : number;
  if (offset == 0 || offset > static_cast<size_t>(out.next - out.begin)) return false;
  // A copy that overlaps itself repeats its start, and each pass can take all that is there.
  for (size_t done = 0, some = 0; done < length; done += some) {
    some = std::min(offset + done, length - done);
    std::memcpy(out.next + done, out.next - offset, some);
  }
  out.next += length;
  return true;
}

// Decodes the short elements that begin in the first `stretch` bytes of `in`, from `at` on, and
// returns where it stopped. Both sides have room for a whole move, the output until `enough`.
[[gnu::always_inline]] inline size_t DecodeShortElements(const char* in, const uint8_t* sizes,
                                                         size_t at, size_t stretch, Output& out,
                                                         const char* enough) {
  char* next = out.next;
  const char* const begin = out.begin;
  while (at < stretch) {
    const size_t tag = static_cast<uint8_t>(in[at]);
    const char* const after = in + at + 1;
    const size_t offset =
        (LoadUnaligned<uint32_t>(after) & kTags.offset_mask[tag]) + kTags.offset_base[tag];
    const size_t length = kTags.length[tag];
    if (offset < length) [[unlikely]]
      break;
    if (offset > static_cast<size_t>(next - begin)) [[unlikely]]
      break;
    // Which it is cannot be foreseen, so the hint asks for a choice without a branch.
    const char* const earlier = next - offset;
    const bool is_literal = __builtin_expect_with_probability(tag % 4 == kLiteral, true, 0.5);
    std::array<char, kMoveBytes> moved;  // NOLINT(*-member-init)
    std::memcpy(moved.data(), is_literal ? after : earlier, kMoveBytes);
    std::memcpy(next, moved.data(), kMoveBytes);
    next += length;
    at += sizes[at];
    if (next >= enough) [[unlikely]]
      break;
  }
  out.next = next;
  return at;
}

NJ_VECTORIZED size_t DecodeElements(ByteView in, std::span<char> room) {
  Output out{room.data(), room.data(), room.data() + room.size()};
  const char* const enough = out.end - std::min(room.size(), kMoveBytes);
  while (in.size() > kMoveBytes && out.next < enough) {
    // To find each tag must wait for the one before it. This leaves one load and one addition.
    const size_t stretch = std::min(in.size() - kMoveBytes, kStretchBytes);
    alignas(64) std::array<uint8_t, kStretchBytes> sizes;  // NOLINT(*-member-init)
    for (size_t i = 0; i < stretch; ++i) {
      const auto tag = static_cast<uint8_t>(in[i]);
      sizes[i] = static_cast<uint8_t>(tag % 4 == kLiteral ? 2 + tag / 4 : 1 + tag % 4);
    }
    size_t at = 0;
    while (at < stretch && out.next < enough) {
      at = DecodeShortElements(in.data(), sizes.data(), at, stretch, out, enough);
      if (at >= stretch) break;
      ByteView rest = in.substr(at);
      if (!DecodeElement(rest, out)) return FilledBeforeFault(out);
      at = in.size() - rest.size();
    }
    in.remove_prefix(at);
  }
  while (!in.empty()) {
    if (!DecodeElement(in, out)) return FilledBeforeFault(out);
  }
  return out.next - out.begin;
}

}  // namespace

size_t DecompressSnappy(ByteView stored, std::span<char> out) {
  return TakeVarint(stored) == out.size() ? DecodeElements(stored, out) : 0;
}

}  // namespace nightjar
