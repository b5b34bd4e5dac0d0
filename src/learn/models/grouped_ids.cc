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

void GroupedIds::CountGroup(uint32_t often, uint32_t often_for_numbers,
                            KeyNumbering<Feature>& numbering, Group& group) {
  group.found.clear();
  if (group.features.empty()) {
    group.found.assign(group.early.hashes().begin(), group.early.hashes().end());
  } else {
    numbering.Number(group.features, group.marks.size(), group.found);
  }
  group.marks.assign(group.found.size(), 0);
  uint32_t* const counts = group.marks.data();
  for (const uint16_t id : group.early_ids) ++counts[id];
  for (const Feature id : group.Later()) ++counts[id];
  for (size_t i = 0; group.of_numbers && i < group.marks.size(); ++i) {
    if (counts[i] >= often_for_numbers) counts[i] = std::max(counts[i], often);
  }
  Tiers sizes;
  for (const uint32_t count : group.marks) {
    sizes.frequent += count >= often ? 1 : 0;
    sizes.single += count == 1 ? 1 : 0;
  }
  sizes.repeated = group.marks.size() - sizes.frequent - sizes.single;
  group.sizes = sizes;
}

void GroupedIds::WriteIds(uint32_t often, Group& group, uint32_t* ids) {
  Tiers next = group.first_ids;
  uint32_t* const marks = group.marks.data();
  for (size_t i = 0; const Feature feature : group.found) {
    const uint32_t repeats = marks[i] > 1;
    uint32_t id = next.single + repeats * (next.repeated - next.single);  // Without a branch.
    if (marks[i] >= often) {
      id = next.frequent++;
    } else {
      next.repeated += repeats;
      next.single += 1 - repeats;
    }
    keys_[id] = KeyOfFeature(feature, 0);
    counts_[id] = std::exchange(marks[i++], id);
  }
  for (const uint16_t id : group.early_ids) *ids++ = marks[id];
  for (const Feature id : group.Later()) *ids++ = marks[id];
}

void GroupedIds::Seal(uint32_t often, uint32_t often_for_numbers,
                      absl::FunctionRef<uint32_t*(size_t group)> ids_of, Crew* crew) {
  Crew alone(1);
  if (crew == nullptr) crew = &alone;
  numberings_.resize(std::max(numberings_.size(), crew->size()));
  crew->Share(groups_.size(), [&](size_t member, size_t group) {
    CountGroup(often, often_for_numbers, numberings_[member], groups_[group]);
  });
  uint32_t count = 0;
  const auto place = [&](uint32_t Tiers::*tier) {
    for (Group& group : groups_) {
      group.first_ids.*tier = std::exchange(count, count + group.sizes.*tier);
    }
    return count;
  };
  frequent_ = place(&Tiers::frequent);
  repeated_ = place(&Tiers::repeated);
  keys_.resize(place(&Tiers::single));
  counts_.resize(count);
  crew->Share(groups_.size(), [&](size_t /*member*/, size_t group) {
    WriteIds(often, groups_[group], ids_of(group));
  });
}

}  // namespace nightjar
