// A folder's current model, which follows new versions and rollbacks while it is being scored.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <list>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/time.h"
#include "serving/predict/value_scorer.h"

namespace nightjar {

class LiveScorer;
struct Manifest;

// Thread-safe. All the work of a change of version, from reading the new weights to freeing the old
// ones, falls to the thread that refreshes.
//
// A forked child gets a working copy, which polls for itself. `fork` waits for a load to end,
// or to stand still for 5 s.
class LiveModel {
 public:
  // Whether callers name their columns once, to a LiveScorer, or for each call, to VersionFor.
  enum class Columns { kOfScorers, kOfEachCall };

  // Unless `poll_seconds` is 0, a thread of its own refreshes that often.
  static absl::StatusOr<std::unique_ptr<LiveModel>> Open(
      const std::string& url, double poll_seconds, Columns columns = Columns::kOfScorers,
      ModuleFormulaMaker module_formula = nullptr);
  ~LiveModel();

  // From now on, the polling thread gives way to the process's others. It still gets a tenth of a
  // busy core, so that a rollback arrives under overload too.
  void PollAtLowPriority() { lowers_priority_ = true; }

  // Whether it moved to another version. After an error, it and all its scorers keep the old one.
  absl::StatusOr<bool> Refresh() { return Refresh(/*polling=*/false); }
  // That of the latest Refresh, or else why the latest call got an older version.
  absl::Status status() const;
  // The version in use, which is the older one if the latest call got that.
  std::shared_ptr<const Model> current() const;
  uint32_t version() const;
  // The one or two versions that calls can get, whichever the latest got. The newest is last.
  std::vector<std::shared_ptr<const Model>> versions() const;

  // The version for a call that gives these columns. No later one that needs others is taken up
  // until a call gives those. If one has been already, this call gets an older one.
  std::shared_ptr<const Model> VersionFor(const Names& names);
  // For files, whose columns show only when they are read. If `score` finds them invalid for one of
  // the versions in memory, it is called again with the other. An error is that of its first call.
  absl::Status ScoreFiles(absl::FunctionRef<absl::Status(const Model&)> score);

  // The matrices, by the numbers that callers use. A custom model's keep the numbers that they had
  // when it was opened, whatever the order of a later job file, and new ones follow.
  Names matrix_names() const;
  // The place of a matrix in `version`. No later custom model is taken up that lacks it, or gives
  // it another width, since the caller's formula was written for this one.
  absl::StatusOr<MatrixId> PlaceOf(const Model& version, const std::string& name);
  absl::StatusOr<MatrixId> PlaceOf(const Model& version, MatrixId number);

  // For a caller that will hold a lock of its own while it forks, such as Python's GIL. The first
  // waits until forks may pass every model's refresh. None starts until the parent calls the
  // second.
  static void AnnounceFork();
  static void EndFork();

  // Around a module's own code, which may fork, or wait for a lock that a forking thread holds. If
  // this thread is refreshing a model, forks do not wait for it meanwhile, and a child does without
  // that refresh.
  class ForksMayPass {
   public:
    ForksMayPass();
    ForksMayPass(const ForksMayPass&) = delete;
    ForksMayPass& operator=(const ForksMayPass&) = delete;
    ~ForksMayPass();

   private:
    std::unique_lock<std::mutex>* released_ = nullptr;
  };

 private:
  friend class LiveScorer;

  class ForkHandlers;

  LiveModel(std::string url, double poll_seconds, Columns columns,
            ModuleFormulaMaker module_formula, std::shared_ptr<const Model> model)
      : url_(std::move(url)),
        poll_seconds_(poll_seconds),
        columns_(columns),
        module_formula_(std::move(module_formula)),
        current_(std::move(model)) {
    NumberMatrices();
  }

  // The latest load that failed. If it fails again, polls leave its version alone for a while.
  struct Damage {
    std::string job;
    absl::Status status;
    Time read_again_at;
  };

  // What calls have got since the current version was taken up.
  struct Calls {
    bool of_current = false;
    bool of_spare = false;
    absl::Status went_back;         // Why the latest got the spare, if it did.
    bool values_went_back = false;  // Whether it did so because of a call to VersionFor.
  };

  absl::StatusOr<bool> Refresh(bool polling);
  absl::StatusOr<bool> TakeUpCurrentVersion(bool polling);
  absl::StatusOr<std::shared_ptr<const Model>> Load(const std::string& job, bool polling);
  // Null unless `model` holds values that the folder has forgotten, and its revision loads.
  std::shared_ptr<const Model> LoadRevisionOf(const Model& model, const pb::JobSpec& current);
  LoadOptions OptionsOfReload(const Model& earlier) const;
  template <typename Read>
  std::invoke_result_t<Read> ReadUnlessForkWaits(bool is_long, Read read);
  std::unique_lock<std::mutex> EndRefresh();
  absl::Status CheckCanServe(const pb::JobSpec& job) const;
  std::shared_ptr<const Model> ChooseSpare(const Model& next, const Manifest& folder);
  absl::Status MoveTo(std::shared_ptr<const Model> model, const Manifest& folder);
  bool IsSpareNeeded() const;  // These three under `mutex_`.
  void NumberMatrices();
  void NoteCall(const absl::Status& fits);
  void StartPolling();
  void Poll(const std::stop_token& stop);

  const std::string url_;
  const double poll_seconds_;
  const Columns columns_;
  const ModuleFormulaMaker module_formula_;
  std::stop_source closing_;
  std::atomic<bool> lowers_priority_ = false;  // Until the polling thread has done so.
  std::mutex refresh_mutex_;                   // Locked in this order.
  mutable std::mutex scorers_mutex_;
  mutable std::mutex mutex_;
  Damage damage_;               // These three under `refresh_mutex_`.
  bool is_refreshing_ = false;  // It stays true while ForksMayPass has released that mutex.
  uint64_t sequence_ = 0;       // Of the latest report.json: see History.
  std::list<LiveScorer*> scorers_;
  std::shared_ptr<const Model> current_;  // These under `mutex_`.
  // With kOfEachCall: an older version, if the current one needs more columns.
  std::shared_ptr<const Model> spare_;
  Calls calls_;
  Names matrix_names_;
  std::map<std::string, uint32_t> widths_in_use_;  // Of the matrices that callers have read.
  bool scores_files_ = false;
  std::stop_source read_;              // Of the latest read from the folder.
  std::atomic<Time> read_moved_;       // When it began or, if it is a long one, last got bytes.
  std::optional<Names> latest_names_;  // Those that a new version must be content with.
  absl::Status status_;
  std::unique_ptr<std::jthread> poller_;  // Last, so that it stops first.
};

// A ValueScorer that moves with its model. For one thread at a time, which never waits for a lock.
class LiveScorer {
 public:
  // `model` must outlive the scorer.
  static absl::StatusOr<std::unique_ptr<LiveScorer>> Create(LiveModel& model, Names names);
  ~LiveScorer();

  // Returns `use(ValueScorer&)`.
  auto Use(auto use) {
    ++uses_;
    const absl::Cleanup done = [this] { ++uses_; };
    return use(*scorer_.load());
  }

  size_t names() const { return names_.size(); }

 private:
  friend class LiveModel;

  LiveScorer(LiveModel& model, Names names, std::unique_ptr<ValueScorer> scorer);

  void Replace(std::unique_ptr<ValueScorer> scorer);

  LiveModel& model_;
  const Names names_;
  std::unique_ptr<ValueScorer> owned_;
  std::list<LiveScorer*>::iterator place_;
  alignas(64) std::atomic<ValueScorer*> scorer_;
  std::atomic<uint64_t> uses_ = 0;  // Odd during a use.
};

}  // namespace nightjar
