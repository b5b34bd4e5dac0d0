#include "core/replica/replica.h"

#include <spdlog/spdlog.h>

#include "base/thread_name.h"
#include "core/replica/term_history.h"

namespace nightjar {
namespace {

constexpr size_t kMostEarlyFences = 64;

}  // namespace

void Replica::Configure(const pb::ShardConfig& config) {
  if (config.epoch() <= config_.epoch()) return;
  if (config.term() != config_.term()) StepDown();
  if (!IsMember()) left_out_until_ = context_.now;
  config_ = config;
  storage_.SetReplicasInSync(config.in_sync_size());
  backup_.LearnTerm(config.term());
  if (!Appointed()) early_fences_.clear();
  context_.report_soon = true;
  UpdateRole();
  if (primary_) primary_->replicator().Reconfigure(config);
}

bool Replica::Appointed() const {
  return config_.primary() == context_.self() && config_.term() == backup_.term();
}

bool Replica::IsMember() const {
  const auto is_self = [this](const pb::Member& member) { return member == context_.self(); };
  return std::ranges::any_of(config_.in_sync(), is_self) ||
         std::ranges::any_of(config_.joining(), is_self);
}

void Replica::UpdateRole() {
  const bool is_on_its_own = Appointed() || (config_.epoch() > 0 && !config_.has_primary());
  if (is_on_its_own) storage_.StopAwaitingPrimary();
  if (is_on_its_own && !storage_.initial_weights().ok()) storage_.Fail(storage_.initial_weights());
  if (Appointed() && !primary_) storage_.DrainWeights();
  if (!storage_.ready()) parts_.OnStateLost();
  if (!Appointed() || !storage_.ready()) return StepDown();
  if (primary_) return;
  auto tip = storage_.state().LedgerAtTip(context_.job());
  if (!tip.ok()) return storage_.Fail(tip.status());
  spdlog::info("shard {}: primary in term {}", storage_.shard(), config_.term());
  primary_ = std::make_unique<Primary>(context_, storage_, config_, *std::move(tip));
  parts_.SetHold(&primary_->hold());
  for (const auto& [connection, fence] : std::exchange(early_fences_, {})) {
    primary_->OnFence(connection, fence);
  }
  for (const auto& [connection, hello] : std::exchange(early_hellos_, {})) {
    primary_->OnHello(connection, hello);
  }
}

void Replica::StepDown() {
  if (!primary_) return;
  spdlog::info("shard {}: no longer primary", storage_.shard());
  parts_.SetHold(nullptr);
  primary_->StepDown();
  primary_.reset();
  storage_.Pin(std::nullopt);
}

bool Replica::OnReplication(ConnectionId connection, const pb::Replication& message) {
  if (message.has_history() || message.has_snapshot_written() || message.has_synced() ||
      message.has_closed()) {
    if (primary_) primary_->replicator().OnMessage(connection, message);
    return true;
  }
  const bool well_formed = backup_.OnMessage(connection, message);
  UpdateRole();  // A probe may have brought news of a later term.
  return well_formed;
}

bool Replica::OnEntry(ConnectionId connection, const EntryFrameHeader& header, ByteView entry) {
  return backup_.OnEntry(connection, header, entry);
}

bool Replica::OnRequest(ConnectionId connection, uint32_t flags, ByteView step, ByteView read) {
  return !primary_ || storage_.failed() || primary_->OnRequest(connection, flags, step, read);
}

void Replica::OnHello(ConnectionId connection, const pb::Hello& hello) {
  if (primary_) return primary_->OnHello(connection, hello);
  early_hellos_[connection] = hello;
}

void Replica::OnLargeRequest(ConnectionId connection, uint64_t bytes) {
  if (primary_) primary_->OnLargeRequest(connection, bytes);
}

void Replica::OnPulse(ConnectionId connection) {
  if (primary_) primary_->OnPulse(connection);
}

void Replica::OnFence(ConnectionId connection, const pb::Fence& fence) {
  if (primary_) return primary_->OnFence(connection, fence);
  // The master repeats a fence until it is answered, so those beyond the limit are only delayed.
  if (Appointed() && !storage_.failed() && early_fences_.size() < kMostEarlyFences) {
    early_fences_.emplace_back(connection, fence);
  }
}

void Replica::OnExportOrder(const pb::ExportOrder& order) {
  if (exported_ && !exported_->ok()) exported_.reset();
  export_order_ = order;
}

void Replica::OnCutOrder(ConnectionId master, const pb::CutOrder& order) {
  if (order.step() == pb::CutOrder::READ) return reader_.Read(order.save_point());
  if (order.step() == pb::CutOrder::DROP) reader_.Stop(order.save_point().number());
  if (!storage_.ready()) return;
  if (order.step() != pb::CutOrder::PREPARE) return parts_.OnOrder(master, order);
  if (!storage_.checkpointer().MayInterrupt()) storage_.checkpointer().WriteRest();
}

void Replica::OnClosed(ConnectionId connection) {
  early_hellos_.erase(connection);
  backup_.OnClosed(connection);
  if (primary_) primary_->OnClosed(connection);
}

bool Replica::Poll() {
  storage_.PollWeights();
  UpdateRole();
  const auto is_self = [this](const pb::Member& member) { return member == context_.self(); };
  backup_.Poll(std::ranges::any_of(config_.in_sync(), is_self));
  const bool more = primary_ && primary_->Poll();
  if (storage_.ready()) parts_.Poll();
  if (export_order_ && !exporting_ && !exported_ && primary_ && storage_.ready() &&
      storage_.state().ledger.retired_tasks() == storage_.state().ledger.tasks()) {
    Export();
  }
  storage_.Poll();
  backup_.Apply();  // Now that the disk is at work on the next entry.
  return more;
}

// A server may lead several shards, and one upload does not fill its link, so each has a lane. But
// exports share one sign of progress. If the latest stands still, this one therefore queues behind
// it, or its progress would hide that the other hangs.
uint32_t Replica::TakeExportLane() {
  constexpr uint32_t kFirstLane = 1U << 31;  // Far from those of disks, save points and weights.
  constexpr Duration kStandsStillAfter = 2s;
  std::optional<ServerContext::ExportStart>& latest = context_.latest_export;
  if (!latest || context_.now - std::max(latest->began, storage_.advanced()) < kStandsStillAfter) {
    latest = {kFirstLane + storage_.shard().value(), context_.now};
  }
  return latest->lane;
}

// Another thread can read the weights, because every task has retired and they no longer change.
void Replica::Export() {
  exporting_ = storage_.LendWeights();
  export_began_ = context_.now;
  auto part = std::make_shared<absl::StatusOr<std::string>>();
  context_.background.Run(
      TakeExportLane(),
      [this, part, order = *export_order_,
       keyed = storage_.state().ledger.totals().keyed_counters.Serialize()] {
        NameThread("export", storage_.shard());
        const absl::Status seen =
            order.is_last_resort() ? absl::OkStatus() : context_.setup.check_out();
        *part = seen.ok() ? context_.setup.export_part(
                                {storage_.shard(), *exporting_, order.settlement(), keyed})
                          : seen;
      },
      [this, part, is_last_resort = export_order_->is_last_resort()] {
        exporting_.reset();
        context_.report_soon = true;
        // The master moves the lead to another machine, or orders this export as its last resort.
        if (context_.NoteUseOfOut(part->status()) && !is_last_resort) return export_order_.reset();
        exported_ = *part;
      });
}

void Replica::Report(pb::ServerReport& report) const {
  pb::ReplicaReport& replica = *report.add_replicas();
  replica.set_shard(storage_.shard());
  replica.set_error(storage_.error());
  replica.set_unreadable(storage_.unreadable());
  replica.set_base_is_damaged(context_.job().has_base() &&
                              absl::IsDataLoss(storage_.initial_weights()));
  replica.set_other_release(storage_.needs_other_release());
  replica.set_epoch(std::max(config_.epoch(), backup_.term()));
  replica.set_state(storage_.failed()     ? pb::ReplicaReport::FAILED
                    : primary_            ? pb::ReplicaReport::PRIMARY
                    : backup_.following() ? pb::ReplicaReport::BACKUP
                    : storage_.ready()    ? pb::ReplicaReport::IDLE
                                          : pb::ReplicaReport::LOADING);
  if (const auto heard = backup_.last_heard();
      heard && config_.has_primary() && !primary_ && IsMember()) {
    context_.NoteIfSilent(report, config_.primary(), backup_.connection(),
                          std::max(*heard, left_out_until_),
                          context_.link_share.IsSlow(context_.now));
  }
  // Also once the lead has passed on, since a later export would wait behind this one.
  if (exporting_) {
    replica.set_export_wait_ms(context_.MillisSince(std::max(export_began_, storage_.advanced())));
  }
  if (const auto synced = storage_.SyncedPosition()) *replica.mutable_commit_limit() = *synced;
  if (storage_.predecessor().attempt() != 0)
    *replica.mutable_predecessor() = storage_.predecessor();
  replica.set_files_damaged(storage_.files_damaged());
  replica.set_damage_recurs(storage_.damage_recurs());
  if (parts_.report().number() > 0) *replica.mutable_upload() = parts_.report();
  reader_.Report(replica);
  if (!storage_.ready()) return;
  replica.set_needs_base(storage_.needs_base());
  replica.set_delays_cut(storage_.checkpoint_is_awaited());
  const ReplicaState& state = storage_.state();
  replica.mutable_last()->set_term(LastTerm(state.log));
  replica.mutable_last()->set_index(state.last());
  for (const TableUsage& usage : state.weights.Usage()) {
    pb::TableReport& table = *replica.add_tables();
    table.set_rows(usage.rows);
    table.set_bytes(usage.bytes);
  }
  // Before the first step the master may start the shard again from an empty disk, so a backup's
  // commit index is not binding until then.
  const bool binding = primary_ || state.ledger.HasSteps();
  replica.set_committed(std::max(storage_.lost_through(), binding ? state.applied() : 0));
  if (!config_.has_primary()) {
    const auto tip = state.LedgerAtTip(context_.job());
    for (TaskIndex task = 0; tip.ok() && task < tip->tasks(); ++task) {
      *replica.add_marks() = tip->Mark(task);
    }
  }
  if (!primary_) return;
  primary_->Report(replica, report);
  if (exported_ && exported_->ok()) *replica.mutable_exported() = **exported_;
  if (exported_) replica.set_export_error(std::string(exported_->status().message()));
}

}  // namespace nightjar
