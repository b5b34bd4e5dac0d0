#include "core/session/resume.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "core/protocol/span.h"

namespace nightjar {
namespace {

std::optional<RedoStep> FindStep(const pb::Welcome& welcome, StepNumber number) {
  const auto saved = std::ranges::find(welcome.recent(), number, &pb::SavedStep::number);
  if (saved == welcome.recent().end()) return std::nullopt;
  const auto summary = ByteReader(saved->summary()).Take<StepSummary>();
  if (!summary) return std::nullopt;
  return RedoStep{*summary, {saved->ticked().begin(), saved->ticked().end()}};
}

}  // namespace

absl::StatusOr<ResumePoint> FindResumePoint(const pb::JobShape& job,
                                            std::span<const pb::Welcome> welcomes) {
  const pb::Welcome& least = *std::ranges::min_element(welcomes, {}, &pb::Welcome::steps);
  const pb::Welcome& most = *std::ranges::max_element(welcomes, {}, &pb::Welcome::steps);
  const absl::Status lost = absl::DataLossError(
      absl::StrCat("shard ", least.shard(), " has lost updates: it holds ", least.steps(),
                   " steps of a task, and shard ", most.shard(), " holds ", most.steps()));

  ResumePoint point;
  point.step = least.steps();
  point.clocks.assign(least.clocks().begin(), least.clocks().end());
  point.clocks.resize(job.matrices_size());
  point.retired = std::ranges::any_of(welcomes, &pb::Welcome::retired);
  if (point.step > 0) {
    const auto before = FindStep(least, point.step - 1);
    if (!before) return lost;
    point.position = before->summary.cursor.end;
  }
  for (StepNumber number = least.steps(); number < most.steps(); ++number) {
    // A ledger forgets a step, and a task retires, only once every shard has acknowledged it.
    auto step = FindStep(most, number);
    if (!step || point.retired) return lost;
    if (MovesCursor(step->summary)) point.spans.push_back(step->summary.cursor);
    point.redo.push_back(*std::move(step));
  }
  if (const auto span = ByteReader(least.open_span()).Take<OpenSpan>())
    point.span_rows = span->rows;
  if (const auto span = ByteReader(most.open_span()).Take<OpenSpan>()) {
    point.spans.push_back(
        {point.spans.empty() ? point.position : point.spans.back().end, span->end});
  }
  return point;
}

}  // namespace nightjar
