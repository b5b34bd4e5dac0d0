#include "cli/commands/model_reports.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <nlohmann/json.hpp>

#include "registry/model_io/manifest.h"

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

// A line of a table: each cell under its heading.
using TableLine = std::vector<std::pair<const char*, std::string>>;

std::optional<double> Ratio(std::optional<double> loss, std::optional<double> constant) {
  return loss && constant > 0 ? std::optional(*loss / *constant) : std::nullopt;
}

// `whole` shows which kind of output it is, since a slice may have no row that teaches it.
TableLine ScoreCells(const Metrics& whole, const Metrics& own, const RecordScores& more,
                     const ModelComparison& comparison) {
  TableLine cells{{"ROWS", std::to_string(own.rows)}};
  const auto add = [&](const char* heading, std::optional<double> number, int decimals) {
    cells.emplace_back(heading, Cell(number, decimals));
  };
  if (whole.amounts) {
    const AmountMetrics amounts = own.amounts.value_or(AmountMetrics());
    const auto known = [&](double x) { return own.amounts ? std::optional(x) : std::nullopt; };
    add("MEAN", known(amounts.mean), 3);
    add("DEVIANCE", known(amounts.deviance), 5);
    add("NORMALIZED", Ratio(amounts.deviance, amounts.constant_deviance), 4);
    add("CALIBRATION", amounts.calibration, 3);
  } else if (whole.rmse) {
    add("MEAN RATING", own.label_mean, 3);
    add("RMSE", own.rmse, 5);
  } else {
    add(whole.label.empty() ? "CLICK RATE" : "RATE", own.label_mean, 5);
    add("LOG LOSS", own.logloss, 5);
    add("NORMALIZED", Ratio(own.logloss, own.constant_loss), 4);
    add("AUC", own.auc, 4);
    if (!comparison.breakdown.group.empty()) add("GROUP AUC", more.group_auc, 4);
    add("CALIBRATION", own.calibration, 3);
  }
  if (comparison.models.size() == 1) return cells;
  const std::optional<RecordScores::Difference>& paired = more.difference;
  cells.emplace_back("DIFFERENCE", paired ? absl::StrFormat("%+.5f", paired->loss) : "-");
  cells.emplace_back("ERROR", paired ? Cell(paired->standard_error, 5) : "-");
  return cells;
}

// The last column is users' text, and is not padded.
std::string Tabulate(std::vector<TableLine> lines, const std::string& last_heading) {
  TableLine headings = lines[0];
  for (auto& [heading, cell] : headings) cell = heading;
  headings.back().second = last_heading;
  lines.insert(lines.begin(), headings);
  std::vector<size_t> widths(headings.size());
  for (const TableLine& line : lines) {
    for (size_t i = 0; i < line.size(); ++i) widths[i] = std::max(widths[i], line[i].second.size());
  }
  std::string text;
  for (const TableLine& line : lines) {
    for (size_t i = 0; i + 1 < line.size(); ++i) {
      absl::StrAppendFormat(&text, "%*s  ", widths[i], line[i].second);
    }
    text += line.back().second + "\n";
  }
  return text;
}

std::string ShownList(const Names& texts) {
  return absl::StrJoin(texts, ", ",
                       [](std::string* out, const std::string& text) { *out += Shown(text); });
}

// Nothing if the model has no output of the same name and kind as that of the first model.
std::optional<size_t> MatchingOutput(const Metrics& own, const Metrics& first, size_t output) {
  const Metrics& wanted = first.OfOutput(output);
  for (size_t i = 0; i <= own.further.size(); ++i) {
    const bool is_named = output == 0 ? i == 0 : own.OfOutput(i).label == wanted.label;
    if (is_named && own.OfOutput(i).amounts.has_value() == wanted.amounts.has_value()) return i;
  }
  return std::nullopt;
}

// For one output of the first model: a line for all rows and for each slice, for each model.
std::string FormatOutput(const ModelComparison& comparison, size_t output) {
  const Metrics& first = comparison.evaluations[0].all.metrics;
  const Metrics none;
  std::vector<TableLine> lines;
  for (size_t line = 0; line <= comparison.slices.size(); ++line) {
    for (size_t model = 0; const Evaluation& evaluation : comparison.evaluations) {
      ++model;
      const std::optional<size_t> own = MatchingOutput(evaluation.all.metrics, first, output);
      if (!own) continue;
      const SliceScores& scores = line == 0 ? evaluation.all : evaluation.slices[line - 1];
      const Metrics& metrics = scores.metrics.rows > 0 ? scores.metrics.OfOutput(*own) : none;
      TableLine cells =
          ScoreCells(first.OfOutput(output), metrics, scores.outputs[*own], comparison);
      if (comparison.models.size() > 1)
        cells.emplace(cells.begin(), "MODEL", std::to_string(model));
      cells.emplace_back("", line == 0 ? "(all)" : ShownList(comparison.slices[line - 1].values));
      lines.push_back(std::move(cells));
    }
  }
  const std::string title = first.further.empty() ? "" : Shown(first.OfOutput(output).label) + "\n";
  return "\n" + title + Tabulate(std::move(lines), ShownList(comparison.breakdown.by));
}

std::string ComparisonJson(const ModelComparison& comparison) {
  const auto json_of = [&](size_t model) {
    return EvaluationJson(comparison.evaluations[model], comparison.breakdown, comparison.slices);
  };
  if (comparison.models.size() == 1) return json_of(0) + "\n";
  auto list = nlohmann::ordered_json::array();
  for (size_t model = 0; model < comparison.models.size(); ++model) {
    list.push_back({{"model", PublicUrl(comparison.models[model])}});
    list.back().update(nlohmann::ordered_json::parse(json_of(model)));
  }
  return JsonLine(list);
}

}  // namespace

std::string FormatComparison(const ModelComparison& comparison, bool json) {
  if (json) return ComparisonJson(comparison);
  std::string text;
  for (size_t model = 0; model < comparison.models.size(); ++model) {
    const SliceScores& all = comparison.evaluations[model].all;
    if (comparison.models.size() > 1) text += PublicUrl(comparison.models[model]) + "\n  ";
    text += Describe(all.metrics) + "\n";
    if (const auto& paired = all.outputs[0].difference) {
      absl::StrAppendFormat(&text,
                            "  Loss against the first: %+.6f, with a standard error of %.6f\n",
                            paired->loss, paired->standard_error);
    }
  }
  if (comparison.models.size() == 1 && comparison.breakdown.Columns().empty()) return text;
  const size_t outputs = comparison.evaluations[0].all.outputs.size();
  for (size_t output = 0; output < outputs; ++output) text += FormatOutput(comparison, output);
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
