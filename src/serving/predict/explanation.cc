#include "serving/predict/explanation.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <numeric>

#include "data/input/encode/typed_values.h"

namespace nightjar {
namespace {

// Each item of a list has a line, and so has their number. A cross of lists has one for all items.
void AddColumns(const pb::InputSpec& spec, std::span<const ColumnEncoder> encoders,
                absl::FunctionRef<std::string_view(size_t)> text_of, const Effects& effects,
                Explanation& lines) {
  std::vector<std::optional<size_t>> items(encoders.size());  // The entries that a column made.
  auto entry = effects.entries.begin();
  for (size_t column = 0; column < encoders.size(); ++column) {
    const ColumnEncoder& encoder = encoders[column];
    ValueEffect line{spec.columns(static_cast<int>(column)), "", effects.columns[column]};
    if (encoder.type() == pb::ColumnEncoding::CROSS) {
      std::vector<std::string> values;
      for (const uint32_t crossed : encoder.crossed()) {
        values.push_back(ShowValue(text_of(crossed)));
        if (items[crossed]) items[column] = items[column].value_or(1) * *items[crossed];
      }
      line.value = absl::StrJoin(values, ":");
      const auto first = std::exchange(entry, entry + std::ptrdiff_t(items[column].value_or(0)));
      line.effect = std::accumulate(first, entry, line.effect);
    } else if (encoder.type() == pb::ColumnEncoding::LIST) {
      const size_t before = lines.size();
      encoder.VisitItems(text_of(column), [&](std::string_view item) {
        lines.push_back({line.column, std::string(item), *entry++});
      });
      items[column] = lines.size() - before;
      line.value = absl::StrCat("(length ", lines.size() - before, ")");
    } else {
      line.value = ShowValue(text_of(column));
    }
    lines.push_back(std::move(line));
  }
}

}  // namespace

absl::StatusOr<Explanation> ExplainRow(Scorer& scorer, std::span<const ColumnEncoder> encoders,
                                       const Rows& rows, size_t row,
                                       absl::FunctionRef<std::string_view(size_t)> text_of) {
  NJ_ASSIGN_OR_RETURN(const Effects effects, scorer.Explain(rows, row));
  Explanation lines{{.effect = effects.bias}};
  const pb::InputSpec& spec = scorer.model().job().input();
  if (spec.format() == pb::InputSpec::LIBSVM) {
    for (size_t at = row == 0 ? 0 : rows.row_ends[row - 1]; const float effect : effects.entries) {
      const uint64_t index = Unmix64(rows.features[at]) ^ ColumnSeed(kLibsvmColumn);
      lines.push_back({absl::StrCat(index), absl::StrCat(rows.values[at++]), effect});
    }
  } else {
    AddColumns(spec, encoders, text_of, effects, lines);
  }
  std::ranges::stable_sort(lines.begin() + 1, lines.end(), std::greater(),
                           [](const ValueEffect& line) { return std::abs(line.effect); });
  return lines;
}

}  // namespace nightjar
