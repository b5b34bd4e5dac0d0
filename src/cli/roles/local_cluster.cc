#include "cli/roles/local_cluster.h"

#include <absl/strings/str_cat.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "cli/roles/spawn.h"
#include "core/master/state/timeouts.h"
#include "data/input/parquet/arrow_client.h"
#include "io/os/process.h"

namespace nightjar {
namespace {

constexpr int kMostCrashes = 3;
// A server that fails frees a little, so a full disk does not look full all the time.
constexpr Duration kDiskRecovery = 10s;
constexpr std::chrono::seconds kExitPatience = 10s;

}  // namespace

LocalCluster::LocalCluster(StateFolder folder, std::vector<std::string> program)
    : folder_(std::move(folder)), program_(std::move(program)) {
  // The children of an agent that was killed pass to this process, which can then wait for them.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
}

LocalCluster::~LocalCluster() {
  if (agent_ != 0) {
    kill(agent_, SIGINT);
    kill(agent_, SIGCONT);
  }
  StopParquetReader();
  AwaitChildren(kExitPatience);
}

bool LocalCluster::IsRunning() {
  int status = 0;
  for (pid_t pid; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
    if (pid != agent_) continue;
    agent_ = 0;
    if (Crashed(status)) ++crashes_;
  }
  return agent_ != 0;
}

absl::Status LocalCluster::Start() {
  if (crashes_ >= kMostCrashes) {
    return absl::InternalError(
        absl::StrCat("the local agent keeps failing: ", LastWords(folder_.agent_log())));
  }
  SpawnSpec spec =
      OwnCommand({"agent", "--whole-cluster", "--allow-code", "--store", folder_.store_url(),
                  "--state", folder_.root(), "--secret-file", folder_.secret_file()});
  if (!program_.empty()) spec.arguments.emplace_back("--");
  spec.arguments.insert(spec.arguments.end(), program_.begin(), program_.end());
  spec.log = folder_.agent_log();
  NJ_RETURN_IF_ERROR(MakeFolders(spec.log.parent_path()));
  NJ_ASSIGN_OR_RETURN(agent_, Spawn(spec));
  return absl::OkStatus();
}

absl::Status LocalCluster::WatchDisk() {
  absl::Status status = CheckDiskIsNotFull(folder_.root());
  if (status.ok()) return status;
  const Time now = Time::clock::now();
  if (now - std::exchange(disk_last_full_, now) > kDiskRecovery) disk_full_since_ = now;
  if (now - disk_full_since_ < kGoneForGood) return absl::UnavailableError(status.message());
  return {status.code(), absl::StrCat(status.message(), "; the same command then resumes the job")};
}

}  // namespace nightjar
