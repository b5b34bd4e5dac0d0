#include "cli/submit/ask.h"

#include <algorithm>
#include <map>

#include "io/net/event_loop.h"

namespace nightjar {
namespace {

constexpr Duration kWaitForOthers = 500ms;

class Asker : public Node {
 public:
  Asker(EventLoop& loop, size_t count, Duration patience)
      : answers(count, absl::UnavailableError("no answer")),
        deadline(Time::clock::now() + patience),
        loop_(loop) {}

  void OnFrame(Time now, ConnectionId connection, FrameType, ByteView payload) override {
    if (const auto asked = waiting.extract(connection)) answers[asked.mapped()].emplace(payload);
    deadline = std::min(deadline, now + kWaitForOthers);
  }
  void OnClosed(Time, ConnectionId connection) override {
    const absl::Status& cause = loop_.close_cause();
    if (const auto asked = waiting.extract(connection)) {
      answers[asked.mapped()] = cause.ok() ? absl::UnavailableError("it hung up") : cause;
    }
  }
  Time Poll(Time) override { return Time::max(); }

  std::map<ConnectionId, size_t> waiting;  // To its place in `answers`.
  std::vector<absl::StatusOr<std::string>> answers;
  Time deadline;

 private:
  EventLoop& loop_;
};

}  // namespace

std::vector<absl::StatusOr<std::string>> AskAll(
    const std::string& secret, std::span<const std::string> addresses, FrameType type,
    ByteView question, Duration patience,
    const std::function<bool(const std::string&)>& is_enough) {
  const std::unique_ptr<EventLoop> loop = EventLoop::Create(secret);
  Asker asker(*loop, addresses.size(), patience);
  for (size_t i = 0; i < addresses.size(); ++i) {
    const ConnectionId connection = loop->Connect(addresses[i]);
    loop->Send(connection, type, question, nullptr);
    asker.waiting[connection] = i;
  }
  while (!asker.waiting.empty() && Time::clock::now() < asker.deadline) {
    loop->RunOnce(asker, asker.deadline);
    const auto ends_wait = [&](const auto& answer) { return answer.ok() && is_enough(*answer); };
    if (is_enough && std::ranges::any_of(asker.answers, ends_wait)) break;
  }
  return std::move(asker.answers);
}

}  // namespace nightjar
