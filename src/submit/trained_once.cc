#include "submit/trained_once.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <xxhash.h>

#include <filesystem>
#include <iostream>

#include "gate/findings.h"
#include "gate/refusal.h"
#include "model_io/model_folder.h"
#include "model_io/stored_prints.h"

namespace nightjar {
namespace {

constexpr size_t kFilesToName = 5;
constexpr size_t kPathsToReport = 100;
constexpr char kCopiesCheck[] = "copies";

bool AcceptsOverlap(const JobOptions& options) {
  return std::ranges::count(options.accept, "overlap") > 0;
}

bool AcceptsCopies(const JobOptions& options) {
  return std::ranges::any_of(options.accept, [](const std::string& check) {
    return check == kCopiesCheck || check == kEveryCheck;
  });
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

std::string NameSome(const NightFiles& night, const std::vector<size_t>& files) {
  std::vector<std::string> names;
  for (const size_t index : std::span(files).first(std::min(files.size(), kFilesToName))) {
    names.push_back(PublicUrl(night.files[index].url));
  }
  if (files.size() > names.size()) {
    names.push_back(absl::StrCat("and ", files.size() - names.size(), " more"));
  }
  return absl::StrJoin(names, ", ");
}

absl::Status AlreadyHolds(const std::string& model, const std::string& what) {
  return absl::InvalidArgumentError(
      absl::StrCat("the model in ", model, " already holds ", what,
                   ". Leave those rows out, roll the model back to before them, or train on them "
                   "again with --accept overlap"));
}

constexpr char kRegrouped[] = "rows of this input, which came in other files or another order";

absl::Status RefuseOverlap(const NightFiles& night, const std::string& model,
                           const Overlap& overlap) {
  const auto refuse = [&](const std::vector<size_t>& files, const char* how) {
    return AlreadyHolds(model, absl::StrCat(files.size(), " of these ", night.files.size(),
                                            " files", how, ": ", NameSome(night, files)));
  };
  if (!overlap.alike.empty()) {
    // Files that were cut up anew show only at the first, and leaving that out would not do.
    return AlreadyHolds(model, absl::StrCat("rows of this input, such as the first ones of ",
                                            NameSome(night, overlap.Files())));
  }
  if (!overlap.changed.empty())
    return refuse(overlap.changed, ", which have since grown or changed");
  if (!overlap.rewritten.empty()) {
    return refuse(overlap.rewritten, ", which have since been written again and may have changed");
  }
  if (!overlap.repeated.empty()) return refuse(overlap.repeated, "");
  return overlap.regrouped ? AlreadyHolds(model, kRegrouped) : absl::OkStatus();
}

absl::Status RefuseCopies(const NightFiles& night) {
  NJ_ASSIGN_OR_RETURN(const std::optional<FilePair> pair, FindCopy(night));
  if (!pair) return absl::OkStatus();
  return RefusedInput({{kCopiesCheck, absl::StrCat(PublicUrl(night.files[pair->first].url), " and ",
                                                   PublicUrl(night.files[pair->second].url),
                                                   " hold the same rows")}});
}

absl::Status RefuseAnyRepeat(const pb::InputHistory& history, const NightFiles& night,
                             const std::string& model) {
  if (!night.hashes.accepts_copies()) NJ_RETURN_IF_ERROR(RefuseCopies(night));
  if (night.hashes.accepts_overlap()) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const Overlap overlap, FindOverlap(history, night));
  return RefuseOverlap(night, model, overlap);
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
  NJ_ASSIGN_OR_RETURN(input.night_, NightFiles::Read(train, kMostComparedBytes));
  if (train.files.size() > kMostFilesRead) {
    input.sample_ = std::exchange(input.night_, {});
    NJ_ASSIGN_OR_RETURN(input.left_to_master_, input.MayLeaveToMaster());
    if (!input.left_to_master_) {
      NJ_ASSIGN_OR_RETURN(input.night_, NightFiles::ReadStored(train.files, train.spec));
    }
  }
  pb::TrainedNight& night = input.night_.hashes;
  night.set_accepts_overlap(AcceptsOverlap(request.job));
  night.set_accepts_copies(AcceptsCopies(request.job));
  night.set_settings(DigestSettings(request, input.parent_));
  night.set_listing(listing);
  return input;
}

// A rerun of a finished night has all of its files in a history, so any sample shows that.
absl::StatusOr<bool> NightlyInput::MayLeaveToMaster() const {
  const JobOptions& options = request_->job;
  if (AcceptsOverlap(options)) return true;
  pb::InputHistory in_out;
  if (options.init != options.out) {
    const absl::StatusOr<Manifest> current = ReadManifest(options.out);
    if (current.ok()) in_out = ReadInputHistory(options.out, *current).value_or(in_out);
  }
  const auto unlisted = [](const pb::TrainedNight& night) {
    return night.contents().empty() && night.digest() != 0;
  };
  for (const pb::InputHistory* history : {&history_, &std::as_const(in_out)}) {
    NJ_ASSIGN_OR_RETURN(const Overlap overlap, FindOverlap(*history, *sample_));
    if (overlap.any() || std::ranges::any_of(history->nights(), unlisted)) return false;
  }
  return true;
}

absl::StatusOr<std::optional<pb::JobSpec>> NightlyInput::FindFinished() const {
  NJ_ASSIGN_OR_RETURN(std::optional<pb::JobSpec> holder, FindHolder());
  if (holder || AcceptsCopies(request_->job)) return holder;
  if (sample_) NJ_RETURN_IF_ERROR(RefuseCopies(*sample_));
  NJ_RETURN_IF_ERROR(RefuseCopies(night_));
  return std::nullopt;
}

absl::StatusOr<std::optional<pb::JobSpec>> NightlyInput::FindHolder() const {
  const JobOptions& options = request_->job;
  if (train_->files.empty() || left_to_master_ || AcceptsOverlap(options)) return std::nullopt;
  const bool in_place = options.init == options.out;
  if (!in_place) {
    NJ_ASSIGN_OR_RETURN(std::optional<pb::JobSpec> finished, FindSameJobInOut());
    if (finished) return finished;
  }
  NJ_ASSIGN_OR_RETURN(const Overlap overlap, FindOverlap(history_, night_));
  if (overlap.whole && in_place) {
    // After a loss of power, the night is not safe in the model just because it is listed.
    NJ_ASSIGN_OR_RETURN(const Manifest current, ReadManifest(options.out));
    NJ_RETURN_IF_ERROR(SuggestRollback(CheckWhole(options.out, current), options.out));
    return parent_;
  }
  NJ_RETURN_IF_ERROR(RefuseRepeats(history_, overlap, options.init));
  return std::nullopt;
}

// `overlap` is that of `night_`. A sample may show more, but cannot list or count it.
absl::Status NightlyInput::RefuseRepeats(const pb::InputHistory& history, const Overlap& overlap,
                                         const std::string& model) const {
  if (!sample_ || !overlap.Files().empty()) return RefuseOverlap(night_, model, overlap);
  NJ_ASSIGN_OR_RETURN(const Overlap sampled, FindOverlap(history, *sample_));
  return RefuseOverlap(*sample_, model, {.alike = sampled.Files(), .regrouped = sampled.regrouped});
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
  const pb::TrainedNight& tonight = night_.hashes;
  const auto& nights = history.nights();
  for (int i = 0; i < nights.size(); ++i) {
    if (nights[i].settings() != tonight.settings()) continue;
    const bool same_files = nights[i].digest() == tonight.digest();
    // With no later night to lose, training again is the safe answer to a file that was touched.
    const bool is_last = nights[i].job() == current->job().id();
    if (is_last && !(same_files && nights[i].listing() == tonight.listing())) continue;
    if (!CheckWhole(options.out, *current).ok()) continue;
    pb::InputHistory alone;
    if (i > 0 && nights[i - 1].job().empty()) *alone.add_nights() = nights[i - 1];  // Its sample.
    *alone.add_nights() = nights[i];
    // Corrected files may have been trained since.
    NJ_ASSIGN_OR_RETURN(const Overlap overlap, FindOverlap(same_files ? history : alone, night_));
    if (overlap.whole) return current->job();
    // Anything but the same rows is a new start, such as one on the last month's logs.
    const bool same_count = nights[i].contents_size() == tonight.contents_size();
    if (same_count && (sample_ || overlap.Files().size() == night_.files.size())) {
      NJ_RETURN_IF_ERROR(RefuseRepeats(alone, overlap, options.out));
    }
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
  if (sample_) AddNight(std::move(sample_->hashes), history_);
  night_.hashes.set_job(job.id());
  AddNight(std::move(night_.hashes), history_);
  NJ_RETURN_IF_ERROR(WriteInputHistory(history_, job));
  if (left_to_master_) job.mutable_inputs()->clear_history_checksum();
  return absl::OkStatus();
}

bool IsHistoryIncomplete(const pb::JobSpec& job) {
  return job.inputs().files() > 0 && job.inputs().history_checksum() == 0;
}

absl::Status CompleteHistory(std::vector<BlobInfo> files, pb::JobSpec& job) {
  NJ_ASSIGN_OR_RETURN(pb::InputHistory history, ReadOwnHistory(job));
  // An earlier master may have done it. Masters that race write the same bytes.
  if (history.nights().rbegin()->stride() == 0) {
    NJ_ASSIGN_OR_RETURN(NightFiles night, NightFiles::ReadStored(std::move(files), job.input()));
    auto& nights = *history.mutable_nights();
    night.hashes.MergeFrom(*nights.rbegin());
    nights.RemoveLast();
    if (nights.empty()) return absl::DataLossError("the new model's list of files has no sample");
    pb::TrainedNight sample = std::move(*nights.rbegin());
    nights.RemoveLast();
    const absl::Status status = RefuseAnyRepeat(history, night, job.init());
    if (absl::IsInvalidArgument(status)) return absl::AlreadyExistsError(status.message());
    NJ_RETURN_IF_ERROR(status);
    AddNight(std::move(sample), history);
    AddNight(std::move(night.hashes), history);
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
