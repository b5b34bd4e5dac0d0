#include "data/input/schema/absent_columns.h"

#include <algorithm>
#include <set>

namespace nightjar {

std::vector<pb::AbsentColumn> KnownColumns(const pb::InputSpec* input) {
  if (input == nullptr) return {};
  std::vector<pb::AbsentColumn> known(input->encodings_size());
  for (int column = 0; column < input->encodings_size(); ++column) {
    known[column].set_name(input->columns(column));
    *known[column].mutable_encoding() = input->encodings(column);
  }
  known.insert(known.end(), input->absent().begin(), input->absent().end());
  return known;
}

bool IsAbsent(const std::string& name, const pb::InputSpec& input) {
  return std::ranges::count(input.absent(), name, &pb::AbsentColumn::name) > 0;
}

void NoteAbsentColumns(const pb::InputSpec* previous, pb::InputSpec& spec) {
  constexpr int kMostAbsent = 1000;  // Logs may name a column anew every night.
  std::set<std::string> present(spec.columns().begin(), spec.columns().end());
  for (const pb::ColumnEncoding& encoding : spec.encodings()) present.insert(encoding.source());
  for (const pb::AbsentColumn& column : KnownColumns(previous)) {
    const pb::ColumnEncoding& encoding = column.encoding();
    if (encoding.type() != pb::ColumnEncoding::CROSS && !present.contains(column.name()) &&
        !present.contains(encoding.source()) && spec.absent_size() < kMostAbsent) {
      *spec.add_absent() = column;
    }
  }
}

}  // namespace nightjar
