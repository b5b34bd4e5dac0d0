#include "learn/models/custom/kind.h"

#include <algorithm>

#include "core/protocol/shard_map.h"
#include "core/table/matrix_spec.h"
#include "learn/models/feature_matrices.h"

namespace nightjar {
namespace {

// The job's --l1 and --l2 are for its AdaGrad matrices.
void SetAdamDefaults(const ModelRequest& request, pb::MatrixSpec& matrix) {
  matrix.set_learning_rate(request.options.learning_rate.value_or(0.001F));
  matrix.set_beta(1e-8F);
  matrix.clear_l1();
  matrix.clear_l2();
}

absl::Status Schedule(const ModelRequest& request, const pb::JobSpec& job, const std::string& name,
                      pb::MatrixSpec& matrix) {
  if ((!UsesAdam(matrix) && !IsEmbedding(matrix)) || request.input.estimated_rows == 0) {
    return absl::InvalidArgumentError(
        "matrix " + name +
        ": a schedule needs --data, and the rule adam, shampoo or rowwise-adagrad");
  }
  *matrix.mutable_schedule() = LinearSchedule(request, job);
  return absl::OkStatus();
}

// As the table, the job or the parent's matrix of that name says. 0 is never.
uint32_t ExpiryOf(const ModelRequest& request, const MatrixOptions& table) {
  if (table.expire_after) return *table.expire_after;
  if (request.options.expire_after) return *request.options.expire_after;
  if (request.previous == nullptr) return 0;
  const auto& before = request.previous->matrices();
  const auto found = std::ranges::find(before, table.name, &pb::MatrixSpec::name);
  return found == before.end() ? 0 : found->expire_after();
}

class Custom : public ModelKind {
 public:
  // The worker scores held-out rows itself. A margin is what the click formats expect of it.
  ModelTraits traits() const override {
    return {.score = ScoreType::kLogOdds, .custom_worker = true, .infers_types = false};
  }

  absl::Status Configure(const ModelRequest& request, pb::JobSpec& job) const override {
    for (const MatrixOptions& table : request.options.matrix_tables) {
      pb::MatrixSpec matrix = AdaGradMatrix(request, job.input());
      matrix.set_width(table.width);
      matrix.set_rule(table.rule);
      matrix.set_init_scale(table.init_scale);
      matrix.set_bfloat16(table.bfloat16);
      matrix.set_min_count(table.min_count);
      if (!table.size) {
        matrix.set_expire_after(ExpiryOf(request, table));
        matrix.set_age(matrix.expire_after() > 0 ? 1 : 0);
      } else if (table.expire_after) {
        return absl::InvalidArgumentError("matrix " + table.name +
                                          ": only a matrix without a size has expire-after");
      }
      if (UsesAdam(matrix)) SetAdamDefaults(request, matrix);
      if (table.rate_falls) NJ_RETURN_IF_ERROR(Schedule(request, job, table.name, matrix));
      NJ_RETURN_IF_ERROR(AddTable(table, matrix, job));
    }
    if (!job.matrices().empty()) return absl::OkStatus();
    return absl::InvalidArgumentError("a custom worker's job file needs a [[matrix]] table");
  }

  bool Accepts(const pb::JobSpec& /*job*/) const override { return false; }
  std::unique_ptr<Batch> NewBatch(const pb::JobSpec& /*job*/) const override { return nullptr; }
};

}  // namespace

const ModelKind& CustomKind() {
  static const Custom kind;
  return kind;
}

}  // namespace nightjar
