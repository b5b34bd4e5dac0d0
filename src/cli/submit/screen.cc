#include "cli/submit/screen.h"

#include <absl/strings/match.h>
#include <absl/strings/str_format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "cli/submit/input_options.h"
#include "cli/submit/known_models.h"
#include "cli/submit/trained_once.h"
#include "data/input/encode/raw_numbers.h"
#include "job/label_totals.h"
#include "job/level_table.pb.h"
#include "job/outputs.h"
#include "registry/gate/findings.h"
#include "registry/gate/refusal.h"
#include "registry/gate/sample_split.h"
#include "registry/gate/series.h"

namespace nightjar {
namespace {

absl::StatusOr<InputSurvey> SurveyFiles(JobOptions options, std::span<const BlobInfo> files) {
  NJ_RETURN_IF_ERROR(StartFirstNightFromNothing(options));
  options.data.clear();
  options.eval.clear();
  for (const BlobInfo& file : files) options.data.push_back(file.url);
  InputSurvey train;
  InputSurvey no_eval;
  NJ_RETURN_IF_ERROR(SurveyJobInput(options, train, no_eval));
  return train;
}

// Adds the rows to the counters that a job's workers would fill: see job/label_totals.h.
void CountLabels(const pb::InputSpec& spec, const Rows& rows, pb::JobStatus& status) {
  status.set_rows_trained(status.rows_trained() + rows.size());
  status.set_rows_skipped(status.rows_skipped() + rows.skipped);
  pb::Counters& counters = *status.mutable_counters();
  counters.set_weighed_rows(status.rows_trained());
  counters.set_count(counters.count() + rows.skipped_clicks);
  counters.mutable_sums()->Resize(1 + kOutputSums * spec.outputs_size(), 0);
  double* const sums = counters.mutable_sums()->mutable_data();
  for (size_t row = 0; row < rows.size(); ++row) {
    const double weight = rows.weights.empty() ? 1 : rows.weights[row];
    counters.set_weight(counters.weight() + weight);
    sums[0] += weight * rows.labels[row];
    for (int output = 0; output < spec.outputs_size(); ++output) {
      const double rate = RatesOf(rows, output)[row];
      if (std::isnan(rate)) continue;
      double* const own = sums + 1 + ptrdiff_t{kOutputSums} * output;
      own[kTaughtRows] += 1;
      own[kTaughtWeight] += weight;
      own[kRateSum] += weight * rate;
      own[kSquaredRateSum] += weight * rate * rate;
    }
  }
}

absl::StatusOr<pb::JobStatus> CountSplit(const pb::InputSpec& input, pb::Split split) {
  constexpr uint64_t kRecords = 1024;
  const pb::InputSpec spec = WithFurtherLabels(input);
  SplitReader reader(spec, std::move(split));
  pb::JobStatus status;
  for (;;) {
    Rows rows;
    NJ_ASSIGN_OR_RETURN(const uint64_t records, reader.Read(kRecords, rows));
    if (records == 0) return status;
    SplitOffNumbers(spec, rows);
    CountLabels(input, rows, status);
  }
}

// As much of the next job as the gate looks at, if that job scores no rows.
pb::JobSpec JobAfter(pb::JobSpec job, const std::string& init, const pb::InputSpec& input) {
  *job.mutable_input() = input;
  job.set_init(init);
  job.set_out(init);
  job.set_epochs(1);
  job.clear_inputs();
  job.clear_max_loss();
  job.clear_no_worse();
  job.clear_baseline();
  // A level table without a plan would be taken to hold this job's rows.
  if (pb::LevelTable table;
      !job.averages().tables().empty() && table.ParseFromString(job.averages().tables(0))) {
    table.mutable_plan();
    job.mutable_averages()->set_tables(0, table.SerializeAsString());
  }
  return job;
}

// So many clicks show a loss of a tenth of them.
uint64_t RowsToCount(const pb::GatePlan& plan) {
  constexpr double kClicks = 2000;
  const double rate = std::max(std::abs(plan.sample().label_mean()), 1e-9);
  return static_cast<uint64_t>(std::clamp(kClicks / rate, 200e3, 4e6));
}

absl::Status CheckDamagedShare(const pb::InputSpec& spec, const pb::JobStatus& counted) {
  const auto damaged = static_cast<double>(counted.rows_skipped());
  const double lines = damaged + static_cast<double>(counted.rows_trained());
  if (damaged <= spec.max_damaged_share() * lines) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("%.0f of %.0f lines are damaged, more than the %g%% allowed by --max-damaged",
                      damaged, lines, 100 * spec.max_damaged_share()));
}

// Only training measures `no-signal`. In a sample, labels on the wrong rows show in this way: a
// column that explained them for the parent explains nothing, in rows enough to show it.
absl::Status CheckColumnsPredict(const pb::GatePlan& plan) {
  constexpr double kTellingRowsTimesShare = 50;
  const auto best = [](const pb::SampleProfile& sample) {
    float most = 0;
    for (const pb::ColumnProfile& column : sample.columns()) {
      if (!column.grouped()) most = std::max(most, column.explained());
    }
    return most;
  };
  // The same odds explain less where clicks are rarer.
  const double rarity = plan.sample().label_mean() / plan.parent().sample().label_mean();
  const double usual = best(plan.parent().sample()) * (rarity > 0 && rarity < 1 ? rarity : 1);
  const auto accepts = [](const std::string& name) {
    return name == "no-signal" || name == kEveryCheck;
  };
  if (usual * static_cast<double>(plan.sample().rows()) < kTellingRowsTimesShare ||
      best(plan.sample()) > 0 || std::ranges::any_of(plan.accept(), accepts)) {
    return absl::OkStatus();
  }
  return RefusedInput({{"no-signal", "no column predicts the label, as one did for the parent"}});
}

}  // namespace

absl::Status ScreenDelivery(const JobOptions& options, const Manifest& parent,
                            const Delivery& delivery) {
  NJ_ASSIGN_OR_RETURN(const InputSurvey survey, SurveyFiles(options, delivery));
  pb::JobSpec job = JobAfter(parent.job(), options.init, survey.spec);
  std::vector<std::string> accept = options.accept;
  // A small file may have no click by chance. If it is not by chance, `click-rate` objects.
  if (std::ranges::adjacent_find(survey.sample.labels, std::not_equal_to()) ==
      survey.sample.labels.end()) {
    accept.emplace_back("one-class");
  }
  pb::InputPlan plan;
  plan.mutable_gate()->set_only_new(true);
  NJ_RETURN_IF_ERROR(AdmitJob(kKnownModels, survey, {}, accept, job, plan));
  job.clear_baseline();

  NJ_ASSIGN_OR_RETURN(pb::Split split, SampleSplit(survey, RowsToCount(plan.gate())));
  pb::Publication counted;
  NJ_ASSIGN_OR_RETURN(*counted.mutable_status(), CountSplit(survey.spec, std::move(split)));
  NJ_RETURN_IF_ERROR(CheckDamagedShare(survey.spec, counted.status()));
  Report report;
  JudgeModel(job, plan, counted, report);
  return report.refusals.empty() ? CheckColumnsPredict(plan.gate()) : RefusedInput(report.refusals);
}

void ExcuseRatesOfTrainedFiles(const JobOptions& options, std::span<const Delivery> deliveries,
                               std::span<const BlobInfo> trained,
                               std::span<absl::Status> objections) {
  const auto is_against_nights = [](const absl::Status& objection) {
    const auto report = nlohmann::json::parse(RefusalReport(objection).value_or("{}"));
    if (!report.contains("refusals") || report["refusals"].size() != 1) return false;
    const std::string reason = report["refusals"][0].value("reason", "");
    return absl::StrContains(reason, "are clicks, where a night has had") &&
           !absl::StrContains(reason, "the label");
  };
  if (std::ranges::none_of(objections, is_against_nights)) return;
  const auto count = [&](const Delivery& delivery) {
    pb::Night night;
    const absl::StatusOr<InputSurvey> survey = SurveyFiles(options, delivery);
    const absl::StatusOr<SpreadRows> sample = survey.ok() ? SampleEvenly(*survey) : survey.status();
    if (!sample.ok()) return night;
    pb::JobStatus counted;
    CountLabels({}, sample->rows, counted);
    if (counted.counters().weight() <= 0) return night;
    night.set_rows(counted.rows_trained());
    night.set_label_mean(counted.counters().sums(0) / counted.counters().weight());
    return night;
  };
  constexpr size_t kHoursOfDay = 24;
  constexpr double kLeastClicks = 100;  // Fewer would agree with nearly any rate.
  const std::vector<Delivery> all = DivideIntoDeliveries(trained, {});
  Nights earlier;
  for (const Delivery& one : std::span(all).last(std::min(all.size(), kHoursOfDay))) {
    const pb::Night night = count(one);
    if (static_cast<double>(night.rows()) * night.label_mean() >= kLeastClicks)
      *earlier.Add() = night;
  }
  for (size_t i = 0; i < deliveries.size() && !earlier.empty(); ++i) {
    if (!is_against_nights(objections[i])) continue;
    const pb::Night night = count(deliveries[i]);
    if (night.rows() > 0 && !OddClickRate(earlier, night)) objections[i] = absl::OkStatus();
  }
}

absl::Status TryReading(const JobOptions& options, const BlobInfo& file, bool to_its_end) {
  NJ_ASSIGN_OR_RETURN(const InputSurvey survey, SurveyFiles(options, {&file, 1}));
  return to_its_end ? CountSplit(survey.spec, WholeFiles(survey.files)).status() : absl::OkStatus();
}

bool SaysNoRows(const absl::Status& error) { return error.message() == kDataHoldsNoRows; }

}  // namespace nightjar
