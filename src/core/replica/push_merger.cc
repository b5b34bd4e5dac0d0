#include "core/replica/push_merger.h"

#include <numeric>

#include "base/time_spent.h"
#include "base/vectorize.h"
#include "core/protocol/packed_rows.h"
#include "core/protocol/word_masks.h"
#include "core/table/arithmetic.h"
#include "core/table/matrix_spec.h"

namespace nightjar {
namespace {

// What is left of one section's pushes.
struct Run {
  const uint32_t* counts;
  const uint16_t* lows;
  const uint16_t* gradients;
};

// Most runs have only a few pushes in a region. Copying this many at once, and letting the next run
// overwrite the excess, spares each of them a mispredicted branch.
constexpr size_t kStride = 32;

// Lays the runs' next region end to end. May read and write kStride pushes too many.
NJ_VECTORIZED size_t CollectRegion(std::span<Run> runs, uint16_t* __restrict all_lows,
                                   uint16_t* __restrict all_gradients) {
  size_t size = 0;
  for (Run& run : runs) {
    const size_t count = *run.counts++;
    const uint16_t* lows = std::exchange(run.lows, run.lows + count);
    const uint16_t* gradients = std::exchange(run.gradients, run.gradients + count);
    // There are more runs than the processor's own prefetcher follows.
    __builtin_prefetch(run.lows + 2 * kStride);
    __builtin_prefetch(run.gradients + 2 * kStride);
    size_t done = 0;
    do {
      std::memcpy(all_lows + size + done, lows + done, kStride * sizeof(uint16_t));
      std::memcpy(all_gradients + size + done, gradients + done, kStride * sizeof(uint16_t));
      done += kStride;
    } while (done < count);
    size += count;
  }
  return size;
}

// Gives each row's first push the row's sum, and its other pushes 0. Leaves `sums` all zeros.
NJ_VECTORIZED void SumRegion(std::span<const uint16_t> lows, uint16_t* __restrict gradients,
                             float* __restrict sums) {
  constexpr size_t kRun = 256;  // Converted together, as vectors.
  alignas(64) float run[kRun];
  for (size_t first = 0; first < lows.size(); first += kRun) {
    const size_t count = std::min(kRun, lows.size() - first);
    for (size_t i = 0; i < count; ++i) run[i] = FromBfloat16(gradients[first + i]);
#pragma GCC unroll 8
    for (size_t i = 0; i < count; ++i) sums[lows[first + i]] += run[i];
  }
  for (size_t first = 0; first < lows.size(); first += kRun) {
    const size_t count = std::min(kRun, lows.size() - first);
#pragma GCC unroll 8
    for (size_t i = 0; i < count; ++i) run[i] = std::exchange(sums[lows[first + i]], 0);
    for (size_t i = 0; i < count; ++i) gradients[first + i] = ToBfloat16(Saturate(run[i]));
  }
}

}  // namespace

PushMerger::PushMerger(const pb::JobShape& job) : job_(job) {
  for (const pb::MatrixSpec& matrix : job.matrices()) {
    // A window that counts steps instead of rows would count the sums as an extra step.
    matrices_.push_back({IsPacked(matrix) && job.window_rows() > 0});
    if (!matrices_.back().allowed) continue;
    const size_t region_rows = std::min(matrix.rows(), uint64_t{1} << kRegionBits);
    region_sums_.resize(std::max(region_sums_.size(), region_rows));
  }
}

bool PushMerger::Take(const Section& section) {
  Pushes& pushes = matrices_[section.matrix];
  if (!pushes.allowed || section.encoding != Encoding::kBfloat16) return false;
  if (section.form == KeyForm::kPacked && section.count > 0) {
    AppendSection(section, pushes.packed);
  } else {
    pushes.loose_rows.Append(section.keys);
    pushes.loose_gradients.Append(section.values);
  }
  pushes.count += section.count;
  pushes_ += section.count;
  return true;
}

void PushMerger::MoveTo(Bytes& out) {
  const Spending spending(Activity::kMerging);
  for (size_t matrix = 0; matrix < matrices_.size(); ++matrix) {
    Pushes& pushes = matrices_[matrix];
    if (pushes.count == 0) continue;
    if (!pushes.loose_rows.empty()) PackLoose(matrix, pushes);
    pushes.packed.Reserve(pushes.packed.size() + kStride * sizeof(uint16_t));
    AppendSums(matrix, pushes, out);
    pushes.packed.Resize(0);
    pushes.count = 0;
  }
  pushes_ = 0;
}

void PushMerger::PackLoose(uint16_t matrix, Pushes& pushes) const {
  const auto rows = AsSpan<uint32_t>(pushes.loose_rows.view());
  const auto gradients = AsSpan<uint16_t>(pushes.loose_gradients.view());
  std::vector<uint32_t> places(RegionsOf(job_, matrix));
  for (const uint32_t row : rows) ++places[row >> kRegionBits];
  Bytes& out = pushes.packed;
  out.Put(SectionHeader{0, static_cast<uint32_t>(rows.size()), matrix, Encoding::kBfloat16,
                        KeyForm::kPacked});
  out.AppendPadded(AsBytes<uint32_t>(places));
  std::exclusive_scan(places.begin(), places.end(), places.begin(), uint32_t{0});

  const size_t padded = PadTo8(gradients.size_bytes());
  auto* lows = reinterpret_cast<uint16_t*>(out.Extend(2 * padded));
  uint16_t* values = lows + padded / sizeof(uint16_t);
  for (size_t i = 0; i < rows.size(); ++i) {
    const uint32_t place = places[rows[i] >> kRegionBits]++;
    lows[place] = static_cast<uint16_t>(rows[i]);
    values[place] = gradients[i];
  }
  pushes.loose_rows.Resize(0);
  pushes.loose_gradients.Resize(0);
}

void PushMerger::AppendSums(uint16_t matrix, const Pushes& pushes, Bytes& out) {
  std::vector<Section> sections;
  NJ_CHECK(ParseSections(job_, SectionKind::kStep, pushes.packed.view(), sections).ok());
  const size_t regions = RegionsOf(job_, matrix);
  std::vector<Run> runs;
  for (const Section& section : sections) {
    const PackedRows rows(section.coded_keys, regions, section.count);
    runs.push_back({rows.counts.data(), rows.lows.data(), AsSpan<uint16_t>(section.values).data()});
  }

  // The rows go straight to their place in `out`, which is then cut to their number.
  const size_t start = out.size() + sizeof(SectionHeader);
  out.Resize(start + PackedRowsBytes(regions, pushes.count));
  auto* counts = reinterpret_cast<uint32_t*>(out.data() + start);
  auto* lows = reinterpret_cast<uint16_t*>(out.data() + start + PackedRowsBytes(regions, 0));
  summed_gradients_.Resize(pushes.count * sizeof(uint16_t));
  auto* gradients = reinterpret_cast<uint16_t*>(summed_gradients_.data());
  const size_t most = PadTo8(pushes.count + kStride);
  region_pushes_.Resize(2 * most * sizeof(uint16_t) + MaskBytes(most));
  auto* pushed_lows = reinterpret_cast<uint16_t*>(region_pushes_.data());
  uint16_t* pushed = pushed_lows + most;
  auto* mask = reinterpret_cast<uint64_t*>(pushed + most);
  uint32_t size = 0;
  for (size_t region = 0; region < regions; ++region) {
    const size_t count = CollectRegion(runs, pushed_lows, pushed);
    SumRegion({pushed_lows, count}, pushed, region_sums_.data());
    MaskNonZeros({pushed, count}, mask);
    counts[region] = CountBits({mask, MaskBytes(count) / sizeof(uint64_t)});
    SelectWords({pushed_lows, count}, mask, {lows + size, counts[region]});
    SelectWords({pushed, count}, mask, {gradients + size, counts[region]});
    size += counts[region];
  }
  if (regions % 2 != 0) counts[regions] = 0;
  for (size_t padding = size; padding % 4 != 0; ++padding) lows[padding] = 0;
  const SectionHeader header{0, size, matrix, Encoding::kBfloat16, KeyForm::kPacked};
  std::memcpy(out.data() + start - sizeof header, &header, sizeof header);
  out.Resize(start + PackedRowsBytes(regions, size));
  out.AppendPadded(AsBytes<uint16_t>({gradients, size}));
}

}  // namespace nightjar
