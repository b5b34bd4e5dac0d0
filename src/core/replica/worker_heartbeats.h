// A worker's probes go unanswered while it is paused, while a large frame of its is still arriving,
// and while its step is in a long queue. Without a heartbeat it would report this server as
// unreachable, then dial again and resend all its steps.
#pragma once

#include "core/replica/read_service.h"

namespace nightjar {

class WorkerHeartbeats {
 public:
  WorkerHeartbeats(ServerContext& context, WorkerSessions& sessions,
                   const BackPressure& back_pressure, QuietTasks& quiet, ReadService& reads)
      : context_(context),
        sessions_(sessions),
        back_pressure_(back_pressure),
        quiet_(quiet),
        reads_(reads) {}

  // `applied` is the last committed entry.
  void Poll(LogIndex applied);

 private:
  ServerContext& context_;
  WorkerSessions& sessions_;
  const BackPressure& back_pressure_;
  QuietTasks& quiet_;
  ReadService& reads_;
  Time next_round_;
  Time committed_at_ = context_.now;
  Duration patience_{};
  LogIndex applied_ = 0;  // At the last round.
};

}  // namespace nightjar
