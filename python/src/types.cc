// The plain values of the client library.
#include <pybind11/chrono.h>
#include <pybind11/operators.h>

#include "binding.h"
#include "nightjar/client.h"

namespace nightjar::python {
namespace {

using namespace pybind11::literals;

void BindCursors(py::module_& module) {
  py::class_<Position>(module, "Position")
      .def(py::init<uint64_t, uint64_t>(), "split"_a = 0, "record"_a = 0)
      .def_readonly("split", &Position::split)
      .def_readonly("record", &Position::record)
      .def(py::self == py::self)  // NOLINT(misc-redundant-expression)
      .def("__repr__",
           [](const Position& p) { return py::str("Position({}, {})").format(p.split, p.record); });
  py::class_<StepSummary>(module, "StepSummary")
      .def(py::init([](Position begin, Position end, uint32_t rows, uint32_t skipped, double loss) {
             return StepSummary{{begin, end}, rows, skipped, loss};
           }),
           "begin"_a, "end"_a, "rows"_a = 0, "skipped"_a = 0, "loss"_a = 0)
      .def_property_readonly("begin", [](const StepSummary& step) { return step.cursor.begin; })
      .def_property_readonly("end", [](const StepSummary& step) { return step.cursor.end; })
      .def_readonly("rows", &StepSummary::rows)
      .def_readonly("skipped", &StepSummary::skipped)
      .def_readwrite("loss", &StepSummary::loss);
  py::class_<Redo>(module, "Redo")
      .def_readonly("summary", &Redo::summary)
      .def_readonly("ticked", &Redo::ticked);
  py::class_<FilePiece>(module, "FilePiece")
      .def_readonly("url", &FilePiece::url)
      .def_readonly("begin", &FilePiece::begin)
      .def_readonly("end", &FilePiece::end);
  py::class_<Grant>(module, "Grant")
      .def_property_readonly("pending",
                             [](const Grant& g) { return g.state == Grant::State::kPending; })
      .def_property_readonly("no_more",
                             [](const Grant& g) { return g.state == Grant::State::kNoMore; })
      .def_readonly("pieces", &Grant::pieces);
}

void BindJob(py::module_& module) {
  py::class_<MatrixInfo>(module, "MatrixInfo")
      .def_readonly("name", &MatrixInfo::name)
      .def_readonly("rows", &MatrixInfo::rows)
      .def_readonly("width", &MatrixInfo::width)
      .def_readonly("integer", &MatrixInfo::integer);
  py::class_<JobInfo>(module, "JobInfo")
      .def_readonly("workers", &JobInfo::workers)
      .def_readonly("servers", &JobInfo::servers)
      .def_readonly("staleness", &JobInfo::staleness)
      .def_readonly("step_rows", &JobInfo::step_rows)
      .def_readonly("seed", &JobInfo::seed)
      .def_readonly("feature_columns", &JobInfo::feature_columns)
      .def_readonly("numeric_columns", &JobInfo::numeric_columns)
      .def_readonly("params", &JobInfo::params)
      .def_readonly("matrices", &JobInfo::matrices);
  py::class_<Pace>(module, "Pace")
      .def_readonly("others_parked", &Pace::others_parked)
      .def_readonly("parked", &Pace::parked)
      .def_readonly("mean_steps", &Pace::mean_steps)
      .def_readonly("workers", &Pace::workers);
}

template <typename T>
auto Borrower(std::vector<T> Rows::*member) {
  return [member](const py::object& rows) {
    return Borrow(rows.cast<const EncodedRows&>().*member, rows);
  };
}

template <typename T>
auto ColumnBorrower(std::vector<std::vector<T>> Rows::*member) {
  return [member](const py::object& rows) {
    py::list columns;
    for (const auto& column : rows.cast<const EncodedRows&>().*member)
      columns.append(Borrow(column, rows));
    return columns;
  };
}

void BindRows(py::module_& module) {
  py::class_<EncodedRows>(module, "Rows")
      .def("__len__", &Rows::size)
      .def_property_readonly("labels", Borrower(&Rows::labels))
      .def_property_readonly("weights", Borrower(&Rows::weights))
      .def_property_readonly("row_ends", Borrower(&Rows::row_ends))
      .def_property_readonly("features", Borrower(&Rows::features))
      .def_property_readonly("values", Borrower(&Rows::values))
      .def_property_readonly("columns", ColumnBorrower(&Rows::columns))
      .def_property_readonly("numbers", ColumnBorrower(&Rows::numbers));
}

}  // namespace

void BindTypes(py::module_& module) {
  const auto& error = py::register_exception<Error>(module, "Error", PyExc_RuntimeError);
  py::register_exception<Superseded>(module, "Superseded", error);
  BindCursors(module);
  BindJob(module);
  BindRows(module);
}

}  // namespace nightjar::python
