#include "submit/learning_settings.h"

#include "model_io/features.h"

namespace nightjar {

void KeepLearningSettings(const JobOptions& options, const Manifest& parent, pb::JobSpec& job) {
  const pb::JobSpec& old = parent.job();
  // Models from before versions do not record this penalty.
  if (!options.l2 && parent.number != 0) job.set_factor_l2(old.factor_l2());
  std::vector<MatrixOptions> tables = options.matrix_tables;
  tables.resize(job.matrices_size());
  for (int i = 0; i < LinearMatrices(job); ++i) {
    const pb::MatrixSpec& before = old.matrices(std::min(i, LinearMatrices(old) - 1));
    pb::MatrixSpec& matrix = *job.mutable_matrices(i);
    if (matrix.rule() != before.rule()) continue;
    if (!options.learning_rate && !tables[i].learning_rate) {
      matrix.set_learning_rate(before.learning_rate());
    }
    if (!options.l1 && !tables[i].l1) matrix.set_l1(before.l1());
    if (!options.l2 && !tables[i].l2) matrix.set_l2(before.l2());
    matrix.set_beta(before.beta());
  }
  if (const int factors = LinearMatrices(job); factors < job.matrices_size()) {
    job.mutable_matrices(factors)->set_l2(job.matrices(0).l2());
  }
}

}  // namespace nightjar
