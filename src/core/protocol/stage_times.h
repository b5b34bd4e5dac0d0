// How long each stage of a step takes. Workers and primaries time their own stages, and the master
// adds them up for users to see. No decision depends on them.
#pragma once

#include <array>

#include "base/time.h"
#include "core/protocol/shape.pb.h"

namespace nightjar {

// docs/reference/watching.md says what each one covers. Workers time the first three.
enum class StepStage : uint8_t {
  kTurn,
  kNetwork,
  kCompute,
  kQueue,
  kSync,
  kReplication,
  kApply,
  kRoundTrip
};
inline constexpr std::array kStepStageNames = {"turn", "network",     "compute", "queue",
                                               "sync", "replication", "apply",   "round_trip"};

using TimesByStage = google::protobuf::RepeatedPtrField<pb::StageTimes>;

void RecordStage(StepStage stage, Duration time, TimesByStage& times);

// Adds to `totals` what one process has recorded between two of its reports.
void AddStageTimes(const TimesByStage& before, const TimesByStage& after, TimesByStage& totals);

// In seconds. The median and the 99th percentile may be up to a fifth too high.
struct StageSummary {
  const char* name;
  uint64_t count;
  double mean;
  double median;
  double p99;
  double longest;
};
// Of the stages that have been timed.
std::vector<StageSummary> SummarizeStages(const TimesByStage& times);
// The same, as a line for a log.
std::string DescribeStages(const TimesByStage& times);

}  // namespace nightjar
