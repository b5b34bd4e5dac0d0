#include "learn/models/model_kind.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

#include "learn/calibration/level.h"
#include "learn/models/count/kind.h"
#include "learn/models/custom/kind.h"
#include "learn/models/deep/kind.h"
#include "learn/models/fm/kind.h"
#include "learn/models/lr/kind.h"
#include "learn/models/mf/kind.h"
#include "learn/models/torch/kind.h"

namespace nightjar {
namespace {

constexpr std::pair<pb::JobSpec::Model, const ModelKind& (*)()> kBuiltIn[] = {
    {pb::JobSpec::LR, LogisticKind},    {pb::JobSpec::FM, MachineKind},
    {pb::JobSpec::DEEP, DeepKind},      {pb::JobSpec::MF, FactorizationKind},
    {pb::JobSpec::COUNT, CountingKind},
};

}  // namespace

absl::StatusOr<uint32_t> ChooseRank(const ModelRequest& request, std::optional<uint32_t> inherited,
                                    uint32_t usual) {
  const uint32_t rank = request.options.rank.value_or(inherited.value_or(usual));
  if (!inherited || rank == *inherited) return rank;
  return absl::InvalidArgumentError(absl::StrCat("--rank is ", rank,
                                                 ", but the model of --init has rank ", *inherited,
                                                 ". Leave out --rank, or train a new model"));
}

pb::Calibration ModelKind::Calibrate(const pb::JobSpec& job, const pb::EvalSums& sample,
                                     const pb::TrainedTotals& totals) const {
  return CalibrateWeights(job, sample, totals);
}

const ModelKind& KindOf(pb::JobSpec::Model model) {
  for (const auto& [listed, kind] : kBuiltIn) {
    if (listed == model) return kind();
  }
  return model == pb::JobSpec::TORCH ? TorchKind() : CustomKind();
}

std::vector<pb::JobSpec::Model> BuiltInModels() {
  std::vector<pb::JobSpec::Model> models;
  for (const auto& [model, kind] : kBuiltIn) models.push_back(model);
  return models;
}

std::string ModelName(pb::JobSpec::Model model) {
  return absl::AsciiStrToLower(pb::JobSpec::Model_Name(model));
}

}  // namespace nightjar
