#include "cli/submit/trained_once.h"

#include <absl/strings/str_cat.h>
#include <absl/time/clock.h>

#include <filesystem>
#include <numeric>

#include "cli/submit/content_digest.h"
#include "cli/submit/paths.h"
#include "cli/submit/trained_files.h"
#include "data/input/read/tallying_reader.h"
#include "learn/models/model_kind.h"
#include "registry/gate/empty_folders.h"
#include "registry/gate/findings.h"
#include "registry/gate/other_columns.h"
#include "registry/gate/refusal.h"
#include "registry/gate/repeats.h"
#include "registry/model_io/claims.h"
#include "registry/model_io/cleaning.h"
#include "registry/model_io/fingerprint.h"
#include "registry/model_io/id_prints.h"
#include "registry/model_io/job_files.h"
#include "registry/model_io/parent.h"

namespace nightjar {
namespace {

constexpr uint64_t kSampledHeldOutRows = 1024;  // They are kept in the master's state.
constexpr size_t kPathsToReport = 100;
constexpr char kColumnsCheck[] = "columns";
constexpr char kCopiesCheck[] = "copies";
constexpr char kUncomparedCheck[] = "uncompared";

bool MayReadToCompare(const JobOptions& options) {
  return std::ranges::count(options.accept, kUncomparedCheck) == 0;
}

bool AcceptsOverlap(const JobOptions& options) {
  return std::ranges::count(options.accept, "overlap") > 0;
}

bool AcceptsCheck(const JobOptions& options, std::string_view name) {
  return std::ranges::any_of(options.accept, [&](const std::string& check) {
    return check == name || check == kEveryCheck;
  });
}

// The objection of the check `columns` says that rows would not be recognized, so the user who has
// lifted it for these columns is not asked again.
bool HasAcceptedLossOf(const std::vector<std::string>& columns, const pb::GatePlan& plan,
                       const Findings& findings) {
  const auto is_lifted = [&](const std::string& column) {
    return std::ranges::count(plan.accept(), kColumnsCheck) > 0 ||
           findings.IsLifted(Check::kColumns, column);
  };
  return std::ranges::count(plan.accepted(), kColumnsCheck, &pb::Finding::check) > 0 &&
         !columns.empty() && std::ranges::all_of(columns, is_lifted);
}

// A URL's query may hold a secret, so it is not recorded. Without it, the URL may give other rows.
bool CanBeReplayed(const JobOptions& options) {
  const auto is_whole = [](const std::string& path) { return PublicUrl(path) == path; };
  return !HasCustomWorker(options.model) && std::ranges::all_of(options.data, is_whole) &&
         std::ranges::all_of(options.eval, is_whole);
}

// For `replay`, which trains each night as a candidate.
void RecordArguments(const JobRequest& request, pb::TrainedNight& night) {
  for (const auto& [name, values] : request.values) {
    if (IsAboutPublishing(name) || name == "data" || name == "keep") continue;
    for (const std::string& value : values) {
      if (name == "accept" && value == "overlap") continue;
      night.add_arguments(absl::StrCat("--", name, "=", name == "eval" ? PublicUrl(value) : value));
    }
  }
  night.add_arguments("--no-publish");
}

}  // namespace

absl::StatusOr<NightlyInput> NightlyInput::Read(const JobRequest& request, const InputSurvey& train,
                                                uint64_t listing, uint64_t content) {
  NightlyInput input(request, train);
  if (const std::string& init = request.job.init; !init.empty()) {
    NJ_ASSIGN_OR_RETURN(const Manifest parent, ReadManifest(init));
    input.parent_ = parent.job();
    absl::StatusOr<pb::InputHistory> history = ReadInputHistory(init, parent);
    if (history.ok()) {
      input.history_ = *std::move(history);
    } else if (!absl::IsDataLoss(history.status()) && !absl::IsNotFound(history.status())) {
      return history.status();
    } else if (!AcceptsOverlap(request.job)) {
      return absl::DataLossError(absl::StrCat(
          history.status().message(), ". Roll the model back, or go on with --accept overlap"));
    }
  }
  const JobOptions& options = request.job;
  pb::TrainedNight& night = input.night_;
  if (options.init != options.out) {
    NJ_ASSIGN_OR_RETURN(input.replaced_, ReadManifestIfAny(options.out));
  }
  if (input.replaced_) night.set_replaced_history(InputHistoryName(input.replaced_->job()));
  night.set_settings(DigestSettings(request.given, input.parent_ ? input.parent_->id() : ""));
  night.set_listing(listing);
  night.set_content(content);
  night.set_inodes(DigestInodes(train.files));
  for (const std::string& path : options.data) night.add_data(PublicUrl(path));
  for (const BlobInfo& file : train.files) night.add_files(IdentifyFile(file));
  const std::vector<uint32_t> inodes = StampInodes(train.files);
  if (std::ranges::any_of(inodes, std::identity())) {
    night.mutable_file_inodes()->Assign(inodes.begin(), inodes.end());
  }
  for (const std::string& name : IdColumns(train.spec)) night.mutable_ids()->add_columns(name);
  if (CanBeReplayed(options)) RecordArguments(request, night);
  night.set_accepts_overlap(AcceptsOverlap(options));
  night.set_accepts_copies(AcceptsCheck(options, kCopiesCheck));
  // Nothing here could tell whether a custom worker's code has changed.
  night.set_may_replace(request.fresh || options.no_publish || HasCustomWorker(options.model));
  return input;
}

absl::StatusOr<KnownFiles> NightlyInput::FindIn(NightList nights) const {
  // These files only look like that night's. The master will compare their rows.
  std::erase_if(nights, [&](const pb::TrainedNight* night) {
    return IsOtherContent(night->content(), night_.content()) &&
           (night->listing() == night_.listing() ||
            std::ranges::equal(night->files(), night_.files()));
  });
  KnownFiles known = FindKnownFiles(nights, train_->files);
  // A night that no longer lists its files is still known by the digest of that list.
  if (!known.all && std::ranges::any_of(nights, [&](const pb::TrainedNight* night) {
        return night->listing() == night_.listing() && night->files().empty();
      })) {
    known = {.all = true, .by_stamp = std::vector<size_t>(train_->files.size())};
    std::iota(known.by_stamp.begin(), known.by_stamp.end(), 0);
  }
  // The job is about to be skipped, which must not rest on sizes and times alone.
  if (known.all) NJ_RETURN_IF_ERROR(ProveUnchanged(nights, *train_, known));
  return known;
}

absl::StatusOr<std::optional<pb::JobSpec>> NightlyInput::FindFinished() const {
  const JobOptions& options = request_->job;
  if (options.only_new && !request_->replayed && parent_) {
    // --accept overlap is for files that have changed, and not for those that another command has
    // trained while this one waited for its turn.
    const TrainedFiles trained(history_, *parent_);
    for (int i = 0; const BlobInfo& file : train_->files) {
      const uint32_t inode = night_.file_inodes().empty() ? 0 : night_.file_inodes(i++);
      if (!trained.HasUntouched(file, inode)) continue;
      return absl::InvalidArgumentError("another command has trained " + PublicUrl(file.url));
    }
  }
  if (train_->estimated_rows == 0 || AcceptsOverlap(options)) return std::nullopt;
  NJ_ASSIGN_OR_RETURN(std::optional<pb::JobSpec> finished, FindSameJobInOut());
  if (finished) return finished;
  NJ_ASSIGN_OR_RETURN(const KnownFiles known, FindIn(NightsOf(history_)));
  if (known.all && options.init == options.out) {
    NJ_RETURN_IF_ERROR(CheckHolder(options.out, parent_->id()));
    return parent_;
  }
  if (!known.any()) return std::nullopt;
  return absl::InvalidArgumentError(DescribeOverlap(options.init, train_->files, known));
}

absl::StatusOr<std::optional<pb::JobSpec>> NightlyInput::FindHolderOfRows() const {
  const JobOptions& options = request_->job;
  if (train_->estimated_rows == 0 || AcceptsOverlap(options) || options.init != options.out) {
    return std::nullopt;
  }
  // Files that cannot be read show nothing, and the refusal has the better explanation.
  if (!HasTrainedRows(NightsOf(history_), *train_).value_or(false)) return std::nullopt;
  NJ_RETURN_IF_ERROR(CheckHolder(options.out, parent_->id()));
  return parent_;
}

// A job that does not start from --out replaces the model there. That is what an experiment with
// other settings wants, but a repeat of the first night would throw away all the later ones.
absl::StatusOr<std::optional<pb::JobSpec>> NightlyInput::FindSameJobInOut() const {
  const std::string& out = request_->job.out;
  if (!replaced_ || night_.may_replace()) return std::nullopt;
  const auto history = ReadHistoryToReplace(out, *replaced_, /*waives=*/false);
  NJ_RETURN_IF_ERROR(history.status());
  for (const pb::TrainedNight& night : history->nights()) {
    if (night.settings() != night_.settings() || night.job().empty()) continue;
    // With no later night to lose, training again is the safe answer to any change.
    const bool is_last = night.job() == replaced_->job().id();
    if (is_last && night.listing() != night_.listing()) continue;
    NJ_ASSIGN_OR_RETURN(const KnownFiles known, FindIn({&night}));
    // The master could not tell these files from a new start, and the later nights would be lost.
    if (!known.all && !is_last && !known.unproven.empty()) {
      return absl::InvalidArgumentError(DescribeOverlap(out, train_->files, known));
    }
    if (!known.all && !is_last && LacksFingerprint(night) &&
        !AcceptsCheck(request_->job, kUncomparedCheck)) {
      return RefusedInput(
          {{kUncomparedCheck,
            "this job may repeat the model's first night, whose rows an earlier release did not "
            "record, and it would replace all later nights"}});
    }
    // Fewer of its files are a new start.
    if (!known.all || std::cmp_greater(night.files_size(), train_->files.size())) continue;
    const absl::Status sound = VerifyChecksums(out, *replaced_);
    if (is_last && absl::IsDataLoss(sound)) continue;
    NJ_RETURN_IF_ERROR(SuggestRollback(sound, out));
    return replaced_->job();
  }
  return std::nullopt;
}

// InvalidArgument if the parent had some of the rows under other columns.
absl::StatusOr<std::vector<Obstacle>> NightlyInput::CompareWithSeries() {
  const JobOptions& options = request_->job;
  NJ_ASSIGN_OR_RETURN(
      std::vector<Obstacle> obstacles,
      FindUncomparedNights(*train_, options.init, parent_ ? &parent_->input() : nullptr, history_));
  // A replayed night has been added to this very parent before.
  if (parent_ && history_.nights().empty() && !request_->replayed) {
    obstacles.push_back(
        {"the model has no record of its earlier nights, so a repeat of their rows "
         "would go unnoticed. Accept this once"});
  }
  NJ_ASSIGN_OR_RETURN(
      const AcrossColumns across,
      CompareAcrossColumns(*train_, options.init, MayReadToCompare(options), history_));
  if (across.known) {
    return absl::InvalidArgumentError(DescribeOverlap(options.init, train_->files, *across.known));
  }
  obstacles.insert(obstacles.end(), across.obstacles.begin(), across.obstacles.end());
  return obstacles;
}

absl::Status NightlyInput::Admit(const InputSurvey& eval, pb::GatePlan& plan) {
  const JobOptions& options = request_->job;
  Findings findings;
  const absl::CivilHour now = absl::ToCivilHour(absl::Now(), absl::LocalTimeZone());
  for (const InputSurvey* input : {train_, &eval}) {
    CheckEmptyFolders(*input, options.may_be_empty, now, findings);
  }
  NJ_RETURN_IF_ERROR(CheckFirstIds(*train_, findings));
  if (parent_) NoteChangeOfColumns(parent_->input(), train_->spec, history_);
  if (AcceptsOverlap(options) && !MayReadToCompare(options)) {
    ForgetSamplesWithoutIds(train_->spec, history_);
  }
  const bool is_series = parent_ || options.first_night;
  if (is_series && train_->estimated_rows > 0 && !AcceptsOverlap(options)) {
    NJ_ASSIGN_OR_RETURN(const std::vector<Obstacle> obstacles, CompareWithSeries());
    if (parent_) findings.Complete({Check::kUncompared});
    for (const Obstacle& obstacle : obstacles) {
      if (!obstacle.columns.empty()) findings.LiftColumns(plan, train_->spec, obstacle.spec);
      if (HasAcceptedLossOf(obstacle.columns, plan, findings)) continue;
      findings.AddQuotingValues(Check::kUncompared, obstacle.columns,
                                obstacle.reason + obstacle.read_error, obstacle.reason);
    }
  }
  const std::vector<Refusal> refusals = findings.Settle(plan);
  return refusals.empty() ? absl::OkStatus() : RefusedInput(refusals);
}

// The master compares the night with the parent's nights, and with those of a model that it
// replaces.
bool NightlyInput::NeedsFirstIdHash() const {
  if (std::ranges::any_of(history_.nights(), HasFirstIdHash)) return true;
  return replaced_ && !replaced_->parent_job.empty() && !replaced_->job().input().id().empty() &&
         replaced_->job().inputs().id_hashes() != pb::InputSummary::SECOND;
}

pb::InputSummary NightlyInput::Summary(const InputSurvey& eval) const {
  pb::InputSummary summary = SampleBoundsOf(*train_);
  const auto report = [](const std::vector<std::string>& paths, auto* reported) {
    for (const std::string& path : std::span(paths).first(std::min(paths.size(), kPathsToReport))) {
      reported->Add(PublicUrl(path));
    }
  };
  report(request_->job.data, summary.mutable_data());
  report(request_->job.eval, summary.mutable_eval());
  summary.set_id_hashes(NeedsFirstIdHash() ? pb::InputSummary::BOTH : pb::InputSummary::SECOND);
  summary.set_files(train_->files.size());
  summary.set_bytes(train_->bytes);
  summary.set_held_out_bound(SampleBound(kSampledHeldOutRows, eval.estimated_rows));
  return summary;
}

absl::Status NightlyInput::Record(const pb::JobSpec& job) && {
  if (parent_ && parent_->id() != job.init_job()) {
    return absl::AbortedError(job.init() + " got another model meanwhile; run the command again");
  }
  NJ_RETURN_IF_ERROR(ClaimCandidate(job));
  night_.set_job(job.id());
  AddNight(std::move(night_), history_);
  NJ_RETURN_IF_ERROR(WriteInputHistory(history_, job));
  HoldParent(job);
  // Until it was held, a publication in the folder of --init could remove the parent.
  if (parent_ && absl::IsNotFound(ReadParentManifest(job).status())) {
    ReleaseParent(job);
    RemoveBlob(InputHistoryUrl(job.out(), job)).IgnoreError();
    return absl::AbortedError(job.init() + " got another model meanwhile; run the command again");
  }
  return absl::OkStatus();
}

absl::Status CheckHolder(const std::string& folder, const std::string& job) {
  NJ_ASSIGN_OR_RETURN(const Manifest current, ReadManifest(folder));
  if (!job.empty() && current.job().id() != job) {
    return absl::AbortedError(folder + " got another model meanwhile; run the command again");
  }
  // After a loss of power, the night is not safe in the model just because it is listed.
  return SuggestRollback(VerifyChecksums(folder, current), folder);
}

absl::StatusOr<bool> IsInputUnchanged(const pb::JobSpec& job, const Manifest& version,
                                      const InputSurvey& train) {
  const absl::StatusOr<pb::InputHistory> history = ReadInputHistory(job.out(), version);
  if (IsTransient(history.status())) return history.status();
  KnownFiles known;
  if (history.ok() && !history->nights().empty()) {
    const NightList last{NightsOf(*history).back()};
    known = FindKnownFiles(last, train.files);
    if (known.all) NJ_RETURN_IF_ERROR(ProveUnchanged(last, train, known));
  } else {
    known.unproven.resize(train.files.size());
    std::iota(known.unproven.begin(), known.unproven.end(), 0);
  }
  if (known.all || !known.changed.empty() || job.init() != job.out()) return known.all;
  return absl::InvalidArgumentError(DescribeOverlap(job.out(), train.files, known));
}

absl::Status StartFirstNightFromNothing(JobOptions& options) {
  const std::string home = FolderOf(options.init);
  if (home.empty() || !IsSameFolder(home, options.out)) return absl::OkStatus();
  options.init.replace(0, home.size(), options.out);  // So that later code need only compare text.
  if (options.init != options.out) return absl::OkStatus();
  const absl::Status found = ReadManifest(options.out).status();
  if (!absl::IsNotFound(found)) return found;
  // A folder that has lost only its report.json must not quietly forget every night.
  NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(options.out));
  // The job that made this version may be resumed. PrepareModelFolders refuses a new one.
  if (folder.SoleUnreportedVersion() == nullptr) {
    NJ_RETURN_IF_ERROR(SuggestRollback(folder.damage(), options.out));
  }
  if (folder.current() != nullptr) return absl::OkStatus();  // It has just been published.
  options.init.clear();
  options.first_night = true;
  return absl::OkStatus();
}

}  // namespace nightjar
