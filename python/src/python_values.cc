// Reads the values of Python objects, NumPy arrays, tensors and pandas Series.
#include <absl/time/civil_time.h>

#include <charconv>

#include "data/input/encode/values.h"
#include "text_column.h"
// After Python.h.
#include <datetime.h>

namespace nightjar::python {
namespace {

constexpr int64_t kMicroseconds = 1'000'000;

template <typename Number>
void AddNumbers(const py::object& values, ValueKind kind, TextColumn& column) {
  const Array<Number> numbers(values);
  for (const Number number : View(numbers)) column.AddWord(std::bit_cast<uint64_t>(number), {kind});
}

void AddNumpyTimes(const py::object& values, TextColumn& column) {
  const std::string type = py::str(values.attr("dtype"));
  const bool days = type.ends_with("[D]");
  const bool nanoseconds = type.ends_with("[ns]");
  const FieldType own{.kind = days ? ValueKind::kDate : ValueKind::kTimestamp,
                      .ticks_per_second = nanoseconds ? 1000 * kMicroseconds : kMicroseconds};
  const py::object times = days || nanoseconds ? values : values.attr("astype")("datetime64[us]");
  const Array<int64_t> all(times.attr("astype")("int64"));
  for (const int64_t ticks : View(all)) {
    if (ticks == INT64_MIN) {  // NaT.
      column.AddText("");
    } else {
      column.AddWord(ticks, own);
    }
  }
}

// Takes an array or one of NumPy's scalars. False, and adds nothing, if it holds text or objects.
bool AddNumpy(const py::object& values, TextColumn& column) {
  const py::object type = values.attr("dtype");
  switch (type.attr("kind").cast<char>()) {
    case 'b':
      AddNumbers<int64_t>(values, ValueKind::kBoolean, column);
      return true;
    case 'i':
      AddNumbers<int64_t>(values, ValueKind::kSigned, column);
      return true;
    case 'u':
      AddNumbers<uint64_t>(values, ValueKind::kUnsigned, column);
      return true;
    case 'f':
      if (type.attr("itemsize").cast<size_t>() < sizeof(float)) column.CheckHalves();
      AddNumbers<double>(values,
                         type.attr("itemsize").cast<size_t>() < sizeof(double) ? ValueKind::kFloat
                                                                               : ValueKind::kDouble,
                         column);
      return true;
    case 'M':
      AddNumpyTimes(values, column);
      return true;
    case 'm': {
      const Array<double> all(values / py::module_::import("numpy").attr("timedelta64")(1, "s"));
      for (const double seconds : View(all)) column.AddDuration(seconds);
      return true;
    }
    default:
      return false;
  }
}

// A date, a time of day or a datetime, which is taken in UTC if it has a zone.
void AddMoment(py::handle value, TextColumn& column) {
  const auto part = [&](const char* name) {
    return py::getattr(value, name, py::int_(0)).cast<int64_t>();
  };
  const bool has_date = PyDate_Check(value.ptr());
  const int64_t days =
      has_date ? absl::CivilDay(part("year"), part("month"), part("day")) - absl::CivilDay(1970)
               : 0;
  if (has_date && !PyDateTime_Check(value.ptr())) return column.AddWord(days, {ValueKind::kDate});
  int64_t seconds = ((days * 24 + part("hour")) * 60 + part("minute")) * 60 + part("second");
  if (const py::object offset = value.attr("utcoffset")(); has_date && !offset.is_none()) {
    seconds -= static_cast<int64_t>(offset.attr("total_seconds")().cast<double>());
  }
  column.AddWord(seconds * kMicroseconds + part("microsecond"),
                 {.kind = has_date ? ValueKind::kTimestamp : ValueKind::kTime,
                  .ticks_per_second = kMicroseconds});
}

// NumPy's arrays and their subclasses, and the tensors of PyTorch and its like.
bool IsArrayOrTensor(py::handle value) {
  return TypeHas(value, "__dlpack__") && TypeHas(value, "shape");
}

// Makes a plain array, since a row of numpy.matrix is again a matrix. A masked array keeps its
// mask.
py::object AsNumpy(const py::object& array, const TextColumn& column) {
  if (TypeHas(array, "recordmask")) return array;
  try {
    // Scoring only reads a tensor, so it does not matter whether that needs gradients.
    const py::object plain = TypeHas(array, "detach") ? array.attr("detach")() : array;
    return py::module_::import("numpy").attr("asarray")(plain);
  } catch (const py::error_already_set& error) {
    if (!error.matches(PyExc_TypeError) && !error.matches(PyExc_RuntimeError)) throw;
    column.Refuse("holds a tensor that NumPy cannot read: " + std::string(py::str(error.value())));
  }
}

void AddObject(py::handle value, TextColumn& column);

// The types of pandas and of Python's library are known by name, so that none need be imported.
void AddRareObject(const py::object& value, TextColumn& column) {
  if (PyDateTimeAPI == nullptr) PyDateTime_IMPORT;
  const std::string type = py::str(py::type::handle_of(value).attr("__name__"));
  const bool is_scalar = TypeHas(value, "dtype") && !TypeHas(value, "__len__");
  if (type == "NAType" || type == "NaTType" || type == "MaskedConstant") return column.AddText("");
  if (type == "Period") column.RefuseDurations();
  if (PyDelta_Check(value.ptr()))
    return column.AddDuration(value.attr("total_seconds")().cast<double>());
  if (type == "MonthDayNano") {  // DuckDB's intervals in Arrow.
    const auto [months, days, nanos] = value.cast<std::tuple<double, double, double>>();
    return column.AddDuration((30 * months + days) * 86'400 + nanos / 1e9);
  }
  if (type == "Timestamp") return AddNumpyTimes(value.attr("to_datetime64")(), column);
  if (PyDate_Check(value.ptr()) || PyTime_Check(value.ptr())) return AddMoment(value, column);
  if (type == "Decimal") {
    if (value.attr("is_nan")().cast<bool>()) return column.AddText("");
    return column.AddDecimal(value.attr("__format__")("f").cast<std::string>());
  }
  if (type == "UUID") return column.AddUuid(std::string(py::str(value)));
  // These have one spelling, which is also the one that a writer of logs gives them.
  if (type == "Interval" || type.starts_with("IPv4") || type.starts_with("IPv6")) {
    return column.AddText(std::string(py::str(value)));
  }
  if (is_scalar && AddNumpy(value, column)) return;
  if (IsArrayOrTensor(value) && py::len(value.attr("shape")) == 0) {
    return AddObject(py::object(AsNumpy(value, column)[py::tuple()]), column);
  }
  if (TypeHas(value, "as_py"))
    return AddValues(py::module_::import("pyarrow").attr("repeat")(value, 1), column);
  if (TypeHas(value, "keys")) column.Refuse("holds structs or maps");
  if (!py::isinstance<py::iterable>(value)) {
    column.Refuse("holds a value of the type " + type + ". Convert it to a string or a number");
  }
  TextColumn items = column.ForItems();
  AddValues(value, items);
  column.AddList(items, 0, items.size());
}

// It may have any length, and a subclass may fill its digits with zeros. An enum prints its name,
// and a log may have had either that or its number.
void AddInteger(py::handle value, TextColumn& column) {
  int overflow = 0;
  const int64_t number = PyLong_AsLongLongAndOverflow(value.ptr(), &overflow);
  if (overflow != 0 || !PyLong_CheckExact(value.ptr())) {
    const std::string text = py::str(value);
    if (text.find_first_not_of("-0123456789") != text.npos) {
      column.Refuse("holds an integer that prints as " + Excerpt(text) +
                    ". Convert it to a string or a number");
    }
    return column.AddWholeNumber(text);
  }
  char digits[24];
  column.AddWholeNumber({digits, std::to_chars(digits, std::end(digits), number).ptr});
}

void AddObject(py::handle value, TextColumn& column) {
  PyObject* const object = value.ptr();
  if (PyUnicode_Check(object)) {
    Py_ssize_t size = 0;
    const char* text = PyUnicode_AsUTF8AndSize(object, &size);
    if (text == nullptr) throw py::error_already_set();
    column.AddText({text, static_cast<size_t>(size)});
  } else if (value.is_none()) {
    column.AddText("");
  } else if (PyBool_Check(object)) {
    column.AddWord(object == Py_True ? 1 : 0, {ValueKind::kBoolean});
  } else if (PyLong_Check(object)) {
    AddInteger(value, column);
  } else if (PyFloat_Check(object)) {
    column.AddWord(std::bit_cast<uint64_t>(PyFloat_AsDouble(object)), {ValueKind::kDouble});
  } else if (PyBytes_Check(object) || PyByteArray_Check(object)) {
    column.AddBytes(value.cast<std::string>());
  } else {
    AddRareObject(py::reinterpret_borrow<py::object>(value), column);
  }
}

// False, and adds nothing, if NumPy or pandas holds the values as objects or as text.
bool AddTypedArray(const py::object& values, TextColumn& column) {
  const py::object type = values.attr("dtype");
  if (py::isinstance<py::dtype>(type)) {
    const bool masked = TypeHas(values, "recordmask");
    return !masked && values.attr("ndim").cast<int>() == 1 && AddNumpy(values, column);
  }
  if (py::getattr(type, "storage", py::none()).equal(py::str("pyarrow"))) {
    AddValues(values.attr("__arrow_array__")(), column);
    return true;
  }
  if (!TypeHas(values, "codes")) return false;
  TextColumn categories = column.Blank();
  AddValues(values.attr("categories"), categories);
  const Array<uint64_t> codes(py::object(values.attr("codes")));
  for (const uint64_t code : View(codes))
    column.AddText(code < categories.size() ? categories[code] : "");
  return true;
}

}  // namespace

void AddValues(const py::object& values, TextColumn& column) {
  if (PyList_Check(values.ptr()) || PyTuple_Check(values.ptr())) {
    for (const py::handle value : values) AddObject(value, column);
  } else if (py::isinstance<py::str>(values) || py::isinstance<py::bytes>(values) ||
             py::isinstance<py::dict>(values)) {
    throw py::type_error("a column is a sequence of values");
  } else if (TypeHas(values, "columns")) {
    column.Refuse("is there twice");
  } else if (TypeHas(values, "num_chunks")) {
    for (const py::handle chunk : values.attr("chunks"))
      AddValues(py::reinterpret_borrow<py::object>(chunk), column);
  } else if (TypeHas(values, "to_pylist")) {
    if (!AddArrowArray(values, column)) AddValues(values.attr("to_pylist")(), column);
  } else if (TypeHas(values, "to_arrow")) {  // Polars.
    AddValues(values.attr("to_arrow")(), column);
  } else if (TypeHas(values, "array")) {  // pandas. Its lists would widen 32-bit floats.
    AddValues(py::isinstance<py::dtype>(values.attr("dtype")) ? values.attr("to_numpy")()
                                                              : py::object(values.attr("array")),
              column);
  } else {
    const py::object plain = IsArrayOrTensor(values) ? AsNumpy(values, column) : values;
    if (TypeHas(plain, "dtype") && AddTypedArray(plain, column)) return;
    for (const py::handle value : plain) AddObject(value, column);
  }
}

}  // namespace nightjar::python
