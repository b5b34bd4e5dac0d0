#include "cli/submit/cluster_view.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "cli/submit/ask.h"
#include "cluster/records/continuations.h"
#include "cluster/status/access.h"
#include "cluster/status/status_text.h"
#include "cluster/store/state_folder.h"
#include "core/master/master.h"
#include "core/protocol/control.h"
#include "io/blob/blob.h"
#include "io/os/files.h"
#include "io/os/logins.h"
#include "registry/model_io/versions.h"

namespace nightjar {
namespace {

constexpr Duration kAnswerPatience = 3s;
constexpr Duration kNotePatience = 15s;

}  // namespace

absl::StatusOr<ClusterView> ClusterView::Open(const std::string& state,
                                              const std::string& store_url,
                                              const pb::StoreAccess& access,
                                              const std::string& secret_file) {
  std::string url = store_url;
  std::filesystem::path secret_path = SharedSecretFile(secret_file);
  if (!state.empty()) {
    const StateFolder folder(state);
    // A folder that cannot be read gives its own error below.
    if (std::error_code error; !std::filesystem::exists(folder.store_folder(), error) && !error) {
      return absl::NotFoundError(absl::StrCat(
          "there is no master: ", state,
          " holds no local job. A default state folder is removed when its job succeeds; "
          "`nightjar versions MODEL` lists the results"));
    }
    url = folder.store_url();
    secret_path = folder.secret_file();
  }
  NJ_ASSIGN_OR_RETURN(const std::string secret, ReadWord(secret_path));
  NJ_ASSIGN_OR_RETURN(JobStore store, JobStore::Open(url, secret, access));
  return ClusterView(std::move(store));
}

absl::StatusOr<pb::CurrentJob> ClusterView::Current() const {
  NJ_ASSIGN_OR_RETURN(Stored<pb::CurrentJob> current, store_.ReadCurrent());
  if (!current.exists()) return absl::NotFoundError("there is no master: no job was submitted");
  return std::move(current.record);
}

absl::StatusOr<pb::JobStatus> ClusterView::AskStatus(const pb::CurrentJob& current) const {
  pb::Control question;
  question.mutable_status_query()->set_job(current.job());
  absl::StatusOr<pb::JobStatus> status = Ask(current, question);
  if (status.ok()) return status;
  // A master leaves as soon as it has recorded the job's end, which may be since `current` was
  // read.
  if (const absl::StatusOr<pb::CurrentJob> latest = Current(); latest.ok()) {
    const pb::CurrentJob* record = FindJobRecord(*latest, current.job());
    if (record != nullptr && record->ended()) return Outcome(*record);
  }
  // A master answers only after it has saved, so a full store is the likelier cause.
  NJ_RETURN_IF_ERROR(store_.CheckHasRoom());
  return status;
}

absl::StatusOr<pb::JobStatus> ClusterView::Ask(const pb::CurrentJob& current,
                                               const pb::Control& question) const {
  if (current.address().empty()) {
    absl::string_view crash = absl::StripAsciiWhitespace(current.last_crash());
    crash.remove_prefix(crash.rfind('\n') + 1);  // The last line has the error.
    return absl::UnavailableError(absl::StrCat(
        "there is no master yet", crash.empty() ? "" : "; the last one ended with ", crash));
  }
  const absl::StatusOr<std::string> answer =
      AskAll(store_.secret(), {&current.address(), 1}, FrameType::kControl,
             question.SerializeAsString(), kAnswerPatience)[0];
  const std::optional<pb::Control> message = answer.ok() ? ParseControl(*answer) : std::nullopt;
  if (message && message->has_status()) return message->status();
  // The record is ours, so a peer with another secret has merely taken over the master's port.
  return absl::UnavailableError(
      absl::StrCat("there is no master at ", current.address(), ": ",
                   answer.ok() ? "another process answers" : answer.status().message()));
}

std::string ClusterView::PageUrl(const pb::CurrentJob& current) const {
  if (current.ended() || current.address().empty() || current.page().empty()) return "";
  std::string url = absl::StrCat("http://", current.page(), "/");
  if (!current.page_needs_token()) return url;
  return absl::StrCat(url, "?token=", PageToken(store_.secret(), current.job()));
}

absl::StatusOr<pb::JobStatus> ClusterView::Outcome(const pb::CurrentJob& current) const {
  NJ_ASSIGN_OR_RETURN(const auto master, store_.ReadMaster(current.job()));
  NJ_ASSIGN_OR_RETURN(const std::optional<pb::MasterState> state, master.State());
  pb::JobStatus status = state ? DescribeJob(*state) : pb::JobStatus();
  if (current.succeeded() && status.state() != pb::JobStatus::SUCCEEDED) {
    // It published after it had been ended without its master: see JobStore::NotePublished.
    status.set_state(pb::JobStatus::SUCCEEDED);
    status.clear_explanation();
  } else if (!current.continued_by().empty()) {
    status.set_explanation(absl::StrCat(status.continuation().cause(), ". Job ",
                                        current.continued_by(), " continues it"));
  } else if (!HasEnded(status.state()) ||
             (status.has_continuation() && !current.abandoned().empty())) {
    const bool cancelled = current.abandoned() == kCancelledWithoutMaster;
    status.set_state(cancelled ? pb::JobStatus::CANCELLED : pb::JobStatus::FAILED);
    status.set_explanation(current.abandoned());
  }
  status.mutable_master()->clear_pid();
  for (pb::ProcessStatus& server : *status.mutable_servers()) server.clear_pid();
  for (pb::ProcessStatus& task : *status.mutable_tasks()) task.clear_pid();
  return status;
}

absl::StatusOr<pb::PastJob> ClusterView::Summarize(const pb::CurrentJob& ended) const {
  NJ_ASSIGN_OR_RETURN(const pb::JobStatus outcome, Outcome(ended));
  pb::PastJob past = PastJobOf(ended, ended.job(), StateName(outcome));
  past.set_explanation(outcome.explanation());
  return past;
}

absl::Status ClusterView::RecordForgotten(const pb::CurrentJob& before,
                                          const pb::CurrentJob& after) const {
  for (const pb::CurrentJob& job : before.earlier()) {
    if (FindJobRecord(after, job.job()) != nullptr) continue;
    NJ_ASSIGN_OR_RETURN(pb::PastJob past, Summarize(job));
    NJ_RETURN_IF_ERROR(store_.history().Add(std::move(past), UnixMillis()));
  }
  return absl::OkStatus();
}

absl::StatusOr<pb::JobStatus> ClusterView::Cancel(const std::string& job, Duration patience) const {
  pb::Control question;
  const Time deadline = Time::clock::now() + patience;
  for (bool is_unanswered = false;;) {
    NJ_ASSIGN_OR_RETURN(const pb::CurrentJob current, Current());
    const pb::CurrentJob* record = FindEndOfChain(current, job);
    if (record == nullptr) {
      return absl::NotFoundError(
          absl::StrCat("there is no job ", job, "; `nightjar jobs` lists them"));
    }
    const bool is_masterless = record->ended()
                                   ? !record->abandoned().empty()
                                   : record->suspended() || record->gathering() || is_unanswered;
    // A master that did not end the job itself may wake up and finish.
    if (is_masterless && record->publishing()) {
      if (const absl::Status stopped = StopPublishing(*record); !stopped.ok()) {
        return absl::FailedPreconditionError(absl::StrCat(
            "job ", job, " has begun to publish, and it is too late to cancel it: ",
            stopped.message(), ". Its command finishes it; `nightjar rollback` then undoes it"));
      }
      continue;
    }
    // Not the master's answer, but this: only now can the job be resumed or replaced.
    if (record->ended()) {
      NJ_ASSIGN_OR_RETURN(pb::JobStatus outcome, Outcome(*record));
      if (outcome.state() != pb::JobStatus::CANCELLED) return outcome;
      if (const absl::Status noted = NoteCancelledInOut(*record); !noted.ok()) {
        spdlog::warn("restoring an older store could undo this cancellation: {}",
                     std::string(noted.message()));
      }
      return outcome;
    }
    if (is_masterless) {
      NJ_RETURN_IF_ERROR(store_.Cancel(job));
      continue;
    }
    question.mutable_cancel()->set_job(record->job());
    const absl::Status asked = Ask(*record, question).status();
    if (!asked.ok() && !absl::IsUnavailable(asked)) return asked;
    is_unanswered = !asked.ok() && Time::clock::now() >= deadline;
    std::this_thread::sleep_for(50ms);
  }
}

absl::Status ClusterView::Discard(const std::string& job, const pb::JobStatus& outcome) const {
  NJ_ASSIGN_OR_RETURN(const pb::CurrentJob current, Current());
  const pb::CurrentJob* record = FindJobRecord(current, job);
  // Cancel has left the note for a job that it ended.
  if (record != nullptr && record->ended() && outcome.state() == pb::JobStatus::FAILED) {
    const absl::Status noted = NoteCancelledInOut(*record);
    // For refused input, `train` has removed the file by which --out knows the job.
    if (!noted.ok() && !outcome.input_refused()) {
      spdlog::warn("restoring an older store could bring this job back: {}",
                   std::string(noted.message()));
    }
  }
  return store_.Discard(job);
}

// Only the servers' agents notice a restored store, and none may have heard of the cancellation.
absl::Status ClusterView::NoteCancelledInOut(const pb::CurrentJob& record) const {
  NJ_ASSIGN_OR_RETURN(const pb::JobRecord job, store_.ReadJob(record.job()));
  ImportLogins(store_.secret(), record.logins());
  std::packaged_task<absl::Status()> write(
      [spec = job.spec(), run = LastRunWithoutCommand(record)] {
        const absl::Status known = CheckOutKnowsJob(spec);  // This machine may see another folder.
        return known.ok() ? WriteBlob(WithdrawalUrl(spec, run), "") : known;
      });
  std::future<absl::Status> written = write.get_future();
  std::thread(std::move(write)).detach();  // Storage that hangs may be why the job was cancelled.
  if (written.wait_for(kNotePatience) == std::future_status::ready) return written.get();
  return absl::UnavailableError(PublicUrl(record.out()) + " does not answer");
}

absl::Status ClusterView::StopPublishing(const pb::CurrentJob& record) const {
  NJ_ASSIGN_OR_RETURN(const pb::JobRecord job, store_.ReadJob(record.job()));
  ImportLogins(store_.secret(), record.logins());
  const absl::Status withdrawn = WithdrawPublication(job.spec(), record.run());
  if (withdrawn.ok()) return store_.NoteWithdrawn(record);
  if (absl::IsAlreadyExists(withdrawn) && SettledOutcome(job.spec()) == absl::OkStatus()) {
    NJ_RETURN_IF_ERROR(store_.NotePublished(record));
  }
  return withdrawn;
}

}  // namespace nightjar
