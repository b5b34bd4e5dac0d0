#include "cluster/agent/tunnel.h"

#include <absl/strings/str_cat.h>

namespace nightjar {
namespace {

constexpr size_t kFullMessageBytes = 16 << 10;

}  // namespace

std::string NameOfMaster(const pb::CurrentJob& current) {
  return absl::StrCat(current.job(), ".", current.attempt());
}

ConnectionId Tunnel::Open(ConnectionId carrier, const std::string& master, uint64_t random) {
  const ConnectionId stream = random | kStreamBit;
  carriers_[stream] = carrier;
  pb::StreamFrame frame;
  frame.set_opens_to(master);
  Enqueue(stream, std::move(frame));  // It shares a packet with the next.
  return stream;
}

void Tunnel::Carry(ConnectionId stream, pb::StreamFrame frame) {
  Enqueue(stream, std::move(frame));
  if (!gathering_) Flush();
}

void Tunnel::Enqueue(ConnectionId stream, pb::StreamFrame frame) {
  const auto carrier = carriers_.find(stream);
  if (carrier == carriers_.end()) return;
  frame.set_stream(stream);
  const auto [place, is_new] = places_.try_emplace(stream, gathered_.size());
  if (is_new) gathered_.push_back({carrier->second, {}});
  *gathered_[place->second].message.add_frames() = std::move(frame);
}

void Tunnel::Flush() {
  places_.clear();
  const std::vector<Gathered> streams = std::exchange(gathered_, {});
  pb::ClusterMessage message;
  size_t bytes = 0;
  for (auto next = streams.begin(); next != streams.end();) {
    const Gathered& stream = *next++;
    message.MergeFrom(stream.message);
    bytes += stream.message.ByteSizeLong();
    if (next != streams.end() && next->carrier == stream.carrier && bytes < kFullMessageBytes)
      continue;
    SendCluster(network_, stream.carrier, std::exchange(message, {}));
    bytes = 0;
  }
}

void Tunnel::Send(ConnectionId connection, FrameType type, ByteView head, SharedBytes body) {
  if (!IsStream(connection)) return network_.Send(connection, type, head, std::move(body));
  pb::StreamFrame frame;
  frame.set_type(static_cast<uint32_t>(type));
  frame.mutable_payload()->append(head).append(body ? body->view() : "");
  Carry(connection, std::move(frame));
}

void Tunnel::Close(ConnectionId connection) {
  if (!IsStream(connection)) return network_.Close(connection);
  pb::StreamFrame frame;
  frame.set_closes(true);
  Carry(connection, std::move(frame));
  carriers_.erase(connection);
}

size_t Tunnel::UnsentBytes(ConnectionId connection) const {
  const auto carrier = carriers_.find(connection);
  return network_.UnsentBytes(carrier == carriers_.end() ? connection : carrier->second);
}

void Tunnel::Deliver(Time now, ConnectionId carrier, const pb::ClusterMessage& message,
                     Node& node) {
  for (const pb::StreamFrame& frame : message.frames()) {
    const ConnectionId stream = frame.stream();
    if (!frame.opens_to().empty()) {
      carriers_[stream] = carrier;
    } else if (frame.closes()) {
      if (carriers_.erase(stream) > 0) node.OnClosed(now, stream);
    } else if (carriers_.contains(stream)) {
      node.OnFrame(now, stream, static_cast<FrameType>(frame.type()), frame.payload());
    }
  }
}

std::vector<ConnectionId> Tunnel::StreamsOn(ConnectionId carrier) const {
  std::vector<ConnectionId> streams;
  for (const auto& [stream, on] : carriers_) {
    if (on == carrier) streams.push_back(stream);
  }
  return streams;
}

void Tunnel::OnCarrierClosed(Time now, ConnectionId carrier, Node& node) {
  for (const ConnectionId stream : StreamsOn(carrier)) {
    if (carriers_.erase(stream) > 0) node.OnClosed(now, stream);
  }
}

}  // namespace nightjar
