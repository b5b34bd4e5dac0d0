#include "sim/cluster/notices.h"

#include <absl/strings/match.h>

#include "core/master/sizing.h"
#include "core/master/state/save_points.h"
#include "sim/cluster/working_placement.h"

namespace nightjar::sim {
namespace {

class Preemption {
 public:
  Preemption(Stage& stage, std::deque<Machine>& machines, const Masters& masters)
      : stage_(stage), machines_(machines), masters_(masters) {}

  void Play() {
    SlowDownCopies();
    scenario_.damage == LastingDamage::kUnevenNotice ? StrikeOneByOne() : StrikeInWaves();
    world_.RunFor(last_end_ + 100ms - world_.now());
    world_.options().transfer_time = nullptr;
    Judge();
    for (Machine& machine : machines_) {
      for (Process* process : machine.processes()) process->HealLinks();
      if (scenario_.RunsOnlyMasters(machine.id())) machine.Boot();
    }
  }

 private:
  void StrikeInWaves() {
    StrikeShard();
    if (random_.OneIn(4)) StrikeMasters();
    if (!random_.OneIn(3)) return;
    world_.RunFor(random_.Between(0s, 6s));
    StrikeSuccessor();
  }

  // Notices of different lengths come up to 40 s apart, to a shard's machines and often to the
  // masters'. Idle machines may come only late, and the master may be killed just before the end.
  void StrikeOneByOne() {
    const pb::MasterState saved = masters_.SavedState();
    const Time start = world_.now();
    const Duration spread = random_.OneOf({0s, 10s, 40s, 40s});
    const auto schedule = [&](Machine& machine) {
      const Duration wait = random_.Between(0s, spread);
      world_.After(wait, [this, &machine] { BeginNotice(machine); });
      last_end_ = std::max(last_end_, start + wait + scenario_.offers[machine.id()].notice);
    };
    for (const auto& disk : saved.shards(random_.Below(saved.shards_size())).in_sync_disks())
      schedule(MachineOf(saved, disk.machine()));
    const Duration shard_lasts = last_end_ - start;
    if (random_.OneIn(3)) DelayIdleMachines(random_.Between(0s, shard_lasts - 20s));
    masters_go_ = random_.OneIn(3);
    for (Machine& machine : machines_) {
      if (masters_go_ && scenario_.RunsOnlyMasters(machine.id())) schedule(machine);
    }
    if (masters_go_ || random_.OneIn(2)) return;
    world_.After(shard_lasts - random_.Between(0s, 4s), [this] {
      world_.Trace("== the master is killed");
      masters_.newest()->Kill();
    });
  }

  void DelayIdleMachines(Duration wait) {
    for (Machine& machine : machines_) {
      if (scenario_.RunsOnlyMasters(machine.id()) || machine.processes().size() != 1) continue;
      machine.LosePower();
      world_.After(wait, [&machine] { machine.Boot(); });
    }
  }

  // A snapshot takes about a minute to reach a slow machine. So does one of the second job, whose
  // agents therefore do not come free in time by themselves.
  void SlowDownCopies() {
    world_.options().transfer_time = [](FrameType type, ByteView payload) -> Duration {
      const auto message = type == FrameType::kControl ? ParseControl(payload) : std::nullopt;
      return message && message->replication().has_snapshot() ? 2s : 0s;
    };
    world_.options().is_slow = [&offers = scenario_.offers](const Process& receiver) {
      return offers[receiver.machine()].is_slow || absl::EndsWith(receiver.name(), " too");
    };
  }

  bool BeginNotice(Machine& machine) {
    if (!struck_.insert(machine.id()).second) return false;
    const Duration notice = scenario_.offers[machine.id()].notice;
    world_.Trace("== machine ", machine.id(), " gets ", notice / 1s, " s of notice");
    stage_.audit.Struck(machine.id());
    machine.GiveNotice();
    last_end_ = std::max(last_end_, world_.now() + notice);
    world_.After(notice, [&machine] { machine.LosePower(); });
    return true;
  }

  void GiveNotice(Machine& machine) {
    if (BeginNotice(machine)) world_.RunFor(random_.Between(0ms, 200ms));
  }

  Machine& MachineOf(const pb::MasterState& state, uint32_t place) {
    const std::string& name = state.machines(static_cast<int>(place)).name();
    return *std::ranges::find(machines_, name, &Machine::name);
  }

  // Now and then one of its machines is spared, or crashes shortly before the others get notice.
  void StrikeShard() {
    const pb::MasterState saved = masters_.SavedState();
    shard_ = random_.Below(saved.shards_size());
    const auto& disks = saved.shards(static_cast<int>(shard_)).in_sync_disks();
    if (disks.size() > 2 && random_.OneIn(5)) {
      Machine& first = MachineOf(saved, disks[0].machine());
      world_.Trace("== machine ", first.id(), " loses power");
      struck_.insert(first.id());
      first.LosePower();
      world_.RunFor(random_.Between(0s, 6s));
    }
    last_end_ = world_.now() + Offer().notice;
    for (const pb::ReplicaDisk& disk : disks) {
      if (!random_.OneIn(8)) GiveNotice(MachineOf(saved, disk.machine()));
    }
  }

  void StrikeMasters() {
    for (Machine& machine : machines_) {
      if (scenario_.RunsOnlyMasters(machine.id()) && !scenario_.two_jobs && !random_.OneIn(4))
        GiveNotice(machine);
    }
  }

  // A second wave takes a machine to which one of the shard's servers has gone.
  void StrikeSuccessor() {
    const pb::MasterState saved = masters_.SavedState();
    for (const ServerId server : ShardMap(scenario_.job).ServersOf(shard_)) {
      const pb::AttemptState& attempt = saved.servers(static_cast<int>(server)).attempt();
      if (attempt.has_machine() && !struck_.contains(MachineOf(saved, attempt.machine()).id()))
        return GiveNotice(MachineOf(saved, attempt.machine()));
    }
  }

  void Judge() {
    const pb::MasterState saved = masters_.SavedState();
    const pb::JobStatus& summary = saved.summary();
    const auto is_kept = [&](const pb::ShardState& shard) {
      return std::ranges::any_of(shard.in_sync_disks(), [&](const pb::ReplicaDisk& disk) {
        return MachineOf(saved, disk.machine()).up();
      });
    };
    if (summary.state() != pb::JobStatus::RUNNING || std::ranges::all_of(saved.shards(), is_kept))
      return;
    stage_.audit.Require(masters_go_ || !MachinesHaveRoom(stage_, machines_),
                         "a notice loses nothing", masters_.last_answer().explanation());
    if (!scenario_.continuation.save_every) return;
    const pb::SavePoint* newest = NewestSavePoint(summary);
    const Audit::Heritage* kept = newest != nullptr ? stage_.saves.HeritageOf(*newest) : nullptr;
    for (TaskIndex task = 0; task < stage_.audit.numbered_tasks(); ++task) {
      const StepNumber saved_steps = stage_.audit.SavedSteps(task);
      const auto has_them = [&](const std::vector<StepNumber>& part) {
        return task < part.size() && part[task] >= saved_steps;
      };
      stage_.audit.Require(
          saved_steps == 0 || (kept != nullptr && std::ranges::all_of(kept->steps, has_them)),
          "the last save point has every step", "not of task ", task, "; ",
          summary.save_point_failure());
    }
  }

  Stage& stage_;
  std::deque<Machine>& machines_;
  const Masters& masters_;
  const Scenario& scenario_ = stage_.scenario;
  World& world_ = stage_.world;
  Random& random_ = world_.random();
  ShardId shard_ = 0;
  std::set<MachineId> struck_;
  bool masters_go_ = false;  // They may go first, and then nothing can move a server.
  Time last_end_;
};

}  // namespace

void SetUpForNotices(Scenario& scenario, std::vector<Offer>& offers, Random& random) {
  const Needs planned(scenario.job);
  // Snapshots come in tiny pieces, and each is a write. A slower disk would make every copy late.
  scenario.world.work_delay = 200us;
  if (scenario.damage == LastingDamage::kUnevenNotice) {
    scenario.continuation.save_every = 1min;
    // Mostly the servers have nowhere to go, so that all depends on the last save point.
    if (!random.OneIn(3)) {
      for (size_t id = 0; id < offers.size(); ++id)
        offers[id].servers = id < ShardMap(scenario.job).servers();
      return;
    }
  }
  if (random.OneIn(3)) scenario.claimed_shard_bytes /= 10;
  if (scenario.continuation.allowed && random.OneIn(2)) scenario.continuation.save_every = 1min;
  const uint64_t memory =
      scenario.two_jobs || random.OneIn(3) ? kAmpleMemory : planned.server_memory;
  for (Offer& offer : offers) offer.memory = std::max(offer.memory, memory);
  const Offer spare{.servers = true, .workers = true, .memory = memory};
  if (scenario.two_jobs) {
    scenario.priority = 1;  // Simulated agents hand over no files, so this job is never suspended.
    offers.insert(offers.end(), random.Between(3, 8), spare);
  }
  offers.insert(offers.end(), random.Below(3), spare);
  if (!scenario.two_jobs && random.OneIn(3)) {
    for (Offer& offer : offers) offer.disk = planned.server_disk * random.Between(4, 9) / 4;
  }
  for (uint32_t left = random.OneOf({0, 0, 1, 2}); left > 0; --left)
    random.Pick(offers).is_slow = true;
}

void PreemptWithNotice(Stage& stage, std::deque<Machine>& machines, const Masters& masters) {
  Preemption(stage, machines, masters).Play();
}

}  // namespace nightjar::sim
