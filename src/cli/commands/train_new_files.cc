#include "cli/commands/train_new_files.h"

#include <iostream>

#include "cli/commands/commands.h"
#include "cli/commands/conclusion.h"
#include "cli/submit/new_files.h"
#include "cli/submit/trained_once.h"

namespace nightjar {
namespace {

void AnnounceUnfinished(const std::vector<UnfinishedFile>& files) {
  constexpr size_t kMostNamed = 5;
  for (const UnfinishedFile& file : std::span(files).first(std::min(files.size(), kMostNamed))) {
    std::cerr << PublicUrl(file.url) << " is left for a later run: " << file.sign << ".\n";
  }
  if (files.size() > kMostNamed) std::cerr << "So are " << files.size() - kMostNamed << " more.\n";
}

// Comes after the training, so that one torn file holds up no others.
absl::Status CheckNoneIsAbandoned(const std::vector<UnfinishedFile>& files) {
  const auto file = std::ranges::find_if(files, &UnfinishedFile::is_abandoned);
  if (file == files.end()) return absl::OkStatus();
  return absl::InvalidArgumentError(PublicUrl(file->url) +
                                    " still has no Parquet footer, so its rows are not trained. "
                                    "Write it again, or remove it");
}

absl::Status CheckNoPathIsEmptied(const std::vector<std::string>& emptied) {
  if (emptied.empty()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      "the model has had files from " + PublicUrl(emptied[0]) +
      ", which now has none at all, as when a share is not mounted. If files are removed once they "
      "are trained, put this in the job file: accept = [\"empty-folder\"]");
}

absl::Status ConcludeNothingNew(const JobRequest& request) {
  NJ_ASSIGN_OR_RETURN(const std::optional<Manifest> model, ReadManifestIfAny(request.job.out));
  if (model) NJ_RETURN_IF_ERROR(CheckHolder(request.job.out, ""));
  std::cerr << "No new files have arrived, so nothing was trained.\n";
  if (model) return ConcludeWithoutTraining(request);
  if (request.json) std::cout << "null\n";
  return absl::OkStatus();
}

void NoteOrWarn(const std::string& out, const FileUrls& refused) {
  if (const absl::Status noted = NoteRefusedFiles(out, refused); !noted.ok()) {
    std::cerr << "The note of refused files is not up to date: " << noted.message() << ".\n";
  }
}

}  // namespace

absl::Status TrainNewFiles(const JobRequest& request,
                           absl::FunctionRef<absl::Status(const JobRequest&)> train) {
  NJ_ASSIGN_OR_RETURN(NewFiles found, FindNewFiles(request.job));
  AnnounceUnfinished(found.unfinished);
  std::vector<const FileUrls*> jobs{&found.begun, &found.arrived, &found.refused};
  std::erase_if(jobs, [](const FileUrls* files) { return files->empty(); });
  if (jobs.empty()) {
    NJ_RETURN_IF_ERROR(CheckNoPathIsEmptied(found.emptied));
    NJ_RETURN_IF_ERROR(ConcludeNothingNew(request));
  }
  for (const FileUrls* files : jobs) {
    const bool is_retry = files == &found.refused;
    std::cerr << (is_retry ? "Files that were refused before: " : "New files: ") << files->size()
              << ", from " << PublicUrl(files->front()) << " on.\n";
    JobRequest job = request;
    job.job.data = *files;
    job.is_last_job = files == jobs.back();
    absl::Status result = train(job);
    if (result.ok()) continue;
    if (ExitCode(result) != kExitBadUsage && ExitCode(result) != kExitRefused) return result;
    // While this command waited for its turn, another may have trained some of the files.
    const absl::StatusOr<NewFiles> now = FindNewFiles(request.job);
    if (now.ok() && !now->HasAll(*files)) return TrainNewFiles(request, train);
    if (!is_retry) found.refused.insert(found.refused.end(), files->begin(), files->end());
    NoteOrWarn(request.job.out, found.refused);
    return result;
  }
  if (!found.refused.empty()) NoteOrWarn(request.job.out, {});
  // One empty path holds up no others.
  NJ_RETURN_IF_ERROR(CheckNoPathIsEmptied(found.emptied));
  return CheckNoneIsAbandoned(found.unfinished);
}

}  // namespace nightjar
