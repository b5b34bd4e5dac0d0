#include "learn/models/mf/refit.h"

#include "job/shape.h"
#include "learn/models/mf/factorization.h"
#include "learn/models/mf/kind.h"

namespace nightjar {
namespace {

// Fills the parts with their values. Returns their sections, which point to keys and values alike.
std::vector<Section> PullLocally(const Weights& weights, std::span<const KeyedValues> parts) {
  std::vector<Section> sections;
  for (const KeyedValues& part : parts) {
    const auto values = std::get<std::span<float>>(part.values);
    Section& section = sections.emplace_back();
    section.count = static_cast<uint32_t>(part.keys.size());
    section.matrix = static_cast<uint16_t>(part.matrix);
    section.keys = AsBytes(part.keys);
    Bytes reply;
    weights.Read({&section, 1}, reply);
    std::ranges::copy(AsSpan<float>(reply.view()).first(values.size()), values.begin());
    section.values = AsBytes<float>(values);
  }
  return sections;
}

}  // namespace

absl::StatusOr<std::unique_ptr<Weights>> Refit(pb::JobSpec job, std::span<const Rows> ratings) {
  uint64_t rows = 0;
  double weight = 0;
  double sum = 0;
  for (const Rows& some : ratings) {
    rows += some.size();
    for (size_t row = 0; row < some.size(); ++row) {
      const double own = some.weights.empty() ? 1 : some.weights[row];
      weight += own;
      sum += own * some.labels[row];
    }
  }
  if (weight > 0) job.set_mean_rating(static_cast<float>(sum / weight));
  MakeFirstJobOfRatings(rows, job);
  job.set_servers(1);
  job.set_window_rows(1);  // Each step closes a window, as in lockstep.
  NJ_ASSIGN_OR_RETURN(std::unique_ptr<Weights> weights, Weights::Create(ShapeOf(job), 0));
  NJ_RETURN_IF_ERROR(TrainLocally(job, ratings, *weights));
  return weights;
}

absl::Status TrainLocally(const pb::JobSpec& job, std::span<const Rows> ratings, Weights& weights) {
  const uint64_t step_rows = job.cooled_at_rows() / FactorizationKind().traits().lockstep_steps;
  FactorizationBatch batch(job);
  StepContext step;
  const uint64_t all = ratings.size() * job.epochs();
  for (uint64_t next = 0; next < all; ++step.number) {
    batch.Clear();
    uint32_t added = 0;
    do {
      const Rows& some = ratings[next++ % ratings.size()];
      batch.Add(some);
      added += some.size();
    } while (added < step_rows && next < all);
    const std::vector<Section> sections = PullLocally(weights, batch.Seal());
    batch.Learn(step);
    NJ_RETURN_IF_ERROR(weights.Check(sections));
    weights.Apply(sections, added);
    step.job_rows += added;
  }
  return absl::OkStatus();
}

double SquaredError(const pb::JobSpec& job, const Weights& weights, const Rows& ratings) {
  FactorizationBatch batch(job);
  PullLocally(weights, batch.Hold(ratings));
  double sum = 0;
  for (size_t row = 0; const float score : batch.Score()) {
    const double error = score - ratings.labels[row];
    sum += (ratings.weights.empty() ? 1 : ratings.weights[row]) * error * error;
    ++row;
  }
  return sum;
}

}  // namespace nightjar
