// Hive makes a key=value folder for each partition, even one without rows. A share that is not
// mounted there looks the same, so only what the partition held on earlier nights tells them apart.
#pragma once

#include "registry/model_io/input_history.h"

namespace nightjar {

// Lists the input's partitions in its night, the empty ones too.
void RecordPartitions(const InputSurvey& input, pb::TrainedNight& night);

// Those of the input's empty partitions that had many rows on the last night that had them at all.
// If no night had one, it counts if this machine knows it as a mount point.
std::vector<std::string> FindEmptiedPartitions(const InputSurvey& input,
                                               const pb::InputHistory& history);

// The same for held-out rows, which are judged by the earlier nights' held-out rows.
void RecordHeldOutPartitions(const InputSurvey& eval, pb::TrainedNight& night);
std::vector<std::string> FindEmptiedHeldOutPartitions(const InputSurvey& eval,
                                                      const pb::InputHistory& history);

// Releases up to 0.4.0 recorded no partitions. If one trained the history's last night, this lists
// that night's paths again. False if some of its files have gone. Blocks on storage.
absl::StatusOr<bool> SupplyPartitions(const InputSurvey& tonight, pb::InputHistory& history);

}  // namespace nightjar
