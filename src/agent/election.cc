#include "agent/election.h"

#include <algorithm>

#include "base/numbers.h"

namespace nightjar {
namespace {

constexpr Duration kPatience = 4s;
constexpr Duration kSlowRead = 1s;
// Patience grows while claims yield no working master, in case masters are starved. But they may
// have been preempted in a row, and then the wait and the recovery must still fit in 30 s.
constexpr uint32_t kMostPatiences = 3;
// The kernel says that the agent's own master lives, so it is more likely starved than hung.
constexpr uint32_t kOwnMasterPatiences = 5;

}  // namespace

Duration Election::ReadInterval(const pb::CurrentJob& current, Need need, bool runs_workers) {
  if (current.job().empty()) return runs_workers ? 500ms : 200ms;
  if (need == kSettled) return std::max<Duration>(current.agents() * 15ms, 200ms);
  const uint32_t readers = runs_workers ? current.agents() : current.agents() / 8;
  if (need == kSeeking) return std::max<Duration>(readers * 1500us, 50ms);
  return std::max<Duration>(readers * 3ms, 200ms);
}

std::optional<pb::CurrentJob> Election::Observe(const Observation& seen) {
  const pb::CurrentJob& current = seen.current.job;
  if (seen.current.version != watched_ || seen.answered - seen.asked > kSlowRead) {
    unchanged_for_ = {};
  } else {
    const Duration longest_gap = kSlowRead + ReadInterval(current, kSeeking);
    unchanged_for_ += std::min(seen.answered - last_answer_, longest_gap);
  }
  watched_ = seen.current.version;
  last_answer_ = seen.answered;
  if (seen.current.version == 0 || current.ended() || !ShouldClaim(seen)) return std::nullopt;

  pb::CurrentJob claim = current;
  claim.set_attempt(current.attempt() + 1);
  claim.set_agent(agent_);
  claim.set_agent_boot(boot_);
  claim.clear_address();
  claim.clear_isolated();
  claim.set_fruitless_claims(current.fruitless_claims() + 1);
  return claim;
}

bool Election::ShouldClaim(const Observation& seen) const {
  const pb::CurrentJob& current = seen.current.job;
  if (current.agent().empty()) return true;
  // Masters die with their agent, so an earlier boot's is gone too.
  if (current.agent() == agent_ && seen.own_master == Observation::kNone) return true;
  if (current.isolated() && current.agent() != agent_) return true;

  const uint32_t patiences = seen.own_master == Observation::kRunning
                                 ? kOwnMasterPatiences
                                 : std::clamp(current.fruitless_claims(), 1U, kMostPatiences);
  return unchanged_for_ >= kPatience * patiences + Mix64(boot_ + current.attempt()) % 1000 * 1ms;
}

}  // namespace nightjar
