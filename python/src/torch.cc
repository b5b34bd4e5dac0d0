// What nightjar.torch needs of the library. It deals in NumPy arrays, and does not link PyTorch.
#include <google/protobuf/util/json_util.h>

#include <cmath>

#include "binding.h"
#include "job/module.h"
#include "job/shape.h"
#include "learn/client/throwing.h"
#include "learn/models/torch/module_batch.h"
#include "learn/train/trainer.h"

namespace nightjar::python {
namespace {

ModuleJob JobOfTask(const Task& task) {
  ModuleJob job;
  job.spec.ParseFromString(task.job().spec);
  if (job.spec.has_module()) return job;
  throw Error("nightjar.torch.train finds the tables by itself: remove those of the job file");
}

pb::ModuleSpec ParseModule(const std::string& description) {
  pb::ModuleSpec module;
  const auto parsed = google::protobuf::util::JsonStringToMessage(description, &module);
  if (!parsed.ok()) throw Error(parsed.ToString());
  return module;
}

std::string PrintModule(const ModuleJob& job) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  std::string text;
  const auto printed =
      google::protobuf::util::MessageToJsonString(job.spec.module(), &text, options);
  if (!printed.ok()) throw Error(printed.ToString());
  return text;
}

// The estimate by which the learning rates fall.
uint64_t ScheduledRows(const ModuleJob& job) {
  uint64_t rows = 1;
  for (const pb::MatrixSpec& matrix : job.spec.matrices()) {
    rows = std::max(rows, matrix.schedule().job_rows());
  }
  return rows;
}

Array<float> Statistic(const ModuleJob& job, int index, const Array<float>& row) {
  const auto& tensors = job.spec.module().tensors();
  if (index < 0 || index >= tensors.size() || View(row).size() != tensors[index].width()) {
    throw py::index_error();
  }
  const std::vector<float> values = StatisticOf(tensors[index], View(row));
  return NewArray({values.size()}, values.data());
}

// `probe` describes a module that has nothing but its probe, if any.
void TrainModule(Task& task, const py::function& learn, const py::function& score,
                 const py::function& probe) {
  const auto arithmetic = [&](ModuleBatch& batch, bool learns) {
    py::gil_scoped_acquire gil;
    // Python's state for the trainer's thread must last from step to step, as torch.compile's does.
    if (thread_local bool kept = false; !std::exchange(kept, true)) gil.inc_ref();
    (learns ? learn : score)(&batch);
  };
  const ModuleBatch::Puller pull = [&](MatrixId matrix, auto keys, std::span<float> values) {
    Pulled pulled = task.Pull({task.Route(matrix, keys)});
    pulled.Wait();
    pulled.Get(0, values);
  };
  const std::string tonight = JobOfTask(task).spec.id();
  const auto make_batch = [&](const pb::JobSpec& job) -> std::unique_ptr<Batch> {
    if (!job.has_module()) return NewBatch(job);  // The model that this one would replace.
    return std::make_unique<ModuleBatch>(job, arithmetic, job.id() == tonight ? pull : nullptr);
  };
  const auto probe_sums = [&] {
    const py::gil_scoped_acquire gil;
    const pb::ModuleSpec module = ParseModule(probe().cast<std::string>());
    pb::EvalSums sums;
    if (module.has_probe()) *sums.mutable_probe() = module.probe();
    return sums.SerializeAsString();
  };
  const WithoutGil gil;
  RunTrainer(task, make_batch, probe_sums);
}

// An array over a batch's memory, valid only while the batch is with Python.
template <typename T>
Array<T> Lend(std::span<const T> items) {
  return NewArray({items.size()}, items.data(), py::none());
}

// Python sees only a batch's current rows, and numbers them from 0.
ModuleBatch::RowRange RangeIn(const ModuleBatch& batch, size_t first, size_t count) {
  if (first + count > batch.current().count) throw py::index_error();
  return {batch.current().first + first, count};
}

template <typename T>
Array<T> LendCurrent(const ModuleBatch& batch, const std::vector<T>& by_row) {
  const auto [first, count] = batch.current();
  if (first + count > by_row.size()) throw py::index_error();
  return Lend(std::span(by_row).subspan(first, count));
}

// Calls `use` with the values of a tensor of float32, which has the lookup's size.
void WithTensor(const EmbeddingLookup& lookup, py::array& tensor, auto use) {
  if (std::cmp_not_equal(tensor.size(), lookup.slot_count * lookup.width) ||
      !py::isinstance<py::array_t<float, py::array::c_style>>(tensor)) {
    throw Error("a tensor does not fit its embeddings");
  }
  auto* values = static_cast<float*>(tensor.mutable_data());
  const WithoutGil gil;
  use(values);
}

// `outputs` has one or more values for each row. False unless all are finite.
bool SetMargins(ModuleBatch& batch, size_t first, const Array<float>& outputs) {
  const std::span<const float> values = View(outputs);
  batch.SetOutputs(RangeIn(batch, first, outputs.shape(0)), values);
  return std::ranges::all_of(values, [](float value) { return std::isfinite(value); });
}

void BindModuleBatch(py::module_& module) {
  using B = ModuleBatch;
  using Columns = std::vector<uint32_t>;
  const py::class_<EmbeddingLookup> opaque(module, "Lookup");
  py::class_<B>(module, "ModuleBatch")
      .def("__len__", [](B& b) { return b.current().count; })
      .def_property_readonly("job_id", [](B& b) { return b.job().id(); })
      .def_property_readonly("job", [](B& b) { return ModuleJob{b.job()}; })
      .def_property_readonly("base_odds", [](B& b) { return b.job().module().base_odds(); })
      .def_property_readonly("labels", [](B& b) { return LendCurrent(b, b.targets().labels); })
      .def_property_readonly("weights", [](B& b) { return LendCurrent(b, b.targets().weights); })
      .def_property_readonly("levels", [](B& b) { return LendCurrent(b, b.levels()); })
      .def("numbers", [](B& b, size_t index) { return LendCurrent(b, b.numbers().at(index)); })
      .def("vectors", [](B& b, size_t index, size_t first,
                         size_t count) { return Lend(b.Vectors(index, RangeIn(b, first, count))); })
      .def("further_labels",
           [](B& b, size_t index) {
             return LendCurrent(b, b.numbers().at(b.job().module().numbers_size() + index));
           })
      .def("tensor",
           [](B& b, int index) {
             return Lend<float>(b.values(MatrixOfTensor(b.job().module(), index)));
           })
      .def("lists", &B::Lists)
      .def("lengths",
           [](B& b, uint32_t table, uint32_t column, size_t first, size_t count) {
             return NewArray({count}, b.Lengths(table, column, RangeIn(b, first, count)).data());
           })
      .def("find_columns",
           [](B& b, uint32_t table, const Columns& columns, size_t first, size_t count) {
             return b.FindColumns(table, columns, RangeIn(b, first, count));
           })
      .def("find_sequences",
           [](B& b, uint32_t table, uint32_t column, size_t first, size_t count, uint32_t length) {
             return b.FindSequences(table, column, RangeIn(b, first, count), length);
           })
      .def("gather",
           [](B& b, const EmbeddingLookup& lookup, py::array tensor) {
             WithTensor(lookup, tensor, [&](auto* to) { b.Gather(lookup, to); });
           })
      .def("scatter",
           [](B& b, const EmbeddingLookup& lookup, py::array tensor) {
             WithTensor(lookup, tensor, [&](const auto* from) { b.Scatter(lookup, from); });
           })
      .def("slopes",
           [](B& b, size_t first, size_t count) {
             const std::vector<float> slopes = b.FindSlopes(RangeIn(b, first, count));
             return NewArray({slopes.size()}, slopes.data());
           })
      .def("set_margins", SetMargins);
}

// Elsewhere PyTorch emulates bfloat16, many times slower than float32.
bool HasFastBfloat16() {
#if defined(__x86_64__)
  return __builtin_cpu_supports("avx512bf16");
#else
  return false;
#endif
}

}  // namespace

void BindTorch(py::module_& module) {
  using J = const ModuleJob;
  BindModuleBatch(module);
  py::class_<ModuleJob>(module, "ModuleJob")
      .def(py::init(&JobOfTask))
      .def_property_readonly("id", [](J& job) { return job.spec.id(); })
      .def_property_readonly("seed", [](J& job) { return job.spec.seed(); })
      .def_property_readonly("lists_outputs",
                             [](J& job) { return !job.spec.input().outputs().empty(); })
      .def_property_readonly("has_levels", [](J& job) { return job.spec.has_level_sample(); })
      .def_property_readonly("rows_in_flight", [](J& job) { return RowsInFlight(job.spec); })
      .def_property_readonly("weight_unit", [](J& job) { return job.spec.series().weight_unit(); })
      .def_property_readonly("scheduled_rows", ScheduledRows)
      .def_property_readonly("module", PrintModule)
      .def("statistic", Statistic)
      .def("lists", [](J& job, uint32_t table) { return ListsOfTable(job.spec, table); })
      .def("change_to",
           [](J& job, const std::string& module) {
             return ModuleChange(job.spec.module(), ParseModule(module));
           })
      .def("other_sketch", [](J& job, const std::string& module) {
        return OtherSketch(job.spec.module(), ParseModule(module));
      });
  module.def("train_module", TrainModule);
  module.def(
      "job_rows", [](const Task& task) { return task.pace().job_rows; },
      py::call_guard<WithoutGil>());
  module.def("has_fast_bfloat16", HasFastBfloat16);
}

}  // namespace nightjar::python
