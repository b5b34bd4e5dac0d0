#include "core/table/dense_window.h"

#include <algorithm>
#include <utility>

#include "base/time_spent.h"
#include "base/vectorize.h"
#include "core/table/arithmetic.h"
#include "core/table/matrix_spec.h"

namespace nightjar {
namespace {

NJ_VECTORIZED void AddGradients(Encoding encoding, const char* pushed, size_t count, float limit,
                                float* __restrict sums) {
  if (encoding == Encoding::kBfloat16) {
    const auto* halves = reinterpret_cast<const uint16_t*>(pushed);
    for (size_t i = 0; i < count; ++i) sums[i] = Saturate(sums[i] + FromBfloat16(halves[i]), limit);
    return;
  }
  const auto* floats = reinterpret_cast<const float*>(pushed);
  for (size_t i = 0; i < count; ++i) sums[i] = Saturate(sums[i] + floats[i], limit);
}

}  // namespace

DenseWindow::DenseWindow(const pb::JobShape& job, ShardId shard, Offload offload)
    : job_(job), shard_(shard), offload_(offload), window_steps_(StepsInDenseWindow(job)) {}

DenseWindow::Sums& DenseWindow::SumsOf(uint16_t matrix) {
  Sums& sums = matrices_[matrix];
  if (sums.width > 0) return sums;
  const pb::MatrixSpec& spec = job_.matrices(matrix);
  sums.width = spec.width();
  sums.rows = ShardMap(job_).RowsIn(spec, shard_);
  if (spec.rule() == pb::MatrixSpec::SHAMPOO) {
    sums.group_bits = spec.band_bits();
    sums.shampoo =
        std::make_unique<Shampoo>(sums.rows, sums.width, size_t{1} << spec.band_bits(), offload_);
  }
  sums.values.resize(sums.rows * sums.width);
  sums.is_touched.resize((sums.rows >> sums.group_bits) + 1);
  return sums;
}

void DenseWindow::Take(std::span<Section> step) {
  const Sums* previous = nullptr;
  for (Section& section : step) {
    if (section.count == 0 || !UsesAdam(job_.matrices(section.matrix))) continue;
    const Spending spending(Activity::kMerging);
    Sums& sums = SumsOf(section.matrix);
    Add(section, sums);
    if (std::exchange(previous, &sums) != &sums) full_ |= ++sums.steps >= window_steps_;
    section = {{.clock = section.clock, .matrix = section.matrix}};
  }
}

void DenseWindow::Add(const Section& section, Sums& sums) {
  const char* pushed = section.values.data();
  for (const uint32_t row : AsSpan<uint32_t>(section.keys).first(section.count)) {
    if (const size_t group = row >> sums.group_bits; !sums.is_touched[group]) {
      sums.is_touched[group] = true;
      const size_t end = std::min((group + 1) << sums.group_bits, sums.rows);
      for (size_t member = group << sums.group_bits; member < end; ++member) {
        sums.touched_rows.push_back(static_cast<uint32_t>(member));
        bytes_ += (1 + sums.width) * sizeof(float);
      }
    }
    AddGradients(section.encoding, pushed, sums.width, kLargestValue,
                 &sums.values[row * sums.width]);
    pushed += sums.width * ValueBytes(section.encoding);
  }
  sums.has_float32 |= section.encoding == Encoding::kFloat32;
}

std::vector<Section> DenseWindow::Close() {
  const Spending spending(Activity::kMerging);
  std::vector<Section> sections;
  for (auto& [matrix, sums] : matrices_) {
    if (sums.steps > 0) sections.push_back(Close(matrix, sums));
  }
  bytes_ = 0;
  full_ = false;
  return sections;
}

Section DenseWindow::Close(uint16_t matrix, Sums& sums) const {
  const SectionHeader header{
      .clock = window_steps_ - std::min(sums.steps, window_steps_),
      .count = static_cast<uint32_t>(sums.touched_rows.size()),
      .matrix = matrix,
      .encoding = sums.has_float32 ? Encoding::kFloat32 : Encoding::kBfloat16};
  if (sums.shampoo) sums.shampoo->Whiten(sums.is_touched, sums.steps, sums.values);
  const ByteView keys = AsBytes<uint32_t>(sums.touched_rows);
  const size_t row_bytes = sums.width * ValueBytes(header.encoding);
  sums.closed.Resize(0);
  sums.closed.AppendPadded(keys);
  char* out = sums.closed.Extend(header.count * row_bytes);
  const Section section{
      header, sums.closed.view().substr(0, keys.size()), {out, header.count * row_bytes}};
  for (const uint32_t row : sums.touched_rows) {
    float* values = &sums.values[row * sums.width];
    EncodeFloats(header.encoding, values, sums.width, std::exchange(out, out + row_bytes));
    std::fill_n(values, sums.width, 0.0F);
    sums.is_touched[row >> sums.group_bits] = false;
  }
  sums.touched_rows.clear();
  sums.steps = 0;
  sums.has_float32 = false;
  return section;
}

}  // namespace nightjar
