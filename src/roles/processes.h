// The processes that an agent runs for one job.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <set>
#include <tuple>

#include "protocol/agent.pb.h"
#include "roles/oom_watch.h"
#include "roles/spawn.h"
#include "store/state_folder.h"

namespace nightjar {

struct ProcessSetup {
  StateFolder folder;
  pb::Assignment common;             // The secret, where to listen, and the store.
  std::vector<std::string> program;  // The custom worker, if any.
  int folder_lock = -1;  // Servers hold it too, so the next agent waits until they are gone.
  uint32_t cores = 1;
  uint32_t worker_spares = 0;
  uint32_t server_spares = 0;
};

// The caller reaps children, and passes on what it finds.
class Processes {
 public:
  Processes(ProcessSetup setup, std::string job, bool custom_worker);
  ~Processes();

  // Queues a worker or server, unless its ProcessId was launched or stopped before.
  void Launch(const pb::Launch& launch);
  // Kills it, and leaves it out of reports.
  void Stop(const pb::ProcessId& process);
  void SetMasterAddress(const std::string& address);

  // Starts some queued processes, or else spares. Returns when to call it again.
  Time StartSome(Time now);
  // Starts a master at once, and returns its pid and channel. It is never in a report.
  absl::StatusOr<std::pair<pid_t, Descriptor>> StartMaster(uint32_t attempt);
  std::filesystem::path LogOf(const pb::ProcessId& process) const;

  void OnWaitStatus(pid_t pid, int wait_status);

  // From now on nothing starts. All but masters and custom workers are killed.
  void Close();
  void DropSpares();
  void KillWorkers();

  // Workers and servers that are queued or have not been reaped.
  size_t active() const { return queue_.size() + living_.size(); }
  // Whether something has happened that the master should hear of at once.
  bool has_news() const { return has_news_; }
  // Adds the processes, the servers' folders, and the CPU time of what has not been reaped.
  void FillReport(pb::AgentReport& report);

 private:
  using Role = pb::ProcessId::Role;
  using Id = std::tuple<Role, uint32_t, uint32_t>;
  struct Child {
    pid_t pid = 0;
    Descriptor channel;
    std::filesystem::path log;
  };
  struct Living {
    pb::ProcessId process;
    Child child;
  };

  static Id IdOf(const pb::ProcessId& id) { return {id.role(), id.id(), id.attempt()}; }
  absl::StatusOr<Child> SpawnRole(Role role, std::filesystem::path log);
  absl::StatusOr<Child> SpareOrNew(const pb::ProcessId& process);
  absl::Status Start(const pb::Launch& launch, pb::ProcessReport& report);
  void Assign(const Child& child, const pb::Launch& launch, const std::string& state_dir) const;
  bool IsFolderBusy(const pb::ProcessId& process) const;
  Time StartSpares(Time now);

  ProcessSetup setup_;
  const std::string job_;
  const bool custom_worker_;
  std::string master_address_;
  bool closed_ = false;
  bool has_news_ = false;

  OomWatch oom_watch_;
  std::set<Id> known_;
  std::deque<pb::Launch> queue_;
  std::map<Id, pb::ProcessReport> listed_;
  std::map<pid_t, Living> living_;
  std::set<pid_t> masters_;
  std::array<std::vector<Child>, 2> spares_;  // By role.
  Time spares_due_ = Time::max();
  uint32_t spares_made_ = 0;
  std::vector<uint32_t> server_disks_;
};

}  // namespace nightjar
