// Some values of a scored file can be read in two ways: 2.000 is 2 to a database, and 2000 to a
// European spreadsheet. The model's weights show which of the two it has learnt.
#pragma once

#include "data/input/schema/spelling.h"
#include "learn/models/batch.h"
#include "serving/predict/model.h"

namespace nightjar {

// Refuses the values of the model's column if it has far more weights for their other readings.
// The model must have all its rows, and `batch` is one of its job's.
absl::Status CheckOtherReadings(const Model& model, int column, const OtherReadings& readings,
                                Batch& batch);

// Whether the model has weights for a good part of those values as they are written.
absl::StatusOr<bool> HasLearntAsWritten(const Model& model, int column,
                                        const OtherReadings& readings, Batch& batch);

// The error of CheckOtherReadings. `readings` is not empty.
absl::Status RefuseOtherReadings(const std::string& column, const OtherReadings& readings);

}  // namespace nightjar
