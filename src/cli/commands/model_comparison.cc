#include "cli/commands/model_comparison.h"

#include <absl/strings/str_format.h>

#include <nlohmann/json.hpp>

#include "learn/train/paired_losses.h"
#include "registry/model_io/manifest.h"

namespace nightjar {
namespace {

// In log loss or RMSE, over the rows that both models can read.
struct PairedDifference {
  double difference = 0;
  double standard_error = 0;
};

absl::StatusOr<PairedDifference> Subtract(const Evaluation& other, const Evaluation& first) {
  const absl::Status unlike = absl::InvalidArgumentError(
      "the models do not read the same labels and weights from these rows");
  if (other.type != first.type || other.records.size() != first.records.size()) return unlike;
  if (first.all.amounts || other.all.amounts) {
    return absl::InvalidArgumentError(
        "models are compared by a first label of clicks or ratings: give eval one at a time");
  }
  std::vector<PairedRow> rows;
  rows.reserve(first.records.size());
  for (size_t i = 0; i < first.records.size(); ++i) {
    const auto& [one, two] = std::pair(first.records[i], other.records[i]);
    if (one.weight == 0 || two.weight == 0) continue;
    if (one.weight != two.weight || one.label != two.label) return unlike;
    rows.push_back({one.weight, one.label, two.score, one.score});
  }
  const pb::PairedLosses losses = CompareLosses(first.type, rows).plain();
  // Squared errors differ by the difference of their roots, times the sum of those.
  const double roots = std::sqrt(losses.loss()) + std::sqrt(losses.previous_loss());
  const double unit = first.type == ScoreType::kRating && roots > 0 ? roots : 1;
  return PairedDifference{(losses.loss() - losses.previous_loss()) / unit,
                          losses.standard_error() / unit};
}

}  // namespace

absl::StatusOr<std::string> CompareModels(const std::string& first,
                                          const std::vector<std::string>& others, ScoredFiles files,
                                          bool json) {
  auto list = nlohmann::ordered_json::array();
  std::string text;
  const auto add = [&](const std::string& model, const Metrics& metrics) {
    list.push_back({{"model", PublicUrl(model)}});
    list.back().update(nlohmann::ordered_json::parse(ToJson(metrics)));
    absl::StrAppendFormat(&text, "%s\n  %s\n", PublicUrl(model), Describe(metrics));
  };
  files.keeps_records = true;
  NJ_ASSIGN_OR_RETURN(const Evaluation base, EvaluateFiles(first, files, ""));
  add(first, base.all);
  for (const std::string& model : others) {
    NJ_ASSIGN_OR_RETURN(const Evaluation evaluation, EvaluateFiles(model, files, ""));
    NJ_ASSIGN_OR_RETURN(const PairedDifference paired, Subtract(evaluation, base));
    add(model, evaluation.all);
    list.back()["difference"] = paired.difference;
    list.back()["standard_error"] = paired.standard_error;
    absl::StrAppendFormat(&text, "  Loss against the first: %+.6f, with a standard error of %.6f\n",
                          paired.difference, paired.standard_error);
  }
  if (!json) return text;
  return list.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

}  // namespace nightjar
