#include "io/os/open_file_limit.h"

#include <absl/strings/str_cat.h>
#include <sys/resource.h>

namespace nightjar {
namespace {

// Logs, listeners, the store and the like. About 14 are open in the steady state.
constexpr uint64_t kOtherFiles = 32;

absl::Status RequireFiles(const pb::JobShape& job, uint64_t for_each_process, uint64_t limit,
                          const std::string& machine) {
  const uint64_t needed =
      for_each_process * (uint64_t{job.workers()} + job.servers()) + kOtherFiles;
  if (limit >= needed) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      absl::StrCat(job.workers(), " workers and ", job.servers(), " servers need ", needed,
                   " open files in one process, and ", machine, " allows ", limit,
                   ". Raise `ulimit -Hn` (systemd: LimitNOFILE), or lower --workers"));
}

}  // namespace

uint64_t OpenFileLimit() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return files.rlim_max;
}

absl::Status CheckOpenFileLimit(const pb::JobShape& job, uint64_t limit,
                                const std::string& machine) {
  return RequireFiles(job, 1, limit, machine);
}

absl::Status CheckOpenFileLimitOfLocalCluster(const pb::JobShape& job) {
  return RequireFiles(job, 2, OpenFileLimit(), "this machine");
}

}  // namespace nightjar
