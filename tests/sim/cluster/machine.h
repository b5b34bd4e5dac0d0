// One machine: its disks, its agent, and the processes that die with that agent.
#pragma once

#include "cluster/agent/agent.h"
#include "sim/cluster/stage.h"

namespace nightjar::sim {

class Machine {
 public:
  Machine(Stage& stage, MachineId id) : stage_(stage), id_(id) {}

  Stage& stage() const { return stage_; }
  MachineId id() const { return id_; }
  std::string host() const { return absl::StrCat("host", id_); }
  std::string name() const { return absl::StrCat("agent", id_, "-", generation_); }
  bool up() const { return agent_ != nullptr && agent_->alive(); }
  bool running() const { return up() && !agent_->paused(); }
  bool schedules() const { return up() && state_machine_->schedules(); }
  // The live ones: the agent, and all that it started.
  std::vector<Process*> processes() const;
  std::map<ServerId, SimDisk>& disks() { return disks_; }
  const std::set<ServerId>& folders() const { return folders_; }
  pb::KnownCluster& known_cluster() { return known_cluster_; }  // In the agent's folder.
  pb::StoreMark& store_mark(const std::string& job) { return store_marks_[job]; }  // Likewise.
  Process* server(ServerId server) const;

  // Starts the agent, unless it is up.
  void Boot();
  // A process that dies with the agent.
  Process& Spawn(std::string name);
  SimDisk& TakeFolder(ServerId server, AttemptNumber attempt, Process& process);
  void RemoveFolder(ServerId server);
  // Its agent drains, and then exits.
  void GiveNotice();
  // Ends an agent that drains, since that cannot be called off.
  void CutNoticeShort();
  void LosePower();
  // Loses power and its disks. What boots next is a new machine.
  void Destroy();
  const std::map<std::string, Time>& destroyed() const { return destroyed_; }  // By former name.

 private:
  Stage& stage_;
  const MachineId id_;
  uint32_t generation_ = 0;
  std::map<std::string, Time> destroyed_;
  Process* agent_ = nullptr;
  Agent* state_machine_ = nullptr;
  bool has_notice_ = false;
  std::vector<Process*> processes_;
  std::map<ServerId, SimDisk> disks_;
  std::set<ServerId> folders_;
  pb::KnownCluster known_cluster_;
  std::map<std::string, pb::StoreMark> store_marks_;
  std::map<ServerId, Process*> servers_;
};

}  // namespace nightjar::sim
