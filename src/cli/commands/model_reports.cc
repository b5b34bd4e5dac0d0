#include "cli/commands/model_reports.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_format.h>

#include <nlohmann/json.hpp>

namespace nightjar {
namespace {

// Values need not be UTF-8.
std::string JsonLine(const nlohmann::ordered_json& json) {
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

// Users' text goes in a table's last column, where its width cannot upset the others.
std::string Shown(const std::string& text) {
  return text.empty() ? "(empty)" : absl::Utf8SafeCHexEscape(text);
}

std::string Cell(std::optional<double> number, int decimals) {
  return number ? absl::StrFormat("%.*f", decimals, *number) : "-";
}

const char* UnitOf(ScoreType type) { return type == ScoreType::kRating ? "rating" : "log odds"; }

}  // namespace

std::string FormatEvaluation(const Evaluation& evaluation, const std::string& by, bool json) {
  if (by.empty()) return (json ? ToJson(evaluation.all) : Describe(evaluation.all)) + "\n";
  if (json) {
    auto report = nlohmann::ordered_json::parse(ToJson(evaluation.all));
    report["by"] = by;
    for (const auto& [value, metrics] : evaluation.groups) {
      nlohmann::ordered_json group = {{"value", value}};
      if (metrics.label_mean && !metrics.amounts) group["label_mean"] = *metrics.label_mean;
      group.update(nlohmann::ordered_json::parse(ToJson(metrics)));
      group.erase("rows_skipped");  // A damaged row has no value to go by.
      report["groups"].push_back(std::move(group));
    }
    return JsonLine(report);
  }
  const bool clicks = evaluation.all.logloss.has_value();
  std::string text = Describe(evaluation.all) + "\n";
  if (!evaluation.all.label.empty()) {  // Each output has scores of its own kind.
    for (const auto& [value, metrics] : evaluation.groups) {
      absl::StrAppendFormat(&text, "%s %s: %s\n", Shown(by), Shown(value), Describe(metrics));
    }
    return text;
  }
  text += clicks ? "      ROWS  CLICK RATE  LOG LOSS     AUC  CALIBRATION  "
                 : "      ROWS  MEAN RATING     RMSE  ";
  text += Shown(by) + "\n";
  for (const auto& [value, metrics] : evaluation.groups) {
    if (clicks) {
      absl::StrAppendFormat(&text, "%10d  %10s  %8s  %6s  %11s  %s\n", metrics.rows,
                            Cell(metrics.label_mean, 5), Cell(metrics.logloss, 5),
                            Cell(metrics.auc, 4), Cell(metrics.calibration, 3), Shown(value));
    } else {
      absl::StrAppendFormat(&text, "%10d  %11s  %7s  %s\n", metrics.rows,
                            Cell(metrics.label_mean, 3), Cell(metrics.rmse, 5), Shown(value));
    }
  }
  return text;
}

std::string FormatShares(const ColumnShares& shares, bool json) {
  if (json) {
    auto columns = nlohmann::ordered_json::array();
    for (const auto& [column, spread, share] : shares.columns) {
      columns.push_back({{"column", column}, {"share", share}, {"spread", spread}});
    }
    return JsonLine({{"rows", shares.rows}, {"columns", columns}});
  }
  std::string text = absl::StrFormat("How far each column moves the %s, in a sample of %d rows\n",
                                     UnitOf(shares.type), shares.rows);
  text += " SHARE  SPREAD  COLUMN\n";
  for (const auto& [column, spread, share] : shares.columns) {
    absl::StrAppendFormat(&text, "%5.1f%%  %6.4f  %s\n", 100 * share, spread, Shown(column));
  }
  return text;
}

std::string FormatExplanation(const ExplainedRecord& record, bool json) {
  const float bias = record.explanation[0].effect;
  const std::span lines = std::span(record.explanation).subspan(1);
  if (json) {
    auto effects = nlohmann::ordered_json::array();
    for (const auto& [column, value, effect] : lines) {
      effects.push_back({{"column", column}, {"value", value}, {"effect", effect}});
    }
    return JsonLine({{"prediction", record.prediction}, {"bias", bias}, {"effects", effects}});
  }
  std::string text = absl::StrFormat("Prediction %g. These add up to its %s:\n%+8.4f  (bias)\n",
                                     record.prediction, UnitOf(record.type), bias);
  for (const auto& [column, value, effect] : lines) {
    absl::StrAppendFormat(&text, "%+8.4f  %s = %s\n", effect, Shown(column), Shown(value));
  }
  return text;
}

}  // namespace nightjar
