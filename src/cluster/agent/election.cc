#include "cluster/agent/election.h"

#include <algorithm>

namespace nightjar {
namespace {

constexpr Duration kPatience = 4s;
// Patience grows while claims yield no lasting master, in case masters are starved. But they may
// have been preempted in a row, and then the wait and the recovery must still fit in 30 s.
constexpr Duration kLongestPatience = 12s;
// The kernel says that the agent's own master lives, so it is more likely starved than hung.
constexpr Duration kOwnMasterPatience = 20s;
// Once masters on so many machines have been in doubt, the fault is not theirs, and the last stays.
constexpr int kMostOpinions = 3;

}  // namespace

std::optional<pb::CurrentJob> Election::Observe(const Observation& seen) {
  const pb::CurrentJob& current = seen.current.job;
  if (seen.current.version != last_.version) {
    unchanged_ = {};
  } else {
    unchanged_.OnRead(seen.asked - last_answer_, seen.answered - seen.asked);
  }
  if (current.job() != last_.job.job() || current.attempt() != last_.job.attempt()) {
    claim_seen_ = seen.answered;
  }
  last_ = seen.current;
  last_answer_ = seen.answered;
  if (last_.version == 0 || current.ended()) return std::nullopt;
  const bool gives_opinion = OwesOpinion(current);
  if (!gives_opinion && !ShouldClaim(seen)) return std::nullopt;

  pb::CurrentJob claim = current;
  claim.set_attempt(current.attempt() + 1);
  claim.set_agent(agent_);
  claim.set_agent_boot(boot_);
  claim.clear_address();
  claim.clear_isolated();
  claim.clear_stranded();
  claim.clear_in_doubt();
  if (gives_opinion) {
    if (std::ranges::count(claim.opinions(), current.agent()) == 0) {
      claim.add_opinions(current.agent());
    }
    claim.add_opinions(agent_);
  } else {
    claim.set_fruitless_claims(current.fruitless_claims() + 1);
  }
  return claim;
}

bool Election::OwesOpinion(const pb::CurrentJob& current) const {
  return current.in_doubt() && !current.agent().empty() && current.agent() != agent_ &&
         current.opinions_size() < kMostOpinions &&
         std::ranges::count(current.opinions(), agent_) == 0;
}

bool Election::IsVacant() const {
  return last_.job.agent().empty() || (last_.job.isolated() && last_.job.agent() != agent_);
}

Duration Election::Patience() const {
  return std::min(kPatience * std::max(last_.job.fruitless_claims(), 1U), kLongestPatience);
}

bool Election::ShouldClaim(const Observation& seen) const {
  const pb::CurrentJob& current = seen.current.job;
  if (IsVacant()) return true;
  // What the master lacks may be lost to everybody, so a claim needs a sign that it is not.
  if (current.stranded() && seen.hears_stray && current.agent() != agent_) return true;
  // It had a seat when it claimed, and has lost it since. Agents link only to those with one.
  if (seen.unseated_at > claim_seen_) return true;
  // Masters die with their agent, so an earlier boot's is gone too. But a master could not hear its
  // agents in time while they all shake hands with its machine, so another delegate goes first.
  if (current.agent() == agent_ && seen.own_master == Observation::kNone) {
    return IsMine(current) || !seen.lacks_links || unchanged_.lasted() >= Patience() + kPatience;
  }
  const Duration patience =
      seen.own_master == Observation::kRunning ? kOwnMasterPatience : Patience();
  return unchanged_.lasted() >= patience;
}

}  // namespace nightjar
