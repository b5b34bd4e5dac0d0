// One simulated process: the ports of one node, and the ways in which it can stop.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>

#include "core/protocol/ports.h"
#include "sim/world/connection.h"
#include "sim/world/disk.h"
#include "sim/world/world.h"

namespace nightjar::sim {

class Process : public Network, public Background {
 public:
  Process(World& world, std::string name, MachineId machine)
      : world_(world),
        name_(std::move(name)),
        machine_(machine),
        processor_(world.processor(machine)) {}

  // Owns `node` and starts to poll it. The node is destroyed just after the process dies.
  template <typename SomeNode>
  SomeNode& Host(std::unique_ptr<SomeNode> node) {
    SomeNode& hosted = *node;
    node_ = std::move(node);
    RequestPoll();
    return hosted;
  }
  // This process's view of `disk`. Every call on it fails once the process is dead.
  Disk& Mount(SimDisk& disk);
  // Runs `action` on the node's thread, followed by a poll. Never, if the process dies first.
  void Post(std::function<void()> action, Duration delay = 0s);

  // These may be called at any moment, also from the node or its background work.
  void Pause();
  void Resume();
  void Kill();      // Peers see its connections close.
  void PowerOff();  // Peers see only silence. Call SimDisk::LosePower too.
  // Resets one connection, chosen at random. Each direction loses a suffix.
  void ResetAConnection();
  // Limits what each connection can bring it.
  void SlowLinks(uint64_t bytes_per_second) { link_bytes_per_second_ = bytes_per_second; }
  void HealLinks();
  // Limits what the connections that it has opened to `peer` carry there. New ones are quick.
  void PaceConnectionsTo(const Process& peer, uint64_t bytes_per_second);

  const std::string& name() const { return name_; }
  MachineId machine() const { return machine_; }
  bool alive() const { return state_ == State::kRunning || state_ == State::kPaused; }
  bool paused() const { return state_ == State::kPaused; }

  // Sees each frame just before the node does.
  std::function<void(Process& sender, FrameType, ByteView)> on_frame;
  std::function<void()> after_poll;
  std::function<void()> on_death;
  std::function<void()> on_pause;  // Also when it resumes.
  // How many of its next background jobs never finish. A worker's program stops while it is not 0.
  uint32_t hangs = 0;
  // Whether its agent sees a pause, as it does SIGSTOP. If unset, it sees half of them.
  std::optional<bool> shows_pause;
  bool work_stalls = false;      // No background job begins meanwhile.
  Duration extra_work_delay{};   // For each background job.
  Duration shared_work_delay{};  // Likewise, but the lanes take turns, as on one slow disk.

  ConnectionId Connect(const std::string& address) override;
  void Send(ConnectionId connection, FrameType type, ByteView head, SharedBytes body) override;
  void Close(ConnectionId connection) override;
  void SetReading(ConnectionId connection, bool reading) override;
  void StopKeepalives(ConnectionId connection) override;
  void LowerPriority(ConnectionId connection) override;
  size_t UnsentBytes(ConnectionId connection) const override;
  size_t PartialFrameBytes(ConnectionId connection) const override;
  double PartialFrameShare(ConnectionId connection) const override;
  void Run(uint32_t lane, std::function<void()> work, std::function<void()> done) override;

 private:
  friend class Connection;
  friend class World;
  enum class State { kRunning, kPaused, kKilled, kPoweredOff };
  struct Job {
    std::function<void()> work;
    std::function<void()> done;
  };
  struct Lane {
    std::deque<Job> waiting;
    std::deque<std::function<void()>> finished;
  };
  struct Socket {
    std::shared_ptr<Connection> connection;
    int side;
  };

  void WhenRunning(Duration delay, std::function<void()> action);
  void RequestPoll();
  void Poll();
  void SetTimer();
  void ScheduleWork(Lane& lane);
  void Die(State how);
  void Discard();
  const Socket* Find(ConnectionId connection) const;

  World& world_;
  const std::string name_;
  const MachineId machine_;
  Processor& processor_;
  State state_ = State::kRunning;
  std::vector<std::function<void()>> held_;  // What came due during a pause.
  uint64_t link_bytes_per_second_ = 0;       // 0 is unlimited.
  bool poll_requested_ = false;
  Time poll_by_ = Time::max();
  Time timer_ = Time::max();  // The earliest timer event that is queued.
  absl::btree_map<ConnectionId, Socket> sockets_;
  std::map<uint32_t, Lane> lanes_;
  Time shared_work_until_;
  std::vector<std::unique_ptr<Disk>> mounts_;
  std::unique_ptr<Node> node_;
};

}  // namespace nightjar::sim
