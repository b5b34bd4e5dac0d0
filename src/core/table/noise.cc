#include "core/table/noise.h"

#include "core/table/matrix_spec.h"

namespace nightjar {

uint64_t NewNoiseSeed(uint64_t job_seed, std::string_view matrix_name) {
  uint64_t seed = Mix64(job_seed);
  for (const char letter : matrix_name) seed = Mix64(seed + static_cast<uint8_t>(letter));
  return seed;
}

uint64_t NoiseSeed(const pb::MatrixSpec& spec, uint64_t job_seed, MatrixId matrix) {
  return spec.has_noise_seed() ? spec.noise_seed() : NoiseSeedOfPlace(job_seed, matrix);
}

void Noise::Fill(Key key, std::span<float> zeros) const {
  if (key < spec_.summed_rows()) return;
  DrawNoise(seed_, key, spec_.init_scale(), zeros.subspan(spec_.bias_values()));
  if (spec_.bfloat16()) {
    for (float& value : zeros) value = FromBfloat16(ToBfloat16(value));
  }
  if (!HasPlane(spec_, Plane::kUnshrunk)) return;
  const std::vector<float> squares(zeros.size());
  Adagrad(spec_).Shrink(zeros.size(), squares.data(), zeros.data());
}

}  // namespace nightjar
