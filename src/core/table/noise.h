// What a matrix holds in the rows that nobody has pushed to. It is part of the model: servers,
// warm starts and scorers must all draw the same values.
#pragma once

#include "core/table/arithmetic.h"

namespace nightjar {

// For MatrixSpec.noise_seed of a matrix that no earlier model had.
uint64_t NewNoiseSeed(uint64_t job_seed, std::string_view matrix_name);

// Up to release 0.3.0 a matrix had no seed of its own, and drew by its place in the job.
uint64_t NoiseSeed(const pb::MatrixSpec& spec, uint64_t job_seed, MatrixId matrix);

// The noise of one matrix.
class Noise {
 public:
  Noise(pb::MatrixSpec spec, uint64_t seed) : spec_(std::move(spec)), seed_(seed) {}

  // Turns a row of zeros into what a pull of that row would have read.
  void Fill(Key key, std::span<float> zeros) const;

 private:
  pb::MatrixSpec spec_;
  uint64_t seed_;
};

}  // namespace nightjar
