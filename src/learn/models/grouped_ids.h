// Numbers and counts the distinct features of an embedding table, the frequent ones first.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/crew.h"
#include "job/job.pb.h"
#include "learn/models/distinct.h"
#include "learn/models/key_numbering.h"
#include "learn/models/plain_vector.h"
#include "nightjar/rows.h"
#include "nightjar/types.h"

namespace nightjar {

// How often an id must occur in a span of these rows to take the fast lane: see
// journal/two-lanes.md. Each fast step counts the id anew, so it must be one that the span admits
// anyway.
uint32_t FastLaneCount(const pb::JobSpec& job, int matrix, size_t rows);

// Each group, such as a column, is numbered apart, which keeps its table of distinct features in
// cache. So groups that share a key each have an id of their own for it.
class GroupedIds {
 public:
  explicit GroupedIds(size_t groups) : groups_(groups) {}

  size_t size() const { return groups_.size(); }
  // A group gets its features in one of these two ways. Add numbers them at once for as long as few
  // are distinct, which spares most columns a trip through memory.
  std::vector<Feature>& features(size_t group) { return groups_[group].features; }  // To append to.
  void Add(size_t group, std::span<const Feature> features);
  // After Add: at most this many of the group's first `count` features are distinct.
  size_t DistinctAmongFirst(size_t group, size_t count) const;
  void MarkAsNumbers(size_t group) { groups_[group].of_numbers = true; }
  void Clear();
  // Writes the id of each of a group's features to `ids_of(group)`. An id is frequent if it occurs
  // `often` times, which is at least twice. In a marked group, a number's bucket needs only
  // `often_for_numbers`, since it learns together with its neighbours, and its count is then
  // raised. The ids do not depend on `crew`, whose members share the groups and call `ids_of`.
  void Seal(uint32_t often, uint32_t often_for_numbers,
            absl::FunctionRef<uint32_t*(size_t group)> ids_of, Crew* crew = nullptr);

  std::span<const Key> keys() const { return keys_; }  // These two are by id.
  std::span<const uint32_t> counts() const { return counts_; }
  // The ids below these are frequent, and occur more than once.
  uint32_t frequent() const { return frequent_; }
  uint32_t repeated() const { return repeated_; }
  std::span<const uint32_t> DistinctIds(size_t group) const { return groups_[group].marks; }

 private:
  // A number for each kind of id.
  struct Tiers {
    uint32_t frequent = 0;
    uint32_t repeated = 0;
    uint32_t single = 0;
  };

  struct Group {
    Distinct<Feature, uint16_t> early;
    PlainVector<uint16_t> early_ids;
    // The distinct ones of `early` if any more follow, and then those. Seal leaves numbers here.
    std::vector<Feature> features;
    bool of_numbers = false;
    // The rest is of the last Seal.
    PlainVector<Feature> found;   // The distinct features.
    std::vector<uint32_t> marks;  // For each of those: its count, and then its id.
    Tiers sizes;
    Tiers first_ids;

    std::span<const Feature> Later() const {
      return std::span(features).subspan(features.empty() ? 0 : early.hashes().size());
    }
  };

  static void CountGroup(uint32_t often, uint32_t often_for_numbers,
                         KeyNumbering<Feature>& numbering, Group& group);
  void WriteIds(uint32_t often, Group& group, uint32_t* ids);

  std::vector<Group> groups_;
  std::vector<KeyNumbering<Feature>> numberings_;  // By member of the crew.

  PlainVector<Key> keys_;
  PlainVector<uint32_t> counts_;
  uint32_t frequent_ = 0;
  uint32_t repeated_ = 0;
};

}  // namespace nightjar
