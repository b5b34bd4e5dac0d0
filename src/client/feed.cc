#include <absl/strings/str_cat.h>

#include <future>

#include "client/input.h"
#include "client/task_state.h"

namespace nightjar {
namespace {

constexpr uint64_t kRecordsAtOnce = 4096;
constexpr Duration kBriefSeek = 100ms;

absl::StatusOr<SplitReader> OpenAt(const pb::InputSpec& spec, const pb::Split& split,
                                   uint64_t record) {
  SplitReader reader(spec, split);
  NJ_ASSIGN_OR_RETURN(const uint64_t skipped, reader.Skip(record));
  if (skipped == record) return reader;
  return absl::DataLossError(absl::StrCat("a split has ", skipped, " records, but ", record,
                                          " were read from it before: the input has changed"));
}

}  // namespace

class Feed::Impl {
 public:
  explicit Impl(const Task& task)
      : worker_(task.state_->worker), step_(task.step()), position_(task.position()) {}

  bool BeginStep(size_t max_rows, std::optional<std::chrono::nanoseconds> max_time) {
    if (open_) throw Error("the step before has not been ended");
    if (max_rows == 0) throw Error("a step needs room for at least one row");
    redo_ = worker_->Use([this](Session& session) {
      const RedoStep* redo = session.Redo(step_);
      return redo == nullptr ? std::nullopt : std::optional(redo->summary);
    });
    if (!redo_ && !reader_) {
      pb::Split split;
      if (worker_->AwaitGrant(position_.split, split) == Grant::State::kNoMore) return false;
      seeking_ = position_.record > 0 && StillSeeking();
    }
    open_ = StepSummary{.cursor = {position_, position_}};
    max_records_ = std::min<size_t>(max_rows, UINT32_MAX);
    deadline_ =
        max_time ? std::optional(std::chrono::steady_clock::now() + *max_time) : std::nullopt;
    return true;
  }

  bool Read(Rows& rows, size_t max_rows) {
    StepSummary& step = OpenStep();
    if (max_rows == 0) throw Error("a read needs room for at least one row");
    rows.clear();
    if (seeking_) return false;
    if (!redo_ && step.rows > 0 && deadline_ && std::chrono::steady_clock::now() >= *deadline_) {
      return false;
    }
    broken_ = true;  // Unless this call returns, its rows never reach the caller.
    while (rows.size() < max_rows) {
      const uint64_t left = RecordsLeft(step.rows + step.skipped + rows.size() + rows.skipped);
      if (left == 0 || !(reader_ || OpenSplit())) break;
      ReadRecords(std::min({left, max_rows - rows.size(), kRecordsAtOnce}), rows);
    }
    broken_ = false;
    step.rows += rows.size();
    step.skipped += rows.skipped;
    return rows.size() > 0;
  }

  bool redoing() const { return open_ && redo_; }

  StepSummary EndStep() {
    StepSummary step = OpenStep();
    if (redo_ && position_ != redo_->cursor.end) {
      if (step.rows != redo_->rows) {
        throw Error("a step that is redone must be read to its end");
      }
      // The caller has every row: only damaged records and the ends of splits are left.
      Rows none;
      if (Read(none, 1)) worker_->Fail("a step has more rows than before: the input has changed");
      step = *open_;
    }
    step.cursor.end = position_;
    open_.reset();
    seeking_ = false;
    ++step_;
    return step;
  }

 private:
  StepSummary& OpenStep() {
    if (broken_) throw Error("an earlier read of this feed failed, so the process must exit");
    if (!open_) throw Error("no step has been begun");
    return *open_;
  }

  // Finding its place in an archive takes a new attempt seconds. Empty steps free the others.
  bool StillSeeking() {
    if (!next_reader_.valid()) {
      pb::Split split;
      if (worker_->PeekGrant(position_.split, split) != Grant::State::kGranted) return true;
      OpenAhead(split, position_.record);
      next_reader_.wait_for(kBriefSeek);
    }
    const auto found = [this] { return next_reader_.wait_for(0s) == std::future_status::ready; };
    worker_->Idle([&](const Session&) { return found(); });
    if (found()) return false;
    worker_->Use([this](Session& session) { session.NoteSeekingStep(step_); });
    return true;
  }

  void OpenAhead(const pb::Split& split, uint64_t record) {
    next_reader_ =
        std::async(std::launch::async, OpenAt, std::cref(worker_->job().input()), split, record);
  }

  // The most that may be read from the present split, when the step has `taken` so many.
  uint64_t RecordsLeft(uint64_t taken) const {
    if (!redo_) return max_records_ - taken;
    return position_.split < redo_->cursor.end.split ? UINT64_MAX
                                                     : redo_->cursor.end.record - position_.record;
  }

  void ReadRecords(uint64_t wanted, Rows& rows) {
    const uint64_t read = CheckInput(*worker_, reader_->Read(wanted, rows));
    position_.record += read;
    for (const DamagedRecord& damaged : reader_->damaged()) NoteDamaged(damaged.message);
    if (read == wanted) return;
    if (redo_ && position_.split == redo_->cursor.end.split) {
      worker_->Fail("a split is shorter than when it was first read: the input has changed");
    }
    reader_.reset();
    position_ = {position_.split + 1, 0};
  }

  void NoteDamaged(const std::string& message) {
    if (!worker_->Use([&](Session& session) { return session.NoteDamaged(message); })) return;
    worker_->Flush();
  }

  // False if the present split is not at hand. A step that is redone cannot do without it.
  bool OpenSplit() {
    const uint64_t sequence = position_.split;
    worker_->Use([sequence](Session& session) { session.SetReadingSplit(sequence); });
    worker_->Flush();
    if (redo_) {
      worker_->Await([sequence](const Session& session) { return session.Decided(sequence); });
    }
    const pb::InputSpec& spec = worker_->job().input();
    pb::Split split;
    if (worker_->PeekGrant(sequence, split) != Grant::State::kGranted) {
      if (redo_) worker_->Fail("a saved step covers a split that the master never granted");
      return false;
    }
    reader_ = CheckInput(*worker_, next_reader_.valid() ? next_reader_.get()
                                                        : OpenAt(spec, split, position_.record));
    if (worker_->PeekGrant(sequence + 1, split) == Grant::State::kGranted) OpenAhead(split, 0);
    return true;
  }

  const std::shared_ptr<Worker> worker_;
  StepNumber step_;
  Position position_;
  std::optional<SplitReader> reader_;  // At position_.
  std::future<absl::StatusOr<SplitReader>> next_reader_;

  std::optional<StepSummary> open_;
  std::optional<StepSummary> redo_;
  bool seeking_ = false;  // The open step is empty for that reason.
  bool broken_ = false;
  uint64_t max_records_ = 0;
  std::optional<Time> deadline_;
};

Feed::Feed(Task& task) : impl_(std::make_unique<Impl>(task)) {}
Feed::Feed(Feed&&) noexcept = default;
Feed& Feed::operator=(Feed&&) noexcept = default;
Feed::~Feed() = default;

bool Feed::BeginStep(size_t max_rows, std::optional<std::chrono::nanoseconds> max_time) {
  return impl_->BeginStep(max_rows, max_time);
}
bool Feed::Read(Rows& rows, size_t max_rows) { return impl_->Read(rows, max_rows); }
bool Feed::redoing() const { return impl_->redoing(); }
StepSummary Feed::EndStep() { return impl_->EndStep(); }

}  // namespace nightjar
