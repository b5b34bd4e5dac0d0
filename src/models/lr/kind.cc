#include "models/lr/kind.h"

#include "input/more_rows.h"
#include "models/feature_matrices.h"
#include "models/lr/logistic.h"
#include "models/table_sizing.h"
#include "models/value_scales.h"

namespace nightjar {
namespace {

absl::Status ScaleValues(const ModelRequest& request, pb::InputSpec& input) {
  if (request.previous != nullptr) {
    ExtendValueScales(request.input.sample, request.previous->input(), input);
  } else if (HasUnitsOfTheirOwn(request.input.sample)) {
    NJ_ASSIGN_OR_RETURN(const Rows more, SampleMoreRows(request.input, 32 << 20));
    ChooseValueScales(more, input);
  } else {
    ChooseValueScales(request.input.sample, input);
  }
  return absl::OkStatus();
}

class Logistic : public ModelKind {
 public:
  ModelTraits traits() const override {
    return {.score = ScoreType::kLogOdds, .hashes_features = true};
  }

  absl::Status CheckFormat(pb::InputSpec::Format format) const override {
    if (format != pb::InputSpec::RATINGS) return absl::OkStatus();
    return absl::InvalidArgumentError("--model lr predicts clicks: use --model mf for ratings");
  }

  absl::Status Configure(const ModelRequest& request, pb::JobSpec& job) const override {
    if (job.input().format() == pb::InputSpec::LIBSVM) {
      NJ_RETURN_IF_ERROR(ScaleValues(request, *job.mutable_input()));
    }
    return AddFeatureMatrices(request.options, AdaGradMatrix(request, job.input()),
                              DefaultWeights(request, job.replicas()), job);
  }

  std::unique_ptr<Batch> NewBatch(const pb::JobSpec& job) const override {
    return std::make_unique<LogisticBatch>(job);
  }
};

}  // namespace

const ModelKind& LogisticKind() {
  static const Logistic kind;
  return kind;
}

}  // namespace nightjar
