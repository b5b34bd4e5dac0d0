#include "io/os/open_file_limit.h"

#include <absl/strings/str_cat.h>
#include <sys/resource.h>

namespace nightjar {
namespace {

// Logs, listeners, the store and the like. About 14 are open in the steady state.
constexpr uint64_t kOtherFiles = 32;

}  // namespace

uint64_t OpenFileLimit() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return files.rlim_max;
}

absl::Status CheckOpenFileLimit(const pb::JobShape& job, uint64_t limit,
                                const std::string& machine) {
  const uint64_t needed = uint64_t{job.workers()} + job.servers() + kOtherFiles;
  if (limit >= needed) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      absl::StrCat(job.workers(), " workers and ", job.servers(), " servers need ", needed,
                   " open files in one process, and ", machine, " allows ", limit,
                   ". Raise `ulimit -Hn` (systemd: LimitNOFILE), or lower --workers"));
}

}  // namespace nightjar
