// Scores rows with the network of network.h.
#include <numeric>

#include "learn/calibration/day_levels.h"
#include "learn/models/deep/embedded_rows.h"
#include "learn/models/deep/network.h"
#include "learn/models/formula.h"

namespace nightjar {
namespace {

class DeepFormula final : public Formula {
 public:
  DeepFormula(const pb::JobSpec& job, std::span<const ServedMatrix> matrices)
      : averages_(job.averages()),
        embeddings_(matrices[kEmbeddingMatrix]),
        lister_(job.input()),
        network_(job, DeepNetwork::Use::kScoring) {
    for (int matrix = kFirstLayerMatrix; matrix < job.matrices_size(); ++matrix) {
      keys_.resize(matrices[matrix].rows());
      std::iota(keys_.begin(), keys_.end(), 0);
      values_.resize(keys_.size() * matrices[matrix].width());
      matrices[matrix].Copy(keys_, values_);
      network_.Load(matrix, values_);
    }
  }

  void Score(const Rows& rows, std::span<float> scores) override {
    items_.clear();
    uses_.clear();
    lister_.Append(rows, 0, items_, uses_);
    for (size_t first = 0; first < rows.size(); first += NetworkPass::kMostRows) {
      const size_t count = std::min(NetworkPass::kMostRows, rows.size() - first);
      GatherEmbeddings(LookUp(rows, first, count), pass_.inputs(), &scores[first]);
      pass_.Forward(scores.subspan(first, count));
    }
    AddDayLevels(averages_, rows, scores);
  }

  absl::StatusOr<Effects> Explain(const Rows& /*rows*/, size_t /*row*/) override {
    return absl::InvalidArgumentError(
        "a deep model cannot be explained, since its score is not a sum over the values");
  }

 private:
  // Each use of a feature gets a copy of its row.
  EmbeddedRows LookUp(const Rows& rows, size_t first, size_t count) {
    const std::span<const ItemUse> uses = UsesOfRows(uses_, first, count);
    const size_t columns = lister_.columns();
    keys_.resize(columns * count + uses.size());
    for (size_t column = 0; column < columns; ++column) {
      embeddings_.Request(lister_.Column(rows, column, first, count), &keys_[column * count]);
    }
    embeddings_.Request(std::span(items_).subspan(uses.data() - uses_.data(), uses.size()),
                        keys_.data() + columns * count);
    values_.resize(keys_.size() * embeddings_.width());
    embeddings_.Copy(keys_, values_);
    while (ids_.size() < keys_.size()) ids_.push_back(ids_.size());
    return {.first_row = first,
            .rows = count,
            .columns = columns,
            .ids = ids_.data(),
            .column_step = count,
            .items = uses,
            .item_ids = ids_.data() + columns * count,
            .width = embeddings_.width() - 1,
            .values = values_.data()};
  }

  const pb::ColumnAverages& averages_;
  const ServedMatrix& embeddings_;
  FeatureLister lister_;
  DeepNetwork network_;
  NetworkPass pass_{network_};
  std::vector<Feature> items_;  // These two are for all rows of a call.
  std::vector<ItemUse> uses_;
  std::vector<Key> keys_;  // These three are for the rows of the last LookUp.
  std::vector<uint32_t> ids_;
  PlainVector<float> values_;
};

}  // namespace

const FormulaKind kDeepFormula{
    ScoreType::kLogOdds, IsDeepModel,
    [](const pb::JobSpec& job, std::span<const ServedMatrix> matrices) -> std::unique_ptr<Formula> {
      return std::make_unique<DeepFormula>(job, matrices);
    }};

}  // namespace nightjar
