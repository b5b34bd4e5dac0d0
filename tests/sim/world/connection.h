// One simulated TCP connection. Side 0 dialled and side 1 accepted. Only Process uses this.
#pragma once

#include <array>
#include <list>
#include <optional>

#include "core/protocol/ports.h"
#include "sim/world/world.h"

namespace nightjar::sim {

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // Gives the caller's id for it. `listener` may be null or dead.
  static ConnectionId Open(World& world, Process& caller, Process* listener);
  // A socket pair between two processes of one machine, which no fault breaks. Gives both ids.
  static std::pair<ConnectionId, ConnectionId> Pair(World& world, Process& first, Process& second);
  explicit Connection(World& world) : world_(world) {}

  void Send(int side, FrameType type, Bytes payload);
  void SetReading(int side, bool reading);
  void StopKeepalives(int side) { ends_[side].keepalives = false; }
  void LowerPriority(int side) { ends_[side].low_priority = true; }
  size_t UnsentBytes(int side) const;
  size_t PartialFrameBytes(int side) const;
  double PartialFrameShare(int side) const;
  // That side closed it, or died.
  void Leave(int side, bool silently);
  void Reset();
  bool paired() const { return paired_; }
  // Delivers what has been waiting for that side.
  void Wake(int side);
  // The link to that side is fast again, also for the frames that it had held up.
  void Hasten(int side);
  void PaceIfAcceptedBy(const Process& process, uint64_t bytes_per_second) {
    if (ends_[1].process == &process) ends_[1].bytes_per_second = bytes_per_second;
  }
  bool IsBusy(int side) const { return ends_[side].busy_until > world_.now(); }

 private:
  struct Frame {
    Time first_byte;
    Time arrival;
    FrameType type;
    Bytes payload;
    uint32_t packets;      // That it costs each machine.
    bool handled = false;  // The receiver's processor has been charged.
  };
  struct End {
    Process* process = nullptr;
    ConnectionId id = 0;
    bool open = true;
    bool vanished = false;  // Lost power: it answers nothing.
    bool known = false;     // Its node has heard of the connection.
    bool reading = true;
    bool keepalives = true;
    bool low_priority = false;
    std::list<Frame> inbox;
    size_t inbox_bytes = 0;
    uint64_t bytes_per_second = 0;  // At which this connection fills it. 0 is its link's rate.
    bool closing = false;           // The connection ends after the inbox.
    bool timed_out = false;
    bool scheduled = false;
    std::optional<Time> stuck_since;
    Time busy_until;  // With frames that have a transfer time.
    Time last_sent;
  };

  enum class Greeting { kNone, kDialling, kHandshaking, kDone };

  uint32_t CountPackets(int side);
  void Greet();
  void GiveUpGreeting(Greeting phase, Duration limit);
  void Schedule(int side, Duration delay);
  void Deliver(int side);
  bool GetsThrough(int side) const;
  void HoldOrBreak(int side);
  void Handle(int side);
  void DeliverFrame(int side);
  void DeliverClose(int side);
  void LoseSuffix(End& end);

  World& world_;
  bool paired_ = false;
  std::array<End, 2> ends_;
  bool established_ = false;
  Greeting greeting_ = Greeting::kNone;
};

}  // namespace nightjar::sim
