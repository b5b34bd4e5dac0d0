#include "named_values.h"

#include "learn/client/throwing.h"
#include "serving/predict/given_values.h"

namespace nightjar::python {

bool NamedValues::Takes(const py::object& data) {
  return TypeHas(data, "keys") || TypeHas(data, "column_names") ||
         TypeHas(data, "__arrow_c_stream__");
}

NamedValues::NamedValues(LiveModel& live, py::object table) {
  if (!TypeHas(table, "keys") && !TypeHas(table, "column_names")) {
    table = py::module_::import("pyarrow").attr("table")(table);
  }
  const py::list keys =
      TypeHas(table, "keys") ? table.attr("keys")() : py::object(table.attr("column_names"));
  for (const py::handle key : keys) names_.push_back(py::str(key));
  model_ = live.VersionFor(names_);
  const pb::InputSpec& spec = model_->input();
  if (spec.columns().empty()) {
    throw Error("this model's input has no columns: give it files or a sparse matrix");
  }
  columns_.reserve(names_.size());
  while (columns_.size() < names_.size()) columns_.emplace_back(spec.encodings(0));
  bool has_columns = false;
  places_ = ValueOrThrow(FindPlaces(spec, names_));
  for (int i = 0; i < spec.columns_size(); ++i) {
    const std::optional<uint32_t> place = places_[i];
    if (!place || columns_[*place].size() > 0) continue;
    TextColumn& column = columns_[*place] = TextColumn(spec.encodings(i));
    column.Reserve(rows_);
    AddValues(table[keys[*place]], column);
    ThrowIfError(CheckIdsAreWhole(column, spec.encodings(i)));
    if (rows_ == 1) rows_ = column.size();
    if (column.size() != 1 && column.size() != rows_) {
      throw Error("the columns differ in length. Each needs a value for each row, or one for all");
    }
    has_columns = true;
  }
  if (!has_columns) throw Error("the column " + spec.encodings(0).source() + " is missing");
  for (const TextColumn& column : columns_) {
    is_shared_.push_back(rows_ > 1 && column.size() == 1 ? 1 : 0);
  }
}

}  // namespace nightjar::python
