#include "core/replica/server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/time_spent.h"
#include "core/protocol/report_rates.h"
#include "core/protocol/worker_range.h"
#include "core/replica/replica.h"
#include "core/replica/standbys.h"

namespace nightjar {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kLongestWakingGap = 300ms;
constexpr Duration kLackLasts = 5min;  // Then a machine that lacked --out is tried again.
constexpr Duration kAlarmingDiskWait = 1s;

// Every server sees the same tasks fall behind, so each names only those that matter most.
void KeepLongestSilences(google::protobuf::RepeatedPtrField<pb::Silence>& tasks) {
  if (tasks.size() <= kMostTasksNamed) return;
  std::ranges::stable_sort(
      tasks.pointer_begin(), tasks.pointer_end(), std::greater(),
      [](const pb::Silence* task) { return std::pair(!task->early(), task->ms()); });
  tasks.DeleteSubrange(kMostTasksNamed, tasks.size() - kMostTasksNamed);
}

class ServerNode final : public Server {
 public:
  ServerNode(ServerSetup setup, Network& network, Disk& disk, Background& background)
      : context_{std::move(setup), network, disk, background} {
    const pb::JobShape& job = context_.job();
    context_.servers.resize(ShardMap(job).servers());
    std::vector<ShardId> held = ShardMap(job).ShardsOf(context_.setup.id);
    std::sort(held.begin(), held.end());
    for (const ShardId shard : held) replicas_.try_emplace(shard, context_, shard);
  }

  void SetAgent(ConnectionId link) override {
    master_ = link;
    context_.report_soon = true;
  }

  const std::optional<std::string>& dismissal() const override { return dismissal_; }

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    const Spending spending(Activity::kServing);
    Advance(now);
    if (Dispatch(connection, type, payload)) return;
    spdlog::warn("closing a connection that sent a malformed frame");
    context_.network.Close(connection);
    OnClosed(now, connection);
  }

  void OnClosed(Time now, ConnectionId connection) override {
    Advance(now);
    if (connection == master_) master_ = 0;
    standbys_.Forget(connection);
    for (auto& [shard, replica] : replicas_) replica.OnClosed(connection);
  }

  Time Poll(Time now) override {
    const Spending spending(Activity::kServing);
    Advance(now);
    bool more = false;
    for (auto& [shard, replica] : replicas_) {
      context_.checkpoint_underway = std::ranges::any_of(
          replicas_, [](const auto& each) { return each.second.storage().checkpoint_underway(); });
      more = replica.Poll() || more;
    }
    context_.polled = context_.now;
    standbys_.Poll();
    WatchDisk();
    Report();
    return more ? now : now + kPollInterval;
  }

 private:
  void Advance(Time now) {
    const Duration passed = std::min(now - last_awake_.value_or(now), kLongestWakingGap);
    context_.now += passed;
    if (writing_log_) disk_busy_ += passed;
    last_awake_ = now;
  }

  void WatchDisk() {
    const bool was_alarming = std::exchange(disk_wait_, {}) >= kAlarmingDiskWait;
    load_wait_ = disk_idle_ = {};
    writing_log_ = false;
    for (const auto& [shard, replica] : replicas_) {
      writing_log_ = writing_log_ || replica.storage().writing_log();
      Duration& wait = replica.storage().ready() ? disk_wait_ : load_wait_;
      wait = std::max(wait, replica.storage().DiskWait());
      if (replica.storage().ready())
        disk_idle_ = std::max(disk_idle_, replica.storage().DiskIdle());
    }
    if (was_alarming != (disk_wait_ >= kAlarmingDiskWait)) context_.report_soon = true;
  }

  Replica* Find(uint64_t shard) {
    const auto found = replicas_.find(shard);
    return found == replicas_.end() ? nullptr : &found->second;
  }

  bool Dispatch(ConnectionId connection, FrameType type, ByteView payload) {
    ByteReader reader(payload);
    if (type == FrameType::kRequest) {
      const auto header = reader.Take<RequestHeader>();
      if (!header || header->step_bytes > kMaxStepBytes) return false;
      const auto step = reader.TakePadded(header->step_bytes);
      const auto read = reader.TakePadded(header->read_bytes);
      Replica* replica = Find(header->shard);
      return step && read && reader.done() && replica != nullptr &&
             replica->OnRequest(connection, header->flags, *step, *read);
    }
    if (type == FrameType::kEntry) {
      const auto header = reader.Take<EntryFrameHeader>();
      Replica* replica = header ? Find(header->shard) : nullptr;
      return replica != nullptr && replica->OnEntry(connection, *header, reader.rest());
    }
    const auto message = type == FrameType::kControl ? ParseControl(payload) : std::nullopt;
    return message && OnControl(connection, *message);
  }

  bool OnControl(ConnectionId connection, const pb::Control& message) {
    if (message.has_replication()) {
      DismissIfSuperseded(connection, message.replication().probe());
      Replica* replica = Find(message.replication().shard());
      return replica != nullptr && replica->OnReplication(connection, message.replication());
    }
    if (message.has_link_trial()) {
      context_.Send(connection, message);
      return true;
    }
    if (message.has_hello()) {
      const pb::Hello& hello = message.hello();
      Replica* replica = Find(hello.shard());
      if (replica == nullptr || hello.job() != context_.job().id() || !IsTask(hello.task())) {
        return false;
      }
      // Workers get a lower priority than replicas. Otherwise a replica that is catching up is
      // served only once for every round of all the workers, and falls behind for good.
      context_.network.LowerPriority(connection);
      standbys_.Forget(connection);
      replica->OnHello(connection, hello);
      return true;
    }
    if (message.has_pulse()) {
      Replica* replica = Find(message.pulse().shard());
      if (replica != nullptr) replica->OnPulse(connection);
      return replica != nullptr;
    }
    if (message.has_large_request()) {
      Replica* replica = Find(message.large_request().shard());
      if (replica != nullptr) replica->OnLargeRequest(connection, message.large_request().bytes());
      return replica != nullptr;
    }
    if (message.has_standby()) {
      standbys_.Renew(connection);
      return true;
    }
    if (message.has_dismiss() && connection != master_) {
      const pb::ProcessId& named = message.process();
      if (named.id() != context_.setup.id || named.attempt() != context_.setup.attempt) return true;
      return OnOrder(message);
    }
    return connection == master_ && OnOrder(message);
  }

  // A replaced server whose agent is paused or cut off would hear of it from nobody else.
  void DismissIfSuperseded(ConnectionId connection, const pb::Probe& probe) {
    const pb::Member& from = probe.from();
    if (probe.job() != context_.job().id() || from.server() >= context_.servers.size() ||
        from.attempt() >= context_.servers[from.server()].member().attempt()) {
      return;
    }
    pb::Control message;
    message.mutable_dismiss()->set_reason("this attempt has been superseded");
    message.mutable_process()->set_id(from.server());
    message.mutable_process()->set_attempt(from.attempt());
    context_.Send(connection, message);
  }

  bool OnOrder(const pb::Control& message) {
    if (message.has_fence()) {
      const pb::Fence& fence = message.fence();
      Replica* replica = Find(fence.shard());
      const uint32_t tasks = std::max(fence.task_count(), LeastWorkers(context_.job()));
      const auto names_task = [&](const pb::TaskMark& mark) { return mark.task() < tasks; };
      if (replica == nullptr || !MayHaveTasks(context_.job(), tasks) ||
          !std::ranges::all_of(fence.tasks(), names_task))
        return false;
      replica->OnFence(master_, fence);
    } else if (message.has_export_order()) {
      Replica* replica = Find(message.export_order().shard());
      if (replica == nullptr) return false;
      replica->OnExportOrder(message.export_order());
    } else if (message.has_cut_order()) {
      Replica* replica = Find(message.cut_order().shard());
      if (replica == nullptr) return false;
      replica->OnCutOrder(master_, message.cut_order());
    } else if (message.has_placement()) {
      OnPlacement(message.placement());
    } else if (message.has_roll_call()) {
      context_.report_soon = true;
    } else if (message.has_dismiss()) {
      dismissal_ = message.dismiss().reason();
    } else {
      return false;
    }
    return true;
  }

  bool IsTask(TaskIndex task) const { return MayHaveTask(context_.job(), task); }

  void OnPlacement(const pb::Placement& placement) {
    for (const pb::ServerAddress& server : placement.servers()) {
      if (server.member().server() >= context_.servers.size()) continue;
      pb::ServerAddress& known = context_.servers[server.member().server()];
      if (server.member().attempt() > known.member().attempt() ||
          (server.member() == known.member() && known.address().empty())) {
        known = server;
      }
    }
    for (const pb::ShardConfig& config : placement.shards()) {
      if (Replica* replica = Find(config.shard())) replica->Configure(config);
    }
  }

  void Report() {
    // Reports must not pile up behind an agent that is not reading.
    if (!context_.report_soon || master_ == 0 || context_.network.UnsentBytes(master_) > 0) return;
    context_.report_soon = false;
    pb::Control message;
    pb::ServerReport& report = *message.mutable_server_report();
    report.set_job(context_.job().id());
    *report.mutable_member() = context_.self();
    report.set_address(context_.setup.address);
    report.set_queued_bytes(context_.parked_bytes);
    report.set_disk_wait_ms(ToMilliseconds(disk_wait_));
    report.set_disk_advanced_ms(ToMilliseconds(disk_wait_ - disk_idle_));
    if (context_.slow_write_ended)
      report.set_since_slow_write_ms(context_.MillisSince(*context_.slow_write_ended));
    report.set_link_is_slow(context_.link_share.IsSlow(context_.now));
    report.set_lacks_out(context_.lacked_out && context_.now - *context_.lacked_out < kLackLasts);
    report.set_load_wait_ms(ToMilliseconds(load_wait_));
    report.set_disk_busy_us(disk_busy_ / 1us);
    *report.mutable_stage_times() = context_.stage_times;
    VisitTimeSpent(
        [&](const char* name, double spent) { (*report.mutable_seconds_spent())[name] = spent; });
    for (const auto& [shard, replica] : replicas_) {
      replica.Report(report);
      report.set_disk_wait_bytes(
          std::max(report.disk_wait_bytes(), replica.storage().LargestWriteBytes()));
    }
    KeepLongestSilences(*report.mutable_silent_tasks());
    for (pb::ReplicaReport& replica : *report.mutable_replicas()) {
      replica.mutable_holding_tasks()->Truncate(
          std::min(replica.holding_tasks_size(), kMostTasksNamed));
    }
    context_.Send(master_, message);
  }

  ServerContext context_;
  std::map<uint64_t, Replica> replicas_;
  Standbys standbys_{context_};
  std::optional<Time> last_awake_;
  bool writing_log_ = false;
  Duration disk_busy_{};
  Duration disk_wait_{};
  Duration disk_idle_{};
  Duration load_wait_{};
  ConnectionId master_ = 0;  // By way of the agent.
  std::optional<std::string> dismissal_;
};

}  // namespace

std::unique_ptr<Server> Server::Create(ServerSetup setup, Network& network, Disk& disk,
                                       Background& background) {
  return std::make_unique<ServerNode>(std::move(setup), network, disk, background);
}

}  // namespace nightjar
