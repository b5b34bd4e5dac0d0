#include "cli/submit/vector_options.h"

#include <absl/strings/str_cat.h>

#include <iostream>

#include "registry/model_io/warm_start.h"

namespace nightjar {

absl::StatusOr<std::vector<VectorSource>> OpenVectors(const JobOptions& options,
                                                      const pb::InputSpec& input) {
  std::vector<VectorSource> sources;
  std::optional<pb::JobSpec> parent;
  for (const MatrixOptions& table : options.matrix_tables) {
    if (table.from.empty()) continue;
    if (!parent && !options.init.empty()) {
      NJ_ASSIGN_OR_RETURN(parent, ReadModelJob(options.init));
    }
    if (parent && std::ranges::count(parent->matrices(), table.name, &pb::MatrixSpec::name) > 0) {
      std::cerr << "Matrix '" << table.name
                << "' goes on from --init, so its 'from' is not read.\n";
      continue;
    }
    if (table.rule == pb::MatrixSpec::WINDOW_ADAGRAD &&
        table.l1.value_or(options.l1.value_or(0)) > 0) {
      return absl::InvalidArgumentError(
          absl::StrCat("matrix '", table.name,
                       "' cannot have both 'from' and l1, which would shrink its vectors"));
    }
    pb::MatrixSpec matrix;
    matrix.set_name(table.name);
    matrix.set_rows(table.size.value_or(0));
    matrix.set_width(table.width);
    matrix.set_rule(table.rule);
    matrix.set_bfloat16(table.bfloat16 && IsEmbedding(matrix));  // Others are refused later.
    NJ_ASSIGN_OR_RETURN(sources.emplace_back(), VectorSource::Open(table.from, matrix, input));
  }
  return sources;
}

absl::StatusOr<bool> HasOtherVectors(const JobOptions& options, const pb::JobSpec& job) {
  const auto& sources = job.vectors().sources();
  for (const MatrixOptions& table : options.matrix_tables) {
    if (!sources.contains(table.name)) continue;
    const absl::StatusOr<uint64_t> digest = VectorSource::DigestOf(table.from);
    if (IsTransient(digest.status())) return digest.status();
    if (digest.ok() && *digest != sources.at(table.name)) return true;
  }
  return false;
}

}  // namespace nightjar
