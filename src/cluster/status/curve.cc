#include "cluster/status/curve.h"

#include <cmath>

#include "cluster/status/output_status.h"
#include "core/protocol/trained_weight.h"
#include "job/label_totals.h"

namespace nightjar {
namespace {

constexpr uint64_t kMostCurvePoints = 50;

// Null if no row in between has taught that output.
nlohmann::ordered_json OutputLossBetween(const pb::Sample& before, const pb::Sample& now,
                                         int output) {
  const auto totals_of = [&](const pb::Sample& sample) {
    pb::Counters counters;
    counters.mutable_sums()->Add(sample.sums().begin(), sample.sums().end());
    const pb::LabelTotals totals = LabelsIn(counters);
    return output < totals.outputs_size() ? totals.outputs(output) : pb::OutputTotals();
  };
  const pb::OutputTotals earlier = totals_of(before);
  const pb::OutputTotals later = totals_of(now);
  if (later.weight() <= earlier.weight()) return nullptr;
  return (later.loss() - earlier.loss()) / (later.weight() - earlier.weight());
}

}  // namespace

nlohmann::ordered_json CurveJson(const pb::JobStatus& status) {
  auto curve = nlohmann::ordered_json::array();
  if (status.loss_sum() == 0) return curve;  // Its workers report none.
  const std::vector<OutputStatus> outputs = OutputsIn(status);
  pb::Sample before;
  const auto add = [&](const pb::Sample& now) {
    if (now.rows() <= before.rows() || now.weight() <= before.weight()) return;
    const double mean = (now.loss_sum() - before.loss_sum()) / (now.weight() - before.weight());
    nlohmann::ordered_json point{
        {"rows", now.rows()},
        {"loss", status.squared_loss() ? std::sqrt(std::max(mean, 0.0)) : mean}};
    for (int output = 0; const OutputStatus& listed : outputs) {
      point["outputs"][listed.label] = OutputLossBetween(before, now, output++);
    }
    // The steps' own loss is that of an amount's rate, where users know its deviance.
    if (!outputs.empty()) point["loss"] = point["outputs"][outputs[0].label];
    curve.push_back(std::move(point));
    before = now;
  };
  // A point of only a few rows would be mostly noise.
  const uint64_t least_rows = status.rows_trained() / kMostCurvePoints + 1;
  for (const pb::Sample& sample : status.history()) {
    if (sample.rows() >= before.rows() + least_rows &&
        sample.rows() + least_rows <= status.rows_trained()) {
      add(sample);
    }
  }
  add(TotalsOf(status));
  return curve;
}

}  // namespace nightjar
