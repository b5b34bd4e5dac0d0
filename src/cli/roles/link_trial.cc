#include "cli/roles/link_trial.h"

#include <map>
#include <vector>

#include "core/protocol/control.h"
#include "io/net/event_loop.h"

namespace nightjar {
namespace {

class LinkTrial : public Node {
 public:
  void OnFrame(Time, ConnectionId link, FrameType, ByteView) override {
    if (const auto server = awaited.extract(link)) answered.push_back(server.mapped());
  }
  void OnClosed(Time, ConnectionId link) override { awaited.erase(link); }
  Time Poll(Time) override { return Time::max(); }

  std::map<ConnectionId, std::string> awaited;
  std::vector<std::string> answered;
};

}  // namespace

pb::LinkSurvey TryLinksToServers(pb::LinkSurvey servers, const std::string& job_key) {
  LinkTrial trial;
  const auto loop = EventLoop::Create(job_key);
  pb::Control message;
  message.mutable_link_trial();
  for (const std::string& address : servers.addresses()) {
    const ConnectionId link = loop->Connect(address);
    trial.awaited[link] = address;
    SendControl(*loop, link, message);
  }
  const Time deadline = Time::clock::now() + 1ms * servers.patience_ms();
  while (!trial.awaited.empty() && Time::clock::now() < deadline) loop->RunOnce(trial, deadline);
  servers.mutable_addresses()->Assign(trial.answered.begin(), trial.answered.end());
  return servers;
}

}  // namespace nightjar
