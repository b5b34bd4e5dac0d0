#include "cluster/store/store_mark.h"

#include <absl/strings/str_format.h>
#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <fstream>

#include "cluster/records/earlier_jobs.h"
#include "cluster/records/names.h"
#include "core/protocol/outdated.h"
#include "io/os/descriptor.h"
#include "io/os/files.h"

namespace nightjar {
namespace {

constexpr size_t kMostDiscardedJobs = 1000;

std::filesystem::path StoreMarkFile(const StateFolder& folder, const std::string& job) {
  return folder.server(job, 0).replace_filename("store-mark");
}

std::string ChecksumOfMark(std::string_view mark) {
  return absl::StrFormat("%016x", XXH3_64bits(mark.data(), mark.size()));
}

// Jobs' ids sort by age.
void ForgetOldDiscardedJobs(const StateFolder& folder) {
  std::set<std::filesystem::path> notes;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(folder.discarded(), ignored)) {
    if (IsJobId(entry.path().stem().native())) notes.insert(entry.path());
  }
  while (notes.size() > kMostDiscardedJobs) remove(notes.extract(notes.begin()).value(), ignored);
}

std::string NameOfRun(const std::string& job, uint32_t run) {
  return absl::StrFormat("%s.run%d", job, run);
}

bool IsNotedAsDiscarded(const StateFolder& folder, const std::string& job_or_run) {
  std::error_code ignored;
  return exists(folder.discarded() / job_or_run, ignored);
}

void NoteAsDiscarded(const StateFolder& folder, const std::string& job_or_run) {
  if (IsNotedAsDiscarded(folder, job_or_run)) return;
  ForgetOldDiscardedJobs(folder);
  ReadOrCreateWord(folder.discarded() / job_or_run, "1").IgnoreError();
}

}  // namespace

// One mark can end a job, so it is believed only with its checksum, which comes first in the file.
pb::StoreMark RecallStoreMark(const StateFolder& folder, const std::string& job, uint32_t run) {
  pb::StoreMark mark;
  if (IsNotedAsDiscarded(folder, job) || IsNotedAsDiscarded(folder, NameOfRun(job, run))) {
    mark.set_saves(kSavesOfDiscardedJob);
    return mark;
  }
  std::ifstream file(StoreMarkFile(folder, job));
  std::string checksum;
  const bool is_sound = std::getline(file, checksum) && mark.ParseFromIstream(&file) &&
                        checksum == ChecksumOfMark(mark.SerializeAsString());
  return is_sound ? mark : pb::StoreMark();
}

// Every mark has the same size and fits in a sector, so it can be written over the last.
void KeepStoreMark(const StateFolder& folder, const std::string& job, const pb::StoreMark& mark) {
  const Descriptor file(
      open(StoreMarkFile(folder, job).c_str(), O_WRONLY | O_CREAT | O_DSYNC | O_CLOEXEC, 0644));
  const std::string message = mark.SerializeAsString();
  const std::string bytes = ChecksumOfMark(message) + "\n" + message;
  if (file) std::ignore = write(file.get(), bytes.data(), bytes.size());
}

void RemoveStoreMark(const StateFolder& folder, const std::string& job) {
  unlink(StoreMarkFile(folder, job).c_str());
}

// A job that has succeeded gets no note, since its model in --out tells a master how it ended.
void NoteDiscardedJobs(const StateFolder& folder, const pb::CurrentJob& current) {
  for (const pb::CurrentJob& job : JobRecords(current)) {
    const bool may_go_on = !job.discarded() || IsFallback(current, job.job());
    if (!may_go_on && !job.succeeded()) NoteAsDiscarded(folder, job.job());
  }
  for (const std::string& job : folder.ForgottenJobs(current)) NoteAsDiscarded(folder, job);
}

// A run that was ended without its master may have no save that a backup lacks, and can be resumed.
// One that stopped because the store is outdated has not ended in the latest store, which the
// operator may yet put back.
void FailedRuns::Note(const StateFolder& folder, const pb::CurrentJob& current,
                      StoreIsOutdated is_outdated) {
  for (const pb::CurrentJob& job : JobRecords(current)) {
    const std::string run = NameOfRun(job.job(), job.run());
    if (!job.ended() || job.succeeded() || !job.abandoned().empty()) {
      outdated_.erase(run);
    } else if (!outdated_.contains(run) && !IsNotedAsDiscarded(folder, run)) {
      const absl::StatusOr<bool> outdated = is_outdated(job.job());
      if (outdated.value_or(false)) outdated_.insert(run);
      if (!outdated.value_or(true)) NoteAsDiscarded(folder, run);
    }
  }
}

}  // namespace nightjar
