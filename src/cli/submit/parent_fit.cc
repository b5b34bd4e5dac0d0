#include "cli/submit/parent_fit.h"

#include "data/input/encode/column_encoder.h"
#include "data/input/plan/sampler.h"
#include "learn/models/model_kind.h"
#include "serving/predict/key_filter.h"
#include "serving/predict/scorer.h"

namespace nightjar {
namespace {

// Tonight's rows with the parent's columns. One that is gone has a feature that no model has seen.
Rows WithColumnsOf(const pb::InputSpec& parent, const pb::InputSpec& tonight, Rows rows) {
  const std::vector<std::vector<Feature>> columns = std::exchange(rows.columns, {});
  for (const std::string& name : parent.columns()) {
    const size_t place = std::ranges::find(tonight.columns(), name) - tonight.columns().begin();
    rows.columns.push_back(place < columns.size() ? columns[place]
                                                  : std::vector<Feature>(rows.size()));
  }
  if (!HasLists(parent)) {
    rows.row_ends.clear();
  } else if (rows.row_ends.empty()) {
    rows.row_ends.resize(rows.size());
  }
  return rows;
}

}  // namespace

absl::StatusOr<pb::ParentFit> FitParent(const pb::JobSpec& job, const InputSurvey& input) {
  NJ_ASSIGN_OR_RETURN(const std::vector<Rows> places, ReadPlaces(input, {.places = kSpreadPlaces}));
  Rows rows;
  const auto choose =
      [&](const pb::ModelIndex& index) -> absl::StatusOr<std::unique_ptr<KeyFilter>> {
    NJ_RETURN_IF_ERROR(CheckPredicts(index.job()));
    rows = WithColumnsOf(index.job().input(), job.input(), JoinRows(places));
    auto filter = std::make_unique<KeyFilter>(index.job());
    const std::unique_ptr<Batch> batch = NewBatch(index.job());
    for (const KeyedValues& part : batch->Hold(rows)) filter->Add(part);
    return filter;
  };
  NJ_ASSIGN_OR_RETURN(const std::unique_ptr<Model> parent, Model::Load(job.init(), choose));
  Scorer scorer(*parent);
  NJ_ASSIGN_OR_RETURN(const std::span<const float> chances, scorer.Predict(rows));
  double weight = 0;
  double rate = 0;
  double slope = 0;
  for (size_t row = 0; row < chances.size(); ++row) {
    const double own = rows.weights.empty() ? 1 : rows.weights[row];
    weight += own;
    rate += own * chances[row];
    slope += own * chances[row] * (1 - chances[row]);
  }
  pb::ParentFit fit;
  if (weight == 0) return fit;
  fit.set_rate(rate / weight);
  fit.set_slope(slope / weight);
  return fit;
}

}  // namespace nightjar
