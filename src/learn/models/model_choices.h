// What the user asked of the model. Empty means "choose for me".
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "job/job.pb.h"

namespace nightjar {

// One [[matrix]] table of a job file.
struct MatrixOptions {
  std::string name;
  std::vector<std::string> columns;  // Names of input columns.
  std::optional<uint64_t> size;      // Rows. For custom workers, absent means any 64-bit key.

  // For custom workers only.
  uint32_t width = 1;
  bool rate_falls = false;  // See LinearSchedule.
  pb::MatrixSpec::Rule rule = pb::MatrixSpec::FLOAT_SUM;
  float init_scale = 0;
  bool bfloat16 = false;
  uint32_t min_count = 0;
  std::optional<uint32_t> expire_after;
  std::string from;  // The Parquet files that it starts from: an absolute path or a URL.

  // These override the job's values.
  std::optional<float> learning_rate;
  std::optional<float> l1;
  std::optional<float> l2;
};

struct ModelChoices {
  std::optional<uint64_t> weights;
  std::optional<uint32_t> matrices;
  std::vector<MatrixOptions> matrix_tables;  // If given, `weights` and `matrices` are not.
  pb::ModuleSpec module;                     // As a PyTorch program has described it.
  std::optional<uint32_t> rank;
  std::optional<uint32_t> width;
  std::vector<uint32_t> layers;
  std::optional<uint32_t> min_count;
  std::optional<uint32_t> cross_layers;
  std::optional<pb::MatrixSpec::Rule> optimizer;  // Of a network.
  std::optional<uint32_t> expire_after;
  std::optional<bool> keep_ratings;
  std::optional<bool> latest_level;  // See JobSpec.

  std::optional<float> learning_rate;
  std::optional<float> l1;
  std::optional<float> l2;

  // Null if no table has this name.
  const MatrixOptions* TableOf(const pb::MatrixSpec& matrix) const {
    const auto found = std::ranges::find(matrix_tables, matrix.name(), &MatrixOptions::name);
    return found == matrix_tables.end() ? nullptr : &*found;
  }
};

}  // namespace nightjar
