#include "core/master/state/outbox.h"

#include "core/master/state/cluster.h"

namespace nightjar {
namespace {

bool IsBlank(const pb::Placement& placement) {
  return placement.servers().empty() && placement.shards().empty();
}

SharedBytes Serialize(pb::Placement placement) {
  pb::Control message;
  *message.mutable_placement() = std::move(placement);
  return Share(Bytes(message.SerializeAsString()));
}

}  // namespace

Outbox::Outbox(Network& network, const pb::JobShape& job, const std::string& description,
               const WorkPlan& plan, SavedState saved)
    : network_(network),
      job_(job),
      description_(description),
      plan_(plan),
      saved_(saved),
      configs_(static_cast<size_t>(saved->shards_size())),
      addresses_(ShardMap(job).servers()) {}

void Outbox::Send(const Route& to, pb::Control order, SharedBytes rest) {
  *order.mutable_process() = to.process;
  network_.Send(to.agent, FrameType::kControl, order.SerializeAsString(), std::move(rest));
}

void Outbox::AddServer(ServerId id, pb::Placement& placement) const {
  pb::ServerAddress& server = *placement.add_servers();
  server.mutable_member()->set_server(id);
  server.mutable_member()->set_attempt(addresses_[id].first);
  server.set_address(addresses_[id].second);
}

void Outbox::RefreshPlacement() {
  pb::Placement changes;
  pb::Placement primary_changes;
  std::vector<bool> moved(addresses_.size());
  concerned_.assign(addresses_.size(), false);
  const ShardMap map(job_);
  for (ServerId id = 0; id < addresses_.size(); ++id) {
    const pb::ServerState& server = saved_->servers(static_cast<int>(id));
    auto& [attempt, address] = addresses_[id];
    if (attempt != server.attempt().number() || address != server.address()) {
      attempt = server.attempt().number();
      address = server.address();
      moved[id] = true;
      AddServer(id, changes);
      concerned_[id] = true;
      for (const ServerId peer : map.PeersOf(id)) concerned_[peer] = true;
    }
  }
  for (const pb::ShardState& shard : saved_->shards()) {
    const pb::ShardConfig& config = shard.config();
    pb::ShardConfig& before = configs_[config.shard()];
    if (before.term() != config.term() || !(before.primary() == config.primary()) ||
        (config.has_primary() && moved[config.primary().server()])) {
      AddServer(config.primary().server(), primary_changes);
      *primary_changes.add_shards() = config;
    }
    if (before.epoch() == config.epoch()) continue;
    *changes.add_shards() = before = config;
    for (const ServerId server : map.ServersOf(config.shard())) concerned_[server] = true;
  }
  const bool is_same_pause = std::exchange(pause_, saved_->pause()) == saved_->pause();
  primary_changes.set_pause(pause_);
  changes_ = IsBlank(changes) ? nullptr : Serialize(std::move(changes));
  primary_changes_ =
      IsBlank(primary_changes) && is_same_pause ? nullptr : Serialize(std::move(primary_changes));
  whole_ = nullptr;
}

void Outbox::SendPlacementChanges(const Route& to) {
  const bool is_server = to.process.role() == pb::ProcessId::SERVER;
  if (is_server && !concerned_[to.process.id()]) return;
  if (const SharedBytes& changes = is_server ? changes_ : primary_changes_) Send(to, {}, changes);
}

void Outbox::SendWholePlacement(const Route& to) {
  if (!whole_) {
    pb::Placement placement;
    for (ServerId id = 0; id < addresses_.size(); ++id) AddServer(id, placement);
    for (const pb::ShardState& shard : saved_->shards()) *placement.add_shards() = shard.config();
    placement.set_pause(pause_);
    whole_ = Serialize(std::move(placement));
  }
  Send(to, {}, whole_);
}

void Outbox::Launch(ConnectionId agent, Slot slot) {
  const pb::AttemptState& attempt = AttemptIn(*saved_, slot);
  pb::Control message;
  pb::Launch& launch = *message.mutable_launch();
  *launch.mutable_process() = slot.Process(attempt.number());
  *launch.mutable_job() = job_;
  launch.set_description(description_);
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

void Outbox::OrderLinkTrial(ConnectionId agent, ServerId server) {
  const std::string& address = saved_->servers(static_cast<int>(server)).address();
  if (address.empty()) return;
  pb::Control message;
  message.mutable_link_trial()->set_address(address);
  SendControl(network_, agent, message);
}

void Outbox::OrderLinkSurvey(ConnectionId agent, const pb::LinkSurvey& survey) {
  pb::Control message;
  *message.mutable_link_survey() = survey;
  SendControl(network_, agent, message);
}

void Outbox::Discard(ConnectionId agent, ServerId server) {
  pb::Control message;
  message.mutable_discard()->set_server(server);
  SendControl(network_, agent, message);
}

void Outbox::MarkStore(ConnectionId agent, double master_since) {
  pb::Control message;
  message.mutable_store_mark()->set_saves(saved_->saves());
  message.mutable_store_mark()->set_master_since(master_since);
  SendControl(network_, agent, message);
}

void Outbox::SetSchedule(ConnectionId agent, Duration interval, Duration news_gap) {
  network_.StopKeepalives(agent);  // They would outnumber the reports.
  pb::Control message;
  message.mutable_report_schedule()->set_interval_ms(ToMilliseconds(interval));
  message.mutable_report_schedule()->set_news_gap_ms(ToMilliseconds(news_gap));
  SendControl(network_, agent, message);
}

void Outbox::CallRoll(ConnectionId agent, Moment now) {
  pb::Control message;
  message.mutable_roll_call()->set_called_ms(now / 1ms);
  SendControl(network_, agent, message);
}

void Outbox::OrderDiskTrial(ConnectionId agent, uint64_t bytes) {
  pb::Control message;
  message.mutable_disk_trial()->set_bytes(bytes);
  SendControl(network_, agent, message);
}

void Outbox::DismissAtEnd(ConnectionId agent) {
  pb::Control message;
  message.mutable_dismiss()->set_job_ended(true);
  SendControl(network_, agent, message);
}

void Outbox::Fence(const Route& primary, ShardId shard, std::span<const TaskIndex> tasks) {
  pb::Control message;
  message.mutable_fence()->set_shard(shard);
  message.mutable_fence()->set_task_count(saved_->tasks_size());
  for (const TaskIndex id : tasks) {
    const pb::TaskState& task = saved_->tasks(static_cast<int>(id));
    pb::TaskMark& mark = *message.mutable_fence()->add_tasks();
    mark.set_task(id);
    mark.set_attempt(task.attempt().number());
    mark.set_retired(task.done());
    mark.set_stage(StageOrdered(task));
    if (task.stage() == pb::ALIGNING) *mark.mutable_clocks() = task.clocks();
  }
  Send(primary, std::move(message));
}

void Outbox::Grants(const Route& worker, TaskIndex id, uint64_t first) {
  const pb::TaskState& task = saved_->tasks(static_cast<int>(id));
  pb::Control message;
  pb::Grants& grants = *message.mutable_grants();
  grants.set_first_sequence(first);
  grants.set_last(task.last());
  grants.set_splits_in_epoch(plan_.splits.size());
  for (uint64_t sequence = first; sequence < GrantCount(task); ++sequence) {
    const uint64_t split = task.splits(static_cast<int>(sequence - task.first_sequence()));
    grants.add_splits(plan_.splits[split % plan_.splits.size()]);
    grants.add_numbers(split);
  }
  Send(worker, std::move(message));
}

void Outbox::OrderExport(const Route& primary, ShardId shard, bool is_last_resort) {
  pb::Control message;
  message.mutable_export_order()->set_shard(shard);
  message.mutable_export_order()->set_is_last_resort(is_last_resort);
  message.mutable_export_order()->set_settlement(saved_->settlement());
  Send(primary, std::move(message));
}

void Outbox::OrderCut(const Route& primary, ShardId shard, const pb::SavePoint& save_point,
                      pb::CutOrder::Step step) {
  NJ_CHECK(save_point.number() <= saved_->cuts());
  pb::Control message;
  message.mutable_cut_order()->set_shard(shard);
  *message.mutable_cut_order()->mutable_save_point() = save_point;
  message.mutable_cut_order()->set_step(step);
  Send(primary, std::move(message));
}

void Outbox::OrderScoring(const Route& worker, uint32_t split) {
  pb::Control message;
  message.mutable_eval_order()->set_index(split);
  message.mutable_eval_order()->set_settlement(saved_->settlement());
  message.mutable_eval_order()->set_split(plan_.scoring[split].split);
  Send(worker, std::move(message));
}

void Outbox::AnswerQuery(ConnectionId to, const pb::JobStatus& status) {
  pb::Control answer;
  *answer.mutable_status() = status;
  SendControl(network_, to, answer);
}

}  // namespace nightjar
