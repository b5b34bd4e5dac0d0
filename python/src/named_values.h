// Copies columns of Python values as the text that a file would hold.
#pragma once

#include "binding.h"
#include "serving/predict/live_model.h"
#include "text_column.h"

namespace nightjar::python {

// Once made, it needs no GIL.
class NamedValues {
 public:
  // `table` is a dict of sequences, a data frame or an Arrow table. Copies only what model() reads.
  NamedValues(LiveModel& live, py::object table);

  static bool Takes(const py::object& data);

  const Model& model() const { return *model_; }  // The version that is to score them.
  const std::shared_ptr<const Model>& version() const { return model_; }
  const Names& names() const { return names_; }
  const Places& places() const { return places_; }
  size_t rows() const { return rows_; }
  // For each name, whether its column has one row, which then holds for all.
  const std::vector<uint8_t>& is_shared() const { return is_shared_; }
  std::string_view operator()(size_t row, size_t place) const {
    return columns_[place][is_shared_[place] != 0 ? 0 : row];
  }

 private:
  void CountRows(size_t length);

  Names names_;
  Places places_;
  std::shared_ptr<const Model> model_;
  std::vector<TextColumn> columns_;  // By name. Those that are not read stay empty.
  std::vector<uint8_t> is_shared_;
  size_t rows_ = 1;
};

}  // namespace nightjar::python
