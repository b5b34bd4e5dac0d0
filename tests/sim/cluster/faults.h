// Breaks things, at random moments and just as chosen kinds of message arrive.
#pragma once

#include "sim/cluster/masters.h"

namespace nightjar::sim {

class Faults {
 public:
  Faults(Stage& stage, std::deque<Machine>& machines, Masters& masters);

  // Destroys saved state, which the promises do not cover.
  void Catastrophe();
  // Ends every fault. Damaged bytes stay damaged.
  void Heal();
  // A shard that was last in sync on two disks, of which one is destroyed and the other restarted
  // with no proof that it is whole. It must not go on.
  std::optional<ShardId> FindStrandedShard() const;

 private:
  using Fault = void (Faults::*)(Process& victim);
  // Waits for a number of frames of one kind, then strikes their sender or receiver.
  struct Ambush {
    int kind = 0;
    uint32_t frames_left = 0;
  };
  // The one machine whose disks cannot be trusted, until its servers' replicas are rebuilt.
  struct Damage {
    std::map<ServerId, AttemptNumber> servers;
    bool lasting = false;
  };

  void Schedule();
  void OnFrame(Process& sender, Process& receiver, FrameType type, ByteView payload);
  void OnCutOrder();
  void OnPublished(Process& master);
  void OnGivingUp(Process& master);
  void Strike(Process* victim);
  Process* AnyProcess();
  void Later(std::function<void()> undo);
  void Cut(MachineId from, MachineId to, Duration span);
  Duration AnySpan();
  void KeepImages();
  SimDisk* DiskOf(const Process& victim);
  bool Repaired(const pb::JobStatus& status) const;
  bool MayDamage(const Process& victim, bool lasting = false);

  void Kill(Process& victim);
  void Pause(Process& victim);
  void ResetConnection(Process& victim);
  void StoreOutage(Process& victim);
  void CutFromStore(Process& victim);
  void PauseMachine(Process& victim);
  void LosePower(Process& victim);
  void LoseScheduler(Process& victim);
  void LoseAllPower(Process& victim);
  void Isolate(Process& victim);
  void CutLink(Process& victim);
  void CutFromMaster(Process& victim);
  void SlowDisk(Process& victim);
  void SlowLink(Process& victim);
  void Hang(Process& victim);
  void HangSuccessor(const std::string& name);
  void EndHangsLikeLongStarts(const StagedJob& job);
  void Drain(Process& victim);
  void Split(Process& victim);
  void CrashInDiskWork(Process& victim);
  void FailDisk(Process& victim);
  void FlipByte(Process& victim);
  void SwapDisk(Process& victim);
  void RollBackInOutage(Process& victim);
  void DestroyMachine(Process& victim);
  void Destroy(Machine& machine);
  void FillDisk(Process& victim);
  void StrikeWholeShard(Process& victim);
  void RollBackBeside(Process& victim, Machine& away, Duration within);
  void StallWrites(Process& victim);
  void CutFromServers(Process& victim);

  Stage& stage_;
  World& world_;
  Random& random_;
  std::deque<Machine>& machines_;
  Masters& masters_;
  bool active_ = true;
  uint32_t hangs_left_ = 3;  // A fourth in a row is taken for work that is honestly long.
  std::vector<Fault> menu_;
  Duration mean_gap_;
  Ambush ambush_;
  std::optional<Damage> damage_;
  std::map<std::pair<ShardId, ServerId>, std::pair<uint64_t, uint64_t>> log_ends_;
  std::map<SimDisk*, DiskImage> old_disks_;  // Only looked up: addresses differ between runs.
  std::set<const Process*> warmed_up_;       // Likewise.
  SimStore old_store_ = stage_.store;
};

}  // namespace nightjar::sim
