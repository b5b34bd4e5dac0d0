#include "registry/gate/giveaways.h"

#include <absl/strings/str_format.h>

#include <cmath>
#include <set>

#include "data/input/encode/column_encoder.h"

namespace nightjar {
namespace {

// The rows whose value differs from the one that all rows with the label 0 have. Nothing if those
// have several values.
std::optional<size_t> RowsApart(std::span<const Feature> column, std::span<const float> labels) {
  const Feature blank = column[std::ranges::find(labels, 0.0F) - labels.begin()];
  size_t apart = 0;
  for (size_t row = 0; row < column.size(); ++row) {
    if (column[row] == blank) continue;
    if (labels[row] == 0) return std::nullopt;
    ++apart;
  }
  return apart;
}

bool HasManyValues(std::span<const Feature> column) {
  constexpr size_t kMany = 6;
  return std::set(column.begin(), column.end()).size() >= kMany;
}

}  // namespace

// Such a column is 0 or empty in every row without a click, and is something else in some clicks.
// A column of few values that marks every click may be their one cause, as in a made-up example, so
// it passes in a job with one label of clicks. A click's cost or time has many values.
void CheckGiveaways(const pb::InputSpec& input, const Rows& sample, Findings& findings) {
  constexpr size_t kLeastRowsApart = 20;
  constexpr size_t kLeastOtherRows = 2000;
  const size_t others = std::ranges::count(sample.labels, 0.0F);
  const size_t positive = sample.size() - others;
  if (input.format() != pb::InputSpec::CSV || others < std::max(positive, kLeastOtherRows)) return;
  for (int column = 0; column < PlainColumns(input); ++column) {
    const size_t apart = RowsApart(sample.columns[column], sample.labels).value_or(0);
    if (apart < kLeastRowsApart) continue;
    if (apart == positive && input.outputs().empty() && !HasManyValues(sample.columns[column]))
      continue;
    const std::string& name = input.columns(column);
    findings.Add(Check::kLeak, {name},
                 absl::StrFormat("'%s' gives the label away: it has one value in all %d sampled "
                                 "rows where '%s' is 0, and others in %d of the rest. Leave it out "
                                 "with --ignore, or predict it with a further --label",
                                 name, others, input.label(), apart));
  }
}

}  // namespace nightjar
