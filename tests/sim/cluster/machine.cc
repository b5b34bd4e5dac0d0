#include "sim/cluster/machine.h"

#include "sim/cluster/sim_agent.h"

namespace nightjar::sim {

std::vector<Process*> Machine::processes() const {
  std::vector<Process*> live = processes_;
  std::erase_if(live, [](const Process* process) { return !process->alive(); });
  return live;
}

Process* Machine::server(ServerId server) const {
  const auto found = servers_.find(server);
  return found != servers_.end() && found->second->alive() ? found->second : nullptr;
}

Process& Machine::Spawn(std::string name) {
  stage_.world.Trace(name, " starts");
  processes_ = processes();
  return *processes_.emplace_back(&stage_.Spawn(std::move(name), id_));
}

void Machine::Boot() {
  if (up()) return;
  agent_ = &Spawn(absl::StrCat("agent@", id_));
  state_machine_ = &HostAgent(*this, *agent_);
  has_notice_ = false;
  agent_->on_death = [this] {
    stage_.audit.Struck(id_);
    for (Process* process : processes()) process->Kill();
  };
}

void Machine::GiveNotice() {
  if (!up()) return;
  has_notice_ = true;
  agent_->Post([agent = state_machine_, &world = stage_.world] { agent->Drain(world.now()); });
}

void Machine::CutNoticeShort() {
  if (has_notice_) agent_->Kill();
}

SimDisk& Machine::TakeFolder(ServerId server, AttemptNumber attempt, Process& process) {
  stage_.audit.Require(this->server(server) == nullptr, "one process a folder", process.name(),
                       " starts beside an earlier attempt");
  const bool is_new = folders_.insert(server).second;
  stage_.audit.probes.Hit(Probe::kServerMoved, is_new && attempt > 1);
  servers_[server] = &process;
  return disks_.try_emplace(server, stage_.world).first->second;
}

void Machine::RemoveFolder(ServerId server) {
  stage_.audit.Require(this->server(server) == nullptr, "one process a folder", host(),
                       " removes a running server's");
  if (folders_.erase(server) > 0) disks_.at(server).Restore({});
}

void Machine::LosePower() {
  const std::vector<Process*> live = processes();
  for (auto process = live.rbegin(); process != live.rend(); ++process) (*process)->PowerOff();
  for (auto& [server, disk] : disks_) disk.LosePower();
}

void Machine::Destroy() {
  LosePower();
  for (auto& [server, disk] : disks_) disk.Restore({});
  folders_.clear();
  known_cluster_.Clear();
  store_marks_.clear();
  destroyed_[name()] = stage_.world.now();
  ++generation_;
}

}  // namespace nightjar::sim
