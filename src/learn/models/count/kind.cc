#include "learn/models/count/kind.h"

#include "learn/models/count/counting.h"
#include "learn/models/feature_matrices.h"

namespace nightjar {
namespace {

class Counting : public ModelKind {
 public:
  // What it pushes does not depend on what it reads.
  ModelTraits traits() const override { return {.infers_types = false, .round_trips = 1}; }

  absl::Status Configure(const ModelRequest& request, pb::JobSpec& job) const override {
    pb::MatrixSpec counts;
    counts.set_width(1);
    counts.set_rule(pb::MatrixSpec::INTEGER_SUM);
    return AddFeatureMatrices(request, counts, kEveryKey, job);
  }

  std::unique_ptr<Batch> NewBatch(const pb::JobSpec& job) const override {
    return std::make_unique<CountingBatch>(job);
  }
};

}  // namespace

const ModelKind& CountingKind() {
  static const Counting kind;
  return kind;
}

}  // namespace nightjar
