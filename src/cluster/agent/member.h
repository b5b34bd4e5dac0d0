// An agent's part in the cluster, which outlasts jobs: it finds the delegates, keeps a link to
// each, and may be one itself. A local cluster's agent has none.
#pragma once

#include "cluster/agent/hub.h"
#include "cluster/agent/seating.h"

namespace nightjar {

enum AgentLane : uint32_t {
  kCurrentLane,
  kSeatLane,
  kCheckInLane,
  kCleanLane,
  kDiskLane,
  kLinkLane,
  kSurveyLane,
  kLogLane,
  kHandoverLane,
  kParcelLane,
  kAnswerLane,
  kCodeFetchLane,
  kCodeAnswerLane,
  kWatchLane
};

struct MemberSetup {
  std::string address;  // Where the agent listens. Empty unless it may run the master.
  pb::KnownCluster remembered;
  std::vector<std::string> seeds;
  bool store_has_login = false;
  Duration check_in_interval{};
  int64_t started_unix_ms = 0;
};

class Member {
 public:
  // `current` is the agent's record of the cluster, and `job` that of the job that it works for.
  // They and the ports must outlive this.
  Member(MemberSetup setup, pb::AgentRecord offer, uint64_t seed, const CurrentRecord& current,
         const pb::CurrentJob& job, Network& network, Background& background, AgentHost& host);

  // Returns a later record than `current`, if a delegate has sent one.
  std::optional<CurrentRecord> OnMessage(Time now, ConnectionId connection,
                                         pb::ClusterMessage message);
  void OnClosed(Time now, ConnectionId connection);
  Time Poll(Time now);

  // `current` or `job` is new. `is_mine` says that the job's master is this agent's.
  void OnCurrent(Time now, bool is_mine);
  // As in AgentRecord. Returns whether that is news.
  bool SetWork(const std::string& job, const std::set<std::string>& holds);
  void Drain();
  void OfferServers(bool offers);
  // Leaves its seat to another agent, or wants one again.
  void SetAside(bool aside) { stale_ |= std::exchange(aside_, aside) != aside; }
  // Some other delegate or reserve of this job has not yet had its masters crash.
  bool KnowsUntriedAgent() const;
  // There is such an agent, and it is not known to be silent.
  bool KnowsSuccessor(Time now) const;
  // It has seen every seat that was taken before this time.
  Time known_since() const { return known_since_; }
  // An agent that cannot reach the stranded master reaches this one.
  bool HearsStray() const;

  // Whether it has been a delegate for so long that the agents have dialled it, and some have.
  bool KnowsAgents(Time now) const;
  PresentAgents ListAgents(Time now) const { return hub_.ListAgents(now); }
  std::optional<int64_t> OthersUnixMillis(Time now) const { return hub_.FollowersUnixMillis(now); }
  // No agent has been linked to this delegate for a good while.
  bool IsAlone(Time now) const;
  // It hears nothing first-hand from any delegate whose seat comes before its own.
  bool IsFirstDelegate(Time now) const;

  bool seated() const { return seating_.seated(); }
  bool may_have_seat() const { return seated() || swapped_; }
  // Whether the agent should be reading the current job from the store.
  bool follows_store() const { return seated() || seating_.challenging(); }
  // Most agents have yet to dial this one, and it is not the only delegate.
  bool LacksLinks() const {
    const pb::Delegates& record = uplinks_.known().record;
    return record.seats_size() > 1 && 2 * (hub_.followers() + 1) < record.agents();
  }
  // True once after each lookup: the store may have been restored, with an earlier job.
  bool TakeLookedUp() { return std::exchange(looked_up_, false); }
  ConnectionId LinkTo(const std::string& agent) const { return uplinks_.LinkTo(agent); }
  // When the last read began, if it showed no seat for `agent`. Otherwise long ago.
  Time SeenWithoutSeat(const std::string& agent) const;
  // Not OK if the agent was started with the wrong certificate or password. AlreadyExists if an
  // agent that has run for longer has its name.
  const absl::Status& refusal() const { return refusal_; }
  // Returns whether the record had a seat of this agent's.
  bool LeaveSeat(pb::Delegates& delegates) const;

 private:
  bool IsUntried(const pb::Seat& seat) const;
  void UpdateGreeting(Time now);
  bool IsOfOtherRelease(const pb::ClusterMessage& message);
  void UpdateComplaint(Time now);
  void UpdateNews();
  Time PollStore(Time now);
  void UseStore(Time now, std::optional<pb::Delegates> swap = std::nullopt);
  void OnAnswer(Time now, const absl::StatusOr<DelegatesRecord>& answer);
  Time PollCheckIn(Time now);
  void StartCheckIn(Time now, CheckIn check_in);
  void OnNotice(const pb::Notice& notice);
  void AnswerIfAsked(ConnectionId connection, const pb::LogQuery& query);
  void AnswerCode(ConnectionId connection, const pb::CodeQuestion& question);
  void AnswerHandover(ConnectionId connection, pb::HandoverQuestion question);
  void TakeParcel(ConnectionId connection, pb::Parcel parcel);
  void GiveUpName();

  const MemberSetup setup_;
  const CurrentRecord& current_;
  const pb::CurrentJob& job_;
  Network& network_;
  Background& background_;
  AgentHost& host_;
  Jitter jitter_;
  pb::Greeting greeting_;
  Uplinks uplinks_;
  Hub hub_;
  Seating seating_;
  std::string master_;  // The last one that was heard to listen.
  bool runs_master_now_ = false;
  bool aside_ = false;
  bool has_current_ = false;
  bool stale_ = true;  // The news and the next check-in may have changed.
  int64_t last_notice_ms_ = 0;
  Time last_followed_;

  bool reading_ = false;
  bool uses_store_ = false;
  bool looked_up_ = false;
  Time asked_;
  Time known_since_;                 // When the last read that succeeded began.
  std::optional<uint64_t> swapped_;  // The version that the last call tried to replace.
  std::optional<absl::StatusOr<DelegatesRecord>> answer_;  // Waits for the next Poll.
  std::optional<absl::Status> last_answer_;
  absl::Status refusal_;
  std::set<std::string> refused_agents_;  // Of other releases. Each is logged once.

  bool checking_in_ = false;
  bool checked_in_ = false;
  Time next_check_in_;
  std::string last_check_in_;  // Its gist.
};

}  // namespace nightjar
