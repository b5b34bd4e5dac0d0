#include "learn/models/torch/module_batch.h"

#include <absl/strings/str_cat.h>

#include <map>
#include <numeric>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/column_names.h"
#include "data/input/encode/raw_numbers.h"
#include "data/input/encode/values.h"
#include "job/module.h"
#include "learn/calibration/day_levels.h"
#include "learn/models/lr/kernels.h"
#include "learn/models/output_slopes.h"
#include "learn/models/served_matrix.h"
#include "registry/model_io/features.h"

namespace nightjar {
namespace {

bool MatricesFitModule(const pb::JobSpec& job) {
  const pb::ModuleSpec& module = job.module();
  if (job.matrices_size() != module.tables_size() + module.tensors_size()) return false;
  auto matrix = job.matrices().begin();
  const auto next_is = [&](uint64_t rows, uint32_t width) {
    const pb::MatrixSpec& next = *matrix++;
    return next.rows() == rows && next.width() == width &&
           next.rule() != pb::MatrixSpec::INTEGER_SUM;
  };
  return std::ranges::all_of(module.tables(),
                             [&](const auto& table) { return next_is(0, table.width()); }) &&
         std::ranges::all_of(module.tensors(), [&](const auto& tensor) {
           return next_is(tensor.rows(), tensor.width()) &&
                  (tensor.role() != pb::ModuleTensor::AVERAGED || tensor.width() > 2);
         });
}

}  // namespace

absl::Status CheckModuleFits(const pb::JobSpec& job) {
  const pb::InputSpec& input = job.input();
  NJ_RETURN_IF_ERROR(CheckEncodings(input));
  if (!MatricesFitModule(job)) return absl::DataLossError("the matrices are not the module's");
  const NameIndex columns({input.columns().begin(), input.columns().end()});
  for (const pb::ModuleTable& table : job.module().tables()) {
    for (const std::string& name : table.columns()) {
      if (columns.Find(name)) continue;
      return absl::InvalidArgumentError(absl::StrCat("'", table.name(), "' embeds the column ",
                                                     Excerpt(name), ", but the features are ",
                                                     ListNames(columns.names())));
    }
  }
  for (const pb::ModuleVector& vector : job.module().vectors()) {
    const std::optional<uint32_t> place = columns.Find(vector.column());
    const size_t width = place ? VectorWidth(input.encodings(static_cast<int>(*place))) : 0;
    if (width > 0 && width == vector.width()) continue;
    return absl::InvalidArgumentError(absl::StrCat(
        "the module reads ", Excerpt(vector.column()), " as a Vector of width ", vector.width(),
        width > 0 ? absl::StrCat(", but the column's vectors have a length of ", width)
                  : ", but it is no feature"));
  }
  const NameIndex numbers(NumericColumns(input));
  for (const std::string& name : job.module().numbers()) {
    if (numbers.Find(name)) continue;
    return absl::InvalidArgumentError(absl::StrCat("the module reads ", Excerpt(name),
                                                   " as a number, but it is no numeric feature"));
  }
  return absl::OkStatus();
}

std::vector<uint32_t> ListsOfTable(const pb::JobSpec& job, uint32_t table) {
  const NameIndex columns({job.input().columns().begin(), job.input().columns().end()});
  std::vector<uint32_t> lists;
  for (uint32_t number = 0;
       const std::string& name : job.module().tables().at(static_cast<int>(table)).columns()) {
    const auto place = static_cast<int>(columns.Find(name).value());
    if (job.input().encodings(place).tags_items()) lists.push_back(number);
    ++number;
  }
  return lists;
}

ModuleKeys::ModuleKeys(const pb::ModuleTable& table, const pb::InputSpec& input, int column)
    : shared_(table.shared()) {
  if (table.parts_columns() && !shared_ && !input.encodings(column).table().empty()) {
    salt_ = ColumnSeed(input.columns(column));
  }
}

Key ModuleKeys::Of(Feature feature) const {
  if (salt_) return HashWord(*salt_, feature);
  // Equal values of a shared table differ only by their lists' tags.
  return shared_ ? TagItem(0, feature) : feature;
}

ModuleBatch::ModuleBatch(const pb::JobSpec& job, Arithmetic arithmetic, Puller pull)
    : job_(job),
      arithmetic_(std::move(arithmetic)),
      pull_(std::move(pull)),
      values_(job.matrices_size()),
      levels_(OutputCount(job.input())) {
  const pb::ModuleSpec& module = job.module();
  const pb::InputSpec& input = job.input();
  const NameIndex columns({input.columns().begin(), input.columns().end()});
  for (const pb::ModuleTable& spec : module.tables()) {
    Table& table = tables_.emplace_back(Table{GroupedIds(spec.columns_size())});
    table.lists = ListsOfTable(job, tables_.size() - 1);
    for (const std::string& name : spec.columns()) {
      const uint32_t place = columns.Find(name).value();
      Column& column =
          table.columns.emplace_back(Column{place, {spec, input, static_cast<int>(place)}});
      if (input.encodings(static_cast<int>(place)).tags_items())
        column.tag = TagOfColumn(ColumnSeed(columns.names()[place]));
    }
  }
  for (const pb::ModuleVector& vector : module.vectors()) {
    vectors_.push_back({{columns.names()[columns.Find(vector.column()).value()], vector.width()}});
  }
  for (int tensor = 0; tensor < module.tensors_size(); ++tensor) {
    const pb::ModuleTensor& spec = module.tensors(tensor);
    values_[MatrixOfTensor(module, tensor)].resize(spec.rows() * spec.width());
    tensor_keys_.resize(std::max(tensor_keys_.size(), spec.rows()));
  }
  std::iota(tensor_keys_.begin(), tensor_keys_.end(), Key{0});
  const NameIndex numbers(module.numbers().empty() ? Names() : NumericColumns(input));
  for (const std::string& name : module.numbers()) {
    number_places_.push_back(numbers.Find(name).value());
  }
  for (int label = 0; label < module.labels_size(); ++label) {
    number_places_.push_back(numbers.names().size() + label);
  }
  numbers_.resize(number_places_.size());
}

void ModuleBatch::Clear() {
  targets_.Clear();
  for (std::vector<float>& levels : levels_) levels.clear();
  sampled_.clear();
  own_.Clear();
  for (std::vector<double>& column : numbers_) column.clear();
  for (Table& table : tables_) {
    table.ids.Clear();
    for (Column& column : table.columns) column.starts.resize(1);
  }
}

void ModuleBatch::Add(const Rows& rows) {
  if (rows.size() == 0) return;
  for (auto& [column, numbers] : vectors_) {
    numbers.resize((targets_.size() + rows.size()) * column.width());
    for (size_t row = 0; row < rows.size(); ++row) {
      column.Copy(rows, row, &numbers[(targets_.size() + row) * column.width()]);
    }
  }
  targets_.Add(rows);
  for (int output = 0; job_.has_level_sample() && output < std::ssize(levels_); ++output) {
    levels_[output].resize(targets_.size());
    AddDayLevels(AveragesOf(job_.averages(), output), rows,
                 std::span(levels_[output]).last(rows.size()));
  }
  for (size_t i = 0; i < numbers_.size() && number_places_[i] < rows.numbers.size(); ++i) {
    const std::vector<double>& more = rows.numbers[number_places_[i]];
    numbers_[i].insert(numbers_[i].end(), more.begin(), more.end());
  }
  for (Table& table : tables_) {
    for (size_t column = 0; column < table.columns.size(); ++column) AddColumn(rows, table, column);
  }
}

void ModuleBatch::AddColumn(const Rows& rows, Table& table, size_t number) {
  Column& column = table.columns[number];
  std::vector<Feature>& features = table.ids.features(number);
  const size_t known = features.size();
  if (column.tag) {
    for (size_t item = 0; const size_t end : rows.row_ends) {
      for (; item < end; ++item) {
        if (TagOfItem(rows.features[item]) == column.tag) features.push_back(rows.features[item]);
      }
      column.starts.push_back(features.size());
    }
  } else {
    const std::vector<Feature>& more = rows.columns[column.place];
    features.insert(features.end(), more.begin(), more.end());
  }
  if (!column.keys.changes_features()) return;
  for (Feature& feature : std::span(features).subspan(known)) feature = column.keys.Of(feature);
}

bool ModuleBatch::IsConstant(MatrixId matrix) const {
  return matrix >= tables_.size() &&
         job_.module().tensors(static_cast<int>(matrix - tables_.size())).role() ==
             pb::ModuleTensor::CONSTANT;
}

void ModuleBatch::SealTable(MatrixId matrix, std::vector<KeyedValues>& parts) {
  Table& table = tables_[matrix];
  GroupedIds& ids = table.ids;
  const uint32_t often = FastLaneCount(job_, static_cast<int>(matrix), targets_.size());
  ids.Seal(often, often, [&](size_t column) {
    table.columns[column].ids.resize(ids.features(column).size());
    return table.columns[column].ids.data();
  });
  const size_t width = job_.matrices(static_cast<int>(matrix)).width();
  values_[matrix].resize(ids.keys().size() * width);
  table.gradients.clear();
  const auto add = [&](size_t first, size_t count, bool slow) {
    parts.push_back({matrix, Precision::kBfloat16, ids.keys().subspan(first, count),
                     std::span(values_[matrix]).subspan(first * width, count * width),
                     ids.counts().subspan(first, count), Precision::kInt8, slow});
  };
  add(ids.frequent(), ids.keys().size() - ids.frequent(), /*slow=*/true);
  if (job_.span_steps() > 1) add(0, ids.frequent(), /*slow=*/false);
}

std::vector<KeyedValues> ModuleBatch::Seal() {
  margins_.resize(OutputCount(job_.input()) * targets_.size());
  residuals_.assign(targets_.size(), 0);
  std::vector<KeyedValues> parts;
  for (MatrixId matrix = 0; matrix < tables_.size(); ++matrix) SealTable(matrix, parts);
  for (const size_t row : sampled_) AddOwnRow(row);
  for (MatrixId matrix = tables_.size(); matrix < values_.size(); ++matrix) {
    const pb::MatrixSpec& spec = job_.matrices(static_cast<int>(matrix));
    KeyedValues& part = parts.emplace_back(KeyedValues{.matrix = matrix});
    // A step without rows pushes nothing, or the optimizer would take its zeros for a gradient.
    if (targets_.size() == 0 || ((has_constants_ || pull_) && IsConstant(matrix))) continue;
    // Only gradients are rounded: training must see the values that will be served. A vector, such
    // as a norm's scales, is small, and its rounding errors do not average out.
    if (spec.rule() != pb::MatrixSpec::FLOAT_SUM && spec.rows() > 1) {
      part.push_precision = Precision::kBfloat16;
    }
    part.keys = std::span(tensor_keys_).first(spec.rows());
    part.values = std::span(values_[matrix]);
  }
  return parts;
}

void ModuleBatch::PullConstants() {
  constexpr size_t kValuesInRead = 1 << 22;
  for (MatrixId matrix = 0; matrix < values_.size(); ++matrix) {
    if (!IsConstant(matrix)) continue;
    const pb::MatrixSpec& spec = job_.matrices(static_cast<int>(matrix));
    for (size_t row = 0, count = 0; row < spec.rows(); row += count) {
      count = std::min(kValuesInRead / spec.width(), spec.rows() - row);
      pull_(matrix, std::span(tensor_keys_).subspan(row, count),
            values(matrix).subspan(row * spec.width(), count * spec.width()));
    }
  }
}

void ModuleBatch::Compute(RowRange rows, bool learns) {
  if (rows.count == 0) return;
  if (pull_ && !has_constants_) PullConstants();
  current_ = rows;
  learns_ = learns;
  arithmetic_(*this, learns);
  has_constants_ = true;
}

double ModuleBatch::LearnRows(size_t first, size_t count) {
  for (size_t table = 0; table < tables_.size(); ++table) {
    tables_[table].gradients.resize(values_[table].size(), 0.0F);
  }
  output_sums_.clear();
  Compute({first, count}, /*learns=*/true);
  for (int matrix = 0; Table & table : tables_) {
    const std::span fast(table.gradients.data(),
                         size_t{table.ids.frequent()} * job_.matrices(matrix).width());
    std::ranges::copy(fast, values_[matrix++].begin());
    std::ranges::fill(fast, 0);
  }
  Targets own;
  own.labels.assign(targets_.labels.data() + first, targets_.labels.data() + first + count);
  own.weights.assign(targets_.weights.data() + first, targets_.weights.data() + first + count);
  return SumLogLoss(std::span(margins_).subspan(first, count), own);
}

void ModuleBatch::EndSpan() {
  for (int matrix = 0; const Table& table : tables_) {
    const size_t fast = size_t{table.ids.frequent()} * job_.matrices(matrix).width();
    std::ranges::copy(std::span(table.gradients).subspan(fast), values_[matrix++].data() + fast);
  }
}

double ModuleBatch::Learn(const StepContext& /*step*/) {
  const double loss = LearnRows(0, targets_.size());
  EndSpan();
  return loss;
}

std::optional<KeyedValues> ModuleBatch::NarrowedPush(MatrixId matrix) {
  const bool frozen =
      matrix < tables_.size() && job_.module().tables(static_cast<int>(matrix)).frozen();
  return frozen || IsConstant(matrix) ? std::optional(KeyedValues{.matrix = matrix}) : std::nullopt;
}

std::span<const float> ModuleBatch::Score() {
  Compute({0, targets_.size()}, /*learns=*/false);
  return margins_;
}

void ModuleBatch::NoteSampled(size_t row) {
  if (job_.level_sample().keeps_slopes()) sampled_.push_back(row);
}

void ModuleBatch::AddOwnRow(size_t row) {
  std::vector<OwnGradients::Use> uses;
  for (uint32_t table = 0; table < tables_.size(); ++table) {
    if (job_.module().tables(static_cast<int>(table)).frozen()) continue;
    for (uint32_t column = 0; column < tables_[table].columns.size(); ++column) {
      for (const uint32_t id : tables_[table].columns[column].IdsOf(row)) {
        uses.push_back({table, column, id});
      }
    }
  }
  own_.AddRow(row, uses);
}

void ModuleBatch::AddOwnGradients(uint64_t job_rows, size_t row,
                                  std::vector<float>& gradients) const {
  own_.Append(job_rows, row, gradients);
}

void ModuleBatch::Unlearn(const Rows& sample, const std::function<void()>& pull_squares,
                          std::span<float> scores) {
  if (sample.gradients.empty()) return;
  const std::vector<float> as_trained = margins_;
  const std::span of_tables = std::span(values_).first(tables_.size());
  const std::vector<PlainVector<float>> values(of_tables.begin(), of_tables.end());
  pull_squares();
  for (size_t row = 0; row < sample.size(); ++row) AddOwnRow(row);
  own_.FindSteps(sample, scores, of_tables);
  // The parts of Seal point into `values_`, which must therefore keep its memory.
  for (size_t matrix = 0; matrix < values.size(); ++matrix) {
    std::ranges::copy(values[matrix], values_[matrix].begin());
  }
  Score();
  for (size_t i = 0; i < scores.size(); ++i) scores[i] += margins_[i] - as_trained[i];
}

void ModuleBatch::Gather(const EmbeddingLookup& lookup, float* tensor) const {
  GatherRows(lookup, values_.at(lookup.table).data(), tensor);
  own_.TakeBack(lookup, tensor);
}

void ModuleBatch::Scatter(const EmbeddingLookup& lookup, const float* tensor) {
  Table& table = tables_.at(lookup.table);
  AddToRows(lookup, tensor, table.gradients.data());
  if (sampled_.empty()) return;
  // An id without a row reads as its noise. Of its occurrences until then, only the one that admits
  // it is applied.
  const uint32_t min_count = job_.matrices(static_cast<int>(lookup.table)).min_count();
  const std::optional<Noise> noise = NoiseOf(job_, lookup.table);
  std::vector<float> unseen;
  own_.Note(lookup, tensor, [&](uint32_t id) {
    if (min_count <= 1) return 1.0F;
    unseen.assign(lookup.width, 0);
    if (noise) noise->Fill(table.ids.keys()[id], unseen);
    const auto values = std::span(values_[lookup.table]).subspan(id * lookup.width, lookup.width);
    return std::ranges::equal(values, unseen) ? 1 / static_cast<float>(min_count) : 1;
  });
}

// A module adds the same base odds to all of its outputs. So of a further output, or of an amount,
// those odds stand for the mean of the series' first night.
void ModuleBatch::SetOutputs(RowRange rows, std::span<const float> outputs) {
  const size_t width = outputs.size() / std::max<size_t>(rows.count, 1);
  for (int output = 0; output < OutputCount(job_.input()); ++output) {
    const pb::Output& listed = OutputOf(job_.input(), output);
    const float gain = GainOf(listed);
    const auto shift = static_cast<float>(
        output == 0 && !IsAmount(listed) ? 0
                                         : MeanMargin(listed) - gain * job_.module().base_odds());
    const std::span own =
        OfOutput(std::span(margins_), targets_.size(), output).subspan(rows.first);
    for (size_t row = 0; row < rows.count; ++row)
      own[row] = gain * outputs[row * width + output % width] + shift;
    for (size_t row = 0; learns_ && !levels_[output].empty() && row < rows.count; ++row)
      own[row] += levels_[output][rows.first + row];
  }
}

std::vector<float> ModuleBatch::FindSlopes(RowRange rows) {
  const size_t outputs = OutputCount(job_.input());
  std::vector<float> by_output(outputs * rows.count);
  FindOutputSlopes(job_.input(), targets_, margins_, rows.first, by_output, output_sums_);
  std::vector<float> by_row(by_output.size());
  for (size_t i = 0; i < by_row.size(); ++i)
    by_row[i] = by_output[i % outputs * rows.count + i / outputs];
  return by_row;
}

std::vector<std::pair<MatrixId, Key>> ModuleBatch::KeysOf(size_t place, Feature feature) const {
  std::vector<std::pair<MatrixId, Key>> keys;
  for (MatrixId matrix = 0; matrix < tables_.size(); ++matrix) {
    for (const Column& column : tables_[matrix].columns) {
      if (column.place == place) keys.emplace_back(matrix, column.keys.Of(feature));
    }
  }
  return keys;
}

std::span<const float> ModuleBatch::Vectors(size_t index, RowRange rows) const {
  const auto& [column, numbers] = vectors_.at(index);
  return std::span(numbers).subspan(rows.first * column.width(), rows.count * column.width());
}

std::vector<int64_t> ModuleBatch::Lengths(uint32_t table, uint32_t column, RowRange rows) const {
  const Column& own = tables_.at(table).columns.at(column);
  std::vector<int64_t> lengths(rows.count);
  for (size_t i = 0; i < rows.count; ++i) lengths[i] = std::ssize(own.IdsOf(rows.first + i));
  return lengths;
}

EmbeddingLookup ModuleBatch::FindColumns(uint32_t table, std::span<const uint32_t> columns,
                                         RowRange rows) const {
  const std::vector<Column>& all = tables_.at(table).columns;
  EmbeddingLookup lookup{.table = table,
                         .width = job_.matrices(static_cast<int>(table)).width(),
                         .slot_count = rows.count * columns.size(),
                         .first_row = rows.first,
                         .slots_of_row = columns.size()};
  const bool is_plain = std::ranges::none_of(
      columns, [&](uint32_t column) { return all.at(column).tag.has_value(); });
  if (is_plain) lookup.ids.resize(lookup.slot_count);
  for (size_t place = 0; place < columns.size(); ++place) {
    const Column& column = all[columns[place]];
    for (size_t i = 0, slot = place; i < rows.count; ++i, slot += columns.size()) {
      if (is_plain) {
        lookup.ids[slot] = column.ids[rows.first + i];
        continue;
      }
      std::ranges::copy(column.IdsOf(rows.first + i), std::back_inserter(lookup.ids));
      lookup.slots.resize(lookup.ids.size(), slot);
    }
  }
  return lookup;
}

EmbeddingLookup ModuleBatch::FindSequences(uint32_t table, uint32_t column, RowRange rows,
                                           size_t length) const {
  const Column& own = tables_.at(table).columns.at(column);
  EmbeddingLookup lookup{.table = table,
                         .width = job_.matrices(static_cast<int>(table)).width(),
                         .slot_count = rows.count * length,
                         .first_row = rows.first,
                         .slots_of_row = length};
  for (size_t i = 0; i < rows.count; ++i) {
    const std::span<const uint32_t> ids = own.IdsOf(rows.first + i);
    for (size_t slot = i * length; const uint32_t id : ids.last(std::min(ids.size(), length))) {
      lookup.ids.push_back(id);
      lookup.slots.push_back(slot++);
    }
  }
  return lookup;
}

}  // namespace nightjar
