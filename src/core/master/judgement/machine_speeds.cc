#include "core/master/judgement/machine_speeds.h"

#include <algorithm>
#include <cmath>

#include "core/master/judgement/median.h"
#include "core/master/state/strain.h"

namespace nightjar {
namespace {

// Processors bind servers, and disks are measured roughly. So only a clearly slow disk counts.
constexpr double kDiskSlack = 3;
constexpr double kRankStep = 1.1;

double Usual(const Cluster& cluster, uint64_t (pb::AgentReport::*measure)() const) {
  std::vector<double> speeds;
  for (const MachineView& machine : cluster.machines) {
    if (const uint64_t speed = (machine.report.*measure)())
      speeds.push_back(static_cast<double>(speed));
  }
  return speeds.empty() ? 0 : Median(std::move(speeds));
}

double Ratio(uint64_t own, double usual) { return own == 0 ? 1 : static_cast<double>(own) / usual; }

}  // namespace

double ShareOfACore(const MachineView& machine) {
  return std::min(1.0, machine.capacity()) * ShareOfItsTime(machine);
}

MachineSpeeds::MachineSpeeds(const Cluster& cluster)
    : usual_cpu_(Usual(cluster, &pb::AgentReport::cpu_speed)),
      usual_disk_(Usual(cluster, &pb::AgentReport::disk_speed)) {
  for (const MachineView& machine : cluster.machines) {
    const double speed = Of(machine) * ShareOfACore(machine);
    ranks_.push_back(-static_cast<int>(std::lround(std::log(speed) / std::log(kRankStep))));
  }
}

double MachineSpeeds::Of(const MachineView& machine) const {
  return OfProcessor(machine) *
         std::min(1.0, kDiskSlack * Ratio(machine.report.disk_speed(), usual_disk_));
}

double MachineSpeeds::OfProcessor(const MachineView& machine) const {
  return Ratio(machine.report.cpu_speed(), usual_cpu_);
}

}  // namespace nightjar
