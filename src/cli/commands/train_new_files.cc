#include "cli/commands/train_new_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>

#include "cli/commands/commands.h"
#include "cli/commands/conclusion.h"
#include "cli/submit/content_digest.h"
#include "cli/submit/new_files.h"
#include "cli/submit/screen.h"
#include "cli/submit/trained_once.h"
#include "io/blob/parallel.h"
#include "registry/gate/findings.h"
#include "registry/gate/gate.h"
#include "registry/gate/refusal.h"

namespace nightjar {
namespace {

constexpr char kRetriedFiles[] = "Files that were refused before";

// The input of one job.
struct Lot {
  std::vector<Delivery> deliveries;
  const char* title = "New files";
  absl::Status objection;   // Why it may not share a job, if it may not.
  bool is_settled = false;  // These two are as in RefusedGroup.
  std::string check;

  std::vector<BlobInfo> Files() const {
    std::vector<BlobInfo> files;
    for (const Delivery& one : deliveries) files.insert(files.end(), one.begin(), one.end());
    return files;
  }
};

void AnnounceUnfinished(const std::vector<UnfinishedFile>& files) {
  constexpr size_t kMostNamed = 5;
  for (const UnfinishedFile& file : std::span(files).first(std::min(files.size(), kMostNamed))) {
    std::cerr << PublicUrl(file.url) << " is left for a later run: " << file.sign << ".\n";
  }
  if (files.size() > kMostNamed) std::cerr << "So are " << files.size() - kMostNamed << " more.\n";
}

bool NamesFile(const absl::Status& error, const BlobInfo& file) {
  const std::string text(error.message());
  const std::string url = PublicUrl(file.url);
  for (size_t at = text.find(url); at != text.npos; at = text.find(url, at + 1)) {
    const size_t end = at + url.size();
    if (end == text.size() || !absl::ascii_isalnum(text[end])) return true;
  }
  return false;
}

bool IsRefusal(const absl::Status& result) {
  return ExitCode(result) == kExitBadUsage || ExitCode(result) == kExitRefused;
}

// Each delivery has passed these checks in its screening, so their objection is to all of them. A
// day may show a loss of clicks for which no single hour has clicks enough.
bool IsAboutTotals(const absl::Status& refusal) {
  constexpr std::array<std::string_view, 7> kChecksOfSingleFiles = {
      "uncompared", "copies", "columns", "dates", "lost-clicks", "held-out-overlap", "parent"};
  const std::optional<std::string> report = RefusalReport(refusal);
  if (!report) return false;
  return std::ranges::none_of(nlohmann::json::parse(*report).at("refusals"), [&](const auto& one) {
    return std::ranges::count(kChecksOfSingleFiles, one.value("check", "")) > 0;
  });
}

// The first of the refusal's checks that later hours could talk round, by moving the series.
std::string CheckOfLabels(const absl::Status& refusal) {
  const auto report = nlohmann::json::parse(RefusalReport(refusal).value_or("{}"));
  for (const auto& one : report.value("refusals", nlohmann::json::array())) {
    const std::string check = one.value("check", "");
    if (check == "click-rate" || check == "ratings" || check == "slices" || check == "no-signal")
      return check;
  }
  return "";
}

void WarnOfLostNote(const absl::Status& noted) {
  if (!noted.ok()) std::cerr << "A note in --out is not up to date: " << noted.message() << ".\n";
}

// One choice of files, and its jobs.
class NewFilesTrainer {
 public:
  NewFilesTrainer(const JobRequest& request, NewFiles found,
                  absl::FunctionRef<absl::Status(const JobRequest&)> train, JobEnding& last)
      : request_(request), found_(std::move(found)), train_(train), last_(last) {}

  // False if the files must be chosen again. An error is one that belongs to no file.
  absl::StatusOr<bool> Run() {
    AnnounceUnfinished(found_.unfinished);
    NJ_RETURN_IF_ERROR(MakeLots());
    while (!lots_.empty()) {
      const Lot lot = std::move(lots_.front());
      lots_.pop_front();
      if (has_succeeded_ && !found_.jobs_add_up) {
        Refuse(lot.Files(), lot.objection, /*notes=*/false);
        continue;
      }
      // One refusal is enough to alert the user. The next run begins with another of these lots.
      if (lot.is_settled && !refusals_.empty()) continue;
      const absl::Status result = TrainLot(lot);
      if (result.ok()) {
        if (lots_.empty() || lots_.front().is_settled) RetryForPromotion();
        continue;
      }
      if (!IsRefusal(result) && (ExitCode(result) != kExitFailed || IsTransient(result)))
        return result;
      if (IsRefusal(result) && HasGoneStale(lot)) return false;
      NJ_RETURN_IF_ERROR(IsRefusal(result) ? OnRefusal(lot, result) : OnFailure(lot, result));
    }
    return true;
  }

  // The last refusal comes last, since `promote` can take only that one's version.
  std::vector<absl::Status> Problems() const {
    std::vector<absl::Status> all = found_.problems;
    all.insert(all.end(), refusals_.begin(), refusals_.end());
    return all;
  }
  bool has_succeeded() const { return has_succeeded_; }

 private:
  bool IsLifted(const std::string& check) const {
    const auto lifts = [&](const std::string& name) {
      return name == check || name == kEveryCheck;
    };
    return !check.empty() && std::ranges::any_of(request_.job.accept, lifts);
  }

  absl::Status MakeLots() {
    std::vector<Lot> odd;
    std::vector<Lot> retried;
    std::vector<Delivery> waiting;
    for (const RefusedGroup& group : found_.refused) {
      Lot lot{group.deliveries, kRetriedFiles,
              absl::InvalidArgumentError("a job on them was refused before"), group.is_settled,
              group.check};
      // Files whose fault the user accepts need no job of their own. Where there is only one job,
      // files that may now pass must do so in that one.
      if (!group.is_settled && (IsLifted(group.check) || !found_.jobs_add_up)) {
        std::ranges::move(lot.deliveries, std::back_inserter(waiting));
        continue;
      }
      if (!group.is_settled && group.check.empty()) {
        NJ_ASSIGN_OR_RETURN(lot.deliveries, Screen(group.deliveries, odd));
      }
      (group.is_mended ? odd : retried).push_back(std::move(lot));
    }
    NJ_ASSIGN_OR_RETURN(const std::vector<Delivery> begun, Screen(found_.begun, odd));
    waiting.insert(waiting.end(), found_.arrived.begin(), found_.arrived.end());
    NJ_ASSIGN_OR_RETURN(std::vector<Delivery> arrived, Screen(waiting, odd));
    arrived.insert(arrived.begin(), found_.vouched.begin(), found_.vouched.end());
    lots_ = {odd.begin(), odd.end()};
    // Where all hours have lost clicks, those that pass by luck would excuse the odd ones.
    lots_.insert(found_.jobs_add_up ? lots_.end() : lots_.begin(), Lot{arrived});
    lots_.push_front({begun});
    std::stable_partition(retried.begin(), retried.end(), std::not_fn(&Lot::is_settled));
    lots_.insert(lots_.end(), retried.begin(), retried.end());
    std::erase_if(lots_, [](const Lot& lot) { return lot.deliveries.empty(); });
    return absl::OkStatus();
  }

  // Returns the deliveries that may share a job, and adds a lot for each other one to `apart`.
  absl::StatusOr<std::vector<Delivery>> Screen(const std::vector<Delivery>& deliveries,
                                               std::vector<Lot>& apart) const {
    constexpr size_t kThreads = 4;  // Each holds a sample of up to 32 MiB of text.
    if (deliveries.size() + found_.vouched.size() < 2 || !found_.parent) return deliveries;
    std::vector<absl::Status> objections(deliveries.size());
    const auto screen = [&](size_t i) {
      objections[i] = ScreenDelivery(request_.job, *found_.parent, deliveries[i]);
      return IsTransient(objections[i]) ? objections[i] : absl::OkStatus();
    };
    NJ_RETURN_IF_ERROR(ForEachInParallel(deliveries.size(), screen, kThreads));
    ExcuseRatesOfTrainedFiles(request_.job, deliveries, found_.last_trained, objections);
    std::vector<Delivery> sound;
    for (size_t i = 0; i < deliveries.size(); ++i) {
      if (objections[i].ok() || SaysNoRows(objections[i])) {
        sound.push_back(deliveries[i]);
      } else {
        apart.push_back({{deliveries[i]}, "Files that are unlike the series", objections[i]});
      }
    }
    return sound;
  }

  absl::Status TrainLot(const Lot& lot) {
    const std::vector<BlobInfo> files = lot.Files();
    std::cerr << lot.title << ": " << files.size() << ", from " << PublicUrl(files[0].url)
              << " on.\n";
    JobRequest job = request_;
    job.job.data.clear();
    for (const BlobInfo& file : files) job.job.data.push_back(file.url);
    if (!lot.check.empty() && !IsLifted(lot.check)) {
      job.job.accept.push_back(kStandingMark + lot.check);
    }
    JobEnding ending;
    job.ending = &ending;
    const absl::Status result = train_(job);
    const bool has_no_rows = SaysNoRows(result);
    if (!result.ok() && !has_no_rows) return result;
    if (has_no_rows) {
      std::cerr << "They hold no rows.\n";
    } else {
      has_succeeded_ = true;
      last_ = ending;
    }
    if (!found_.jobs_add_up) return absl::OkStatus();
    // A tiny file may equal an earlier job by chance. Then it is trained with the next new files,
    // whose job a true repeat gets refused.
    if (has_no_rows || (!ending.holder.empty() && has_divided_)) {
      WarnOfLostNote(NoteHeldFiles(request_.job.out, files, ending.holder));
    }
    std::vector<std::string> urls;
    for (const BlobInfo& file : files) urls.push_back(PublicUrl(file.url));
    WarnOfLostNote(UpdateFileNote(request_.job.out, kRefusedNote, {}, urls));
    return absl::OkStatus();
  }

  // `promote` takes a refused version only if no other has been published since its job began.
  void RetryForPromotion() {
    if (!to_promote_ || !found_.jobs_add_up) return;
    refusals_.pop_back();
    lots_.push_front({to_promote_->deliveries, kRetriedFiles, to_promote_->objection, false,
                      to_promote_->check});
    to_promote_.reset();
    has_retried_ = true;
  }

  // While this command waited for its turn, another may have trained some of the files.
  bool HasGoneStale(const Lot& lot) const {
    const absl::StatusOr<NewFiles> now = FindNewFiles(request_.job);
    return now.ok() && !now->HasAll(lot.Files());
  }

  absl::Status OnRefusal(const Lot& lot, const absl::Status& refusal) {
    // A first job has no series by which to judge a single delivery.
    if (lot.deliveries.size() > 1 && found_.parent && found_.jobs_add_up &&
        !IsAboutTotals(refusal)) {
      std::cerr << "That job was refused, so its files are tried in " << lot.deliveries.size()
                << " jobs.\n";
      for (auto one = lot.deliveries.rbegin(); one != lot.deliveries.rend(); ++one) {
        lots_.push_front({{*one}, lot.title});
      }
      has_divided_ = true;
      return absl::OkStatus();
    }
    const std::vector<BlobInfo> files = lot.Files();
    if (SaysOverlap(refusal) && TakeAsCompacted(files)) return absl::OkStatus();
    std::vector<BlobInfo> named;
    std::vector<BlobInfo> others;
    for (const BlobInfo& file : files) (NamesFile(refusal, file) ? named : others).push_back(file);
    if (!named.empty() && OptionsSuitAny(others)) {
      SetApart(lot, named, refusal);
      return absl::OkStatus();
    }
    // No job on the files that were kept apart may take the place of this one.
    const bool is_main = lot.objection.ok() && !has_succeeded_;
    if (is_main && (!found_.parent || !found_.jobs_add_up)) return refusal;
    // A mistake in the options is no verdict on the files.
    Refuse(files, refusal, /*notes=*/!named.empty() || RefusalReport(refusal).has_value());
    if (ExitCode(refusal) == kExitRefused && !has_retried_) {
      to_promote_ = lot;
      to_promote_->check = CheckOfLabels(refusal);
    }
    return absl::OkStatus();
  }

  bool TakeAsCompacted(const std::vector<BlobInfo>& files) const {
    if (!found_.parent || !found_.jobs_add_up) return false;
    const pb::JobSpec& model = found_.parent->job();
    const auto history = ReadInputHistory(request_.job.init, *found_.parent);
    if (!history.ok() || !IsCompactionOfTrained(files, *history, model).value_or(false))
      return false;
    std::cerr << "They have just the rows of trained files, so they count as trained.\n";
    WarnOfLostNote(NoteHeldFiles(request_.job.out, files, model.id()));
    return true;
  }

  // A job that fails on a file that cannot be read would fail again in every run.
  absl::Status OnFailure(const Lot& lot, const absl::Status& failure) {
    std::vector<BlobInfo> unreadable;
    for (const BlobInfo& file : lot.Files()) {
      if (!NamesFile(failure, file)) continue;
      const absl::Status read = TryReading(request_.job, file, /*to_its_end=*/true);
      if (IsTransient(read) || absl::IsNotFound(read) || !NamesFile(read, file)) continue;
      unreadable.push_back(file);
      Refuse({file},
             absl::InvalidArgumentError(
                 absl::StrCat(read.message(), ". Its rows are not trained. Mend it, or remove it")),
             /*notes=*/true);
    }
    if (unreadable.empty()) return failure;
    if (Lot rest = Without(lot, unreadable); !rest.deliveries.empty()) lots_.push_front(rest);
    return absl::OkStatus();
  }

  // A mistake in the options names a file too, but no other file would do better.
  bool OptionsSuitAny(const std::vector<BlobInfo>& files) const {
    const size_t tries = std::min<size_t>(files.size(), 8);
    for (size_t i = 0; i < tries; ++i) {
      const BlobInfo& file = files[i * files.size() / tries];
      if (TryReading(request_.job, file, /*to_its_end=*/false).ok()) return true;
    }
    return false;
  }

  static Lot Without(Lot lot, const std::vector<BlobInfo>& files) {
    for (Delivery& delivery : lot.deliveries) {
      std::erase_if(delivery, [&](const BlobInfo& file) {
        return std::ranges::count(files, file.url, &BlobInfo::url) > 0;
      });
    }
    std::erase_if(lot.deliveries, std::mem_fn(&Delivery::empty));
    return lot;
  }

  // The other files of the lot go first, and then each of the `named` ones by itself.
  void SetApart(const Lot& lot, const std::vector<BlobInfo>& named, const absl::Status& refusal) {
    for (auto file = named.rbegin(); file != named.rend(); ++file) {
      lots_.push_front({{{*file}}, "Files that the refusal named", refusal});
    }
    lots_.push_front(Without(lot, named));
    has_divided_ = true;
  }

  void Refuse(const std::vector<BlobInfo>& files, const absl::Status& cause, bool notes) {
    if (notes && found_.jobs_add_up)
      WarnOfLostNote(NoteRefusal(request_.job, files, CheckOfLabels(cause)));
    absl::Status refusal(
        IsRefusal(cause) ? cause.code() : absl::StatusCode::kInvalidArgument,
        NamesFile(cause, files[0])
            ? std::string(cause.message())
            : absl::StrCat(PublicUrl(files[0].url),
                           files.size() > 1 ? absl::StrCat(" and ", files.size() - 1, " more") : "",
                           ": ", cause.message()));
    cause.ForEachPayload(
        [&](absl::string_view name, const absl::Cord& value) { refusal.SetPayload(name, value); });
    refusals_.push_back(std::move(refusal));
    to_promote_.reset();
  }

  const JobRequest& request_;
  NewFiles found_;
  absl::FunctionRef<absl::Status(const JobRequest&)> train_;
  JobEnding& last_;
  std::deque<Lot> lots_;
  std::vector<absl::Status> refusals_;
  std::optional<Lot> to_promote_;  // The lot of the last refusal, if that has left a version.
  bool has_retried_ = false;
  bool has_succeeded_ = false;
  bool has_divided_ = false;  // A job was refused, and its files are tried in several.
};

absl::Status ConcludeNothingNew(JobRequest request, JobEnding& ending) {
  NJ_ASSIGN_OR_RETURN(const std::optional<Manifest> model, ReadManifestIfAny(request.job.out));
  if (model) NJ_RETURN_IF_ERROR(CheckHolder(request.job.out, ""));
  std::cerr << "No new files have arrived, so nothing was trained.\n";
  request.ending = &ending;
  ending.report = "null\n";
  return model ? ConcludeWithoutTraining(request, "") : absl::OkStatus();
}

}  // namespace

absl::Status TrainNewFiles(const JobRequest& request,
                           absl::FunctionRef<absl::Status(const JobRequest&)> train) {
  JobEnding last;
  for (bool has_succeeded = false;;) {
    NJ_ASSIGN_OR_RETURN(NewFiles found, FindNewFiles(request.job));
    NewFilesTrainer trainer(request, std::move(found), train, last);
    const absl::StatusOr<bool> is_done = trainer.Run();
    has_succeeded = has_succeeded || trainer.has_succeeded();
    if (is_done.ok() && !*is_done) continue;

    std::vector<absl::Status> problems = trainer.Problems();
    if (!is_done.ok()) problems.push_back(is_done.status());
    if (problems.empty()) {
      problems.push_back(has_succeeded ? absl::OkStatus() : ConcludeNothingNew(request, last));
    }
    const absl::Status result = problems.back();
    problems.pop_back();
    for (const absl::Status& problem : problems)
      std::cerr << "nightjar: " << problem.message() << '\n';
    if (request.json && is_done.ok() && !RefusalReport(result)) std::cout << last.report;
    return result;
  }
}

}  // namespace nightjar
