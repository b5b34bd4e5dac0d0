#include "relay/key_union.h"

#include <numeric>

#include "protocol/packed_rows.h"

namespace nightjar {

// A slot holds a key's number, from 1. Key 0 is always the one sought, so that an empty slot ends
// the search just as a match does, and only a collision costs a mispredicted branch.
template <typename WireKey>
std::span<const WireKey> KeyUnion::Number(std::span<const Section* const> sections,
                                          std::span<uint32_t> places) {
  slots_.assign(std::bit_ceil(3 * places.size() + 2), 0);
  const int shift = 64 - std::countr_zero(slots_.size());
  const size_t mask = slots_.size() - 1;
  keys_.Resize((places.size() + 2) * sizeof(WireKey));
  auto* const keys = reinterpret_cast<WireKey*>(keys_.data());
  uint32_t* const slots = slots_.data();
  uint32_t* place = places.data();
  uint32_t next = 1;
  for (const Section* section : sections) {
    for (const WireKey key : AsSpan<WireKey>(section->keys)) {
      keys[0] = keys[next] = key;
      size_t slot = (key * 0x9e3779b97f4a7c15) >> shift;
      while (keys[slots[slot]] != key) slot = (slot + 1) & mask;
      const uint32_t fresh = slots[slot] == 0 ? 1 : 0;
      slots[slot] |= next & -fresh;
      next += fresh;
      *place++ = slots[slot] - 1;
    }
  }
  return {keys + 1, next - 1};
}

void KeyUnion::Pack(std::span<const uint32_t> rows, size_t regions, std::span<uint32_t> places) {
  std::vector<uint32_t> next(regions);
  for (const uint32_t row : rows) ++next[row >> kRegionBits];
  packed_.Resize(0);
  packed_.AppendPadded(AsBytes<uint32_t>(next));
  std::exclusive_scan(next.begin(), next.end(), next.begin(), uint32_t{0});
  auto* lows = reinterpret_cast<uint16_t*>(packed_.ExtendPadded(rows.size() * sizeof(uint16_t)));
  std::vector<uint32_t>& moved = slots_;
  for (size_t i = 0; i < rows.size(); ++i) moved[i] = next[rows[i] >> kRegionBits]++;
  for (size_t i = 0; i < rows.size(); ++i) lows[moved[i]] = static_cast<uint16_t>(rows[i]);
  for (uint32_t& place : places) place = moved[place];
}

Section KeyUnion::Unite(const pb::JobSpec& job, std::span<const Section* const> sections,
                        std::vector<uint32_t>& places) {
  constexpr size_t kLeastRowsInRegion = 4;
  Section all{{.matrix = sections[0]->matrix, .encoding = sections[0]->encoding}};
  size_t count = 0;
  for (const Section* section : sections) {
    count += section->count;
    all.clock = std::max(all.clock, section->clock);
  }
  places.resize(places.size() + count);
  const auto added = std::span(places).last(count);
  const pb::MatrixSpec& matrix = job.matrices(all.matrix);
  all.keys = IsSparse(matrix) ? AsBytes(Number<Key>(sections, added))
                              : AsBytes(Number<uint32_t>(sections, added));
  all.count = all.keys.size() / KeyBytes(matrix);
  if (IsSparse(matrix) || matrix.width() > 1) return all;
  if (const size_t regions = RegionsOf(job, all.matrix);
      all.count >= kLeastRowsInRegion * regions) {
    Pack(AsSpan<uint32_t>(all.keys), regions, added);
    all.form = KeyForm::kPacked;
    all.coded_keys = packed_.view();
  }
  return all;
}

}  // namespace nightjar
