// What a worker does about errors in reading its input.
#pragma once

#include "data/input/read/split_reader.h"
#include "io/blob/blob.h"
#include "learn/client/worker.h"

namespace nightjar {

// An error that another attempt may escape ends only this one. Any other fails the job. A planned
// file that is missing or forbidden may be so only here, as before a mount.
template <typename T>
T CheckInput(Worker& worker, absl::StatusOr<T> result) {
  const absl::Status& status = result.status();
  if (absl::IsNotFound(status) || absl::IsPermissionDenied(status)) {
    worker.FailAttempt(std::string(status.message()));
  }
  if (!status.ok() && !IsTransient(status)) worker.Fail(std::string(status.message()));
  return ValueOrThrow(std::move(result));
}

}  // namespace nightjar
