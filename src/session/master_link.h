// A worker's conversation with the master: reports out, splits and orders in.
#pragma once

#include <map>

#include "base/jitter.h"
#include "protocol/control.h"

namespace nightjar {

class MasterLink {
 public:
  MasterLink(Network& network, Jitter& jitter, Duration report_interval);

  void SetAddress(const std::string& address);
  ConnectionId connection() const { return connection_; }
  void Retry(Time now);  // Closes the connection, and dials again after a while.
  void OnMessage(const pb::Control& message);

  void ReportSoon() { urgent_ = true; }
  // Keeps the connection up, and calls `make_report` when one is due. `needs_answer` says that the
  // worker is stuck until the master speaks. Returns when to be called again.
  Time Poll(Time now, bool needs_answer, const std::function<pb::WorkerReport()>& make_report);

  // Splits below `sequence` will not be read again.
  void SetSavedSplit(uint64_t sequence);
  void SetReadingSplit(uint64_t sequence);
  const pb::Split* Granted(uint64_t sequence) const;
  bool BeyondLastSplit(uint64_t sequence) const { return sequence >= split_count_; }
  bool LacksGrant() const {
    return reading_split_ >= known_splits_ && known_splits_ < split_count_;
  }
  void DescribeSplits(pb::WorkerReport& report) const;

  const pb::EvalOrder* NextEvalOrder() const;
  void SetEvalResult(const pb::EvalResult& result);

 private:
  void OnGrants(const pb::Grants& grants);
  void OnEvalOrder(const pb::EvalOrder& order);
  void CountKnownSplits();
  void SendEvalResults();

  Network& network_;
  Jitter& jitter_;
  const Duration report_interval_;

  std::string address_;
  std::string dialled_;
  ConnectionId connection_ = 0;
  Time dial_at_;
  uint32_t failures_ = 0;

  bool urgent_ = false;
  ConnectionId reported_on_ = 0;
  Time report_at_;
  Time urgent_report_at_;
  Duration silence_{};  // Summed over reports, so that the worker's own pauses do not count.

  std::map<uint64_t, pb::Split> grants_;
  uint64_t saved_split_ = 0;
  uint64_t reading_split_ = 0;
  uint64_t known_splits_ = 0;
  uint64_t split_count_ = UINT64_MAX;  // Unknown until the master grants the last split.

  std::vector<pb::EvalOrder> eval_orders_;
  std::map<uint32_t, pb::EvalResult> eval_results_;  // Kept in case a new master asks again.
  std::vector<uint32_t> results_to_send_;
  std::optional<uint32_t> last_result_;
};

}  // namespace nightjar
