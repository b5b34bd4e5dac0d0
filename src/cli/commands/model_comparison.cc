#include "cli/commands/model_comparison.h"

#include <algorithm>
#include <numeric>

#include "job/outputs.h"
#include "learn/train/paired_losses.h"

namespace nightjar {
namespace {

absl::Status UnlikeLabels() {
  return absl::InvalidArgumentError(
      "the models do not read the same labels and weights from these rows");
}

// One output of a model, beside the same output of the first model.
class OutputPair {
 public:
  // Nothing if the first model does not predict that label, under the same condition and loss.
  static std::optional<OutputPair> Find(const ScoredData& own, int output,
                                        const ScoredData& first) {
    const pb::Output& listed = OutputOf(own.input, output);
    const std::optional<int> place = output == 0 ? 0 : PlaceOfOutput(first.input, listed.label());
    if (!place) return std::nullopt;
    const pb::Output& theirs = OutputOf(first.input, *place);
    if (listed.loss() != theirs.loss() || listed.given() != theirs.given()) return std::nullopt;
    return OutputPair(own, output, first, *place);
  }

  // An amount's label is a rate on its model's own scale, so those of two models differ.
  bool HaveSameLabels() const {
    const bool is_amount = IsAmount(OutputOf(own_.input, output_));
    for (size_t record = 0; record < own_.records.size(); ++record) {
      if (!TeachesBoth(record)) continue;
      if (own_.records.weights[record] != first_.records.weights[record]) return false;
      if (!is_amount && own_.records.labels[output_][record] != LabelOf(record)) return false;
    }
    return true;
  }

  // In log loss, deviance or RMSE.
  std::optional<RecordScores::Difference> Subtract(std::vector<uint32_t> records) const {
    std::erase_if(records, [&](uint32_t record) { return !TeachesBoth(record); });
    if (records.empty()) return std::nullopt;
    const pb::PairedLosses losses = PairLosses(records.size(), [&](size_t i) {
      return RowLosses{own_.records.weights[records[i]], LossIn(own_, output_, records[i]),
                       LossIn(first_, first_output_, records[i])};
    });
    // Squared errors differ by the difference of their roots, times the sum of those.
    const double roots = std::sqrt(losses.loss()) + std::sqrt(losses.previous_loss());
    const double unit = own_.type == ScoreType::kRating && roots > 0 ? roots : 1;
    return {{(losses.loss() - losses.previous_loss()) / unit, losses.standard_error() / unit}};
  }

 private:
  OutputPair(const ScoredData& own, int output, const ScoredData& first, int first_output)
      : own_(own), first_(first), output_(output), first_output_(first_output) {}

  bool TeachesBoth(size_t record) const {
    return own_.records.Teaches(record, output_) && first_.records.Teaches(record, first_output_) &&
           own_.records.weights[record] != 0 && first_.records.weights[record] != 0;
  }
  float LabelOf(size_t record) const { return first_.records.labels[first_output_][record]; }

  // Both models are held to one amount, cut to the wider of their ranges. If each had its own cut,
  // the model that cannot predict large amounts would be excused from them.
  double AmountOf(size_t record) const {
    const pb::Output& listed = OutputOf(own_.input, output_);
    const pb::AmountScale& other = OutputOf(first_.input, first_output_).scale();
    const auto& excesses = own_.records.excesses[output_];
    const auto excess = excesses.find(record);
    const double whole = AmountAt(listed, own_.records.labels[output_][record]) +
                         (excess == excesses.end() ? 0 : excess->second);
    return std::clamp(whole, std::min(listed.scale().lowest(), other.lowest()),
                      std::max(listed.scale().highest(), other.highest()));
  }

  double LossIn(const ScoredData& data, int output, size_t record) const {
    const pb::Output& listed = OutputOf(data.input, output);
    const float score = data.records.scores[output][record];
    if (!IsAmount(listed)) return LossOf(data.type, score, data.records.labels[output][record]);
    return Deviance(OutputOf(first_.input, first_output_), AmountOf(record),
                    PredictionAt(listed, score));
  }

  const ScoredData& own_;
  const ScoredData& first_;
  int output_;
  int first_output_;
};

absl::Status AddDifferences(const ScoredData& own, const ScoredData& first,
                            std::span<const RecordSlice> slices, Evaluation& evaluation) {
  std::vector<uint32_t> all(own.records.size());
  std::iota(all.begin(), all.end(), 0);
  for (int output = 0; output < OutputCount(own.input); ++output) {
    const std::optional<OutputPair> pair = OutputPair::Find(own, output, first);
    if (pair ? !pair->HaveSameLabels() : output == 0) return UnlikeLabels();
    if (!pair) continue;
    // The first job is for all rows.
    NJ_RETURN_IF_ERROR(ForEachInBatches(1 + slices.size(), [&](size_t job) {
      SliceScores& scores = job == 0 ? evaluation.all : evaluation.slices[job - 1];
      scores.outputs[output].difference = pair->Subtract(job == 0 ? all : slices[job - 1].records);
      return absl::OkStatus();
    }));
  }
  return absl::OkStatus();
}

// Two amounts cannot be told apart by their rates.
bool HaveOtherAmounts(const pb::InputSpec& one, const pb::InputSpec& other) {
  return IsAmount(OutputOf(one, 0)) && OutputOf(one, 0).label() != OutputOf(other, 0).label();
}

}  // namespace

absl::StatusOr<ModelComparison> CompareModels(const Names& models, const ScoredFiles& files,
                                              const Breakdown& breakdown) {
  ModelComparison comparison{models, breakdown};
  NJ_ASSIGN_OR_RETURN(const ScoredData first, EvaluateFiles(models[0], files, breakdown,
                                                            /*keeps_records=*/models.size() > 1));
  NJ_ASSIGN_OR_RETURN(comparison.slices, SliceRecords(first, breakdown.by));
  const std::span<const uint64_t> groups = first.records.groups;
  comparison.evaluations.push_back(Evaluate(first, comparison.slices, groups));
  for (const std::string& model : std::span(models).subspan(1)) {
    NJ_ASSIGN_OR_RETURN(const ScoredData own,
                        EvaluateFiles(model, files, {}, /*keeps_records=*/true));
    if (own.type != first.type || own.records.size() != first.records.size() ||
        HaveOtherAmounts(own.input, first.input)) {
      return UnlikeLabels();
    }
    comparison.evaluations.push_back(Evaluate(own, comparison.slices, groups));
    NJ_RETURN_IF_ERROR(
        AddDifferences(own, first, comparison.slices, comparison.evaluations.back()));
  }
  return comparison;
}

}  // namespace nightjar
