#include "cli/commands/train.h"

#include <absl/strings/str_cat.h>
#include <poll.h>

#include <csignal>
#include <iostream>
#include <thread>

#include "cli/commands/commands.h"
#include "cli/commands/conclusion.h"
#include "cli/commands/progress.h"
#include "cli/commands/train_new_files.h"
#include "cli/roles/local_cluster.h"
#include "cli/roles/spawn.h"
#include "cli/submit/cluster_view.h"
#include "cli/submit/default_state.h"
#include "cli/submit/paths.h"
#include "cluster/records/continuations.h"
#include "cluster/sharing/loans.h"
#include "cluster/status/status_text.h"
#include "cluster/store/etcd_outage.h"
#include "core/protocol/outdated.h"
#include "io/blob/blob.h"
#include "io/os/open_file_limit.h"
#include "job/shape.h"
#include "learn/models/model_kind.h"
#include "registry/gate/refusal.h"
#include "registry/model_io/versions.h"

namespace nightjar {
namespace {

constexpr int kLookIntervalMs = 250;

// Sleeps until it is time for another look, or a child has ended. False if the user interrupts.
bool Rest(const Descriptor& signals) {
  pollfd wait{.fd = signals.get(), .events = POLLIN};
  if (!TrainGuard::interrupted()) poll(&wait, 1, kLookIntervalMs);
  while (NextSignal(signals) != 0) {
  }
  return !TrainGuard::interrupted();
}

// A job that was ended as it was publishing must not do so after its command has reported a
// failure. If its write cannot be stopped, the command completes it, and so reports a success.
absl::StatusOr<pb::JobStatus> FinalOutcome(const ClusterView& view, const pb::JobSpec& job,
                                           const pb::CurrentJob& ended) {
  if (!ended.publishing() || ended.abandoned().empty()) return view.Outcome(ended);
  std::cerr << "The job was ended as it was publishing. Finding out whether it still can.\n";
  absl::Status stopped = view.StopPublishing(ended);
  const bool is_overdue = ended.deadline_unix_ms() != 0 && UnixMillis() >= ended.deadline_unix_ms();
  if (absl::IsUnimplemented(stopped) && is_overdue) {
    FinishPublication(job).IgnoreError();
    stopped = view.StopPublishing(ended);
  }
  if (IsEtcdOutage(stopped)) return stopped;
  if (!stopped.ok() && !absl::IsAlreadyExists(stopped)) {
    return OutcomeUnknown(
        absl::StrCat("the job was ended as it was publishing, and its write "
                     "could not be stopped (",
                     stopped.message(), ")"));
  }
  NJ_ASSIGN_OR_RETURN(const pb::CurrentJob current, view.Current());
  const pb::CurrentJob* now = FindJobRecord(current, ended.job());
  return view.Outcome(now != nullptr && now->run() == ended.run() ? *now : ended);
}

// Nothing while the job runs. `local` is null when the agents are not ours. `followed` is the id of
// the job or of its last continuation, as far as the command has seen.
absl::StatusOr<std::optional<pb::JobStatus>> Look(const ClusterView& view, const pb::JobSpec& job,
                                                  std::string& followed, LocalCluster* local,
                                                  ProgressDisplay& display, TrainGuard& guard) {
  const bool agent_runs = local != nullptr && local->IsRunning();
  const absl::Status disk = local != nullptr ? local->WatchDisk() : absl::OkStatus();
  absl::StatusOr<pb::CurrentJob> stored = view.Current();
  if (!stored.ok()) NJ_RETURN_IF_ERROR(disk);
  if (absl::IsNotFound(stored.status())) stored = pb::CurrentJob();
  NJ_ASSIGN_OR_RETURN(const pb::CurrentJob current, std::move(stored));
  const pb::CurrentJob* record = FindEndOfChain(current, job.id());
  if (record == nullptr) {
    // The cluster has forgotten it. If it has published, its folder will show that.
    pb::JobStatus outcome;
    outcome.set_state(pb::JobStatus::FAILED);
    outcome.set_explanation(job.id() > NewestJob(current)
                                ? OutdatedBecause("it has no record of this job")
                                : "another job has taken this one's place");
    return outcome;
  }
  if (record->job() != followed) {
    NJ_ASSIGN_OR_RETURN(const pb::JobRecord continuation, view.store().ReadJob(record->job()));
    display.ShowContinuations(continuation);
    followed = record->job();
  }
  display.ShowUndoneResize(*record);
  if (!record->ended() && record->deadline_unix_ms() != 0) {
    guard.SetDeadline(record->deadline_unix_ms());
  }
  if (record->ended()) {
    if (agent_runs) return std::nullopt;  // Its workers are finishing.
    return FinalOutcome(view, job, *record);
  }
  NJ_RETURN_IF_ERROR(disk);
  NJ_RETURN_IF_ERROR(view.store().EndIfOverdue(*record));
  if (const std::string why = WhyJobWaits(current, *record); !why.empty()) {
    return absl::UnavailableError(why);
  }
  if (local != nullptr && !agent_runs) {
    // A resumed job was checked under another limit.
    NJ_RETURN_IF_ERROR(CheckOpenFileLimitOfLocalCluster(ShapeOf(job)));
    NJ_RETURN_IF_ERROR(local->Start());
  } else if (record->attempt() <= 1 && record->address().empty()) {
    if (display.IsDue()) display.Show("starting: the agents have yet to start the master");
  } else if (display.IsDue()) {
    NJ_ASSIGN_OR_RETURN(const pb::JobStatus status, view.AskStatus(*record));
    display.ShowPage(view.PageUrl(*record));
    display.ShowCrash(status);
    display.Show(ProgressLine(status));
  }
  return std::nullopt;
}

absl::StatusOr<pb::JobStatus> Follow(const ClusterView& view, const pb::JobSpec& job,
                                     std::string& followed, LocalCluster* local,
                                     TrainGuard& guard) {
  const Descriptor signals = CatchSignals({SIGCHLD});
  guard.OnJobStarted();
  ProgressDisplay display;
  do {
    const auto outcome = Look(view, job, followed, local, display, guard);
    const absl::Status& error = outcome.status();
    if (error.ok()) {
      if (const std::optional<pb::JobStatus>& ended = *outcome) {
        display.ShowCrash(*ended);
        return *ended;
      }
      continue;
    }
    // The master undoes what someone without the secret does to the job's record.
    const bool passes = absl::IsUnavailable(error) || absl::IsUnauthenticated(error);
    if (!passes) return error;
    if (display.IsDue()) display.Show(absl::StrCat("waiting: ", error.message()));
  } while (Rest(signals));
  return absl::CancelledError(local != nullptr
                                  ? "interrupted; the same command resumes the job"
                                  : "the job goes on; the same command follows it again, and "
                                    "`nightjar cancel` ends it");
}

// Until this is noted, the same `run` prints this job's result and does not start another.
absl::Status NoteReported(const JobStore& store, const pb::JobSpec& job) {
  if (!HasCustomWorker(job.model())) return absl::OkStatus();
  const absl::Status noted = store.UpdateCurrent([&](pb::CurrentJob& current) {
    pb::CurrentJob* record = FindEndOfChain(current, job.id());
    if (record == nullptr || !record->unreported()) return false;
    record->clear_unreported();
    return true;
  });
  if (!noted.ok() && !absl::IsAborted(noted)) {
    return absl::UnavailableError(absl::StrCat(
        "the job has succeeded, but the store could not note that; repeat the command: ",
        noted.message()));
  }
  // A store that is restored from a backup forgets this, so --out gets a note too. That note comes
  // second, since after it the command must exit 0.
  if (!job.has_expected_job()) return absl::OkStatus();  // It does not train on its own result.
  if (const absl::Status written = WriteBlob(ReportedNoteUrl(job), ""); !written.ok()) {
    std::cerr << "After a restore of the store, this command could print this result again instead "
                 "of training: "
              << written.message() << '\n';
  }
  return absl::OkStatus();
}

absl::Status TrainOnAgents(const JobRequest& request, TrainGuard& guard) {
  const std::filesystem::path secret_file = SharedSecretFile(request.secret_file);
  NJ_RETURN_IF_ERROR(CheckFoldersAreApart(request.job, std::nullopt, absolute(secret_file)));
  NJ_ASSIGN_OR_RETURN(const std::string secret, ReadOrCreateSecret(secret_file));
  NJ_ASSIGN_OR_RETURN(const JobStore store,
                      JobStore::Open(request.store, secret, request.store_access));
  NJ_ASSIGN_OR_RETURN(const Submission submission, Submit(request, store, std::nullopt));
  AnnounceJob(submission);
  if (submission.kind == Submission::kHeld) {
    return ConcludeWithoutTraining(request, submission.job.id());
  }
  std::string job = submission.job.id();
  NJ_ASSIGN_OR_RETURN(const pb::JobStatus outcome,
                      Follow(ClusterView(store), submission.job, job, nullptr, guard));
  const Conclusion conclusion = Conclude(request, submission.job, outcome);
  if (conclusion.refused) store.Discard(job).IgnoreError();
  return conclusion.status.ok() ? NoteReported(store, submission.job) : conclusion.status;
}

// Sets `has_job` once the folder's job is this command's own.
absl::Status RunInFolder(const JobRequest& request, const StateFolder& folder, TrainGuard& guard,
                         bool& has_job) {
  NJ_RETURN_IF_ERROR(CheckDiskIsNotFull(folder.root()));
  NJ_ASSIGN_OR_RETURN(const std::string secret, ReadOrCreateSecret(folder.secret_file()));
  LocalCluster cluster(folder, request.code_archive ? std::vector<std::string>() : request.program);
  NJ_ASSIGN_OR_RETURN(const JobStore store, JobStore::Open(folder.store_url(), secret));
  NJ_ASSIGN_OR_RETURN(const Submission submission, Submit(request, store, folder));
  AnnounceJob(submission);
  if (submission.kind == Submission::kHeld) {
    return ConcludeWithoutTraining(request, submission.job.id());
  }
  has_job = true;
  std::string job = submission.job.id();
  NJ_ASSIGN_OR_RETURN(const pb::JobStatus outcome,
                      Follow(ClusterView(store), submission.job, job, &cluster, guard));
  const Conclusion conclusion = Conclude(request, submission.job, outcome);
  if (outcome.state() == pb::JobStatus::SUCCEEDED ||
      (conclusion.refused && store.Discard(job).ok())) {
    folder.RemoveServers(job);
  }
  if ((outcome.state() == pb::JobStatus::FAILED && !conclusion.refused) ||
      !request.program.empty()) {
    std::cerr << "The logs are in " << folder.logs(job).string() << '\n';
  }
  return conclusion.status.ok() ? NoteReported(store, submission.job) : conclusion.status;
}

// Under --only-new, a command that cron starts during the last one's job waits for its turn. That
// one may remove the folder, so each try makes it again.
absl::StatusOr<Descriptor> LockStateFolder(const JobRequest& request, const StateFolder& folder) {
  for (bool has_waited = false;; has_waited = true) {
    absl::StatusOr<Descriptor> lock = LockFile(folder.train_lock(), 0s);
    const bool may_pass = absl::IsAlreadyExists(lock.status()) ||
                          (has_waited && !lock.ok() && !exists(folder.root()));
    if (!may_pass || !request.job.only_new) return lock;
    if (!has_waited) std::cerr << "Waiting, since " << lock.status().message() << ".\n";
    std::this_thread::sleep_for(std::chrono::milliseconds(kLookIntervalMs));
    NJ_RETURN_IF_ERROR(MakeFolders(folder.root()));
  }
}

absl::Status TrainLocally(const JobRequest& request, TrainGuard& guard) {
  const StateFolder folder(request.state.empty() ? DefaultStateFolder(request) : request.state);
  NJ_RETURN_IF_ERROR(CheckFoldersAreApart(request.job, folder, folder.secret_file()));
  if (!request.program.empty() && !request.code_archive) {
    NJ_RETURN_IF_ERROR(FindProgram(request.program[0]).status());
  }
  if (const absl::Status made = MakeFolders(folder.root()); !made.ok()) {
    if (!request.state.empty()) return made;
    return absl::FailedPreconditionError(
        absl::StrCat("cannot write beside --out: ", made.message()));
  }
  NJ_ASSIGN_OR_RETURN(const Descriptor lock, LockStateFolder(request, folder));
  // What a killed `train` left may still be dying.
  NJ_RETURN_IF_ERROR(LockFile(folder.agent_lock(), 10s).status());

  const bool was_used = folder.HasBeenUsed();
  bool has_job = false;
  absl::Status result = RunInFolder(request, folder, guard, has_job);
  // A command that starts nothing removes only a folder that it has made itself. What a custom
  // worker printed is only in the logs.
  const bool is_spent = has_job ? result.ok() && request.program.empty() : !was_used;
  if (request.state.empty() && is_spent) folder.RemoveAll();
  return result;
}

}  // namespace

absl::Status Train(const JobRequest& request, TrainGuard& guard) {
  const auto train = [&](const JobRequest& job) {
    absl::Status result = job.store.empty() ? TrainLocally(job, guard) : TrainOnAgents(job, guard);
    if (job.ending != nullptr) guard.OnJobEnded();
    return result;
  };
  // `replay` has chosen the files of a job of --only-new.
  absl::Status result =
      request.job.only_new && !request.replayed ? TrainNewFiles(request, train) : train(request);
  if (request.json) std::cout << RefusalReport(result).value_or("");
  return result;
}

}  // namespace nightjar
