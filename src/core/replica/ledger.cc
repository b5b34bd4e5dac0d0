#include "core/replica/ledger.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <cmath>

#include "core/protocol/worker_range.h"
#include "core/replica/late_loss.h"

namespace nightjar {
namespace {

std::vector<uint32_t> Ticked(std::span<const Section> sections) {
  std::vector<uint32_t> ticked;
  ticked.reserve(sections.size());
  for (const Section& section : sections) {
    if (ticked.empty() || ticked.back() != section.matrix) ticked.push_back(section.matrix);
  }
  return ticked;
}

}  // namespace

absl::Status ParseStep(const pb::JobShape& job, ByteView bytes, Step& step, SectionKind kind) {
  ByteReader reader(bytes);
  const auto header = reader.Take<StepHeader>();
  if (!header || !MayHaveTask(job, header->task)) {
    return absl::InvalidArgumentError("a step names no task of this job");
  }
  step.header = *header;
  return ParseSections(job, kind, reader.rest(), step.sections, &step.trailer);
}

Ledger::Ledger(const pb::JobShape& job)
    : lines_(LeastWorkers(job), Line{.clocks = std::vector<TaskClock>(job.matrices_size())}),
      lowest_(job.matrices_size()) {
  Recount();
}

absl::StatusOr<Ledger> Ledger::Load(const pb::JobShape& job, const pb::SnapshotHead& head) {
  const absl::Status misfit = absl::DataLossError("its ledger does not fit the job");
  Ledger ledger(job);
  const auto tasks = static_cast<size_t>(head.tasks_size());
  if (!MayHaveTasks(job, tasks)) return misfit;
  ledger.lines_.resize(tasks);
  for (TaskIndex task = 0; task < ledger.tasks(); ++task) {
    const pb::LedgerLine& saved = head.tasks(static_cast<int>(task));
    const pb::Welcome& progress = saved.progress();
    if (progress.clocks_size() != job.matrices_size()) return misfit;
    Line& line = ledger.lines_[task];
    line = {saved.attempt(),
            progress.retired(),
            progress.steps(),
            {progress.clocks().begin(), progress.clocks().end()}};
    for (const pb::SavedStep& step : progress.recent()) {
      const auto summary = ByteReader(step.summary()).Take<StepSummary>();
      if (!summary) return misfit;
      line.recent.push_back({*summary, {step.ticked().begin(), step.ticked().end()}});
    }
    line.span = ByteReader(progress.open_span()).Take<OpenSpan>().value_or(OpenSpan());
    if (line.recent.size() > line.steps) return misfit;
    line.stage = saved.stage();
    line.missed_steps = saved.missed_steps();
  }
  ledger.Recount();
  ledger.totals_ = {head.rows(), head.skipped(), head.loss(), head.counters()};
  // Release 0.3.0 kept no first loss. A later step's would make a falling loss look diverged.
  if (head.counters().first_loss() == 0 && head.rows() > 0) {
    ledger.totals_.counters.set_first_loss(head.loss() / static_cast<double>(head.rows()));
  }
  ledger.totals_.keyed_counters.Add(head.keyed_counters());
  ledger.totals_.kept = head.kept();
  ledger.inherited_steps_ = head.inherited_steps();
  return ledger;
}

void Ledger::Save(pb::SnapshotHead& head) const {
  for (TaskIndex task = 0; task < tasks(); ++task) {
    pb::LedgerLine& saved = *head.add_tasks();
    saved.set_attempt(attempt(task));
    saved.set_stage(lines_[task].stage);
    saved.set_missed_steps(lines_[task].missed_steps);
    *saved.mutable_progress() = Describe(task);
  }
  head.set_rows(totals_.rows);
  head.set_skipped(totals_.skipped);
  head.set_loss(totals_.loss);
  *head.mutable_counters() = totals_.counters;
  head.set_keyed_counters(totals_.keyed_counters.Serialize());
  head.set_kept(totals_.kept);
  head.set_inherited_steps(inherited_steps_);
}

std::optional<Ledger::Objection> Ledger::JudgeAttempt(TaskIndex task, AttemptNumber attempt) const {
  if (task >= tasks() || lines_[task].stage != pb::JOINED) {
    return Objection{pb::Refusal::GAP, absl::StrCat("task ", task, " has not joined")};
  }
  const AttemptNumber fenced = lines_[task].attempt;
  if (attempt == fenced) return std::nullopt;
  return Objection{attempt < fenced ? pb::Refusal::SUPERSEDED : pb::Refusal::GAP,
                   absl::StrCat("task ", task, " belongs to attempt ", fenced, ", not ", attempt)};
}

std::optional<Ledger::Objection> Ledger::Judge(const StepHeader& header,
                                               std::span<const Section> sections) const {
  if (auto objection = JudgeLogged(header, sections)) return objection;
  const Cursor& cursor = header.summary.cursor;
  const Position last = lines_[header.task].position();
  const OpenSpan& span = lines_[header.task].span;
  if (!Holds(header) && span.rows > 0 && MovesCursor(header.summary) && cursor.end != span.end) {
    return Objection{pb::Refusal::INVALID, "its cursor does not end with its span"};
  }
  const bool goes_on = cursor.begin == last || BeginsNextSplit(last, cursor.begin);
  if (Holds(header) || (goes_on && cursor.begin <= cursor.end)) return std::nullopt;
  return Objection{pb::Refusal::INVALID, "its cursor does not go on from where the last one ended"};
}

// A checkpoint holds the ledger as one record, which must fit a frame, or no replica could read it.
std::optional<Ledger::Objection> Ledger::JudgeSize(const Step& step) const {
  constexpr size_t kMostBytesOfLines = size_t{16} << 20;
  constexpr size_t kRoom = kMaxFrameBytes - kMostBytesOfLines;
  const size_t kept = totals_.kept.size() + step.trailer.kept.value_or("").size();
  const size_t counters = totals_.keyed_counters.bytes() + step.trailer.keyed_counters.size();
  if (Holds(step.header) || counters + std::min(kept, kMaxKeptBytes) <= kRoom) return std::nullopt;
  return Objection{pb::Refusal::INVALID,
                   absl::StrCat("the job's counts for each file and date have outgrown ",
                                kRoom >> 20, " MiB. Train fewer files or dates in one job")};
}

std::optional<Ledger::Objection> Ledger::JudgeLogged(const StepHeader& header,
                                                     std::span<const Section> sections) const {
  if (auto objection = JudgeAttempt(header.task, header.attempt)) return objection;
  const Line& line = lines_[header.task];
  if (Holds(header)) {
    if (header.number < line.first_recent()) return std::nullopt;
    const RecentStep& saved = line.recent[header.number - line.first_recent()];
    if (saved.summary.cursor == header.summary.cursor && saved.ticked == Ticked(sections)) {
      return std::nullopt;
    }
    return Objection{pb::Refusal::DIFFERENT_STEP, "the step is saved with other rows or ticks"};
  }
  if (header.number > line.steps) {
    return Objection{pb::Refusal::GAP, absl::StrCat("the next step is ", line.steps)};
  }
  if (line.retired) return Objection{pb::Refusal::INVALID, "the task has retired"};
  if (header.saved_steps > header.number || header.number - header.saved_steps > kMaxUnsavedSteps) {
    return Objection{pb::Refusal::INVALID, "too many steps are unsaved"};
  }
  if (!std::isfinite(header.summary.loss)) {
    return Objection{pb::Refusal::INVALID, "the loss is not finite"};
  }
  for (const Section& section : sections) {
    if (section.clock != line.clocks[section.matrix]) {
      return Objection{pb::Refusal::INVALID,
                       absl::StrCat("matrix ", section.matrix, " is at clock ",
                                    line.clocks[section.matrix], ", not ", section.clock)};
    }
  }
  return std::nullopt;
}

// A primary skips Judge when it applies its own entries, so the rule is asserted here as well.
void Ledger::CheckIsNext(const Step& step) const {
  NJ_CHECK(step.header.task < tasks());
  const Line& line = lines_[step.header.task];
  NJ_CHECK(line.stage == pb::JOINED && !line.retired);
  NJ_CHECK(step.header.attempt == line.attempt);
  NJ_CHECK(step.header.number == line.steps);
  NJ_CHECK(step.header.saved_steps <= line.steps);
  for (const Section& section : step.sections) {
    NJ_CHECK(section.clock == line.clocks[section.matrix]);
  }
}

void Ledger::Record(const Step& step) {
  CheckIsNext(step);
  Line& line = lines_[step.header.task];
  const StepSummary& summary = step.header.summary;
  line.recent.push_back({summary, Ticked(step.sections)});
  if (step.trailer.span_end) line.span = {*step.trailer.span_end, line.span.rows + summary.rows};
  if (MovesCursor(summary)) line.span = {};
  ++line.steps;
  ++active_steps_;
  for (const MatrixId matrix : line.recent.back().ticked) LeaveClock(matrix, line.clocks[matrix]++);
  // The step before the first unsaved one stays: its cursor is where a new attempt resumes.
  while (line.first_recent() + 1 < step.header.saved_steps) line.recent.pop_front();
  totals_.rows += summary.rows;
  totals_.skipped += summary.skipped;
  totals_.loss += summary.loss;
  if (totals_.counters.first_loss() == 0 && summary.rows > 0) {
    totals_.counters.set_first_loss(summary.loss / summary.rows);
  }
  NoteLateLoss(step, totals_.counters);
  AddCounters(step.trailer.counters, totals_.counters);
  totals_.keyed_counters.Add(step.trailer.keyed_counters);
  const ByteView kept = step.trailer.kept.value_or("");
  if (totals_.kept.size() + kept.size() <= kMaxKeptBytes) totals_.kept += kept;
}

void Ledger::Record(const TaskFence& fence) {
  NJ_CHECK(fence.task < tasks());
  Line& line = lines_[fence.task];
  line.attempt = std::max(line.attempt, fence.attempt);
  if (fence.retired == 0 || line.retired) return;
  line.retired = true;
  if (line.stage == pb::NUMBERED) return Recount();
  ++retired_tasks_;
  --active_tasks_;
  active_steps_ -= line.steps + line.missed_steps;
  for (MatrixId matrix = 0; matrix < lowest_.size(); ++matrix) {
    LeaveClock(matrix, line.clocks[matrix]);
  }
}

void Ledger::Record(const TaskJoin& join) {
  if (join.task >= tasks()) {
    // Once every task has retired, the weights are final. Only a master whose store was restored
    // from a backup would add another.
    lines_.resize(join.task + 1, Line{.retired = retired_tasks_ == tasks(),
                                      .clocks = std::vector<TaskClock>(lowest_.size()),
                                      .stage = pb::NUMBERED});
  }
  Line& line = lines_[join.task];
  if (IsBefore(line.stage, join.stage)) {
    line.stage = join.stage;
    for (MatrixId matrix = 0; matrix < lowest_.size() && !line.retired; ++matrix) {
      TaskClock& clock = line.clocks[matrix];
      clock = std::max(clock, lowest_clock(matrix));
      if (matrix < join.clocks.size()) clock = std::max<TaskClock>(clock, join.clocks[matrix]);
      // Most workers tick some matrix in every step.
      line.missed_steps = std::max<uint64_t>(line.missed_steps, clock);
    }
  }
  Recount();
}

void Ledger::Recount() {
  retired_tasks_ = active_tasks_ = 0;
  active_steps_ = 0;
  for (const Line& line : lines_) {
    retired_tasks_ += line.retired ? 1 : 0;
    if (!line.active()) continue;
    ++active_tasks_;
    active_steps_ += line.steps + line.missed_steps;
  }
  for (MatrixId matrix = 0; matrix < lowest_.size(); ++matrix) FindLowest(matrix);
}

void Ledger::LeaveClock(MatrixId matrix, TaskClock clock) {
  Lowest& lowest = lowest_[matrix];
  NJ_CHECK(clock >= lowest.clock && lowest.tasks > 0);
  if (clock == lowest.clock && --lowest.tasks == 0) FindLowest(matrix);
}

void Ledger::FindLowest(MatrixId matrix) {
  if (active_tasks_ == 0 && retired_tasks_ < tasks()) {
    // A task is still to join, and will start where the furthest one ended.
    const auto clock = [matrix](const Line& line) { return line.clocks[matrix]; };
    lowest_[matrix] = {clock(*std::ranges::max_element(lines_, {}, clock)), 0};
    return;
  }
  Lowest lowest{kNoTaskLeft, 0};
  for (const Line& line : lines_) {
    if (!line.active()) continue;
    if (line.clocks[matrix] < lowest.clock) lowest = {line.clocks[matrix], 0};
    if (line.clocks[matrix] == lowest.clock) ++lowest.tasks;
  }
  // Reads have been answered on the strength of the old lowest clock.
  NJ_CHECK(lowest.clock >= lowest_[matrix].clock);
  lowest_[matrix] = lowest;
}

StepNumber Ledger::CountSteps() const {
  StepNumber steps = 0;
  for (const Line& line : lines_) steps += line.steps;
  return steps;
}

pb::Welcome Ledger::Describe(TaskIndex task) const {
  const Line& line = lines_[task];
  pb::Welcome welcome;
  welcome.set_steps(line.steps);
  welcome.mutable_clocks()->Add(line.clocks.begin(), line.clocks.end());
  welcome.set_retired(line.retired);
  if (line.span.rows > 0) welcome.set_open_span(&line.span, sizeof line.span);
  StepNumber number = line.first_recent();
  for (const RecentStep& recent : line.recent) {
    pb::SavedStep& step = *welcome.add_recent();
    step.set_number(number++);
    step.set_summary(&recent.summary, sizeof recent.summary);
    step.mutable_ticked()->Add(recent.ticked.begin(), recent.ticked.end());
  }
  return welcome;
}

pb::TaskMark Ledger::Mark(TaskIndex task) const {
  pb::TaskMark mark;
  mark.set_task(task);
  mark.set_attempt(lines_[task].attempt);
  mark.set_steps(lines_[task].steps);
  mark.set_oldest_step(lines_[task].first_recent());
  mark.set_retired(lines_[task].retired);
  mark.set_stage(lines_[task].stage);
  // Fast steps train rows of their span's splits before the cursor gets there.
  mark.set_splits(SplitsBegun(std::max(lines_[task].position(), lines_[task].span.end)));
  return mark;
}

StepNumber Ledger::MostStepsFor(TaskIndex task) const {
  StepNumber most = lines_[task].missed_steps;
  for (TaskIndex other = 0; other < tasks(); ++other) {
    if (IsActive(other)) most = std::max(most, steps(other) + lines_[other].missed_steps);
  }
  return most - lines_[task].missed_steps;
}

}  // namespace nightjar
