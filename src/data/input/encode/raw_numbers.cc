#include "data/input/encode/raw_numbers.h"

#include <cmath>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/kept_text.h"
#include "job/outputs.h"

namespace nightjar {
namespace {

bool HasRawNumber(const pb::InputSpec& spec, int column) {
  return spec.encodings(column).type() == pb::ColumnEncoding::NUMBER ||
         std::ranges::count(spec.numbered_categories(), spec.columns(column)) > 0;
}

// The parsers cut a first label's amount to its range, so it is read once more as it stands.
int FirstRawLabel(const pb::InputSpec& spec) { return IsAmount(OutputOf(spec, 0)) ? 0 : 1; }

void FindExcesses(const pb::Output& output, std::span<const double> amounts,
                  std::vector<float>& excesses) {
  const double lowest = output.scale().lowest();
  const double highest = output.scale().highest();
  excesses.resize(amounts.size());
  std::ranges::transform(amounts, excesses.begin(), [&](double amount) {
    return static_cast<float>(amount > highest  ? amount - highest
                              : amount < lowest ? amount - lowest
                                                : 0);
  });
}

void SplitOffFurtherLabels(const pb::InputSpec& spec, Rows& rows) {
  const int first = FirstRawLabel(spec);
  const std::span raw = std::span(rows.numbers).last(spec.outputs_size() - first);
  rows.further_labels.resize(spec.outputs_size() - 1);
  for (int place = 1; place < spec.outputs_size(); ++place) {
    const pb::Output& output = spec.outputs(place);
    const int given = PlaceOfOutput(spec, output.given()).value_or(-1);
    std::vector<float>& rates = rows.further_labels[place - 1];
    rates.resize(rows.size());
    for (size_t row = 0; row < rows.size(); ++row) {
      const double condition = given < 0    ? 1
                               : given == 0 ? rows.labels[row]
                                            : raw[given - first][row];
      double& label = raw[place - first][row];
      if (!(condition > 0)) label = NAN;  // It is then no later output's condition either.
      rates[row] = std::isnan(label) ? NAN : static_cast<float>(RateOf(output, label));
    }
  }
  rows.excesses.resize(spec.outputs_size());
  for (int place = first; place < spec.outputs_size(); ++place) {
    if (!IsAmount(spec.outputs(place))) continue;
    FindExcesses(spec.outputs(place), raw[place - first], rows.excesses[place]);
  }
  rows.numbers.resize(rows.numbers.size() - raw.size());
}

}  // namespace

std::vector<std::string> NumericColumns(const pb::InputSpec& spec) {
  std::vector<std::string> names;
  for (int column = 0; column < spec.encodings_size(); ++column) {
    if (HasRawNumber(spec, column)) names.push_back(spec.columns(column));
  }
  return names;
}

pb::InputSpec WithRawNumbers(pb::InputSpec spec) {
  for (int column = 0, plain = PlainColumns(spec); column < plain; ++column) {
    if (!HasRawNumber(spec, column)) continue;
    pb::ColumnEncoding& raw = *spec.mutable_encodings(AddTextOfColumn(column, spec));
    raw.set_raw_number(true);
    raw.set_comma(spec.encodings(column).comma());
  }
  return spec;
}

pb::InputSpec WithNumbersOf(const pb::ModuleSpec& module, const pb::InputSpec& spec) {
  return module.numbers().empty() ? spec : WithRawNumbers(spec);
}

pb::InputSpec WithLabelsOf(const pb::ModuleSpec& module, pb::InputSpec spec) {
  if (!spec.outputs().empty()) return WithFurtherLabels(std::move(spec));
  for (const std::string& label : module.labels()) {
    const int column = AddTextColumn(label, /*optional=*/false, spec);
    spec.mutable_encodings(column)->set_raw_number(true);
    spec.mutable_encodings(column)->set_raw_label(true);
  }
  return spec;
}

pb::InputSpec WithFurtherLabels(pb::InputSpec spec) {
  for (int output = FirstRawLabel(spec); output < spec.outputs_size(); ++output) {
    const int column = AddTextColumn(spec.outputs(output).label(), /*optional=*/false, spec);
    spec.mutable_encodings(column)->set_raw_number(true);
    spec.mutable_encodings(column)->set_label_loss(spec.outputs(output).loss());
    spec.mutable_encodings(column)->set_label_marks(spec.outputs(output).marks());
  }
  return spec;
}

void SplitOffNumbers(const pb::InputSpec& spec, Rows& rows) {
  const auto count = std::ranges::count_if(spec.encodings(), &pb::ColumnEncoding::raw_number);
  rows.numbers.resize(count);
  if (count == 0 || std::ssize(rows.columns) < spec.columns_size()) return;  // Nothing was read.
  const auto raw = rows.columns.begin() + PlainColumns(spec) - count;
  for (int i = 0; i < count; ++i) {
    rows.numbers[i].resize(raw[i].size());
    std::ranges::transform(raw[i], rows.numbers[i].begin(),
                           [](Feature bits) { return std::bit_cast<double>(bits); });
  }
  rows.columns.erase(raw, raw + count);
  if (std::ranges::any_of(spec.encodings(), &pb::ColumnEncoding::has_label_loss)) {
    SplitOffFurtherLabels(spec, rows);
  }
}

}  // namespace nightjar
