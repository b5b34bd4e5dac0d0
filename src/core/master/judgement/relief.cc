#include "core/master/judgement/relief.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "core/master/judgement/machine_speeds.h"
#include "core/master/judgement/median.h"
#include "core/master/judgement/preference.h"
#include "core/master/judgement/probation.h"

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

// At the present rate, which the laggard sets. A job that cannot tell, such as one without input
// files, is taken to be long.
double SecondsLeft(const Cluster& cluster) {
  const pb::JobStatus& summary = cluster.draft.summary();
  if (!summary.has_seconds_left()) return 3600;
  const double rate = summary.rows_per_second();  // 0 until a new master has counted rows.
  return rate > 0 ? RowsLeft(summary) / rate : summary.seconds_left();
}

double SecondsToCopy(const Cluster& cluster, ServerId server) {
  uint64_t bytes = 0;
  for (const ShardId shard : cluster.map.ShardsOf(server)) {
    if (const pb::ReplicaReport* report = cluster.PrimaryReport(shard))
      bytes += report->snapshot_bytes();
  }
  return kLaunchSeconds + static_cast<double>(bytes) / kCopyBytesPerSecond;
}

class Forecast {
 public:
  Forecast(const Cluster& cluster, const Laggard& laggard)
      : cluster_(cluster),
        server_(laggard.who.slot.id),
        loads_(laggard.loads),
        work_(laggard.work),
        others_(loads_),
        movers_(loads_.size()) {
    std::iota(movers_.begin(), movers_.end(), 0);
    std::ranges::stable_sort(movers_, std::greater(),
                             [this](ServerId id) { return std::pair(id == server_, loads_[id]); });
    others_.erase(others_.begin() + server_);
    std::ranges::sort(others_, std::greater());
    // No more can be gained than the time for which the job waits for it.
    for (double& load : others_) load = std::max(load, 1 - laggard.share);
  }

  double SecondsIfItStays() const { return SecondsLeft(cluster_); }

  double SecondsWithoutItsLead() const {
    const double more_work =
        cluster_.map.spread() ? work_[server_] : 1 + (kTwoLeads - 1) * work_[server_];
    return SecondsIfItStays() * std::max({kNoLead, more_work * LoadOfNextPrimary(), others_[0]});
  }

  // Others may be nearly as slow, and then the gain comes only once they have moved too, each to a
  // spare of its own. Each takes its work along.
  double SecondsIfItMoves(const std::vector<MachineId>& spares) const {
    double best = std::numeric_limits<double>::infinity();
    double on_spares = 0;
    const size_t most = std::min(spares.size(), std::max<size_t>(loads_.size() / 4, 1));
    for (size_t moves = 1; moves <= most; ++moves) {
      on_spares = std::max(
          on_spares, work_[movers_[moves - 1]] * LoadOn(cluster_.machines[spares[moves - 1]]));
      // Each further one must first be found slow.
      const double copying = static_cast<double>(moves) * SecondsToCopy(cluster_, server_) +
                             static_cast<double>(moves - 1) * Seconds(kSlowLimit);
      // Until the last of them has gone, the job is no faster than now.
      const double load = std::max(kWhileCopying * LoadOfNextPrimary(), moves > 1 ? 1 : others_[0]);
      const double left = SecondsIfItStays() - copying / load;
      if (left <= 0) break;
      best = std::min(best, copying + left * std::max(others_[moves - 1], on_spares));
    }
    return best;
  }

 private:
  double LoadOfNextPrimary() const {
    const auto replicas = cluster_.map.ServersOf(cluster_.map.ShardsOf(server_)[0]);
    const ServerId next_primary = replicas[replicas[0] == server_ ? 1 : 0];
    return std::max(loads_[next_primary], Median(others_));
  }

  // Servers got the best machines, so a spare often measured slower than theirs. That may be noise,
  // and counts fully only if the same measurement accounts for the laggard.
  double LoadOn(const MachineView& spare) const {
    std::vector<double> peers;
    std::vector<double> quotas;
    for (ServerId id = 0; id < loads_.size(); ++id) {
      if (id == server_) continue;
      const MachineView& machine = *cluster_.MachineOf(Slot::Server(id));
      peers.push_back(speeds_.Of(machine));
      quotas.push_back(ShareOfACore(machine));
    }
    const double usual = std::clamp(Median(others_), 0.01, 0.99);
    const double own = speeds_.Of(*cluster_.MachineOf(Slot::Server(server_))) / Median(peers);
    const double trust = std::clamp(std::log(own) / std::log(usual), 0.5, 1.0);
    return usual * std::pow(Median(peers) / speeds_.Of(spare), trust) * Median(quotas) /
           ShareOfACore(spare);
  }

  const Cluster& cluster_;
  const MachineSpeeds speeds_{cluster_};
  const ServerId server_;
  const std::vector<double>& loads_;
  const std::vector<double>& work_;
  std::vector<double> others_;    // Their loads, highest first.
  std::vector<ServerId> movers_;  // The laggard, and then those others.
};

}  // namespace

std::optional<Relief> ChooseRelief(const Cluster& cluster, const Laggard& laggard,
                                   bool servers_are_whole) {
  const Slot slot = laggard.who.slot;
  const MachineView* machine = cluster.MachineOf(slot);
  if (machine == nullptr || machine->report.whole_cluster()) return std::nullopt;
  const bool may_move =
      !slot.is_server() || (servers_are_whole && cluster.ReplicasWithout(slot.id) >= 2);
  auto spares = may_move ? SpareMachines(cluster, slot) : std::vector<MachineId>();
  // A machine that was found slow may have recovered. It is tried only if it was no worse than
  // this. Shares cannot tell apart two machines that each cost most of the job's speed.
  std::erase_if(spares, [&](MachineId id) {
    const MachineView& spare = cluster.machines[id];
    return FoundSlow(cluster, spare) && (!laggard.severe() || laggard.share < spare.slow_share ||
                                         (slot.is_server() && spare.slow_server));
  });
  const auto spare = spares.empty() ? std::nullopt : std::optional(spares[0]);
  if (!slot.is_server()) return spare ? std::optional(Relief{spare}) : std::nullopt;

  const Forecast forecast(cluster, laggard);
  const double worthwhile = kClearlySooner * forecast.SecondsIfItStays();
  const bool may_hand_over = laggard.slow_primary && !FoundSlow(cluster, *machine);
  const double unmoved =
      may_hand_over ? std::min(worthwhile, forecast.SecondsWithoutItsLead()) : worthwhile;
  if (forecast.SecondsIfItMoves(spares) < unmoved) {
    // Most spells of slowness end by themselves. So a server moves only once it has lagged for as
    // long as its move would hold up the job, or for 30 s. See journal/spare-machines.md.
    const double patience =
        std::min(kWhileCopying * SecondsToCopy(cluster, slot.id), Seconds(kPromise));
    return laggard.lagged_seconds >= patience ? std::optional(Relief{spare}) : std::nullopt;
  }
  if (unmoved < worthwhile) return Relief{};
  // Probation costs a replica, and ends once the job would keep half its speed. So it must gain
  // more.
  // While the server is catching up, the job is slow because it yields, which will end.
  if (spare || !laggard.crippling() || !cluster.servers[slot.id].whole_since ||
      !MayGoOnProbation(cluster, slot.id))
    return std::nullopt;
  return Relief{.probation = true};
}

bool IsWorthCopying(const Cluster& cluster, ServerId server) {
  return SecondsLeft(cluster) > kWhileCopying * SecondsToCopy(cluster, server);
}

}  // namespace nightjar
