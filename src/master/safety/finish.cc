#include "master/safety/finish.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "protocol/eval_sums.h"

namespace nightjar {
namespace {

constexpr double kEstimateMargin = 2;  // The plan's count of rows may be this far too low.

bool Exporting(const pb::MasterState& state) {
  return state.summary().state() == pb::JobStatus::EXPORTING;
}

}  // namespace

Finish::Finish(MasterState& state, Outbox& outbox, MasterHost& host)
    : state_(state), outbox_(outbox), host_(host), exports_(cluster_.shards.size()) {
  for (int index = 0; index < cluster_.plan.eval_size(); ++index) {
    unscored_.insert(static_cast<uint32_t>(index));
  }
}

size_t Finish::ScorersWanted() const { return Exporting(cluster_.draft) ? unscored_.size() : 0; }

void Finish::Review() {
  const pb::MasterState& draft = cluster_.draft;
  CheckDamage(false);
  if (cluster_.ending()) return;
  if (!Exporting(draft)) {
    const auto retired = [](const pb::TaskState& task) { return task.retired(); };
    if (!std::all_of(draft.tasks().begin(), draft.tasks().end(), retired)) return;
    const auto splits = static_cast<uint64_t>(cluster_.plan.train_size());
    if (draft.next_split() < splits * cluster_.job.epochs()) {
      return state_.Fail("every task has finished, but some of the input was never granted");
    }
    state_.BeginExport();
  }
  if (unscored_.empty()) state_.NoteScored();
  if (!CollectParts() || !TotalsAgree()) return;
  CheckDamage(true);
  if (cluster_.ending() || !unscored_.empty()) return;
  state_.BeginPublishing(sums_);
}

// Before the end, fails only when the rest of the input could not bring the share down enough.
void Finish::CheckDamage(bool final) {
  const pb::JobStatus& summary = cluster_.draft.summary();
  const auto skipped = static_cast<double>(summary.rows_skipped());
  const double seen = skipped + static_cast<double>(summary.rows_trained());
  const double expected = static_cast<double>(cluster_.plan.estimated_rows()) *
                          std::max(cluster_.job.epochs(), 1U) * kEstimateMargin;
  const double limit = cluster_.job.input().max_damaged_share();
  if ((!final && expected < seen) || skipped <= limit * (final ? seen : expected)) return;
  const std::string examples = absl::StrJoin(summary.damaged(), "; ");
  state_.Fail(absl::StrFormat("%d of %.0f lines are damaged, more than the %g%% allowed%s%s",
                              summary.rows_skipped(), seen, 100 * limit,
                              examples.empty() ? "" : ": ", examples));
}

bool Finish::CollectParts() {
  bool complete = true;
  for (ShardId id = 0; id < cluster_.shards.size(); ++id) {
    const pb::ShardState& shard = cluster_.shard(id);
    const pb::CopyReport* copy = cluster_.PrimaryReport(id);
    if (!shard.has_part() && copy != nullptr) {
      if (copy->has_exported()) {
        state_.KeepPart(id, *copy);
      } else if (!copy->export_error().empty()) {
        state_.Fail(absl::StrCat("shard ", id, " could not be exported: ", copy->export_error()));
      }
    }
    complete &= shard.has_part();
  }
  return complete;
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
  OrderExports();
  OrderScoring();
}

void Finish::OrderExports() {
  for (ShardId id = 0; id < exports_.size(); ++id) {
    if (cluster_.shard(id).has_part() || !exports_[id].Due(cluster_, id)) continue;
    outbox_.OrderExport(cluster_.PrimaryConnection(id), id);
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
  const uint32_t split = unassigned_.extract(unassigned_.begin()).value();
  state_.NoteScoring(id, split);
  outbox_.OrderScoring(worker.connection, split);
}

void Finish::OnEvalResult(TaskIndex from, const pb::EvalResult& result) {
  if (!Exporting(cluster_.saved())) return;
  if (unscored_.erase(result.index()) > 0) {
    MergeSums(result.sums(), sums_);
    state_.ForgiveCrashes(Slot::Worker(from));
  }
  unassigned_.erase(result.index());
  if (cluster_.workers[from].sent.scoring == result.index()) state_.NoteScoring(from, std::nullopt);
  OrderScore(from);
  if (unscored_.empty()) state_.RequestReview();
}

void Finish::Publish() {
  if (publication_) return;
  const pb::MasterState& saved = cluster_.saved();
  pb::Publication& publication = publication_.emplace();
  for (const pb::ShardState& shard : saved.shards()) *publication.add_parts() = shard.part();
  *publication.mutable_eval() = saved.eval();
  *publication.mutable_status() = DescribeJob(saved);
  host_.Publish(publication,
                [this](const absl::Status& status) { state_.FinishPublishing(status); });
}

}  // namespace nightjar
