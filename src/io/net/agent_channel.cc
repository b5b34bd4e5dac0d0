#include "io/net/agent_channel.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "io/os/local_socket.h"
#include "io/os/logins.h"

namespace nightjar {
namespace {

constexpr uint32_t kChannelVersion = 4;

constexpr unsigned kSecondsToHearOfDrain = 2;

std::atomic<bool> agent_winds_down = false;

void Handle(int signal, void (*handler)(int)) {
  struct sigaction action {};
  action.sa_handler = handler;
  action.sa_flags = SA_RESTART;
  sigaction(signal, &action, nullptr);
}

class InheritedChannel final : public AgentChannel {
 public:
  InheritedChannel(int fd, pb::Assignment assignment, Descriptor link, Descriptor notes)
      : fd_(fd),
        assignment_(std::move(assignment)),
        link_(std::move(link)),
        notes_(std::move(notes)) {}

  ~InheritedChannel() override {
    closing_ = true;
    shutdown(fd_, SHUT_RD);
    reader_.join();
  }

  const pb::Assignment& assignment() const override { return assignment_; }
  Descriptor TakeLink() override { return std::move(link_); }
  Descriptor TakeNotes() override { return std::move(notes_); }

 private:
  void ReadUntilClosed() {
    for (pb::AgentMessage message; ReadMessage(fd_, message);) {
      agent_winds_down = message.winding_down();
    }
    if (closing_) return;
    spdlog::warn("the agent is gone; exiting");
    _exit(1);
  }

  int fd_;
  pb::Assignment assignment_;
  Descriptor link_;
  Descriptor notes_;
  std::atomic<bool> closing_ = false;
  std::thread reader_{[this] { ReadUntilClosed(); }};
};

}  // namespace

absl::Status SendToChild(int fd, pb::AgentMessage message, int link) {
  message.set_version(kChannelVersion);
  const timeval patience{.tv_sec = 1};
  setsockopt(fd, SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
  if (WriteMessage(fd, message, link)) return absl::OkStatus();
  absl::Status status = absl::ErrnoToStatus(errno, "cannot write to a child process");
  shutdown(fd, SHUT_WR);
  return status;
}

void OutlastSigtermWhileAgentDrains() {
  Handle(SIGALRM, [](int) {
    if (agent_winds_down) return;
    Handle(SIGTERM, SIG_DFL);
    kill(getpid(), SIGTERM);
  });
  Handle(SIGTERM, [](int) { alarm(kSecondsToHearOfDrain); });
}

absl::StatusOr<std::unique_ptr<AgentChannel>> AgentChannel::AwaitAssignment() {
  const char* variable = std::getenv(kAgentFdVariable);
  int fd = -1;
  if (variable == nullptr || !absl::SimpleAtoi(variable, &fd) ||
      fcntl(fd, F_SETFD, FD_CLOEXEC) != 0 || fcntl(fd, F_SETFL, 0) != 0) {
    return absl::FailedPreconditionError(
        "no agent started this process; use `nightjar train` or `nightjar run`");
  }
  pb::AgentMessage first;
  Descriptor link;
  if (!ReadMessage(fd, first, &link)) _exit(0);  // A spare that was never needed.
  if (first.version() != kChannelVersion) {
    return absl::FailedPreconditionError(absl::StrCat("the agent speaks channel version ",
                                                      first.version(), ", and this build ",
                                                      kChannelVersion));
  }
  Descriptor notes;
  if (first.assignment().launch().process().role() == pb::ProcessId::SERVER) {
    if (pb::AgentMessage second; !ReadMessage(fd, second, &notes)) _exit(1);
  }
  agent_winds_down = first.winding_down();
  ImportLogins(first.assignment().secret(), first.assignment().logins());
  return std::make_unique<InheritedChannel>(fd, first.assignment(), std::move(link),
                                            std::move(notes));
}

}  // namespace nightjar
