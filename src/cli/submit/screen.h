// Looks at some of a growing folder's files without a job. In a job with many others, a bad hour
// would hardly move the totals that the gate judges, and a torn file would stop them all.
#pragma once

#include "cli/submit/deliveries.h"
#include "cli/submit/options.h"
#include "registry/model_io/manifest.h"

namespace nightjar {

// What the gate would say against a job on only this delivery, as far as a large sample shows.
// `parent` is the model of --init.
absl::Status ScreenDelivery(const JobOptions& options, const Manifest& parent,
                            const Delivery& delivery);

// A series of whole days may have no record of its hours, and each day's peak then looks odd. So
// this drops an objection to a delivery's click rate if one of the last `trained` deliveries has
// that rate.
void ExcuseRatesOfTrainedFiles(const JobOptions& options, std::span<const Delivery> deliveries,
                               std::span<const BlobInfo> trained,
                               std::span<absl::Status> objections);

// Whether the options suit the file. With `to_its_end`, all of it must be readable too.
absl::Status TryReading(const JobOptions& options, const BlobInfo& file, bool to_its_end);

// Whether this is the error of a job whose files are sound, and hold no rows.
bool SaysNoRows(const absl::Status& error);

}  // namespace nightjar
