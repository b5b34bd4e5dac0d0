// What counts as a change in the records that delegates pass on. The rest can wait.
#pragma once

#include <algorithm>

#include "cluster/records/cluster.pb.h"

namespace nightjar {

// Delegates that say that the store is down may be wrong, and so many agents are no load for it.
inline constexpr uint32_t kHarmlessCrowd = 50;

inline bool SameToAgents(pb::CurrentJob a, pb::CurrentJob b) {
  const auto clear = [](pb::CurrentJob& job) {
    job.clear_beats();
    job.clear_fruitless_claims();
    job.clear_isolated();
    job.clear_in_doubt();
    job.clear_opinions();
    job.clear_demand();
    job.clear_exposed();
  };
  for (pb::CurrentJob* current : {&a, &b}) {
    clear(*current);
    std::ranges::for_each(*current->mutable_earlier(), clear);
  }
  return a.SerializeAsString() == b.SerializeAsString();
}

inline bool SameSeats(const auto& a, const auto& b) {
  return std::ranges::equal(a, b, [](const pb::Seat& one, const pb::Seat& other) {
    return one.agent() == other.agent() && one.address() == other.address() &&
           one.boot() == other.boot();
  });
}

inline bool SameToAgents(const pb::Delegates& a, const pb::Delegates& b) {
  return a.cluster() == b.cluster() && SameSeats(a.seats(), b.seats());
}

inline bool HasSeatFor(const auto& seats, const std::string& agent) {
  return std::ranges::find(seats, agent, &pb::Seat::agent) != seats.end();
}

}  // namespace nightjar
