#include "core/session/master_link.h"

#include "base/time_spent.h"

namespace nightjar {
namespace {

constexpr Duration kLeastReportGap = 2ms;
constexpr uint64_t kFewGrants = 2;

}  // namespace

void MasterLink::OnMessage(const pb::Control& message) {
  if (message.has_roll_call()) ReportSoon();
  if (message.has_grants()) OnGrants(message.grants());
  if (message.has_eval_order()) OnEvalOrder(message.eval_order());
}

Time MasterLink::Poll(Time now, const std::function<pb::WorkerReport()>& make_report) {
  if (connection_ == 0) return Time::max();
  if (urgent_ && now >= next_report_) {
    // A report never queues behind another: the next one will be newer.
    urgent_ = network_.UnsentBytes(connection_) > 0;
    next_report_ = now + (urgent_ ? 10 * kLeastReportGap : kLeastReportGap);
    if (!urgent_) {
      pb::Control message;
      pb::WorkerReport& report = *message.mutable_worker_report() = make_report();
      VisitTimeSpent(
          [&](const char* name, double spent) { (*report.mutable_seconds_spent())[name] = spent; });
      SendControl(network_, connection_, message);
      reported_split_ = reading_split_;
    }
  }
  SendEvalResults();
  return urgent_ ? next_report_ : Time::max();
}

void MasterLink::OnGrants(const pb::Grants& grants) {
  uint64_t sequence = grants.first_sequence();
  const uint64_t in_epoch = std::max<uint64_t>(grants.splits_in_epoch(), 1);
  for (int i = 0; i < grants.splits_size(); ++i, ++sequence) {
    if (sequence < saved_split_) continue;
    const uint64_t number = i < grants.numbers_size() ? grants.numbers(i) : 0;
    grants_.try_emplace(
        sequence, HeldSplit{grants.splits(i), {number / in_epoch, number % in_epoch, in_epoch}});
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
  // Roll calls may be far apart, and the master deals splits by what it last heard. So it hears
  // again when a quarter of them are used up.
  const uint64_t used = sequence - reported_split_;
  if (known_splits_ < split_count_ && known_splits_ <= sequence + std::max(kFewGrants, 3 * used))
    ReportSoon();
}

const std::string* MasterLink::Granted(uint64_t sequence) const {
  const auto grant = grants_.find(sequence);
  return grant == grants_.end() ? nullptr : &grant->second.split;
}

double MasterLink::HeldShare() const {
  if (known_splits_ <= reading_split_ || grants_.empty()) return 0;
  return static_cast<double>(known_splits_ - reading_split_) /
         static_cast<double>(grants_.begin()->second.origin.splits_in_epoch);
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
  }
}

}  // namespace nightjar
