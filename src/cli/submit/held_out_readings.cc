#include "cli/submit/held_out_readings.h"

#include <absl/container/flat_hash_set.h>

#include "learn/models/model_kind.h"
#include "registry/model_io/warm_start.h"
#include "serving/predict/other_readings.h"

namespace nightjar {
namespace {

struct SampledReadings {
  int64_t texts = 0;   // How many of the values the training sample has as they are written,
  int64_t others = 0;  // and how many in their other reading.
};

SampledReadings FindInSample(const InputSurvey& train, int column, const OtherReadings& readings) {
  const std::string& source = train.spec.encodings(column).source();
  // A column's last feature, such as COL.text, tells the most spellings apart.
  int last = PlainColumns(train.spec) - 1;
  while (train.spec.encodings(last).source() != source) --last;
  const ColumnEncoder encoder(train.spec.columns(last), train.spec.encodings(last));
  const bool is_list = encoder.type() == pb::ColumnEncoding::LIST;
  const std::vector<Feature>& features =
      is_list ? train.sample.features : train.sample.columns[last];
  const absl::flat_hash_set<std::optional<Feature>> sampled(features.begin(), features.end());
  const auto count = [&](const std::string& text) {
    return sampled.contains(is_list ? encoder.EncodeItem(text) : encoder.Encode(text)) ? 1 : 0;
  };
  SampledReadings found;
  for (const auto& [text, other] : readings) {
    found.texts += count(text);
    found.others += count(other);
  }
  return found;
}

// Null for a custom worker's model, since only its program knows which weights a value has.
absl::StatusOr<std::unique_ptr<Model>> LoadBuiltInParent(const std::string& init) {
  if (init.empty()) return nullptr;
  NJ_ASSIGN_OR_RETURN(const pb::JobSpec job, ReadModelJob(init));
  if (job.model() == pb::JobSpec::CUSTOM) return nullptr;
  return Model::Load(init);
}

std::optional<int> FindTextColumn(const Model* model, const std::string& name) {
  if (model == nullptr) return std::nullopt;
  const pb::InputSpec& spec = model->job().input();
  for (int column = 0; column < spec.columns_size(); ++column) {
    if (spec.columns(column) == name && HoldsTexts(spec.encodings(column))) return column;
  }
  return std::nullopt;
}

}  // namespace

absl::Status CheckHeldOutReadings(const InputSurvey& train, const InputSurvey& eval,
                                  const std::string& init) {
  std::unique_ptr<Model> parent;
  for (int column = 0; column < std::ssize(eval.columns) && train.sample.size() > 0; ++column) {
    const OtherReadings& readings = eval.columns[column].other_readings;
    if (readings.empty()) continue;
    const SampledReadings sampled = FindInSample(train, column, readings);
    if (4 * sampled.texts > std::ssize(readings)) continue;
    const std::string& source = train.spec.encodings(column).source();
    bool is_misread = sampled.others > 2 * sampled.texts;
    if (!parent) {
      NJ_ASSIGN_OR_RETURN(parent, LoadBuiltInParent(init));
    }
    if (const std::optional<int> place = FindTextColumn(parent.get(), train.spec.columns(column))) {
      const std::unique_ptr<Batch> batch = NewBatch(parent->job());
      NJ_RETURN_IF_ERROR(CheckOtherReadings(*parent, *place, readings, *batch));
      NJ_ASSIGN_OR_RETURN(const bool learnt, HasLearntAsWritten(*parent, *place, readings, *batch));
      if (learnt) is_misread = false;
    }
    if (is_misread) return RefuseOtherReadings(source, readings);
  }
  return absl::OkStatus();
}

}  // namespace nightjar
