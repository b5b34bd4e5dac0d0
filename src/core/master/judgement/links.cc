#include "core/master/judgement/links.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "core/master/judgement/link_survey.h"
#include "core/master/judgement/placement.h"
#include "core/protocol/data_frames.h"

namespace nightjar {
namespace {

constexpr Duration kHistoryLasts = kPromise;
constexpr Duration kHearingWhileBusy = 3 * kTick;
constexpr size_t kMachinesAgainstServer = 3;
constexpr uint32_t kMissesOfCutLink = 2;

// A server that has missed a change of primary expects to hear from the wrong peers.
bool KnowsTermsSharedWith(const Cluster& cluster, ServerId server, ServerId peer) {
  return std::ranges::all_of(cluster.map.ShardsOf(peer), [&](ShardId shard) {
    const pb::ReplicaReport* replica = cluster.ReplicaOf(shard, server);
    return replica == nullptr || replica->epoch() >= cluster.config(shard).term();
  });
}

// Some shard needs both servers in order to commit.
bool CommitsNeedLink(const Cluster& cluster, ServerId server, ServerId peer) {
  return std::ranges::any_of(cluster.map.ShardsOf(peer), [&](ShardId shard) {
    const Members& in_sync = cluster.config(shard).in_sync();
    return in_sync.size() < 2 ||
           (Contains(in_sync, cluster.Newest(server)) && Contains(in_sync, cluster.Newest(peer)));
  });
}

// Whether each machine that could run the task, its own too, passes the test.
bool EveryLodging(const Cluster& cluster, TaskIndex task,
                  absl::FunctionRef<bool(const MachineView&)> passes) {
  const Slot slot = Slot::Worker(task);
  const Needs needs(cluster.job);
  return std::ranges::all_of(cluster.machines, [&](const MachineView& machine) {
    const bool has_room = &machine == cluster.MachineOf(slot) ||
                          HasRoom(machine, slot, Occupancy(cluster.job, machine).With(slot), needs);
    return !Accepts(cluster, machine, slot) || !has_room || passes(machine);
  });
}

// Each has already lost a worker for one of the `missed` machines, so another move would be in
// vain.
bool NoWorkerCanReach(const Cluster& cluster, TaskIndex task, const std::set<MachineId>& missed) {
  return EveryLodging(cluster, task, [&](const MachineView& machine) {
    if (!machine.cut_from) return false;
    const pb::AttemptState& attempt = cluster.attempt(Slot::Server(*machine.cut_from));
    return attempt.has_machine() && missed.contains(attempt.machine());
  });
}

// The worker waits for no shard of some other machine that leads one, so its own is not cut off.
bool ReachesAnotherMachine(const Cluster& cluster, TaskIndex task) {
  const auto leader = [&](ShardId shard) {
    return cluster.MachineOf(Slot::Server(cluster.config(shard).primary().server()));
  };
  std::set<const MachineView*> reached;
  for (ShardId shard = 0; shard < cluster.shards.size(); ++shard) {
    if (cluster.PrimaryReport(shard) != nullptr) reached.insert(leader(shard));
  }
  reached.erase(cluster.MachineOf(Slot::Worker(task)));
  for (const pb::ShardWait& wait : cluster.workers[task].report.shard_waits()) {
    if (wait.shard() < cluster.shards.size()) reached.erase(leader(wait.shard()));
  }
  return !reached.empty();
}

// A worker that waits for its turn asks only one shard, so its own report understates a cut.
bool AgentMissesEveryLeader(const Cluster& cluster, TaskIndex task) {
  const MachineId own = cluster.task(task).attempt().machine();
  std::set<MachineId> sites;
  for (ShardId shard = 0; shard < cluster.shards.size(); ++shard) {
    if (cluster.PrimaryReport(shard) == nullptr) continue;
    sites.insert(cluster.server(cluster.config(shard).primary().server()).attempt().machine());
  }
  sites.erase(own);
  return sites.size() > 1 && std::ranges::includes(cluster.observed.reach.CutFrom(own), sites);
}

}  // namespace

Duration Links::Limit(Slot a, Slot b, bool lenient) const {
  const MachineView* first = cluster_.MachineOf(a);
  const MachineView* second = cluster_.MachineOf(b);
  if (first == nullptr || second == nullptr || first == second) return Duration::max();
  return cluster_.clock.patience() + (lenient ? kNewLink : Duration{}) +
         std::max(CrowdingAllowance(*first), CrowdingAllowance(*second));
}

// Reports from the two ends may have been queued for different times, and so describe different
// moments. A link is broken only if both answer a call made after its limit has passed.
bool Links::Confirm(Slot a, Slot b, Moment since, Duration limit) {
  if (cluster_.clock.Since(since) < limit) return false;
  bool confirmed = true;
  for (const Slot end : {a, b}) {
    if (cluster_.view(end).call_answered >= since + limit) continue;
    unconfirmed_.insert(cluster_.attempt(end).machine());
    confirmed = false;
  }
  return confirmed;
}

// A full link loses packets, and a stream then stands still while TCP sends them again. So a cut is
// timed from the last packet. A link gets that allowance once in a while, or it could crawl for
// ever.
Moment Links::ExcuseCongestion(ServerId a, ServerId b, Moment began, Duration packets_for) {
  const MachineId one = cluster_.attempt(Slot::Server(a)).machine();
  const MachineId other = cluster_.attempt(Slot::Server(b)).machine();
  Moment& first = congested_since_.try_emplace(std::minmax(one, other), began).first->second;
  if (began - first > kHistoryLasts) first = began;
  return std::max(began, std::min(began + packets_for, first + kNewLink));
}

// A new link is about to be given up. Other machines may be behind the same cut, and the successor
// should go to none of them.
void Links::SurveyLinksTo(ServerId server, Moment missed_since) {
  if (cluster_.clock.Since(missed_since) < kNewLink ||
      (surveyed_ && cluster_.clock.Since(*surveyed_) < kNewLink)) {
    return;
  }
  surveyed_ = cluster_.clock.now();
  for (MachineId id = 0; id < cluster_.machines.size(); ++id) {
    const MachineView& machine = cluster_.machines[id];
    const bool is_training = machine.workers > 0 && machine.trained;
    if (!is_training && &machine != cluster_.MachineOf(Slot::Server(server)) &&
        (machine.report.runs_workers() || machine.report.runs_servers())) {
      doubts_[id] = server;
    }
  }
}

void Links::Suspect(Slot a, Slot b, Moment since) {
  // An end that has stopped reporting is probably lost, and needs no survey.
  const Moment both_heard = std::min(cluster_.view(a).last_heard, cluster_.view(b).last_heard);
  if (both_heard - since < (a.is_server() ? kWitnessedLimit : kSurveyInterval) ||
      cluster_.MachineOf(a) == cluster_.MachineOf(b)) {
    return;
  }
  for (const Slot end : {a, b}) suspect_ends_.insert(cluster_.attempt(end).machine());
}

std::vector<Blame> Links::BlameAmongServers() {
  std::map<ServerId, std::set<ServerId>> cut_from;
  std::map<MachineId, std::set<MachineId>> machine_cut_from;
  const Reach& reach = cluster_.observed.reach;
  const auto site_of = [&](ServerId id) { return cluster_.server(id).attempt().machine(); };
  std::map<ServerId, ServerId> suspects;
  for (ServerId id = 0; id < cluster_.servers.size(); ++id) {
    const ServerView& server = cluster_.servers[id];
    if (!cluster_.Responsive(server)) continue;
    for (const pb::Silence& silence : server.report.silent_servers()) {
      const ServerId other = silence.id();
      if (other >= cluster_.servers.size() || !cluster_.Responsive(cluster_.servers[other]) ||
          cluster_.attempt(Slot::Server(other)).number() != silence.attempt() ||
          !KnowsTermsSharedWith(cluster_, id, other)) {
        continue;
      }
      cut_from[id].insert(other);
      cut_from[other].insert(id);
      machine_cut_from[site_of(id)].insert(site_of(other));
      machine_cut_from[site_of(other)].insert(site_of(id));
      // A peer that was merely held up was silent to the master too.
      const ServerView& peer = cluster_.servers[other];
      const bool lenient = silence.first_contact() || !CommitsNeedLink(cluster_, id, other);
      const Duration limit = Limit(Slot::Server(id), Slot::Server(other), lenient) - 2 * kTick;
      Moment began = cluster_.clock.Before(server.last_heard, Millis(silence.ms()));
      if (!lenient && silence.packets_for_ms() > 0 && cluster_.clock.Since(began) >= limit) {
        began = ExcuseCongestion(id, other, began, Millis(silence.packets_for_ms()));
      }
      // Catching up can take all of a joiner's link and processor.
      const Moment since = std::max({began, peer.steady_since, server.steady_since,
                                     peer.caught_up_more, server.caught_up_more});
      if (silence.first_contact()) SurveyLinksTo(peer.placed < server.placed ? other : id, since);
      Suspect(Slot::Server(id), Slot::Server(other), since);
      // Of a shard's last two replicas, the one that stays can never be moved. So the wrong choice
      // would be final, and a survey must come first.
      const bool is_final =
          !lenient && std::min(cluster_.ReplicasWithout(id), cluster_.ReplicasWithout(other)) == 1;
      if (Confirm(Slot::Server(id), Slot::Server(other), since, limit) &&
          (!is_final || reach.last_ended() >= since + limit)) {
        suspects[id] = other;
        suspects[other] = id;
      }
    }
  }
  std::vector<Blame> blames;
  blames.reserve(suspects.size());
  for (const auto& [id, other] : suspects) {
    blames.push_back({Slot::Server(id),
                      {.cause = pb::Replacement::UNREACHABLE,
                       .detail = absl::StrCat("it lost contact with server ", other),
                       .cut_from = other}});
  }
  // The server goes whose machine has the most broken links, first to those that carry the job.
  // Then the one goes that has the most itself, and of equals the one that holds the least.
  const auto guilt = [&](const Blame& blame) {
    const MachineId site = site_of(blame.slot.id);
    std::set<MachineId> missed = reach.CutFrom(site);
    missed.insert(machine_cut_from[site].begin(), machine_cut_from[site].end());
    const auto carries = [&](MachineId other) { return CarriesJob(cluster_, other); };
    return std::tuple(std::ranges::count_if(missed, carries), missed.size(),
                      cluster_.machines[site].MayBeCutOff(), cut_from[blame.slot.id].size(),
                      !cluster_.servers[blame.slot.id].whole_since);
  };
  std::ranges::stable_sort(blames, std::greater(), guilt);
  return blames;
}

std::vector<Links::Complaint> Links::Complaints() {
  std::vector<Complaint> complaints;
  for (TaskIndex task = 0; task < cluster_.workers.size(); ++task) {
    const WorkerView& worker = cluster_.workers[task];
    if (worker.report.shard_waits().empty() || !cluster_.IsFresh(worker)) continue;
    for (const pb::ShardWait& wait : worker.report.shard_waits()) {
      if (wait.shard() >= cluster_.shards.size() || !cluster_.PrimaryReport(wait.shard())) continue;
      const ShardView& shard = cluster_.shards[wait.shard()];
      const ServerId server = cluster_.config(wait.shard()).primary().server();
      const ServerView& primary = cluster_.servers[server];
      if (!cluster_.Responsive(primary)) continue;
      const Slot from = Slot::Worker(task);
      const Slot to = Slot::Server(server);
      const Moment began = std::max({cluster_.clock.Before(worker.last_heard, Millis(wait.ms())),
                                     primary.steady_since, worker.steady_since});
      if (shard.calm_since || wait.first_contact()) Suspect(from, to, began);
      // The primary's load cannot explain that it answers other agents, and never this worker's.
      const bool is_cut =
          wait.first_contact() &&
          cluster_.observed.reach.Misses(cluster_.attempt(from).machine(),
                                         cluster_.attempt(to).machine()) >= kMissesOfCutLink;
      if (!shard.calm_since && !is_cut) continue;
      // While others are still getting through for the first time, this one's turn may yet come.
      // Other commits can look like a welcome, so some worker must confirm that.
      const Moment confirmed =
          cluster_.observed.last_first_contact + worker.slack + cluster_.clock.patience();
      const Moment queued = wait.first_contact() ? std::min(shard.welcomed, confirmed) : Moment{};
      const Moment since = is_cut ? began : std::max({began, queued, *shard.calm_since});
      const Duration limit = Limit(from, to, wait.first_contact());
      // A busy primary may be late for anyone, but not for long. An idle one has no excuse, nor has
      // one that this machine has lost a worker for, and that its agent has not reached since.
      const bool is_known = is_cut || cluster_.MachineOf(from)->cut_from == server;
      const Duration excused = is_known || cluster_.IsIdle(wait.shard()) ? Duration{} : kOneFault;
      if (wait.first_contact()) SurveyLinksTo(server, since);
      // If the worker may reach no server at all, only a survey shows which end is cut off.
      const bool is_surveyed = cluster_.observed.reach.last_ended() >= began + kSurveyInterval;
      const bool may_await_turn = AsksForTurns(cluster_.job) && wait.shard() == kTurnKeeper;
      const bool proven =
          Confirm(from, to, since + excused, limit) &&
          (is_surveyed || (!may_await_turn && ReachesAnotherMachine(cluster_, task)));
      complaints.push_back({task, server, proven});
    }
  }
  return complaints;
}

bool Links::Isolated(const History& history, const std::set<MachineId>& complaining) const {
  const auto with_workers = std::ranges::count_if(
      cluster_.machines, [](const MachineView& machine) { return machine.workers > 0; });
  return history.machines.size() >= kMachinesAgainstServer ||
         (complaining.size() >= 2 && std::cmp_greater(2 * complaining.size(), with_workers));
}

std::vector<Blame> Links::BlameBetweenWorkersAndServers() {
  // In a large job every worker can be waiting for every shard, and reviews come in bursts.
  if (cluster_.clock.Since(last_hearing_) < kTick) return {};
  bool any_idle = false;
  for (ShardId shard = 0; shard < cluster_.shards.size(); ++shard)
    any_idle |= cluster_.IsIdle(shard);
  if (!any_idle && cluster_.clock.Since(last_hearing_) < kHearingWhileBusy) return {};
  last_hearing_ = cluster_.clock.now();
  const std::vector<Complaint> complaints = Complaints();
  if (std::ranges::none_of(complaints, &Complaint::proven)) return {};
  const auto machine_of = [&](TaskIndex task) { return cluster_.task(task).attempt().machine(); };
  const auto site_of = [&](ServerId id) { return cluster_.server(id).attempt().machine(); };
  // A link joins two machines, however many servers and workers they run.
  std::map<MachineId, std::set<MachineId>> complaining;
  std::map<MachineId, std::set<ServerId>> unreached;
  std::map<TaskIndex, std::set<MachineId>> missing;
  for (const Complaint& complaint : complaints) {
    const MachineId site = site_of(complaint.server);
    unreached[site].insert(complaint.server);
    missing[complaint.task].insert(site);
  }
  const auto is_in_touch = [&](TaskIndex task) {
    return (missing[task].size() == 1 || ReachesAnotherMachine(cluster_, task)) &&
           !AgentMissesEveryLeader(cluster_, task);
  };
  // Workers that reach no server at all may share a cut rack, however many they are.
  // They count against the servers only if a survey has found no better machine for them.
  const Reach& reach = cluster_.observed.reach;
  const bool has_answers = surveyed_ && cluster_.clock.Since(*surveyed_) >= kWitnessedLimit;
  const auto has_no_better_machine = [&](TaskIndex task) {
    return EveryLodging(cluster_, task, [&](const MachineView& machine) {
      const auto id = static_cast<MachineId>(&machine - cluster_.machines.data());
      const auto misses = [&](MachineId site) { return reach.Misses(id, site) > 0; };
      return machine.cut_from || (has_answers && machine.doubted_link) ||
             std::ranges::any_of(missing[task], misses);
    });
  };
  for (const auto& [task, sites] : missing) {
    // Nor does a task count that reached them all until it was moved for a third replica.
    if (cluster_.task(task).attempt().moved_for_spare()) continue;
    if (!is_in_touch(task) && !has_no_better_machine(task)) continue;
    for (const MachineId site : sites) complaining[site].insert(machine_of(task));
  }
  std::vector<Blame> blames;
  std::map<TaskIndex, ServerId> cut_off;
  for (const Complaint& complaint : complaints) {
    if (!complaint.proven) continue;
    const TaskIndex task = complaint.task;
    const MachineId site = site_of(complaint.server);
    History& history = history_[site];
    if (cluster_.clock.Since(history.last) > kHistoryLasts) history = {};
    history.last = cluster_.clock.now();
    if (missing[task].size() == 1) history.machines.insert(machine_of(task));
    const bool is_new = cut_off.insert_or_assign(task, complaint.server).second;
    const bool is_cornered =
        is_new && NoWorkerCanReach(cluster_, task, missing[task]) && is_in_touch(task);
    // A worker that reaches no server from any machine leaves only the servers to try. One goes
    // where nothing has failed yet, and the others follow if that brings the worker in touch.
    const Slot scout = Slot::Server(complaint.server);
    if (!is_in_touch(task) && !Isolated(history, complaining[site]) &&
        NoWorkerCanReach(cluster_, task, missing[task]) &&
        cluster_.ReplicasWithout(scout.id) + 1 >= cluster_.job.replicas() &&
        HasBlamelessMachine(cluster_, scout) &&
        !(scouted_ && cluster_.clock.Since(*scouted_) < kOneFault)) {
      scouted_ = cluster_.clock.now();
      return {{scout, {pb::Replacement::UNREACHABLE, "workers could not reach it"}}};
    }
    if (Isolated(history, complaining[site]) ||
        history.blamed > cluster_.servers[complaint.server].placed || is_cornered) {
      history.machines.clear();
      history.blamed = cluster_.clock.now();
      if (is_cornered) {
        for (const MachineId other : missing[task]) history_[other] = history;
      }
      for (const ServerId server : unreached[site]) {
        blames.push_back(
            {Slot::Server(server), {pb::Replacement::UNREACHABLE, "workers could not reach it"}});
      }
      return blames;
    }
  }
  blames.reserve(cut_off.size());
  for (const auto& [task, server] : cut_off) {
    blames.push_back({Slot::Worker(task),
                      {.cause = pb::Replacement::UNREACHABLE,
                       .detail = absl::StrCat("it could not reach server ", server),
                       .cut_from = server}});
  }
  return blames;
}

}  // namespace nightjar
