#include "session/master_link.h"

#include "base/time_spent.h"
namespace nightjar {
namespace {

constexpr Duration kLeastReportGap = 2ms;
constexpr Duration kMuteAfter = 8s;
constexpr uint64_t kFewGrants = 2;

}  // namespace

MasterLink::MasterLink(Network& network, Jitter& jitter, Duration report_interval)
    : network_(network), jitter_(jitter), report_interval_(report_interval) {}

void MasterLink::SetAddress(const std::string& address) { address_ = address; }

void MasterLink::Retry(Time now) {
  if (connection_ != 0) network_.Close(std::exchange(connection_, 0));
  dial_at_ = now + jitter_.Backoff(failures_);
}

void MasterLink::OnMessage(const pb::Control& message) {
  failures_ = 0;
  silence_ = {};
  if (message.has_grants()) OnGrants(message.grants());
  if (message.has_eval_order()) OnEvalOrder(message.eval_order());
}

Time MasterLink::Poll(Time now, bool needs_answer,
                      const std::function<pb::WorkerReport()>& make_report) {
  if (dialled_ != address_ || silence_ >= kMuteAfter) {
    Retry(now);
    dialled_ = address_;
    dial_at_ = now;
    failures_ = 0;
    silence_ = {};
  }
  if (address_.empty()) return Time::max();
  if (connection_ == 0) {
    if (now < dial_at_) return dial_at_;
    connection_ = network_.Connect(address_);
    report_at_ = now;
    silence_ = {};
    if (last_result_ && results_to_send_.empty()) results_to_send_.push_back(*last_result_);
  }
  if (now >= report_at_ || (urgent_ && now >= urgent_report_at_)) {
    // A report never queues behind another: the next one will be newer.
    const bool blocked = network_.UnsentBytes(connection_) > 0 && reported_on_ == connection_;
    if (now >= report_at_) silence_ = needs_answer || blocked ? silence_ + report_interval_ : 0s;
    if (now >= report_at_ || !blocked) report_at_ = now + jitter_.Around(report_interval_);
    urgent_report_at_ = now + (blocked ? 10 * kLeastReportGap : kLeastReportGap);
    urgent_ = blocked;
    if (!blocked) {
      pb::Control message;
      pb::WorkerReport& report = *message.mutable_worker_report() = make_report();
      VisitTimeSpent(
          [&](const char* name, double spent) { (*report.mutable_seconds_spent())[name] = spent; });
      SendControl(network_, connection_, message);
      reported_on_ = connection_;
    }
  }
  SendEvalResults();
  return urgent_ ? std::min(report_at_, urgent_report_at_) : report_at_;
}

void MasterLink::OnGrants(const pb::Grants& grants) {
  uint64_t sequence = grants.first_sequence();
  for (const pb::Split& split : grants.splits()) {
    if (sequence >= saved_split_) grants_.try_emplace(sequence, split);
    ++sequence;
  }
  if (grants.last()) split_count_ = sequence;
  CountKnownSplits();
}

void MasterLink::CountKnownSplits() {
  known_splits_ = std::max(known_splits_, saved_split_);
  while (grants_.contains(known_splits_)) ++known_splits_;
}

void MasterLink::SetSavedSplit(uint64_t sequence) {
  if (sequence <= saved_split_) return;
  saved_split_ = sequence;
  grants_.erase(grants_.begin(), grants_.lower_bound(sequence));
  CountKnownSplits();
  SetReadingSplit(sequence);
}

void MasterLink::SetReadingSplit(uint64_t sequence) {
  if (sequence <= reading_split_) return;
  reading_split_ = sequence;
  if (known_splits_ < split_count_ && known_splits_ <= sequence + kFewGrants) ReportSoon();
}

const pb::Split* MasterLink::Granted(uint64_t sequence) const {
  const auto grant = grants_.find(sequence);
  return grant == grants_.end() ? nullptr : &grant->second;
}

void MasterLink::DescribeSplits(pb::WorkerReport& report) const {
  report.set_saved_split(saved_split_);
  report.set_reading_split(reading_split_);
  report.set_known_splits(known_splits_);
}

void MasterLink::OnEvalOrder(const pb::EvalOrder& order) {
  if (eval_results_.contains(order.index())) {
    results_to_send_.push_back(order.index());
  } else if (std::ranges::count(eval_orders_, order.index(), &pb::EvalOrder::index) == 0) {
    eval_orders_.push_back(order);
  }
}

const pb::EvalOrder* MasterLink::NextEvalOrder() const {
  return eval_orders_.empty() ? nullptr : &eval_orders_.front();
}

void MasterLink::SetEvalResult(const pb::EvalResult& result) {
  eval_results_[result.index()] = result;
  results_to_send_.push_back(result.index());
  std::erase_if(eval_orders_, [&](const auto& order) { return order.index() == result.index(); });
}

void MasterLink::SendEvalResults() {
  for (const uint32_t index : std::exchange(results_to_send_, {})) {
    pb::Control message;
    *message.mutable_eval_result() = eval_results_.at(index);
    SendControl(network_, connection_, message);
    last_result_ = index;
  }
}

}  // namespace nightjar
