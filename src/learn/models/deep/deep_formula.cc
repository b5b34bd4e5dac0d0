// Scores rows with the network of network.h.
#include "learn/calibration/day_levels.h"
#include "learn/models/deep/network.h"
#include "learn/models/formula.h"

namespace nightjar {
namespace {

class DeepFormula final : public Formula {
 public:
  DeepFormula(const pb::JobSpec& job, std::span<const ServedMatrix> matrices)
      : averages_(job.averages()),
        embeddings_(matrices[kEmbeddingMatrix]),
        bias_(embeddings_.Values(kBiasKey)[0]),
        lister_(job.input()),
        network_(job) {
    for (int matrix = kFirstLayerMatrix; matrix < job.matrices_size(); ++matrix) {
      for (size_t place = 0; const Key key : LayerKeys(job, matrix)) {
        matrices[matrix].Copy({&key, 1}, network_.LayerRow(matrix, place++));
      }
    }
  }

  void Score(const Rows& rows, std::span<float> scores) override {
    lister_.Begin(rows);
    for (size_t first = 0; first < rows.size(); first += DeepNetwork::kMostRows) {
      const size_t count = std::min(DeepNetwork::kMostRows, rows.size() - first);
      features_.clear();
      uses_.clear();
      for (uint32_t i = 0; i < count; ++i) lister_.Append(first + i, i, features_, uses_);
      keys_.resize(features_.size());
      found_.resize(features_.size());
      embeddings_.Request(features_, keys_.data());
      embeddings_.Find(keys_, found_.data());
      network_.Forward(uses_, found_.data(), 0, scores.subspan(first, count));
    }
    for (float& score : scores.first(rows.size())) score += bias_;
    AddDayLevels(averages_, rows, scores);
  }

  absl::StatusOr<Effects> Explain(const Rows& /*rows*/, size_t /*row*/) override {
    return absl::InvalidArgumentError(
        "a deep model cannot be explained, since its score is not a sum over the values");
  }

 private:
  const pb::ColumnAverages& averages_;
  const ServedMatrix& embeddings_;
  float bias_;
  FeatureLister lister_;
  DeepNetwork network_;
  std::vector<Feature> features_;  // These four are by use.
  std::vector<FeatureUse> uses_;
  std::vector<Key> keys_;
  std::vector<const float*> found_;
};

}  // namespace

const FormulaKind kDeepFormula{
    ScoreType::kLogOdds, IsDeepModel,
    [](const pb::JobSpec& job, std::span<const ServedMatrix> matrices) -> std::unique_ptr<Formula> {
      return std::make_unique<DeepFormula>(job, matrices);
    }};

}  // namespace nightjar
