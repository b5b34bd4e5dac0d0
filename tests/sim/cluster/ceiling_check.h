// A shard without a ceiling may be stranded, and the run is then excused from succeeding. So this
// checks, from one master's frames and saves alone, that it saves a ceiling whenever it can.
#pragma once

#include <map>

#include "core/master/master.h"
#include "sim/cluster/audit.h"

namespace nightjar::sim {

class CeilingCheck {
 public:
  void OnControl(Time now, ByteView payload);
  void OnSave(Time now, const pb::MasterState& state, Audit& audit);

 private:
  void OnCarried(Time now, const pb::Control& message);

  // A primary that is in sync alone.
  struct Lone {
    pb::ShardConfig config;
    std::optional<Time> first_report;
  };

  std::map<ShardId, Lone> lone_;
};

}  // namespace nightjar::sim
