#include "learn/calibration/day_levels.h"

#include <algorithm>

#include "job/outputs.h"

namespace nightjar {
namespace {

float LevelOf(const google::protobuf::RepeatedPtrField<pb::DayLevel>& levels, Feature feature) {
  const auto found = std::ranges::find(levels, feature, &pb::DayLevel::feature);
  return found == levels.end() ? 0 : found->level();
}

}  // namespace

void AddDayLevels(const pb::ColumnAverage& column, std::span<const Feature> features,
                  std::span<float> margins) {
  if (column.day_levels().empty()) return;
  float level = 0;
  for (size_t row = 0; row < features.size(); ++row) {
    if (row == 0 || features[row] != features[row - 1]) {
      level = LevelOf(column.day_levels(), features[row]);
    }
    margins[row] += level;
  }
}

void AddDayLevels(const pb::ColumnAverages& averages, const Rows& rows, std::span<float> margins) {
  AddDayLevelsWithoutEdge(averages, rows, margins);
  AddEdgeLevels(averages, rows, margins);
}

void AddDayLevelsWithoutEdge(const pb::ColumnAverages& averages, const Rows& rows,
                             std::span<float> margins) {
  if (const float bias = averages.bias(); bias != 0) {
    for (float& margin : margins.first(rows.size())) margin += bias;
  }
  for (int column = 0;
       column < std::min<int64_t>(averages.columns_size(), std::ssize(rows.columns)); ++column) {
    AddDayLevels(averages.columns(column), rows.columns[column], margins);
  }
}

std::optional<EdgeColumns> FindEdgeColumns(const pb::ColumnAverages& averages) {
  EdgeColumns found{-1, -1};
  for (int column = 0; column < averages.columns_size(); ++column) {
    if (!averages.columns(column).edge_hours().empty()) found.hours = column;
    if (!averages.columns(column).edge_levels().empty()) found.weekdays = column;
  }
  if (found.hours < 0 || found.weekdays < 0) return std::nullopt;
  return found;
}

void AddEdgeLevels(const pb::ColumnAverages& averages, const Rows& rows, std::span<float> margins) {
  const std::optional<EdgeColumns> edge = FindEdgeColumns(averages);
  if (!edge || std::max(edge->hours, edge->weekdays) >= std::ssize(rows.columns)) return;
  const std::vector<Feature>& hours = rows.columns[edge->hours];
  const std::vector<Feature>& weekdays = rows.columns[edge->weekdays];
  float level = 0;
  for (size_t row = 0; row < hours.size(); ++row) {
    if (row == 0 || hours[row] != hours[row - 1] || weekdays[row] != weekdays[row - 1]) {
      const bool is_edge =
          std::ranges::count(averages.columns(edge->hours).edge_hours(), hours[row]) > 0;
      level = is_edge ? LevelOf(averages.columns(edge->weekdays).edge_levels(), weekdays[row]) : 0;
    }
    margins[row] += level;
  }
}

void AddLevelsOfOutputs(const pb::ColumnAverages& averages, const Rows& rows,
                        std::span<float> margins) {
  for (int output = 0; output * rows.size() < margins.size(); ++output) {
    AddDayLevels(AveragesOf(averages, output), rows, OfOutput(margins, rows.size(), output));
  }
}

}  // namespace nightjar
