// What the bytes that the core carries mean in a simulated job.
#pragma once

#include <utility>

#include "base/bytes.h"
#include "core/master/finisher.h"

namespace nightjar::sim {

// A split: a range of records. One that is scored for the settlement has only a shard.
struct Records {
  uint64_t begin = 0;
  uint64_t end = 0;
  int64_t kept_by = -1;
};

template <typename Record>
std::string Pack(const Record& record) {
  return std::string(AsBytes<Record>({&record, 1}));
}

// A fuzzer may have cut `bytes` short.
template <typename Record>
Record Unpack(ByteView bytes) {
  return ByteReader(bytes).Take<Record>().value_or(Record());
}

// A worker's sums are one double, and the settlement is the total of some.
class SummingFinisher : public Finisher {
 public:
  SummingFinisher(bool settles, bool changes_parts)
      : settles_(settles), changes_parts_(changes_parts) {}

  bool NeedsSettlement() const override { return settles_; }
  bool SettlementChangesParts() const override { return changes_parts_; }
  bool Add(const std::string& sums) override {
    total_ += Unpack<double>(sums);
    return sums.size() == sizeof(double);
  }
  std::string Settle(const pb::ReplicaReport& /*totals*/) override {
    return Pack(std::exchange(total_, 0));
  }
  std::string Sums() const override { return Pack(total_); }

 private:
  const bool settles_;
  const bool changes_parts_;
  double total_ = 0;
};

}  // namespace nightjar::sim
