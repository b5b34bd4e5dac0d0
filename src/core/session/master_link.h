// A worker's conversation with the master, by way of its agent: reports out, splits and orders in.
#pragma once

#include <map>

#include "core/protocol/control.h"
#include "core/session/split_origin.h"

namespace nightjar {

class MasterLink {
 public:
  explicit MasterLink(Network& network) : network_(network) {}

  void SetConnection(ConnectionId agent) { connection_ = agent; }
  ConnectionId connection() const { return connection_; }
  void OnMessage(const pb::Control& message);

  void ReportSoon() { urgent_ = true; }
  // Calls `make_report` when one is due. Returns when to be called again.
  Time Poll(Time now, const std::function<pb::WorkerReport()>& make_report);

  // Splits below `sequence` will not be read again.
  void SetSavedSplit(uint64_t sequence);
  uint64_t known_splits() const { return known_splits_; }
  void SetReadingSplit(uint64_t sequence);
  const std::string* Granted(uint64_t sequence) const;
  SplitOrigin OriginOf(uint64_t sequence) const { return grants_.at(sequence).origin; }
  double HeldShare() const;
  bool BeyondLastSplit(uint64_t sequence) const { return sequence >= split_count_; }
  bool LacksGrant() const {
    return reading_split_ >= known_splits_ && known_splits_ < split_count_;
  }
  void DescribeSplits(pb::WorkerReport& report) const;

  const pb::EvalOrder* NextEvalOrder() const;
  void SetEvalResult(const pb::EvalResult& result);

 private:
  struct HeldSplit {
    std::string split;
    SplitOrigin origin;
  };

  void OnGrants(const pb::Grants& grants);
  void OnEvalOrder(const pb::EvalOrder& order);
  void CountKnownSplits();
  void SendEvalResults();

  Network& network_;
  ConnectionId connection_ = 0;
  bool urgent_ = true;  // The first report tells the agent that this process can be called on.
  Time next_report_;

  std::map<uint64_t, HeldSplit> grants_;
  uint64_t saved_split_ = 0;
  uint64_t reading_split_ = 0;
  uint64_t reported_split_ = 0;  // As `reading_split_`, in the last report.
  uint64_t known_splits_ = 0;
  uint64_t split_count_ = UINT64_MAX;  // Unknown until the master grants the last split.

  std::vector<pb::EvalOrder> eval_orders_;
  std::map<uint32_t, pb::EvalResult> eval_results_;  // Kept in case a new master asks again.
  std::vector<uint32_t> results_to_send_;
};

}  // namespace nightjar
