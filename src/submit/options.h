// What the user asked for, from the job file and the command line. Empty means "choose for me".
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/job.pb.h"

namespace nightjar {

// One [[matrix]] table of a job file.
struct MatrixOptions {
  std::string name;
  std::vector<std::string> columns;  // Names of input columns.
  std::optional<uint64_t> size;      // Rows. For custom workers, absent means any 64-bit key.

  // For custom workers only.
  uint32_t width = 1;
  pb::MatrixSpec::Rule rule = pb::MatrixSpec::FLOAT_SUM;
  float init_scale = 0;

  // These override the job's values.
  std::optional<float> learning_rate;
  std::optional<float> l1;
  std::optional<float> l2;
};

struct JobOptions {
  std::vector<std::string> data;  // Absolute paths or URLs, like `eval`, `out` and `init`.
  std::vector<std::string> eval;
  pb::InputSpec input;                         // Everything but its `columns`.
  pb::JobSpec::Model model = pb::JobSpec::LR;  // MF when the format is `ratings`, unless given.
  std::string out;
  std::string init;

  std::optional<uint32_t> workers;
  std::optional<uint32_t> servers;
  std::optional<uint32_t> replicas;
  std::optional<uint32_t> staleness;

  std::optional<uint64_t> weights;
  std::optional<uint32_t> matrices;
  std::vector<MatrixOptions> matrix_tables;  // If given, `weights` and `matrices` are not.

  std::optional<uint32_t> epochs;
  std::optional<float> learning_rate;
  std::optional<float> l1;
  std::optional<float> l2;
  std::optional<uint32_t> rank;
  std::optional<uint32_t> step_rows;
  std::optional<uint64_t> seed;

  // The quality gate: a model that fails it does not replace the one in `out`.
  std::optional<double> max_loss;  // Held-out log loss, or RMSE.
  bool no_worse = false;           // Than the model that it would replace.

  std::optional<uint32_t> report_interval_ms;
  std::optional<uint64_t> snapshot_log_bytes;
};

}  // namespace nightjar
