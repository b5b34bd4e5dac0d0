#include "cluster/store/cancellations.h"

#include <absl/strings/str_cat.h>

#include <regex>
#include <set>

#include "cluster/records/job_records.h"
#include "cluster/records/names.h"
#include "io/os/files.h"

namespace nightjar {
namespace {

constexpr char kCancelledAfterBackup[] =
    "it was cancelled after the backup from which the store was restored; the same command "
    "resumes it";

std::filesystem::path NoteOfCancellation(const StateFolder& folder, const std::string& job,
                                         uint32_t run) {
  return folder.root() / absl::StrCat("cancelled-", job, "-run", run);
}

// Jobs' ids sort by age.
void RemoveOldCancellations(const StateFolder& folder) {
  constexpr size_t kMostNotes = 100;
  static const std::regex kName(R"(cancelled-\w+-run\d+)");
  std::set<std::filesystem::path> notes;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(folder.root(), ignored)) {
    if (std::regex_match(entry.path().filename().native(), kName)) notes.insert(entry.path());
  }
  while (notes.size() > kMostNotes) remove(notes.extract(notes.begin()).value(), ignored);
}

}  // namespace

absl::Status UpholdCancellations(const StateFolder& folder, const JobStore& store,
                                 const pb::CurrentJob& seen) {
  for (const pb::CurrentJob& job : JobRecords(seen)) {
    if (!IsJobId(job.job())) continue;
    // Ending a suspended job gives up the run as which it would have resumed.
    const uint32_t run = job.run() + (IsSuspended(job) ? 1 : 0);
    const std::filesystem::path note = NoteOfCancellation(folder, job.job(), run);
    std::error_code ignored;
    const bool is_noted = exists(note, ignored);
    if (is_noted && !job.ended()) {
      NJ_RETURN_IF_ERROR(store.Abandon(job.job(), kCancelledAfterBackup));
      return absl::AbortedError("the cluster's jobs have changed");
    }
    if (!is_noted && job.suspended() && job.abandoned() == kCancelledWithoutMaster) {
      RemoveOldCancellations(folder);
      ReadOrCreateWord(note, "1").IgnoreError();  // A full disk must not stop the queue.
    }
  }
  return absl::OkStatus();
}

}  // namespace nightjar
