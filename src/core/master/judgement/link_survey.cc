#include "core/master/judgement/link_survey.h"

#include <algorithm>

namespace nightjar {
namespace {

constexpr size_t kMostSurveyedSites = 16;
constexpr size_t kMostSurveyedEnds = 16;
constexpr size_t kMostSurveyors = 64;

}  // namespace

SurveyPlan PlanSurvey(const Cluster& cluster, const std::set<MachineId>& ends) {
  std::vector<MachineId> ids;
  for (MachineId id = 0; id < cluster.machines.size(); ++id) {
    const pb::AgentReport& offer = cluster.machines[id].report;
    if (cluster.Responsive(cluster.machines[id]) && (offer.runs_workers() || offer.runs_servers()))
      ids.push_back(id);
  }
  std::ranges::stable_sort(ids, {}, [&](MachineId id) {
    return std::pair(!ends.contains(id), cluster.machines[id].load());
  });
  SurveyPlan plan;
  for (const MachineId id : ids) {
    const std::vector<ServerId>& here = cluster.machines[id].servers;
    const auto server = std::ranges::find_if(
        here, [&](ServerId each) { return cluster.Responsive(cluster.servers[each]); });
    if (server == here.end() || plan.sites.size() == kMostSurveyedSites) continue;
    plan.sites[cluster.server(*server).address()] = id;
    plan.asked.insert(id);
  }
  size_t ends_asked = 0;
  for (const MachineId id : ids) {
    if (plan.asked.size() == kMostSurveyors) break;
    if (!ends.contains(id) || ++ends_asked <= kMostSurveyedEnds) plan.asked.insert(id);
  }
  return plan;
}

bool CarriesJob(const Cluster& cluster, MachineId id) {
  const MachineView& machine = cluster.machines[id];
  const auto is_in_sync = [&](ServerId server) {
    return std::ranges::any_of(cluster.map.ShardsOf(server), [&](ShardId shard) {
      return cluster.HoldsAllCommits(shard, server);
    });
  };
  return (machine.workers > 0 && machine.trained) ||
         std::ranges::any_of(machine.servers, is_in_sync);
}

BrokenLinks CountBrokenLinks(const Cluster& cluster, Slot slot, MachineId id) {
  const auto is_partner = [&](ServerId other) {
    return !slot.is_server() || cluster.map.ArePeers(slot.id, other);
  };
  BrokenLinks broken;
  for (const MachineId other : cluster.observed.reach.CutFrom(id)) {
    const MachineView& there = cluster.machines[other];
    if (!(slot.is_server() && there.workers > 0) && std::ranges::none_of(there.servers, is_partner))
      continue;
    ++broken.in_all;
    broken.to_carriers += CarriesJob(cluster, other) ? 1 : 0;
  }
  return broken;
}

}  // namespace nightjar
