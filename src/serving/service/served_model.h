// The model that a service scores with, as its folder changes.
#pragma once

#include <list>
#include <mutex>
#include <thread>

#include "serving/predict/live_model.h"
#include "serving/service/tensor_scorer.h"

namespace nightjar {

// The first is "prediction", and the others are named after their labels.
Names ServedOutputs(const pb::JobSpec& job);

// Thread-safe. Threads of its own load and free versions, and log each change.
class ServedModel {
 public:
  struct Scores {
    uint32_t version = 0;
    std::vector<float> predictions;  // [row][output]
    Names outputs;
  };

  static absl::StatusOr<std::unique_ptr<ServedModel>> Open(
      const std::string& url, ModuleFormulaMaker module_formula = nullptr);

  // These two give NotFound unless `version` is empty or among versions(). Without a version, Find
  // gives the newest, and Predict uses the newest for which the request has all columns.
  absl::StatusOr<std::shared_ptr<const Model>> Find(std::string_view version) const;
  absl::StatusOr<Scores> Predict(const InferRequest& request, std::string_view version);

  Names versions() const;  // The newest is last.
  // The one that the latest request got.
  uint32_t version() const { return live_->version(); }
  // Whether the folder's current version is not in use, or the folder cannot be read.
  bool IsBehind() const { return !live_->status().ok(); }

 private:
  using Scorers = std::list<std::unique_ptr<TensorScorer>>;

  explicit ServedModel(std::unique_ptr<LiveModel> live);

  absl::StatusOr<std::unique_ptr<TensorScorer>> Borrow(std::shared_ptr<const Model> model,
                                                       const Names& names);
  void GiveBack(std::unique_ptr<TensorScorer> scorer);
  void DropScorersOfOtherVersions();
  void Watch(const std::stop_token& stop);

  const std::unique_ptr<LiveModel> live_;
  std::atomic<bool> has_warned_ = false;  // Of a request's columns.
  std::mutex mutex_;
  // A version has as many as it has had requests at once. The latest to be used comes first, since
  // its memory is in cache.
  Scorers idle_;
  std::jthread watcher_;  // Last, so that it stops first.
};

}  // namespace nightjar
