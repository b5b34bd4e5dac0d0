// What calls to etcd cost: three members with a processor each, and the client that tries them in
// turn. SimStore holds the values; this only decides when a call is answered, if at all.
#pragma once

#include <array>
#include <deque>

#include "sim/cluster/scenario.h"
#include "sim/world/process.h"

namespace nightjar::sim {

constexpr MachineId kStoreMachine = 1'000'000;  // Blocking it blocks every member.

class FiniteStore {
 public:
  static constexpr size_t kMembers = 3;
  // How long the member took. Nothing if it had no leader, or could not be reached.
  using Answer = std::function<void(std::optional<Duration>)>;
  struct Request {
    MachineId from = 0;
    bool new_connection = false;
    bool login = false;
    bool has_token = true;
    size_t written_bytes = 0;  // Every member pays for a write.
  };

  FiniteStore(World& world, const Scenario& scenario, const bool& up);

  // A member works through its queue whether or not the callers are still there.
  void Serve(size_t member, const Request& request, Answer answer);

  Processor& processor(size_t member) { return world_.processor(kStoreMachine + member); }
  uint32_t elections() const { return elections_; }
  uint32_t logins() const { return logins_; }
  uint32_t longest_queue() const { return longest_queue_; }

  // What a proxy in front of all members does to each request.
  struct Trouble {
    Duration least_delay{};
    Duration most_delay{};
    uint32_t loses_one_in = 0;
  } trouble;

 private:
  void Enqueue(size_t member, const Request& request, Answer answer);
  void CheckHeartbeats();
  bool Reaches(MachineId machine) const;

  World& world_;
  const bool& up_;
  std::array<uint32_t, kMembers> queued_{};
  bool has_leader_ = true;
  uint32_t elections_ = 0;
  uint32_t logins_ = 0;
  uint32_t longest_queue_ = 0;
};

// One process's client. It stands for cluster/store/etcd_gateway.cc, whose calls block and so
// cannot run here, and must be kept like it. In a world without costs every call succeeds at once.
class StoreClient : public Background {
 public:
  using Done = std::function<void(bool answered)>;
  struct Calls {
    uint32_t reads = 1;
    size_t written_bytes = 0;  // In one more call, unless 0.
  };

  // `process` must own it.
  StoreClient(World& world, const Scenario& scenario, FiniteStore& store, Process& process);

  void Call(Calls calls, const Done& done);
  void Disconnect();

  // For background work, which cannot block here. Work that asks is refused, and is run again if
  // the calls get through, so it must do nothing else before it asks.
  bool Admit(Calls calls);
  void Run(uint32_t lane, std::function<void()> work, std::function<void()> done) override;

 private:
  static constexpr Duration kFirstGrace = 24s;
  static constexpr Duration kFirstLoginLife = 15s;

  struct Member {
    bool connected = false;
    std::optional<uint64_t> asked_for;  // The call whose request is under way.
    Time rests_until;
    Duration backoff{};
    uint64_t requests = 0;
    Duration grace = kFirstGrace;
    Duration login_life = kFirstLoginLife;
  };
  struct Waiting {
    uint64_t id;
    size_t written_bytes;
    Done done;
  };

  void AskNext();
  void Ask(size_t index, bool login);
  void OnAnswer(size_t index, const FiniteStore::Request& request, std::optional<Duration> took);
  void Finish(uint64_t id, bool answered);

  World& world_;
  FiniteStore& store_;
  Process& process_;
  std::deque<Waiting> calls_;  // The first is under way.
  std::array<Member, FiniteStore::kMembers> members_;
  size_t next_ = 0;
  Time ask_next_at_;
  Duration patience_;
  bool logged_in_;
  bool logging_in_ = false;
  bool admitted_ = false;
  std::optional<Calls> asked_;
};

}  // namespace nightjar::sim
