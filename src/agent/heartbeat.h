// The master's half of the election: the beats by which agents know that it works, and where.
#pragma once

#include <map>

#include "protocol/ports.h"
#include "protocol/records.pb.h"
#include "protocol/status.pb.h"

namespace nightjar {

// Counts a beat in the store's record. Returns false if that master no longer holds the claim.
bool RenewClaim(pb::CurrentJob& current, const std::string& job, uint32_t attempt);

// What one beat says besides that.
struct Beat {
  pb::CurrentJob news;
  bool settled = false;

  void ApplyTo(pb::CurrentJob& current) const;
};

class Heartbeat {
 public:
  explicit Heartbeat(Time now);

  // The master has loaded its state, and answers at `address`.
  void OnLoaded(std::string address, Duration report_interval);
  void OnSaved() { saved_since_beat_ = true; }
  // The master's host passes on what the master receives.
  void OnFrame(ConnectionId connection, ByteView payload);
  void OnClosed(ConnectionId connection) { is_agent_.erase(connection); }

  // The beat to write now, if one is due. `outcome` is the job's, once it has ended.
  std::optional<Beat> Poll(Time now, const std::optional<pb::JobStatus>& outcome);
  void OnWritten() { writing_ = false; }
  // When to Poll again, if nothing happens before.
  Time wake(Time now) const { return next_beat_ > now ? next_beat_ : Time::max(); }

 private:
  std::string address_;  // Empty while the master loads.
  Duration report_interval_{};
  Time next_beat_;
  bool writing_ = false;
  bool said_ended_ = false;
  bool saved_since_beat_ = false;
  int loaded_beats_ = 0;

  std::map<ConnectionId, bool> is_agent_;
  ConnectionId last_agent_ = 0;
  int lonely_beats_ = 0;
};

}  // namespace nightjar
