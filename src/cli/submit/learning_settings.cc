#include "cli/submit/learning_settings.h"

#include "core/table/matrix_spec.h"
#include "learn/models/deep/kind.h"
#include "learn/models/fm/kind.h"
#include "learn/models/fm/machine.h"
#include "registry/model_io/features.h"
#include "registry/model_io/heirs.h"

namespace nightjar {
namespace {

// What the user has named for one matrix.
struct NamedSettings {
  bool learning_rate = false;
  bool l1 = false;
  bool l2 = false;
};

NamedSettings NamedFor(const JobOptions& options, const pb::JobSpec& job, int matrix) {
  if (matrix >= LinearMatrices(job)) return {.l2 = options.l2.has_value()};
  const MatrixOptions* table = options.TableOf(job.matrices(matrix));
  return {options.learning_rate || (table != nullptr && table->learning_rate),
          options.l1 || (table != nullptr && table->l1),
          options.l2 || (table != nullptr && table->l2)};
}

// Adam and Shampoo take the same settings. But a network has a default rate for each, so only a
// rate that was chosen passes from one to the other.
bool SettingsCarryOver(const pb::JobSpec& job, const pb::MatrixSpec& before,
                       const pb::MatrixSpec& now) {
  if (before.rule() == now.rule()) return true;
  const bool has_network = job.model() == pb::JobSpec::DEEP || job.has_module();
  return UsesAdam(before) && UsesAdam(now) &&
         !(has_network && before.learning_rate() == DefaultLayerRate(before.rule()));
}

}  // namespace

void KeepLearningSettings(const JobOptions& options, const Manifest& parent, pb::JobSpec& job) {
  const pb::JobSpec& old = parent.job();
  // Models from before versions do not record this penalty.
  if (!options.l2 && parent.number != 0 && !job.series().default_l2()) {
    job.set_factor_l2(old.factor_l2());
  }
  const float growth = GradientGrowth(old, job);
  const auto keep = [&](const pb::MatrixSpec& before, int heir) {
    pb::MatrixSpec& matrix = *job.mutable_matrices(heir);
    if (!SettingsCarryOver(job, before, matrix)) return;
    const NamedSettings named = NamedFor(options, job, heir);
    // No option sets the rate of a deep model's embeddings, which suits each job's length.
    const bool has_own_rate = job.model() == pb::JobSpec::DEEP && heir == kEmbeddingMatrix;
    if (!named.learning_rate && !has_own_rate) matrix.set_learning_rate(before.learning_rate());
    if (!named.l1) matrix.set_l1(growth * before.l1());
    if (!named.l2) matrix.set_l2(growth * before.l2());
    matrix.set_beta(growth * before.beta());
  };
  for (int i = 0; const int heir : Heirs(old, job)) {
    if (heir != kNoHeir) keep(old.matrices(i), heir);
    ++i;
  }
  // Matrices that --matrices adds are like the first. A new table has the job's own settings.
  for (int i = LinearMatrices(old); options.matrix_tables.empty() && i < LinearMatrices(job); ++i) {
    keep(old.matrices(0), i);
  }
  if (job.model() == pb::JobSpec::FM && old.model() == pb::JobSpec::FM) {
    ApplyBetaShare(FactorBetaShare(job) / FactorBetaShare(old), job);
  }
  if (job.model() == pb::JobSpec::FM && old.model() == pb::JobSpec::LR && !options.l2) {
    job.mutable_matrices(LinearMatrices(job))->set_l2(job.matrices(0).l2());
  }
}

}  // namespace nightjar
