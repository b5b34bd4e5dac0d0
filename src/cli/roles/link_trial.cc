#include "cli/roles/link_trial.h"

#include "core/protocol/control.h"
#include "io/net/event_loop.h"

namespace nightjar {
namespace {

class LinkTrial : public Node {
 public:
  void OnFrame(Time, ConnectionId, FrameType, ByteView) override { outcome = absl::OkStatus(); }
  void OnClosed(Time, ConnectionId) override { outcome = absl::UnavailableError("no answer"); }
  Time Poll(Time) override { return Time::max(); }

  std::optional<absl::Status> outcome;
};

}  // namespace

absl::Status TryLinkToServer(const std::string& address, const std::string& job_key) {
  constexpr Duration kPatience = 5s;  // The master soon asks again.
  LinkTrial trial;
  const auto loop = EventLoop::Create(job_key);
  pb::Control message;
  message.mutable_link_trial();
  SendControl(*loop, loop->Connect(address), message);
  const Time deadline = Time::clock::now() + kPatience;
  while (!trial.outcome && Time::clock::now() < deadline) loop->RunOnce(trial, deadline);
  return trial.outcome.value_or(absl::DeadlineExceededError("no answer"));
}

}  // namespace nightjar
