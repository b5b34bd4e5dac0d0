// Simulated time, machines and the links between them. Everything follows from the seed.
//
//   World world(seed);
//   SimDisk disk(world);
//   Process& process = world.Spawn("server0", /*machine=*/0);  // Listens at "server0".
//   Server& server = process.Host(Server::Create(setup, process, process.Mount(disk), process));
//   process.Post([&] { server.SetAgent(process.Connect("agent")); });
//   world.RunUntil([&] { return done; }, 10s);
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_cat.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <ostream>
#include <set>
#include <string>
#include <vector>

#include "core/protocol/ports.h"
#include "sim/world/processor.h"
#include "sim/world/random.h"

namespace nightjar::sim {

using MachineId = uint32_t;
class Process;

struct WorldOptions {
  Duration network_delay = 200us;  // Typical, one way.
  Duration work_delay = 1ms;       // Typical, for one background job.
  Duration batch_delay = 20us;     // Inputs that arrive this close together share a poll.
  Duration break_after = 20s;      // Frames that cannot get through break their connection.
  size_t socket_bytes = 4096;      // What a connection holds before bytes count as unsent.
  std::ostream* trace = nullptr;   // Gets a line for each fault and note,
  bool trace_frames = false;       // and for each frame.
  size_t disk_block_bytes = 8;
  std::optional<Costs> costs;  // Without them, traffic takes no processor.
  std::function<void(const Process& receiver, FrameType, Bytes&)> tamper;  // For fuzzing.
  // For how long a frame takes up its connection, until the world is healed.
  std::function<Duration(FrameType, ByteView)> transfer_time;
  std::function<bool(const Process& receiver)> is_slow;  // If set, that holds only for these.
};

class World {
 public:
  explicit World(uint64_t seed, WorldOptions options = {});
  ~World();

  Time now() const { return now_; }
  Random& random() { return random_; }
  WorldOptions& options() { return options_; }
  const std::optional<Costs>& costs() const { return options_.costs; }
  Processor& processor(MachineId machine) {
    return processors_.try_emplace(machine, *this).first->second;
  }
  // Runs `then` once the two machines have made their first contact.
  void Meet(MachineId caller, MachineId callee, std::function<void()> then);
  void ForgetContacts();  // As a tunnel does after half a minute without traffic.

  // With a process, the action waits while that is paused, and is dropped if it has died.
  void After(Duration delay, std::function<void()> action, Process* process = nullptr);
  void At(Time time, std::function<void()> action) { After(time - now_, std::move(action)); }
  // Tests `done` after every event. False if `limit` passed first.
  bool RunUntil(const std::function<bool()>& done, Duration limit);
  void RunFor(Duration span);

  // The process listens at its name, which it takes over from any earlier one.
  // The reference stays valid as long as the world, also after the process dies.
  Process& Spawn(std::string name, MachineId machine);
  // Destroys every node, for a test whose nodes use things that go before the world does.
  void EndAllProcesses();
  Process* Listener(const std::string& address) const;

  // Holds what `from` sends to `to`. A new connection needs both directions.
  void Block(MachineId from, MachineId to);
  void Unblock(MachineId from, MachineId to);
  void BlockAll() { all_blocked_ = true; }
  void Heal();
  bool Blocked(MachineId from, MachineId to) const {
    return all_blocked_ ? from != to : blocked_.contains({from, to});
  }

  template <typename... Pieces>
  void Trace(const Pieces&... pieces) {
    if (options_.trace != nullptr) WriteTrace(absl::StrCat(pieces...));
  }
  // Two runs of one seed must end with the same fingerprint.
  void AddToFingerprint(uint64_t value);
  uint64_t fingerprint() const { return fingerprint_; }
  uint64_t NewId() { return ++last_id_; }

 private:
  struct Event {
    Time time;
    uint64_t order;
    size_t action;  // In actions_, which keeps the heap's moves cheap.
    bool operator<(const Event& other) const {
      return std::tie(other.time, other.order) < std::tie(time, order);
    }
  };

  struct Action {
    std::function<void()> run;
    Process* process;
  };

  void WriteTrace(const std::string& line) const;

  WorldOptions options_;
  Random random_;
  Time now_;
  uint64_t last_id_ = 0;
  uint64_t fingerprint_ = 0;
  std::vector<Event> events_;  // A heap.
  std::vector<Action> actions_;
  std::vector<size_t> free_actions_;
  std::vector<std::unique_ptr<Process>> processes_;
  std::map<std::string, Process*> listeners_;
  std::set<std::pair<MachineId, MachineId>> blocked_;
  bool all_blocked_ = false;
  std::map<MachineId, Processor> processors_;
  // Pairs that have begun to meet, with those who wait for it. None waits once they have met.
  absl::flat_hash_map<std::pair<MachineId, MachineId>, std::vector<std::function<void()>>>
      meetings_;
};

}  // namespace nightjar::sim
