#include "serving/predict/live_model.h"
#include "data/input/encode/lacked_folder.h"

#include <absl/strings/str_cat.h>
#include <pthread.h>
#include <unistd.h>

#include <condition_variable>

#include "base/storage_progress.h"
#include "data/input/encode/labels.h"
#include "io/blob/blob.h"
#include "io/os/processor_time.h"
#include "registry/model_io/manifest.h"
#include "serving/predict/key_filter.h"
#include "serving/predict/storage_call.h"

namespace nightjar {
namespace {

constexpr uint64_t kLeastMappedWeights = 250'000'000;  // A gigabyte of them.
constexpr Duration kLongestRest = 300s;
constexpr Duration kForksPatience = 5s;

// The innermost refresh that this thread is running.
struct OwnRefresh {
  const LiveModel* model = nullptr;
  std::unique_lock<std::mutex>* lock = nullptr;
};
thread_local OwnRefresh own_refresh;

// Values such as 1 and `true` are clicks anyway, so naming only those is like naming none.
std::set<std::string> SpecialPositives(const pb::InputSpec& input) {
  const ClickReader usual({});
  const auto is_usual = [&](const std::string& text) { return usual.Read(text) == 1; };
  std::set<std::string> values;
  if (std::ranges::all_of(input.positive(), is_usual)) return values;
  for (const std::string& text : input.positive()) values.insert(PlainLabel(text));
  return values;
}

// Only csv chooses its label by name.
bool PredictOtherEvents(const pb::InputSpec& a, const pb::InputSpec& b) {
  const bool named = a.format() == pb::InputSpec::CSV && b.format() == pb::InputSpec::CSV &&
                     !a.label().empty() && !b.label().empty();
  if (named && NameIndex(ColumnsOfInput(b), RivalNames(a)).Resolve(a.label()) != b.label()) {
    return true;
  }
  return SpecialPositives(a) != SpecialPositives(b) || !HaveSameOutputs(a, b);
}

absl::Status StaysInUse(uint32_t refused, uint32_t kept, const absl::Status& reason) {
  return {reason.code(), absl::StrCat("cannot take up version ", refused, ", so version ", kept,
                                      " stays in use: ", reason.message())};
}

// Whether a call that `old` can score may lack a column for `next`.
bool NeedsMoreColumns(const pb::InputSpec& next, const pb::InputSpec& old) {
  std::set<std::string> needed;
  for (const pb::ColumnEncoding& encoding : old.encodings()) {
    if (IsNeededToScore(encoding)) needed.insert(encoding.source());
  }
  return !FindPlaces(next, {needed.begin(), needed.end()}).ok();
}

bool IsSetAside(const Model& model, const Manifest& folder) {
  return folder.history && std::ranges::count(folder.history->set_aside, model.version()) > 0;
}

// Whether `old` is worth keeping for calls that lack a column. A version that was rolled back must
// score nothing more.
bool CanStandIn(const Model& old, const Model& next, const Manifest& folder) {
  const bool rolled_back = next.version() <= old.version() || IsSetAside(old, folder);
  return !rolled_back && NeedsMoreColumns(next.job().input(), old.job().input());
}

// Whether `forget` has revised the folder since `model` was loaded.
bool HoldsForgottenValues(const Model& model, const pb::JobSpec& current) {
  return current.series().forgotten_at() > model.job().series().forgotten_at();
}

// A cache may give an old report.json, which would undo a rollback. A restored backup has an old
// one too, but then so has the latest copy of that file: see model_folder.h.
absl::Status CheckReportIsNotStale(const std::string& folder, uint64_t sequence) {
  const std::string url = JoinUrl(JoinUrl(folder, kVersionsFolder), kLatestCopyName);
  const absl::StatusOr<std::string> text = ReadModelFile(url);
  if (IsTransient(text.status())) return text.status();
  const absl::StatusOr<Manifest> copy = ParseManifest(url, text.value_or(""));
  if (!copy.ok() || copy->history.value_or(History()).sequence <= sequence) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrCat("the storage gave a report.json that is older than its copy ", PublicUrl(url),
                   ", so the loaded version stays in use"));
}

absl::StatusOr<MatrixId> FindMatrix(const pb::JobSpec& job, const std::string& name) {
  const auto found = std::ranges::find(job.matrices(), name, &pb::MatrixSpec::name);
  if (found != job.matrices().end()) return found - job.matrices().begin();
  return absl::InvalidArgumentError(absl::StrCat("the model has no matrix '", name, "'"));
}

absl::Status CheckWidth(const pb::MatrixSpec& matrix, uint32_t in_use) {
  if (matrix.width() == in_use) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("the model's matrix '", matrix.name(), "' has width ", matrix.width(),
                   ", and this scorer has read it with width ", in_use));
}

// A built-in model's warm start keeps the places, and may change the names.
bool KnowsMatricesByName(const pb::JobSpec& job) { return job.model() == pb::JobSpec::CUSTOM; }

}  // namespace

// Only the thread that forks lives on in the child, so no other may hold a lock at that moment.
class LiveModel::ForkHandlers {
 public:
  static ForkHandlers& Get() {
    static auto* const instance = new ForkHandlers;  // Models may outlive static destructors.
    return *instance;
  }

  void Add(LiveModel* model) {
    const std::lock_guard lock(mutex_);
    models_.push_back(model);
    model->StartPolling();
  }
  void Remove(LiveModel* model) {
    const std::lock_guard lock(mutex_);
    models_.remove(model);
  }

  void Announce() {
    ++announced_;
    const std::lock_guard lock(mutex_);
    for (LiveModel* model : models_) model->EndRefresh();
  }
  void Withdraw() { --announced_; }
  bool IsAnnounced() const { return announced_ > 0; }

 private:
  ForkHandlers() {
    NJ_CHECK(pthread_atfork([] { Get().Lock(); },
                            [] {
                              LeasedMapping::AfterForkInParent();
                              Get().Unlock();
                            },
                            [] { Get().ResumeInChild(); }) == 0);
  }

  void Lock() {
    mutex_.lock();
    for (LiveModel* model : models_) {
      model->EndRefresh().release();
      model->scorers_mutex_.lock();
      model->mutex_.lock();
    }
    LeasedMapping::BeforeFork();
  }

  void Unlock() {
    for (LiveModel* model : models_) {
      model->mutex_.unlock();
      model->scorers_mutex_.unlock();
      model->refresh_mutex_.unlock();
    }
    mutex_.unlock();
  }

  void ResumeInChild() {
    announced_ = 0;
    StorageCall::NoteForkInChild();
    LeasedMapping::AfterForkInChild(/*may_start_thread=*/StorageCall::CheckIsSafe().ok());
    for (LiveModel* model : models_) {
      // The parent's threads are not here: their uses will never end, and none can be joined.
      for (LiveScorer* scorer : model->scorers_) scorer->uses_ = 0;
      model->is_refreshing_ = model == own_refresh.model;
      if (model->is_refreshing_) continue;  // Its module has forked, and this thread goes on.
      std::ignore = model->poller_.release();
      model->StartPolling();
    }
    Unlock();
  }

  std::mutex mutex_;
  std::list<LiveModel*> models_;
  std::atomic<int> announced_ = 0;
};

absl::StatusOr<std::unique_ptr<LiveModel>> LiveModel::Open(const std::string& url,
                                                           double poll_seconds, Columns columns,
                                                           ModuleFormulaMaker module_formula) {
  constexpr double kLongestPoll = 1e9;
  if (!(poll_seconds >= 0 && poll_seconds <= kLongestPoll)) {
    return absl::InvalidArgumentError("the seconds between polls must be from 0 to a billion");
  }
  ForkHandlers& forks = ForkHandlers::Get();  // They must also see a fork during the first load.
  NJ_RETURN_IF_ERROR(StorageCall::CheckIsSafe());
  const StorageCall call;
  NJ_ASSIGN_OR_RETURN(std::shared_ptr<const Model> first,
                      Model::Load(url, LoadOptions{.least_mapped_weights = kLeastMappedWeights,
                                                   .module_formula = module_formula}));
  // The process may change its folder later.
  std::unique_ptr<LiveModel> model(new LiveModel(AbsoluteUrl(url), poll_seconds, columns,
                                                 std::move(module_formula), std::move(first)));
  forks.Add(model.get());
  return model;
}

LiveModel::~LiveModel() {
  closing_.request_stop();
  ForkHandlers::Get().Remove(this);
}

void LiveModel::AnnounceFork() { ForkHandlers::Get().Announce(); }
void LiveModel::EndFork() { ForkHandlers::Get().Withdraw(); }

LiveModel::ForksMayPass::ForksMayPass() {
  if (own_refresh.lock == nullptr || !own_refresh.lock->owns_lock()) return;
  released_ = own_refresh.lock;
  released_->unlock();
}

LiveModel::ForksMayPass::~ForksMayPass() {
  if (released_ != nullptr) released_->lock();
}

void LiveModel::StartPolling() {
  if (poll_seconds_ == 0) return;
  status_ = StorageCall::CheckIsSafe();  // No other thread uses this model yet.
  if (!status_.ok()) return;
  poller_ = std::make_unique<std::jthread>([this](const std::stop_token& stop) { Poll(stop); });
}

void LiveModel::Poll(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  const std::chrono::duration<double> pause(poll_seconds_);
  while (!stopped.wait_for(lock, stop, pause, [&] { return stop.stop_requested(); })) {
    if (lowers_priority_.exchange(false)) std::ignore = nice(10);  // On Linux, only this thread.
    Refresh(/*polling=*/true).IgnoreError();                       // status() keeps it.
  }
}

absl::StatusOr<bool> LiveModel::Refresh(bool polling) {
  std::unique_lock refreshing(refresh_mutex_);
  while (is_refreshing_ || ForkHandlers::Get().IsAnnounced()) {
    refreshing.unlock();
    std::this_thread::sleep_for(1ms);  // A condition variable would not survive the fork.
    refreshing.lock();
  }
  is_refreshing_ = true;
  const absl::Cleanup end = [this, outer = std::exchange(own_refresh, {this, &refreshing})] {
    own_refresh = outer;
    is_refreshing_ = false;
  };
  absl::StatusOr<bool> moved = false;
  try {
    moved = TakeUpCurrentVersion(polling);
  } catch (const std::bad_alloc&) {
    moved = absl::ResourceExhaustedError("there is no memory for a second version of the model");
  }
  const std::lock_guard lock(mutex_);
  status_ = moved.status();
  return moved;
}

template <typename Read>
std::invoke_result_t<Read> LiveModel::ReadUnlessForkWaits(bool is_long, Read read) {
  std::stop_source stop;
  {
    const std::lock_guard lock(mutex_);
    read_ = stop;
    read_moved_ = Time::clock::now();
  }
  const std::stop_callback on_close(closing_.get_token(), [&] { stop.request_stop(); });
  const StoppableStorage stoppable(stop.get_token(), is_long ? &read_moved_ : nullptr);
  auto result = read();
  if (result.ok() || !stop.stop_requested()) return result;
  return absl::UnavailableError("the model's storage did not answer in time for a fork");
}

absl::StatusOr<bool> LiveModel::TakeUpCurrentVersion(bool polling) {
  NJ_RETURN_IF_ERROR(StorageCall::CheckIsSafe());
  const auto look = [&]() -> absl::StatusOr<Manifest> {
    NJ_ASSIGN_OR_RETURN(Manifest found, ReadManifest(url_));
    if (!found.history) return found;
    if (found.history->sequence < sequence_) {
      NJ_RETURN_IF_ERROR(CheckReportIsNotStale(url_, found.history->sequence));
    }
    sequence_ = found.history->sequence;
    return found;
  };
  NJ_ASSIGN_OR_RETURN(const Manifest manifest, ReadUnlessForkWaits(/*is_long=*/false, look));
  const std::shared_ptr<const Model> old = current_;  // Only a refresh changes it.
  const bool is_same = RevisionOf(manifest.job()) == RevisionOf(old->job());
  // A version that has lost a mapped file is loaded again.
  if (is_same && old->Read([] {}).ok()) return false;
  if (manifest.job().id() != old->job().id() && FolderOf(url_) != url_) {
    return absl::FailedPreconditionError(
        "the pinned version's file now holds another model, so the one that was loaded stays in "
        "use");
  }
  const absl::Status status = [&]() -> absl::Status {
    NJ_RETURN_IF_ERROR(CheckCanServe(manifest.job()));
    std::unique_lock lock(mutex_);
    // Calls keep their versions through the load, which may also fail.
    const bool is_spare =
        spare_ != nullptr && RevisionOf(spare_->job()) == RevisionOf(manifest.job());
    std::shared_ptr<const Model> model;
    if (is_spare) {
      model = spare_;
    } else if (!IsSpareNeeded()) {
      model.swap(spare_);
    }
    lock.unlock();
    if (!is_spare) {
      model.reset();  // To make room.
      NJ_ASSIGN_OR_RETURN(model, Load(RevisionOf(manifest.job()), polling));
      // Loading reads report.json again, and may get a stale one.
      if (IsSetAside(*model, manifest)) return absl::UnavailableError("report.json has changed");
    }
    return MoveTo(model, manifest);
  }();
  if (status.ok()) return true;
  // A scorer that stays on its version must lose forgotten values all the same.
  if (auto revision = LoadRevisionOf(*old, manifest.job())) {
    MoveTo(std::move(revision), manifest).IgnoreError();
  }
  return StaysInUse(manifest.number, version(), status);
}

// A small read that takes too long is given up, and a long one that stands still, so that hung
// storage holds up no fork.
std::unique_lock<std::mutex> LiveModel::EndRefresh() {
  while (!refresh_mutex_.try_lock()) {
    std::this_thread::sleep_for(1ms);
    const std::lock_guard lock(mutex_);
    if (Time::clock::now() > read_moved_.load() + kForksPatience) read_.request_stop();
  }
  return {refresh_mutex_, std::adopt_lock};
}

absl::StatusOr<std::shared_ptr<const Model>> LiveModel::Load(const std::string& job, bool polling) {
  if (polling && job == damage_.job && Time::clock::now() < damage_.read_again_at)
    return damage_.status;
  const Duration computed = ProcessorTime(CLOCK_THREAD_CPUTIME_ID);
  // The folder may have moved on.
  const auto all_rows =
      [&](const pb::ModelIndex& index) -> absl::StatusOr<std::unique_ptr<KeyFilter>> {
    NJ_RETURN_IF_ERROR(CheckCanServe(index.job()));
    return nullptr;
  };
  auto model = ReadUnlessForkWaits(
      /*is_long=*/true, [&] { return Model::Load(url_, all_rows, OptionsOfReload(*current_)); });
  // A damaged version must not keep a core busy. Storage that is coming back may give any error, so
  // only the same kind twice counts as damage, and waiting for storage earns no rest.
  if (!model.ok() && !IsTransient(model.status())) {
    const Duration cost = ProcessorTime(CLOCK_THREAD_CPUTIME_ID) - computed;
    const bool is_damage = damage_.job == job && damage_.status.code() == model.status().code();
    const Duration rest = is_damage ? std::min<Duration>(10 * cost, kLongestRest) : 0s;
    damage_ = {job, model.status(), Time::clock::now() + rest};
  }
  return model;
}

std::shared_ptr<const Model> LiveModel::LoadRevisionOf(const Model& model,
                                                       const pb::JobSpec& current) {
  if (!HoldsForgottenValues(model, current) || model.job().id() == current.id()) return nullptr;
  const auto same_job =
      [&](const pb::ModelIndex& index) -> absl::StatusOr<std::unique_ptr<KeyFilter>> {
    if (index.job().id() == model.job().id() && HoldsForgottenValues(model, index.job())) {
      return nullptr;
    }
    return absl::NotFoundError("the folder keeps no revision of it");
  };
  auto revision = ReadUnlessForkWaits(/*is_long=*/true, [&] {
    return Model::Load(VersionUrl(url_, model.version()), same_job, OptionsOfReload(model));
  });
  return revision.ok() ? *std::move(revision) : nullptr;
}

// One thread leaves the other cores to the caller's requests.
LoadOptions LiveModel::OptionsOfReload(const Model& earlier) const {
  return {.threads = 1,
          .earlier = &earlier,
          .least_mapped_weights = kLeastMappedWeights,
          .module_formula = module_formula_};
}

// Before the weights are read, which may take minutes.
absl::Status LiveModel::CheckCanServe(const pb::JobSpec& job) const {
  const std::shared_ptr<const Model> old = current();
  const auto kind = [](const pb::JobSpec& of) {
    return std::tuple(CheckPredicts(of).ok(), ScoreTypeOf(of), of.has_module(),
                      Names(of.module().labels().begin(), of.module().labels().end()),
                      of.input().format() == pb::InputSpec::LIBSVM);
  };
  if (kind(job) != kind(old->job())) {
    return absl::FailedPreconditionError("it takes or predicts another kind of value");
  }
  if (PredictOtherEvents(job.input(), old->job().input())) {
    return absl::FailedPreconditionError("it was trained with another --label or --positive");
  }
  const std::lock_guard lock(scorers_mutex_);
  for (const LiveScorer* scorer : scorers_) {
    NJ_RETURN_IF_ERROR(FindPlaces(job.input(), scorer->names_).status());
  }
  const std::lock_guard reading(mutex_);
  for (const auto& [name, width] : widths_in_use_) {
    NJ_ASSIGN_OR_RETURN(const MatrixId place, FindMatrix(job, name));
    NJ_RETURN_IF_ERROR(CheckWidth(job.matrices(static_cast<int>(place)), width));
  }
  return latest_names_ ? FindPlaces(job.input(), *latest_names_).status() : absl::OkStatus();
}

// Null if there is none to keep. One that holds forgotten values stays only as its revision.
std::shared_ptr<const Model> LiveModel::ChooseSpare(const Model& next, const Manifest& folder) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<const Model> spare;
  if (IsSpareNeeded() && CanStandIn(*spare_, next, folder)) {
    spare = spare_;
  } else if (columns_ == Columns::kOfEachCall && CanStandIn(*current_, next, folder)) {
    spare = current_;
  }
  lock.unlock();
  if (spare == nullptr || !HoldsForgottenValues(*spare, next.job())) return spare;
  return LoadRevisionOf(*spare, next.job());
}

absl::Status LiveModel::MoveTo(std::shared_ptr<const Model> model, const Manifest& folder) {
  // Once they are swapped into `model` and `spare`, the old versions are freed after the locks are.
  std::shared_ptr<const Model> spare = ChooseSpare(*model, folder);
  const std::lock_guard lock(scorers_mutex_);
  std::vector<std::unique_ptr<ValueScorer>> replacements;
  for (const LiveScorer* scorer : scorers_) {
    NJ_ASSIGN_OR_RETURN(replacements.emplace_back(), ValueScorer::Create(*model, scorer->names_));
  }
  for (size_t i = 0; LiveScorer * scorer : scorers_) scorer->Replace(std::move(replacements[i++]));
  const std::lock_guard swapping(mutex_);
  current_.swap(model);
  spare_.swap(spare);
  NumberMatrices();
  calls_ = {};
  return absl::OkStatus();
}

void LiveModel::NumberMatrices() {
  if (!KnowsMatricesByName(current_->job())) matrix_names_.clear();
  const std::set<std::string> numbered(matrix_names_.begin(), matrix_names_.end());
  for (const pb::MatrixSpec& matrix : current_->job().matrices()) {
    if (!numbered.contains(matrix.name())) matrix_names_.push_back(matrix.name());
  }
}

Names LiveModel::matrix_names() const {
  const std::lock_guard lock(mutex_);
  return matrix_names_;
}

absl::StatusOr<MatrixId> LiveModel::PlaceOf(const Model& version, const std::string& name) {
  NJ_ASSIGN_OR_RETURN(const MatrixId place, FindMatrix(version.job(), name));
  if (!KnowsMatricesByName(version.job())) return place;
  const pb::MatrixSpec& matrix = version.job().matrices(static_cast<int>(place));
  const std::lock_guard lock(mutex_);
  // A first lookup may come after the next version was checked, or be `as_of` an older one.
  const uint32_t in_use = widths_in_use_.try_emplace(name, matrix.width()).first->second;
  NJ_RETURN_IF_ERROR(CheckWidth(matrix, in_use));
  return place;
}

absl::StatusOr<MatrixId> LiveModel::PlaceOf(const Model& version, MatrixId number) {
  const bool by_name = KnowsMatricesByName(version.job());
  std::unique_lock lock(mutex_);
  if (number >= (by_name ? matrix_names_.size() : version.matrices().size())) {
    return absl::InvalidArgumentError(absl::StrCat("the model has no matrix ", number));
  }
  if (!by_name) return number;
  const std::string name = matrix_names_[number];
  lock.unlock();
  return PlaceOf(version, name);
}

// Files leave no names to check a new version by, so only a call can show that they suit it.
bool LiveModel::IsSpareNeeded() const {
  return spare_ != nullptr && (calls_.of_spare || (scores_files_ && !calls_.of_current));
}

std::shared_ptr<const Model> LiveModel::VersionFor(const Names& names) {
  const std::lock_guard lock(mutex_);
  if (latest_names_ == names && spare_ == nullptr) return current_;
  const absl::Status fits = FindPlaces(current_->job().input(), names).status();
  if (!fits.ok() && (spare_ == nullptr || !FindPlaces(spare_->job().input(), names).ok())) {
    return current_;
  }
  // While other calls get the current version, one that the spare serves holds up no later one.
  if (fits.ok() || !calls_.of_current) latest_names_ = names;
  NoteCall(fits);
  calls_.values_went_back = !fits.ok();
  return fits.ok() ? current_ : spare_;
}

absl::Status LiveModel::ScoreFiles(absl::FunctionRef<absl::Status(const Model&)> score) {
  NJ_RETURN_IF_ERROR(StorageCall::CheckIsSafe());
  const StorageCall call;
  std::unique_lock lock(mutex_);
  scores_files_ = true;
  // Files get the same scores as the latest values did, if they can.
  const bool spare_first = calls_.values_went_back;
  const std::shared_ptr<const Model> first = spare_first ? spare_ : current_;
  // Not shared, or a long call would keep it in memory.
  const std::weak_ptr<const Model> other = spare_first ? current_ : spare_;
  lock.unlock();
  const absl::Status status = score(*first);
  const std::shared_ptr<const Model> used = absl::IsInvalidArgument(status) ? other.lock() : first;
  if (!status.ok() && (used == nullptr || used == first || !score(*used).ok())) return status;
  const std::lock_guard noting(mutex_);
  if (used == current_) NoteCall(absl::OkStatus());
  if (used == spare_ && !status.ok() && first == current_) NoteCall(status);
  return absl::OkStatus();
}

// `fits` says why the call got the spare, if it did.
void LiveModel::NoteCall(const absl::Status& fits) {
  (fits.ok() ? calls_.of_current : calls_.of_spare) = true;
  calls_.went_back = fits.ok() ? fits : StaysInUse(current_->version(), spare_->version(), fits);
  if (fits.ok()) calls_.values_went_back = false;
}

absl::Status LiveModel::status() const {
  const std::lock_guard lock(mutex_);
  return status_.ok() ? calls_.went_back : status_;
}

std::shared_ptr<const Model> LiveModel::current() const {
  const std::lock_guard lock(mutex_);
  return calls_.went_back.ok() ? current_ : spare_;
}

std::vector<std::shared_ptr<const Model>> LiveModel::versions() const {
  const std::lock_guard lock(mutex_);
  if (spare_ == nullptr) return {current_};
  return {spare_, current_};
}

// Without sharing the model, or this thread might be the one to free it.
uint32_t LiveModel::version() const {
  const std::lock_guard lock(mutex_);
  return (calls_.went_back.ok() ? current_ : spare_)->version();
}

absl::StatusOr<std::unique_ptr<LiveScorer>> LiveScorer::Create(LiveModel& model, Names names) {
  const std::lock_guard lock(model.scorers_mutex_);
  NJ_ASSIGN_OR_RETURN(auto scorer, ValueScorer::Create(*model.current(), names));
  return std::unique_ptr<LiveScorer>(new LiveScorer(model, std::move(names), std::move(scorer)));
}

LiveScorer::LiveScorer(LiveModel& model, Names names, std::unique_ptr<ValueScorer> scorer)
    : model_(model),
      names_(std::move(names)),
      owned_(std::move(scorer)),
      place_(model.scorers_.insert(model.scorers_.end(), this)),
      scorer_(owned_.get()) {}

LiveScorer::~LiveScorer() {
  const std::lock_guard lock(model_.scorers_mutex_);
  model_.scorers_.erase(place_);
  owned_.reset();
}

// Any use that starts later sees the new scorer, so only one that is under way can hold the old.
void LiveScorer::Replace(std::unique_ptr<ValueScorer> scorer) {
  scorer_ = scorer.get();
  for (const uint64_t uses = uses_; uses % 2 == 1 && uses_ == uses;) {
    std::this_thread::sleep_for(std::chrono::microseconds(50));
  }
  owned_ = std::move(scorer);
}

}  // namespace nightjar
