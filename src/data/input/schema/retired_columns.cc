#include "data/input/schema/retired_columns.h"

#include <set>

#include "data/input/schema/absent_columns.h"

namespace nightjar {
namespace {

// What decides the keys of a feature.
auto KeyingOf(const pb::AbsentColumn& column) {
  const pb::ColumnEncoding& encoding = column.encoding();
  return std::tuple(column.name(), encoding.type(), encoding.table(), encoding.tags_items());
}

}  // namespace

void NoteRetiredColumns(const pb::JobSpec& source, pb::JobSpec& job) {
  constexpr int kMostRetired = 1000;  // Logs may name a column anew every night.
  std::vector<pb::AbsentColumn> earlier = KnownColumns(&source.input());
  for (int matrix = 0; matrix < source.matrices_size(); ++matrix) {
    for (const uint32_t column : source.matrices(matrix).columns()) {
      if (std::cmp_less(column, source.input().encodings_size()))
        earlier[column].set_matrix(matrix);
    }
  }
  earlier.insert(earlier.end(), source.series().retired().begin(), source.series().retired().end());
  std::set<decltype(KeyingOf({}))> listed;
  for (const pb::AbsentColumn& column : KnownColumns(&job.input())) listed.insert(KeyingOf(column));
  auto& retired = *job.mutable_series()->mutable_retired();
  retired.Clear();
  for (pb::AbsentColumn& column : earlier) {
    const pb::ColumnEncoding::Type type = column.encoding().type();
    const bool has_no_ids = type == pb::ColumnEncoding::HOUR ||
                            type == pb::ColumnEncoding::WEEKDAY ||
                            type == pb::ColumnEncoding::VECTOR;
    const bool has_room = retired.size() < kMostRetired || type == pb::ColumnEncoding::CROSS;
    if (has_no_ids || !has_room || !listed.insert(KeyingOf(column)).second) continue;
    column.clear_average();
    *retired.Add() = std::move(column);
  }
}

}  // namespace nightjar
