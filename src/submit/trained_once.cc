#include "submit/trained_once.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <xxhash.h>

#include <filesystem>
#include <iostream>

#include "model_io/model_folder.h"

namespace nightjar {
namespace {

constexpr size_t kFilesToName = 5;
constexpr size_t kPathsToReport = 100;
constexpr size_t kMostFilesReadAtSubmission = 1000;
constexpr size_t kSampledFiles = 128;
constexpr char kChanged[] = ", which have since grown or changed";

bool AcceptsOverlap(const JobOptions& options) {
  return std::ranges::count(options.accept, "overlap") > 0;
}

// Leaves out the options that do not change what is learnt from the files.
uint64_t DigestSettings(const JobRequest& request, const std::optional<pb::JobSpec>& parent) {
  std::string text = parent ? parent->id() : "";
  for (const auto& [name, value] : request.given) {
    if (name == "data" || name == "out" || name == "init" || name == "accept") continue;
    absl::StrAppend(&text, "\n", name, "=", value);
  }
  return XXH3_64bits(text.data(), text.size());
}

bool IsSameFolder(const std::string& a, const std::string& b) {
  if (IsRemoteUrl(a) || IsRemoteUrl(b)) return JoinUrl(a, "") == JoinUrl(b, "");
  std::error_code error;
  return a == b || std::filesystem::equivalent(a, b, error);
}

struct NightFiles {
  std::span<const BlobInfo> files;
  const pb::InputSpec& spec;
  const pb::TrainedNight& hashes;
};

absl::Status RefuseOverlap(const NightFiles& night, const std::string& model,
                           const std::vector<size_t>& files, const char* how) {
  std::vector<std::string> names;
  size_t count = files.size();
  for (const size_t index : files) {
    if (names.size() == kFilesToName) break;
    const std::string& url = night.files[index].url;
    // The files of hours without traffic, which hold just a header, are alike on every night.
    const absl::StatusOr<InputSurvey> alone = SurveyInput({url}, night.spec);
    alone.ok() && alone->estimated_rows == 0 ? void(--count) : names.push_back(PublicUrl(url));
  }
  if (names.empty()) return absl::OkStatus();
  if (count > names.size()) names.push_back(absl::StrCat("and ", count - names.size(), " more"));
  return absl::InvalidArgumentError(
      absl::StrCat("the model in ", model, " already holds ", count, " of these ",
                   night.files.size(), " files", how, ": ", absl::StrJoin(names, ", "),
                   ". Leave them out, roll the model back to before them, or train on their rows "
                   "again with --accept overlap"));
}

absl::Status RefuseEdited(const NightFiles& night, const pb::InputHistory& history,
                          const std::string& model) {
  NJ_ASSIGN_OR_RETURN(const std::vector<size_t> edited,
                      FindEdited(history, night.hashes, night.files));
  return RefuseOverlap(night, model, edited, kChanged);
}

absl::Status RefuseOverlap(const NightFiles& night, const std::string& model,
                           const Overlap& overlap) {
  NJ_RETURN_IF_ERROR(RefuseOverlap(night, model, overlap.repeated, ""));
  return RefuseOverlap(night, model, overlap.changed, kChanged);
}

}  // namespace

absl::StatusOr<NightlyInput> NightlyInput::Read(const JobRequest& request, const InputSurvey& train,
                                                uint64_t listing) {
  NightlyInput input(request, train);
  if (const std::string& init = request.job.init; !init.empty()) {
    NJ_ASSIGN_OR_RETURN(const Manifest parent, ReadManifest(init));
    input.parent_ = parent.job();
    absl::StatusOr<pb::InputHistory> history = ReadInputHistory(init, parent);
    if (history.ok()) {
      input.history_ = *std::move(history);
    } else if (absl::IsNotFound(history.status())) {
      std::cerr << init << " has no list of the files that it holds, so any may be repeated.\n";
    } else if (!absl::IsDataLoss(history.status())) {
      return history.status();
    } else if (!AcceptsOverlap(request.job)) {
      return absl::DataLossError(absl::StrCat(
          history.status().message(), ". Roll the model back, or go on with --accept overlap"));
    }
  }
  NJ_ASSIGN_OR_RETURN(input.left_to_master_, input.MayLeaveToMaster());
  if (!input.left_to_master_) {
    NJ_ASSIGN_OR_RETURN(input.night_, FingerprintFiles(train.files));
  }
  input.night_.set_accepts_overlap(AcceptsOverlap(request.job));
  input.night_.set_settings(DigestSettings(request, input.parent_));
  input.night_.set_listing(listing);
  return input;
}

// A rerun of a finished night has all of its files in a history, so any sample shows that.
absl::StatusOr<bool> NightlyInput::MayLeaveToMaster() const {
  const JobOptions& options = request_->job;
  const std::vector<BlobInfo>& files = train_->files;
  if (files.size() <= kMostFilesReadAtSubmission) return false;
  if (AcceptsOverlap(options)) return true;
  pb::InputHistory in_out;
  if (options.init != options.out) {
    const absl::StatusOr<Manifest> current = ReadManifest(options.out);
    if (current.ok()) in_out = ReadInputHistory(options.out, *current).value_or(in_out);
  }
  if (history_.nights().empty() && in_out.nights().empty()) return true;
  std::vector<BlobInfo> sample;
  for (size_t i = 0; i < kSampledFiles; ++i) {
    sample.push_back(files[i * (files.size() - 1) / (kSampledFiles - 1)]);
  }
  NJ_ASSIGN_OR_RETURN(const pb::TrainedNight hashes, FingerprintFiles(sample, /*most_bytes=*/1));
  const auto may_hold_some = [&](const pb::InputHistory& history) {
    const Overlap overlap = FindOverlap(history, hashes);
    const auto unlisted = [](const pb::TrainedNight& night) {
      return night.contents().empty() && night.digest() != 0;
    };
    return !overlap.repeated.empty() || !overlap.changed.empty() ||
           std::ranges::any_of(history.nights(), unlisted);
  };
  return !may_hold_some(history_) && !may_hold_some(in_out);
}

absl::StatusOr<std::optional<pb::JobSpec>> NightlyInput::FindFinished() const {
  const JobOptions& options = request_->job;
  if (train_->files.empty() || left_to_master_ || AcceptsOverlap(options)) return std::nullopt;
  const bool in_place = options.init == options.out;
  if (!in_place) {
    NJ_ASSIGN_OR_RETURN(std::optional<pb::JobSpec> finished, FindSameJobInOut());
    if (finished) return finished;
  }
  const NightFiles night{train_->files, train_->spec, night_};
  NJ_RETURN_IF_ERROR(RefuseEdited(night, history_, options.init));
  const Overlap overlap = FindOverlap(history_, night_);
  if (overlap.whole && in_place) {
    // After a loss of power, the night is not safe in the model just because it is listed.
    NJ_ASSIGN_OR_RETURN(const Manifest current, ReadManifest(options.out));
    NJ_RETURN_IF_ERROR(SuggestRollback(CheckWhole(options.out, current), options.out));
    return parent_;
  }
  NJ_RETURN_IF_ERROR(RefuseOverlap(night, options.init, overlap));
  return std::nullopt;
}

// A job that does not start from --out replaces the model there. That is what an experiment with
// other settings wants, but a repeat of the first night would throw away all the later ones.
absl::StatusOr<std::optional<pb::JobSpec>> NightlyInput::FindSameJobInOut() const {
  const JobOptions& options = request_->job;
  // Nothing here could tell whether a custom worker's code has changed.
  if (request_->fresh || options.model == pb::JobSpec::CUSTOM) return std::nullopt;
  const absl::StatusOr<Manifest> current = ReadManifest(options.out);
  if (!current.ok()) return std::nullopt;
  const pb::InputHistory history =
      ReadInputHistory(options.out, *current).value_or(pb::InputHistory());
  for (const pb::TrainedNight& night : history.nights()) {
    if (night.digest() != night_.digest() || night.settings() != night_.settings()) continue;
    // With no later night to lose, training again is the safe answer to a file that was touched.
    if (night.job() == current->job().id() && night.listing() != night_.listing()) continue;
    if (!CheckWhole(options.out, *current).ok()) continue;
    NJ_RETURN_IF_ERROR(RefuseEdited({train_->files, train_->spec, night_}, history, options.out));
    return current->job();
  }
  return std::nullopt;
}

pb::InputSummary NightlyInput::Summary() const {
  pb::InputSummary summary;
  const auto report = [](const std::vector<std::string>& paths, auto* reported) {
    for (const std::string& path : std::span(paths).first(std::min(paths.size(), kPathsToReport))) {
      reported->Add(PublicUrl(path));
    }
  };
  report(request_->job.data, summary.mutable_data());
  report(request_->job.eval, summary.mutable_eval());
  summary.set_files(train_->files.size());
  summary.set_bytes(train_->bytes);
  return summary;
}

absl::Status NightlyInput::Record(pb::JobSpec& job) && {
  if (parent_ && parent_->id() != job.init_job()) {
    return absl::AbortedError(job.init() + " got another model meanwhile; run the command again");
  }
  night_.set_job(job.id());
  AddNight(std::move(night_), history_);
  NJ_RETURN_IF_ERROR(WriteInputHistory(history_, job));
  if (left_to_master_) job.mutable_inputs()->clear_history_checksum();
  return absl::OkStatus();
}

bool IsHistoryIncomplete(const pb::JobSpec& job) {
  return job.inputs().files() > 0 && job.inputs().history_checksum() == 0;
}

absl::Status CompleteHistory(std::span<const BlobInfo> files, pb::JobSpec& job) {
  NJ_ASSIGN_OR_RETURN(pb::InputHistory history, ReadOwnHistory(job));
  // An earlier master may have done it. Masters that race write the same bytes.
  if (history.nights().rbegin()->stride() == 0) {
    NJ_ASSIGN_OR_RETURN(pb::TrainedNight hashes, FingerprintFiles(files));
    hashes.MergeFrom(*history.nights().rbegin());
    history.mutable_nights()->RemoveLast();
    if (!hashes.accepts_overlap()) {
      const NightFiles night{files, job.input(), hashes};
      absl::Status status = RefuseEdited(night, history, job.init());
      if (status.ok()) status = RefuseOverlap(night, job.init(), FindOverlap(history, hashes));
      if (absl::IsInvalidArgument(status)) return absl::AlreadyExistsError(status.message());
      NJ_RETURN_IF_ERROR(status);
    }
    AddNight(std::move(hashes), history);
  }
  return WriteInputHistory(history, job);
}

absl::Status StartFirstNightFromNothing(JobOptions& options) {
  if (options.init.empty() || !IsSameFolder(options.init, options.out)) return absl::OkStatus();
  options.init = options.out;  // So that later code need only compare the two.
  const absl::Status found = ReadManifest(options.out).status();
  if (!absl::IsNotFound(found)) return found;
  // A folder that has lost only its report.json must not quietly forget every night.
  NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(options.out));
  for (const uint32_t number : folder.history().earlier) {
    if (folder.Find(number)->parent_number == 0) continue;
    return SuggestRollback(absl::DataLossError(found.message()), options.out);
  }
  options.init.clear();
  return absl::OkStatus();
}

}  // namespace nightjar
