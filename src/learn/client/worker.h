// Runs a session on a thread of its own, and lets the caller's threads use it and wait on it.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "core/session/session.h"
#include "io/net/agent_channel.h"
#include "io/net/event_loop.h"
#include "job/job.pb.h"
#include "learn/client/program.h"
#include "learn/client/throwing.h"
#include "nightjar/client.h"

namespace nightjar {

class Worker final : private Node {
 public:
  using Condition = std::function<bool(const Session&)>;

  Worker(std::unique_ptr<AgentChannel> agent, std::function<void()> while_waiting,
         ProgramDigests program = {}, Duration preparation = {});
  ~Worker() override;

  const SessionSetup& setup() const { return setup_; }
  const pb::JobShape& shape() const { return setup_.job; }
  const pb::JobSpec& job() const { return job_; }

  // Calls `use` with the session to itself. Changes wait for the loop's next turn.
  template <typename Function>
  auto Use(Function use) {
    const std::lock_guard lock(mutex_);
    return use(*session_);
  }
  // Has the loop send what has changed.
  void Flush();
  // False if `deadline` came first. Throws once the session has ended or failed, unless
  // `condition` holds. It is tested on either thread, with the session locked.
  bool Await(const Condition& condition, Time deadline = Time::max());
  [[noreturn]] void Fail(const std::string& message);
  [[noreturn]] void FailAttempt(const std::string& message);

  // The state of a split's grant. `split` is filled in if it is granted.
  Grant::State PeekGrant(uint64_t sequence, pb::Split& split);
  Grant::State AwaitGrant(uint64_t sequence, pb::Split& split);
  // Returns once there is work, or when it is time for an empty step.
  void Idle(const Condition& has_work);

 private:
  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override;
  void OnClosed(Time now, ConnectionId connection) override;
  Time Poll(Time now) override;

  void StartPacingRead(Session& session);

  std::unique_ptr<AgentChannel> agent_;
  const pb::JobSpec job_;
  const SessionSetup setup_;
  const std::function<void()> while_waiting_;
  const std::unique_ptr<EventLoop> loop_;

  std::mutex mutex_;
  std::condition_variable changed_;
  const std::unique_ptr<Session> session_;  // Guarded by mutex_, like those around it.
  std::vector<const Condition*> awaited_;
  std::optional<ReadId> pacing_read_;
  size_t paced_matrices_ = 0;

  std::thread thread_;
};

}  // namespace nightjar
