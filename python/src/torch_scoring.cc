// What nightjar.torch needs to score a published module.
#include <pybind11/stl/filesystem.h>

#include <numeric>

#include "io/os/logins.h"
#include "job/module.h"
#include "learn/client/throwing.h"
#include "loaded_model.h"
#include "module_formula.h"
#include "registry/model_io/manifest.h"
#include "scored_files.h"
#include "serving/service/scoring_service.h"

namespace nightjar::python {
namespace {

using Path = std::filesystem::path;

Array<float> TensorOf(PublishedModule published, int index) {
  const pb::ModuleSpec& module = published.model->job().module();
  if (index < 0 || index >= module.tensors_size()) throw py::index_error();
  const ServedMatrix& matrix = published.model->matrix(MatrixOfTensor(module, index));
  std::vector<Key> keys(matrix.rows());
  std::iota(keys.begin(), keys.end(), Key{0});
  Array<float> values = NewArray<float>({keys.size() * matrix.width()});
  matrix.Copy(keys, {values.mutable_data(), keys.size() * matrix.width()});
  return values;
}

void CheckIsModule(const Model& model, const Path& path) {
  if (model.job().has_module()) return;
  throw Error(PublicUrl(path) +
              " was not trained as a PyTorch module: use nightjar.load, or `nightjar serve`");
}

std::unique_ptr<LoadedModel> LoadModule(const Path& path, double poll_seconds, py::function make) {
  ModuleFormulaMaker maker = MakerOfFormulas(std::move(make));
  const WithoutGil gil;
  std::unique_ptr<LiveModel> live = ValueOrThrow(LiveModel::Open(
      TakeLogin(path.string()), poll_seconds, LiveModel::Columns::kOfEachCall, std::move(maker)));
  CheckIsModule(*live->current(), path);
  return std::make_unique<LoadedModel>(std::move(live));
}

// Gives `show` the sound rows. Returns, for each damaged record, how many sound ones come before
// it.
std::vector<size_t> ScanFiles(const Model& model, const ScoredFiles& files,
                              absl::FunctionRef<void(const Rows&)> show) {
  OrderedScan scan(Labels::kIgnored);
  ThrowIfError(scan.PlanFor(model, files));
  std::vector<size_t> damaged;
  size_t sound = 0;
  // A module's scan has one thread, so its batches come in order.
  const auto work = [&](const ScannedRows& scanned) {
    for (const DamagedRecord& record : scanned.damaged)
      damaged.push_back(sound + record.before_row);
    sound += scanned.rows.size();
    show(scanned.rows);
    return OrderedScan::InOrder(absl::OkStatus);
  };
  ThrowIfError(scan.Run([&](size_t split) { return scan.Read(split, work); }));
  return damaged;
}

// For a model that does not poll. `visit` gets its weights, and batches that have their embeddings.
// Returns what ScanFiles does.
std::vector<size_t> ScanModule(LoadedModel& loaded, const py::object& data,
                               const py::function& visit, const FileColumns& columns,
                               const FileHeader& header, const std::optional<std::string>& quote) {
  const std::shared_ptr<const Model> model = loaded.live->current();
  ModuleBatch batch(model->job(), [&](ModuleBatch& own, bool /*learns*/) {
    const py::gil_scoped_acquire gil;
    visit(PublishedModule{model.get()}, &own);
  });
  const auto show = [&](const Rows& rows) {
    HoldWithEmbeddings(*model, rows, batch);
    batch.Score();
  };
  if (NamedValues::Takes(data)) {
    if (columns || header || quote) throw py::type_error(kOnlyForFiles);
    const NamedValues values(*loaded.live, data);
    const WithoutGil gil;
    show(ValueOrThrow(EncodeValuesFor(*model, values.names(), values, values.rows())));
    return {};
  }
  const std::optional<ScoredFiles> files = FilesOf(data, columns, header, quote);
  if (!files) throw py::type_error("give paths, a dict of columns, a data frame or an Arrow table");
  const WithoutGil gil;
  return ScanFiles(*model, *files, show);
}

// Answers requests until `wait` returns or raises, and then those that have begun.
void ServeModule(const Path& path, const std::string& listen, const std::string& name,
                 py::function make, const py::function& wait) {
  // One thread reads and encodes a request while the other is in `forward`.
  constexpr uint32_t kThreads = 2;
  const ServeOptions options{TakeLogin(path.string()), name, listen, kThreads,
                             MakerOfFormulas(std::move(make))};
  const WithoutGil released;
  const std::unique_ptr<ScoringService> service = ValueOrThrow(ScoringService::Load(options));
  CheckIsModule(*ValueOrThrow(service->model().Find("")), path);
  ThrowIfError(service->Listen());
  const py::gil_scoped_acquire gil;
  wait();
}

}  // namespace

void BindTorchScoring(py::module_& module) {
  GuardModuleCodeAtExit();
  py::class_<PublishedModule>(module, "PublishedModule")
      .def_property_readonly("job", [](PublishedModule own) { return ModuleJob{own.model->job()}; })
      .def_property_readonly("version", [](PublishedModule own) { return own.model->version(); })
      .def("tensor", TensorOf);
  module.def("load_module", LoadModule);
  module.def("code_of", [](const LoadedModel& loaded) { return CodeOf(*loaded.live->current()); });
  module.def("scan_module", ScanModule);
  module.def("serve_module", ServeModule);
}

}  // namespace nightjar::python
