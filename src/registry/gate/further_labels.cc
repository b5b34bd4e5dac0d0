#include "registry/gate/further_labels.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <cmath>

#include "data/input/encode/raw_numbers.h"
#include "data/input/plan/sampler.h"
#include "registry/gate/hourly_rates.h"

namespace nightjar {
namespace {

// A night whose click rate is the label's share of positive rows.
pb::Night NightOfLabel(const pb::FurtherLabel& label) {
  pb::Night night;
  night.set_rows(label.rows());
  night.set_label_mean(static_cast<double>(label.positive_rows()) /
                       static_cast<double>(label.rows()));
  return night;
}

// It has no rows if the night lacks the label.
pb::Night LabelInNight(const pb::Night& night, const std::string& name) {
  const auto found = std::ranges::find(night.further_labels(), name, &pb::FurtherLabel::name);
  return found == night.further_labels().end() ? pb::Night() : NightOfLabel(*found);
}

Nights EarlierNightsOfLabel(const pb::GatePlan& plan, const std::string& name) {
  Nights earlier;
  if (!plan.parent_binds()) return earlier;
  for (const pb::Night& night : plan.parent().nights()) {
    if (const pb::Night own = LabelInNight(night, name); own.rows() > 0) *earlier.Add() = own;
  }
  return earlier;
}

}  // namespace

absl::Status CountFurtherLabels(const pb::JobSpec& job, const SpreadRows& sample,
                                pb::GatePlan& plan) {
  // Listed outputs are counted exactly, and judged by output_checks.h.
  if (job.module().labels().empty() || !job.input().outputs().empty()) return absl::OkStatus();
  const InputSurvey with_labels{.spec = WithLabelsOf(job.module(), job.input())};
  NJ_ASSIGN_OR_RETURN(const auto parts, ReadPlaces(with_labels, sample.pieces, Labels::kRequired));
  Rows rows = JoinRows(parts);
  if (rows.size() == 0) return absl::OkStatus();
  SplitOffNumbers(with_labels.spec, rows);
  const auto is_positive = [](double value) { return value != 0 && !std::isnan(value); };
  auto values = rows.numbers.end() - job.module().labels_size();
  for (const std::string& name : job.module().labels()) {
    pb::FurtherLabel& label = *plan.add_further_labels();
    label.set_name(name);
    label.set_rows(rows.size());
    label.set_positive_rows(std::ranges::count_if(*values++, is_positive));
  }
  return absl::OkStatus();
}

void CheckFurtherLabels(const pb::InputSpec& spec, const pb::GatePlan& plan, Findings& findings) {
  for (const pb::FurtherLabel& label : plan.further_labels()) {
    const Nights earlier = EarlierNightsOfLabel(plan, label.name());
    const auto in_record = [&](const pb::Night& night) {
      return LabelInNight(night, label.name());
    };
    const HoursVerdict by_hours = JudgeByHours(spec, plan, {NightOfLabel(label), in_record});
    std::optional<std::string> odd_rate;
    if (by_hours.odd) {
      odd_rate = DescribeClickRate(*by_hours.odd);
    } else if (!by_hours.is_known) {
      odd_rate = OddClickRate(earlier, NightOfLabel(label));
    }
    // A rare label may miss the sample. That passes once the series has shown it to be so rare.
    if (label.positive_rows() == 0 && label.rows() >= kLeastRowsOfANight &&
        (earlier.empty() || odd_rate)) {
      findings.Add(Check::kOneClass,
                   absl::StrFormat("the label '%s' is 0 or empty in all %d sampled rows",
                                   label.name(), label.rows()));
    } else if (odd_rate) {
      findings.Add(Check::kClickRate,
                   absl::StrFormat("in a sample of the label '%s', %s", label.name(), *odd_rate));
    }
  }
}

}  // namespace nightjar
