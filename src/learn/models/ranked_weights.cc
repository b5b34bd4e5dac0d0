#include "learn/models/ranked_weights.h"

#include "base/vectorize.h"

namespace nightjar {

bool RankedWeights::AddInPlace(std::span<const Key> rows, const float* values,
                               std::span<const float> copy) {
  if (rows.empty()) return true;
  if (rows[0] < next_row_ || std::ranges::adjacent_find(rows, std::greater_equal()) != rows.end()) {
    return false;
  }
  next_row_ = rows.back() + 1;
  Group* const groups = groups_.data<Group>();
  Group& first = groups[rows[0] / kGroupRows];
  const Group before = first;
  uint64_t stored = 0;
  for (size_t i = rows.size(), later = 0; i-- > 0;) {
    const size_t group = rows[i] / kGroupRows;
    stored = (stored & -uint64_t{group == later}) | uint64_t{1} << rows[i] % kGroupRows;
    groups[later = group] = {stored, values + i};
  }
  if (before.stored == 0) return true;
  float* const seam = seams_.emplace_back().data();
  std::copy_n(copy.data(), std::popcount(first.stored),
              std::copy_n(before.values, std::popcount(before.stored), seam));
  first = {first.stored | before.stored, seam};
  return true;
}

void RankedWeights::Mark(std::span<const Key> rows) {
  Group* const groups = groups_.data<Group>();
  for (const Key row : rows) groups[row / kGroupRows].stored |= uint64_t{1} << row % kGroupRows;
}

bool RankedWeights::Allocate() {
  const std::span groups(groups_.data<Group>(), groups_.size() / sizeof(Group));
  size_t count = 0;
  for (const Group& group : groups) count += std::popcount(group.stored);
  own_values_ = ZeroedMemory(count * sizeof(float));
  const float* next = own_values_.data<float>();
  if (next == nullptr) return false;
  for (Group& group : groups) {
    group.values = next;
    next += std::popcount(group.stored);
  }
  return true;
}

bool RankedWeights::Set(std::span<const Key> rows, std::span<const float> values) {
  float* const own = own_values_.data<float>();
  for (size_t i = 0; i < rows.size(); ++i) {
    const Group& group = groups()[rows[i] / kGroupRows];
    if (!group.Has(rows[i])) return false;
    own[group.values - own + group.RankOf(rows[i])] = values.empty() ? 0 : values[i];
  }
  return true;
}

RankedMatrix::RankedMatrix(std::vector<Shard> shards)
    : shards_(std::move(shards)), inverse_(UINT64_MAX / shards_.size()) {
  for (const auto& [base, changes] : shards_) {
    groups_.push_back({base->groups(), (changes ? changes : base)->groups()});
    has_changes_ = has_changes_ || changes;
  }
}

NJ_VECTORIZED void RankedMatrix::Find(std::span<const Key> keys, const float* absent,
                                      const float** found) const {
  const Groups* const shards = groups_.data();
  for (const size_t count = groups_.size(); const Key key : keys) {
    const Key row = RowOf(key);
    const Groups& groups = shards[key - row * count];
    const size_t at = row / RankedWeights::kGroupRows;
    const RankedWeights::Group* const layers[] = {groups.base, groups.changes};
    const RankedWeights::Group group = layers[size_t{groups.changes[at].Has(row)}][at];
    const float* const choices[] = {absent, group.values + group.RankOf(row)};
    PrefetchFar(*found++ = choices[size_t{group.Has(row)}]);
  }
}

}  // namespace nightjar
