// Reads an Arrow array from its buffers, without a Python object for each value.
#include <map>

#include "text_column.h"

namespace nightjar::python {
namespace {

// The memory of an array that has one value of 64 bits, or one offset, for each row.
class Buffers {
 public:
  explicit Buffers(py::object array)
      : array_(std::move(array)), first_(array_.attr("offset").cast<size_t>()) {
    const py::list buffers = array_.attr("buffers")();
    for (size_t i = 0; i < std::min(addresses_.size(), buffers.size()); ++i) {
      if (buffers[i].is_none()) continue;
      addresses_[i] = std::bit_cast<const char*>(buffers[i].attr("address").cast<uintptr_t>());
    }
  }

  bool is_null(size_t row) const {
    const size_t bit = first_ + row;
    return addresses_[0] != nullptr && (addresses_[0][bit / 8] >> bit % 8 & 1) == 0;
  }
  uint64_t word(size_t row) const {
    return reinterpret_cast<const uint64_t*>(addresses_[1])[first_ + row];
  }
  template <typename Offset = uint64_t>
  std::string_view text(size_t row) const {
    const Offset* const offsets = reinterpret_cast<const Offset*>(addresses_[1]) + first_ + row;
    return {addresses_[2] + offsets[0], addresses_[2] + offsets[1]};
  }

 private:
  py::object array_;
  size_t first_;
  std::array<const char*, 3> addresses_{};
};

// Calls `add(buffers, row)` for each row that is not null, once the array is cast to `type`.
void AddRows(const py::object& array, const char* type, TextColumn& column, auto add) {
  // Even a cast that changes nothing takes as long as a few hundred values.
  const bool has_type = std::string(py::str(array.attr("type"))) == type;
  const Buffers buffers(has_type ? array : array.attr("cast")(type));
  for (size_t row = 0, rows = py::len(array); row < rows; ++row) {
    if (buffers.is_null(row)) {
      column.AddText("");
    } else {
      add(buffers, row);
    }
  }
}

void AddWords(const py::object& array, const char* as, FieldType type, TextColumn& column) {
  AddRows(array, as, column,
          [&](const Buffers& buffers, size_t row) { column.AddWord(buffers.word(row), type); });
}

int64_t TicksPerSecond(const py::object& type) {
  const std::map<std::string, int64_t> ticks{
      {"s", 1}, {"ms", 1'000}, {"us", 1'000'000}, {"ns", 1'000'000'000}};
  return ticks.at(py::getattr(type, "unit", py::str("s")).cast<std::string>());
}

void AddDurations(const py::object& array, TextColumn& column) {
  const auto ticks = static_cast<double>(TicksPerSecond(array.attr("type")));
  AddRows(array, "int64", column, [&](const Buffers& buffers, size_t row) {
    column.AddDuration(static_cast<double>(static_cast<int64_t>(buffers.word(row))) / ticks);
  });
}

void AddTimes(const py::object& array, ValueKind kind, TextColumn& column) {
  const py::object type = array.attr("type");
  AddWords(array.attr("view")(type.attr("bit_width").cast<int>() == 32 ? "int32" : "int64"),
           "int64", {.kind = kind, .ticks_per_second = TicksPerSecond(type)}, column);
}

void AddIndexed(const py::object& array, TextColumn& column) {
  TextColumn entries = column.Blank();
  AddValues(array.attr("dictionary"), entries);
  AddRows(array.attr("indices"), "int64", column, [&](const Buffers& buffers, size_t row) {
    if (buffers.word(row) >= entries.size()) column.Refuse("has an index beyond its dictionary");
    column.AddText(entries[buffers.word(row)]);
  });
}

void AddLists(const py::object& array, TextColumn& column) {
  TextColumn items = column.ForItems();
  AddValues(array.attr("flatten")(), items);
  const py::object lengths =
      py::module_::import("pyarrow.compute").attr("list_value_length")(array);
  size_t end = 0;
  AddRows(lengths, "int64", column, [&](const Buffers& buffers, size_t row) {
    end += buffers.word(row);
    column.AddList(items, end - buffers.word(row), end);
  });
}

}  // namespace

bool AddArrowArray(const py::object& array, TextColumn& column) {
  using enum ValueKind;
  if (py::len(array) == 0) return true;
  const std::string type = py::str(array.attr("type"));
  const auto is = [&](auto... names) { return (type.starts_with(names) || ...); };
  if (is("binary", "large_binary", "fixed_size_binary")) {
    AddRows(array, "large_binary", column,
            [&](const Buffers& buffers, size_t row) { column.AddBytes(buffers.text(row)); });
  } else if (type == "string") {
    AddRows(array, "string", column, [&](const Buffers& buffers, size_t row) {
      column.AddText(buffers.text<uint32_t>(row));
    });
  } else if (is("string", "large_string")) {
    AddRows(array, "large_string", column,
            [&](const Buffers& buffers, size_t row) { column.AddText(buffers.text(row)); });
  } else if (is("int8", "int16", "int32", "int64", "bool")) {
    AddWords(array, "int64", {is("bool") ? kBoolean : kSigned}, column);
  } else if (is("uint")) {
    AddWords(array, "uint64", {kUnsigned}, column);
  } else if (is("double", "float", "halffloat")) {
    if (is("halffloat")) column.CheckHalves();
    AddWords(array, "double", {is("double") ? kDouble : kFloat}, column);
  } else if (is("date")) {
    AddTimes(array.attr("cast")("date32", py::arg("safe") = false), kDate, column);
  } else if (is("time")) {
    AddTimes(array, is("timestamp") ? kTimestamp : kTime, column);
  } else if (is("duration")) {
    AddDurations(array, column);
  } else if (is("extension<pandas.period")) {
    column.RefuseDurations();
  } else if (is("dictionary")) {
    AddIndexed(array, column);
  } else if (is("list", "large_list", "fixed_size_list")) {
    AddLists(array, column);
  } else {
    return false;
  }
  return true;
}

}  // namespace nightjar::python
