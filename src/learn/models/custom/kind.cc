#include "learn/models/custom/kind.h"

#include "learn/models/feature_matrices.h"

namespace nightjar {
namespace {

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
        matrix.set_expire_after(
            table.expire_after.value_or(request.options.expire_after.value_or(0)));
      } else if (table.expire_after) {
        return absl::InvalidArgumentError("matrix " + table.name +
                                          ": only a matrix without a size has expire-after");
      }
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
