// Refuses a scored value that the model has learnt in another spelling, since it would score as
// unseen. The weights judge each value alone, so that rows score together as they do one by one.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/status.h"
#include "data/input/encode/column_encoder.h"

namespace nightjar {

// Whether the model has learnt anything about this value of the column, or this item of the list.
using HasWeightFor = absl::FunctionRef<absl::StatusOr<bool>(std::string_view value)>;

absl::Status CheckSpellingOfValue(const ColumnEncoder& encoder, std::string_view value,
                                  HasWeightFor has_weight);

}  // namespace nightjar
