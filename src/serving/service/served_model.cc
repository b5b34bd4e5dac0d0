#include "serving/service/served_model.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

namespace nightjar {
namespace {

constexpr std::chrono::duration<double> kFolderPoll = 1s;

void LogIfUnshared(const Model& model) {
  if (const absl::Status sharing = model.sharing(); !sharing.ok()) {
    spdlog::info("version {} was read into memory, and not mapped: {}", model.version(),
                 std::string(sharing.message()));
  }
}

}  // namespace

Names ServedOutputs(const pb::JobSpec& job) {
  Names names = ScoredLabels(job);
  names[0] = NamesOfOutputs(job.input())[0];
  return names;
}

absl::StatusOr<std::unique_ptr<ServedModel>> ServedModel::Open(const std::string& url,
                                                               ModuleFormulaMaker module_formula) {
  NJ_ASSIGN_OR_RETURN(std::unique_ptr<LiveModel> live,
                      LiveModel::Open(url, kFolderPoll.count(), LiveModel::Columns::kOfEachCall,
                                      std::move(module_formula)));
  NJ_RETURN_IF_ERROR(live->current()->CheckScores());
  LogIfUnshared(*live->current());
  // A module is made under Python's lock, for which requests would then wait the longer.
  if (!live->current()->job().has_module()) live->PollAtLowPriority();
  return std::unique_ptr<ServedModel>(new ServedModel(std::move(live)));
}

ServedModel::ServedModel(std::unique_ptr<LiveModel> live)
    : live_(std::move(live)), watcher_([this](const std::stop_token& stop) { Watch(stop); }) {}

absl::StatusOr<std::shared_ptr<const Model>> ServedModel::Find(std::string_view version) const {
  const auto models = live_->versions();
  if (version.empty()) return models.back();
  for (const std::shared_ptr<const Model>& model : models) {
    if (version == std::to_string(model->version())) return model;
  }
  return absl::NotFoundError(fmt::format("version {} is not being served; {} is", Excerpt(version),
                                         models.back()->version()));
}

Names ServedModel::versions() const {
  Names numbers;
  for (const auto& model : live_->versions()) numbers.push_back(std::to_string(model->version()));
  return numbers;
}

absl::StatusOr<ServedModel::Scores> ServedModel::Predict(const InferRequest& request,
                                                         std::string_view version) {
  NJ_ASSIGN_OR_RETURN(std::shared_ptr<const Model> model,
                      version.empty() ? live_->VersionFor(request.names) : Find(version));
  const uint32_t used = model->version();
  Names outputs = ServedOutputs(model->job());
  NJ_ASSIGN_OR_RETURN(std::unique_ptr<TensorScorer> scorer,
                      Borrow(std::move(model), request.names));
  // A caller that names its version also needs the next one to suit its columns.
  if (!version.empty()) live_->VersionFor(request.names);
  if (!scorer->warning().empty() && !has_warned_.exchange(true)) {
    spdlog::warn("{}", scorer->warning());
  }
  absl::StatusOr<std::vector<float>> predictions = scorer->Predict(request);
  GiveBack(std::move(scorer));
  NJ_RETURN_IF_ERROR(predictions.status());
  return Scores{used, *std::move(predictions), std::move(outputs)};
}

absl::StatusOr<std::unique_ptr<TensorScorer>> ServedModel::Borrow(
    std::shared_ptr<const Model> model, const Names& names) {
  std::unique_lock lock(mutex_);
  const auto is_of_model = [&](const auto& scorer) { return &scorer->model() == model.get(); };
  auto found = std::ranges::find_if(
      idle_, [&](const auto& scorer) { return is_of_model(scorer) && scorer->names() == names; });
  if (found == idle_.end()) found = std::ranges::find_if(idle_, is_of_model);
  if (found == idle_.end()) {
    lock.unlock();
    return TensorScorer::Create(std::move(model), names);
  }
  std::unique_ptr<TensorScorer> scorer = std::move(*found);
  idle_.erase(found);
  lock.unlock();
  if (scorer->names() != names) NJ_RETURN_IF_ERROR(scorer->TakeInputs(names));
  return scorer;
}

void ServedModel::GiveBack(std::unique_ptr<TensorScorer> scorer) {
  const std::lock_guard lock(mutex_);
  idle_.push_front(std::move(scorer));
}

// Scorers keep their version in memory, so it is freed here, and not by its last request.
void ServedModel::DropScorersOfOtherVersions() {
  const auto kept = live_->versions();
  Scorers dropped;  // Freed after the lock is.
  const std::lock_guard lock(mutex_);
  for (std::unique_ptr<TensorScorer>& scorer : idle_) {
    const auto is_own = [&](const auto& model) { return model.get() == &scorer->model(); };
    if (std::ranges::none_of(kept, is_own)) dropped.push_back(std::move(scorer));
  }
  idle_.remove(nullptr);
}

void ServedModel::Watch(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  uint32_t logged_version = version();
  absl::Status logged;
  while (!stopped.wait_for(lock, stop, kFolderPoll, [&] { return stop.stop_requested(); })) {
    DropScorersOfOtherVersions();
    const absl::Status status = live_->status();
    const uint32_t in_use = version();
    if (status == logged && in_use == logged_version) continue;
    if (status.ok()) {
      spdlog::info("serving version {}", in_use);
      LogIfUnshared(*live_->current());
    } else {
      spdlog::warn("{}", std::string(status.message()));
    }
    logged = status;
    logged_version = in_use;
  }
}

}  // namespace nightjar
