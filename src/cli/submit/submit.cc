#include "cli/submit/submit.h"

#include <absl/strings/str_cat.h>

#include <iostream>

#include "cli/submit/borrowed_tables.h"
#include "cli/submit/cluster_view.h"
#include "cli/submit/input_options.h"
#include "cli/submit/job_identity.h"
#include "cli/submit/job_result.h"
#include "cli/submit/known_models.h"
#include "cli/submit/learning_settings.h"
#include "cli/submit/module_constants.h"
#include "cli/submit/noisy_ratings.h"
#include "cli/submit/offer.h"
#include "cli/submit/option_values.h"
#include "cli/submit/outgrown.h"
#include "cli/submit/overview.h"
#include "cli/submit/paths.h"
#include "cli/submit/queue_place.h"
#include "cli/submit/same_out.h"
#include "cli/submit/trained_once.h"
#include "cli/submit/vector_options.h"
#include "cli/submit/young_series.h"
#include "cluster/records/continuations.h"
#include "cluster/store/etcd_outage.h"
#include "core/master/master.h"
#include "data/input/parquet/arrow_client.h"
#include "data/input/plan/archive_index.h"
#include "data/input/plan/summary.h"
#include "data/input/schema/retired_columns.h"
#include "io/blob/kept_heads.h"
#include "io/os/logins.h"
#include "io/os/machine.h"
#include "learn/calibration/chunks.h"
#include "learn/models/model_kind.h"
#include "registry/gate/gate.h"
#include "registry/model_io/claims.h"
#include "registry/model_io/dead_exports.h"
#include "registry/model_io/export.h"
#include "registry/model_io/initial_values.h"
#include "registry/model_io/manifest.h"
#include "registry/model_io/parent.h"
#include "registry/model_io/probe.h"
#include "registry/model_io/versions.h"
#include "registry/model_io/warm_start.h"

namespace nightjar {
namespace {

constexpr Duration kQueueLookInterval = 300ms;
constexpr int kStoreTries = 10;  // About a minute. After that, the address is probably wrong.
constexpr uint32_t kDefaultReportIntervalMs = 1000;

struct Input {
  InputSurvey train;
  InputSurvey eval;
  InputDigests digests;
};

absl::StatusOr<Input> Survey(const JobOptions& options) {
  Input input;
  input.train.spec = options.input;
  if (options.data.empty()) return input;
  NJ_RETURN_IF_ERROR(SurveyJobInput(options, input.train, input.eval));
  NJ_RETURN_IF_ERROR(CheckRepeatsAreStated(options, input.train));
  if (options.model == pb::JobSpec::DEEP || options.model == pb::JobSpec::TORCH)
    NJ_RETURN_IF_ERROR(TakeLargerSample(input.train));
  NJ_ASSIGN_OR_RETURN(input.digests, DigestInput(input.train.files, input.eval.files));
  return input;
}

// One try at submitting, from one reading of the cluster's jobs.
class Submitter {
 public:
  // `place` is null for a local cluster.
  Submitter(JobRequest request, const JobStore& store, const std::optional<StateFolder>& local,
            QueuePlace* place, Stored<pb::CurrentJob> current)
      : request_(std::move(request)),
        store_(store),
        local_(local),
        place_(place),
        current_(std::move(current)) {}

  // Answers a request that starts no job. Otherwise returns nothing, and Start may be called.
  absl::StatusOr<std::optional<Submission>> Examine() {
    NJ_RETURN_IF_ERROR(StartFirstNightFromNothing(request_.job));
    NJ_RETURN_IF_ERROR(FindOwnJob());
    if (request_.fresh) return ExamineNew();
    if (local_) {
      const std::string& job = current_.record.job();
      NJ_ASSIGN_OR_RETURN(const MasterLog master, store_.ReadMaster(job));
      NJ_RETURN_IF_ERROR(
          local_->CheckStoreIsNotOlder(job, master.sequence(), NewestJob(current_.record)));
    }
    if (own_ == nullptr) return ExamineNew();

    std::string difference = FirstDifference(*own_, stored_, request_, store_);
    if (difference.empty()) {
      NJ_ASSIGN_OR_RETURN(const bool has_changed, HasOtherVectors(request_.job, stored_.spec()));
      if (has_changed) difference = "other files in a matrix's 'from'";
    }
    if (difference.empty()) {
      NJ_ASSIGN_OR_RETURN(const bool is_same, HasSameInput(request_.job, stored_));
      if (is_same) return ExamineRepeat();
      // The files of an unfinished job are chosen again, unless they have changed or were trained.
      if (request_.job.only_new) return ExamineNew();
      difference = "other input files";
    }
    NJ_ASSIGN_OR_RETURN(std::optional<Submission> held, ExamineNew());
    if (held || own_->ended() || request_.state.empty() || IsStepOfSameReplay()) return held;
    // --fresh would not mend a folder that has lost its report.
    NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(request_.job.out));
    const Manifest* sole = folder.SoleUnreportedVersion();
    if (sole != nullptr && sole->job().id() != FirstJobOf(*own_)) {
      NJ_RETURN_IF_ERROR(SuggestRollback(folder.damage(), request_.job.out));
    }
    return absl::FailedPreconditionError(absl::StrCat(
        request_.state, " holds an unfinished job with ", difference,
        ". Resume it with the options and files that it had, or discard it with --fresh"));
  }

  // Whether --fresh asks to replace the running job, and that is this user's own.
  bool ReplacesOwnJob() const {
    return request_.fresh && own_ != nullptr && IsRunning(*own_) &&
           (own_->owner() == request_.owner || own_->owner().empty());
  }

  // Likewise ends this user's suspended job, for which the command would otherwise wait.
  absl::Status EndOwnSuspendedJob() const {
    const bool replaces =
        request_.fresh && own_ != nullptr && IsSuspended(*own_) && own_->owner() == request_.owner;
    return replaces ? store_.Abandon(own_->job(), kReplacedByFresh) : absl::OkStatus();
  }

  // Aborted if another job has started, or the parent has changed, since this was made. Also if the
  // job turns out to need more room than there is.
  absl::StatusOr<Submission> Start() { return resumes_ ? Resume() : SubmitNew(); }

 private:
  // The latest job for the same --out. A local cluster has only one job, whatever its --out.
  absl::Status FindOwnJob() {
    const pb::CurrentJob& current = current_.record;
    if (!current_.exists() || (local_ && request_.fresh)) return absl::OkStatus();
    own_ = local_ ? &current : FindJobFor(current, request_.job.out);
    if (own_ == nullptr || request_.fresh) return absl::OkStatus();
    return Assign(stored_, store_.ReadJob(own_->job()));
  }

  // A replay that was interrupted starts again from its first night, and nobody can resume its
  // step.
  bool IsStepOfSameReplay() const {
    const pb::JobSpec& job = stored_.spec();
    return request_.replayed && job.replayed() && IsSameFolder(job.out(), request_.job.out);
  }

  absl::StatusOr<std::optional<Submission>> Attach() const {
    if (request_.deadline_unix_ms != 0) {
      NJ_RETURN_IF_ERROR(store_.UpdateCurrent([&](pb::CurrentJob& current) {
        pb::CurrentJob* job = FindEndOfChain(current, own_->job());
        if (job != nullptr) job->set_deadline_unix_ms(request_.deadline_unix_ms);
        return job != nullptr;
      }));
    }
    if (request_.step_timeout_ms != own_->step_timeout_ms() ||
        request_.start_timeout_ms != own_->start_timeout_ms()) {
      std::cerr << "The running job keeps its timeouts. To change them, cancel it and repeat this "
                   "command.\n";
    }
    if (request_.give_up_after_ms != own_->give_up_after_ms() ||
        request_.save_every_ms != own_->save_every_ms()) {
      std::cerr << "The running job keeps its --give-up-after and --save-every. To change them, "
                   "cancel it and "
                   "repeat this command.\n";
    }
    if (request_.max_cores != own_->max_cores() || request_.priority != own_->priority()) {
      std::cerr << "The running job keeps its --max-cores and --priority. To change them, cancel "
                   "it and repeat this command.\n";
    }
    return Submission{Submission::kAttached, stored_.spec()};
  }

  absl::StatusOr<std::optional<Submission>> ExamineNew() {
    // Not checked with the options, so that a job that release 0.3.0 began in this way can resume.
    if (request_.job.data.empty() && !request_.job.eval.empty()) {
      return absl::InvalidArgumentError("--eval needs --data, which says how its rows are read");
    }
    NJ_RETURN_IF_ERROR(CheckParamsMayBePublished(request_.job));
    NJ_RETURN_IF_ERROR(CheckOutHoldsOnlyAModel(request_.job.out));
    NJ_ASSIGN_OR_RETURN(const std::optional<pb::JobSpec> holder, FindHolder());
    if (holder) return Submission{Submission::kHeld, *holder};
    NJ_RETURN_IF_ERROR(TakeWidthOfLender(request_.job));
    NJ_ASSIGN_OR_RETURN(vectors_, OpenVectors(request_.job, input_->train));
    return std::nullopt;
  }

  // The request has the options and the input of the cluster's job.
  absl::StatusOr<std::optional<Submission>> ExamineRepeat() {
    const pb::JobSpec& job = stored_.spec();
    NJ_ASSIGN_OR_RETURN(const bool has_new_parent, HasNewParent(job));
    if (has_new_parent && request_.job.init != request_.job.out) return ExamineNew();
    if (has_new_parent && HasCustomWorker(job.model())) {
      // A restored store may have forgotten that a command reported the success, or even the end.
      const absl::Status reported = StatBlob(ReportedNoteUrl(job)).status();
      if (reported.ok()) return ExamineNew();
      if (absl::IsUnavailable(reported)) return reported;
    }
    if (!local_ && !own_->ended()) {
      NJ_RETURN_IF_ERROR(CheckCodeIsSame(request_, job, store_));
      return Attach();
    }
    NJ_ASSIGN_OR_RETURN(const JobResult result, FindResult(job));
    if (result.kind == JobResult::kUndone) return ExamineNew();
    // Nothing here could tell whether a custom worker's code has changed.
    const bool is_final = !HasCustomWorker(job.model());
    // Starting over would add the job's work to its own result.
    if (!is_final && own_->ended() && own_->unreported() && has_new_parent &&
        result.is_in_model()) {
      NJ_RETURN_IF_ERROR(CheckCodeIsSame(request_, job, store_));
      return Submission{Submission::kFinished, job};
    }
    // A job that was ended as it published has a record that says it failed. If a command has
    // reported its success all the same, this one is for the next night.
    const bool has_model = result.is_in_model() || result.kind == JobResult::kCandidate;
    if (!is_final && own_->ended() && !own_->unreported() && has_model) return ExamineNew();
    if (own_->succeeded()) {
      if (request_.replayed) return ExamineNew();  // `replay` takes only a new candidate.
      const bool waits = result.kind == JobResult::kCandidate && !has_new_parent;
      if (!is_final || (result.kind != JobResult::kCurrent && !waits)) return ExamineNew();
      const absl::Status sound = VerifyChecksums(job.out(), result.version);
      if (absl::IsDataLoss(sound)) return ExamineNew();
      NJ_RETURN_IF_ERROR(sound);
      NJ_ASSIGN_OR_RETURN(input_, Survey(request_.job));
      NJ_ASSIGN_OR_RETURN(const bool is_unchanged,
                          IsInputUnchanged(job, result.version, input_->train));
      if (!is_unchanged) return ExamineNew();
      return Submission{waits ? Submission::kWithheld : Submission::kFinished, job};
    }
    // It could not publish now. One that was interrupted just after its own publication has only
    // to finish.
    if (has_new_parent && (own_->ended() || result.kind == JobResult::kNone)) return ExamineNew();
    if (own_->ended() && !result.version.refusals.empty()) {
      if (!is_final || result.kind != JobResult::kRefused) return ExamineNew();
      return Submission{Submission::kWithheld, job};
    }
    if (own_->discarded()) return ExamineNew();
    // The newest store could still resume such a job, so other commands leave it to --fresh. But a
    // run with --only-new goes on to later files only once these are trained.
    if (request_.job.only_new) {
      NJ_ASSIGN_OR_RETURN(const bool is_outdated, store_.HasFoundStoreOutdated(own_->job()));
      if (is_outdated) return ExamineNew();
    }
    if (result.kind == JobResult::kNone) {
      NJ_ASSIGN_OR_RETURN(const bool starts_over, MustStartOver(job));
      if (starts_over) return ExamineNew();
    }
    if (const absl::Status same_code = CheckCodeIsSame(request_, job, store_); !same_code.ok()) {
      NJ_ASSIGN_OR_RETURN(const bool has_steps, MayHaveSavedSteps());
      if (has_steps) return same_code;
      return ExamineNew();
    }
    resumes_ = true;
    return std::nullopt;
  }

  // The master's record lags behind the servers until the master has ended the job itself.
  absl::StatusOr<bool> MayHaveSavedSteps() const {
    if (!own_->ended() || !own_->abandoned().empty()) return true;
    NJ_ASSIGN_OR_RETURN(const pb::JobStatus outcome, ClusterView(store_).Outcome(*own_));
    return std::ranges::any_of(outcome.tasks(), [](const auto& task) { return task.steps() > 0; });
  }

  // Whether the job could never publish, though a new one could. Either a newer job has published
  // first, or `forget` has revised what it started from, or --out has lost the job's list of
  // inputs, as when it is restored from a backup.
  static absl::StatusOr<bool> MustStartOver(const pb::JobSpec& job) {
    const absl::Status known = CheckOutKnowsJob(job);
    if (!known.ok() && !absl::IsDataLoss(known)) return known;
    NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(job.out()));
    const Manifest* current = folder.current();
    const bool is_overtaken = folder.history().generation >= job.generation();
    if (is_overtaken && current != nullptr) {
      // A repeat must not replace the newer job's model, but that may have been rolled back.
      return job.no_publish() || current->job().generation() < job.generation();
    }
    if (HasRevisedSource(folder, job) || HasRevisedParent(job)) return true;
    if (known.ok()) return false;
    // An empty folder may be a share that is not mounted, which is no reason to drop the job.
    if (current == nullptr && job.init() == job.out()) {
      return absl::FailedPreconditionError(
          absl::StrCat(job.out(),
                       " no longer holds the model that the unfinished job started from. Bring it "
                       "back, or start from nothing with --fresh"));
    }
    return !is_overtaken;
  }

  // Whether --init now holds another model than the one that the job started from.
  absl::StatusOr<bool> HasNewParent(const pb::JobSpec& job) const {
    if (request_.job.init.empty()) return false;
    // Release 0.1.0 did not record the parent.
    if (job.init_job().empty() && request_.job.init != request_.job.out) return false;
    NJ_ASSIGN_OR_RETURN(const pb::JobSpec parent, ReadModelJob(request_.job.init));
    return parent.id() != job.init_job();
  }

  absl::StatusOr<Submission> Resume() {
    NJ_RETURN_IF_ERROR(CheckWebServerSyncs(JoinUrl(request_.job.out, kManifestName)));
    NJ_RETURN_IF_ERROR(CheckRoomFor(stored_.spec()));
    if (!local_ && own_->ended()) {
      NJ_RETURN_IF_ERROR(
          LeaveOutgrownMachines(store_, stored_, [&] { return place_->CheckStillWanted(); }));
    }
    NJ_ASSIGN_OR_RETURN(MasterLog master, store_.ReadMaster(own_->job()));
    NJ_ASSIGN_OR_RETURN(std::optional<pb::MasterState> state, master.State());
    NJ_RETURN_IF_ERROR(CommitTo(own_->job()));
    const pb::JobStatus::State last = state ? DescribeJob(*state).state() : pb::JobStatus::STARTING;
    if (state && HasEnded(last) && last != pb::JobStatus::SUCCEEDED) {
      // The state must not be that of a later run. If one starts after this check, it has saved
      // first, and so our save fails.
      NJ_ASSIGN_OR_RETURN(const Stored<pb::CurrentJob> now, store_.ReadCurrent());
      if (!MayFollow(now.record, own_->job())) {
        return absl::AbortedError("the cluster's job has changed");
      }
      const DeadExports dead(stored_.spec(), own_->run());
      ReopenJob(*state);
      NJ_RETURN_IF_ERROR(master.Save(master.attempt(), *state));
      dead.Remove();
    }
    NJ_RETURN_IF_ERROR(MakeCurrent(NextRun(*own_)));
    return Submission{Submission::kResumed, stored_.spec()};
  }

  // The model in --out, if it has already been trained as the request asks.
  absl::StatusOr<std::optional<pb::JobSpec>> FindHolder() {
    if (!input_) {
      NJ_ASSIGN_OR_RETURN(input_, Survey(request_.job));
    }
    NJ_ASSIGN_OR_RETURN(night_,
                        NightlyInput::Read(request_, input_->train, input_->digests.with_weak_tags,
                                           input_->digests.content));
    return night_->FindFinished();
  }

  absl::StatusOr<Offer> FindMachines() const {
    if (!local_) {
      NJ_ASSIGN_OR_RETURN(
          Offer offer, AwaitAgents(store_, request_, [&] { return place_->CheckStillWanted(); }));
      return place_->room().WithinMaxCores(std::move(offer));
    }
    Offer offer{OfferOfLocalCluster(*local_)};
    AddSpentDisk(current_.record, request_, offer);
    return offer;
  }

  // A job's shape follows from the whole cluster, which it may have once the others have ended.
  absl::Status CheckRoomFor(const pb::JobSpec& job) const {
    if (local_) return absl::OkStatus();
    RoomSearch& room = place_->room();
    room.SetJob(job);
    NJ_RETURN_IF_ERROR(room.WithinMaxCores({}).status());
    NJ_ASSIGN_OR_RETURN(const std::string obstacle, room.FindObstacle(current_.record));
    if (obstacle.empty()) return absl::OkStatus();
    // In the queue, the command would wait for the very job that it is to replace.
    if (ReplacesOwnJob()) NJ_RETURN_IF_ERROR(store_.Abandon(own_->job(), kReplacedByFresh));
    return absl::AbortedError(obstacle);
  }

  absl::StatusOr<pb::JobSpec> MakeSpec(const Offer& offer) const {
    JobOptions options = request_.job;
    pb::JobSpec job;
    job.set_id(NewJobId(NewestJob(current_.record)));
    job.set_out(options.out);
    job.set_init(options.init);
    if (options.first_night) job.set_expected_job("");
    job.set_max_loss(options.max_loss.value_or(0));
    job.set_no_worse(options.no_worse);
    // With --eval, held-out scores judge the final weights.
    job.set_final_check(options.model == pb::JobSpec::CUSTOM && !options.data.empty() &&
                        options.eval.empty() && !options.no_final_check);
    job.set_no_publish(options.no_publish);
    if (options.current_job_at_start) job.set_current_job_at_start(*options.current_job_at_start);
    job.set_whole_version(options.whole_version);
    job.set_replayed(request_.replayed);
    if (request_.code_archive) *job.mutable_code() = request_.code;
    for (const auto& [key, value] : options.params) (*job.mutable_params())[key] = "";
    job.set_report_interval_ms(options.report_interval_ms.value_or(kDefaultReportIntervalMs));
    if (options.keep) job.set_keep(*options.keep);
    *job.mutable_inputs() = night_->Summary(input_->eval);
    std::optional<Manifest> previous;
    if (!options.init.empty()) {
      NJ_ASSIGN_OR_RETURN(previous, ReadManifest(options.init));
    }
    Capacity capacity = CapacityOf(offer);
    if (!local_) capacity.most_cores = request_.max_cores;
    for (const pb::JobSpec unshaped = job;; job = unshaped) {
      NJ_RETURN_IF_ERROR(CompleteJob(options, input_->train, capacity,
                                     previous ? &previous->job() : nullptr, job));
      if (previous) KeepLearningSettings(options, *previous, job);
      if (!options.epochs) {
        options.epochs = FewerEpochsForNoise(input_->train, previous ? &*previous : nullptr, job);
        if (options.epochs) continue;
      }
      ExpectVectors(vectors_, job);
      job.set_small_rings(CanUseSmallRings(job, offer));
      job.set_spread_replicas(CanSpreadReplicas(job, offer));
      // Several servers on a machine need more disk than one, so the default gives way.
      if (options.servers || options.replicas > capacity.server_machines ||
          capacity.server_machines == 0 ||
          job.servers() < 2 * std::max(capacity.server_machines, 2U) || CheckFits(job, offer).ok())
        break;
      capacity.server_ports = job.servers() / capacity.server_machines - 1;
    }
    NoteRetiredColumns(previous ? previous->job() : vectors_.tables.index.job(), job);
    NJ_RETURN_IF_ERROR(CheckFits(job, offer));
    NJ_RETURN_IF_ERROR(CheckRoomFor(job));
    job.set_snapshot_log_bytes(
        options.snapshot_log_bytes.value_or(DefaultSnapshotLogBytes(job, offer)));
    NJ_RETURN_IF_ERROR(PrepareModelFolders(job));
    if (previous && job.has_module())
      NJ_RETURN_IF_ERROR(CheckConstantsRemain(options, *previous, job));
    return job;
  }

  absl::Status CheckSaveEvery() const {
    if (request_.save_every_ms == 0 || request_.save_every_ms == kNeverSave ||
        request_.give_up_after_ms != kNeverGiveUp) {
      return absl::OkStatus();
    }
    return absl::InvalidArgumentError(
        "--save-every needs --give-up-after TIME here, since only a continuation uses save points");
  }

  absl::StatusOr<Submission> SubmitNew() {
    NJ_ASSIGN_OR_RETURN(const Offer offer, FindMachines());
    NJ_ASSIGN_OR_RETURN(pb::JobSpec job, MakeSpec(offer));
    NJ_RETURN_IF_ERROR(CheckSaveEvery());
    pb::InputPlan plan;
    if (!request_.job.data.empty()) {
      RemoveRestartFiles(job);
      NJ_ASSIGN_OR_RETURN(plan, PlanInput(input_->train, input_->eval, job));
      NJ_RETURN_IF_ERROR(PlanChunks(plan, job));
    }
    plan.mutable_gate()->set_only_new(request_.job.only_new);
    absl::Status admitted =
        AdmitJob(kKnownModels, input_->train, input_->eval, request_.job.accept, job, plan);
    if (admitted.ok()) admitted = night_->Admit(input_->eval, *plan.mutable_gate());
    if (absl::IsInvalidArgument(admitted)) {
      // An old night that was fetched again may well be unlike the last one.
      NJ_ASSIGN_OR_RETURN(const std::optional<pb::JobSpec> holder, night_->FindHolderOfRows());
      if (holder) return Submission{Submission::kHeld, *holder};
    }
    NJ_RETURN_IF_ERROR(admitted);
    NJ_RETURN_IF_ERROR(WriteInitialVectors(vectors_, job));
    NJ_RETURN_IF_ERROR(RefitYoungSeries(night_->history(), input_->train, job));
    if (request_.job.first_night || !job.init().empty()) {
      KeepRatingsOfYoungSeries(night_->history(), input_->train, job);
    }
    NJ_RETURN_IF_ERROR(std::move(*night_).Record(job));
    if (job.has_module() && job.init().empty()) {
      NJ_RETURN_IF_ERROR(WriteInitialValues(request_.job.initial_values, job));
    }
    pb::JobRecord record;
    *record.mutable_spec() = job;
    record.set_submitted_unix_ms(started_unix_ms_);
    StopParquetReader();  // Its time counts once it has ended.
    record.set_submit_cpu_seconds(OwnCpuSeconds());
    const std::map<std::string, std::string> options = OptionsToStore(request_, store_.secret());
    record.mutable_options()->insert(options.begin(), options.end());
    record.set_input_digest(input_->digests.listing);
    record.set_content_digest(input_->digests.content);
    record.set_params_signature(kEachParamIsSigned);
    record.set_overview(MakeOverview(job.out(), {plan.gate()}));
    NJ_RETURN_IF_ERROR(WithdrawReplacedJob(job));
    NJ_RETURN_IF_ERROR(CommitTo(job.id()));
    NJ_RETURN_IF_ERROR(store_.WriteJob(std::move(record), plan));
    if (job.has_code()) NJ_RETURN_IF_ERROR(store_.WriteCode(job.id(), *request_.code_archive));
    pb::CurrentJob next;
    next.set_code_sha256(job.code().sha256());
    next.set_job(job.id());
    next.set_agents(static_cast<uint32_t>(offer.size()));
    next.set_custom_worker(HasCustomWorker(job.model()));
    const std::optional<DeadExports> dead = ExportsOfReplacedJob();
    NJ_RETURN_IF_ERROR(MakeCurrent(std::move(next)));
    if (dead) {
      dead->Remove();
      dead->RemoveSavePoints();
      if (!local_) dead->BarRunsThrough(LastRunWithoutCommand(*own_));
    }
    if (local_) local_->RemoveServersOfOtherJobs(job.id(), current_.record.job());
    return Submission{Submission::kNew, job,
                      request_.job.data.empty() ? "" : SummarizeInput(input_->train)};
  }

  // The job that a new one replaces may have a write on its way to --out. This uses the command's
  // own logins, which may be newer than that job's. Aborted if that write has landed since `job`
  // was planned, which could then never publish.
  absl::Status WithdrawReplacedJob(const pb::JobSpec& job) const {
    const pb::CurrentJob* old = local_ ? &current_.record : own_;
    if (old == nullptr || !old->publishing() || (old->ended() && old->abandoned().empty())) {
      return absl::OkStatus();
    }
    const absl::StatusOr<pb::JobRecord> record = store_.ReadJob(old->job());
    if (record.ok()) {
      std::cerr << "The job that this one replaces was publishing. Waiting for "
                << PublicUrl(record->spec().out()) << ", to make sure that it no longer can.\n";
    }
    const absl::Status stopped =
        record.ok() ? WithdrawPublication(record->spec(), old->run()) : record.status();
    // A job that cannot be reached must not stand in the way of its replacement. If it does
    // publish, the new one still checks its parent.
    if (!stopped.ok() && !absl::IsAlreadyExists(stopped)) {
      std::cerr << "The job that this one replaces may yet publish: " << stopped.message() << '\n';
    }
    if (!job.has_expected_job()) return absl::OkStatus();
    NJ_ASSIGN_OR_RETURN(const std::optional<Manifest> model, ReadManifestIfAny(job.out()));
    if (!model || model->job().id() == job.expected_job()) return absl::OkStatus();
    return absl::AbortedError(job.out() + " got another model meanwhile; run the command again");
  }

  std::optional<DeadExports> ExportsOfReplacedJob() const {
    const pb::CurrentJob* old = local_ ? &current_.record : own_;
    if (old == nullptr || old->job().empty() || old->succeeded()) return std::nullopt;
    const absl::StatusOr<pb::JobRecord> record = store_.ReadJob(old->job());
    if (!record.ok() || !IsSameFolder(record->spec().out(), request_.job.out)) return std::nullopt;
    return DeadExports(record->spec(), old->run());
  }

  // After this, the command no longer counts as waiting.
  absl::Status CommitTo(const std::string& job) const {
    return place_ != nullptr ? place_->CommitTo(job) : CheckDeadline(request_);
  }

  // Whether the cluster is still as it was examined, so that `job` may become current.
  bool MayFollow(const pb::CurrentJob& current, const std::string& job) const {
    const pb::CurrentJob& seen = current_.record;
    const pb::CurrentJob* resumed = FindJobRecord(current, job);
    return current.job() == seen.job() && current.run() == seen.run() &&
           (resumed == nullptr || !resumed->discarded());
  }

  absl::Status MakeCurrent(pb::CurrentJob next) const {
    next.set_logins(ExportLogins(store_.secret(), request_.job.params, request_.job.secrets));
    next.set_unreported(true);
    next.set_owner(request_.owner);
    next.set_out(request_.job.out);
    next.set_since_unix_ms(UnixMillis());
    next.set_deadline_unix_ms(request_.deadline_unix_ms);
    next.set_step_timeout_ms(request_.step_timeout_ms);
    next.set_start_timeout_ms(request_.start_timeout_ms);
    next.set_give_up_after_ms(request_.give_up_after_ms);
    next.set_save_every_ms(request_.save_every_ms);
    const pb::CurrentJob& seen = current_.record;
    // Planning may have taken minutes, and this asks for the agents again.
    if (!local_) NJ_RETURN_IF_ERROR(place_->room().FindObstacle(seen).status());
    // Before the swap, after which any command may remove their records.
    ClusterView(store_).RecordForgotten(seen, Succeed(seen, next)).IgnoreError();
    pb::CurrentJob written;
    bool landed = false;
    const auto change = [&](pb::CurrentJob& current) {
      const pb::CurrentJob* own = FindJobRecord(current, next.job());
      landed = written.job() == next.job() && own != nullptr && own->run() >= next.run();
      if (landed || !MayFollow(current, next.job())) return false;
      for (const pb::CurrentJob& job : JobRecords(seen)) {  // Succeed compares their spellings.
        if (pb::CurrentJob* now = FindJobRecord(current, job.job())) now->set_out(job.out());
      }
      absl::StatusOr<pb::CurrentJob> after =
          local_ ? Succeed(current, next) : place_->room().Take(current, next);
      if (!after.ok()) return false;
      current = *std::move(after);
      if (local_) current.clear_earlier();
      written = current;
      return true;
    };
    absl::Status swapped = store_.UpdateCurrent(change);
    // A swap without a reply may have started the job, so the command must not give up on it.
    for (bool said = false; IsEtcdOutage(swapped) && !written.job().empty(); said = true) {
      if (!said) std::cerr << "Waiting for the store: " << swapped.message() << '\n';
      std::this_thread::sleep_for(kQueueLookInterval);
      swapped = store_.UpdateCurrent(change);
    }
    if (!landed) NJ_RETURN_IF_ERROR(swapped);
    // If this fails, the next job will do it.
    if (current_.exists()) store_.RemoveForgottenJobs(written).IgnoreError();
    return absl::OkStatus();
  }

  JobRequest request_;
  const JobStore& store_;
  const std::optional<StateFolder>& local_;
  QueuePlace* const place_;
  const int64_t started_unix_ms_ = UnixMillis();
  Stored<pb::CurrentJob> current_;
  const pb::CurrentJob* own_ = nullptr;  // Within `current_`.
  pb::JobRecord stored_;                 // Of that job, unless the request is fresh.
  bool resumes_ = false;
  const KeptHeads heads_;
  std::optional<Input> input_;
  std::optional<NightlyInput> night_;
  InitialRows vectors_;
};

// Submits to agents. The request is examined at once, so that a mistake shows before a wait of
// hours, and again after the wait, since the input and the parent model may have changed.
class QueuedSubmitter {
 public:
  QueuedSubmitter(const JobRequest& request, const JobStore& store)
      : request_(request), store_(store), place_(request, store) {}

  absl::StatusOr<Submission> Run() {
    absl::StatusOr<Submission> submission = LookUntilSettled();
    if (!submission.ok()) place_.GiveUp(submission.status());
    return submission;
  }

 private:
  absl::StatusOr<Submission> LookUntilSettled() {
    int failures = 0;
    for (std::string said;; std::this_thread::sleep_for(kQueueLookInterval)) {
      const absl::StatusOr<std::optional<Submission>> result = Look();
      const absl::Status& error = result.status();
      if (error.ok() && result->has_value()) return **result;
      if (error.ok() || absl::IsAborted(error)) continue;  // Another command was first.
      // A job that has waited does not give up its place for an outage, however long.
      const bool passes = absl::IsUnavailable(error) || absl::IsUnauthenticated(error);
      if (!IsEtcdOutage(error) && !(passes && place_.has_waited() && store_failed_)) return error;
      if (!place_.has_waited()) {
        if (++failures == kStoreTries) return error;
        has_looked_ = false;
      }
      NJ_RETURN_IF_ERROR(CheckDeadline(request_));
      if (std::exchange(said, std::string(error.message())) != error.message()) {
        std::cerr << "Waiting for the store: " << said << '\n';
      }
    }
  }

  absl::StatusOr<std::optional<Submission>> Look() {
    if (!has_looked_) NJ_RETURN_IF_ERROR(CheckMaySubmit(store_, request_));
    store_failed_ = true;
    NJ_ASSIGN_OR_RETURN(const Stored<pb::CurrentJob> current,
                        ReadCurrentAsSpeltBy(request_, store_));
    const pb::CurrentJob& job = current.record;
    const pb::CurrentJob* own = FindJobFor(job, request_.job.out);
    const bool is_first_look = !std::exchange(has_looked_, true);
    bool may_start = false;
    if (!is_first_look) {
      NJ_ASSIGN_OR_RETURN(may_start, place_.IsFirst(job));
      // The same command may have been given twice, and the other have started the job.
      const bool may_be_ours = own != nullptr && examined_ != RunOf(*own);
      if (!may_start && !may_be_ours) return std::nullopt;
    }
    store_failed_ = false;
    if (own != nullptr) examined_ = RunOf(*own);
    if (RunningJobs(job).empty()) GiveNotice(store_, request_.job);
    if (!newest_at_first_) newest_at_first_ = NewestJob(job);
    // A job that has begun since the command was given is fresh enough, if it is the same job.
    // Another has merely had its turn first, so it is waited for and not replaced.
    if (request_.fresh && own != nullptr && FirstJobOf(*own) > *newest_at_first_ && !own->ended()) {
      NJ_ASSIGN_OR_RETURN(std::optional<Submission> same, AttachIfSame(current));
      if (same || !may_start) return same;
    }
    Submitter submitter(request_, store_, kNoFolder, &place_, current);
    NJ_ASSIGN_OR_RETURN(std::optional<Submission> answer, submitter.Examine());
    if (answer) return answer;
    if (is_first_look) NJ_RETURN_IF_ERROR(CheckCodeIsAllowed(store_, request_));
    if (is_first_look && !submitter.ReplacesOwnJob()) {
      NJ_RETURN_IF_ERROR(submitter.EndOwnSuspendedJob());
      NJ_ASSIGN_OR_RETURN(may_start, place_.IsFirst(job));
    }
    if (!may_start && !submitter.ReplacesOwnJob()) return std::nullopt;
    // The ticket ahead may have gone because its job has just started.
    NJ_ASSIGN_OR_RETURN(const Stored<pb::CurrentJob> again, store_.ReadCurrent());
    absl::StatusOr<Submission> started = absl::AbortedError("another job has started");
    if (RunOf(again.record) == RunOf(job)) started = submitter.Start();
    // The job to replace still runs, and the command must not queue behind it.
    if (absl::IsAborted(started.status()) && submitter.ReplacesOwnJob()) has_looked_ = false;
    return started;
  }

  absl::StatusOr<std::optional<Submission>> AttachIfSame(const Stored<pb::CurrentJob>& current) {
    JobRequest repeat = request_;
    repeat.fresh = false;
    absl::StatusOr<std::optional<Submission>> answer =
        Submitter(std::move(repeat), store_, kNoFolder, &place_, current).Examine();
    // Any other answer or refusal is about the model that --fresh is to replace.
    const bool attached = answer.ok() && *answer && (*answer)->kind == Submission::kAttached;
    if (attached || absl::IsUnavailable(answer.status())) return answer;
    return std::nullopt;
  }

  static std::string RunOf(const pb::CurrentJob& job) {
    return absl::StrCat(job.job(), " ", job.run());
  }

  static inline const std::optional<StateFolder> kNoFolder;
  const JobRequest& request_;
  const JobStore& store_;
  QueuePlace place_;
  bool has_looked_ = false;
  std::optional<std::string> newest_at_first_;
  bool store_failed_ = false;  // The last look did not get past reading the store.
  std::string examined_;       // The job for --out when the request was last examined.
};

}  // namespace

absl::StatusOr<Submission> Submit(const JobRequest& given, const JobStore& store,
                                  const std::optional<StateFolder>& local) {
  JobRequest request = given;
  // A candidate's files may be listed long before its job starts, and a night published between.
  if (request.job.no_publish) {
    const absl::StatusOr<Manifest> current = ReadManifest(request.job.out);
    request.job.current_job_at_start = current.ok() ? current->job().id() : "";
  }
  if (!local) return QueuedSubmitter(request, store).Run();
  const auto submit = [&]() -> absl::StatusOr<Submission> {
    NJ_ASSIGN_OR_RETURN(Stored<pb::CurrentJob> current, ReadCurrentAsSpeltBy(request, store));
    Submitter submitter(request, store, local, nullptr, std::move(current));
    NJ_ASSIGN_OR_RETURN(const std::optional<Submission> answer, submitter.Examine());
    return answer ? *answer : submitter.Start();
  };
  const absl::StatusOr<Submission> first = submit();
  // The job before may have published meanwhile, which it can do only once.
  return absl::IsAborted(first.status()) ? submit() : first;
}

}  // namespace nightjar
