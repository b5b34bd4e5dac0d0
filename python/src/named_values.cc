#include "named_values.h"

#include "learn/client/throwing.h"
#include "serving/predict/given_values.h"

namespace nightjar::python {

namespace {

// Of a column that is not read, and so may hold anything. A single value, or none, is one row.
size_t LengthOfColumn(const py::object& values) {
  const bool is_single = py::isinstance<py::str>(values) || py::isinstance<py::bytes>(values) ||
                         py::isinstance<py::dict>(values) || !TypeHas(values, "__len__") ||
                         !py::isinstance<py::iterable>(values);
  return is_single ? 1 : std::max<size_t>(py::len(values), 1);
}

}  // namespace

void NamedValues::CountRows(size_t length) {
  if (rows_ == 1) rows_ = length;
  if (length != 1 && length != rows_) {
    throw Error("the columns differ in length. Each needs a value for each row, or one for all");
  }
}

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
    CountRows(column.size());
    has_columns = true;
  }
  if (!has_columns) throw Error("the column " + spec.encodings(0).source() + " is missing");
  // The candidates may differ only in a column that this version does not read. Each needs a score.
  if (rows_ == 1 && !TypeHas(table, "columns")) {
    for (size_t place = 0; place < names_.size(); ++place) {
      if (columns_[place].size() == 0) CountRows(LengthOfColumn(table[keys[place]]));
    }
  }
  for (const TextColumn& column : columns_) {
    is_shared_.push_back(rows_ > 1 && column.size() == 1 ? 1 : 0);
  }
}

}  // namespace nightjar::python
