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
  for (Group& group : groups_) group.features.clear();
}

void GroupedIds::Seal(uint32_t often, uint32_t often_for_numbers,
                      absl::FunctionRef<uint32_t*(size_t group)> ids_of) {
  found_.clear();
  found_marks_.clear();
  for (size_t number = 0; Group & group : groups_) {
    uint32_t* const ids = ids_of(number++);
    distinct_.Clear(std::min(group.distinct, group.features.size()));
    distinct_.Add(group.features, ids);
    group.distinct = distinct_.hashes().size();
    found_marks_.resize(found_.size() + group.distinct);
    uint32_t* const counts = found_marks_.data() + found_.size();
    for (size_t i = 0; i < group.features.size(); ++i) ++counts[ids[i]];
    for (size_t i = 0; group.of_numbers && i < group.distinct; ++i) {
      if (counts[i] >= often_for_numbers) counts[i] = std::max(counts[i], often);
    }
    group.first_found = found_.size();
    found_.insert(found_.end(), distinct_.hashes().begin(), distinct_.hashes().end());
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
    uint32_t* const ids = ids_of(number++);
    for (uint32_t& id : std::span(ids, group.features.size())) id = new_ids[id];
    new_ids += group.distinct;
  }
}

}  // namespace nightjar
