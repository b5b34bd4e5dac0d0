// Lines of `user,item,rating`, from planted biases and factors of rank 8.
#pragma once

#include <memory>

#include "data/generate/log_source.h"

namespace nightjar {

struct RatingOptions {
  uint32_t users = 1;
  uint32_t items = 1;
  float noise = 0.5F;  // Its deviation, and so the planted model's RMSE.
};

std::unique_ptr<LogSource> PlantRatings(const RatingOptions& options, uint64_t seed);

}  // namespace nightjar
