// Hive makes a key=value folder for each partition, even one without rows. A share that is not
// mounted there looks the same, so only what the partition held on earlier nights tells them apart.
#pragma once

#include "registry/model_io/input_history.h"

namespace nightjar {

// Lists the input's partitions in its night, the empty ones too.
void RecordPartitions(const InputSurvey& input, pb::TrainedNight& night);

// Those of the input's empty partitions that had many rows on the last night that had them at all.
std::vector<std::string> FindEmptiedPartitions(const InputSurvey& input,
                                               const pb::InputHistory& history);

}  // namespace nightjar
