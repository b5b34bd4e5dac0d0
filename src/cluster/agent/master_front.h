// The master's side of its connections: it unpacks the streams that its agent carries, so that the
// node behind it sees one connection for each agent.
#pragma once

#include "cluster/agent/heartbeat.h"
#include "cluster/agent/slow_frames.h"
#include "cluster/agent/tunnel.h"

namespace nightjar {

class MasterFront : public Node {
 public:
  // `master` must send through `tunnel`. All three must outlive this.
  MasterFront(Tunnel& tunnel, Heartbeat& heartbeat, Node& master)
      : tunnel_(tunnel), heartbeat_(heartbeat), master_(master) {
    tunnel_.Gather();
  }

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    slow_frames_.OnFrame(connection);
    const std::optional<pb::ClusterMessage> message = ParseCluster(type, payload);
    if (!message) return master_.OnFrame(now, connection, type, payload);
    heartbeat_.OnTrunk(now, !message->frames().empty());
    tunnel_.Deliver(now, connection, *message, master_);
  }

  void OnClosed(Time now, ConnectionId connection) override {
    slow_frames_.OnClosed(connection);
    tunnel_.OnCarrierClosed(now, connection, master_);
    master_.OnClosed(now, connection);
  }

  Time Poll(Time now) override {
    for (const ConnectionId connection : slow_frames_.Look(now, tunnel_)) {
      std::vector<ConnectionId> held_up = tunnel_.StreamsOn(connection);
      held_up.push_back(connection);
      const std::string notice = SlowFrames::Notice();
      for (const ConnectionId each : held_up)
        master_.OnFrame(now, each, FrameType::kControl, notice);
    }
    const Time wake = master_.Poll(now);
    tunnel_.Flush();
    return wake;
  }

 private:
  Tunnel& tunnel_;
  Heartbeat& heartbeat_;
  Node& master_;
  SlowFrames slow_frames_;
};

}  // namespace nightjar
