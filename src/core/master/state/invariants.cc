#include "core/master/state/invariants.h"

#include <algorithm>

#include "base/status.h"
#include "core/master/state/cluster.h"
#include "core/protocol/worker_range.h"

namespace nightjar {
namespace {

// An attempt's number is never used twice, and the number that status shows never falls.
void CheckAttemptFollows(const pb::AttemptState& saved, const pb::AttemptState& next) {
  NJ_CHECK(next.number() >= saved.number());
  NJ_CHECK(next.shown() >= saved.shown());
  NJ_CHECK(next.shown() <= next.number());
}

void CheckTaskFollows(const pb::TaskState& saved, const pb::TaskState& next) {
  CheckAttemptFollows(saved.attempt(), next.attempt());
  NJ_CHECK(next.steps() >= saved.steps());
  NJ_CHECK(std::ranges::equal(next.clocks(), saved.clocks(), std::greater_equal()));
  NJ_CHECK(!IsBefore(next.stage(), saved.stage()));
  NJ_CHECK(next.first_sequence() >= saved.first_sequence());
  // A worker may already be reading any split that it was granted. Only a leaving task gives
  // splits back, after its fence has shown which of them it began.
  NJ_CHECK(GrantCount(next) >= GrantCount(saved) || next.leaving());
  NJ_CHECK(!saved.last() || (next.last() && GrantCount(next) <= GrantCount(saved)));
  NJ_CHECK(next.done() || !(saved.done() || next.retired()));
  NJ_CHECK(next.retired() || !saved.retired());
}

// Replicas tell configurations apart by their epochs, and primaries by their terms.
void CheckConfigFollows(const pb::ShardConfig& saved, const pb::ShardConfig& next) {
  NJ_CHECK(next.epoch() >= saved.epoch());
  NJ_CHECK(next.term() >= saved.term() && next.term() <= next.epoch());
  NJ_CHECK(next.epoch() > saved.epoch() ||
           std::ranges::equal(next.in_sync(), saved.in_sync(), std::equal_to()));
  if (!next.has_primary()) return;
  NJ_CHECK(next.term() > saved.term() || next.primary() == saved.primary());
  NJ_CHECK(Contains(next.in_sync(), next.primary()));
  for (const pb::Member& joiner : next.joining()) NJ_CHECK(!Contains(next.in_sync(), joiner));
  for (const pb::Member& slow : next.on_probation())
    NJ_CHECK(Contains(next.joining(), slow) && next.in_sync_size() >= 2);
}

// The splits that have been dealt, less those that a task holds or has given back.
uint64_t UnaccountedSplits(const pb::MasterState& state) {
  uint64_t unaccounted = state.next_split() - state.returned_splits_size();
  for (const pb::TaskState& task : state.tasks()) unaccounted -= GrantCount(task);
  return unaccounted;
}

}  // namespace

void CheckSuccession(const pb::MasterState& saved, const pb::MasterState& next) {
  NJ_CHECK(next.tasks_size() >= saved.tasks_size());
  for (int id = 0; id < saved.tasks_size(); ++id) CheckTaskFollows(saved.tasks(id), next.tasks(id));
  for (int id = 0; id < saved.servers_size(); ++id) {
    CheckAttemptFollows(saved.servers(id).attempt(), next.servers(id).attempt());
  }
  for (int id = 0; id < saved.shards_size(); ++id) {
    CheckConfigFollows(saved.shards(id).config(), next.shards(id).config());
    NJ_CHECK(next.shards(id).commit_index() >= saved.shards(id).commit_index());
  }
  // No split is dropped, and none is granted to two tasks.
  NJ_CHECK(UnaccountedSplits(next) == UnaccountedSplits(saved));
  NJ_CHECK(next.cuts() >= saved.cuts());
  NJ_CHECK(next.opened() || !saved.opened());
  if (next.publishing()) {
    NJ_CHECK(std::ranges::all_of(next.tasks(), &pb::TaskState::retired));
    NJ_CHECK(std::ranges::all_of(next.shards(), &pb::ShardState::has_part));
  }
}

}  // namespace nightjar
