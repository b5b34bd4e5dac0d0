#include "learn/models/torch/kind.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "data/input/encode/column_names.h"
#include "data/input/encode/values.h"
#include "data/input/read/level_sample.h"
#include "job/module.h"
#include "job/outputs.h"
#include "learn/calibration/output_levels.h"
#include "learn/calibration/probe.h"
#include "learn/models/column_averages.h"
#include "learn/models/deep/kind.h"
#include "learn/models/deep/layout.h"
#include "learn/models/feature_matrices.h"
#include "learn/models/table_sizing.h"
#include "learn/models/torch/module_batch.h"

namespace nightjar {
namespace {

absl::Status CheckModuleContinues(const pb::JobSpec& parent, const pb::ModuleSpec& module,
                                  const pb::JobSpec& job) {
  const auto refuse = [&](const auto&... reason) {
    return absl::InvalidArgumentError(absl::StrCat("cannot start from ", job.init(), reason...));
  };
  if (!CheckModuleFits(parent).ok()) return refuse(", which holds no PyTorch module");
  if (const std::optional<std::string> change = ModuleChange(parent.module(), module)) {
    return refuse(
        ", since the module has changed: ", *change,
        ". Train a new model, without --init. With --init-tables it keeps the embeddings");
  }
  for (int matrix = 0; const pb::ModuleTable& table : module.tables()) {
    const float scale = parent.matrices(matrix++).init_scale();
    if (table.init_scale() == scale) continue;
    return refuse(": '", table.name(), "' has init_scale ", scale, " there, but ",
                  table.init_scale(),
                  " here. Its noise is part of the model, so keep that value, "
                  "or train a new model, without --init");
  }
  const std::optional<std::string> redrawn = OtherSketch(parent.module(), module);
  if (!redrawn || parent.seed() == job.seed()) return absl::OkStatus();
  return refuse(": '", *redrawn, "' had other values under its --seed ", parent.seed(),
                ". Keep that seed, or train a new model, without --init");
}

// A table would want buckets of a price, and a row for each shoe size. Only the user knows which.
absl::Status CheckEmbeddedNumbers(const pb::ModuleSpec& module, const pb::InputSpec& input) {
  if (input.format() != pb::InputSpec::CSV) return absl::OkStatus();
  const NameIndex categories({input.categorical().begin(), input.categorical().end()});
  const auto is_category = [&](const std::string& name) {
    return categories.Find(name).has_value();
  };
  // AddModuleInput has appended the others to those that the user declared.
  const auto added = module.numbers_size() - std::ranges::count_if(module.numbers(), is_category);
  const NameIndex declared({input.numeric().begin(), input.numeric().end() - added});
  const NameIndex raw({input.numeric().end() - added, input.numeric().end()});
  for (const pb::ModuleTable& table : module.tables()) {
    for (const std::string& name : table.columns()) {
      if (!raw.Find(name) || declared.Find(name)) continue;
      return absl::InvalidArgumentError(absl::StrCat(
          "'", table.name(), "' embeds the column ", Excerpt(name),
          ", which Numbers reads too. In the job file, list it under 'categorical' for a row for "
          "each value, or under 'numeric' for a row for each range of values"));
    }
  }
  return absl::OkStatus();
}

absl::Status CheckModuleOptions(const ModelRequest& request, const pb::JobSpec& job) {
  const ModelChoices& options = request.options;
  if (options.weights || options.matrices || options.width || !options.layers.empty() ||
      options.cross_layers || options.l1) {
    return absl::InvalidArgumentError(
        "--weights, --matrices, --width, --layers, --cross-layers and --l1 are not for a PyTorch "
        "module, which has its own shape. Its constructor gets each --param");
  }
  uint64_t values = 0;
  for (const pb::ModuleTensor& tensor : options.module.tensors()) {
    if (tensor.follows()) continue;
    values += tensor.rows() * tensor.width() / std::max(tensor.value_bytes(), 1U);
    if (values <= kMostNetworkWeights) continue;
    return absl::InvalidArgumentError(absl::StrCat(
        "with '", tensor.name(), "', the module has over ", kMostNetworkWeights,
        " values, which every worker holds. Keep large tables in a nightjar.torch.Embedding"));
  }
  return request.previous != nullptr ? CheckModuleContinues(*request.previous, options.module, job)
                                     : CheckEmbeddedNumbers(options.module, job.input());
}

// The input's own names for the categories that the module also reads as numbers.
void NoteNumberedCategories(const pb::ModuleSpec& module, pb::InputSpec& input) {
  const NameIndex columns({input.columns().begin(), input.columns().end()});
  const NameIndex categories({input.categorical().begin(), input.categorical().end()});
  for (const std::string& name : module.numbers()) {
    const std::optional<uint32_t> place = columns.Find(name);
    if (place && categories.Find(name)) input.add_numbered_categories(columns.names()[*place]);
  }
}

// Adds what the first night of a series settles for all later ones.
void SettleModuleSeries(const ModelRequest& request, uint64_t seed, pb::ModuleSpec& module) {
  if (request.previous == nullptr) {
    module.set_base_odds(InitialBias(request.input.sample));
    module.set_first_seed(seed);
    for (pb::ModuleTable& table : *module.mutable_tables()) table.set_parts_columns(true);
    return;
  }
  const pb::ModuleSpec& parent = request.previous->module();
  module.set_base_odds(parent.base_odds());
  if (parent.has_first_seed()) module.set_first_seed(parent.first_seed());
  for (int table = 0; table < module.tables_size(); ++table) {
    module.mutable_tables(table)->set_parts_columns(parent.tables(table).parts_columns());
  }
}

// The sampled ids of the table's columns, without the items of lists.
Rows SampleOfTable(const InputSurvey& input, const pb::ModuleTable& table) {
  const NameIndex columns({input.spec.columns().begin(), input.spec.columns().end()});
  const Rows& all = input.largest_sample();
  Rows sample{.labels = all.labels};
  for (const std::string& name : table.columns()) {
    const uint32_t place = columns.Find(name).value_or(UINT32_MAX);
    if (place < all.columns.size()) sample.columns.push_back(all.columns[place]);
  }
  return sample;
}

// The constants are measured in journal/pytorch.md.
void AddModuleTable(const ModelRequest& request, const pb::ModuleTable& table, pb::JobSpec& job) {
  pb::MatrixSpec& matrix = *job.add_matrices();
  matrix.set_name(table.name());
  matrix.set_width(table.width());
  matrix.set_rule(pb::MatrixSpec::ROWWISE_ADAGRAD);
  matrix.set_bfloat16(true);
  matrix.set_learning_rate(0.15F);
  matrix.set_beta(1.3F);
  matrix.set_l2(request.options.l2.value_or(0) / job.series().weight_unit());
  matrix.set_init_scale(table.init_scale());
  // At full rate, the frequent ids would swing together on the first steps' late gradients, which
  // kills the network's units, and would keep the chance of the last steps' clicks.
  pb::RateSchedule& schedule = *matrix.mutable_schedule() = LinearSchedule(request, job);
  schedule.set_falling_rows(schedule.job_rows() / 4);
  SetExpiry(request, matrix);
  // A shorter time would take rows from a frozen table.
  if (request.previous != nullptr && (table.frozen() || !request.options.expire_after)) {
    matrix.set_expire_after(request.previous->matrices(job.matrices_size() - 1).expire_after());
  }
  PlanAdmission(request, SampleOfTable(request.input, table),
                table.min_count() > 0 ? table.min_count() : request.options.min_count, job);
}

pb::MatrixSpec MatrixOfValues(const ModelRequest& request, const pb::JobSpec& job,
                              const pb::ModuleTensor& tensor) {
  pb::MatrixSpec matrix;
  matrix.set_name(tensor.name());
  matrix.set_rows(tensor.rows());
  matrix.set_width(tensor.width());
  if (tensor.role() == pb::ModuleTensor::TRAINED) SetLayerOptimizer(request, job, matrix);
  return matrix;
}

// About how many a row has. Each item of a list counts as embedded by the widest table.
size_t EmbeddedValues(const ModelRequest& request) {
  size_t values = 0;
  size_t widest = 0;
  for (const pb::ModuleTable& table : request.options.module.tables()) {
    values += size_t{table.width()} * table.columns_size();
    widest = std::max<size_t>(widest, table.width());
  }
  const size_t items = request.input.sample.features.size() / (request.input.sample.size() + 1);
  return values + widest * items;
}

// The module has base_odds for a start, so its bias begins at 0.
absl::Status PlanModuleLevel(const ModelRequest& request, pb::JobSpec& job) {
  const Rows& sample = request.input.sample;
  const size_t fit = RowsOfNewProbe(job.input(), sample, OutputCount(job.input()));
  if (fit < kFewestProbeRows) {
    return absl::InvalidArgumentError(absl::StrCat(
        "the level table of --event-time must keep ", kFewestProbeRows, " rows, and only ", fit,
        " as long as these fit. Shorten the lists, or train a series without --event-time"));
  }
  InheritAveragesOfOutputs(request.previous, job);
  // As in `deep`, what rows teach their own ids cancels in one pass over unweighted clicks.
  const bool keeps_slopes =
      !sample.weights.empty() || job.input().outputs_size() > 1 || job.epochs() > 1;
  *job.mutable_level_sample() =
      PlanLevelSample(sample, request.input.estimated_rows, job.epochs(), job.servers(),
                      /*gradients_of_feature=*/0, keeps_slopes ? EmbeddedValues(request) : 0);
  job.mutable_level_sample()->set_keeps_slopes(keeps_slopes);
  return absl::OkStatus();
}

class Torch : public ModelKind {
 public:
  ModelTraits traits() const override {
    ModelTraits traits = KindOf(pb::JobSpec::DEEP).traits();
    traits.custom_worker = true;
    traits.infers_types = false;
    traits.has_day_levels = false;  // But see HasLevelTable.
    traits.octave_bits =
        1;  // Finer buckets overfit, unless neighbours learn together as deep's do.
    return traits;
  }

  absl::Status Configure(const ModelRequest& request, pb::JobSpec& job) const override {
    NJ_RETURN_IF_ERROR(CheckModuleOptions(request, job));
    pb::ModuleSpec& module = *job.mutable_module() = request.options.module;
    SettleModuleSeries(request, job.seed(), module);
    NoteNumberedCategories(module, *job.mutable_input());
    job.mutable_series()->set_weight_unit(UnitOfSeries(request));
    for (const pb::ModuleTable& table : module.tables()) {
      AddModuleTable(request, table, job);
    }
    for (const pb::ModuleTensor& tensor : module.tensors()) {
      *job.add_matrices() = MatrixOfValues(request, job, tensor);
    }
    NJ_RETURN_IF_ERROR(CheckModuleFits(job));
    return HasLevelTable(job.model(), job.input()) ? PlanModuleLevel(request, job)
                                                   : absl::OkStatus();
  }

  pb::Calibration Calibrate(const pb::JobSpec& job, const pb::EvalSums& sample,
                            const pb::TrainedTotals& totals) const override {
    return CalibrateOutputs(job, sample, totals);
  }

  bool Accepts(const pb::JobSpec& /*job*/) const override { return false; }
  std::unique_ptr<Batch> NewBatch(const pb::JobSpec& /*job*/) const override { return nullptr; }
};

// The input column behind one that a table embeds. A timestamp T also gives T.weekday.
const std::string& SourceOfEmbedded(const std::string& name, const pb::InputSpec& input) {
  const auto gives = [&](const std::string& time) { return time + ".weekday" == name; };
  if (gives(input.event_time())) return input.event_time();
  const auto time = std::ranges::find_if(input.timestamps(), gives);
  return time == input.timestamps().end() ? name : *time;
}

}  // namespace

const ModelKind& TorchKind() {
  static const Torch kind;
  return kind;
}

absl::Status AddModuleInput(const pb::ModuleSpec& module, pb::InputSpec& input) {
  const bool has_names = input.format() == pb::InputSpec::CSV;
  if (!has_names && (input.format() != pb::InputSpec::CRITEO || !module.labels().empty())) {
    return absl::InvalidArgumentError(
        "a PyTorch module reads --format csv or parquet, or criteo if it has one label");
  }
  if (!input.shares().empty()) {
    return absl::InvalidArgumentError(
        "--share is not for a PyTorch module: give its Embedding shared=True");
  }
  Names read(module.numbers().begin(), module.numbers().end());
  for (const pb::ModuleTable& table : module.tables()) {
    if (table.shared()) input.add_shares(absl::StrJoin(table.columns(), ","));
    for (const std::string& name : table.columns()) read.push_back(SourceOfEmbedded(name, input));
  }
  for (const pb::ModuleVector& vector : module.vectors()) {
    if (!has_names) return absl::InvalidArgumentError("a Vector reads --format csv or parquet");
    read.push_back(vector.column());
    input.add_vectors(vector.column());
  }
  if (read.empty()) {
    return absl::InvalidArgumentError(
        "the module reads no column: give it an Embedding, EmbeddingBag, Numbers or Vector of "
        "nightjar.torch");
  }
  for (const std::string& label : module.labels()) {
    if (std::ranges::count(read, label) > 0) {
      return absl::InvalidArgumentError(
          absl::StrCat("the module reads ", Excerpt(label), ", which is one of its labels"));
    }
    input.add_ignore(label);
  }
  if (!has_names) return absl::OkStatus();
  const NameIndex categories({input.categorical().begin(), input.categorical().end()});
  for (const std::string& name : module.numbers()) {
    if (!categories.Find(name)) input.add_numeric(name);
  }
  // So that scored rows need no other column. Those of a cross are the user's to choose.
  if (input.features().empty() && input.crosses().empty()) {
    input.mutable_features()->Add(read.begin(), read.end());
  }
  return absl::OkStatus();
}

absl::Status AddEventTime(const pb::ModuleSpec& module, const pb::InputSpec& previous,
                          pb::InputSpec& input) {
  if (input.event_time().empty()) input.set_event_time(previous.event_time());
  const std::string& time = input.event_time();
  if (time.empty()) return absl::OkStatus();
  // The probe finds what a model makes of a weekday by swapping that feature. A module could work
  // the weekday out from a raw number, and that would go unmeasured.
  if (!module.numbers().empty() || !module.vectors().empty()) {
    return absl::InvalidArgumentError(absl::StrCat(
        "--event-time is not for a module with Numbers or a Vector, because its levels would be "
        "wrong if those told the day. Give ",
        Excerpt(module.numbers().empty() ? module.vectors(0).column() : module.numbers(0)),
        module.numbers().empty() ? " to --model deep" : " to an Embedding, with --numeric",
        ", or train a series without --event-time"));
  }
  if (input.format() != pb::InputSpec::CSV) return absl::OkStatus();
  // AddModuleInput has not known an inherited time, and has taken its weekday for an input column.
  std::ranges::replace(*input.mutable_features(), time + ".weekday", time);
  const auto is_among = [&](const auto& names) {
    return NameIndex({names.begin(), names.end()}).Find(time).has_value();
  };
  if (!is_among(input.timestamps())) input.add_timestamps(time);
  if (!input.features().empty() && !is_among(input.features())) input.add_features(time);
  return absl::OkStatus();
}

}  // namespace nightjar
