#include "named_values.h"

#include <absl/strings/str_join.h>

#include <charconv>
#include <cmath>

#include "client/throwing.h"

namespace nightjar::python {
namespace {

using Column = NamedValues::Column;
using Encoding = pb::ColumnEncoding;

// Asks the type: pandas would search its labels, which is slow and may find one.
bool Has(const py::object& object, const char* name) {
  return py::hasattr(py::type::handle_of(object), name);
}

// The value as a file would hold it.
std::string TextOf(py::handle value, const Encoding& encoding) {
  if (value.is_none()) return "";
  if (py::isinstance<py::str>(value) || py::isinstance<py::bytes>(value)) {
    return value.cast<std::string>();
  }
  if (PyFloat_Check(value.ptr()) == 0 && PyLong_Check(value.ptr()) == 0 &&
      py::isinstance<py::iterable>(value)) {
    if (encoding.type() != Encoding::LIST) {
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

void AddObjects(const py::list& values, const Encoding& encoding, Column& column) {
  for (const py::handle value : values) {
    Py_ssize_t size = 0;
    if (PyUnicode_Check(value.ptr()) == 0) {
      column.Add(TextOf(value, encoding));
    } else if (const char* text = PyUnicode_AsUTF8AndSize(value.ptr(), &size)) {
      column.Add({text, static_cast<size_t>(size)});
    } else {
      throw py::error_already_set();
    }
  }
}

// As Python prints them, but for the ".0" of whole numbers.
template <typename Number>
void AddNumbers(const Array<Number>& numbers, Column& column) {
  std::array<char, 40> buffer{};
  char* const first = buffer.data();
  char* const last = first + buffer.size();
  for (const Number number : View(numbers)) {
    char* end = first;
    if constexpr (std::is_integral_v<Number>) {
      end = std::to_chars(first, last, number).ptr;
    } else if (const double size = std::abs(number); size < 1e16 && size == std::trunc(size)) {
      end = std::to_chars(first, last, static_cast<int64_t>(number)).ptr;
    } else if (!std::isnan(number)) {
      const bool plain = size >= 1e-4 && size < 1e16;
      const auto format = plain ? std::chars_format::fixed : std::chars_format::scientific;
      end = std::to_chars(first, last, number, format).ptr;
    }
    column.Add({first, end});
  }
}

// False, and adds nothing, unless NumPy holds them as numbers that need no check.
bool AddIfNumbers(const py::object& values, const Encoding& encoding, Column& column) {
  const py::object type = py::getattr(values, "dtype", py::none());
  if (!py::isinstance<py::dtype>(type) || values.attr("ndim").cast<int>() != 1) return false;
  if (Has(values, "recordmask")) return false;  // A masked array.
  const auto kind = type.attr("kind").cast<char>();
  const auto bytes = type.attr("itemsize").cast<size_t>();
  const bool floats = kind == 'f' && !encoding.verbatim();
  if (kind == 'i') {
    AddNumbers(Array<int64_t>(values), column);
  } else if (kind == 'u') {
    AddNumbers(Array<uint64_t>(values), column);
  } else if (floats && bytes == sizeof(double)) {
    AddNumbers(Array<double>(values), column);
  } else if (floats && bytes == sizeof(float)) {
    AddNumbers(Array<float>(values), column);
  } else {
    return false;
  }
  return true;
}

// `array` has Arrow's type large_binary.
void AddArrowTexts(const py::object& array, Column& column) {
  const size_t count = py::len(array);
  if (count == 0) return;
  const py::list buffers = array.attr("buffers")();
  const auto address = [&](size_t buffer) {
    const py::object own = buffers[buffer];
    return std::bit_cast<const char*>(own.is_none() ? 0 : own.attr("address").cast<uintptr_t>());
  };
  const char* const present = address(0);
  const auto* const starts = reinterpret_cast<const int64_t*>(address(1));
  const char* const text = address(2);
  const auto first = array.attr("offset").cast<size_t>();
  for (size_t i = first; i < first + count; ++i) {
    const bool absent = present != nullptr && (present[i / 8] >> i % 8 & 1) == 0;
    column.Add(absent ? "" : std::string_view(text + starts[i], text + starts[i + 1]));
  }
}

// Texts and integers are read from Arrow's buffers, without a Python object for each.
void AddArrow(py::object array, const Encoding& encoding, Column& column) {
  const py::module_ types = py::module_::import("pyarrow.types");
  const auto is = [&](const char* test) {
    return types.attr(test)(array.attr("type")).cast<bool>();
  };
  if (is("is_dictionary")) array = array.attr("dictionary_decode")();
  if (is("is_integer") || is("is_string") || is("is_large_string")) {
    return AddArrowTexts(array.attr("cast")("large_string"), column);
  }
  if (is("is_floating") && AddIfNumbers(array.attr("to_numpy")(false), encoding, column)) return;
  AddObjects(array.attr("to_pylist")(), encoding, column);
}

void AddValues(py::object values, const Encoding& encoding, Column& column) {
  if (py::isinstance<py::str>(values)) throw py::type_error("a column is a sequence of values");
  if (PyList_Check(values.ptr()) != 0) return AddObjects(values, encoding, column);
  if (Has(values, "columns")) throw Error("the column " + encoding.source() + " is there twice");
  // pandas may keep its strings in Arrow.
  const py::object storage =
      py::getattr(py::getattr(values, "dtype", py::none()), "storage", py::none());
  if (storage.equal(py::str("pyarrow"))) values = values.attr("array").attr("__arrow_array__")();
  if (Has(values, "num_chunks")) {
    for (const py::handle chunk : values.attr("chunks")) {
      AddArrow(py::reinterpret_borrow<py::object>(chunk), encoding, column);
    }
  } else if (Has(values, "to_pylist")) {
    AddArrow(values, encoding, column);
  } else if (!AddIfNumbers(values, encoding, column)) {
    // A Series makes its list faster than it iterates. NumPy's list would hold times as integers.
    const bool is_series = Has(values, "to_list");
    AddObjects(is_series ? values.attr("to_list")() : values, encoding, column);
  }
}

}  // namespace

bool NamedValues::Takes(const py::object& data) {
  return Has(data, "keys") || Has(data, "column_names") || Has(data, "__arrow_c_stream__");
}

NamedValues::NamedValues(const pb::InputSpec& spec, py::object table) {
  if (spec.columns().empty()) {
    throw Error("this model's input has no columns: give it files or a sparse matrix");
  }
  if (!Has(table, "keys") && !Has(table, "column_names")) {
    table = py::module_::import("pyarrow").attr("table")(table);
  }
  const py::list keys =
      Has(table, "keys") ? table.attr("keys")() : py::object(table.attr("column_names"));
  for (const py::handle key : keys) names_.push_back(py::str(key));
  columns_.resize(names_.size());
  std::optional<size_t> count;
  std::vector<bool> copied(names_.size());
  const Places places = ValueOrThrow(FindPlaces(spec, names_));
  for (int i = 0; i < spec.columns_size(); ++i) {
    const std::optional<uint32_t> place = places[i];
    if (!place || copied[*place]) continue;
    copied[*place] = true;
    Column& column = columns_[*place];
    column.Reserve(count.value_or(0));
    AddValues(table[keys[*place]], spec.encodings(i), column);
    if (count.value_or(column.size()) != column.size()) throw Error("the columns differ in length");
    count = column.size();
  }
  if (!count) throw Error("the column " + spec.encodings(0).source() + " is missing");
  rows_ = *count;
}

}  // namespace nightjar::python
