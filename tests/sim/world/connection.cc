#include "sim/world/connection.h"

#include "cluster/records/cluster_frames.h"
#include "core/protocol/control.h"
#include "core/protocol/data_frames.h"
#include "sim/world/process.h"

namespace nightjar::sim {
namespace {

constexpr Duration kRetransmitDelay = 200ms;

std::string DescribeRequest(ByteView payload) {
  ByteReader reader(payload);
  const auto header = reader.Take<RequestHeader>().value_or(RequestHeader{});
  std::string text = absl::StrCat("request shard ", header.shard);
  ByteReader step_bytes(reader.TakePadded(header.step_bytes).value_or(""));
  if (const auto step = step_bytes.Take<StepHeader>()) {
    absl::StrAppend(&text, " step ", step->number, " saved ", step->saved_steps);
  }
  if (const auto read = reader.Take<ReadHeader>()) absl::StrAppend(&text, " read ", read->id);
  return text;
}

std::string Describe(FrameType type, ByteView payload) {
  if (type == FrameType::kRequest) return DescribeRequest(payload);
  if (type == FrameType::kEntry) return absl::StrCat("entry of ", payload.size(), " bytes");
  if (type == FrameType::kReply) {
    const auto reply = ByteReader(payload).Take<ReplyHeader>().value_or(ReplyHeader{});
    return absl::StrCat("reply shard ", reply.shard, " saved ", reply.saved_steps, " read ",
                        reply.read);
  }
  if (std::optional<pb::ClusterMessage> message = ParseCluster(type, payload)) {
    for (pb::StreamFrame& frame : *message->mutable_frames()) {
      frame.set_payload(Describe(static_cast<FrameType>(frame.type()), frame.payload()));
    }
    return message->ShortDebugString();
  }
  return ParseControl(payload).value_or(pb::Control()).ShortDebugString();
}

}  // namespace

ConnectionId Connection::Open(World& world, Process& caller, Process* listener) {
  const auto connection = std::make_shared<Connection>(world);
  auto& [near, far] = connection->ends_;
  near = {.process = &caller, .id = world.NewId(), .known = true};
  far = {.process = listener != nullptr ? listener : &caller, .id = world.NewId()};
  caller.sockets_[near.id] = {connection, 0};
  if (listener != nullptr && listener->alive()) {
    listener->sockets_[far.id] = {connection, 1};
  } else {
    connection->Leave(1, far.process->state_ == Process::State::kPoweredOff);
  }
  connection->Wake(1);
  return near.id;
}

std::pair<ConnectionId, ConnectionId> Connection::Pair(World& world, Process& first,
                                                       Process& second) {
  const ConnectionId id = Open(world, first, &second);
  Connection& connection = *first.sockets_.at(id).connection;
  connection.paired_ = true;
  connection.greeting_ = Greeting::kDone;
  return {id, connection.ends_[1].id};
}

void Connection::Send(int side, FrameType type, Bytes payload) {
  End& peer = ends_[1 - side];
  if (peer.closing || (!peer.open && !peer.vanished)) return;
  Duration delay = world_.random().Around(world_.options().network_delay);
  uint32_t packets = 0;
  if (const auto& costs = world_.costs()) {
    packets = CountPackets(side);
    Processor& processor = ends_[side].process->processor_;
    delay += processor.Spend(costs->OfBytes(payload.size()), packets) - world_.now();
  }
  peer.inbox_bytes += payload.size();
  Time first_byte = world_.now() + delay;
  Duration transfer{};
  const uint64_t rate =
      peer.bytes_per_second > 0 ? peer.bytes_per_second : peer.process->link_bytes_per_second_;
  if (rate > 0) {
    if (!peer.inbox.empty()) first_byte = std::max(first_byte, peer.inbox.back().arrival);
    transfer = 1us * (payload.size() * 1'000'000 / rate);
  } else if (world_.options().transfer_time &&
             (!world_.options().is_slow || world_.options().is_slow(*peer.process))) {
    transfer = world_.options().transfer_time(type, payload.view());
    if (transfer > 0s && !peer.inbox.empty()) first_byte = std::max(first_byte, peer.busy_until);
    if (transfer > 0s) peer.busy_until = first_byte + transfer;
  }
  peer.inbox.push_back({first_byte, first_byte + transfer, type, std::move(payload), packets});
  Schedule(1 - side, delay);
}

// Frames that are sent together share a packet and its acknowledgement. Keepalives, which both
// ends send and answer, are charged with the frame that ends their silence.
uint32_t Connection::CountPackets(int side) {
  const Time last = std::max(ends_[0].last_sent, ends_[1].last_sent);
  const bool shares = std::exchange(ends_[side].last_sent, world_.now()) == world_.now();
  if (shares || ends_[0].process->machine() == ends_[1].process->machine()) return 0;
  const int probing = ends_[0].keepalives + ends_[1].keepalives;
  return 2 +
         (last == Time() ? 0 : 2 * probing * ((world_.now() - last) / world_.costs()->keepalive));
}

// The listener does its part even for a caller that has given up.
void Connection::Greet() {
  greeting_ = Greeting::kDialling;
  const Costs& costs = *world_.costs();
  const auto shake_hands = [self = shared_from_this(), this, &costs] {
    if (greeting_ != Greeting::kDialling) return;
    greeting_ = Greeting::kHandshaking;
    GiveUpGreeting(greeting_, costs.handshake_limit);
    const bool local = ends_[0].process->machine() == ends_[1].process->machine();
    const uint32_t packets = local ? 0 : costs.handshake_packets;
    ends_[0].process->processor_.Spend(costs.handshake, packets);
    ends_[1].process->processor_.SpendLater(costs.handshake, packets, [self] {
      self->greeting_ = Greeting::kDone;
      for (const int side : {0, 1}) self->Wake(side);
    });
  };
  world_.Meet(ends_[0].process->machine(), ends_[1].process->machine(), shake_hands);
  if (greeting_ == Greeting::kDialling) GiveUpGreeting(greeting_, costs.dial_limit);
}

void Connection::GiveUpGreeting(Greeting phase, Duration limit) {
  world_.After(limit, [self = shared_from_this(), phase] {
    if (self->greeting_ != phase) return;
    self->greeting_ = Greeting::kDone;
    self->ends_[1].inbox.clear();
    self->ends_[1].inbox_bytes = 0;
    self->Reset();
  });
}

void Connection::SetReading(int side, bool reading) {
  if (std::exchange(ends_[side].reading, reading) || !reading) return;
  Wake(side);
}

size_t Connection::UnsentBytes(int side) const {
  const size_t bytes = ends_[1 - side].inbox_bytes - PartialFrameBytes(1 - side);
  return bytes - std::min(bytes, world_.options().socket_bytes);
}

size_t Connection::PartialFrameBytes(int side) const {
  const End& end = ends_[side];
  if (end.inbox.empty() || !end.reading || !GetsThrough(side)) return 0;
  const Frame& frame = end.inbox.front();
  if (world_.now() <= frame.first_byte || world_.now() >= frame.arrival) return 0;
  return frame.payload.size() * (world_.now() - frame.first_byte) /
         (frame.arrival - frame.first_byte);
}

double Connection::PartialFrameShare(int side) const {
  const auto bytes = static_cast<double>(PartialFrameBytes(side));
  return bytes == 0 ? 0 : bytes / static_cast<double>(ends_[side].inbox.front().payload.size());
}

void Connection::Leave(int side, bool silently) {
  ends_[side].open = false;
  ends_[side].vanished = silently;
  End& peer = ends_[1 - side];
  LoseSuffix(peer);
  peer.closing |= !silently;
  Wake(1 - side);
  if (!silently || !peer.keepalives) return;
  // The runtime's keepalives go unanswered.
  world_.After(world_.options().break_after, [self = shared_from_this(), &peer, side] {
    peer.closing = peer.timed_out = true;
    self->Wake(1 - side);
  });
}

void Connection::Reset() {
  world_.Trace("connection ", ends_[0].process->name(), " -> ", ends_[1].process->name(),
               " resets");
  for (const int side : {0, 1}) {
    LoseSuffix(ends_[side]);
    ends_[side].closing = true;
    Wake(side);
  }
}

void Connection::LoseSuffix(End& end) {
  for (auto lost = world_.random().Below(end.inbox.size() + 1); lost > 0; --lost) {
    end.inbox_bytes -= end.inbox.back().payload.size();
    end.inbox.pop_back();
  }
}

void Connection::Wake(int side) {
  Schedule(side, world_.random().Around(world_.options().network_delay));
}

void Connection::Hasten(int side) {
  const Time soon = world_.now() + world_.options().network_delay;
  for (Frame& frame : ends_[side].inbox) {
    frame.first_byte = std::min(frame.first_byte, soon);
    frame.arrival = std::min(frame.arrival, soon);
  }
  ends_[side].scheduled = false;  // It was for the former arrival.
  Wake(side);
}

void Connection::Schedule(int side, Duration delay) {
  if (std::exchange(ends_[side].scheduled, true)) return;
  world_.After(delay, [self = shared_from_this(), side] { self->Deliver(side); });
}

bool Connection::GetsThrough(int side) const {
  const MachineId here = ends_[side].process->machine();
  const MachineId there = ends_[1 - side].process->machine();
  return !ends_[side].vanished && !world_.Blocked(there, here) &&
         (established_ || !world_.Blocked(here, there));
}

void Connection::Deliver(int side) {
  End& end = ends_[side];
  end.scheduled = false;
  if (!end.open && !end.vanished) return;
  if (established_ && end.inbox.empty() && !end.closing) return;
  if (!end.timed_out && !GetsThrough(side)) return HoldOrBreak(side);
  end.stuck_since.reset();
  if (world_.costs() && greeting_ != Greeting::kDone && !(end.closing && end.inbox.empty())) {
    if (greeting_ == Greeting::kNone) Greet();
    return;
  }
  established_ = true;
  if (!end.open || end.process->paused() || end.process->node_ == nullptr) return;
  if (end.inbox.empty()) {
    if (end.closing) DeliverClose(side);
  } else if (end.reading) {
    Frame& frame = end.inbox.front();
    if (world_.costs() && frame.arrival <= world_.now() && !frame.handled) return Handle(side);
    if (frame.arrival <= world_.now()) DeliverFrame(side);
    if (end.inbox.empty() && !end.closing) return;
    const Time next = end.inbox.empty() ? world_.now() : end.inbox.front().arrival;
    Schedule(side, std::max(next - world_.now(), Duration(0)));
  }
}

// Only the sender learns that it has given up; the other side hears of it once the link is back.
void Connection::HoldOrBreak(int side) {
  End& end = ends_[side];
  if (!end.stuck_since) end.stuck_since = world_.now();
  End& sender = ends_[1 - side];
  if (world_.now() - *end.stuck_since >= world_.options().break_after && !sender.timed_out) {
    for (End& either : ends_) {
      either.inbox.clear();
      either.inbox_bytes = 0;
      either.closing = true;
    }
    sender.timed_out = true;
    Wake(1 - side);
  }
  if (end.vanished && (sender.timed_out || !sender.open)) return;
  Schedule(side, world_.random().Between(kRetransmitDelay / 2, kRetransmitDelay * 2));
}

// Delivers the first frame once the receiver's processor has got to it.
void Connection::Handle(int side) {
  End& end = ends_[side];
  Frame& frame = end.inbox.front();
  frame.handled = end.scheduled = true;
  const Duration work = world_.costs()->message + world_.costs()->OfBytes(frame.payload.size());
  const auto deliver = [self = shared_from_this(), side] { self->Deliver(side); };
  Processor& processor = end.process->processor_;
  end.low_priority ? processor.SpendLater(work, frame.packets, deliver)
                   : world_.At(processor.Spend(work, frame.packets), deliver);
}

void Connection::DeliverFrame(int side) {
  End& end = ends_[side];
  Frame frame = std::move(end.inbox.front());
  end.inbox.pop_front();
  end.inbox_bytes -= frame.payload.size();
  end.known = true;
  if (world_.options().tamper) world_.options().tamper(*end.process, frame.type, frame.payload);
  Process& sender = *ends_[1 - side].process;
  const ByteView payload = frame.payload.view();
  world_.AddToFingerprint(std::hash<ByteView>()(payload) + end.id);
  if (world_.options().trace_frames) {
    world_.Trace("  ", sender.name(), " -> ", end.process->name(), ": ",
                 Describe(frame.type, payload));
  }
  if (end.process->on_frame) end.process->on_frame(sender, frame.type, payload);
  if (!end.open) return;
  end.process->node_->OnFrame(world_.now(), end.id, frame.type, payload);
  end.process->RequestPoll();
  // The runtime polls a node whose backlog has drained.
  const size_t limit = world_.options().socket_bytes;
  if (end.inbox_bytes <= limit && end.inbox_bytes + payload.size() > limit) sender.RequestPoll();
}

void Connection::DeliverClose(int side) {
  End& end = ends_[side];
  end.open = false;
  end.process->sockets_.erase(end.id);
  if (!end.known) return;
  if (world_.options().trace_frames) {
    world_.Trace("  ", ends_[1 - side].process->name(), " -> ", end.process->name(), ": closed");
  }
  end.process->node_->OnClosed(world_.now(), end.id);
  end.process->RequestPoll();
}

}  // namespace nightjar::sim
