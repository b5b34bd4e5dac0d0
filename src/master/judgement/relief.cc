#include "master/judgement/relief.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "master/judgement/machine_speeds.h"
#include "master/judgement/median.h"
#include "master/judgement/placement.h"

namespace nightjar {
namespace {

// A load is a server's work over its speed, as a multiple of the laggard's. The job's pace follows
// the highest, so a load of 0.5 would do the rest of the job in half the time.
constexpr double kNoLead = 0.6;      // Of one that leads none.
constexpr double kWhileCopying = 2;  // Of the neighbour that leads two shards and feeds a joiner.
constexpr double kCopyBytesPerSecond = 100e6;
constexpr double kLaunchSeconds = 2;
// The predictions are rough, so a remedy must clearly beat doing nothing.
constexpr double kClearlySooner = 0.9;

class Forecast {
 public:
  Forecast(const Cluster& cluster, const Laggard& laggard)
      : cluster_(cluster), server_(laggard.who.slot.id), loads_(laggard.loads), others_(loads_) {
    others_.erase(others_.begin() + server_);
    std::ranges::sort(others_, std::greater());
    // No more can be gained than the time for which the job waits for it.
    for (double& load : others_) load = std::max(load, 1 - laggard.share);
  }

  // A job that cannot tell, such as one without input files, is taken to be long.
  double SecondsIfItStays() const {
    const pb::JobStatus& summary = cluster_.draft.summary();
    return summary.has_seconds_left() ? summary.seconds_left() : 3600;
  }

  double SecondsWithoutItsLead() const {
    return SecondsIfItStays() * std::max({kNoLead, kTwoLeads * HeirsLoad(), others_[0]});
  }

  // Others may be nearly as slow, and then the gain comes only once they have moved too.
  double SecondsIfItMoves(const MachineView& spare) const {
    double best = std::numeric_limits<double>::infinity();
    for (size_t moves = 1; moves <= std::max<size_t>(loads_.size() / 4, 1); ++moves) {
      const double copying = static_cast<double>(moves) * SecondsToCopy();
      // Until the last of them has gone, the job is no faster than now.
      const double load = std::max(kWhileCopying * HeirsLoad(), moves > 1 ? 1 : others_[0]);
      const double left = SecondsIfItStays() - copying / load;
      if (left <= 0) break;
      best = std::min(best, copying + left * std::max(others_[moves - 1], LoadOn(spare)));
    }
    return best;
  }

 private:
  double HeirsLoad() const {
    const ServerId heir = cluster_.map.ServersOf(cluster_.map.ShardsOf(server_)[0])[1];
    return std::max(loads_[heir], Median(others_));
  }

  // Servers got the best machines, so a spare often measured slower than theirs. That may be noise,
  // and counts fully only if the same measurement accounts for the laggard.
  double LoadOn(const MachineView& spare) const {
    const MachineSpeeds speeds(cluster_);
    std::vector<double> peers;
    for (ServerId id = 0; id < loads_.size(); ++id) {
      if (id != server_) peers.push_back(speeds.Of(*cluster_.MachineOf(Slot::Server(id))));
    }
    const double usual = std::clamp(Median(others_), 0.01, 0.99);
    const double own = speeds.Of(*cluster_.MachineOf(Slot::Server(server_))) / Median(peers);
    const double trust = std::clamp(std::log(own) / std::log(usual), 0.5, 1.0);
    return usual * std::pow(Median(peers) / speeds.Of(spare), trust);
  }

  double SecondsToCopy() const {
    uint64_t bytes = 0;
    for (const ShardId shard : cluster_.map.ShardsOf(server_)) {
      if (const pb::CopyReport* report = cluster_.PrimaryReport(shard))
        bytes += report->snapshot_bytes();
    }
    return kLaunchSeconds + static_cast<double>(bytes) / kCopyBytesPerSecond;
  }

  const Cluster& cluster_;
  const ServerId server_;
  const std::vector<double>& loads_;
  std::vector<double> others_;  // Their loads, highest first.
};

}  // namespace

std::optional<Relief> ChooseRelief(const Cluster& cluster, const Laggard& laggard,
                                   bool servers_are_whole) {
  const Slot slot = laggard.who.slot;
  const MachineView* machine = cluster.MachineOf(slot);
  if (machine == nullptr || machine->report.whole_cluster()) return std::nullopt;
  const bool may_move =
      !slot.is_server() || (servers_are_whole && cluster.ReplicasWithout(slot.id) >= 2);
  auto spare = may_move ? ChooseSpareMachine(cluster, slot) : std::nullopt;
  if (spare && FoundSlow(cluster, cluster.machines[*spare]) && !laggard.severe()) spare.reset();
  if (!slot.is_server()) return spare ? std::optional(Relief{spare}) : std::nullopt;

  const Forecast forecast(cluster, laggard);
  const double worthwhile = kClearlySooner * forecast.SecondsIfItStays();
  const bool may_hand_over = laggard.slow_primary && !FoundSlow(cluster, *machine);
  const double unmoved =
      may_hand_over ? std::min(worthwhile, forecast.SecondsWithoutItsLead()) : worthwhile;
  if (spare && forecast.SecondsIfItMoves(cluster.machines[*spare]) < unmoved) return Relief{spare};
  return unmoved < worthwhile ? std::optional(Relief{}) : std::nullopt;
}

}  // namespace nightjar
