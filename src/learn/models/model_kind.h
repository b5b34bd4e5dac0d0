// All that the rest of the system knows about a kind of model. To add one, implement ModelKind,
// Batch and Formula in a folder of their own, add a value to JobSpec::Model, and list it in
// model_kind.cc and formula.cc.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "data/input/plan/planner.h"
#include "learn/models/batch.h"
#include "learn/models/model_choices.h"
#include "registry/model_io/metrics.h"

namespace nightjar {

struct ModelTraits {
  std::optional<ScoreType> score;  // Empty if rows cannot be scored. It also picks the metrics.
  // The user's program is the worker. Only it knows what the labels and columns mean and how to
  // score a row, and its code may have changed since the last job.
  bool custom_worker = false;
  bool infers_types = true;  // Otherwise the values themselves matter, so each is a category.
  bool takes_rank = false;
  bool hashes_features = false;  // Into a table that may grow, and whose weights may expire.
  bool has_day_levels = false;   // See learn/calibration/level_table.h.
  // It has dense layers, which travel whole in every step, and an input for each column.
  bool has_network = false;
  uint32_t octave_bits = 0;  // Of a new numeric column: see ColumnEncoding.
  // How often in a job the weights must go from a read to a read that reflects its push. The
  // default step is the largest that allows this.
  uint32_t round_trips = 80;
  // Unless this is 0, a few tasks work in lockstep, at staleness 0, and take this many steps each.
  // Every step is then a round trip, so steps are several times as large.
  uint32_t lockstep_steps = 0;
};

// What a model's settings are chosen from.
struct ModelRequest {
  const ModelChoices& options;
  const InputSurvey& input;
  uint64_t memory_bytes = 0;              // Of all machines together.
  const pb::JobSpec* previous = nullptr;  // The job that trained the --init model.
};

// The rank of --rank, or else `usual`. A warm start has no choice: factors cannot change their
// length, so it has `inherited`, that of the --init model's factors if it has any.
absl::StatusOr<uint32_t> ChooseRank(const ModelRequest& request, std::optional<uint32_t> inherited,
                                    uint32_t usual);

// Stateless, so any thread may use it.
class ModelKind {
 public:
  virtual ~ModelKind() = default;

  virtual ModelTraits traits() const = 0;
  // These two refuse in words for the user.
  virtual absl::Status CheckFormat(pb::InputSpec::Format /*format*/) const { return {}; }
  // Adds the matrices and the learning settings to a job that has its input and its shape.
  virtual absl::Status Configure(const ModelRequest& request, pb::JobSpec& job) const = 0;
  // The model of a warm start has already learnt from `earlier_rows`.
  virtual uint32_t DefaultEpochs(uint64_t /*rows*/, uint64_t /*earlier_rows*/) const { return 1; }

  // Whether NewBatch can work with `job`, which may come from a damaged file.
  virtual bool Accepts(const pb::JobSpec& /*job*/) const { return true; }
  // The keys, gradients and scores of a step's rows. `job` must outlive the batch.
  virtual std::unique_ptr<Batch> NewBatch(const pb::JobSpec& job) const = 0;

  // Whether Calibrate must run between training and export. By default, if the job keeps a level
  // sample, and it then sets a click model's level. `sample` has the sums of that sample's scores.
  virtual bool NeedsCalibration(const pb::JobSpec& job) const { return job.has_level_sample(); }
  virtual pb::Calibration Calibrate(const pb::JobSpec& job, const pb::EvalSums& sample,
                                    const pb::TrainedTotals& totals) const;
};

// A model that this program does not know counts as a custom worker's.
const ModelKind& KindOf(pb::JobSpec::Model model);
inline bool HasCustomWorker(pb::JobSpec::Model model) {
  return KindOf(model).traits().custom_worker;
}
// A PyTorch module gets a level table only with --event-time, since scorers then need that column.
inline bool HasLevelTable(pb::JobSpec::Model model, const pb::InputSpec& input) {
  return model == pb::JobSpec::TORCH ? !input.event_time().empty()
                                     : KindOf(model).traits().has_day_levels;
}
inline std::unique_ptr<Batch> NewBatch(const pb::JobSpec& job) {
  return KindOf(job.model()).NewBatch(job);
}

// The choices of --model, and their spellings.
std::vector<pb::JobSpec::Model> BuiltInModels();
std::string ModelName(pb::JobSpec::Model model);

}  // namespace nightjar
