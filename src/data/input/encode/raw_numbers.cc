#include "data/input/encode/raw_numbers.h"

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/kept_text.h"

namespace nightjar {
namespace {

bool HasRawNumber(const pb::InputSpec& spec, int column) {
  return spec.encodings(column).type() == pb::ColumnEncoding::NUMBER ||
         std::ranges::count(spec.numbered_categories(), spec.columns(column)) > 0;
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
  for (const std::string& label : module.labels()) {
    const int column = AddTextColumn(label, /*optional=*/false, spec);
    spec.mutable_encodings(column)->set_raw_number(true);
    spec.mutable_encodings(column)->set_raw_label(true);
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
}

}  // namespace nightjar
