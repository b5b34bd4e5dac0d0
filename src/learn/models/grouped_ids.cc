#include "learn/models/grouped_ids.h"

#include "registry/model_io/features.h"

namespace nightjar {

uint32_t FastLaneCount(const pb::JobSpec& job, int matrix, size_t rows) {
  constexpr uint32_t kRowsPerOccurrence = 1024;
  if (job.span_steps() < 2) return UINT32_MAX;
  return std::max(
      {static_cast<uint32_t>(rows) / kRowsPerOccurrence, job.matrices(matrix).min_count(), 2U});
}

void GroupedIds::Clear() {
  for (Group& group : groups_) {
    group.early.Clear();
    group.early_ids.clear();
    group.features.clear();
  }
}

void GroupedIds::Add(size_t group, std::span<const Feature> features) {
  constexpr size_t kMostEarly = 512;  // Then all groups' tables stay in cache together.
  Group& to = groups_[group];
  while (!features.empty() && to.early.hashes().size() < kMostEarly) {
    const size_t count = std::min(features.size(), kMostEarly / 4);
    to.early_ids.resize(to.early_ids.size() + count);
    to.early.Add(features.first(count), std::span(to.early_ids).last(count).data());
    features = features.subspan(count);
  }
  if (features.empty()) return;
  if (to.features.empty()) to.features.assign(to.early.hashes().begin(), to.early.hashes().end());
  to.features.insert(to.features.end(), features.begin(), features.end());
}

size_t GroupedIds::DistinctAmongFirst(size_t group, size_t count) const {
  const std::span ids(groups_[group].early_ids);
  return count == 0 || ids.size() < count ? count : size_t{1} + std::ranges::max(ids.first(count));
}

void GroupedIds::Seal(uint32_t often, uint32_t often_for_numbers,
                      absl::FunctionRef<uint32_t*(size_t group)> ids_of) {
  found_.clear();
  found_marks_.clear();
  for (Group& group : groups_) {
    group.first_found = found_.size();
    if (group.features.empty()) {
      found_.insert(found_.end(), group.early.hashes().begin(), group.early.hashes().end());
    } else {
      numbering_.Number(group.features, group.distinct, found_);
    }
    group.distinct = found_.size() - group.first_found;
    found_marks_.resize(found_.size());
    uint32_t* const counts = found_marks_.data() + group.first_found;
    for (const uint16_t id : group.early_ids) ++counts[id];
    for (const Feature id : group.Later()) ++counts[id];
    for (size_t i = 0; group.of_numbers && i < group.distinct; ++i) {
      if (counts[i] >= often_for_numbers) counts[i] = std::max(counts[i], often);
    }
  }

  repeated_ = static_cast<uint32_t>(found_.size() - std::ranges::count(found_marks_, 1U));
  keys_.resize(found_.size());
  counts_.resize(found_.size());
  frequent_ =
      std::ranges::count_if(found_marks_, [often](uint32_t count) { return count >= often; });
  for (uint32_t i = 0, next_frequent = 0, next_repeated = frequent_, next_single = repeated_;
       i < found_.size(); ++i) {
    const uint32_t repeats = found_marks_[i] > 1;
    uint32_t id = next_single + repeats * (next_repeated - next_single);  // Without a branch.
    if (found_marks_[i] >= often) {
      id = next_frequent++;
    } else {
      next_repeated += repeats;
      next_single += 1 - repeats;
    }
    keys_[id] = KeyOfFeature(found_[i], 0);
    counts_[id] = std::exchange(found_marks_[i], id);
  }
  const uint32_t* new_ids = found_marks_.data();
  for (size_t number = 0; const Group& group : groups_) {
    uint32_t* ids = ids_of(number++);
    for (const uint16_t id : group.early_ids) *ids++ = new_ids[id];
    for (const Feature id : group.Later()) *ids++ = new_ids[id];
    new_ids += group.distinct;
  }
}

}  // namespace nightjar
