#include "net/agent_channel.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "os/local_socket.h"
#include "os/logins.h"

namespace nightjar {
namespace {

constexpr uint32_t kChannelVersion = 2;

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
  InheritedChannel(int fd, const pb::AgentMessage& first)
      : fd_(fd), assignment_(first.assignment()), master_address_(first.master_address()) {}

  ~InheritedChannel() override {
    closing_ = true;
    shutdown(fd_, SHUT_RD);
    reader_.join();
  }

  const pb::Assignment& assignment() const override { return assignment_; }

  void FollowMaster(std::function<void(const std::string&)> changed) override {
    const std::lock_guard lock(mutex_);
    changed_ = std::move(changed);
    if (changed_ && !master_address_.empty()) changed_(master_address_);
  }

 private:
  void ReadUntilClosed() {
    for (pb::AgentMessage message; ReadMessage(fd_, message);) {
      const std::lock_guard lock(mutex_);
      agent_winds_down = message.winding_down();
      if (message.master_address().empty()) continue;
      master_address_ = message.master_address();
      if (changed_) changed_(master_address_);
    }
    if (closing_) return;
    spdlog::warn("the agent is gone; exiting");
    _exit(1);
  }

  int fd_;
  pb::Assignment assignment_;
  std::atomic<bool> closing_ = false;
  std::mutex mutex_;  // Guards the next two.
  std::string master_address_;
  std::function<void(const std::string&)> changed_;
  std::thread reader_{[this] { ReadUntilClosed(); }};
};

}  // namespace

absl::Status SendToChild(int fd, pb::AgentMessage message) {
  message.set_version(kChannelVersion);
  const timeval patience{.tv_sec = 1};
  setsockopt(fd, SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
  if (WriteMessage(fd, message)) return absl::OkStatus();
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
  if (!ReadMessage(fd, first)) _exit(0);  // A spare that was never needed.
  if (first.version() != kChannelVersion) {
    return absl::FailedPreconditionError(absl::StrCat("the agent speaks channel version ",
                                                      first.version(), ", and this build ",
                                                      kChannelVersion));
  }
  agent_winds_down = first.winding_down();
  ImportLogins(first.assignment().secret(), first.assignment().logins());
  return std::make_unique<InheritedChannel>(fd, first);
}

}  // namespace nightjar
