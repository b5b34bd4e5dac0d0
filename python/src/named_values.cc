#include "named_values.h"

#include <absl/strings/str_join.h>

#include <set>

#include "client/throwing.h"
#include "input/column_encoder.h"
#include "input/column_names.h"

namespace nightjar::python {
namespace {

// The value as a file would hold it.
std::string TextOf(py::handle value, const pb::ColumnEncoding& encoding) {
  if (value.is_none()) return "";
  if (py::isinstance<py::str>(value) || py::isinstance<py::bytes>(value)) {
    return value.cast<std::string>();
  }
  if (py::isinstance<py::iterable>(value)) {
    if (encoding.type() != pb::ColumnEncoding::LIST) {
      throw py::type_error("column " + encoding.source() + " takes one value for each row");
    }
    Names items;
    for (const py::handle item : value) items.push_back(TextOf(item, encoding));
    return absl::StrJoin(items, encoding.list_separator());
  }
  std::string text = py::str(value);
  if (text == "nan" || text == "<NA>" || text == "NaT") return "";
  // To a model that compares bytes, 7.0 may or may not be the 7 of the training files.
  if (encoding.verbatim() && PyIndex_Check(value.ptr()) == 0) {
    throw py::type_error("column " + encoding.source() + " takes strings, integers or None");
  }
  return text;
}

}  // namespace

Rows EncodeColumns(const pb::InputSpec& spec, const py::object& columns) {
  if (spec.columns().empty()) throw Error("this model's input has no columns: give it files");
  const py::list keys = columns.attr("keys")();
  Names names;
  for (const py::handle key : keys) names.push_back(py::str(key));
  const NameIndex index(names);
  std::vector<std::optional<py::list>> values(spec.columns_size());
  std::optional<size_t> count;
  for (int column = 0; column < spec.columns_size(); ++column) {
    const pb::ColumnEncoding& encoding = spec.encodings(column);
    std::optional<uint32_t> place = index.Find(encoding.source());
    if (!place && spec.format() != pb::InputSpec::CSV) place = index.Find(spec.columns(column));
    if (!place && encoding.optional()) continue;
    if (!place) throw Error("the column " + encoding.source() + " is missing");
    const py::object sequence = columns[keys[*place]];
    if (py::isinstance<py::str>(sequence)) throw py::type_error("a column is a sequence of values");
    const size_t size = values[column].emplace(sequence).size();
    if (count.value_or(size) != size) throw Error("the columns differ in length");
    count = size;
  }
  if (!count) throw Error("the column " + spec.encodings(0).source() + " is missing");
  const std::vector<ColumnEncoder> encoders = MakeEncoders(spec);
  Rows rows;
  std::string text;
  for (size_t row = 0; row < *count; ++row) {
    const auto value_of = [&](size_t column) -> std::string_view {
      const std::optional<py::list>& own = values[column];
      return text = own ? TextOf((*own)[row], spec.encodings(static_cast<int>(column))) : "";
    };
    ThrowIfError(EncodeRow(encoders, value_of, rows));
  }
  return rows;
}

Names SourceColumns(const pb::InputSpec& spec) {
  if (spec.format() != pb::InputSpec::CSV) return {spec.columns().begin(), spec.columns().end()};
  Names names;
  std::set<std::string> seen;
  for (const pb::ColumnEncoding& encoding : spec.encodings()) {
    if (seen.insert(encoding.source()).second) names.push_back(encoding.source());
  }
  return names;
}

}  // namespace nightjar::python
