// Streams: connections between agents and the master that ride on the links which the master's
// agent already holds. Opening one costs no handshake. This is either end of them; hub.h is the
// middle.
#pragma once

#include <map>

#include "cluster/records/cluster_frames.h"

namespace nightjar {

// Stream ids have this bit, and the network's own ids do not.
inline constexpr ConnectionId kStreamBit = ConnectionId{1} << 63;
inline bool IsStream(ConnectionId connection) { return (connection & kStreamBit) != 0; }

// How a stream names the master that it is meant for.
std::string NameOfMaster(const pb::CurrentJob& current);

// A network in which streams are connections like any other.
class Tunnel : public Network {
 public:
  explicit Tunnel(Network& network) : network_(network) {}

  // `random` must be new each time.
  ConnectionId Open(ConnectionId carrier, const std::string& master, uint64_t random);
  // These two call `node` for each stream concerned.
  void Deliver(Time now, ConnectionId carrier, const pb::ClusterMessage& message, Node& node);
  void OnCarrierClosed(Time now, ConnectionId carrier, Node& node);
  std::vector<ConnectionId> StreamsOn(ConnectionId carrier) const;
  // From now on, frames wait for a Flush. Those of one stream then travel together, so that they
  // share a packet beyond the hub.
  void Gather() { gathering_ = true; }
  void Flush();

  ConnectionId Connect(const std::string& address) override { return network_.Connect(address); }
  void Send(ConnectionId connection, FrameType type, ByteView head, SharedBytes body) override;
  void Close(ConnectionId connection) override;
  // The network knows no stream, so for one this does nothing.
  void SetReading(ConnectionId connection, bool reading) override {
    network_.SetReading(connection, reading);
  }
  // For a stream, its carrier's.
  size_t UnsentBytes(ConnectionId connection) const override;
  size_t PartialFrameBytes(ConnectionId connection) const override {
    return network_.PartialFrameBytes(connection);
  }

 private:
  struct Gathered {
    ConnectionId carrier;
    pb::ClusterMessage message;
  };

  void Carry(ConnectionId stream, pb::StreamFrame frame);
  void Enqueue(ConnectionId stream, pb::StreamFrame frame);

  Network& network_;
  std::map<ConnectionId, ConnectionId> carriers_;  // By stream.
  bool gathering_ = false;
  std::vector<Gathered> gathered_;         // For each stream, in the order of their first frames.
  std::map<ConnectionId, size_t> places_;  // There, by stream.
};

}  // namespace nightjar
