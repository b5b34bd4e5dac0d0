#include "learn/models/deep/own_updates.h"

#include "core/table/rate_schedule.h"

namespace nightjar {

OwnUpdates::OwnUpdates(const pb::JobSpec& job, const Rows& sample, const StepFeatures& features,
                       std::span<const float> values, std::span<const float> squares)
    : schedule_(job.matrices(kEmbeddingMatrix).schedule()),
      sample_(sample),
      features_(features),
      values_(values),
      squares_(squares),
      places_(job),
      unit_(job.series().weight_unit()),
      others_(sample),
      rule_(job.matrices(kEmbeddingMatrix)) {
  for (size_t row = 0, at = 0; row < sample.size(); ++row) {
    size_t uses = 0;
    features.VisitUses(row, [&](IdUse) { ++uses; });
    NJ_CHECK(at + places_.OfUse(uses) <= sample.gradients.size());
    kept_.push_back(&sample.gradients[at]);
    at += places_.OfUse(uses);
  }
  for (size_t column = 0; column < places_.columns; ++column) likeness_.push_back(Likeness(column));
}

float OwnUpdates::Likeness(size_t column) const {
  double sum = 0;
  for (size_t i = 1; i < kept_.size(); ++i) {
    const std::span one(kept_[i] + places_.OfColumn(column), places_.width);
    const std::span other(kept_[i - 1] + places_.OfColumn(column), places_.width);
    const double product = std::inner_product(one.begin(), one.end(), other.begin(), 0.0);
    const double squares = double{SumOfSquares(one)} * SumOfSquares(other);
    if (squares > 0) sum += std::min(product * product / squares, 1.0);
  }
  return static_cast<float>(sum / static_cast<double>(kept_.size()));
}

float OwnUpdates::Without(size_t row, float* inputs) {
  const size_t width = places_.width;
  std::fill_n(inputs, places_.columns * width, 0.0F);
  float linear = 0;
  size_t number = 0;
  features_.VisitUses(row, [&](IdUse use) {
    const auto add = [&](Part part, float growth, float* sums) {
      for (size_t i = 0; i < part.size; ++i) {
        const float value = values_[use.id * (1 + width) + part.first + i] - own_ * gradients_[i];
        sums[i] += use.share * growth * value;
      }
    };
    const Part weight{0, 1, 1};
    const Part embedding{1, width, likeness_[use.column]};
    const float residuals = FindGradients(row, number, use, weight);
    add(weight, Replay(row, weight, residuals, residuals), &linear);
    const float squares = FindGradients(row, number++, use, embedding);
    add(embedding, Replay(row, embedding, squares, residuals), inputs + use.column * width);
  });
  return linear;
}

float OwnUpdates::FindGradients(size_t row, size_t number, IdUse use, Part part) {
  gradients_.resize(part.size);
  const float all = squares_[use.id * (1 + places_.width) + part.first];
  const float residual = sample_.residuals[row] / unit_;
  const std::span slopes(part.first == 0 ? &residual : kept_[row] + places_.OfColumn(use.column),
                         part.size);
  const float applied = all > 0 ? kept_[row][places_.OfUse(number)] : 0;
  std::ranges::transform(slopes, gradients_.begin(),
                         [&](float slope) { return applied * use.share * slope; });
  own_squares_ =
      applied * use.share * use.share * SumOfSquares(slopes) / static_cast<float>(part.size);
  return std::max(all - own_squares_, 0.0F);
}

// As in WeightReplay, the other rows are spread evenly. But the rate has a schedule, so the row
// keeps its real place among them.
float OwnUpdates::Replay(size_t row, Part part, float others_squares, float others_residuals) {
  const auto job_rows = static_cast<double>(schedule_.job_rows() + 1);
  const auto step_size = [&](double time, float squares) {
    const auto rows = static_cast<uint64_t>(time * job_rows);
    rule_.SetShare(ShareOfRate(schedule_, rows));
    rule_.SetLateShare(ShareOfLateRows(schedule_, rows));
    return rule_.StepSize(/*of_bias=*/part.first == 0, squares);
  };
  // How fast a row's gradient grows with a change that another row has made, over its curvature.
  const float response = others_residuals > 0 ? part.likeness * static_cast<float>(part.size) *
                                                    others_squares / others_residuals / unit_
                                              : 0;
  WeightCourse with;
  WeightCourse without;
  float own_so_far = 0;
  float others_so_far = 0;
  const OtherRows others = others_.OthersOf(others_residuals * unit_ * unit_, /*epoch=*/0);
  const auto follow = [&](float share, double time) {
    const float middle = others_so_far + others_squares * share / 2;
    others_so_far += others_squares * share;
    const float stiffness = share * others.rows * (response * others.curvature + rule_.l2());
    with.Follow(share, stiffness, step_size(time, middle + own_so_far));
    without.Follow(share, stiffness, step_size(time, middle));
  };
  const auto tonight =
      static_cast<float>(job_rows / (job_rows + static_cast<double>(schedule_.earlier_rows())));
  const double time = kept_[row][KeptSlopes::kJobRows] / job_rows;
  const auto before = static_cast<float>(std::clamp(time, 0.0, 1.0));
  follow(1 - tonight, 0);
  follow(tonight * before, before / 2);
  own_so_far = own_squares_;
  const float step = step_size(time, others_so_far + own_so_far);
  with.pulled *= 1 - rule_.l2() * step;
  with.own = -step;
  follow(tonight * (1 - before), (1 + before) / 2);
  own_ = with.own;
  return with.pulled > 0 ? without.pulled / with.pulled : 1;
}

}  // namespace nightjar
