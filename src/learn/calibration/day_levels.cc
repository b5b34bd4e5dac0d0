#include "learn/calibration/day_levels.h"

#include <algorithm>

namespace nightjar {

void AddDayLevels(const pb::ColumnAverage& column, std::span<const Feature> features,
                  std::span<float> margins) {
  if (column.day_levels().empty()) return;
  float level = 0;
  for (size_t row = 0; row < features.size(); ++row) {
    if (row == 0 || features[row] != features[row - 1]) {
      const auto found =
          std::ranges::find(column.day_levels(), features[row], &pb::DayLevel::feature);
      level = found == column.day_levels().end() ? 0 : found->level();
    }
    margins[row] += level;
  }
}

void AddDayLevels(const pb::ColumnAverages& averages, const Rows& rows, std::span<float> margins) {
  if (const float bias = averages.bias(); bias != 0) {
    for (float& margin : margins.first(rows.size())) margin += bias;
  }
  for (int column = 0;
       column < std::min<int64_t>(averages.columns_size(), std::ssize(rows.columns)); ++column) {
    AddDayLevels(averages.columns(column), rows.columns[column], margins);
  }
}

}  // namespace nightjar
