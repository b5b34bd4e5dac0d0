// Scores rows by the formula of fields.h.
#include "learn/models/fm/fields.h"
#include "learn/models/lr/linear_formula.h"

namespace nightjar {
namespace {

class MachineFormula final : public LinearFormula {
 public:
  MachineFormula(const pb::JobSpec& job, std::span<const ServedMatrix> matrices)
      : LinearFormula(job, matrices),
        factors_(matrices[FactorMatrix(job.matrices_size())]),
        plain_columns_(PlainColumns(job.input())),
        fields_(FieldsOf(job.input())),
        sums_(fields_, factors_.width()) {
    const ServedMatrix& pairs = matrices[PairMatrix(job.matrices_size())];
    fields_.ForEachPair([&](size_t, size_t, Key key) {
      pair_weights_.push_back(pairs.Values(key)[0] + kFirstPairWeight);
    });
  }

 private:
  // Calls `visit(field, feature, value)` for a row's plain columns, and then for its entries.
  void ForEachFactored(const Chunk& chunk, size_t row, auto visit) const {
    const size_t bag = fields_.bag();
    for (size_t column = 0; column < plain_columns_; ++column) {
      visit(std::min(column, bag), chunk.rows.columns[column][row], 1.0F);
    }
    for (size_t at = chunk.EntriesBefore(row); at < chunk.EntriesBefore(row + 1); ++at) {
      visit(bag, chunk.entries.features[at], chunk.entries.values[at]);
    }
  }

  // Leaves the factors in `found_`, in the order of ForEachFactored.
  void FindFactors(const Chunk& chunk) {
    keys_.clear();
    for (size_t row = chunk.begin; row < chunk.end; ++row) {
      ForEachFactored(chunk, row,
                      [&](size_t, Feature feature, float) { keys_.push_back(feature); });
    }
    found_.resize(keys_.size());
    factors_.Prefetch(keys_);
    factors_.Find(keys_, found_.data());
  }

  void AddTerms(const Chunk& chunk, std::span<float> scores) override {
    FindFactors(chunk);
    for (size_t row = chunk.begin, at = 0; row < chunk.end; ++row) {
      sums_.Clear();
      ForEachFactored(chunk, row, [&](size_t field, Feature, float value) {
        sums_.Add(field, found_[at++], value);
      });
      scores[row] += sums_.Score(pair_weights_);
    }
  }

  // Leaving a feature out takes away all of its pairs. Each pair has two features, so it gets half.
  void ExplainTerms(const Chunk& chunk, std::span<const size_t> owners, Effects& effects) override {
    const size_t count = plain_columns_ + owners.size();
    FindFactors(chunk);
    const auto without = [&](size_t left_out) {
      sums_.Clear();
      size_t i = 0;
      ForEachFactored(chunk, 0, [&](size_t field, Feature, float value) {
        if (i != left_out) sums_.Add(field, found_[i], value);
        ++i;
      });
      return sums_.Score(pair_weights_);
    };
    const float all = without(count);
    for (size_t i = 0; i < count; ++i) {
      float& effect =
          i < plain_columns_ ? effects.columns[i] : effects.entries[owners[i - plain_columns_]];
      effect += (all - without(i)) / 2;
    }
  }

  const ServedMatrix& factors_;
  size_t plain_columns_;  // Those that have factors, which crosses do not.
  Fields fields_;
  RowInteractions sums_;
  std::vector<float> pair_weights_;
};

}  // namespace

const FormulaKind kMachineFormula{
    ScoreType::kLogOdds, IsMachine,
    [](const pb::JobSpec& job, std::span<const ServedMatrix> matrices) -> std::unique_ptr<Formula> {
      return std::make_unique<MachineFormula>(job, matrices);
    }};

}  // namespace nightjar
