// The library that workers are written with. A whole worker:
//
//   Task task = Task::Join();
//   Feed feed(task);
//   Rows rows;
//   while (feed.BeginStep(4096)) {
//     feed.Read(rows, SIZE_MAX);
//     const KeySet keys = task.Route(0, KeysOf(rows));
//     task.Pull({keys}).Get(0, weights);
//     task.Push(keys, Gradients(rows, weights));
//     task.Commit(feed.EndStep());
//   }
//   task.Finish();
//
// One thread at a time may use a task and the objects made from it. Calls wait out failures of
// servers and of the master. They throw Superseded once this attempt has been replaced or the job
// has ended, and Error for a wrong argument, in which case they have changed nothing.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "nightjar/rows.h"
#include "nightjar/types.h"

namespace nightjar {

class Worker;
struct RoutedKeys;

struct MatrixInfo {
  std::string name;
  uint64_t rows = 0;     // Keys are below this. 0: any 64-bit key.
  uint32_t width = 0;    // Values in a row.
  bool integer = false;  // Holds exact 64-bit sums instead of floats.
};

struct JobInfo {
  // With --workers MIN..MAX, the most at once. Task ids are then never reused, and may exceed it.
  uint32_t workers = 0;
  uint32_t servers = 0;
  uint32_t staleness = 0;
  uint32_t step_rows = 0;
  uint64_t seed = 0;
  std::vector<MatrixInfo> matrices;
  std::vector<std::string> feature_columns;   // The names of Rows::columns.
  std::vector<std::string> numeric_columns;   // The names of Rows::numbers.
  std::map<std::string, std::string> params;  // From --param KEY=VALUE.
  std::string spec;                           // Every setting, as a serialized nightjar.pb.JobSpec.
};

// How floats travel. kBfloat16 halves their size and keeps 8 significant bits. kInt8 is only for
// pushes under rowwise-adagrad: a byte for each value, in steps of 1/127 of its row's largest.
// kCoarse is for rare ids under that rule: 4 bits for each value, and 1 in a push's small
// gradients.
enum class Precision { kFloat32, kBfloat16, kInt8, kCoarse };

// Keys of one matrix, sorted out by server once for any number of pulls and pushes. Values are
// always in the order in which the keys were given, row after row. Immutable and cheap to copy.
class KeySet {
 public:
  MatrixId matrix() const;
  size_t size() const;

 private:
  friend class Task;
  explicit KeySet(std::shared_ptr<const RoutedKeys> routed) : routed_(std::move(routed)) {}
  std::shared_ptr<const RoutedKeys> routed_;
};

struct PullOptions {
  // Reads each matrix at its present clock plus this: 1 fetches for the step after the open one.
  uint32_t ahead = 0;
  Precision precision = Precision::kFloat32;
  std::vector<Precision> precisions;  // Instead, if not empty: one for each set.
  // For the built-in trainers: reads AdaGrad's sums of squared gradients in place of the values.
  bool squares = false;
};

// Values on their way. A read at clock c reflects every task's updates up to clock
// c - staleness - 1, and perhaps later ones. Dropping the object abandons the read.
class Pulled {
 public:
  Pulled(Pulled&&) noexcept;
  Pulled& operator=(Pulled&&) noexcept;
  ~Pulled();

  bool ready() const;
  // Sends the read unless a commit has taken it along, and blocks until it is answered. Throws if
  // it is so far ahead that it would wait for a step that this task has yet to commit.
  void Wait();
  // Waits, then fills `values`, which holds size * width of them, for the pull's `index`th set.
  void Get(size_t index, std::span<float> values);
  void Get(size_t index, std::span<int64_t> values);
  // For the built-in trainers. `pulls` are of the same sets, oldest first, and have not been waited
  // for. Waits for the last, but takes a late server's reply to an earlier one if that meets the
  // bound for the last one's clocks. The pulls go on, and can be given again.
  static Pulled Latest(std::span<const Pulled> pulls);

 private:
  friend class Task;
  struct State;
  explicit Pulled(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

// What the servers said with the last answered read. Others parked while this task was not is the
// sign that it is the slow one, and should take fewer rows.
struct Pace {
  uint32_t others_parked = 0;           // The most reads waiting at the bound on any one server.
  std::chrono::microseconds parked{0};  // How long this task's read waited there.
  uint64_t job_rows = 0;                // In all tasks' saved steps.
  // Of the tasks that have not retired, less the steps that they took before this one joined.
  StepNumber mean_steps = 0;
  uint32_t workers = 0;  // How many the job has now.
  // For the built-in trainers: by how many rows the servers on this machine lag the others.
  uint64_t lagging_rows = 0;
  double held_share = 0;  // Of one epoch's splits: those that this task has still to read.
};

// A step that an earlier attempt left on only some servers. It must be committed again over the
// same input, ticking the same matrices. Each server keeps the first version that it saved.
struct Redo {
  StepSummary summary;
  std::vector<MatrixId> ticked;  // Ascending.
};

// Part of one file. A record belongs to the piece in which it starts. The range counts
// bytes of text, after any decompression, and `end` may lie beyond the end of that text.
struct FilePiece {
  std::string url;  // With the login that the command gave for it.
  uint64_t begin = 0;
  uint64_t end = 0;
};

struct Grant {
  enum class State { kGranted, kPending, kNoMore };
  State state = State::kPending;
  std::vector<FilePiece> pieces;
};

// Held-out sums. Two of them merge by adding, element by element.
struct Scores {
  std::vector<double> totals;
  std::vector<double> histogram;
  std::vector<double> columns = {};  // Only the built-in trainers have the rest.
  std::vector<std::pair<uint64_t, float>> covariances = {};
  std::string level_sums = {};
  std::vector<std::pair<Feature, uint32_t>> zeros = {};
  std::string of_outputs = {};
};

// Replaces `rows` with up to `max_rows` more of a held-out split. False, and no rows, at its end.
using RowSource = std::function<bool(Rows& rows, size_t max_rows)>;

// One attempt of one task. A background thread keeps it in touch while the caller computes.
class Task {
 public:
  // For a process that an agent started. Blocks until every server has said where to resume.
  // A job admits one version of the executable and its own libraries: see the manual's client.md.
  // Every wait calls `while_waiting` about ten times a second; it may throw to end the wait.
  static Task Join(std::function<void()> while_waiting = nullptr);
  explicit Task(std::shared_ptr<Worker> worker);
  Task(Task&&) noexcept;
  Task& operator=(Task&&) noexcept;
  ~Task();

  TaskId id() const;
  Attempt attempt() const;
  const JobInfo& job() const;

  // The open step's number, each matrix's clock in it, and where the step before it ended. After
  // Join they say where to resume.
  StepNumber step() const;
  Clock clock(MatrixId matrix) const;
  Position position() const;
  // What `step` must repeat, if anything. Such steps come first after Join.
  std::optional<Redo> redo(StepNumber step) const;
  // An earlier attempt finished this task: only Finish is left to do.
  bool retired() const;

  // Makes feeds that are created after it, and Finish, fill Rows::numbers. That slows parsing.
  void KeepNumbers();

  // A key may repeat; its pushes then all count. Towards a matrix's min-count, each push of the set
  // is one occurrence for each repeat. A caller that has merged the repeats gives their `counts`.
  // Any thread may call this at any time.
  KeySet Route(MatrixId matrix, std::span<const Key> keys,
               std::span<const uint32_t> counts = {}) const;
  // For the built-in trainers. `place` is the Feed's, for the rows that have these keys.
  KeySet Route(MatrixId matrix, std::span<const Key> keys, std::span<const uint32_t> counts,
               EpochPlace place) const;

  // Starts one read of all `sets`, without blocking. It travels with the next Commit, or alone if
  // it is waited for first. At most 16 may be unanswered.
  Pulled Pull(const std::vector<KeySet>& sets, PullOptions options = {});
  Pace pace() const;
  // For the built-in trainers. Waits at the staleness bound, and then until few enough rows are
  // between a pull and their commit. Updates pace().
  void AwaitTurn();

  // Copies `values`, which must be finite, into the open step, which then ticks that matrix.
  void Push(const KeySet& keys, std::span<const float> values,
            Precision precision = Precision::kFloat32);
  void Push(const KeySet& keys, std::span<const int64_t> values);
  // Makes the open step tick `matrix`. A step ticks a matrix once, however often it is asked to.
  void Tick(MatrixId matrix);
  // Optional. Gives the open step the sums of its labels, which must be finite, in place of those
  // that a Feed has counted.
  void CountLabels(const LabelSums& sums);
  // For the built-in trainers. Gives the open step the counts of its rows by day and hour.
  void CountCells(std::string_view counters);
  // For the built-in trainers. Gives the open step one of the rows that will set the level.
  void KeepSample(uint64_t id, std::string_view row);
  // For the built-in trainers, in a job with two lanes. The first makes the open step a fast one,
  // of the span that ends at `end`. The second says how many rows of its first span a new attempt
  // finds covered by fast steps.
  void MarkFastStep(Position end);
  uint64_t resumed_span_rows() const;
  // Sends the open step, to be applied exactly once, and returns its number. Blocks only while too
  // many steps are unsaved. Throws Error unless the cursor begins at position().
  StepNumber Commit(const StepSummary& summary);

  // Every server has acknowledged the steps below this, so they survive failures.
  StepNumber saved_steps() const;
  void WaitUntilSaved(StepNumber step);

  // For workers that parse their own input; the others use Feed. `split` counts as in Position.
  Grant PeekGrant(uint64_t split);
  // Waits for the grant, but returns kPending when other tasks may need this one's clock to move.
  // The caller then commits an empty step, and asks again.
  Grant AwaitGrant(uint64_t split);

  // Retires the task once its steps are saved, and returns when the master lets the process go.
  // Until then `score` is called for each held-out split that the master sends; it may Pull.
  // Only the built-in trainers have a `compare`, which scores with an earlier model. It takes a
  // pb::Split::Purpose, and gives serialized pb::EvalSums.
  void Finish(const std::function<Scores(const RowSource&)>& score = nullptr,
              const std::function<std::string(int)>& compare = nullptr);
  // For the built-in trainers, within Finish: what the exported model adds to the servers' bias.
  float bias_shift() const;
  const std::string& column_averages() const;  // Likewise: a serialized pb::ColumnAverages.
  // Fails the whole job, for an error that no new attempt would escape. Throws Error(message).
  [[noreturn]] void Fail(const std::string& message);

 private:
  friend class Feed;
  struct State;
  std::unique_ptr<State> state_;
};

// A task's share of the job's input, cut into steps. Each BeginStep ... EndStep stands for one
// Commit, in the same order, and may run ahead of the commits. Steps to redo come first, with
// exactly their records. While no split is at hand, or a new attempt is still finding its place in
// one, steps are empty: commit them as any other.
// Input that cannot be read fails the job. After Read has thrown, the feed refuses to go on.
class Feed {
 public:
  explicit Feed(Task& task);
  Feed(Feed&&) noexcept;
  Feed& operator=(Feed&&) noexcept;
  ~Feed();

  // Opens a step that ends after `max_rows` records or `max_time`. False once the input has ended.
  bool BeginStep(size_t max_rows, std::optional<std::chrono::nanoseconds> max_time = {});
  // Replaces `rows` with up to `max_rows` more of the step. False, and no rows, once it has ended.
  bool Read(Rows& rows, size_t max_rows);
  // A step that is redone has its old size, whatever the limits, and must be read to its end.
  bool redoing() const;
  // For the built-in trainers: of the last row read, if a matrix restarts in each epoch. A step of
  // such a job never has rows of two epochs.
  EpochPlace place() const;
  // Ends the step after the rows read so far. The caller adds the loss.
  StepSummary EndStep();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace nightjar
