#include "core/protocol/packed_rows.h"

#include "base/vectorize.h"

namespace nightjar {
namespace {

// Most regions hold only a few rows. Widening this many at once, and letting the next region
// overwrite the excess, spares each of them a mispredicted branch.
constexpr size_t kStride = 32;

NJ_VECTORIZED bool Widen(const PackedRows& packed, uint32_t* __restrict out) {
  const uint16_t* __restrict lows = packed.lows.data();
  size_t left = packed.lows.size();
  uint32_t first = 0;
  for (const size_t count : packed.counts) {
    if (count > left) return false;
    if (count <= kStride && left >= kStride) {
      for (size_t i = 0; i < kStride; ++i) out[i] = first + lows[i];
    } else {
      for (size_t i = 0; i < count; ++i) out[i] = first + lows[i];
    }
    out += count;
    lows += count;
    left -= count;
    first += uint32_t{1} << kRegionBits;
  }
  return left == 0;
}

}  // namespace

NJ_VECTORIZED void WidenRows(size_t region, std::span<const uint16_t> lows,
                             uint32_t* __restrict rows) {
  const auto first = static_cast<uint32_t>(region << kRegionBits);
  for (size_t i = 0; i < lows.size(); ++i) rows[i] = first + lows[i];
}

bool RowUnpacker::Unpack(const pb::JobShape& job, std::span<Section> sections) {
  size_t rows = 0;
  for (const Section& section : sections) {
    if (section.form == KeyForm::kRecalled || section.form == KeyForm::kSubset) return false;
    if (section.form == KeyForm::kPacked) rows += section.count;
  }
  rows_.Resize(0);
  auto* out = reinterpret_cast<uint32_t*>(rows_.Extend(rows * sizeof(uint32_t)));
  for (Section& section : sections) {
    if (section.form != KeyForm::kPacked) continue;
    if (!Widen({section.coded_keys, RegionsOf(job, section.matrix), section.count}, out)) {
      return false;
    }
    section.keys = AsBytes<uint32_t>({out, section.count});
    out += section.count;
  }
  return true;
}

}  // namespace nightjar
