// The listening side of an agent that may run the master. It tells the agents that link to it what
// the store holds, lists them for commands, and carries their streams to its own master.
#pragma once

#include <map>
#include <set>

#include "base/jitter.h"
#include "cluster/agent/slow_frames.h"
#include "cluster/records/cluster_frames.h"
#include "cluster/sharing/division.h"

namespace nightjar {

class Hub {
 public:
  // `own` must outlive the hub, which lists it among the agents.
  Hub(Network& network, const pb::Greeting& own, uint64_t seed)
      : network_(network), own_(own), seed_(seed), jitter_(seed) {}

  void OnMessage(Time now, ConnectionId connection, pb::ClusterMessage message);
  void OnClosed(ConnectionId connection);
  Time Poll(Time now);

  // Sends it at once if it matters to agents, and otherwise as each one's turn comes.
  void SetNews(pb::ClusterNews news);
  // The master that this agent runs, and its address once it listens. Both are empty for none.
  void SetMaster(const std::string& name, const std::string& address);

  size_t followers() const { return followers_.size(); }
  // This agent and its followers, by name. Valid until the next message or closure.
  PresentAgents ListAgents(Time now) const;
  bool AnyFollowerMisses(const std::string& master) const;
  // The median of their clocks, each as it has run on from its last greeting. Nothing without any.
  std::optional<int64_t> FollowersUnixMillis(Time now) const;

 private:
  struct Follower {
    pb::Greeting greeting;
    Time greeted;
    Time heard;
    Time news_due;
    Time answer_due = Time::max();
    Time echo_due = Time::max();  // Of the empty answer, which alone shows that news arrives.
    uint64_t stream = 0;
    std::set<ConnectionId> awaiting_receipts;
  };

  // Sorts by name, and then from the agent that has run longest.
  using Seniority = std::tuple<std::string, int64_t, uint64_t, ConnectionId>;
  static Seniority SeniorityOf(const pb::Greeting& greeting, ConnectionId connection);

  void CheckName(const Seniority& elder, const Seniority& younger);
  void CheckNameAgainstElder(std::set<Seniority>::const_iterator follower);
  void PassOnParcel(ConnectionId asker, pb::ClusterMessage message);
  void OnGreeting(Time now, ConnectionId connection, pb::Greeting greeting);
  void CountFollowers(Time now);
  void HastenNews(Time now);
  void Schedule(ConnectionId connection, Follower& follower, Time due);
  bool IsReserve(const pb::Greeting& greeting) const;
  Duration NewsInterval() const;
  void SendNews(Time now, ConnectionId connection, Follower& follower);
  bool MayBeReserve(const pb::Greeting& greeting) const;
  void ChooseReserves(Time now);
  bool IsPresent(Time now, const Follower& follower) const;
  void SendRoster(Time now, ConnectionId connection);
  void PassOnLogQuery(ConnectionId asker, pb::ClusterMessage message);

  void FromAgent(ConnectionId connection, Follower& follower, pb::StreamFrame frame);
  void FromMaster(pb::StreamFrame frame);
  void EndStream(Follower& follower);
  void SendToAgent(ConnectionId connection, pb::StreamFrame frame);
  void DropTrunk();
  Time PollTrunk(Time now);

  Network& network_;
  const pb::Greeting& own_;
  const uint64_t seed_;
  Jitter jitter_;

  std::map<ConnectionId, Follower> followers_;
  std::set<Seniority> seniority_;  // Of the followers.
  std::set<std::pair<Time, ConnectionId>> news_queue_;
  pb::ClusterNews news_;
  bool news_changed_ = false;
  Time reserves_due_;
  Time count_due_;

  std::string master_;
  std::string master_address_;
  ConnectionId trunk_ = 0;  // To the master, for all streams.
  Time next_dial_;
  uint32_t trunk_failures_ = 0;
  Time trunk_written_;
  pb::ClusterMessage for_master_;
  std::map<uint64_t, ConnectionId> links_;  // By stream.
  SlowFrames slow_frames_;
};

}  // namespace nightjar
