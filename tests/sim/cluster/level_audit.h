// Checks a simulated job's kept bytes, which are all of its records, and the settlement from them.
#pragma once

#include <map>
#include <set>

#include "sim/cluster/scenario.h"

namespace nightjar::sim {

class LevelAudit {
 public:
  void Sampled(ShardId shard, ByteView sample) { samples_[shard].insert(std::string(sample)); }
  // From an order to export, or to score held-out rows.
  void Shifted(ByteView settlement) { shifts_.insert(Unpack<double>(settlement)); }

  // For a job that has published. Empty if all is well.
  std::string Violation(const Scenario& scenario) const {
    if (!scenario.keeps_sample) return "";
    std::map<Key, uint32_t> counts;
    std::map<Key, ShardId> keepers;
    for (const auto& [shard, versions] : samples_) {
      if (versions.size() > 1) return "a shard gave two different samples";
      const Bytes sample(*versions.begin());
      for (const Key record : AsSpan<Key>(sample.view())) {
        ++counts[record];
        if (keepers.try_emplace(record, shard).first->second != shard)
          return "two shards keep a row";
      }
    }
    bool any = false;
    for (Key record = 0; record < scenario.records; ++record) {
      const uint32_t expected = IsDamaged(record) ? 0 : scenario.job.epochs();
      if (counts[record] != expected) return "the sample does not hold each row once";
      any |= expected > 0;
    }
    // Without held-out rows, only the orders to export could have carried the shift.
    if (shifts_.empty() && !scenario.shifts_parts()) return "";
    if (shifts_.size() != 1) return "the orders differ in their shift";
    return any && shifts_.contains(0) ? "the bias was not shifted" : "";
  }

 private:
  std::map<ShardId, std::set<std::string>> samples_;  // As each was read.
  std::set<double> shifts_;
};

}  // namespace nightjar::sim
