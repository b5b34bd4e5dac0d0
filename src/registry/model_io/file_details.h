// What a night records of each file beside the digest of its rows: how many rows and damaged lines
// it had, and the digest of their details (data/input/read/row_details.h).
#pragma once

#include "job/tallies.h"
#include "registry/model_io/input_history.h"

namespace nightjar {

// `tallies` cover each row of `files` `epochs` times. Stores nothing if they lack some rows'
// details, as they do when an earlier release began the job.
void StoreFileDetails(const Tallies& tallies, std::span<const BlobInfo> files, uint32_t epochs,
                      pb::TrainedNight& night);

inline bool HasFileDetails(const pb::TrainedNight& night) { return !night.file_rows().empty(); }

// These two give 0 if the night has recorded none.
uint64_t DetailsOfFile(const pb::TrainedNight& night, int file);
uint64_t DamagedLinesOfFile(const pb::TrainedNight& night, int file);

// The indexes of tonight's files whose rows an earlier night had, but with other details.
std::vector<size_t> FindCorrectedFiles(const pb::TrainedNight& tonight, const NightList& earlier);

}  // namespace nightjar
