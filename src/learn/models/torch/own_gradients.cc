#include "learn/models/torch/own_gradients.h"

#include <cmath>

#include "base/status.h"
#include "core/table/rate_schedule.h"
#include "core/table/rowwise_adagrad.h"
#include "learn/models/lr/weight_replay.h"

namespace nightjar {
namespace {

struct KeptGradient {
  double job_rows;
  std::span<const float> values;
};

// The mean squared cosine between the gradients that two rows give one column.
class Likeness {
 public:
  void Add(std::span<const float> gradient) {
    const double squares = SumOfSquares(gradient);
    if (!(squares > 0)) return;
    if (!last_.empty()) {
      const double product = std::inner_product(last_.begin(), last_.end(), gradient.begin(), 0.0);
      sum_ += std::min(product * product / squares / SumOfSquares(last_), 1.0);
      ++pairs_;
    }
    last_ = gradient;
  }
  double mean() const { return pairs_ > 0 ? sum_ / pairs_ : 1; }

 private:
  std::span<const float> last_;
  double sum_ = 0;
  double pairs_ = 0;
};

// Under a likelihood, squared gradients add up to the curvature. But a row's weight counts twice in
// them, so they must be multiplied by this.
double CurvatureOfSquares(const Rows& sample, std::span<const float> margins, float unit) {
  double curvature = 0;
  double squares = 0;
  for (size_t row = 0; row < sample.size(); ++row) {
    const double error = 1 / (1 + std::exp(-margins[row])) - sample.labels[row];
    curvature += sample.weights[row] * error * error;
    squares += sample.weights[row] * error * error * OwnWeight(sample, row) / unit;
  }
  return squares > 0 ? curvature / squares : 1;
}

// How much of a row's gradient is left in an id when the job ends.
class StepReplay {
 public:
  StepReplay(const pb::JobSpec& job, const pb::MatrixSpec& table)
      : schedule_(table.schedule()),
        earlier_rows_(static_cast<double>(job.series().rows())),
        rule_(table) {}

  // The id's other rows are taken to be spread evenly over the series. Those that come later wear
  // the step away, since they pull the id back with their share of `stiffness`.
  float Left(double job_rows, double own_squares, double others_squares, double stiffness) {
    const auto end = static_cast<double>(schedule_.job_rows() + 1);
    const double now = std::min(job_rows, end);
    const auto step_at = [&](double rows) {
      rule_.SetShare(ShareOfRate(schedule_, static_cast<uint64_t>(rows)));
      const double others = others_squares * (earlier_rows_ + rows) / (earlier_rows_ + end);
      return rule_.StepSize(/*of_bias=*/false, static_cast<float>(own_squares + others));
    };
    WeightCourse course{.own = step_at(now)};
    course.Follow(0, static_cast<float>(stiffness * (end - now) / (earlier_rows_ + end)),
                  step_at((now + end) / 2));
    return course.own;
  }

 private:
  const pb::RateSchedule& schedule_;
  double earlier_rows_;
  RowwiseAdagrad rule_;
};

}  // namespace

void OwnGradients::Clear() {
  rows_.clear();
  is_own_.clear();
  uses_.clear();
  places_.clear();
  values_.clear();
  has_steps_ = false;
}

void OwnGradients::AddRow(size_t row, std::span<const Use> uses) {
  OwnRow& own = rows_.emplace_back(OwnRow{row, uses_.size(), values_.size()});
  is_own_.resize(row + 1);
  is_own_[row] = true;
  for (const Use use : uses) {
    uses_.push_back(use);
    places_.try_emplace({row, use.table, use.id}, own.first_value + own.values);
    own.values += WidthOf(use);
  }
  values_.resize(own.first_value + own.values);
}

void OwnGradients::VisitLookup(const EmbeddingLookup& lookup, auto visit) const {
  if (rows_.empty()) return;
  for (size_t use = 0; use < lookup.ids.size(); ++use) {
    const size_t slot = lookup.slots.empty() ? use : lookup.slots[use];
    const size_t row = lookup.first_row + slot / lookup.slots_of_row;
    if (row >= is_own_.size() || !is_own_[row]) continue;
    const auto found = places_.find({row, lookup.table, lookup.ids[use]});
    if (found != places_.end()) visit(lookup.ids[use], slot * lookup.width, found->second);
  }
}

void OwnGradients::Note(const EmbeddingLookup& lookup, const float* tensor,
                        absl::FunctionRef<float(uint32_t id)> chance_of) {
  VisitLookup(lookup, [&](uint32_t id, size_t in_tensor, size_t place) {
    const float chance = chance_of(id);
    for (size_t i = 0; i < lookup.width; ++i) values_[place + i] += chance * tensor[in_tensor + i];
  });
}

void OwnGradients::Append(uint64_t job_rows, size_t row, std::vector<float>& gradients) const {
  const auto own = std::ranges::lower_bound(rows_, row, {}, &OwnRow::row);
  if (own == rows_.end()) return;
  gradients.push_back(static_cast<float>(job_rows));
  std::ranges::copy(std::span(values_).subspan(own->first_value, own->values),
                    std::back_inserter(gradients));
}

void OwnGradients::VisitKept(const Rows& sample, auto visit) const {
  const size_t epochs = std::max(job_.epochs(), 1U);
  NJ_CHECK(sample.gradients.size() == epochs * (rows_.size() + values_.size()));
  std::vector<KeptGradient> kept(epochs);
  for (const float* of_row = sample.gradients.data(); const OwnRow& own : rows_) {
    for (size_t use = own.first_use, at = 0; at < own.values; at += WidthOf(uses_[use++])) {
      for (const float* of_epoch = of_row; KeptGradient & each : kept) {
        each = {of_epoch[0], {of_epoch + 1 + at, WidthOf(uses_[use])}};
        of_epoch += 1 + own.values;
      }
      visit(uses_[use], own.first_value + at, std::span<const KeptGradient>(kept));
    }
    of_row += epochs * (1 + own.values);
  }
}

void OwnGradients::FindSteps(const Rows& sample, std::span<const float> margins,
                             std::span<const PlainVector<float>> squares) {
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, Likeness> likeness;  // By table and column.
  VisitKept(sample, [&](Use use, size_t /*place*/, std::span<const KeptGradient> kept) {
    likeness[{use.table, use.column}].Add(kept.back().values);
  });
  std::vector<StepReplay> replays;
  replays.reserve(squares.size());
  for (int table = 0; table < std::ssize(squares); ++table) {
    replays.emplace_back(job_, job_.matrices(table));
  }
  const double curvature = CurvatureOfSquares(sample, margins, job_.series().weight_unit());
  VisitKept(sample, [&](Use use, size_t place, std::span<const KeptGradient> kept) {
    const auto width = static_cast<double>(WidthOf(use));
    double others = squares[use.table][use.id * WidthOf(use)];
    if (!(others > 0)) return;  // The id has no row.
    for (const KeptGradient& gradient : kept) others -= SumOfSquares(gradient.values) / width;
    others = std::max(others, 0.0);
    const double stiffness = likeness[{use.table, use.column}].mean() * width * others * curvature;
    for (double own = 0; const KeptGradient& gradient : kept) {
      own += SumOfSquares(gradient.values) / width;
      const float left = replays[use.table].Left(gradient.job_rows, own, others, stiffness);
      for (size_t i = place; const float value : gradient.values) values_[i++] -= left * value;
    }
  });
  has_steps_ = true;
}

void OwnGradients::TakeBack(const EmbeddingLookup& lookup, float* tensor) const {
  if (!has_steps_) return;
  VisitLookup(lookup, [&](uint32_t /*id*/, size_t in_tensor, size_t place) {
    for (size_t i = 0; i < lookup.width; ++i) tensor[in_tensor + i] -= values_[place + i];
  });
}

}  // namespace nightjar
