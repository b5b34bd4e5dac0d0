#include "master/state/outbox.h"

#include "master/state/cluster.h"

namespace nightjar {
namespace {

SharedBytes Serialize(pb::Placement placement) {
  if (placement.servers().empty() && placement.shards().empty()) return nullptr;
  pb::Control message;
  *message.mutable_placement() = std::move(placement);
  return Share(Bytes(message.SerializeAsString()));
}

}  // namespace

Outbox::Outbox(Network& network, const pb::JobSpec& job, const pb::InputPlan& plan,
               SavedState saved)
    : network_(network),
      job_(job),
      plan_(plan),
      saved_(saved),
      epochs_(static_cast<size_t>(saved->shards_size())),
      addresses_(job.servers()) {}

void Outbox::AddServer(ServerId id, pb::Placement& placement) const {
  pb::ServerAddress& server = *placement.add_servers();
  server.mutable_member()->set_server(id);
  server.mutable_member()->set_attempt(addresses_[id].first);
  server.set_address(addresses_[id].second);
}

void Outbox::RefreshPlacement() {
  pb::Placement changes;
  for (ServerId id = 0; id < addresses_.size(); ++id) {
    const pb::ServerState& server = saved_->servers(static_cast<int>(id));
    auto& [attempt, address] = addresses_[id];
    if (attempt != server.attempt().number() || address != server.address()) {
      attempt = server.attempt().number();
      address = server.address();
      AddServer(id, changes);
    }
  }
  for (const pb::ShardState& shard : saved_->shards()) {
    const pb::ShardConfig& config = shard.config();
    if (std::exchange(epochs_[config.shard()], config.epoch()) != config.epoch()) {
      *changes.add_shards() = config;
    }
  }
  changes_ = Serialize(std::move(changes));
  whole_ = nullptr;
}

void Outbox::SendPlacementChanges(ConnectionId to) {
  if (changes_) network_.Send(to, FrameType::kControl, {}, changes_);
}

void Outbox::SendWholePlacement(ConnectionId to) {
  if (!whole_) {
    pb::Placement placement;
    for (ServerId id = 0; id < addresses_.size(); ++id) AddServer(id, placement);
    for (const pb::ShardState& shard : saved_->shards()) *placement.add_shards() = shard.config();
    whole_ = Serialize(std::move(placement));
  }
  network_.Send(to, FrameType::kControl, {}, whole_);
}

void Outbox::Launch(ConnectionId agent, Slot slot) {
  const pb::AttemptState& attempt = AttemptIn(*saved_, slot);
  pb::Control message;
  pb::Launch& launch = *message.mutable_launch();
  *launch.mutable_process() = slot.Process(attempt.number());
  *launch.mutable_job() = job_;
  launch.set_incarnation(attempt.incarnation());
  SendControl(network_, agent, message);
}

bool Outbox::IsOver(const Supersession& old) const {
  const pb::AttemptState& newest = AttemptIn(*saved_, old.slot);
  return old.attempt < newest.number() || (old.attempt == newest.number() && newest.vacant());
}

bool Outbox::Stop(ConnectionId agent, const Supersession& old) {
  if (!IsOver(old)) return false;
  pb::Control message;
  *message.mutable_stop()->mutable_process() = old.slot.Process(old.attempt);
  SendControl(network_, agent, message);
  return true;
}

void Outbox::Discard(ConnectionId agent, ServerId server) {
  pb::Control message;
  message.mutable_discard()->set_server(server);
  SendControl(network_, agent, message);
}

bool Outbox::Dismiss(const Supersession& old) {
  if (!IsOver(old)) return false;
  SendDismissal(old.connection, "this attempt has been superseded", false);
  return true;
}

void Outbox::OrderDiskTrial(ConnectionId agent, uint64_t bytes) {
  pb::Control message;
  message.mutable_disk_trial()->set_bytes(bytes);
  SendControl(network_, agent, message);
}

void Outbox::DismissAtEnd(ConnectionId to) { SendDismissal(to, "the job has ended", true); }

void Outbox::DismissStranger(ConnectionId to) {
  SendDismissal(to, "this master runs another job", false);
}

void Outbox::SendDismissal(ConnectionId to, const std::string& reason, bool job_ended) {
  pb::Control message;
  message.mutable_dismiss()->set_reason(reason);
  message.mutable_dismiss()->set_job_ended(job_ended);
  SendControl(network_, to, message);
}

void Outbox::Fence(ConnectionId primary, ShardId shard, std::span<const TaskIndex> tasks) {
  pb::Control message;
  message.mutable_fence()->set_shard(shard);
  for (const TaskIndex id : tasks) {
    const pb::TaskState& task = saved_->tasks(static_cast<int>(id));
    pb::TaskMark& mark = *message.mutable_fence()->add_tasks();
    mark.set_task(id);
    mark.set_attempt(task.attempt().number());
    mark.set_retired(task.done());
  }
  SendControl(network_, primary, message);
}

void Outbox::Grants(ConnectionId worker, TaskIndex id, uint64_t first) {
  const pb::TaskState& task = saved_->tasks(static_cast<int>(id));
  pb::Control message;
  pb::Grants& grants = *message.mutable_grants();
  grants.set_first_sequence(first);
  grants.set_last(task.last());
  const auto splits_in_epoch = static_cast<uint64_t>(plan_.train_size());
  for (uint64_t sequence = first; sequence < GrantCount(task); ++sequence) {
    const uint64_t split = task.splits(static_cast<int>(sequence - task.first_sequence()));
    *grants.add_splits() = plan_.train(static_cast<int>(split % splits_in_epoch));
  }
  SendControl(network_, worker, message);
}

void Outbox::SendRelayAddresses(ConnectionId worker, const pb::RelayAddresses& addresses) {
  pb::Control message;
  *message.mutable_relay_addresses() = addresses;
  SendControl(network_, worker, message);
}

void Outbox::OrderExport(ConnectionId primary, ShardId shard) {
  pb::Control message;
  message.mutable_export_order()->set_shard(shard);
  SendControl(network_, primary, message);
}

void Outbox::OrderScoring(ConnectionId worker, uint32_t split) {
  pb::Control message;
  message.mutable_eval_order()->set_index(split);
  *message.mutable_eval_order()->mutable_split() = plan_.eval(static_cast<int>(split));
  SendControl(network_, worker, message);
}

void Outbox::AnswerQuery(ConnectionId to, const pb::JobStatus& status) {
  pb::Control answer;
  *answer.mutable_status() = status;
  SendControl(network_, to, answer);
}

}  // namespace nightjar
