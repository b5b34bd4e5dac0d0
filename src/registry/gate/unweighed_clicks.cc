#include "registry/gate/unweighed_clicks.h"

#include <absl/strings/str_format.h>

#include <algorithm>

#include "data/input/read/tallying_reader.h"

namespace nightjar {

void CheckUnweighedClicks(const pb::JobSpec& job, const Tallies& tallies,
                          const pb::LabelTotals& trained, Findings& findings) {
  const double epochs = std::max(job.epochs(), 1U);
  const double lines = static_cast<double>(tallies.TotalsOf(kUnweighedLines).count) / epochs;
  if (lines == 0) return;
  const pb::InputSpec& input = job.input();
  const std::string found =
      absl::StrFormat("%.0f damaged %s lost the %s", lines, lines == 1 ? "line has" : "lines have",
                      input.trials().empty() ? "weight" : "trials");
  if (!input.has_max_weight()) {
    return findings.Add(Check::kLostClicks,
                        found +
                            ", and may have held most of the clicks. State the most that one line "
                            "can weigh with --max-weight W");
  }
  const double lost = lines * input.max_weight();
  const double all = lost + trained.labels() / epochs;
  if (lost <= input.max_damaged_share() * all) return;
  findings.Add(Check::kLostClicks,
               absl::StrFormat("%s, and by --max-weight may have held %.0f of %.0f clicks, more "
                               "than the %g%% allowed by --max-damaged",
                               found, lost, all, 100 * input.max_damaged_share()));
}

}  // namespace nightjar
