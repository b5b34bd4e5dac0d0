// An agent's standing links to the delegates, over which it learns what the store holds.
#pragma once

#include <map>

#include "base/jitter.h"
#include "cluster/agent/host.h"
#include "cluster/records/cluster_frames.h"

namespace nightjar {

// From nothing to `most`.
inline Duration Within(Jitter& jitter, Duration most) {
  return most * static_cast<int64_t>(jitter.Next() % 4096) / 4096;
}

class Uplinks {
 public:
  // The best that any link offers.
  enum class Contact {
    kNone,
    kDeserted,    // A delegate answers that has lost the store and most other agents.
    kSecondHand,  // A delegate answers, but cannot reach the store either.
    kDialling,    // It is too soon to tell.
    kFirstHand,
  };

  // `own` must outlive this. `remembered` is from the agent's last life, and may be out of date.
  // `seeds` are the addresses of agents that can be asked for the delegates.
  Uplinks(Network& network, const pb::Greeting& own, const pb::KnownCluster& remembered,
          std::vector<std::string> seeds, uint64_t seed);

  bool Owns(ConnectionId connection) const;
  // `known` is the agent's. Returns a later record, if the news has one.
  std::optional<CurrentRecord> OnNews(Time now, ConnectionId connection,
                                      const pb::ClusterNews& news, const CurrentRecord& known);
  void OnClosed(Time now, ConnectionId connection);
  // Also returns the time at which a link, if it stays silent, will count as missing.
  Time Poll(Time now);

  // The store's word counts even if its version is lower, as it is after a restore.
  void OnRead(const DelegatesRecord& record);
  // Takes the record of the delegates from the news, if it is this cluster's and a later one.
  void LearnDelegates(const pb::ClusterNews& news);
  // The agent's own greeting has changed.
  void GreetAgain();
  // That delegate has just shown itself alive, so a link to it that is stuck is not waited for.
  void Revive(Time now, const std::string& agent);

  const DelegatesRecord& known() const { return known_; }
  const std::vector<pb::Seat>& reserves() const { return reserves_; }
  // Some other agent is a seed, and can be left to ask the store.
  bool relies_on_seeds() const { return !seeds_.empty() && !is_seed_; }
  bool is_seed() const { return is_seed_; }
  Contact ContactWith(Time now, const pb::Seat& seat) const;
  Contact BestContact(Time now) const;
  // A link that has brought news. 0 if there is none.
  ConnectionId LinkTo(const std::string& agent) const;
  // The time over which the cluster's agents spread their dials.
  Duration Spread() const;

 private:
  struct Link {
    ConnectionId connection = 0;
    Time dial_at;
    uint32_t failures = 0;
    Time greeted;
    int64_t greeted_unix_ms = 0;
    uint64_t seat_boot = 0;  // As the record last had it,
    uint64_t peer_boot = 0;  // and as the other end says.
    bool answered = false;
    bool peer_is_up = false;  // It has shown itself alive since this dial began.
    bool probed = false;      // Since its last news.
    Contact contact = Contact::kDialling;
    Time contact_until;
    std::vector<pb::Seat> reserves;
  };

  void ChooseLinks(Time now);
  Time PollLink(Time now, const std::string& address, Link& link);
  void Redial(Time now, Link& link);
  void ProbeAll(Time now);
  void Greet(Time now, Link& link);
  void CollectReserves();

  Network& network_;
  const pb::Greeting& own_;
  const std::vector<std::string> seeds_;
  bool is_seed_ = false;
  bool has_dialled_ = false;
  Jitter jitter_;
  DelegatesRecord known_;
  std::vector<pb::Seat> reserves_;
  std::map<std::string, Link> links_;  // By address.
  std::string scouted_;                // A reserve's, while no delegate is of use.
  Time next_scout_;
  // Where a seat with this agent's name, and from another start, has lately pointed.
  std::string namesake_;
  Time namesake_until_;
};

}  // namespace nightjar
