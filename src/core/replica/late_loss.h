// The loss that a job's last steps have reported. The gate judges it if nothing can score the final
// weights, as with a custom worker that makes its own rows.
#pragma once

#include <algorithm>
#include <cmath>

#include "core/replica/ledger.h"

namespace nightjar {

// Updates a moving mean of the steps' losses, each for a row, or for a unit of weight if rows weigh
// more. The mean is geometric. Large steps are few, so it follows them within three or four, but
// one step with an outlier hardly doubles it.
inline void NoteLateLoss(const Step& step, pb::Counters& totals) {
  constexpr double kLeastSteps = 16;
  constexpr double kLeastRows = 2000;
  constexpr double kQuickFactor = 1.9;
  const StepSummary& summary = step.header.summary;
  if (summary.rows == 0 || summary.loss <= 0) return;
  const StepCounters& counters = step.trailer.counters;
  const double loss = summary.loss / std::max<double>(summary.rows, counters.weight);
  const double before = totals.late_loss() > 0 ? totals.late_loss() : loss;
  const auto mean_over = [&](double steps) {
    const double share = std::min(1 / steps, summary.rows / kLeastRows);
    return std::pow(before, 1 - share) * std::pow(loss, share);
  };
  const double slow = mean_over(kLeastSteps);
  const double quick = std::clamp(mean_over(1), before / kQuickFactor, before * kQuickFactor);
  totals.set_late_loss(loss > before ? std::max(slow, quick) : std::min(slow, quick));

  if (!(counters.weight > 0)) return;
  const double share = std::min(0.5, summary.rows / kLeastRows);
  totals.set_late_sum(std::lerp(totals.late_sum(), counters.sums[0] / counters.weight, share));
}

}  // namespace nightjar
