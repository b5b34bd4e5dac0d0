#include "shard/copy.h"

#include <spdlog/spdlog.h>

#include "shard/log_outline.h"

namespace nightjar {

void Copy::Configure(const pb::ShardConfig& config) {
  if (config.epoch() <= config_.epoch()) return;
  if (config.term() != config_.term()) StepDown();
  config_ = config;
  follower_.LearnTerm(config.term());
  if (!Appointed()) early_fences_.clear();
  context_.report_soon = true;
  UpdateRole();
  if (primary_) primary_->replicator().Reconfigure(config);
}

bool Copy::Appointed() const {
  return config_.primary() == context_.self() && config_.term() == follower_.term();
}

void Copy::UpdateRole() {
  if (!Appointed() || !replica_.ready()) return StepDown();
  if (primary_) return;
  auto tip = replica_.state().LedgerAtTip(context_.job());
  if (!tip.ok()) return replica_.Fail(tip.status());
  spdlog::info("shard {}: primary in term {}", replica_.shard(), config_.term());
  primary_ = std::make_unique<Primary>(context_, replica_, config_, *std::move(tip));
  for (const auto& [connection, fence] : std::exchange(early_fences_, {})) {
    primary_->OnFence(connection, fence);
  }
  for (const auto& [connection, hello] : std::exchange(early_hellos_, {})) {
    primary_->OnHello(connection, hello);
  }
}

void Copy::StepDown() {
  if (!primary_) return;
  spdlog::info("shard {}: no longer primary", replica_.shard());
  primary_->StepDown();
  primary_.reset();
  replica_.Pin(std::nullopt);
}

bool Copy::OnReplication(ConnectionId connection, const pb::Replication& message) {
  if (message.has_outline() || message.has_snapshot_written() || message.has_synced() ||
      message.has_closed()) {
    if (primary_) primary_->replicator().OnMessage(connection, message);
    return true;
  }
  const bool well_formed = follower_.OnMessage(connection, message);
  UpdateRole();  // A probe may have brought news of a later term.
  return well_formed;
}

bool Copy::OnEntry(ConnectionId connection, const EntryFrameHeader& header, ByteView entry) {
  return follower_.OnEntry(connection, header, entry);
}

bool Copy::OnRequest(ConnectionId connection, uint32_t flags, ByteView step, ByteView read) {
  return !primary_ || replica_.failed() || primary_->OnRequest(connection, flags, step, read);
}

void Copy::OnHello(ConnectionId connection, const pb::Hello& hello) {
  if (primary_) return primary_->OnHello(connection, hello);
  early_hellos_[connection] = hello;
}

void Copy::OnFence(ConnectionId connection, const pb::Fence& fence) {
  if (primary_) return primary_->OnFence(connection, fence);
  if (Appointed() && !replica_.failed()) early_fences_.emplace_back(connection, fence);
}

void Copy::OnExportOrder() {
  if (exported_ && !exported_->ok()) exported_.reset();
  export_ordered_ = true;
}

void Copy::OnClosed(ConnectionId connection) {
  early_hellos_.erase(connection);
  follower_.OnClosed(connection);
  if (primary_) primary_->OnClosed(connection);
}

bool Copy::Poll() {
  UpdateRole();
  follower_.Poll();
  const bool more = primary_ && primary_->Poll();
  if (export_ordered_ && !exporting_ && !exported_ && primary_ && replica_.ready() &&
      replica_.state().ledger.retired_tasks() == context_.job().workers()) {
    Export();
  }
  replica_.Poll();
  return more;
}

// Every task has retired, so the weights no longer change.
void Copy::Export() {
  exporting_ = replica_.LendWeights();
  auto part = std::make_shared<absl::StatusOr<pb::ModelPart>>();
  context_.background.Run(
      0, [this, part] { *part = context_.setup.export_part(replica_.shard(), *exporting_); },
      [this, part] {
        exporting_.reset();
        exported_ = *part;
        context_.report_soon = true;
      });
}

void Copy::Report(pb::ServerReport& report) const {
  pb::CopyReport& copy = *report.add_copies();
  copy.set_shard(replica_.shard());
  copy.set_error(replica_.error());
  copy.set_epoch(std::max(config_.epoch(), follower_.term()));
  copy.set_state(replica_.failed()       ? pb::CopyReport::FAILED
                 : primary_              ? pb::CopyReport::PRIMARY
                 : follower_.following() ? pb::CopyReport::BACKUP
                 : replica_.ready()      ? pb::CopyReport::IDLE
                                         : pb::CopyReport::LOADING);
  if (const auto heard = follower_.last_heard(); heard && config_.has_primary() && !primary_) {
    context_.NoteIfSilent(report, config_.primary(), *heard);
  }
  if (!replica_.ready()) return;
  const ShardState& state = replica_.state();
  copy.mutable_last()->set_term(LastTerm(state.log));
  copy.mutable_last()->set_index(state.last());
  // A log with no steps may belong to a start that was given up.
  const bool lasts = primary_ || state.ledger.HasSteps();
  copy.set_committed(std::max(replica_.lost_through(), lasts ? state.applied() : 0));
  if (!config_.has_primary()) {
    const auto tip = state.LedgerAtTip(context_.job());
    for (TaskIndex task = 0; tip.ok() && task < tip->tasks(); ++task) {
      *copy.add_marks() = tip->Mark(task);
    }
  }
  if (!primary_) return;
  primary_->Report(copy, report);
  if (exported_ && exported_->ok()) *copy.mutable_exported() = **exported_;
  if (exported_) copy.set_export_error(std::string(exported_->status().message()));
}

}  // namespace nightjar
