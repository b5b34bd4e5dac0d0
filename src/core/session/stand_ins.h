// Lets a step go on without the shards that are late with its weights. A task reads the same keys
// for step after step, so such a shard's reply to an earlier read can stand in.
//
// A reply stands in only if the shard would have answered the newer read at the same moment, with
// the same values. So the staleness bound holds as for any read: spec/reuse.pml is the model.
//
// No promise depends on the other two conditions, which keep the loss. By the end of the step, a
// stand-in may lack its shard's MostLateRows, and all replies 0.6 of the rows in flight on average.
// See journal/stand-ins.md.
#pragma once

#include "core/protocol/master.pb.h"
#include "core/session/read.h"

namespace nightjar {

class StandIns {
 public:
  // Of the same key sets, oldest first. The last is the one that the step needs.
  using Reads = std::span<const Read* const>;

  // `job` must outlive it.
  explicit StandIns(const pb::JobShape& job);

  void OnReply(Time now, const ReplyHeader& header);
  // Whether the last read is answered, or stand-ins can take the place of its missing replies.
  bool Suffice(Time now, Reads reads) const;
  // Once they have sufficed: the last read, with each shard's newest reply.
  Read Complete(Reads reads);

  // A step was committed. If it followed Complete, this counts how late its gradients are.
  void OnStep(Time now);
  void Report(pb::WorkerReport& report) const;

 private:
  // The rows that all tasks have pushed, estimated from the last news and the job's speed.
  double JobRows(Time now) const;
  double MeanRows(Reads reads) const;

  const pb::JobShape& job_;
  std::vector<double> most_late_rows_;  // By shard.
  uint64_t heard_rows_ = 0;
  std::optional<Time> heard_at_;
  double recent_rows_ = 0;  // These two fade with time, and their ratio is the speed.
  double recent_seconds_ = 0;

  std::optional<double> rows_of_step_;  // That the open step's weights reflect.
  uint64_t steps_ = 0;
  double late_rows_ = 0;  // Summed over those.
};

}  // namespace nightjar
