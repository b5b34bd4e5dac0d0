#include "cluster/store/state_folder.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "cluster/records/earlier_jobs.h"
#include "cluster/records/names.h"
#include "cluster/store/backends.h"
#include "cluster/store/job_history.h"
#include "io/os/files.h"
#include "io/os/process.h"

namespace nightjar {
namespace {

namespace fs = std::filesystem;

constexpr char kSequenceFile[] = "store-sequence";
constexpr char kClusterOf[] = "cluster-of";
constexpr uint32_t kSequenceVersion = 1;

// Sorted. Whatever else a user keeps in the folder is left alone.
std::vector<std::string> NamesIn(const fs::path& folder, bool (*is_ours)(std::string_view)) {
  std::vector<std::string> names;
  std::error_code ignored;
  for (const fs::path& entry : fs::directory_iterator(folder, ignored)) {
    if (is_ours(entry.filename().native())) names.push_back(entry.filename());
  }
  std::ranges::sort(names);
  return names;
}

std::vector<std::string> JobsIn(const fs::path& folder) { return NamesIn(folder, IsJobId); }

bool IsServerNumber(std::string_view name) {
  return name.size() <= 6 && name.find_first_not_of("0123456789") == std::string_view::npos;
}

// A file that cannot be looked at may be there.
bool IsAbsent(const fs::path& path) {
  std::error_code ignored;
  return fs::symlink_status(path, ignored).type() == fs::file_type::not_found;
}

void RemoveTree(const fs::path& path) {
  std::error_code ignored;
  fs::remove_all(path, ignored);
}

// Files may come and go meanwhile.
uint64_t BytesUnder(const fs::path& folder) {
  uint64_t bytes = 0;
  std::error_code gone;
  for (fs::directory_iterator entry(folder, gone), end; entry != end; entry.increment(gone)) {
    struct stat file {};
    if (lstat(entry->path().c_str(), &file) != 0) continue;
    bytes += S_ISDIR(file.st_mode) ? BytesUnder(entry->path())
                                   : static_cast<uint64_t>(file.st_blocks) * S_BLKSIZE;
  }
  return bytes;
}

// Apart from a fallback's, which go before the job that replaces it trains.
bool KeepsReplicasOf(const pb::CurrentJob& current, const std::string& job) {
  if (job == current.job() || job > NewestJob(current)) return true;
  const pb::CurrentJob* earlier = FindJobRecord(current, job);
  return earlier != nullptr && NeedsReplicas(*earlier);
}

// The mark holds its version and the sequence, and then on a second line the checksum of the first.
std::string FormatSequence(uint64_t sequence) {
  const std::string line = absl::StrFormat("%d %020d\n", kSequenceVersion, sequence);
  return absl::StrFormat("%s%016x\n", line, XXH3_64bits(line.data(), line.size()));
}

// A server is launched only after a write, so even an empty or a damaged mark proves one.
absl::StatusOr<uint64_t> ReadSequence(const fs::path& mark) {
  std::ostringstream bytes;
  bytes << std::ifstream(mark).rdbuf();
  const std::string text = bytes.str();
  std::istringstream words(text);
  uint32_t version = 0;
  uint64_t sequence = 0;
  if (!(words >> version >> sequence)) return 1;
  if (text.size() >= FormatSequence(0).size())
    return text == FormatSequence(sequence) ? sequence : 1;
  // Earlier releases wrote no checksum.
  if (version == kSequenceVersion) return sequence;
  return absl::FailedPreconditionError(absl::StrCat(mark.string(), " has version ", version,
                                                    ", and this program reads only version ",
                                                    kSequenceVersion));
}

}  // namespace

// The store's records are checked as they are read, so a bad id here is a bug.
StateFolder::Path StateFolder::OfJob(const char* kind, const std::string& job) const {
  NJ_CHECK(IsJobId(job));
  return root_ / kind / job;
}

std::vector<fs::path> StateFolder::OwnFolders() const {
  return {root_ / "logs", root_ / "servers", root_ / "job-code", root_ / kClusterOf,
          store_folder()};
}

bool StateFolder::HasBeenUsed() const {
  return !IsAbsent(store_folder()) || !IsAbsent(name_file()) || !IsAbsent(secret_file());
}

bool StateFolder::HoldsServers() const { return !JobsIn(root_ / "servers").empty(); }

std::vector<uint32_t> StateFolder::ServersOf(const std::string& job) const {
  std::vector<uint32_t> ids;
  for (const std::string& name : NamesIn(OfJob("servers", job), IsServerNumber)) {
    ids.push_back(static_cast<uint32_t>(std::stoul(name)));
  }
  return ids;
}

std::map<std::string, uint64_t> StateFolder::ReplicaBytes() const {
  std::map<std::string, uint64_t> bytes;
  for (const std::string& job : JobsIn(root_ / "servers")) {
    bytes[job] = BytesUnder(OfJob("servers", job));
  }
  return bytes;
}

uint64_t StateFolder::BytesLeftTo(const pb::CurrentJob& current) const {
  uint64_t total = 0;
  for (const auto& [job, bytes] : ReplicaBytes()) {
    const bool is_ours = FindJobRecord(current, job) != nullptr ||
                         ReadWord(OfJob(kClusterOf, job)).value_or("") == current.cluster();
    if (job == current.job() || (is_ours && !KeepsReplicasOf(current, job))) total += bytes;
  }
  return total;
}

std::map<std::string, uint64_t> StateFolder::ForeignReplicaBytes(
    const pb::CurrentJob& current) const {
  std::map<std::string, uint64_t> bytes = ReplicaBytes();
  for (const std::string& job : JobsOf(current.cluster())) bytes.erase(job);
  for (const pb::CurrentJob& job : JobRecords(current)) bytes.erase(job.job());
  return bytes;
}

std::vector<std::string> StateFolder::ForgottenJobs(const pb::CurrentJob& current) const {
  std::vector<std::string> jobs = JobsOf(current.cluster());
  std::erase_if(jobs, [&](const std::string& job) {
    return FindJobRecord(current, job) != nullptr || KeepsReplicasOf(current, job) ||
           IsAbsent(OfJob("servers", job));
  });
  return jobs;
}

absl::Status StateFolder::PrepareServer(const std::string& job, uint32_t id) const {
  NJ_RETURN_IF_ERROR(MakeFolders(server(job, id)));
  const fs::path mark = server(job, id) / kSequenceFile;
  const Descriptor file(open(mark.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  return file ? absl::OkStatus() : FileError("create", mark);
}

absl::StatusOr<fs::path> StateFolder::SetServerAside(const std::string& job, uint32_t id) const {
  const fs::path aside = OfJob("servers", job) / absl::StrCat("spent-", RandomHex(4));
  if (rename(server(job, id).c_str(), aside.c_str()) != 0)
    return FileError("move", server(job, id));
  return aside;
}

void StateFolder::RemoveServers(const std::string& job) const { RemoveTree(OfJob("servers", job)); }

void StateFolder::RemoveCodeCopies() const {
  for (const std::string& job : JobsIn(root_ / "job-code")) RemoveTree(code(job));
}

std::vector<std::string> StateFolder::JobsOf(const std::string& cluster) const {
  std::vector<std::string> jobs = JobsIn(root_ / kClusterOf);
  std::erase_if(jobs, [&](const std::string& job) {
    return cluster.empty() || ReadWord(OfJob(kClusterOf, job)).value_or("") != cluster;
  });
  return jobs;
}

// Without the note, nothing may remove the job's files. A failure is ignored, as a full disk must
// not keep others from being removed.
void StateFolder::NoteJob(const std::string& job, const std::string& cluster) const {
  const Path note = OfJob(kClusterOf, job);
  if (cluster.empty() || ReadWord(note).value_or("") == cluster) return;
  unlink(note.c_str());
  ReadOrCreateWord(note, cluster).IgnoreError();
}

void StateFolder::RemoveServersOfOtherJobs(const std::string& job,
                                           const std::string& previous) const {
  NoteJob(job, kLocalCluster);
  if (!previous.empty()) {
    NoteJob(previous, kLocalCluster);
    RemoveServers(previous);
  }
  for (const std::string& other : JobsOf(kLocalCluster)) {
    if (other != job) RemoveServers(other);
  }
}

void StateFolder::RemoveSpentJobs(const pb::CurrentJob& current, const std::string& cluster) const {
  const auto is_needed = [&](const std::string& job) {
    return KeepsReplicasOf(current, job) || IsFallback(current, job);
  };
  for (const pb::CurrentJob& listed : JobRecords(current)) {
    if (!is_needed(listed.job())) RemoveServers(listed.job());  // A full disk takes no note.
    NoteJob(listed.job(), cluster);
  }
  std::vector<std::string> spent = JobsOf(cluster);
  std::erase_if(spent, is_needed);
  for (size_t i = 0; i < spent.size(); ++i) {
    RemoveServers(spent[i]);
    std::error_code error;
    const auto written = fs::last_write_time(logs(spent[i]), error);
    const bool is_old = !error && written < fs::file_time_type::clock::now() - JobHistory::kKeptFor;
    if (is_old || i + JobHistory::kMostKept < spent.size()) RemoveTree(logs(spent[i]));
    if (IsAbsent(logs(spent[i])) && IsAbsent(OfJob("servers", spent[i]))) {
      fs::remove(OfJob(kClusterOf, spent[i]), error);
    }
  }
}

void StateFolder::RemoveAll() const {
  RemoveCodeCopies();
  std::error_code ignored;
  for (const std::string& job : JobsOf(kLocalCluster)) {
    RemoveServers(job);
    RemoveTree(logs(job));
    fs::remove(OfJob(kClusterOf, job), ignored);
  }
  for (const char* suffix : {"", "-wal", "-shm", "-journal"}) {
    fs::remove(store_folder() / absl::StrCat(kSqliteFile, suffix), ignored);
  }
  fs::remove(agent_log(), ignored);
  for (const Path& folder : OwnFolders()) rmdir(folder.c_str());
  // An agent that has used this folder is known to its cluster by the name.
  if (IsAbsent(cluster_file())) fs::remove(name_file(), ignored);
  for (const Path& path : {secret_file(), agent_lock(), train_lock()}) fs::remove(path, ignored);
  rmdir(root_.c_str());
}

// The marks are not synced: one that lags after a power loss never blames a sound store.
void StateFolder::NoteStoreSequence(const std::string& job, uint32_t servers,
                                    uint64_t sequence) const {
  const std::string text = FormatSequence(sequence);
  for (uint32_t id = 0; id < servers; ++id) {
    const Descriptor file(open((server(job, id) / kSequenceFile).c_str(), O_WRONLY | O_CLOEXEC));
    if (file) std::ignore = write(file.get(), text.data(), text.size());
  }
}

absl::Status StateFolder::CheckStoreIsNotOlder(const std::string& job, uint64_t sequence,
                                               const std::string& newest_job) const {
  const auto older_than = [&](const fs::path& folder) {
    return absl::FailedPreconditionError(absl::StrCat(
        "the store in ", store_folder().string(), " is older than the servers' state in ",
        folder.string(), ", so resuming could count updates twice. Put the latest store back, or ",
        "start over with --fresh"));
  };
  for (const std::string& other : JobsIn(root_ / "servers")) {
    if (other > std::max(job, newest_job)) return older_than(root_ / "servers" / other);
  }
  if (job.empty()) return absl::OkStatus();
  for (const uint32_t id : ServersOf(job)) {
    NJ_ASSIGN_OR_RETURN(const uint64_t seen, ReadSequence(server(job, id) / kSequenceFile));
    if (seen > sequence) return older_than(server(job, id));
  }
  return absl::OkStatus();
}

}  // namespace nightjar
