// Trades a task's batches with the servers: pulls their weights, and pushes what they learn.
#pragma once

#include <future>

#include "base/bytes.h"
#include "learn/models/batch.h"
#include "learn/models/targets.h"
#include "learn/train/pacer.h"
#include "learn/train/yielding.h"

namespace nightjar {

// Parts of a batch that are pulled together, and pushed together.
struct Exchange {
  std::vector<KeyedValues> parts;
  std::vector<KeySet> keys;  // One for each part.

  // Waits for the values, and returns when they came.
  Time Receive(Pulled pulled) const;
};

// A batch on its way from the input to its push. It is one step, or with two lanes a span of them.
struct Lot {
  std::unique_ptr<Batch> batch;
  StepSummary summary;
  EpochPlace place;
  LabelSums labels;
  Targets targets;             // Only of a span.
  std::vector<uint32_t> days;  // By row, if the input has dates.
  std::string cell_counts;
  Bytes sample;
  Exchange fast;  // Everything, unless the lot is a span.
  Exchange slow;
  Time received;
  Time pushed;
  // The rest is for a job with standing turns, in which a span is filled and pulled ahead.
  std::shared_future<bool> filled;  // False if the input had ended.
  std::future<void> slow_pulled;
  std::vector<Pulled> fast_pulls;  // The last few, oldest first. Their replies may stand in.
};

class Trader {
 public:
  Trader(Task& task, const pb::JobSpec& job, Pacer& pacer)
      : task_(task), job_(job), pacer_(pacer) {}

  // Brings a new attempt level with the other tasks. `empty` has no rows.
  void Rejoin(Lot& empty);
  void TradeStep(Lot& lot);
  // See core/protocol/span.h. It also shows each fast step to the pacer. If `next` is given, its
  // pulls begin once it is filled. That makes rare ids a span older, which only a job with rows to
  // spare can afford.
  SpanPacer::Span TradeSpan(Lot& lot, Lot* next = nullptr);
  // For weights that no longer change, of any size: it takes as many pulls as they need.
  void PullInPieces(const Exchange& exchange, const PullOptions& options);
  // In a job with spans, the feed leaves these to the trader.
  void RedoEmptySteps();

 private:
  void AwaitTurn();
  Pulled StartPull(const Batch& batch, const Exchange& exchange, uint32_t ahead);
  // Returns when the reply came. Another thread may call it while a lot is traded.
  Time Pull(const Batch& batch, const Exchange& exchange);
  void StartFastPull(Lot& lot, uint32_t ahead, size_t most_open);
  bool PullAhead(Lot* next);
  bool MustYield();
  void Yield(Lot& lot);
  void AwaitSlowLane(Lot& lot);
  void Push(Batch& batch, const Exchange& exchange, double loss);
  void PushParts(Batch& batch, const Exchange& exchange);
  void FailIfOverflowed(const Exchange& exchange, double loss) const;
  void KeepForLevel(const Lot& lot);
  void Commit(const StepSummary& summary);
  void TradeFastStep(Lot& lot, uint32_t first_row, uint32_t rows, Lot* next);
  double LearnRows(Lot& lot, uint32_t first_row, uint32_t rows);
  void RelearnForSlowLane(Lot& lot, uint32_t rows);

  uint32_t Behind() const;
  bool MustSkip() const;
  void TickAll();
  void Skip(uint32_t steps);

  Task& task_;
  const pb::JobSpec& job_;
  Pacer& pacer_;
  Yielding yielding_{job_};
  uint64_t resumed_rows_ = task_.resumed_span_rows();  // Until the first span takes them.
  Time last_fast_step_ = Time::clock::now();
  Duration waited_{};        // For the servers, since then.
  bool has_pulled_ = false;  // The open step's pull travelled with the step before.
  Rows step_targets_;
  SpanPacer::Span span_;            // The one that is being traded.
  std::optional<Time> span_began_;  // Until its first fast step has weights.
  bool has_lagged_ = false;         // Of these two, only the first time is logged.
  bool has_yielded_ = false;
};

}  // namespace nightjar
