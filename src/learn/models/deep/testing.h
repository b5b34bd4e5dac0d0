// For tests and benchmarks of the deep model.
#pragma once

#include "learn/models/deep/layout.h"
#include "learn/models/deep/multiply.h"

namespace nightjar {

// Gives a job that has its columns the shapes of a deep model's matrices.
inline void AddTestNetwork(uint32_t width, const std::vector<uint32_t>& layers,
                           uint32_t cross_layers, uint32_t cross_rank, pb::JobSpec& job) {
  const auto add = [&job](uint64_t rows, uint32_t values) {
    pb::MatrixSpec& matrix = *job.add_matrices();
    matrix.set_rows(rows);
    matrix.set_width(values);
  };
  job.set_model(pb::JobSpec::DEEP);
  add(0, 1 + width);
  for (const uint32_t units : layers) add(LayerInputs(job, job.matrices_size()) + 1, units);
  for (uint32_t i = 0; i < cross_layers; ++i) {
    add(LayerInputs(job, kFirstLayerMatrix) + 1, cross_rank);
    add(LayerInputs(job, kFirstLayerMatrix), cross_rank + 1);
  }
  job.set_cross_layers(cross_layers);
}

inline bool HasByteMultiplier() { return std::ranges::count(Multipliers(), &kByteMultiplier) > 0; }

// Those that multiply small whole numbers exactly, whatever other values the factors have.
inline std::vector<const Multiplier*> ExactMultipliers() {
  std::vector<const Multiplier*> exact = Multipliers();
  std::erase(exact, &kByteMultiplier);
  return exact;
}

}  // namespace nightjar
