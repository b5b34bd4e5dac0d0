// What the user asked for, from the job file and the command line. Empty means "choose for me".
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "job/job.pb.h"
#include "learn/models/model_choices.h"

namespace nightjar {

constexpr uint64_t kDefaultSeed = 1;

struct JobOptions : ModelChoices {
  std::vector<std::string> data;  // Absolute paths or URLs, like `eval`, `out` and `init`.
  std::vector<std::string> eval;
  std::vector<std::string> may_be_empty;  // Patterns of folders in those.
  bool only_new = false;  // See new_files.h. By the time of Submit, `data` lists the chosen files.
  pb::InputSpec input;    // Everything but its `columns`.
  bool parquet = false;   // The format is then CSV, whose columns and options it shares.
  pb::JobSpec::Model model = pb::JobSpec::LR;  // MF when the format is `ratings`, unless given.
  std::string out;
  std::string init;
  std::string init_tables;  // It counts only without `init`: see borrowed_tables.h.
  // The [[matrix]] tables that have a `from`. For `deep` and modules they say nothing else, and are
  // not among `matrix_tables`.
  std::vector<MatrixOptions> started_tables;
  std::string initial_values;  // Of `module`: see registry/model_io/initial_values.h.
  // Gives those of a new process, under any seed.
  std::function<absl::StatusOr<std::string>(uint64_t seed)> construct_module;
  bool first_night = false;  // `init` named `out`, and was dropped since that held no model.
  std::optional<std::string> current_job_at_start;  // See pb::JobSpec.
  std::optional<uint32_t> keep;                     // Earlier versions in `out`.

  std::optional<uint32_t> workers;
  std::optional<uint32_t> least_workers;  // Of a range, whose other end is `workers`.
  std::optional<uint32_t> servers;
  std::optional<uint32_t> replicas;
  std::optional<uint32_t> staleness;

  std::optional<uint32_t> epochs;
  std::optional<uint32_t> step_rows;
  std::optional<uint32_t> span_steps;
  std::optional<uint32_t> threads;
  std::optional<uint64_t> seed;
  std::map<std::string, std::string> params;   // For a custom worker.
  std::map<std::string, std::string> secrets;  // Params that are no part of the job's identity.
  std::vector<std::string> public_params;  // A module's params that are known to hold no password.

  // The quality gate: a model that fails it does not replace the one in `out`.
  std::optional<double> max_loss;  // Held-out log loss, or RMSE.
  bool no_publish = false;
  bool whole_version = false;
  bool no_final_check = false;
  bool no_worse = false;            // Than the model that it would replace.
  std::vector<std::string> accept;  // Checks that may object, by name.

  std::optional<uint32_t> report_interval_ms;
  std::optional<uint64_t> snapshot_log_bytes;
};

}  // namespace nightjar
