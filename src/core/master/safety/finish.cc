#include "core/master/safety/finish.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "core/master/judgement/mounts.h"
#include "core/master/judgement/progress.h"

namespace nightjar {
namespace {

constexpr double kRowsWorthStopping = 1e6;  // A smaller job soon ends, with exact counts.
constexpr double kEstimateMargin = 2;       // The plan's count of rows may be this far too low.

bool Exporting(const pb::MasterState& state) {
  return state.summary().state() == pb::JobStatus::EXPORTING;
}

}  // namespace

Finish::Finish(StateEditor& state, Outbox& outbox, MasterHost& host,
               std::unique_ptr<Finisher> finisher)
    : state_(state),
      outbox_(outbox),
      host_(host),
      finisher_(std::move(finisher)),
      exports_(cluster_.shards.size()) {
  ListOrders(AwaitsSettlement(cluster_.draft) ? Stage::kSettling : Stage::kScoring);
}

// A state that an earlier release saved may have parts and no settlement. It then gets none.
bool Finish::AwaitsSettlement(const pb::MasterState& state) const {
  return finisher_->NeedsSettlement() && !state.has_settlement() &&
         std::ranges::none_of(state.shards(), &pb::ShardState::has_part);
}

void Finish::ListOrders(Stage stage) {
  stage_ = stage;
  for (uint32_t index = 0; index < cluster_.plan.scoring.size(); ++index) {
    const WorkPlan::Scoring& order = cluster_.plan.scoring[index];
    if (order.reruns && cluster_.draft.summary().loss_sum() == 0) continue;
    if (order.settles == (stage == Stage::kSettling) &&
        order.closes == (stage == Stage::kClosing)) {
      unscored_.insert(index);
    }
  }
}

bool Finish::Settle() {
  const pb::ReplicaReport* totals = cluster_.PrimaryReport(0);
  if (!unscored_.empty() || totals == nullptr ||
      totals->retired_tasks() < cluster_.workers.size()) {
    return false;
  }
  state_.Settle(finisher_->Settle(*totals));
  ListOrders(Stage::kScoring);
  return true;
}

size_t Finish::ScorersWanted() const { return Exporting(cluster_.draft) ? unscored_.size() : 0; }

void Finish::Review() {
  const pb::MasterState& draft = cluster_.draft;
  CheckDamage(false);
  if (cluster_.ending()) return;
  if (!Exporting(draft)) {
    const auto retired = [](const pb::TaskState& task) { return task.retired(); };
    if (!std::all_of(draft.tasks().begin(), draft.tasks().end(), retired)) return;
    if (UngrantedSplits(cluster_) > 0) {
      return state_.Fail("every task has finished, but some of the input was never granted");
    }
    state_.BeginExport();
  }
  if (AwaitsSettlement(draft) && !Settle()) return;
  if (unscored_.empty()) state_.NoteScored();
  if (!CollectParts() || !TotalsAgree()) return;
  CheckDamage(true);
  if (cluster_.ending()) return;
  if (unscored_.empty() && stage_ != Stage::kClosing) ListOrders(Stage::kClosing);
  if (unscored_.empty()) return state_.BeginPublishing(finisher_->Sums());
  const auto reruns = [this](uint32_t index) { return cluster_.plan.scoring[index].reruns; };
  if (std::ranges::any_of(unscored_, reruns)) RestartOneWorker();
}

// Does nothing while a worker that has not trained is running, or may be starting.
void Finish::RestartOneWorker() {
  std::optional<Slot> first;
  for (TaskIndex id = 0; id < cluster_.workers.size(); ++id) {
    const Slot slot = Slot::Worker(id);
    if (!cluster_.attempt(slot).has_machine() || cluster_.task(id).leaving()) continue;
    const pb::WorkerReport& report = cluster_.workers[id].report;
    if (!report.joined() || report.joined_retired()) return;
    if (!first) first = slot;
  }
  if (!first || !cluster_.StoreIsTrusted()) return;
  state_.EndAttempt(*first);
  state_.NumberNextAttempt(*first);
}

// Before the end, fails only when the rest of the input could not bring the share down enough.
void Finish::CheckDamage(bool final) {
  const pb::JobStatus& summary = cluster_.draft.summary();
  const auto skipped = static_cast<double>(summary.rows_skipped());
  const double seen = skipped + static_cast<double>(summary.rows_trained());
  const double expected = static_cast<double>(cluster_.plan.estimated_rows) *
                          std::max(cluster_.job.epochs(), 1U) * kEstimateMargin;
  const double limit = cluster_.job.max_damaged_share();
  const bool may_be_early = seen <= expected && expected >= kRowsWorthStopping;
  if ((!final && !may_be_early) || skipped <= limit * (final ? seen : expected)) return;
  const std::string examples = absl::StrJoin(summary.damaged(), "; ");
  // A line counts once, however many epochs have met it.
  const double passes =
      final ? std::max(cluster_.job.epochs(), 1U)
            : std::max(seen / static_cast<double>(cluster_.plan.estimated_rows), 1.0);
  state_.RefuseInput(absl::StrFormat(
      "%.0f of %.0f lines are damaged, more than the %g%% allowed by --max-damaged%s%s",
      skipped / passes, seen / passes, 100 * limit, examples.empty() ? "" : ": ", examples));
}

bool Finish::CollectParts() {
  bool complete = true;
  for (ShardId id = 0; id < cluster_.shards.size(); ++id) {
    const pb::ShardState& shard = cluster_.shard(id);
    const pb::ReplicaReport* replica = cluster_.PrimaryReport(id);
    if (!shard.has_part() && replica != nullptr) {
      if (replica->has_exported()) {
        state_.KeepPart(id, *replica);
      } else if (!replica->export_error().empty() && !MakeRoomForExport()) {
        state_.Fail(
            absl::StrCat("shard ", id, " could not be exported: ", replica->export_error()));
      }
    }
    complete &= shard.has_part();
  }
  return complete;
}

// Save points may have taken the room that the model needs, and must not cost the job its end. So
// they go when an export fails. Returns whether the export is still to be tried without them.
bool Finish::MakeRoomForExport() {
  for (const pb::SavePoint& kept : std::vector(cluster_.draft.summary().save_points().begin(),
                                               cluster_.draft.summary().save_points().end())) {
    if (kept.number() == cluster_.job.base().number()) continue;
    state_.DropSavePoint(kept.number());
    room_made_ = cluster_.clock.now();
  }
  return room_made_ && cluster_.clock.Since(*room_made_) < kPromise;
}

bool Finish::TotalsAgree() {
  const pb::JobStatus& summary = cluster_.draft.summary();
  for (ShardId id = 0; id < cluster_.shards.size(); ++id) {
    const pb::ShardState& shard = cluster_.shard(id);
    if (shard.final_rows() == summary.rows_trained() &&
        shard.final_skipped() == summary.rows_skipped()) {
      continue;
    }
    state_.Fail(absl::StrFormat(
        "the shards disagree: shard %d has %d rows and %d damaged lines, and others %d and %d", id,
        shard.final_rows(), shard.final_skipped(), summary.rows_trained(), summary.rows_skipped()));
    return false;
  }
  return true;
}

void Finish::Send() {
  if (!Exporting(cluster_.saved()) || cluster_.ending()) return;
  if (cluster_.saved().publishing()) return Publish();
  const bool awaits = AwaitsSettlement(cluster_.saved());
  if (!awaits || !finisher_->SettlementChangesParts()) OrderExports();
  // Every later order for scores carries the settlement, so it must be saved first.
  if (awaits && cluster_.draft.has_settlement()) return;
  OrderScoring();
}

void Finish::OrderExports() {
  for (ShardId id = 0; id < exports_.size(); ++id) {
    if (cluster_.shard(id).has_part() || !exports_[id].Due(cluster_, id)) continue;
    outbox_.OrderExport(cluster_.RouteToPrimary(id), id, !AnotherMachineMayExport(cluster_, id));
  }
}

void Finish::OrderScoring() {
  unassigned_ = unscored_;
  for (const WorkerView& worker : cluster_.workers) {
    if (worker.sent.scoring) unassigned_.erase(*worker.sent.scoring);
  }
  for (TaskIndex id = 0; id < cluster_.workers.size(); ++id) OrderScore(id);
}

void Finish::OrderScore(TaskIndex id) {
  const WorkerView& worker = cluster_.workers[id];
  if (unassigned_.empty() || worker.sent.scoring || !worker.report.joined() ||
      worker.connection == 0 || worker.greeted_on != worker.connection) {
    return;
  }
  if (cluster_.plan.scoring[*unassigned_.begin()].reruns && !worker.report.joined_retired()) return;
  const uint32_t split = unassigned_.extract(unassigned_.begin()).value();
  state_.NoteScoring(id, split);
  outbox_.OrderScoring(cluster_.RouteTo(Slot::Worker(id)), split);
}

void Finish::OnEvalResult(TaskIndex from, const pb::EvalResult& result) {
  if (!Exporting(cluster_.saved())) return;
  if (unscored_.erase(result.index()) > 0) {
    if (!finisher_->Add(result.sums())) return state_.Fail("a worker has sent malformed scores");
    state_.ForgiveCrashes(Slot::Worker(from));
  }
  unassigned_.erase(result.index());
  if (cluster_.workers[from].sent.scoring == result.index()) state_.NoteScoring(from, std::nullopt);
  OrderScore(from);
  if (unscored_.empty()) state_.RequestReview();
}

void Finish::WatchPublishing() {
  const Time progress = host_.LastStorageProgress();
  if (std::exchange(storage_progress_, progress) != progress || !results_) {
    state_.NotePublishingAdvanced();
  }
  if (cluster_.clock.Since(cluster_.observed.publishing_advanced) >= HangLimit(earlier_stalls_) &&
      cluster_.draft.publishing_stalls() == earlier_stalls_) {
    state_.CountPublishingStall();
  }
}

bool Finish::publishing_hung() const {
  return cluster_.draft.publishing() && cluster_.saved().publishing_stalls() > earlier_stalls_;
}

void Finish::Publish() {
  if (results_) return;
  const pb::MasterState& saved = cluster_.saved();
  NJ_CHECK(saved.publishing());  // Otherwise a later master could publish other parts.
  pb::JobResults& results = results_.emplace();
  for (const pb::ShardState& shard : saved.shards()) results.add_parts(shard.part());
  results.set_eval(saved.eval());
  results.set_settlement(saved.settlement());
  *results.mutable_status() = DescribeJob(saved);
  *results.mutable_status()->mutable_stage_times() = cluster_.observed.stage_times;
  results.mutable_status()->set_late_rows(cluster_.observed.MeanLateRows());
  host_.Publish(results, [this](const absl::Status& status) { state_.FinishPublishing(status); });
}

}  // namespace nightjar
