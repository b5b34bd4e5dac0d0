#include "submit/submit.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <xxhash.h>

#include "gate/gate.h"
#include "input/archive_index.h"
#include "input/summary.h"
#include "master/master.h"
#include "model_io/export.h"
#include "model_io/manifest.h"
#include "model_io/versions.h"
#include "model_io/warm_start.h"
#include "os/logins.h"
#include "os/machine.h"
#include "submit/input_options.h"
#include "submit/learning_settings.h"
#include "submit/offer.h"
#include "submit/trained_once.h"

namespace nightjar {
namespace {

constexpr uint32_t kDefaultReportIntervalMs = 1000;
constexpr uint64_t kDefaultSnapshotLogBytes = uint64_t{256} << 20;

struct Input {
  InputSurvey train;
  InputSurvey eval;
  uint64_t digest = 0;
  uint64_t digest_with_logins = 0;  // What a record of version 1 holds.
};

absl::StatusOr<Input> Survey(const JobOptions& options) {
  Input input;
  input.train.spec = options.input;
  if (options.data.empty()) return input;
  NJ_RETURN_IF_ERROR(SurveyJobInput(options, input.train, input.eval));
  for (const InputSurvey* survey : {&input.train, &input.eval}) {
    for (const BlobInfo& file : survey->files) {
      const auto add = [&](const std::string& url, uint64_t& digest) {
        const std::string line = absl::StrCat(url, " ", file.size, " ", file.version);
        digest = XXH3_64bits_withSeed(line.data(), line.size(), digest);
      };
      add(file.url, input.digest);
      add(WithLogin(file.url), input.digest_with_logins);
    }
  }
  return input;
}

// A slip of the hand must not scatter a model's files among the user's own.
absl::Status CheckOutHoldsOnlyAModel(const std::string& out) {
  namespace fs = std::filesystem;
  std::error_code ignored;
  if (IsRemoteUrl(out) || !fs::exists(out, ignored)) return absl::OkStatus();
  if (!fs::is_directory(out, ignored)) {
    return absl::InvalidArgumentError(absl::StrCat("--out ", out, " is not a folder"));
  }
  if (fs::exists(fs::path(out) / kManifestName, ignored)) return absl::OkStatus();
  for (const fs::path& entry : fs::directory_iterator(out, ignored)) {
    const std::string name = entry.filename();
    if (name.starts_with('.') || name == kPartsFolder || name == kVersionsFolder ||
        name == "lost+found")
      continue;
    return absl::InvalidArgumentError(absl::StrCat(
        "--out ", out, " is not a model's folder: it holds '", name, "'. Name a new or empty one"));
  }
  return absl::OkStatus();
}

// A record of version 1 may have logins in its URLs.
bool IsSameValue(const std::string& stored, const std::string& given) {
  const auto words = [](const std::string& text) -> std::vector<std::string> {
    return absl::StrSplit(text, ' ');
  };
  return std::ranges::equal(words(stored), words(given), {}, WithoutLogin, WithoutLogin);
}

// Empty if there is none.
std::string FirstDifference(const pb::JobRecord& stored, const JobRequest& request) {
  const std::map<std::string, std::string> before(stored.options().begin(), stored.options().end());
  for (const auto* options : {&before, &request.given}) {
    for (const auto& [name, value] : *options) {
      if (!before.contains(name) || !request.given.contains(name) ||
          !IsSameValue(before.at(name), request.given.at(name))) {
        return absl::StrCat("another '", name, "'");
      }
    }
  }
  const auto is_custom = [](pb::JobSpec::Model model) { return model == pb::JobSpec::CUSTOM; };
  return is_custom(stored.spec().model()) == is_custom(request.job.model) ? "" : "another worker";
}

class Submitter {
 public:
  Submitter(const JobRequest& request, const JobStore& store,
            const std::optional<StateFolder>& local)
      : request_(request), store_(store), local_(local) {}

  absl::StatusOr<Submission> Run() {
    if (!local_) NJ_RETURN_IF_ERROR(CheckMaySubmit(store_, request_));
    NJ_ASSIGN_OR_RETURN(current_, store_.ReadCurrent());
    if (request_.fresh) return SubmitNew();
    const pb::CurrentJob& current = current_.record;
    NJ_ASSIGN_OR_RETURN(auto master, store_.ReadMaster(current.job()));
    if (local_) {
      NJ_RETURN_IF_ERROR(local_->CheckStoreIsNotOlder(current.job(), master.sequence()));
    }
    if (!current_.exists()) return SubmitNew();

    NJ_ASSIGN_OR_RETURN(const pb::JobRecord stored, store_.ReadJob(current.job()));
    std::string difference = FirstDifference(stored, request_);
    if (difference.empty()) {
      if (!local_ && !current.ended()) return Submission{Submission::kAttached, stored.spec()};
      NJ_ASSIGN_OR_RETURN(input_, Survey(request_.job));
      const uint64_t digest = stored.version() == 1 ? input_->digest_with_logins : input_->digest;
      if (digest == stored.input_digest()) return Repeat(stored.spec(), std::move(master));
      difference = "other input files";
    }
    const bool named_place = !request_.state.empty() || !request_.store.empty();
    if (current.ended() || !named_place) return SubmitNew();
    NJ_ASSIGN_OR_RETURN(const std::optional<pb::JobSpec> holder, FindHolder());
    if (holder) return Submission{Submission::kHeld, *holder};
    return absl::FailedPreconditionError(absl::StrCat(
        request_.state, request_.store, " holds an unfinished job with ", difference,
        ". Resume it with the options and files that it had, or discard it with --fresh"));
  }

 private:
  absl::StatusOr<Submission> Repeat(const pb::JobSpec& job, MasterLog master) {
    if (current_.record.succeeded()) {
      // Nothing here could tell whether a custom worker's code has changed.
      const bool same = job.model() != pb::JobSpec::CUSTOM && IsPublished(job);
      return same ? Submission{Submission::kFinished, job} : SubmitNew();
    }
    if (IsOvertaken(job)) return SubmitNew();
    if (current_.record.ended() && job.model() != pb::JobSpec::CUSTOM) {
      if (const std::optional<Manifest> refused = RefusedVersion(job)) {
        return refused->promoted ? SubmitNew() : Submission{Submission::kFinished, job};
      }
    }
    NJ_ASSIGN_OR_RETURN(std::optional<pb::MasterState> state, master.State());
    const pb::JobStatus::State last = state ? DescribeJob(*state).state() : pb::JobStatus::STARTING;
    if (state && HasEnded(last) && last != pb::JobStatus::SUCCEEDED) {
      ReopenJob(*state);
      NJ_RETURN_IF_ERROR(master.Save(master.attempt(), *state));
    }
    pb::CurrentJob current = current_.record;
    current.set_run(current.run() + 1);
    current.set_logins(ExportLogins(store_.secret()));
    current.clear_ended();
    current.clear_abandoned();
    current.clear_agent();
    current.clear_address();
    current.clear_fruitless_claims();
    NJ_RETURN_IF_ERROR(store_.SwapCurrent(current_.version, current).status());
    return Submission{Submission::kResumed, job};
  }

  // Whether the model that the job was adding to has been replaced, so that it could not publish.
  bool IsOvertaken(const pb::JobSpec& job) const {
    if (request_.job.init != job.out()) return false;
    const absl::StatusOr<pb::JobSpec> now = ReadModelJob(job.out());
    if (!now.ok() || now->id() == job.init_job()) return false;
    // One that was interrupted just after its own publication has only to finish.
    return current_.record.ended() || !ReadVersionOfJob(job.out(), job.id()).ok();
  }

  // The model in --out, if it has already been trained as the request asks.
  absl::StatusOr<std::optional<pb::JobSpec>> FindHolder() {
    if (!input_) {
      NJ_ASSIGN_OR_RETURN(input_, Survey(request_.job));
    }
    NJ_ASSIGN_OR_RETURN(night_, NightlyInput::Read(request_, input_->train, input_->digest));
    return night_->FindFinished();
  }

  absl::StatusOr<Offer> FindMachines() const {
    if (!local_) return AwaitAgents(store_, request_);
    pb::AgentReport machine = DescribeMachine(local_->root());
    machine.set_whole_cluster(true);
    machine.set_runs_servers(true);
    return Offer{machine};
  }

  absl::StatusOr<pb::JobSpec> MakeSpec(const Offer& offer) const {
    const JobOptions& options = request_.job;
    pb::JobSpec job;
    job.set_id(NewJobId(current_.record.job()));
    job.set_out(options.out);
    job.set_init(options.init);
    job.set_max_loss(options.max_loss.value_or(0));
    job.set_no_worse(options.no_worse);
    job.set_report_interval_ms(options.report_interval_ms.value_or(kDefaultReportIntervalMs));
    job.set_snapshot_log_bytes(options.snapshot_log_bytes.value_or(kDefaultSnapshotLogBytes));
    if (options.keep) job.set_keep(*options.keep);
    *job.mutable_inputs() = night_->Summary();
    std::optional<Manifest> previous;
    if (!options.init.empty()) {
      NJ_ASSIGN_OR_RETURN(previous, ReadManifest(options.init));
    }
    NJ_RETURN_IF_ERROR(CompleteJob(options, input_->train, CapacityOf(offer),
                                   previous ? &previous->job() : nullptr, job));
    if (previous) KeepLearningSettings(options, *previous, job);
    NJ_RETURN_IF_ERROR(CheckFits(job, offer));
    NJ_RETURN_IF_ERROR(PrepareModelFolders(job));
    return job;
  }

  absl::StatusOr<Submission> SubmitNew() {
    NJ_RETURN_IF_ERROR(CheckOutHoldsOnlyAModel(request_.job.out));
    NJ_ASSIGN_OR_RETURN(const std::optional<pb::JobSpec> holder, FindHolder());
    if (holder) return Submission{Submission::kHeld, *holder};
    NJ_ASSIGN_OR_RETURN(const Offer offer, FindMachines());
    NJ_ASSIGN_OR_RETURN(pb::JobSpec job, MakeSpec(offer));
    pb::InputPlan plan;
    if (!request_.job.data.empty()) {
      RemoveRestartFiles(job);
      NJ_ASSIGN_OR_RETURN(plan, PlanInput(input_->train, input_->eval, job));
    }
    NJ_RETURN_IF_ERROR(AdmitJob(input_->train, input_->eval, request_.job.accept, job, plan));
    NJ_RETURN_IF_ERROR(std::move(*night_).Record(job));
    pb::JobRecord record;
    *record.mutable_spec() = job;
    record.set_submitted_unix_ms(started_unix_ms_);
    record.set_submit_cpu_seconds(OwnCpuSeconds());
    record.mutable_options()->insert(request_.given.begin(), request_.given.end());
    record.set_input_digest(input_->digest);
    NJ_RETURN_IF_ERROR(store_.WriteJob(std::move(record), plan));
    NJ_RETURN_IF_ERROR(MakeCurrent(job, offer.size()));
    if (local_) local_->RemoveServersOfOtherJobs(job.id());
    if (current_.exists())
      store_.RemoveJobsBefore(job.id()).IgnoreError();  // Or the next job will.
    return Submission{Submission::kNew, job,
                      request_.job.data.empty() ? "" : SummarizeInput(input_->train)};
  }

  absl::Status MakeCurrent(const pb::JobSpec& job, size_t agents) const {
    bool landed = false;
    const absl::Status status = store_.UpdateCurrent([&](pb::CurrentJob& current) {
      landed = current.job() == job.id();
      if (current.job() != current_.record.job() || current.run() != current_.record.run()) {
        return false;
      }
      current.Clear();
      current.set_job(job.id());
      current.set_logins(ExportLogins(store_.secret()));
      current.set_agents(static_cast<uint32_t>(agents));
      current.set_report_interval_ms(job.report_interval_ms());
      current.set_custom_worker(job.model() == pb::JobSpec::CUSTOM);
      return true;
    });
    if (!absl::IsAborted(status)) return status;
    return landed ? absl::OkStatus() : absl::AbortedError("another job was submitted meanwhile");
  }

  const JobRequest& request_;
  const JobStore& store_;
  const std::optional<StateFolder>& local_;
  const int64_t started_unix_ms_ = UnixMillis();
  Stored<pb::CurrentJob> current_;
  std::optional<Input> input_;
  std::optional<NightlyInput> night_;
};

}  // namespace

absl::StatusOr<Submission> Submit(const JobRequest& request, const JobStore& store,
                                  const std::optional<StateFolder>& local) {
  JobRequest settled = request;
  NJ_RETURN_IF_ERROR(StartFirstNightFromNothing(settled.job));
  return Submitter(settled, store, local).Run();
}

std::optional<Manifest> RefusedVersion(const pb::JobSpec& job) {
  absl::StatusOr<Manifest> version = ReadVersionOfJob(job.out(), job.id());
  if (!version.ok() || version->refusals.empty()) return std::nullopt;
  return *std::move(version);
}

bool IsPublished(const pb::JobSpec& job) {
  const absl::StatusOr<Manifest> published = ReadManifest(job.out());
  return published.ok() && published->job().id() == job.id() &&
         CheckWhole(job.out(), *published).ok();
}

}  // namespace nightjar
