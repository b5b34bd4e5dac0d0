#include "core/master/state/strain.h"

#include <algorithm>

namespace nightjar {
namespace {

int64_t CountLeads(const Cluster& cluster, ServerId server) {
  return std::ranges::count_if(cluster.map.ShardsOf(server), [&](ShardId shard) {
    const pb::ShardConfig& config = cluster.config(shard);
    return config.has_primary() && config.primary().server() == server;
  });
}

}  // namespace

// A machine that is nearly idle counts too few ticks, and mostly those of waking up. A local
// cluster's only machine has no other to be compared with.
double ShareOfItsTime(const MachineView& machine) {
  constexpr double kLeastCores = 0.2;
  constexpr double kLeastShare = 0.01;
  const double wanted = machine.worked.value() + machine.stolen.value();
  if (machine.report.whole_cluster() || !machine.worked.measured() || wanted < kLeastCores)
    return 1;
  return std::max(machine.worked.value() / wanted, kLeastShare);
}

double Strain(const Cluster& cluster, ServerId server, int more_leads) {
  const auto leads = static_cast<double>(CountLeads(cluster, server) + more_leads);
  const double work = 1 + (leads - 1) * (kTwoLeads - 1);
  const MachineView* machine = cluster.MachineOf(Slot::Server(server));
  return machine == nullptr ? work : work / ShareOfItsTime(*machine);
}

}  // namespace nightjar
