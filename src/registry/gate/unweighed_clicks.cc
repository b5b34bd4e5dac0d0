#include "registry/gate/unweighed_clicks.h"

#include <absl/strings/str_format.h>

#include <cmath>

#include "data/input/read/tallying_reader.h"

namespace nightjar {

void CheckUnweighedClicks(const pb::JobSpec& job, const Tallies& tallies, Findings& findings) {
  const Tally torn = tallies.TotalsOf(kUnweighedLines);
  if (torn.sum == 0) return;
  double sampled = 1;  // As if one more row had been seen, and clicked.
  double sampled_clicks = 1;
  for (const Tally& tally : tallies.Sorted()) {
    const bool is_row =
        tally.file > kUnweighedLines && tally.hash != 0 && (tally.hash & kRunBit) == 0;
    if (!is_row || tally.hash >= job.inputs().sample_bound()) continue;
    sampled += static_cast<double>(tally.count);
    sampled_clicks += static_cast<double>(tally.count * (tally.hash & kClickedBit));
  }
  const double epochs = std::max(job.epochs(), 1U);
  const double lines = static_cast<double>(torn.count) / epochs;
  const double clicked = static_cast<double>(torn.sum) / epochs;
  const double by_chance = lines * sampled_clicks / sampled;
  // The second term is the sample's own error, which dominates where very many lines are torn.
  const double variance = by_chance + by_chance * by_chance / sampled_clicks;
  if (clicked <= by_chance + kSureDeviations * std::sqrt(variance + 1)) return;
  findings.Add(Check::kLostClicks,
               absl::StrFormat("%.0f of the %.0f damaged lines that have lost their weight show a "
                               "click, where %.1f would by chance, so they may hold most clicks",
                               clicked, lines, by_chance));
}

}  // namespace nightjar
