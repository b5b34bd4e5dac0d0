#include "sim/cluster/audit.h"

#include <algorithm>

#include "base/numbers.h"

#include "core/master/sizing.h"
#include "core/master/state/cluster.h"
#include "core/table/arithmetic.h"
#include "core/table/matrix_spec.h"

namespace nightjar::sim {
namespace {

using Processes = google::protobuf::RepeatedPtrField<pb::ProcessStatus>;

void Raise(pb::ProcessStatus& highest, const pb::ProcessStatus& seen) {
  highest.set_id(seen.id());
  highest.set_attempt(std::max(highest.attempt(), seen.attempt()));
  highest.mutable_clocks()->Resize(std::max(highest.clocks_size(), seen.clocks_size()), 0);
  for (int i = 0; i < seen.clocks_size(); ++i) {
    highest.set_clocks(i, std::max(highest.clocks(i), seen.clocks(i)));
  }
}

void Raise(Processes& highest, const Processes& seen) {
  while (highest.size() < seen.size()) highest.Add();
  for (int i = 0; i < seen.size(); ++i) Raise(highest[i], seen[i]);
}

const pb::ProcessStatus& AtOrEmpty(const Processes& processes, int index) {
  return index < processes.size() ? processes[index] : pb::ProcessStatus::default_instance();
}

}  // namespace

Audit::Audit(World& world, const Scenario& scenario)
    : world_(world),
      scenario_(scenario),
      tasks_(scenario.most_tasks(), {.lines = std::vector<Line>(ShardMap(scenario.job).shards())}),
      digests_(ShardMap(scenario.job).shards()),
      owed_(ShardMap(scenario.job).shards(),
            std::vector<float>(scenario.job.matrices(kFloatMatrix).rows())),
      unsummed_steps_(owed_.size()) {
  for (TaskIndex task = 0; task < numbered_tasks_; ++task) {
    tasks_[task].wanted = true;
    tasks_[task].missed = 0;
  }
}

void Audit::Inherit(const Heritage& heritage) {
  has_base_ = true;
  history_holds_ = heritage.maker->history_holds_;
  if (IsElastic(scenario_.job)) Stored(heritage.state);
  for (TaskIndex id = 0; std::cmp_less(id.value(), heritage.state.tasks_size()); ++id) {
    const Task& before = heritage.maker->tasks_[id];
    Task& task = tasks_[id];
    task.finished = TaskIn(heritage.state, id).done();
    task.ran_blind = before.ran_blind;
    if (TaskIn(heritage.state, id).stage() == pb::JOINED) task.missed = before.missed;
    for (ShardId shard = 0; shard < task.lines.size(); ++shard) {
      task.lines[shard].acknowledged = heritage.steps[shard][id];
      task.lines[shard].applied.resize(heritage.steps[shard][id]);
    }
    for (uint32_t column = 0; column < scenario_.columns; ++column) {
      std::vector<AttemptNumber>& versions = task.inherited.emplace_back();
      while (versions.size() < heritage.steps[scenario_.ShardOfColumn(column)][id]) {
        versions.push_back(heritage.maker->VersionOf(id, versions.size(), column));
      }
    }
  }
}

void Audit::Stored(const pb::MasterState& state) {
  const auto count = static_cast<uint32_t>(state.tasks_size());
  NJ_CHECK(count <= tasks_.size());
  Require(std::exchange(numbered_tasks_, count) <= count || !history_holds_,
          "status never goes back", "only ", count, " tasks are left");
  const auto at_work = count - std::ranges::count_if(state.tasks(), &pb::TaskState::retired);
  Require(at_work <= scenario_.job.workers(), "rows in flight", at_work, " tasks are at work");
  probes.Hit(Probe::kSplitsReturned, !state.returned_splits().empty());
  for (TaskIndex id = 0; id < tasks_.size(); ++id) {
    const pb::TaskState& task = TaskIn(state, id);
    tasks_[id].wanted = id < count && !(task.stage() == pb::NUMBERED && task.done());
    tasks_[id].leaving = task.leaving();
  }
}

void Audit::Missed(TaskIndex id, StepNumber steps) {
  Task& task = tasks_[id];
  Require(task.missed.value_or(steps) == steps || !history_holds_, "exactly once", "task ", id,
          " has started at two different clocks");
  task.missed = steps;
  probes.Hit(Probe::kTaskJoinedLate, steps > 0);
  for (const auto& [matrix, clock] : task.needed) {
    Require(FirstClock(id, matrix) >= clock || !history_holds_, "staleness bound", "task ", id,
            " starts matrix ", matrix, " below clock ", clock, ", which a read has needed");
  }
}

bool Audit::MayBeReplaced(const pb::ProcessId& slot, AttemptNumber attempt,
                          const Place& place) const {
  if (moved_.contains({slot.role(), slot.id(), attempt}) || !history_holds_) return true;
  // A task that leaves is stopped once it has finished, and may be started again to score.
  if (slot.role() == pb::ProcessId::WORKER && tasks_[slot.id()].leaving && HasFinished(slot.id())) {
    return true;
  }
  // The final check needs a new attempt of a task that has finished.
  if (slot.role() == pb::ProcessId::WORKER && scenario_.final_check && HasFinished(slot.id())) {
    return true;
  }
  return faulted_->struck_.contains(place.name) ||
         faulted_->struck_machines_.contains(place.machine) ||
         (slot.role() == pb::ProcessId::SERVER &&
          struck_disks_.contains({place.machine, slot.id()}));
}

void Audit::Started(const pb::ProcessId& process, const Process& host) {
  auto& attempts = started_[{process.role(), process.id()}];
  const auto [entry, is_new] =
      attempts.try_emplace(process.attempt(), Place{host.name(), host.machine(), &host});
  Require(is_new || !history_holds_, "one process an attempt", host.name(), " started twice");
  if (is_new && entry != attempts.begin()) {
    const auto& [attempt, place] = *std::prev(entry);
    Require(MayBeReplaced(process, attempt, place), "healthy replaced", host.name(), " replaces ",
            place.name, ", which no fault has touched");
  }
  if (process.role() == pb::ProcessId::WORKER) RaiseAttempt(process.id(), process.attempt());
}

// Steps that are queued for the weights were committed before this attempt took over.
void Audit::RaiseAttempt(TaskIndex task, AttemptNumber attempt) {
  if (attempt <= tasks_[task].attempt) return;
  weights_threads_.RunAll();
  tasks_[task].attempt = attempt;
}

const Process* Audit::ProcessOf(const pb::ProcessId& process) const {
  const auto attempts = started_.find({process.role(), process.id()});
  if (attempts == started_.end() || !attempts->second.contains(process.attempt())) return nullptr;
  return attempts->second.at(process.attempt()).process;
}

// Moves are planned: off a machine with too few cores, or to make up for other machines' faults.
void Audit::Replaced(const pb::Replacement& entry) {
  const pb::ProcessId& process = entry.process();
  const bool is_crowded =
      scenario_.cores <= (IsElastic(scenario_.job) ? 2 : CoresOfWorker(scenario_.job));
  const bool has_reason = is_crowded || scenario_.trial == Trial::kPreemption ||
                          scenario_.two_jobs || scenario_.weather > Weather::kMasterFaults;
  if (entry.cause() == pb::Replacement::MOVED && has_reason) {
    moved_.emplace(process.role(), process.id(), process.attempt());
  }
}

bool Audit::IsFarAhead(TaskIndex task) const {
  for (TaskIndex other = 0; other < tasks_.size() && tasks_[task].ran_blind; ++other) {
    if (!HasFinished(other) &&
        MissedBy(task) + SavedSteps(task) >
            MissedBy(other) + SavedSteps(other) + scenario_.job.staleness() + 1) {
      return true;
    }
  }
  return false;
}

Audit::Floor Audit::FloorOf(TaskIndex task) const {
  const auto& clocks = AtOrEmpty(shown_->tasks(), static_cast<int>(task)).clocks();
  return {SavedSteps(task), clocks.empty() ? 0 : clocks[kFirstTally]};
}

void Audit::Joined(TaskIndex task, AttemptNumber attempt, StepNumber next_step,
                   const Floor& floor) {
  const StepNumber saved = std::max(floor.shown - std::min(floor.shown, MissedBy(task)),
                                    history_holds_ ? floor.acknowledged : 0);
  Require(next_step >= saved, "acknowledged survives", "task ", task, " attempt ", attempt,
          " resumes at step ", next_step, " after ", saved, " were acknowledged");
}

void Audit::PushedRounded(TaskIndex task, AttemptNumber attempt, StepNumber step, Key key,
                          float gradient) {
  tasks_[task].rounded[{attempt, step}] = {key, gradient};
}

void Audit::Committed(TaskIndex task, AttemptNumber attempt, bool blind) {
  tasks_[task].ran_blind |= blind;
  probes.Hit(Probe::kZombiePushed, attempt < tasks_[task].attempt);
  if (attempt == tasks_[task].attempt) tasks_[task].finished = false;
}

void Audit::Acknowledged(TaskIndex task, ShardId shard, StepNumber steps) {
  Line& line = tasks_[task].lines[shard];
  line.acknowledged = std::max(line.acknowledged, steps);
  weights_threads_.RunUntil([&] { return steps <= line.applied.size(); });
  Require(steps <= line.applied.size() || !history_holds_, "acknowledged survives", "shard ", shard,
          " acknowledged ", steps, " steps of task ", task, " and applied ", line.applied.size());
  // Entries are applied whole, and sums lie in the entry of their steps.
  Require(unsummed_steps_[shard] == 0 || !history_holds_, "exactly once", "shard ", shard,
          " applied dense windows that do not cover its steps");
  for (const float owed : owed_[shard]) {
    Require(owed == 0 || !history_holds_, "exactly once", "shard ", shard,
            " applied sums that differ from its steps' pushes by ", -owed);
  }
}

StepNumber Audit::SavedSteps(TaskIndex task) const {
  return std::ranges::min_element(tasks_[task].lines, {}, &Line::acknowledged)->acknowledged;
}

StepNumber Audit::MostAppliedSteps(TaskIndex task) const {
  size_t most = 0;
  for (const Line& line : tasks_[task].lines) most = std::max(most, line.applied.size());
  return most;
}

// The attempt whose push the column holds. Before a resize, the column may have been in another
// shard.
AttemptNumber Audit::VersionOf(TaskIndex id, StepNumber step, uint32_t column) const {
  const Task& task = tasks_[id];
  const bool is_inherited = !task.inherited.empty() && step < task.inherited[column].size();
  const std::vector<AttemptNumber>& versions =
      is_inherited ? task.inherited[column] : task.lines[scenario_.ShardOfColumn(column)].applied;
  return step < versions.size() ? versions[step] : AttemptNumber();
}

// The row must be the sum of the task's first pushes, each in the version that the shard keeps.
void Audit::CheckTally(TaskIndex task, MatrixId matrix, uint32_t column, const Tally& tally) {
  const ShardId shard = scenario_.ShardOfColumn(column);
  Tally expected;
  constexpr int64_t kMostTicks = 100'000;  // Or a garbled row would hang the check, not fail it.
  for (; expected.ticks < std::min(tally.ticks, kMostTicks); ++expected.ticks) {
    const TaskClock clock = FirstClock(task, matrix) + expected.ticks;
    const StepNumber step = clock * scenario_.periods[matrix] - MissedBy(task);
    expected.stamps += Stamp(task, matrix, expected.ticks);
    expected.attempts += VersionOf(task, step, column);
  }
  Require(tally.stamps == expected.stamps, "exactly once", "shard ", shard, " holds ", tally.ticks,
          " pushes of task ", task, " to matrix ", matrix, ", and not the first of each clock");
  Require(tally.attempts == expected.attempts || !history_holds_, "read is never lost", "shard ",
          shard, " shows another version of a step of task ", task);
}

void Audit::Read(MatrixId matrix, TaskClock clock, Key key, const Tally& tally) {
  if (!history_holds_) return;
  const TaskIndex writer = key / scenario_.columns;
  const ShardId shard = key % ShardMap(scenario_.job).shards();
  CheckTally(writer, matrix, key % scenario_.columns, tally);
  const TaskClock ticks = FirstClock(writer, matrix) + static_cast<TaskClock>(tally.ticks);
  if (ticks + scenario_.job.staleness() >= clock) return;
  Task& task = tasks_[writer];
  if (!task.missed) {
    task.needed[matrix] =
        std::max<TaskClock>(task.needed[matrix], clock - scenario_.job.staleness());
    return;
  }
  Require(task.finished && task.last_clocks.emplace(matrix, ticks).first->second == ticks,
          "staleness bound", "a read of matrix ", matrix, " at clock ", clock, " saw ", ticks,
          " ticks of task ", writer, " at shard ", shard);
}

void Audit::NoteRounded(ShardId shard, std::span<const Section> sections) {
  for (const Section& section : sections) {
    if (section.matrix != kFloatMatrix || section.count == 0) continue;
    const pb::MatrixSpec& floats = scenario_.job.matrices(kFloatMatrix);
    if (UsesAdam(floats))
      unsummed_steps_[shard] -= StepsInDenseWindow(scenario_.job) - section.clock;
    if (!HasAuditedSums(floats, section.encoding)) continue;
    std::vector<float> sums(section.count);
    DecodeFloats(section.encoding, section.values.data(), sums.size(), sums.data());
    for (uint32_t i = 0; i < section.count; ++i) {
      owed_[shard][AsSpan<uint32_t>(section.keys)[i]] -= sums[i];
    }
  }
}

static Tally FirstTally(const Section& push) {
  if (push.encoding == Encoding::kInt64) return AsSpan<Tally>(push.values)[0];
  std::array<int64_t, kTallyWidth> values;
  std::copy_n(AsSpan<int32_t>(push.values).begin(), values.size(), values.begin());
  return std::bit_cast<Tally>(values);
}

void Audit::Applied(ShardId shard, uint64_t index, uint64_t digest, std::span<const Section> step) {
  if (!history_holds_) return;
  std::vector<uint64_t>& digests = digests_[shard];
  if (has_base_ && digests.empty()) digests.resize(index);  // No replica applies those again.
  if (index < digests.size()) {
    return Require(digests[index] == digest, "copies agree", "two copies of shard ", shard,
                   " differ after ", index + 1, " steps");
  }
  digests.push_back(digest);
  NoteRounded(shard, step);
  if (!step.empty() && step.back().matrix < kFirstTally) return;  // Merged pushes, not a step.
  const auto section = std::ranges::find(step, kFirstTally, &Section::matrix);
  NJ_CHECK(section != step.end() && section->count == scenario_.columns / scenario_.job.servers());
  NoteStep(shard, AsSpan<uint32_t>(section->keys)[0] / section->count, FirstTally(*section));
}

void Audit::NoteStep(ShardId shard, TaskIndex id, const Tally& tally) {
  const auto attempt = static_cast<AttemptNumber>(tally.attempts);
  Task& task = tasks_[id];
  std::vector<AttemptNumber>& applied = task.lines[shard].applied;
  const StepNumber step = applied.size();
  Require(tally.ticks == 1 && tally.stamps == Stamp(id, kFirstTally, step), "exactly once",
          "shard ", shard, " applied another step of task ", id, " than its next, ", step);
  Require(attempt >= task.attempt, "superseded is refused", "shard ", shard, " applied step ", step,
          " of task ", id, " from attempt ", attempt, " after attempt ", task.attempt,
          " took over");
  applied.push_back(attempt);
  if (UsesAdam(scenario_.job.matrices(kFloatMatrix))) ++unsummed_steps_[shard];
  if (const auto push = task.rounded.find({attempt, step}); push != task.rounded.end()) {
    const auto [key, gradient] = push->second;
    const uint32_t shards = ShardMap(scenario_.job).shards();
    if (key % shards == shard) owed_[shard][key / shards] += gradient;
  }
}

void Audit::CheckRise(const char* role, const pb::ProcessStatus& now,
                      const pb::ProcessStatus& before) {
  bool rose = now.attempt() >= before.attempt();
  for (int i = 0; i < before.clocks_size(); ++i) {
    rose &= (i < now.clocks_size() ? now.clocks(i) : 0) >= before.clocks(i);
  }
  if (rose) return;
  Require(false, "status never goes back", role, " {", now.ShortDebugString(), "} follows {",
          before.ShortDebugString(), "}");
}

void Audit::Shown(const pb::JobStatus& status, const pb::JobStatus& before) {
  if (!history_holds_) return;
  CheckRise("master", status.master(), before.master());
  for (int i = 0; i < before.servers_size(); ++i) {
    CheckRise("server", AtOrEmpty(status.servers(), i), before.servers(i));
  }
  for (int i = 0; i < before.tasks_size(); ++i) {
    CheckRise("task", AtOrEmpty(status.tasks(), i), before.tasks(i));
  }
  const pb::ProcessStatus& master = status.master();
  Require(master_pids_.emplace(master.attempt(), master.pid()).first->second == master.pid(),
          "one process an attempt", "two masters are attempt ", master.attempt());
  for (const pb::ProcessStatus& task : status.tasks()) {
    RaiseAttempt(task.id(), task.attempt());
    if (!tasks_[task.id()].missed) continue;
    const TaskClock clock = task.clocks().empty() ? 0 : task.clocks(kFirstTally);
    for (const Line& line : tasks_[task.id()].lines) {
      const auto is_applied = [&] { return clock <= MissedBy(task.id()) + line.applied.size(); };
      weights_threads_.RunUntil(is_applied);
      Require(is_applied(), "status shows saved clocks", "task ", task.id(), " is shown at ", clock,
              " and a shard has ", line.applied.size());
    }
  }
  auto highest = std::make_shared<pb::JobStatus>(*shown_);
  Raise(*highest->mutable_master(), master);
  Raise(*highest->mutable_servers(), status.servers());
  Raise(*highest->mutable_tasks(), status.tasks());
  shown_ = std::move(highest);
}

std::string Audit::Export(ShardId shard, const Weights& weights) {
  probes.Hit(Probe::kPartExportedAgain, !exported_.insert(shard).second);
  const std::string name = absl::StrCat("part-", shard, "-", parts_.size());
  Part& part = parts_[name];
  const auto keep = [&](const RowBatch& rows) {
    for (size_t i = 0; i < rows.keys.size(); ++i) {
      const pb::MatrixSpec& spec = scenario_.job.matrices(static_cast<int>(rows.matrix));
      const Key key = ShardMap(scenario_.job).GlobalKey(spec, shard, rows.keys[i]);
      if (rows.matrix == kRecordMatrix && scenario_.job.has_spans()) {
        part.lanes[key] = AsSpan<LaneCounts>(rows.values)[i];
      } else if (rows.matrix == kRecordMatrix) {
        part.records[key] = AsSpan<int64_t>(rows.values)[i];
      } else if (rows.matrix == scenario_.embeddings()) {
        part.admitted.insert(key);
      } else if (rows.matrix >= kFirstTally) {
        part.tallies[{rows.matrix, key}] = AsSpan<Tally>(rows.values)[i];
      }
    }
    return absl::OkStatus();
  };
  NJ_CHECK(weights.Export(Plane::kValues, keep).ok());
  return name;
}

void Audit::Published(const pb::JobResults& publication) {
  probes.Hit(Probe::kPublishedAgain, std::exchange(published_, true));
  std::vector<const Part*> parts;
  for (const std::string& name : publication.parts()) {
    if (!name.starts_with(absl::StrCat("part-", parts.size(), "-")) || !parts_.contains(name))
      break;
    parts.push_back(&parts_[name]);
  }
  if (parts.size() != ShardMap(scenario_.job).shards()) {
    return Require(false, "model is exact", "shard ", parts.size(), " has no part");
  }
  CheckRecords(parts, publication.status());
  if (scenario_.has_embeddings()) CheckAdmitted(parts);
  for (TaskIndex task = 0; task < tasks_.size(); ++task) CheckTallies(task, parts);

  const std::string level_error = level.Violation(scenario_);
  Require(level_error.empty() || !history_holds_, "level is exact", level_error);
  if (const pb::JobStatus& status = publication.status(); scenario_.keeps_sample) {
    const pb::Counters& counters = status.counters();
    const double sum = counters.sums().empty() ? 0 : counters.sums(0);
    const bool exact = counters.weighed_rows() == status.rows_trained() &&
                       4 * sum == static_cast<double>(status.rows_trained());
    Require(exact || !history_holds_, "level is exact", "the counters miss or repeat a step");
  }

  double held_out = 0;
  for (const WorkPlan::Scoring& scoring : scenario_.plan.scoring) {
    if (scoring.reruns && publication.status().rows_trained() == 0) continue;  // It has no loss.
    held_out += static_cast<double>(Unpack<Records>(scoring.split).end);
  }
  const auto scored = Unpack<double>(publication.eval());
  Require(scored == held_out, "model is exact", scored, " of ", held_out, " rows were scored");
}

void Audit::CheckRecords(const std::vector<const Part*>& parts, const pb::JobStatus& status) {
  const pb::JobShape& job = scenario_.job;
  uint64_t rows = 0;
  for (Key record = 0; record < scenario_.records; ++record) {
    const int64_t expected = IsDamaged(record) ? 0 : job.epochs();
    rows += expected;
    if (job.has_spans()) {
      CheckLanes(parts, record, expected);
      continue;
    }
    const auto& held = parts[ShardMap(job).ShardOf(job.matrices(kRecordMatrix), record)]->records;
    const int64_t count = held.contains(record) ? held.at(record) : 0;
    Require(count == expected, "model is exact", "record ", record, " was trained ", count,
            " times, not ", expected);
  }
  const uint64_t skipped = scenario_.records * job.epochs() - rows;
  Require(status.rows_trained() == rows && status.rows_skipped() == skipped, "model is exact",
          "the report counts ", status.rows_trained(), "+", status.rows_skipped(), " rows, not ",
          rows, "+", skipped);
}

void Audit::CheckLanes(const std::vector<const Part*>& parts, Key record, int64_t expected) {
  for (uint32_t column = 0; column < scenario_.columns; ++column) {
    const ShardId shard = scenario_.ShardOfColumn(column);
    const auto& held = parts[shard]->lanes;
    const Key key = record * scenario_.columns + column;
    const LaneCounts counts = held.contains(key) ? held.at(key) : LaneCounts();
    Require(counts.fast == expected && counts.slow == expected, "model is exact", "at shard ",
            shard, ", record ", record, " reached the fast lane ", counts.fast,
            " times and the slow one ", counts.slow, " times, not ", expected);
    Require(counts.spans == 0, "model is exact", "at shard ", shard, ", record ", record,
            " reached the two lanes in different spans");
  }
}

void Audit::CheckAdmitted(const std::vector<const Part*>& parts) {
  const pb::JobShape& job = scenario_.job;
  const pb::MatrixSpec& matrix = job.matrices(static_cast<int>(scenario_.embeddings()));
  std::map<Key, uint32_t> counts;
  for (Key record = 0; record < scenario_.records; ++record) {
    counts[scenario_.IdOf(record)] += IsDamaged(record) ? 0 : job.epochs();
  }
  for (const auto& [id, count] : counts) {
    const bool admitted = parts[ShardMap(job).ShardOf(matrix, id)]->admitted.contains(id);
    Require(admitted == (count >= matrix.min_count()), "model is exact", "id ", id, " occurred ",
            count, " times, and has ", admitted ? "a row" : "no row");
    probes.Hit(Probe::kIdAdmitted, admitted);
  }
}

void Audit::CheckTallies(TaskIndex task, const std::vector<const Part*>& parts) {
  const auto tally_at = [&](uint32_t column, MatrixId matrix) {
    const auto& tallies = parts[scenario_.ShardOfColumn(column)]->tallies;
    const auto found = tallies.find({matrix, scenario_.TallyKey(task, column)});
    return found == tallies.end() ? Tally() : found->second;
  };
  const StepNumber steps = tally_at(0, kFirstTally).ticks;
  for (uint32_t column = 0; column < scenario_.columns; ++column) {
    const ShardId shard = scenario_.ShardOfColumn(column);
    for (MatrixId matrix = kFirstTally; matrix < scenario_.matrices(); ++matrix) {
      const Tally tally = tally_at(column, matrix);
      CheckTally(task, matrix, column, tally);
      Require(FirstClock(task, matrix) + static_cast<TaskClock>(tally.ticks) ==
                  scenario_.ClockAt(matrix, MissedBy(task) + steps),
              "model is exact", "shards 0 and ", shard, " end task ", task, " at different steps");
    }
    Require(steps == tasks_[task].lines[shard].applied.size() || !history_holds_,
            "acknowledged survives", "shard ", shard, " exported only ", steps, " steps of task ",
            task);
  }
  for (const auto& [matrix, clock] : tasks_[task].last_clocks) {
    Require(clock == scenario_.ClockAt(matrix, MissedBy(task) + steps) || !history_holds_,
            "staleness bound", "a read passed task ", task, " at clock ", clock,
            ", which was not its last");
  }
}

}  // namespace nightjar::sim
