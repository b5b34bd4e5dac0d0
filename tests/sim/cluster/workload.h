// A worker program on the real session and feed. Its input is a range of numbers, and it pushes
// values that name themselves, so that every read and the exported model can be checked.
#pragma once

#include <deque>

#include "core/session/feed_state.h"
#include "sim/cluster/audit.h"

namespace nightjar::sim {

class Workload : public Node {
 public:
  Workload(const Scenario& scenario, Audit& audit, Network& network, const pb::ProcessId& id,
           uint64_t seed);

  // While this holds, the program stands still and only its session goes on.
  std::function<bool()> hung = [] { return false; };
  // While this holds, steps are quick and large.
  std::function<bool()> hurries = [] { return false; };

  void AlwaysRead() { blind_ = false; }
  void SetAgent(ConnectionId link) { session_->SetAgent(link); }
  Session& session() { return *session_; }

  void OnFrame(Time now, ConnectionId connection, FrameType type, ByteView payload) override {
    session_->OnFrame(now, connection, type, payload);
  }
  void OnClosed(Time now, ConnectionId connection) override { session_->OnClosed(now, connection); }
  Time Poll(Time now) override;

 private:
  struct OpenRead {
    ReadId id;
    StepNumber for_step;
    std::vector<std::vector<Key>> keys;  // For each tally matrix.
    std::shared_ptr<const RoutedKeys> ids;
    std::vector<ReadPart> parts;
  };

  // What a step or a span covers.
  struct Input {
    StepSummary summary;
    std::vector<Key> records;
  };
  struct PlannedStep : Input {
    Cursor span;  // In a job with spans. Only its fast steps count rows.
  };

  Duration StepTime() const;
  uint64_t StepRows() const;
  bool Advance(Time now);
  bool HasEnded() const;
  bool HasTurn(StepNumber step);
  void StartReads(StepNumber through_step);
  OpenRead PlanRead();
  bool RepeatsKeys(StepNumber step) const;
  bool FinishReads(Time now, StepNumber through_step);
  std::optional<Read> TakeRead(Time now, const OpenRead& open);
  void DropEarlierReads();
  std::optional<PlannedStep> PlanStep(Time now);
  std::optional<PlannedStep> PlanStepOfSpan(Time now);
  std::optional<Input> TakeInput(Time now);
  void OpenSplit();
  absl::Status ReadRecords(uint64_t wanted);
  void Commit(const PlannedStep& planned);
  template <typename Value>
  void Push(MatrixId matrix, const std::vector<Key>& keys, const std::vector<Value>& values);
  void PushRecords(const PlannedStep& planned);
  void PushEmbeddings(StepNumber step, const PlannedStep& planned);
  void Score();
  void DryRun(const std::string& split);
  std::optional<double> ScoreSample(ShardId shard);

  const Scenario& scenario_;
  Audit& audit_;
  const TaskIndex task_;
  const AttemptNumber attempt_;
  const Audit::Floor floor_;
  Random random_;
  const std::unique_ptr<Session> session_;
  StepBuilder step_;
  const uint32_t read_ahead_;  // Steps.
  bool blind_;                 // No attempt of it reads, so only unsaved steps hold it back.

  bool joined_ = false;
  bool finished_ = false;
  StepNumber next_read_ = 0;
  StepNumber missed_ = 0;  // The steps that other tasks took before this one joined.
  std::optional<ReadId> turn_;
  std::map<ShardId, ReadId> sample_reads_;
  std::deque<OpenRead> reads_;
  std::optional<OpenRead> last_read_;
  std::vector<ReadId> earlier_reads_;  // Of the same keys as the next. Their replies may stand in.
  std::shared_ptr<const RoutedKeys> pulled_ids_;
  std::optional<FeedState> feed_;  // Once joined.
  Records piece_;                  // Of the open split.
  std::optional<Time> seek_ends_;
  std::vector<Key> records_;  // That the feed has read for its open step or span.
  std::deque<Input> spans_;   // The open span, and at most one that is read ahead.
  uint64_t fast_rows_ = 0;    // Of the open span, that the fast lane has.
  bool has_ended_span_ = false;
  std::optional<Time> busy_until_;  // Computing the open step.
};

}  // namespace nightjar::sim
