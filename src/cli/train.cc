#include "cli/train.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <poll.h>

#include <csignal>
#include <iostream>

#include "agent/local_cluster.h"
#include "agent/spawn.h"
#include "blob/blob.h"
#include "cli/commands.h"
#include "cli/progress.h"
#include "job/cluster_view.h"
#include "job/status_text.h"
#include "runtime/process.h"

namespace nightjar {
namespace {

constexpr int kLookIntervalMs = 250;

// Sleeps until it is time for another look, or a child has ended. False if the user interrupts.
bool Rest(const Descriptor& signals) {
  pollfd wait{.fd = signals.get(), .events = POLLIN};
  poll(&wait, 1, kLookIntervalMs);
  while (const int signal = NextSignal(signals)) {
    if (signal != SIGCHLD) return false;
  }
  return true;
}

// Waits for a job's end and shows its progress. `local` is null when the agents are not ours.
absl::StatusOr<pb::JobStatus> Follow(const ClusterView& view, const pb::JobSpec& job,
                                     LocalCluster* local) {
  const Descriptor signals = CatchSignals({SIGCHLD, SIGINT, SIGTERM});
  ProgressDisplay display;
  do {
    const bool stopped = local != nullptr && !local->IsRunning();
    const absl::StatusOr<pb::CurrentJob> current = view.Current();
    if (current.ok() && current->job() != job.id()) {
      if (!IsPublished(job)) return absl::AbortedError("another job has taken this one's place");
      pb::JobStatus outcome;
      outcome.set_state(pb::JobStatus::SUCCEEDED);
      return outcome;
    }
    const bool ended = current.ok() && current->ended();
    if (ended && local != nullptr && !stopped) continue;  // Its workers are finishing.
    if (!ended && stopped && current.ok()) NJ_RETURN_IF_ERROR(local->Start());
    if (current.ok() && !ended && !display.IsDue()) continue;

    absl::StatusOr<pb::JobStatus> status = !current.ok() ? current.status()
                                           : ended       ? view.Outcome(*current)
                                                         : view.AskStatus(*current);
    if (status.ok() ? ended : !absl::IsUnavailable(status.status())) {
      // A local master's port may since have gone to another cluster's process.
      if (local == nullptr || !absl::IsUnauthenticated(status.status())) return status;
    }
    if (!display.IsDue()) continue;
    display.Show(status.ok() ? ProgressLine(*status)
                             : absl::StrCat("waiting: ", status.status().message()));
  } while (Rest(signals));
  return absl::CancelledError(local != nullptr
                                  ? "interrupted; the same command resumes the job"
                                  : "the job goes on; the same command follows it again, and "
                                    "`nightjar cancel` ends it");
}

absl::Status TrainOnAgents(const JobRequest& request) {
  NJ_ASSIGN_OR_RETURN(const JobStore store, JobStore::Open(request.store));
  const std::filesystem::path secret_file = SharedSecretFile(request.secret_file);
  NJ_RETURN_IF_ERROR(ReadOrCreateSecret(secret_file).status());
  NJ_ASSIGN_OR_RETURN(const Submission submission, Submit(request, store, std::nullopt));
  AnnounceJob(submission);
  NJ_ASSIGN_OR_RETURN(const pb::JobStatus outcome,
                      Follow(ClusterView(store, secret_file), submission.job, nullptr));
  return AnnounceOutcome(submission.job, outcome);
}

absl::Status RunInFolder(const JobRequest& request, const std::vector<std::string>& program,
                         const StateFolder& folder) {
  NJ_RETURN_IF_ERROR(ReadOrCreateSecret(folder.secret_file()).status());
  LocalCluster cluster(folder, program);
  NJ_ASSIGN_OR_RETURN(const JobStore store, JobStore::Open(folder.store_url()));
  NJ_ASSIGN_OR_RETURN(const Submission submission, Submit(request, store, folder));
  AnnounceJob(submission);
  NJ_ASSIGN_OR_RETURN(const pb::JobStatus outcome,
                      Follow(ClusterView(store, folder.secret_file()), submission.job, &cluster));
  if (outcome.state() == pb::JobStatus::SUCCEEDED) folder.RemoveServers(submission.job.id());
  if (outcome.state() == pb::JobStatus::FAILED) {
    std::cerr << "The logs are in " << folder.logs(submission.job.id()).string() << '\n';
  }
  return AnnounceOutcome(submission.job, outcome);
}

absl::Status TrainLocally(const JobRequest& request, const std::vector<std::string>& program) {
  const std::string& out = request.job.out;
  const std::string beside_out = IsRemoteUrl(out) ? "nightjar.state" : out + ".state";
  const StateFolder folder(request.state.empty() ? beside_out : request.state);
  if (absl::StartsWith(folder.root().string() + "/", out + "/")) {
    return absl::InvalidArgumentError("--state cannot be inside --out, which holds only the model");
  }
  if (!program.empty()) NJ_RETURN_IF_ERROR(FindProgram(program[0]).status());
  if (const absl::Status made = MakeFolders(folder.root()); !made.ok()) {
    if (!request.state.empty()) return made;
    return absl::FailedPreconditionError(
        absl::StrCat("cannot write beside --out: ", made.message()));
  }
  NJ_ASSIGN_OR_RETURN(const Descriptor lock, LockFile(folder.train_lock(), 0s));
  // What a killed `train` left may still be dying.
  NJ_RETURN_IF_ERROR(LockFile(folder.agent_lock(), 10s).status());

  absl::Status result = RunInFolder(request, program, folder);
  std::error_code ignored;
  const bool nothing_to_resume = result.ok() || !exists(folder.agent_log(), ignored);
  if (request.state.empty() && nothing_to_resume) folder.RemoveAll();
  return result;
}

}  // namespace

absl::Status Train(const JobRequest& request, const std::vector<std::string>& program) {
  CatchSignals({SIGCHLD});
  // Until Follow catches these, nothing has been started that would need stopping.
  for (const int signal : {SIGINT, SIGTERM})
    std::signal(signal, [](int) { _exit(kExitInterrupted); });
  TuneProcess();
  return request.store.empty() ? TrainLocally(request, program) : TrainOnAgents(request);
}

}  // namespace nightjar
