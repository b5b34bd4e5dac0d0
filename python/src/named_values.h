// Copies columns of Python values as the text that a file would hold.
#pragma once

#include "binding.h"
#include "predict/value_scorer.h"

namespace nightjar::python {

// Once made, it needs no GIL.
class NamedValues {
 public:
  // `table` is a dict of sequences, a data frame or an Arrow table. Copies only what `spec` reads.
  NamedValues(const pb::InputSpec& spec, py::object table);

  static bool Takes(const py::object& data);

  const Names& names() const { return names_; }
  size_t rows() const { return rows_; }
  std::string_view operator()(size_t row, size_t place) const { return columns_[place][row]; }

  class Column {
   public:
    size_t size() const { return starts_.size() - 1; }
    std::string_view operator[](size_t row) const {
      return {text_.data() + starts_[row], starts_[row + 1] - starts_[row]};
    }
    void Reserve(size_t rows) { starts_.reserve(rows + 1); }
    void Add(std::string_view value) {
      value.copy(text_.Extend(value.size()), value.size());
      starts_.push_back(text_.size());
    }

   private:
    Bytes text_;
    std::vector<size_t> starts_{0};
  };

 private:
  Names names_;
  std::vector<Column> columns_;  // By name. Those that are not read stay empty.
  size_t rows_ = 0;
};

}  // namespace nightjar::python
