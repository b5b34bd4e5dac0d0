#include "core/master/safety/fences.h"

#include <algorithm>

#include "core/master/safety/grants.h"

namespace nightjar {
namespace {

constexpr Duration kRepeatEvery = 2s;
// A round of fences costs two messages for each shard, so with many shards it gathers more tasks.
constexpr Duration kRoundGapPerShard = 4ms;
constexpr int kShardsWithoutGap = 16;

}  // namespace

bool Reminder::Due(const Cluster& cluster, ShardId shard) {
  const ConnectionId connection = cluster.RouteToPrimary(shard).agent;
  const uint64_t term = cluster.saved_config(shard).term();
  const pb::ReplicaReport* report = cluster.PrimaryReport(shard);
  const bool serving = report != nullptr && report->serving();
  if (connection == 0 || (connection == connection_ && term == term_ && serving <= serving_ &&
                          cluster.clock.Since(sent_) < kRepeatEvery)) {
    return false;
  }
  connection_ = connection;
  term_ = term;
  serving_ = serving;
  sent_ = cluster.clock.now();
  return true;
}

Fences::Fences(StateEditor& state, Outbox& outbox)
    : state_(state), outbox_(outbox), ledgers_(cluster_.shards.size()) {}

void Fences::AddNewTasks() {
  furthest_.resize(cluster_.workers.size());
  for (Ledger& ledger : ledgers_) {
    ledger.sent.resize(cluster_.workers.size());
    ledger.committed.resize(cluster_.workers.size());
  }
}

// A shard that came back from its disks was checked only against completed fences.
void Fences::ForgetIfRecovered(ShardId shard) {
  Ledger& ledger = ledgers_[shard];
  const uint64_t down_epoch = cluster_.shard(shard).down_epoch();
  if (std::exchange(ledger.down_epoch, down_epoch) != down_epoch) {
    std::ranges::fill(ledger.committed, Line{});
  }
}

void Fences::Send() {
  if (!cluster_.StoreIsTrusted() || cluster_.clock.now() < next_round_) return;
  AddNewTasks();
  std::vector<std::pair<TaskIndex, Line>> wanted;
  for (TaskIndex id = 0; id < cluster_.workers.size(); ++id) {
    const pb::TaskState& task = cluster_.saved_task(id);
    if (task.attempt().needs_fence() || task.done() != task.retired() ||
        StageOrdered(task) != StageCommitted(task)) {
      wanted.emplace_back(id, Line{task.attempt().number(), task.done(), StageOrdered(task)});
    }
  }
  int sent = 0;
  for (ShardId shard = 0; shard < ledgers_.size() && !wanted.empty(); ++shard) {
    const Route primary = cluster_.RouteToPrimary(shard);
    if (primary.agent == 0) continue;
    ForgetIfRecovered(shard);
    Ledger& ledger = ledgers_[shard];
    const bool repeat = ledger.reminder.Due(cluster_, shard);
    std::vector<TaskIndex> tasks;
    for (const auto& [id, line] : wanted) {
      if (ledger.committed[id].Covers(line) || (!repeat && ledger.sent[id].Covers(line))) continue;
      ledger.sent[id] = line;
      tasks.push_back(id);
    }
    if (tasks.empty()) continue;
    outbox_.Fence(primary, shard, tasks);
    ++sent;
  }
  next_round_ = cluster_.clock.now() + kRoundGapPerShard * std::max(sent - kShardsWithoutGap, 0);
}

void Fences::OnEcho(ServerId from, const pb::Fence& fence) {
  const ShardId shard = fence.shard();
  if (shard >= ledgers_.size()) return;
  const pb::ShardConfig& config = cluster_.config(shard);
  if (!config.has_primary() || config.primary().server() != from) return;
  AddNewTasks();
  ForgetIfRecovered(shard);
  for (const pb::TaskMark& mark : fence.tasks()) {
    if (mark.task() >= cluster_.workers.size()) continue;
    Line& line = ledgers_[shard].committed[mark.task()];
    line = {std::max<AttemptNumber>(line.attempt, mark.attempt()), line.retired || mark.retired(),
            std::max(line.stage, mark.stage(), IsBefore)};
    Furthest& furthest = furthest_[mark.task()];
    furthest.splits = std::max(furthest.splits, mark.splits());
    if (mark.stage() == pb::HELD) {
      furthest.held_at.resize(mark.clocks_size());
      std::ranges::transform(furthest.held_at, mark.clocks(), furthest.held_at.begin(),
                             std::ranges::max);
    }
    Complete(mark.task(), shard);
  }
}

void Fences::Complete(TaskIndex id, ShardId newest) {
  const pb::TaskState& task = cluster_.task(id);
  const pb::AttemptState& attempt = task.attempt();
  const auto everywhere = [&](Line line) {
    // Shards tend to answer in order, so the next one is the likeliest to be missing.
    for (size_t step = 1; step <= ledgers_.size(); ++step) {
      const auto shard = static_cast<uint32_t>((newest + step) % ledgers_.size());
      ForgetIfRecovered(shard);
      if (!ledgers_[shard].committed[id].Covers(line)) return false;
    }
    return true;
  };
  if (attempt.needs_fence() && everywhere({attempt.number(), false})) {
    if (task.leaving()) TakeBackSplits(state_, id, furthest_[id].splits);
    state_.CompleteFence(id);
  }
  if (task.stage() == pb::HELD && everywhere({.stage = pb::HELD})) {
    state_.AlignTask(id, furthest_[id].held_at);
  }
  if (task.stage() == pb::ALIGNING && everywhere({.stage = pb::JOINED})) state_.CompleteJoin(id);
  if (task.done() && !task.retired() && everywhere({0, true})) state_.RetireTask(id);
}

}  // namespace nightjar
