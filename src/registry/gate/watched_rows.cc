#include "registry/gate/watched_rows.h"

#include <cmath>
#include <map>

#include "data/input/read/tallying_reader.h"
#include "registry/gate/sample_split.h"
#include "registry/model_io/fingerprint.h"

namespace nightjar {
namespace {

constexpr size_t kWatchedOfALabel = 384;

// Of some watched rows, how many came in training never, once and twice.
struct Sightings {
  std::array<double, 3> times{};

  // Whatever the rates at which rows recur, at most sqrt(2 x never x twice) are expected once, by
  // Cauchy and Schwarz. The root of a count varies by 0.5.
  double ShareBeyondChance() const {
    const auto [never, once, twice] = times;
    const double most = std::sqrt(2) * (std::sqrt(never) + 1.5) * (std::sqrt(twice) + 1.5);
    if (std::sqrt(once) < std::sqrt(most) + 2.5) return 0;
    return (once - std::sqrt(2 * never * twice)) / (never + once);
  }
};

}  // namespace

absl::Status WatchHeldOutRows(const InputSurvey& eval, pb::JobSpec& job) {
  if (eval.sample.size() == 0) return absl::OkStatus();
  const auto clicks = std::ranges::count_if(eval.sample.labels, [](float y) { return y > 0; });
  const uint64_t wanted =
      std::clamp<uint64_t>(kWatchedOfALabel * eval.sample.size() / (clicks + 1), 4000, 100'000);
  NJ_ASSIGN_OR_RETURN(pb::Split split, SampleSplit(eval, wanted));
  for (pb::Piece& piece : *split.mutable_pieces()) {
    *piece.mutable_held_out_dialect() = eval.spec.dialect();
  }
  Tallies tallies;
  Rows rows;
  // The last place in an archive runs to its real end, which may lie far beyond the estimate.
  NJ_RETURN_IF_ERROR(TallyingReader(job.input(), std::move(split), UINT64_MAX)
                         .Read(2 * wanted, rows, tallies)
                         .status());
  std::map<uint64_t, uint64_t> times;
  for (const Tally& tally : tallies.Sorted()) {
    if (tally.hash != 0 && (tally.hash & kRunBit) == 0) times[tally.hash] += tally.count;
  }
  std::array<size_t, 2> taken{};
  for (const auto& [hash, count] : times) {
    if (count == 1 && taken[hash & kClickedBit]++ < kWatchedOfALabel) {
      job.mutable_inputs()->add_watched(hash);
    }
  }
  return absl::OkStatus();
}

bool TrainedOnWatchedRows(const pb::JobSpec& job, const Tallies& tallies) {
  const uint32_t epochs = std::max(job.epochs(), 1U);
  absl::flat_hash_map<uint64_t, uint64_t> times;
  for (const Tally& tally : tallies.Sorted()) {
    if (tally.file == kWatchedRows) times[tally.hash] = (tally.count + epochs - 1) / epochs;
  }
  Sightings all;
  Sightings clicked;
  double flipped = 0;
  for (const uint64_t hash : job.inputs().watched()) {
    const uint64_t count = times[hash];
    if (count >= all.times.size()) continue;
    ++all.times[count];
    if ((hash & kClickedBit) == 0) continue;
    ++clicked.times[count];
    if (count == 0 && times[hash ^ kClickedBit] > 0) ++flipped;
  }
  const double share = all.ShareBeyondChance();
  if (share < (RowsAreTotals(job.input()) ? 0.9 : 0.2)) return false;
  // A log with a row for each user has the same unclicked rows every day, but other clicks. Even
  // users with a habit often come back with the other label.
  const double clicks_found = clicked.times[1];
  return clicks_found >= std::max(3.0, share * (clicked.times[0] + clicks_found) / 2) &&
         10 * flipped <= clicks_found;
}

}  // namespace nightjar
