#include "cli/submit/gather_logs.h"

#include <set>

#include "cli/submit/roster.h"
#include "cluster/records/cluster_frames.h"
#include "io/net/event_loop.h"

namespace nightjar {
namespace {

constexpr size_t kAgentsAskedAtOnce = 32;
constexpr Duration kLogPatience = 3s;

// Asks through one delegate, and moves each agent that answers from `missing` to `answers`.
class LogGatherer : public Node {
 public:
  LogGatherer(std::set<std::string>& missing, std::vector<pb::AgentLogs>& answers)
      : missing_(missing), answers_(answers) {}

  void Run(EventLoop& loop, const std::string& delegate, const pb::LogQuery& query) {
    const ConnectionId connection = loop.Connect(delegate);
    std::vector<std::string> unasked(missing_.begin(), missing_.end());
    while (!closed_ && !(unasked.empty() && awaited_.empty())) {
      pb::ClusterMessage message;
      *message.mutable_log_query() = query;
      for (; !unasked.empty() && awaited_.size() < kAgentsAskedAtOnce; unasked.pop_back()) {
        message.mutable_log_query()->add_agents(unasked.back());
        awaited_.insert(unasked.back());
      }
      if (!message.log_query().agents().empty()) SendCluster(loop, connection, message);
      loop.RunOnce(*this, heard_ + kLogPatience);
      if (Time::clock::now() < heard_ + kLogPatience) continue;
      awaited_.clear();
      heard_ = Time::clock::now();
      // The delegate itself is silent, or the few agents that another could not reach either.
      if (!std::exchange(answered_, false)) break;
    }
  }

  void OnFrame(Time now, ConnectionId, FrameType type, ByteView payload) override {
    std::optional<pb::ClusterMessage> message = ParseCluster(type, payload);
    if (!message || missing_.erase(message->logs().agent()) == 0) return;
    awaited_.erase(message->logs().agent());
    answers_.push_back(std::move(*message->mutable_logs()));
    heard_ = now;
    answered_ = true;
  }
  void OnClosed(Time, ConnectionId) override { closed_ = true; }
  Time Poll(Time) override { return Time::max(); }

 private:
  std::set<std::string>& missing_;
  std::vector<pb::AgentLogs>& answers_;
  std::set<std::string> awaited_;
  Time heard_ = Time::clock::now();
  bool answered_ = false;
  bool closed_ = false;
};

}  // namespace

absl::StatusOr<GatheredLogs> GatherLogs(const JobStore& store, const pb::LogQuery& query) {
  NJ_ASSIGN_OR_RETURN(const Roster roster, ReadRoster(store));
  std::set<std::string> missing;
  for (const pb::AgentRecord& agent : roster.ours) missing.insert(agent.machine().name());
  GatheredLogs gathered;
  for (const std::string& delegate : roster.delegates) {
    if (missing.empty()) break;
    LogGatherer(missing, gathered.answers).Run(*EventLoop::Create(store.secret()), delegate, query);
  }
  gathered.silent.assign(missing.begin(), missing.end());
  return gathered;
}

std::set<std::string> FindSilentAgents(const std::string& secret, const std::string& delegate,
                                       std::set<std::string> agents) {
  std::vector<pb::AgentLogs> answers;
  if (!agents.empty()) LogGatherer(agents, answers).Run(*EventLoop::Create(secret), delegate, {});
  return agents;
}

}  // namespace nightjar
