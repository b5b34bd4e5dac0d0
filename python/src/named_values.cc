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
  const pb::InputSpec& spec = model_->job().input();
  if (spec.columns().empty()) {
    throw Error("this model's input has no columns: give it files or a sparse matrix");
  }
  columns_.reserve(names_.size());
  while (columns_.size() < names_.size()) columns_.emplace_back(spec.encodings(0));
  std::optional<size_t> count;
  places_ = ValueOrThrow(FindPlaces(spec, names_));
  for (int i = 0; i < spec.columns_size(); ++i) {
    const std::optional<uint32_t> place = places_[i];
    if (!place || columns_[*place].size() > 0) continue;
    TextColumn& column = columns_[*place] = TextColumn(spec.encodings(i));
    column.Reserve(count.value_or(0));
    AddValues(table[keys[*place]], column);
    ThrowIfError(CheckIdsAreWhole(column, spec.encodings(i)));
    if (count.value_or(column.size()) != column.size()) throw Error("the columns differ in length");
    count = column.size();
  }
  if (!count) throw Error("the column " + spec.encodings(0).source() + " is missing");
  rows_ = *count;
}

}  // namespace nightjar::python
