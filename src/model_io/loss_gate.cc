#include "model_io/loss_gate.h"

#include <absl/strings/str_format.h>

namespace nightjar {

std::optional<Refusal> CheckLoss(const pb::JobSpec& job, const Report& report,
                                 const Manifest* previous) {
  // Sums merged in another order differ by about this share, and must pass or fail alike.
  constexpr double kLossRounding = 1e-9;
  if (job.max_loss() == 0 && !job.no_worse()) return std::nullopt;
  const std::optional<double> loss = report.eval ? report.eval->loss() : std::nullopt;
  if (!loss) return Refusal{"max-loss", "there is no held-out score"};
  const auto exceeds = [&](double limit) { return !(*loss <= limit * (1 + kLossRounding)); };
  if (job.max_loss() != 0 && exceeds(job.max_loss())) {
    return Refusal{"max-loss",
                   absl::StrFormat("the held-out loss is %g, above %g", *loss, job.max_loss())};
  }
  if (job.no_worse() && previous != nullptr && previous->loss && exceeds(*previous->loss)) {
    return Refusal{"no-worse",
                   absl::StrFormat("the held-out loss is %g, and the previous model's was %g",
                                   *loss, *previous->loss)};
  }
  return std::nullopt;
}

}  // namespace nightjar
