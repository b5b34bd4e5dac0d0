#include "shard/server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/time_spent.h"
#include "shard/replica.h"

namespace nightjar {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kLongestWakingGap = 300ms;
constexpr Duration kRedialDelay = 225ms;
constexpr Duration kAlarmingDiskWait = 1s;

class ServerNode final : public Server {
 public:
  ServerNode(ServerSetup setup, Network& network, Disk& disk, Background& background)
      : context_{std::move(setup), network, disk, background} {
    const pb::JobSpec& job = context_.job();
    context_.servers.resize(job.servers());
    std::vector<ShardId> held = ShardMap(job).ShardsOf(context_.setup.id);
    std::sort(held.begin(), held.end());
    for (const ShardId shard : held) replicas_.try_emplace(shard, context_, shard);
  }

  void SetMasterAddress(const std::string& address) override {
    if (address == master_address_) return;
    master_address_ = address;
    if (master_ != 0) context_.network.Close(std::exchange(master_, 0));
    dial_at_ = context_.now;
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
    if (connection == master_) {
      master_ = 0;
      dial_at_ = context_.now + context_.jitter.Around(kRedialDelay);
    }
    for (auto& [shard, replica] : replicas_) replica.OnClosed(connection);
  }

  Time Poll(Time now) override {
    const Spending spending(Activity::kServing);
    Advance(now);
    bool more = false;
    for (auto& [shard, replica] : replicas_) {
      context_.snapshot_underway = std::ranges::any_of(
          replicas_, [](const auto& each) { return each.second.storage().snapshot_underway(); });
      more = replica.Poll() || more;
    }
    WatchDisk();
    Report();
    return more ? now : now + std::clamp<Duration>(report_at_ - context_.now, 1ms, kPollInterval);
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
    load_wait_ = {};
    writing_log_ = false;
    for (const auto& [shard, replica] : replicas_) {
      writing_log_ = writing_log_ || replica.storage().writing_log();
      Duration& wait = replica.storage().ready() ? disk_wait_ : load_wait_;
      wait = std::max(wait, replica.storage().DiskWait());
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
      Replica* replica = Find(message.replication().shard());
      return replica != nullptr && replica->OnReplication(connection, message.replication());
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
      replica->OnHello(connection, hello);
      return true;
    }
    return connection == master_ && OnOrder(message);
  }

  bool OnOrder(const pb::Control& message) {
    if (message.has_fence()) {
      const pb::Fence& fence = message.fence();
      Replica* replica = Find(fence.shard());
      const auto names_task = [&](const pb::TaskMark& mark) { return IsTask(mark.task()); };
      if (replica == nullptr || !std::ranges::all_of(fence.tasks(), names_task)) return false;
      replica->OnFence(master_, fence);
    } else if (message.has_export_order()) {
      Replica* replica = Find(message.export_order().shard());
      if (replica == nullptr) return false;
      replica->OnExportOrder();
    } else if (message.has_placement()) {
      OnPlacement(message.placement());
    } else if (message.has_dismiss()) {
      dismissal_ = message.dismiss().reason();
    } else {
      return false;
    }
    return true;
  }

  bool IsTask(TaskIndex task) const { return task < context_.job().workers(); }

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
    if (master_ == 0 && !master_address_.empty() && context_.now >= dial_at_) {
      master_ = context_.network.Connect(master_address_);
      context_.report_soon = true;
    }
    if (!std::exchange(context_.report_soon, false) && context_.now < report_at_) return;
    const uint32_t interval_ms = context_.job().report_interval_ms();
    report_at_ = context_.now + (interval_ms > 0 ? interval_ms * 1ms : 500ms);
    if (master_ == 0) return;
    // Reports must not pile up behind a master that is not reading.
    if (context_.network.UnsentBytes(master_) > 0) {
      report_at_ = std::min(report_at_, context_.now + 10ms);
      return;
    }
    pb::Control message;
    pb::ServerReport& report = *message.mutable_server_report();
    report.set_job(context_.job().id());
    *report.mutable_member() = context_.self();
    report.set_address(context_.setup.address);
    report.set_queued_bytes(context_.parked_bytes);
    report.set_disk_wait_ms(ToMilliseconds(disk_wait_));
    report.set_load_wait_ms(ToMilliseconds(load_wait_));
    report.set_disk_busy_us(disk_busy_ / 1us);
    VisitTimeSpent(
        [&](const char* name, double spent) { (*report.mutable_seconds_spent())[name] = spent; });
    for (const auto& [shard, replica] : replicas_) {
      replica.Report(report);
      report.set_disk_wait_bytes(
          std::max(report.disk_wait_bytes(), replica.storage().LargestWriteBytes()));
    }
    context_.Send(master_, message);
  }

  ServerContext context_;
  std::map<uint64_t, Replica> replicas_;
  std::optional<Time> last_awake_;
  bool writing_log_ = false;
  Duration disk_busy_{};
  Duration disk_wait_{};
  Duration load_wait_{};
  std::string master_address_;
  ConnectionId master_ = 0;
  Time dial_at_;
  Time report_at_;
  std::optional<std::string> dismissal_;
};

}  // namespace

std::unique_ptr<Server> Server::Create(ServerSetup setup, Network& network, Disk& disk,
                                       Background& background) {
  return std::make_unique<ServerNode>(std::move(setup), network, disk, background);
}

}  // namespace nightjar
