// Scores rows by the formula of rating.h.
#include <array>

#include "learn/models/formula.h"
#include "learn/models/mf/rating.h"

namespace nightjar {
namespace {

class RatingFormula final : public Formula {
 public:
  RatingFormula(const pb::JobSpec& job, std::span<const ServedMatrix> matrices)
      : job_(job), matrices_(matrices), mean_(matrices[kBiasMatrix].Values(kBiasKey)[0]) {}

  void Score(const Rows& rows, std::span<float> scores) override {
    for (size_t begin = 0; begin < rows.size(); begin += kRowsAtOnce) {
      const size_t count = std::min(kRowsAtOnce, rows.size() - begin);
      Find(rows, begin, count);
      for (size_t i = 0; i < count; ++i) scores[begin + i] = Rate(i);
    }
  }

  absl::StatusOr<Effects> Explain(const Rows& rows, size_t row) override {
    Find(rows, row, 1);
    Effects effects{.bias = mean_, .columns = {*found_[kUserMatrix][0], *found_[kItemMatrix][0]}};
    const float together = Rate(0) - mean_ - effects.columns[0] - effects.columns[1];
    for (float& effect : effects.columns) effect += together / 2;
    return effects;
  }

  bool HasWeight(size_t column, Feature feature, bool /*is_item*/) const override {
    return matrices_[column].HasWeight(feature);
  }

 private:
  void Find(const Rows& rows, size_t begin, size_t count) {
    for (const MatrixId id : {kUserMatrix, kItemMatrix}) {
      matrices_[id].Request({&rows.columns[id][begin], count}, keys_[id].data());
    }
    for (const MatrixId id : {kUserMatrix, kItemMatrix}) {
      matrices_[id].Find({keys_[id].data(), count}, found_[id].data());
    }
  }

  // For one of the rows that were last found.
  float Rate(size_t i) const {
    const size_t width = matrices_[kUserMatrix].width();
    return PredictRating(job_, mean_, {found_[kUserMatrix][i], width},
                         {found_[kItemMatrix][i], width});
  }

  const pb::JobSpec& job_;
  std::span<const ServedMatrix> matrices_;
  float mean_;
  std::array<std::array<Key, kRowsAtOnce>, 2> keys_{};  // These two are by matrix.
  std::array<std::array<const float*, kRowsAtOnce>, 2> found_{};
};

}  // namespace

const FormulaKind kFactorizationFormula{
    ScoreType::kRating, IsFactorization,
    [](const pb::JobSpec& job, std::span<const ServedMatrix> matrices) -> std::unique_ptr<Formula> {
      return std::make_unique<RatingFormula>(job, matrices);
    }};

}  // namespace nightjar
