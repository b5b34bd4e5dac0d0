// Scripted exchanges with real servers. A test plays the master and the workers.
#pragma once

#include <gmock/gmock.h>

#include "core/protocol/control.h"
#include "core/replica/server.h"
#include "core/table/testing.h"
#include "sim/world/process.h"

namespace nightjar {

// Records what it receives.
struct Puppet : Node {
  struct Answer {
    ReplyHeader header;
    std::string values;
  };
  void OnFrame(Time, ConnectionId connection, FrameType type, ByteView payload) override {
    ByteReader reader(payload);
    if (type == FrameType::kReply) {
      const ReplyHeader header = *reader.Take<ReplyHeader>();
      return replies.push_back({header, std::string(reader.rest())});
    }
    last = *ParseControl(payload);
    if (!last.has_server_report()) return messages.push_back(last);
    const ServerId server = last.server_report().member().server();
    servers[server] = connection;
    silent_tasks[server].clear();
    for (const pb::Silence& silence : last.server_report().silent_tasks()) {
      silent_tasks[server].push_back(silence.id());
    }
    silent_servers += last.server_report().silent_servers_size();
    most_queued_bytes = std::max(most_queued_bytes, last.server_report().queued_bytes());
    disk_wait_ms[server] = last.server_report().disk_wait_ms();
    if (last.server_report().has_since_slow_write_ms())
      since_slow_write_ms[server] = last.server_report().since_slow_write_ms();
    reports[server] = last.server_report().replicas(0);
  }
  void OnClosed(Time, ConnectionId) override { closed = true; }
  Time Poll(Time now) override {
    if (now < next_roll_call) return next_roll_call;
    pb::Control message;
    message.mutable_roll_call();
    for (const auto& [server, link] : servers) SendControl(*process, link, message);
    return next_roll_call = now + 500ms;
  }

  sim::Process* process = nullptr;
  ConnectionId connection = 0;
  Time next_roll_call;
  pb::Control last;
  std::vector<pb::Control> messages;
  std::vector<Answer> replies;
  std::map<ServerId, ConnectionId> servers;
  std::map<ServerId, pb::ReplicaReport> reports;  // Of shard 0.
  std::map<ServerId, std::vector<TaskIndex>> silent_tasks;
  int silent_servers = 0;  // Summed over all reports.
  std::map<ServerId, uint32_t> disk_wait_ms;
  std::map<ServerId, uint32_t> since_slow_write_ms;
  uint64_t most_queued_bytes = 0;
  bool closed = false;
};

// Three servers, two tasks, staleness 0. Only shard 0 is placed. Each step adds to its row 0.
class ServerTest : public testing::Test {
 protected:
  static constexpr size_t kQueueBytes = 8 << 20;

  explicit ServerTest(uint64_t rows = 6, uint32_t width = 1, uint32_t rows_in_flight = 0,
                      bool spread = false) {
    job_.set_rows_in_flight(rows_in_flight);
    job_.set_step_rows(rows_in_flight);
    job_.set_id("job");
    job_.set_workers(2);
    job_.set_servers(spread ? 1 : 3);
    job_.set_spread_replicas(spread);
    job_.set_replicas(3);
    job_.set_snapshot_log_bytes(2000);
    pb::MatrixSpec& matrix = *job_.add_matrices();
    matrix.set_rows(rows);
    matrix.set_width(width);
    matrix.set_rule(pb::MatrixSpec::INTEGER_SUM);
    *job_.add_matrices() = TestMatrix(pb::MatrixSpec::WINDOW_ADAGRAD, 6, 1);
    job_.mutable_matrices(1)->set_name("logistic");
    job_.set_window_rows(4);
    for (ServerId id = 0; id < 3; ++id) Start(id);
    Place(0, {0, 1, 2});
  }

  Puppet& NewPuppet(const std::string& name) {
    sim::Process& process = world_.Spawn(name, 9);
    Puppet& puppet = process.Host(std::make_unique<Puppet>());
    puppet.process = &process;
    return puppet;
  }

  pb::Member Member(ServerId id) const {
    pb::Member member;
    member.set_server(id);
    member.set_attempt(attempts_[id]);
    return member;
  }

  void Start(ServerId id) {
    const std::string name = absl::StrCat("server", id);
    sim::Process& process = *(processes_[id] = &world_.Spawn(name, id));
    ServerSetup setup{job_, id, ++attempts_[id], name, id};
    setup.limits.uncommitted_bytes = kQueueBytes;
    setup.limits.reply_bytes = kQueueBytes;
    setup.limits.unacknowledged_bytes = window_bytes_;
    setup.limits.disk_read_bytes = std::min(setup.limits.disk_read_bytes, window_bytes_);
    setup.limits.least_bytes_to_forward = 0;
    setup.limits.large_snapshot_bytes = large_snapshot_bytes_;
    if (weights_have_threads_) {
      setup.limits.least_bytes_to_queue = 0;
      setup.run_beside = [this, id](ShardId, std::function<void()> task) {
        if (!weights_stand_still_[id]) processes_[id]->Post(std::move(task));
      };
    }
    setup.initial_weights_are_stored = has_parent_;
    setup.initial_weights = [this, id](ShardId shard) -> absl::StatusOr<std::unique_ptr<Weights>> {
      if (shard == 0) ++parent_reads_;
      if (parent_is_gone_) return absl::NotFoundError("no parent");
      auto weights = Weights::Create(job_, shard);
      if (shard == 0) first_weights_[id] = weights->get();
      return weights;
    };
    setup.sync_note = [this, id](ShardId shard) -> SyncNote& { return sync_notes_[{id, shard}]; };
    Server& server =
        process.Host(Server::Create(setup, process, process.Mount(disks_[id]), process));
    process.Post([&] { server.SetAgent(process.Connect("master")); });
    Settle();
  }

  // The new configuration reaches only the servers that it names.
  void Place(ServerId primary, const std::vector<ServerId>& in_sync,
             const std::vector<ServerId>& joining = {}) {
    pb::Control message;
    pb::ShardConfig& config = *message.mutable_placement()->add_shards();
    config.set_epoch(++epoch_);
    if (std::exchange(primary_, Member(primary)) != primary_) term_ = epoch_;
    config.set_term(term_);
    *config.mutable_primary() = primary_;
    for (const ServerId id : in_sync) *config.add_in_sync() = Member(id);
    for (const ServerId id : joining) *config.add_joining() = Member(id);
    for (ServerId id = 0; id < 3; ++id) {
      pb::ServerAddress& address = *message.mutable_placement()->add_servers();
      *address.mutable_member() = Member(id);
      address.set_address(absl::StrCat("server", id));
    }
    for (const auto& list : {in_sync, joining}) {
      for (const ServerId id : list) SendControl(*master_.process, master_.servers[id], message);
    }
    Settle();
  }

  void Fence(TaskIndex task, AttemptNumber attempt, bool retired = false) {
    pb::Control message;
    pb::TaskMark& mark = *message.mutable_fence()->add_tasks();
    mark.set_task(task);
    mark.set_attempt(attempt);
    mark.set_retired(retired);
    SendControl(*master_.process, master_.servers[primary_.server()], message);
    Settle();
  }

  Puppet& Join(TaskIndex task, AttemptNumber attempt = 1) {
    Puppet& worker = NewPuppet(absl::StrCat("worker", world_.NewId()));
    worker.connection = worker.process->Connect(absl::StrCat("server", primary_.server()));
    pb::Control message;
    message.mutable_hello()->set_job("job");
    message.mutable_hello()->set_task(task);
    message.mutable_hello()->set_attempt(attempt);
    SendControl(*worker.process, worker.connection, message);
    Settle();
    return worker;
  }

  void Request(Puppet& worker, const Bytes& step, const Bytes& read) {
    Send(worker, step, read);
    Settle();
  }

  static void Send(Puppet& worker, const Bytes& step, const Bytes& read, uint32_t flags = 0) {
    Bytes frame;
    frame.Put(RequestHeader{0, read.empty() ? kAcknowledge : flags,
                            static_cast<uint32_t>(step.size()),
                            static_cast<uint32_t>(read.size())});
    frame.Append(step.view());
    frame.Append(read.view());
    worker.process->Send(worker.connection, FrameType::kRequest, frame.view(), nullptr);
  }

  void Push(Puppet& worker, const StepHeader& header, int64_t value, uint64_t row = 0) {
    Bytes step;
    step.Put(header);
    step.Put(SectionHeader{header.number, 1, 0, Encoding::kInt64});
    step.Put(row);
    step.Put(value);
    Request(worker, step, {});
  }

  std::optional<int64_t> Pull(Puppet& worker, TaskClock clock) {
    Bytes read;
    read.Put(ReadHeader{world_.NewId()});
    read.Put(SectionHeader{clock, 1, 0, Encoding::kInt64});
    read.Put(uint64_t{0});
    worker.replies.clear();
    Request(worker, {}, read);
    return LastValue(worker);
  }

  static std::optional<int64_t> LastValue(const Puppet& worker) {
    if (worker.replies.empty()) return std::nullopt;
    return ByteReader(worker.replies.back().values).Take<int64_t>();
  }
  static StepNumber Saved(const Puppet& worker) {
    return worker.replies.empty() ? 0 : worker.replies.back().header.saved_steps;
  }
  static bool Answered(const Puppet& worker, uint64_t id) {
    return std::ranges::any_of(worker.replies,
                               [id](const auto& reply) { return reply.header.read == id; });
  }
  static pb::Refusal::Reason RefusalOf(const Puppet& worker) {
    EXPECT_TRUE(worker.last.has_refusal());
    return worker.last.refusal().reason();
  }
  bool HasFile(ServerId id, const std::string& name) {
    return std::ranges::count(*disks_[id].Open()->List(), name) > 0;
  }
  void Settle() { world_.RunFor(1s); }

  std::map<std::pair<ServerId, ShardId>, SyncNote> sync_notes_;
  bool weights_have_threads_ = false;  // In the servers that start from now on.
  std::array<bool, 3> weights_stand_still_{};
  bool has_parent_ = false;
  bool parent_is_gone_ = false;
  int parent_reads_ = 0;  // Of shard 0.
  uint64_t large_snapshot_bytes_ = ServerLimits().large_snapshot_bytes;
  sim::World world_{1};
  pb::JobShape job_;
  size_t window_bytes_ = ServerLimits().unacknowledged_bytes;
  std::array<sim::SimDisk, 3> disks_{sim::SimDisk(world_), sim::SimDisk(world_),
                                     sim::SimDisk(world_)};
  std::array<sim::Process*, 3> processes_{};
  std::array<AttemptNumber, 3> attempts_{};
  std::array<const Weights*, 3> first_weights_{};  // Of shard 0, until it loads a snapshot.
  Puppet& master_ = NewPuppet("master");
  pb::Member primary_;
  uint64_t epoch_ = 0;
  uint64_t term_ = 0;
};

}  // namespace nightjar
