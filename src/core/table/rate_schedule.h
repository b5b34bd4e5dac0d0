// How a learning rate follows its RateSchedule.
#pragma once

#include <algorithm>

#include "core/protocol/shape.pb.h"
#include "nightjar/types.h"

namespace nightjar {

// For a schedule of one epoch: the rows of that epoch which come before `place`.
inline uint64_t RowsAt(const pb::RateSchedule& schedule, EpochPlace place) {
  return schedule.job_rows() * place.progress / EpochPlace::kEnd;
}

// The share of the full rate, once the job has applied this many rows.
inline float ShareOfRate(const pb::RateSchedule& schedule, uint64_t rows) {
  // The job's size is an estimate, so rows beyond it must still teach something.
  constexpr float kLeastShare = 0.02F;
  const auto ratio = [](uint64_t part, uint64_t whole) {
    return part >= whole ? 1 : static_cast<float>(part) / static_cast<float>(whole);
  };
  const uint64_t end = schedule.job_rows();
  const float share = std::min(ratio(rows, schedule.rising_rows()),
                               ratio(end - std::min(rows, end), schedule.falling_rows()));
  return std::max(share, kLeastShare);
}

// The share of all rows so far that a gradient has not seen when it is applied.
inline float ShareOfLateRows(const pb::RateSchedule& schedule, uint64_t rows) {
  const auto late = static_cast<float>(schedule.late_rows());
  return late / (late + static_cast<float>(schedule.earlier_rows() + rows + 1));
}

}  // namespace nightjar
