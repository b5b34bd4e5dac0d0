// Runs one job's processes as children of the agent, with their logs, channels and warm spares.
#pragma once

#include <map>

#include "cli/roles/code_supply.h"
#include "cli/roles/disk_watch.h"
#include "cli/roles/filtered_log.h"
#include "cli/roles/oom_watch.h"
#include "cli/roles/spawn.h"
#include "cluster/agent/host.h"
#include "cluster/store/state_folder.h"
#include "io/net/event_loop.h"
#include "io/net/lanes.h"

namespace nightjar {

struct ChildSetup {
  StateFolder folder;
  pb::Assignment common;             // The secret, where to listen, and the store.
  std::vector<std::string> program;  // The custom worker, if any.
  CodeSupply* code = nullptr;        // Takes its place, if the job brings its own.
  Descriptor* notes = nullptr;       // For core/replica/sync_note.h, once a server starts.
  DiskWatch* disk = nullptr;
  int folder_lock = -1;  // Servers hold it too, so the next agent waits until they are gone.
  uint32_t cores = 1;
  uint32_t worker_spares = 0;
  uint32_t server_spares = 0;
  double earlier_cpu_seconds = 0;  // What the agent had used before this job.
  std::function<void()> on_master_listens;
  std::function<void()> before_work = [] {};  // Of a server or a worker.
};

class Children : public Launcher {
 public:
  Children(EventLoop& loop, ChildSetup setup, const pb::CurrentJob& job);
  ~Children() override;

  bool AwaitsCode() override { return setup_.code != nullptr && setup_.code->Awaits(); }
  absl::StatusOr<pb::ProcessReport> Start(const pb::Launch& launch, size_t neighbours) override;
  ConnectionId LinkTo(Pid pid) override { return living_.at(static_cast<pid_t>(pid)).link; }
  void Kill(Pid pid) override;
  void Continue(Pid pid) override;
  void RemoveServer(uint32_t id) override;
  void WindDown() override;
  void Describe(pb::AgentReport& report) override;

  // The disk that the job's servers may fill here, with what they already hold. Blocks.
  static uint64_t MeasureRoom(const StateFolder& folder, const pb::CurrentJob& job);
  // A file system may count removed files as free only later, and an operator may make room.
  void OnRoomMeasured(const std::string& job, uint64_t bytes) {
    if (job == job_) disk_bytes_ = std::max(disk_bytes_, bytes);
  }

  // Returns when to call it again.
  Time StartSpares(Time now);
  // Takes what waitpid found. Returns the change, if the child is one that Start returned.
  std::optional<pb::ProcessReport> OnWaitStatus(pid_t pid, int wait_status);
  std::filesystem::path LogOf(const pb::ProcessId& process) const;

 private:
  using Role = pb::ProcessId::Role;
  struct Child {
    pid_t pid = 0;
    Descriptor channel;
    std::filesystem::path log;
    std::unique_ptr<FilteredLog> filter;  // Only for a worker whose job has passwords.
    pb::ProcessId process;
    ConnectionId link = 0;
    std::vector<pid_t> descendants;  // As of the last search.
  };

  absl::StatusOr<pb::ProcessReport> TryStart(const pb::Launch& launch, size_t neighbours);
  absl::StatusOr<Child> SpawnRole(Role role, std::filesystem::path log);
  absl::StatusOr<Child> SpareOrNew(const pb::ProcessId& process);
  void DropSpares();

  EventLoop& loop_;
  ChildSetup setup_;
  const std::string job_;
  const bool custom_worker_;
  uint64_t disk_bytes_;
  pb::AgentMessage news_;  // What every child should know.

  // Shared by the masters here, so that a paused one does not keep the port from its successor.
  Descriptor page_socket_;
  OomWatch oom_watch_;
  std::map<pid_t, Child> living_;
  std::map<Role, std::vector<Child>> spares_;
  Time spares_due_ = Time::max();
  Time next_search_for_descendants_;
  Time next_look_at_quota_;
  double cpu_quota_ = 0;
  uint32_t spares_made_ = 0;
  std::vector<uint32_t> server_disks_;
  // Otherwise the master must go on trying a bad disk, so that it can fail the job with the cause.
  bool job_can_spare_disk_;
  Lanes remover_;
};

}  // namespace nightjar
