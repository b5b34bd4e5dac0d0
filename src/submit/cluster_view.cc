#include "submit/cluster_view.h"

#include <absl/strings/str_cat.h>

#include <thread>

#include "master/master.h"
#include "net/event_loop.h"
#include "os/files.h"
#include "protocol/control.h"
#include "status/access.h"
#include "store/earlier_jobs.h"
#include "store/state_folder.h"

namespace nightjar {
namespace {

constexpr Duration kAnswerPatience = 3s;
constexpr char kCancelledWithoutMaster[] = "it was cancelled while it had no master";

class Asker : public Node {
 public:
  explicit Asker(EventLoop& loop) : loop_(loop) {}

  void OnFrame(Time, ConnectionId, FrameType, ByteView payload) override {
    const std::optional<pb::Control> message = ParseControl(payload);
    if (!answer && message && message->has_status()) answer = message->status();
  }
  void OnClosed(Time, ConnectionId) override {
    if (!answer)
      answer =
          loop_.close_cause().ok() ? absl::UnavailableError("it hung up") : loop_.close_cause();
  }
  Time Poll(Time) override { return Time::max(); }

  std::optional<absl::StatusOr<pb::JobStatus>> answer;

 private:
  EventLoop& loop_;
};

}  // namespace

absl::StatusOr<ClusterView> ClusterView::Open(const std::string& state,
                                              const std::string& store_url,
                                              const pb::StoreAccess& access,
                                              const std::string& secret_file) {
  std::string url = store_url;
  std::filesystem::path secret_path = SharedSecretFile(secret_file);
  if (!state.empty()) {
    const StateFolder folder(state);
    if (std::error_code ignored; !std::filesystem::exists(folder.store_folder(), ignored)) {
      return absl::NotFoundError(
          absl::StrCat("there is no master: ", state, " holds no local job"));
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
  question.mutable_status_query();
  absl::StatusOr<pb::JobStatus> status = Ask(current, question);
  // A master answers only after it has saved, so a full store is the likelier cause.
  if (!status.ok()) NJ_RETURN_IF_ERROR(store_.CheckHasRoom());
  return status;
}

absl::StatusOr<pb::JobStatus> ClusterView::Ask(const pb::CurrentJob& current,
                                               const pb::Control& question) const {
  if (current.address().empty()) return absl::UnavailableError("there is no master yet");
  const std::unique_ptr<EventLoop> loop = EventLoop::Create(store_.secret());
  Asker asker(*loop);
  SendControl(*loop, loop->Connect(current.address()), question);
  const Time deadline = Time::clock::now() + kAnswerPatience;
  while (!asker.answer && Time::clock::now() < deadline) loop->Turn(asker, deadline);
  const auto answer = asker.answer.value_or(absl::UnavailableError("no answer"));
  if (answer.ok()) return answer;
  // The record is ours, so a peer with another secret has merely taken over the master's port.
  return absl::UnavailableError(
      absl::StrCat("there is no master at ", current.address(), ": ", answer.status().message()));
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
  if (!HasEnded(status.state())) {
    const bool cancelled = current.abandoned() == kCancelledWithoutMaster;
    status.set_state(cancelled ? pb::JobStatus::CANCELLED : pb::JobStatus::FAILED);
    status.set_explanation(current.abandoned());
  }
  status.mutable_master()->clear_pid();
  for (pb::ProcessStatus& server : *status.mutable_servers()) server.clear_pid();
  for (pb::ProcessStatus& task : *status.mutable_tasks()) task.clear_pid();
  return status;
}

absl::StatusOr<pb::JobStatus> ClusterView::Cancel(const std::string& job, Duration patience) const {
  pb::Control question;
  question.mutable_cancel()->set_job(job);
  const Time deadline = Time::clock::now() + patience;
  while (true) {
    NJ_ASSIGN_OR_RETURN(const pb::CurrentJob current, Current());
    const pb::CurrentJob* record = FindJobRecord(current, job);
    if (record == nullptr) {
      return absl::NotFoundError(
          absl::StrCat("there is no job ", job, "; `nightjar jobs` lists them"));
    }
    // Not the master's answer, but this: only now can the job be resumed or replaced.
    if (record->ended()) return Outcome(*record);
    const absl::Status asked = Ask(current, question).status();
    if (!asked.ok() && !absl::IsUnavailable(asked)) return asked;
    if (!asked.ok() && Time::clock::now() >= deadline) {
      NJ_RETURN_IF_ERROR(store_.Abandon(current.job(), kCancelledWithoutMaster));
    }
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace nightjar
