// One column of values, spelt as the encoder reads them.
#pragma once

#include "base/bytes.h"
#include "binding.h"
#include "data/input/encode/typed_values.h"
#include "job/schema.pb.h"

namespace nightjar::python {

// Its errors name the column.
class TextColumn {
 public:
  explicit TextColumn(const pb::ColumnEncoding& encoding) : encoding_(&encoding) {}

  size_t size() const { return starts_.size() - 1; }
  std::string_view operator[](size_t row) const {
    return {text_.data() + starts_[row], starts_[row + 1] - starts_[row]};
  }

  void Reserve(size_t rows) {
    starts_.reserve(rows + 1);
    text_.Reserve(rows * sizeof(uint64_t));
  }
  void AddText(std::string_view text) {
    text.copy(text_.Extend(text.size()), text.size());
    starts_.push_back(text_.size());
  }
  void AddBytes(std::string_view bytes);
  void AddWord(uint64_t word, const FieldType& type);
  void AddWholeNumber(std::string_view digits);
  void AddDecimal(std::string_view text);
  void AddUuid(std::string_view text);
  void AddDuration(double seconds);
  // Adds one row, which lists the values of `items` from `begin` up to `end`.
  void AddList(const TextColumn& items, size_t begin, size_t end);

  // An empty column, for this one's dictionary.
  TextColumn Blank() const {
    TextColumn entries(*encoding_);
    entries.holds_items_ = holds_items_;
    return entries;
  }
  // An empty column, for the items of this one's lists. Refuses lists where none belong.
  TextColumn ForItems() const;

  // Call before adding 16-bit floats.
  void CheckHalves() const;

  [[noreturn]] void Refuse(const std::string& reason) const;
  [[noreturn]] void RefuseDurations() const;

 private:
  const pb::ColumnEncoding* encoding_;
  bool holds_items_ = false;
  Bytes text_;
  std::vector<size_t> starts_{0};
};

// Adds a sequence, a NumPy array, a tensor, a pandas Series, or an Arrow array that may be in
// chunks.
void AddValues(const py::object& values, TextColumn& column);

// The part of AddValues that reads Arrow's buffers. False for a type that it leaves to Python.
bool AddArrowArray(const py::object& array, TextColumn& column);

// Asks the type: pandas would search its labels, which is slow and may find one.
inline bool TypeHas(py::handle object, const char* name) {
  return py::hasattr(py::type::handle_of(object), name);
}

}  // namespace nightjar::python
