#include "agent/election.h"

#include <algorithm>

#include "base/jitter.h"

namespace nightjar {
namespace {

constexpr Duration kMissedBeat = 1500ms;
constexpr Duration kPatience = 4s;
constexpr Duration kSlowRead = 1s;
// Every machine dials a new master at once, which can choke its network for seconds.
constexpr Duration kSettlingPerAgent = 5ms;
// Patience grows while claims yield no lasting master, in case masters are starved. But they may
// have been preempted in a row, and then the wait and the recovery must still fit in 30 s.
constexpr Duration kLongestPatience = 12s;
// The kernel says that the agent's own master lives, so it is more likely starved than hung.
constexpr Duration kOwnMasterPatience = 20s;

constexpr Duration kIdleReadInterval = 15s;
constexpr Duration kProbeInterval = 300ms;
// The gaps between agents' turns: to check their watch, to start probing a silent master, and to
// claim a vacant seat.
constexpr Duration kCheckGap = 20ms;
constexpr Duration kProbeGap = 100ms;
constexpr Duration kClaimGap = 20ms;

}  // namespace

Duration Election::Turn(Duration gap) const {
  const uint64_t draw = Mix64(boot_ + waiting_since_.time_since_epoch().count());
  return gap * static_cast<int64_t>(draw % std::max(last_.job.candidates(), 1U));
}

Time Election::NextRead() const {
  const pb::CurrentJob& current = last_.job;
  Jitter jitter(boot_ + last_answer_.time_since_epoch().count());
  if (last_.version == 0 || current.ended()) {
    // There may be a job that this agent has not yet been able to see.
    if (store_failed_) return last_answer_ + jitter.Around(kMissedBeat);
    return last_answer_ + jitter.Around(std::max(kIdleReadInterval, kCheckGap * current.agents()));
  }
  const bool beating =
      last_answer_ == waiting_since_ && !store_failed_ && !current.address().empty();
  const auto place = static_cast<int64_t>(jitter.Next() % std::max(current.agents(), 1U));
  const Time check = last_answer_ + (beating ? kMissedBeat : kProbeInterval) + kCheckGap * place;
  if (!is_candidate_) return check;
  const Time turn = IsVacant() && !store_failed_ ? waiting_since_ + Turn(kClaimGap)
                                                 : waiting_since_ + kMissedBeat + Turn(kProbeGap);
  return std::min(check, turn > last_answer_ ? turn : last_answer_ + jitter.Around(kProbeInterval));
}

void Election::StoreFailed(Time now) {
  store_failed_ = true;
  last_answer_ = waiting_since_ = now;
}

std::optional<pb::CurrentJob> Election::Observe(const Observation& seen) {
  const pb::CurrentJob& current = seen.current.job;
  const bool slow = seen.answered - seen.asked > kSlowRead && !IsVacant();
  if (std::exchange(store_failed_, false) || slow || seen.current.version != last_.version) {
    unchanged_for_ = {};
    waiting_since_ = seen.answered;
  } else {
    unchanged_for_ += std::min(seen.answered - last_answer_, kMissedBeat + kProbeInterval);
  }
  last_ = seen.current;
  last_answer_ = seen.answered;
  if (!is_candidate_ || last_.version == 0 || current.ended() || !ShouldClaim(seen))
    return std::nullopt;

  pb::CurrentJob claim = current;
  claim.set_attempt(current.attempt() + 1);
  claim.set_agent(agent_);
  claim.set_agent_boot(boot_);
  claim.clear_address();
  claim.clear_isolated();
  claim.set_fruitless_claims(current.fruitless_claims() + 1);
  return claim;
}

bool Election::IsVacant() const {
  return last_.job.agent().empty() || (last_.job.isolated() && last_.job.agent() != agent_);
}

Duration Election::Patience() const {
  const pb::CurrentJob& current = last_.job;
  if (current.fruitless_claims() == 0) return kPatience;
  return std::min(kPatience * current.fruitless_claims() + kSettlingPerAgent * current.agents(),
                  kLongestPatience);
}

bool Election::ShouldClaim(const Observation& seen) const {
  const pb::CurrentJob& current = seen.current.job;
  if (IsVacant()) return seen.answered >= waiting_since_ + Turn(kClaimGap);
  // Masters die with their agent, so an earlier boot's is gone too.
  if (current.agent() == agent_ && seen.own_master == Observation::kNone) return true;
  const Duration patience =
      seen.own_master == Observation::kRunning ? kOwnMasterPatience : Patience();
  return unchanged_for_ >= patience + Mix64(boot_ + current.attempt()) % 1000 * 1ms;
}

}  // namespace nightjar
