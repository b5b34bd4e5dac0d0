// Where a status becomes an exception: the edge of the public library.
#pragma once

#include "base/status.h"
#include "nightjar/types.h"

namespace nightjar {

inline void ThrowIfError(const absl::Status& status) {
  if (!status.ok()) throw Error(std::string(status.message()));
}

template <typename T>
T ValueOrThrow(absl::StatusOr<T> result) {
  ThrowIfError(result.status());
  return *std::move(result);
}

}  // namespace nightjar
