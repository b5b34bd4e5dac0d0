#include "shard/packed_sums.h"

#include <numeric>

#include "base/vectorize.h"
#include "weights/arithmetic.h"

namespace nightjar {
namespace {

constexpr int kRegionBits = 16;

size_t RegionsOf(const pb::JobSpec& job, uint16_t matrix) {
  return (ShardMap(job).RowsIn(job.matrices(matrix), 0) >> kRegionBits) + 1;
}

NJ_VECTORIZED void WidenRows(std::span<const uint16_t> rows, uint32_t first, uint32_t* out) {
  for (const uint16_t row : rows) *out++ = first + row;
}

}  // namespace

void PackSums(const pb::JobSpec& job, uint16_t matrix, std::span<const RowGradient> sums,
              Bytes& out) {
  std::vector<uint32_t> places(RegionsOf(job, matrix));
  for (const RowGradient& sum : sums) ++places[sum.row >> kRegionBits];
  out.Put(SectionHeader{0, static_cast<uint32_t>(sums.size()), matrix, Encoding::kBfloat16});
  out.AppendPadded(AsBytes<uint32_t>(places));
  std::exclusive_scan(places.begin(), places.end(), places.begin(), uint32_t{0});

  const size_t bytes = sums.size() * sizeof(uint16_t);
  out.Reserve(out.size() + 2 * PadTo8(bytes));
  auto* rows = reinterpret_cast<uint16_t*>(out.ExtendPadded(bytes));
  auto* values = reinterpret_cast<uint16_t*>(out.ExtendPadded(bytes));
  for (const RowGradient& sum : sums) {
    const uint32_t place = places[sum.row >> kRegionBits]++;
    rows[place] = static_cast<uint16_t>(sum.row);
    values[place] = ToBfloat16(Saturate(sum.gradient));
  }
}

std::optional<Bytes> UnpackSums(const pb::JobSpec& job, ByteView packed) {
  Bytes sections;
  sections.Reserve(2 * packed.size());
  for (ByteReader reader(packed); !reader.done();) {
    const auto header = reader.Take<SectionHeader>();
    if (!header || header->matrix >= job.matrices_size()) return std::nullopt;
    const auto counts = reader.TakePadded(RegionsOf(job, header->matrix) * sizeof(uint32_t));
    const auto short_rows = reader.TakePadded(header->count * sizeof(uint16_t));
    const auto values = reader.TakePadded(header->count * sizeof(uint16_t));
    if (!counts || !short_rows || !values) return std::nullopt;

    sections.Put(*header);
    auto* rows =
        reinterpret_cast<uint32_t*>(sections.ExtendPadded(header->count * sizeof(uint32_t)));
    auto rest = AsSpan<uint16_t>(*short_rows);
    for (uint32_t region = 0; const uint32_t count : AsSpan<uint32_t>(*counts)) {
      if (count > rest.size()) return std::nullopt;
      WidenRows(rest.first(count), region++ << kRegionBits, rows);
      rest = rest.subspan(count);
      rows += count;
    }
    if (!rest.empty()) return std::nullopt;
    sections.AppendPadded(*values);
  }
  return sections;
}

}  // namespace nightjar
