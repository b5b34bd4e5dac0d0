#include <absl/strings/str_cat.h>

#include <future>

#include "base/storage_progress.h"
#include "base/time_spent.h"
#include "core/session/feed_state.h"
#include "data/input/encode/raw_numbers.h"
#include "data/input/read/tallying_reader.h"
#include "job/shape.h"
#include "learn/client/forked_child.h"
#include "learn/client/input.h"
#include "learn/client/label_sums.h"
#include "learn/client/task_state.h"

namespace nightjar {
namespace {

constexpr uint64_t kRecordsAtOnce = 4096;
constexpr Duration kBriefSeek = 100ms;

absl::StatusOr<TallyingReader> OpenAt(const pb::JobSpec& job, const pb::InputSpec& input,
                                      const pb::Split& split, uint64_t record) {
  TallyingReader reader(input, split, job.inputs());
  reader.source().Prefetch(job.step_rows(), job.threads());
  NJ_ASSIGN_OR_RETURN(const uint64_t skipped, reader.source().Skip(record));
  if (skipped == record) return reader;
  return absl::DataLossError(absl::StrCat("a split has ", skipped, " records, but ", record,
                                          " were read from it before: the input has changed"));
}

}  // namespace

// Carries out the orders of a FeedState, with real files and real waits.
class Feed::Impl {
 public:
  explicit Impl(const Task& task)
      : worker_(task.state_->worker),
        input_(WithLabelsOf(worker_->job().module(), task.state_->input)),
        uncommitted_(task.state_->fed),
        state_(task.step(), task.position()) {}

  bool BeginStep(size_t max_rows, std::optional<std::chrono::nanoseconds> max_time) {
    if (state_.in_step()) throw Error("the step before has not been ended");
    if (max_rows == 0) throw Error("a step needs room for at least one row");
    if (worker_->Use([this](Session& session) { return state_.NeedsSplit(session); })) {
      pb::Split split;
      worker_->AwaitGrant(state_.position().split, split);
      if (worker_->Use([this](Session& session) { return state_.HasEnded(session); })) return false;
      if (worker_->Use([this](Session& session) { return state_.MustSeek(session); })) Seek();
    }
    worker_->Use([&](Session& session) {
      state_.BeginStep(session, std::min<size_t>(max_rows, UINT32_MAX));
    });
    deadline_ =
        max_time ? std::optional(std::chrono::steady_clock::now() + *max_time) : std::nullopt;
    return true;
  }

  bool Read(Rows& rows, size_t max_rows) {
    CheckInStep();
    if (max_rows == 0) throw Error("a read needs room for at least one row");
    rows.clear();
    const bool may_end = !state_.redo() && state_.summary().rows > 0;
    if (may_end && deadline_ && std::chrono::steady_clock::now() >= *deadline_) return false;
    broken_ = true;  // Unless this call returns, its rows never reach the caller.
    while (rows.size() < max_rows && FollowOrder(rows, max_rows - rows.size())) {
    }
    SplitOffNumbers(input_, rows);
    if (counts_labels_) {
      AddLabels(rows, labels_);
      if (input_.format() == pb::InputSpec::RATINGS) WidenRange(rows.labels, labels_);
    }
    broken_ = false;
    return rows.size() > 0;
  }

  bool redoing() const { return state_.redo().has_value(); }

  EpochPlace place() const { return place_; }

  StepSummary EndStep() {
    CheckInStep();
    if (const auto& redo = state_.redo(); redo && state_.position() != redo->cursor.end) {
      if (state_.summary().rows != redo->rows) {
        throw Error("a step that is redone must be read to its end");
      }
      // The caller has every row: only damaged records and the ends of splits are left.
      Rows none;
      if (Read(none, 1)) worker_->Fail("a step has more rows than before: the input has changed");
    }
    const StepSummary summary = state_.EndStep();
    FedStep step{summary.cursor.end, std::exchange(tallies_, {}).Serialize(),
                 std::exchange(labels_, {})};
    worker_->Use([&](Session&) { uncommitted_->push_back(std::move(step)); });
    return summary;
  }

 private:
  void CheckInStep() const {
    if (broken_) throw Error("an earlier read of this feed failed, so the process must exit");
    if (!state_.in_step()) throw Error("no step has been begun");
  }

  // False at the end of the step.
  bool FollowOrder(Rows& rows, uint64_t room) {
    const FeedOrder order = CheckInput(
        *worker_, worker_->Use([this](Session& session) { return state_.NextOrder(session); }));
    if (!state_.split_is_open()) worker_->Flush();  // The master grants more when it hears that.
    const uint64_t split = state_.position().split;
    switch (order.kind) {
      case FeedOrder::kEndStep:
        return false;
      case FeedOrder::kOpen:
        if (WouldMixEpochs()) return false;
        OpenSplit();
        break;
      case FeedOrder::kRead:
        ReadRecords(std::min({order.records, room, kRecordsAtOnce}), rows);
        break;
      case FeedOrder::kAwaitGrant:
        worker_->Await([split](const Session& session) { return session.Decided(split); });
    }
    return true;
  }

  SplitOrigin OriginAtPosition() const {
    return worker_->Use(
        [this](Session& session) { return session.OriginOf(state_.position().split); });
  }

  // A step that is redone ended here the first time too, so it never gets this far.
  bool WouldMixEpochs() const {
    return restarting_ != nullptr && state_.summary().rows > 0 &&
           OriginAtPosition().epoch != origin_.epoch;
  }

  // Takes the splits to be equally long. The place depends on the input alone, so an error in the
  // estimate of its rows does not add up over the epochs.
  EpochPlace PlaceOfRecord(uint64_t record) const {
    const auto splits = static_cast<double>(origin_.splits_in_epoch);
    const auto rows = static_cast<double>(restarting_->schedule().job_rows() + 1);
    const double done = static_cast<double>(origin_.number) / splits +
                        std::min(static_cast<double>(record) / rows, 1 / splits);
    const uint64_t left = worker_->job().epochs() - 1 - origin_.epoch;
    return {static_cast<uint16_t>(std::min<uint64_t>(left, UINT16_MAX)),
            static_cast<uint16_t>(std::min(done, 1.0) * EpochPlace::kEnd)};
  }

  // Returns when the place is found, or when it is time for an empty step.
  void Seek() {
    if (!next_reader_.valid()) {
      OpenAhead(state_.position());
      next_reader_.wait_for(kBriefSeek);
    }
    const auto found = [this] { return next_reader_.wait_for(0s) == std::future_status::ready; };
    worker_->Use([](Session& session) { session.SetAwaitsSeek(true); });
    worker_->Idle([&](const Session&) { return found(); });
    worker_->Use([](Session& session) { session.SetAwaitsSeek(false); });
    if (!found()) return;
    broken_ = true;
    OpenSplit();
    broken_ = false;
  }

  void OpenSplit() {
    const Spending spending(Activity::kInput);
    const AwaitingInput awaiting;
    if (!next_reader_.valid()) OpenAhead(state_.position(), std::launch::deferred);
    reader_ = CheckInput(*worker_, next_reader_.get());
    if (restarting_ != nullptr) origin_ = OriginAtPosition();
    state_.Opened();
  }

  // Does nothing if that split has not been granted.
  void OpenAhead(Position position, std::launch launch = std::launch::async) {
    pb::Split split;
    if (worker_->PeekGrant(position.split, split) != Grant::State::kGranted) return;
    next_reader_ = std::async(launch, OpenAt, std::cref(worker_->job()), std::cref(input_),
                              std::move(split), position.record);
  }

  void ReadRecords(uint64_t wanted, Rows& rows) {
    // The master often grants the next split only when it hears that this one was begun.
    if (!next_reader_.valid()) OpenAhead({state_.position().split + 1, 0});
    const Spending spending(Activity::kParsing);
    const uint64_t read = CheckInput(*worker_, reader_->Read(wanted, rows, tallies_));
    const std::span<const DamagedRecord> damaged = reader_->source().damaged();
    for (const DamagedRecord& record : damaged) NoteDamaged(record.message);
    if (restarting_ != nullptr) place_ = PlaceOfRecord(state_.position().record + read);
    const absl::Status status = state_.DidRead(wanted, read - damaged.size(), damaged.size());
    if (!status.ok()) worker_->Fail(std::string(status.message()));
    if (!state_.split_is_open()) reader_.reset();
  }

  void NoteDamaged(const std::string& message) {
    if (!worker_->Use([&](Session& session) { return session.NoteDamaged(message); })) return;
    worker_->Flush();
  }

  const std::shared_ptr<Worker> worker_;
  const pb::InputSpec input_;
  const std::shared_ptr<FedSteps> uncommitted_;
  const bool counts_labels_ = worker_->job().model() == pb::JobSpec::CUSTOM;
  const pb::MatrixSpec* const restarting_ = RestartingMatrix(worker_->job());
  FeedState state_;
  SplitOrigin origin_;  // Of the split that was opened last. These two need `restarting_`.
  EpochPlace place_;
  LabelSums labels_;                      // Of the open step.
  Tallies tallies_;                       // Of the open step.
  std::optional<TallyingReader> reader_;  // At the state's position.
  std::future<absl::StatusOr<TallyingReader>> next_reader_;
  bool broken_ = false;
  std::optional<Time> deadline_;
};

Feed::Feed(Task& task) : impl_(std::make_unique<Impl>(task)) { task.state_->has_feed = true; }
Feed::Feed(Feed&&) noexcept = default;
Feed& Feed::operator=(Feed&&) noexcept = default;
Feed::~Feed() { LeakInForkedChild(impl_); }

bool Feed::BeginStep(size_t max_rows, std::optional<std::chrono::nanoseconds> max_time) {
  return impl_->BeginStep(max_rows, max_time);
}
bool Feed::Read(Rows& rows, size_t max_rows) { return impl_->Read(rows, max_rows); }
bool Feed::redoing() const { return impl_->redoing(); }
EpochPlace Feed::place() const { return impl_->place(); }
StepSummary Feed::EndStep() { return impl_->EndStep(); }

}  // namespace nightjar
