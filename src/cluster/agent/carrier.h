// Carries messages between an agent's processes and the master. It calls the roll on the master's
// schedule, so that a machine's reports are fresh and travel together, and it passes on news in
// between.
#pragma once

#include <list>
#include <map>
#include <tuple>

#include "base/jitter.h"
#include "core/protocol/control.h"

namespace nightjar {

using ProcessKey = std::tuple<pb::ProcessId::Role, uint32_t, uint32_t>;
inline ProcessKey KeyOf(const pb::ProcessId& id) { return {id.role(), id.id(), id.attempt()}; }

class Carrier {
 public:
  Carrier(Network& network, uint64_t seed) : network_(network), jitter_(seed) {}
  ~Carrier();

  // The processes' side. Connections that were never added are ignored.
  void Add(Time now, const pb::ProcessId& process, ConnectionId link);
  void OnFrame(Time now, ConnectionId link, FrameType type, ByteView payload);
  void OnClosed(ConnectionId link);
  void Deliver(const pb::ProcessId& process, ByteView order);
  void DismissAll();

  // For a new connection to the master, which must get nothing that was said before it.
  void StartOver(Time now);
  void SetSchedule(Time now, const pb::ReportSchedule& schedule);
  // The next Dispatch returns `call` to the master.
  void Answer(Time now, const pb::RollCall& call);
  void CallRoll(Time now);
  // Returns when the next is due.
  Time CallRollIfDue(Time now);
  // The next Dispatch answers a roll call, or stands in for one because all have reported.
  bool IsRegular() const;

  // When Dispatch should next be called.
  Time NextDispatch() const;
  // Moves what the processes have said into `message`.
  void Dispatch(Time now, pb::Control& message);

 private:
  using Queue = std::list<pb::Control>;
  struct Link {
    pb::ProcessId process;
    // It has answered the last roll call. One that is starting or stuck is not waited for.
    bool ready = false;
    bool awaited = false;
    std::optional<Queue::iterator> report;  // Its newest, until that is dispatched.
    Time started;
    std::optional<Time> first_report;
  };

  bool calling() const { return call_ends_ != Time::max(); }
  Duration RandomShare();
  void Forget();

  Network& network_;
  Jitter jitter_;
  std::map<ConnectionId, Link> links_;
  std::map<ProcessKey, ConnectionId> by_process_;
  Queue queue_;
  std::optional<pb::RollCall> answering_;

  Duration interval_{};
  Duration news_gap_{};
  Time next_call_ = Time::max();
  Time call_ends_ = Time::max();
  size_t awaited_ = 0;
  Time next_news_;
};

}  // namespace nightjar
