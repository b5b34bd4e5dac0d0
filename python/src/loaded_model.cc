#include "loaded_model.h"

#include "module_formula.h"

namespace nightjar::python {
namespace {

void LogWarning(const std::string& text) {
  const py::object logger = py::module_::import("logging").attr("getLogger")("nightjar");
  logger.attr("warning")("%s", py::bytes(text).attr("decode")("utf-8", "replace"));
}

}  // namespace

LoadedModel::~LoadedModel() {
  // Python may collect a model on that model's own polling thread, which cannot wait for itself.
  if (IsInModuleCode()) {
    std::thread([last = std::move(live)] {}).detach();
    return;
  }
  const WithoutGil gil;  // Its polling thread may be waiting for storage.
  live.reset();
}

void LoadedModel::WarnIfStale() {
  const absl::Status status = live->status();
  if (std::exchange(seen, status) == status || status.ok()) return;
  // Callers with different columns may end and renew a reason with every call.
  if (status == logged && Time::clock::now() < logged_at + 1min) return;
  logged = status;
  logged_at = Time::clock::now();
  LogWarning(std::string(status.message()));
}

void LoadedModel::WarnOfLackedFolders(const NamedValues& values) {
  if (has_warned_of_folders) return;
  const std::string warning = LackedFoldersWarning(values.model().input(), values.places());
  has_warned_of_folders = !warning.empty();
  if (has_warned_of_folders) LogWarning(warning);
}

}  // namespace nightjar::python
