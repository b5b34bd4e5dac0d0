#include "registry/gate/repeats.h"
#include "job/label_totals.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "data/input/read/tallying_reader.h"
#include "registry/gate/findings.h"
#include "registry/gate/model_checks.h"
#include "registry/gate/refusal.h"
#include "registry/gate/unweighed_clicks.h"
#include "registry/gate/watched_rows.h"
#include "registry/model_io/checked_file.h"
#include "registry/model_io/cleaning.h"
#include "registry/model_io/export.h"
#include "registry/model_io/file_details.h"
#include "registry/model_io/fingerprint.h"
#include "registry/model_io/id_prints.h"
#include "registry/model_io/metrics.h"
#include "registry/model_io/redaction.h"
#include "registry/model_io/upgrade/upgrade.h"

namespace nightjar {
namespace {

constexpr uint64_t kToyRows = 20;  // So few may be both trained and held out by chance.
constexpr uint64_t kUnknownDigest = 1;

void CheckIdsDiffer(const IdPrints& ids, std::span<const BlobInfo> files, Findings& findings) {
  const std::optional<std::string> duplicates = ids.DescribeDuplicates(files);
  if (!duplicates) return;
  findings.Add(Check::kCopies, *duplicates +
                                   ". Either rows were delivered twice, or --id does not name a "
                                   "single row and needs another column");
}

// One job's rows against each other and against the nights before it.
class RepeatJudge {
 public:
  RepeatJudge(pb::JobSpec& job, pb::InputPlan& input, pb::InputHistory& history)
      : job_(job), input_(input), history_(history), tonight_(*history.mutable_nights()->rbegin()) {
    earlier_ = NightsOf(history);
    earlier_.pop_back();
  }

  absl::Status ReadReplacedHistory() {
    const std::optional<FolderFile> list = ParseFolderFile(tonight_.replaced_history());
    if (!list) return absl::OkStatus();
    const absl::StatusOr<Manifest> version = ReadVersionOfJob(job_.out(), list->job);
    // If another job has dropped that version meanwhile, there is nothing left to protect.
    if (absl::IsNotFound(version.status())) return absl::OkStatus();
    NJ_RETURN_IF_ERROR(version.status());
    NJ_ASSIGN_OR_RETURN(replaced_,
                        ReadHistoryToReplace(job_.out(), *version,
                                             tonight_.may_replace() || tonight_.accepts_overlap()));
    return absl::OkStatus();
  }

  // Adds the fingerprint to tonight's entry of the history.
  absl::Status CheckTrainingRows(const pb::Publication& publication) {
    tonight_.mutable_rows();
    if (upgrade::IsOldJob(job_)) return absl::OkStatus();
    const pb::ModelPart& keeper = publication.parts(kTallyKeeper);
    NJ_ASSIGN_OR_RETURN(const Tallies tallies, ReadTallies(job_, keeper));
    NJ_ASSIGN_OR_RETURN(std::vector<BlobInfo> planned, FilesOf(input_.train()));
    const std::vector<BlobInfo> files = InListedOrder(std::move(planned));
    const uint32_t epochs = std::max(job_.epochs(), 1U);
    const InputPrints prints(tallies, files, job_.inputs().sample_bound(), epochs, job_.input(),
                             job_.inputs().click_bound());
    const uint64_t trained = publication.status().rows_trained();
    counts_agree_ = prints.rows() * epochs == trained;
    if (!counts_agree_) {
      // What a custom worker counts as a trained row is its own affair. But an older release's
      // tallies have only this count to vouch for them.
      const bool verified = keeper.has_tallies_checksum() || tallies.Sorted().empty();
      if (job_.model() != pb::JobSpec::CUSTOM || !verified) {
        return absl::DataLossError(absl::StrCat(
            "the job trained ", trained, " rows, but its tallies have ", prints.rows() * epochs,
            ", so they cannot be checked for repeats. Repeat the command or, if that fails too, "
            "add --fresh"));
      }
    }
    if (prints.rows() == 0) {
      tonight_.mutable_rows()->set_bound(job_.inputs().sample_bound());  // See LacksFingerprint.
      return absl::OkStatus();
    }
    prints.StoreIn(tonight_);
    if (counts_agree_) StoreFileDetails(tallies, files, epochs, tonight_);
    // A file without tallies may have been read under an older release, and so need not be empty.
    if (!counts_agree_) std::ranges::replace(*tonight_.mutable_file_digests(), 0U, kUnknownDigest);
    if (!job_.input().id().empty()) {
      ids_.emplace(tallies, files, job_.inputs().sample_bound(), epochs);
      ids_->StoreIn(*tonight_.mutable_ids());
      const pb::InputSummary::IdHashes hashes = job_.inputs().id_hashes();
      tonight_.mutable_ids()->set_has_second_hash(hashes != pb::InputSummary::FIRST);
      if (hashes == pb::InputSummary::BOTH) {
        first_ids_.emplace(tallies, files, job_.inputs().sample_bound(), epochs,
                           IdTally::kFirstHash);
      }
    }
    has_watched_rows_ = TrainedOnWatchedRows(job_, tallies);
    if (!tonight_.accepts_overlap()) CheckOverlap(prints, files);
    if (verdict_.held()) return absl::OkStatus();
    // The gate's later checks see no tallies.
    CheckUnweighedClicks(job_, tallies, LabelsIn(publication.status().counters()), findings_);
    if (tonight_.accepts_copies()) return absl::OkStatus();
    if (ids_) {
      CheckIdsDiffer(*ids_, files, findings_);
    } else if (const auto copy = prints.FindCopy()) {
      findings_.Add(Check::kCopies,
                    absl::StrCat(PublicUrl(files[copy->first].url), " and ",
                                 PublicUrl(files[copy->second].url), " hold the same rows"));
    }
    return absl::OkStatus();
  }

  absl::Status CheckHeldOutRows(pb::EvalSums& sums) {
    if (!input_.gate().has_sample() || verdict_.held()) return absl::OkStatus();
    // The check `held-out` has the better explanation for rows that have lost all their clicks.
    if (Summarize(sums).label_mean == 0) return absl::OkStatus();
    Tallies tallies;
    tallies.Add(sums.tallies());
    PlannedSplits splits;
    for (const pb::Split& split : input_.eval()) {
      if (split.purpose() == pb::Split::HELD_OUT) *splits.Add() = split;
    }
    NJ_ASSIGN_OR_RETURN(std::vector<BlobInfo> files, FilesOf(splits));
    const auto find_in = [&](const NightList& nights) {
      const InputPrints prints(tallies, files, job_.inputs().held_out_bound(), 1, job_.input());
      return prints.rows() < kToyRows ? InputPrints::Shared()
                                      : prints.FindIn(nights, InputPrints::Least::kAFifth);
    };
    if (const InputPrints::Shared shared = find_in({&tonight_});
        shared.any() || has_watched_rows_) {
      const std::string of =
          shared.files.empty() ? "" : " of " + PublicUrl(files[shared.files[0]].url);
      findings_.Add(Check::kHeldOutOverlap, absl::StrCat("--data has the held-out rows", of));
      return absl::OkStatus();
    }
    if (!ComparesHeldOutRows(job_)) return absl::OkStatus();
    const bool is_parent = job_.baseline().model().job().id() == job_.init_job();
    const NightList previous = is_parent ? earlier_ : NightsOf(replaced_);
    // The comparison has left these out already.
    for (const size_t index : FindKnownFiles(previous, files).some) files[index].url.clear();
    if (!find_in(previous).any()) return absl::OkStatus();
    job_.no_worse() ? findings_.Add(Check::kHeldOutOverlap, kPreviousSawHeldOut)
                    : spdlog::warn(kPreviousSawHeldOut);
    sums.clear_comparison();
    job_.clear_baseline();
    return absl::OkStatus();
  }

  // Release 0.2.0 compared only a sample of a night of over 1,000 files before training, and left
  // the rest to its master. Such a night is probably sound, so JudgeModel makes the objection: the
  // model is then kept as a refused version, which `promote` can take.
  void CheckOldJob() {
    if (!upgrade::IsOldJob(job_) || job_.init().empty() || tonight_.accepts_overlap()) return;
    input_.mutable_gate()->set_uncompared(
        "release 0.2.0 began this job, whose files can no longer be compared with the earlier "
        "nights");
  }

  std::optional<pb::RepeatVerdict> Settle() {
    for (const Refusal& objection : findings_.Settle(*input_.mutable_gate())) {
      pb::Finding& refusal = *verdict_.add_refusals();
      refusal.set_check(objection.check);
      refusal.set_reason(objection.reason);
    }
    return verdict_.ByteSizeLong() > 0 ? std::optional(verdict_) : std::nullopt;
  }

 private:
  // The order of TrainedNight.files. The plan lacks those that can hold no row.
  std::vector<BlobInfo> InListedOrder(std::vector<BlobInfo> planned) const {
    absl::flat_hash_map<uint64_t, BlobInfo*> by_identity;
    for (BlobInfo& file : planned) by_identity[IdentifyFile(file)] = &file;
    std::vector<BlobInfo> files;
    for (const uint64_t identity : tonight_.files()) {
      const BlobInfo* file = by_identity[identity];
      files.push_back(file != nullptr ? *file : BlobInfo());
    }
    return files;
  }

  // Ids alone decide for a night that has the same --id. Any other is compared by its features.
  InputPrints::Shared FindShared(const InputPrints& prints, const NightList& nights) const {
    NightList by_ids;
    NightList by_features;
    for (const pb::TrainedNight* night : nights) {
      (HasSameIds(*night, job_.input()) ? by_ids : by_features).push_back(night);
    }
    InputPrints::Shared shared = prints.FindIn(by_features);
    if (ids_) ids_->FindIn(by_ids, tonight_, shared);
    std::erase_if(by_ids, [](const pb::TrainedNight* night) { return !HasFirstIdHash(*night); });
    if (!first_ids_ || by_ids.empty()) return shared;
    first_ids_->FindIn(by_ids, tonight_, shared);
    // The first hash kept a time's zone, which Parquet has lost. Only the rows then show a repeat.
    shared.regrouped |= !RowsAreTotals(job_.input()) && prints.rows() > kToyRows &&
                        std::ranges::any_of(by_ids, [&](const pb::TrainedNight* night) {
                          return night->rows().digest() == tonight_.rows().digest();
                        });
    return shared;
  }

  // Ratings need no --id, unless the same users rate the same items night after night.
  void CheckRatingsAreNew(const InputPrints& prints) {
    if (job_.input().format() != pb::InputSpec::RATINGS) return;
    const auto recurs = [&](const pb::TrainedNight* night) {
      return !HasSameIds(*night, job_.input()) && prints.SharesMostKeys(*night);
    };
    const size_t waived = ids_ ? std::min<size_t>(history_.waived_nights(), earlier_.size()) : 0;
    if (std::ranges::none_of(std::span(earlier_).subspan(waived), recurs)) return;
    history_.set_waived_nights(earlier_.size());
    findings_.Add(
        Check::kUncompared,
        absl::StrCat("most pairs of user and item were in an earlier night too, so a repeated "
                     "rating cannot be told from a new one. ",
                     ids_ ? "That night had no such --id. Accept this once"
                          : "Name the columns that identify a row across all nights, with a line "
                            R"(such as id = ["user", "item", "timestamp"] in the job file)"));
  }

  void CheckOverlap(const InputPrints& prints, std::span<const BlobInfo> files) {
    InputPrints::Shared shared = FindShared(prints, earlier_);
    // The model has these rows, but with other labels or dates.
    if (shared.all) {
      if (std::vector<size_t> corrected = FindCorrectedFiles(tonight_, earlier_);
          !corrected.empty()) {
        shared = {.files = corrected, .partly = corrected};
      }
    }
    // A fingerprint that may be partial can refuse a night, but must not skip it.
    if (shared.all && counts_agree_ && job_.init() == job_.out()) return verdict_.set_held(true);
    const auto refuse = [&](const std::string& model, const NightList& nights,
                            const InputPrints::Shared& found) {
      const KnownFiles known{.some = found.files,
                             .changed = AtKnownPlaces(nights, files, found.partly)};
      const char* const doubt =
          ids_ ? ". If the rows are new and only their ids recur, add the date's column to --id"
               : ". If the rows are new, as those of small sorted nights may be, let --id name "
                 "the columns that identify a row";
      verdict_.set_overlap(DescribeOverlap(model, files, known) + doubt);
    };
    if (shared.any()) return refuse(job_.init(), earlier_, shared);
    CheckRatingsAreNew(prints);
    // To train an earlier night of the model in --out from its start would lose the later ones.
    for (int i = 0; i + 1 < replaced_.nights_size() && !tonight_.may_replace(); ++i) {
      const pb::TrainedNight& night = replaced_.nights(i);
      if (night.settings() != tonight_.settings()) continue;
      const NightList one{&night};
      const InputPrints::Shared found = FindShared(prints, one);
      if (HasSameIds(night, job_.input()) && !found.any()) continue;
      if (counts_agree_ && night.rows().digest() == tonight_.rows().digest())
        return verdict_.set_held(true);
      if (prints.NearlyEquals(night)) return refuse(job_.out(), one, found);
    }
  }

  pb::JobSpec& job_;
  pb::InputPlan& input_;
  pb::InputHistory& history_;
  pb::TrainedNight& tonight_;
  NightList earlier_;
  pb::InputHistory replaced_;
  std::optional<IdPrints> ids_;        // Tonight's, if the job has --id.
  std::optional<IdPrints> first_ids_;  // Likewise by the first hash, if an earlier night has that.
  bool has_watched_rows_ = false;
  bool counts_agree_ = true;  // The tallies have as many rows as the steps.
  Findings findings_;
  pb::RepeatVerdict verdict_;
};

}  // namespace

std::optional<std::string> FindHeldOutFile(const InputSurvey& train, const InputSurvey& eval) {
  absl::flat_hash_set<std::string_view> urls;
  for (const BlobInfo& file : eval.files) urls.insert(file.url);
  for (const BlobInfo& file : train.files) {
    if (urls.contains(file.url)) {
      return "the held-out file " + PublicUrl(file.url) + " is also in --data";
    }
  }
  return std::nullopt;
}

absl::Status CheckFirstIds(const InputSurvey& train, Findings& findings) {
  constexpr uint64_t kRecords = 4096;
  if (train.spec.id().empty()) return absl::OkStatus();
  const auto files = std::span(train.files).first(std::min<size_t>(train.files.size(), 4));
  pb::InputSummary all_ids;
  all_ids.set_sample_bound(UINT64_MAX);
  all_ids.set_id_hashes(pb::InputSummary::SECOND);
  Rows rows;
  Tallies tallies;
  NJ_RETURN_IF_ERROR(TallyingReader(train.spec, WholeFiles(files), all_ids)
                         .Read(kRecords, rows, tallies)
                         .status());
  CheckIdsDiffer(IdPrints(tallies, files, UINT64_MAX, 1), files, findings);
  return absl::OkStatus();
}

InputSurvey HeldOutNewTo(const pb::InputHistory& history, const InputSurvey& eval) {
  const KnownFiles seen = FindKnownFiles(NightsOf(history), eval.files);
  InputSurvey rest{.spec = eval.spec};
  if (seen.some.empty()) return eval;
  for (size_t i = 0; i < eval.files.size(); ++i) {
    if (std::ranges::binary_search(seen.some, i)) continue;
    rest.files.push_back(eval.files[i]);
    rest.texts.push_back(eval.texts[i]);
    rest.bytes += eval.files[i].size;
  }
  const double share =
      static_cast<double>(rest.text_bytes()) / static_cast<double>(eval.text_bytes());
  rest.estimated_rows = std::llround(share * static_cast<double>(eval.estimated_rows));
  return rest;
}

absl::StatusOr<std::optional<pb::RepeatVerdict>> JudgeRepeats(pb::JobSpec& job,
                                                              pb::InputPlan& input,
                                                              pb::Publication& publication) {
  // The job's history is complete already, or it has none.
  if (job.inputs().history_checksum() != 0 || !job.has_inputs()) return std::nullopt;
  NJ_RETURN_IF_ERROR(CheckOutKnowsJob(job));
  uint64_t stored_checksum = 0;
  NJ_ASSIGN_OR_RETURN(pb::InputHistory history, ReadOwnHistory(job, &stored_checksum));
  // An earlier master may have completed the history, and published, which removes the tallies.
  const bool incomplete = !history.nights().rbegin()->has_rows();
  RepeatJudge judge(job, input, history);
  NJ_RETURN_IF_ERROR(judge.ReadReplacedHistory());
  if (incomplete) NJ_RETURN_IF_ERROR(judge.CheckTrainingRows(publication));
  judge.CheckOldJob();
  NJ_RETURN_IF_ERROR(judge.CheckHeldOutRows(*publication.mutable_eval()));
  if (std::optional<pb::RepeatVerdict> verdict = judge.Settle()) {
    NJ_RETURN_IF_ERROR(WriteBlob(VerdictUrl(job), Sealed(SerializeRedacted(*verdict))));
    return verdict;
  }
  if (!upgrade::IsOldJob(job)) {
    // Not only if `incomplete`: an earlier master may have died before it published.
    const absl::StatusOr<Tallies> tallies = ReadTallies(job, publication.parts(kTallyKeeper));
    if (IsTransient(tallies.status())) return tallies.status();
    if (tallies.ok()) {
      NoteCountedNullWords(*tallies, *job.mutable_input());
      AddTalliedDoubts(*tallies, std::max(job.epochs(), 1U), *job.mutable_input());
    }
  }
  // These bytes depend only on the tallies, so masters that race write the same.
  if (incomplete) NJ_RETURN_IF_ERROR(WriteInputHistory(history, job));
  job.mutable_inputs()->set_history_checksum(incomplete ? ChecksumOf(history) : stored_checksum);
  return std::nullopt;
}

std::optional<pb::RepeatVerdict> TakeVerdict(const pb::JobSpec& job) {
  const absl::StatusOr<std::string> bytes = ReadSealed(VerdictUrl(job));
  pb::RepeatVerdict verdict;
  if (!bytes.ok() || !verdict.ParseFromString(*bytes)) return std::nullopt;
  const absl::StatusOr<ModelFolder> folder = ModelFolder::Read(job.out());
  if (!folder.ok()) return verdict;  // The next publication removes the files.
  if (folder->FindJob(job.id()) != nullptr) return std::nullopt;
  RemoveFilesOfJob(*folder, job);
  return verdict;
}

absl::Status RefusedRepeats(const pb::RepeatVerdict& verdict) {
  if (!verdict.overlap().empty()) return absl::InvalidArgumentError(verdict.overlap());
  std::vector<Refusal> refusals;
  for (const pb::Finding& finding : verdict.refusals()) {
    refusals.push_back({finding.check(), finding.reason()});
  }
  return RefusedInput(refusals);
}

}  // namespace nightjar
