#include "learn/models/torch/module_batch.h"

#include <absl/strings/str_cat.h>

#include <map>
#include <numeric>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/column_names.h"
#include "data/input/encode/raw_numbers.h"
#include "data/input/encode/values.h"
#include "job/module.h"
#include "learn/models/lr/kernels.h"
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
           return next_is(tensor.rows(), tensor.width());
         });
}

// Only its tag says which list an item is from.
absl::Status CheckListsAreApart(const pb::InputSpec& input) {
  std::map<uint16_t, std::string> lists;
  for (int column = 0; column < input.columns_size(); ++column) {
    if (!input.encodings(column).tags_items()) continue;
    const std::string& name = input.columns(column);
    const auto [other, is_new] = lists.emplace(TagOfColumn(ColumnSeed(name)), name);
    if (is_new) continue;
    return absl::InvalidArgumentError(absl::StrCat("the names of the lists ", Excerpt(name),
                                                   " and ", Excerpt(other->second),
                                                   " have the same hash: rename one"));
  }
  return absl::OkStatus();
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
  const NameIndex numbers(NumericColumns(input));
  for (const std::string& name : job.module().numbers()) {
    if (numbers.Find(name)) continue;
    return absl::InvalidArgumentError(absl::StrCat("the module reads ", Excerpt(name),
                                                   " as a number, but it is no numeric feature"));
  }
  return CheckListsAreApart(input);
}

ModuleBatch::ModuleBatch(const pb::JobSpec& job, Arithmetic arithmetic)
    : job_(job), arithmetic_(std::move(arithmetic)), parts_(job.matrices_size()) {
  const pb::ModuleSpec& module = job.module();
  const pb::InputSpec& input = job.input();
  const NameIndex columns({input.columns().begin(), input.columns().end()});
  for (const pb::ModuleTable& spec : module.tables()) {
    Table& table = tables_.emplace_back();
    table.shared = spec.shared();
    for (const std::string& name : spec.columns()) {
      Column& column = table.columns.emplace_back(Column{columns.Find(name).value(), {}});
      if (!input.encodings(static_cast<int>(column.place)).tags_items()) continue;
      column.tag = TagOfColumn(ColumnSeed(columns.names()[column.place]));
      table.lists.push_back(table.columns.size() - 1);
    }
  }
  for (int tensor = 0; tensor < module.tensors_size(); ++tensor) {
    Part& part = parts_[MatrixOfTensor(module, tensor)];
    part.keys.resize(module.tensors(tensor).rows());
    std::iota(part.keys.begin(), part.keys.end(), Key{0});
    part.values.resize(part.keys.size() * module.tensors(tensor).width());
  }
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
  for (std::vector<double>& column : numbers_) column.clear();
  for (Table& table : tables_) {
    table.distinct.Clear();
    for (Column& column : table.columns) {
      column.ids.clear();
      column.starts.resize(1);
    }
  }
}

void ModuleBatch::Add(const Rows& rows) {
  if (rows.size() == 0) return;
  targets_.Add(rows);
  for (size_t i = 0; i < numbers_.size() && number_places_[i] < rows.numbers.size(); ++i) {
    const std::vector<double>& more = rows.numbers[number_places_[i]];
    numbers_[i].insert(numbers_[i].end(), more.begin(), more.end());
  }
  for (Table& table : tables_) {
    for (Column& column : table.columns) AddColumn(rows, table, column);
  }
}

void ModuleBatch::AddColumn(const Rows& rows, Table& table, Column& column) {
  if (column.tag) {
    features_.clear();
    for (size_t item = 0; const size_t end : rows.row_ends) {
      for (; item < end; ++item) {
        if (TagOfItem(rows.features[item]) == column.tag) features_.push_back(rows.features[item]);
      }
      column.starts.push_back(column.ids.size() + features_.size());
    }
  } else {
    features_ = rows.columns[column.place];
  }
  // Equal values of a shared table differ only by their lists' tags.
  if (table.shared) {
    for (Feature& feature : features_) feature = TagItem(0, feature);
  }
  const size_t known = column.ids.size();
  column.ids.resize(known + features_.size());
  table.distinct.Add(features_, column.ids.data() + known);
}

bool ModuleBatch::IsConstant(MatrixId matrix) const {
  return matrix >= tables_.size() &&
         job_.module().tensors(static_cast<int>(matrix - tables_.size())).role() ==
             pb::ModuleTensor::CONSTANT;
}

std::vector<KeyedValues> ModuleBatch::Seal() {
  std::vector<KeyedValues> parts;
  for (MatrixId matrix = 0; matrix < parts_.size(); ++matrix) {
    const pb::MatrixSpec& spec = job_.matrices(static_cast<int>(matrix));
    Part& part = parts_[matrix];
    KeyedValues& sent = parts.emplace_back(KeyedValues{.matrix = matrix});
    // A step without rows pushes nothing, or Adam would take its zeros for a gradient.
    if (targets_.size() == 0 || (has_constants_ && IsConstant(matrix))) continue;
    if (matrix < tables_.size()) {
      Table& table = tables_[matrix];
      part.keys.resize(table.distinct.hashes().size());
      std::ranges::transform(table.distinct.hashes(), part.keys.begin(),
                             [](Feature feature) { return KeyOfFeature(feature, 0); });
      part.values.resize(part.keys.size() * spec.width());
      table.counts.assign(part.keys.size(), 0);
      for (const Column& column : table.columns) {
        for (const uint32_t id : column.ids) ++table.counts[id];
      }
      sent.counts = table.counts;
      sent.push_precision = Precision::kInt8;
    }
    // A vector, such as a norm's scales, is small, and its rounding errors do not average out.
    if (spec.rule() != pb::MatrixSpec::FLOAT_SUM && spec.rows() != 1) {
      sent.precision = Precision::kBfloat16;
    }
    sent.keys = part.keys;
    sent.values = std::span(part.values);
  }
  return parts;
}

void ModuleBatch::Compute(const StepContext* step) {
  margins_.resize(targets_.size());
  if (margins_.empty()) return;
  arithmetic_(*this, step);
  has_constants_ = true;
}

double ModuleBatch::Learn(const StepContext& step) {
  for (size_t table = 0; table < tables_.size(); ++table) {
    tables_[table].gradients.assign(parts_[table].values.size(), 0);
  }
  Compute(&step);
  for (size_t table = 0; table < tables_.size(); ++table) {
    std::ranges::copy(tables_[table].gradients, parts_[table].values.begin());
  }
  return SumLogLoss(margins_, targets_);
}

std::optional<KeyedValues> ModuleBatch::NarrowedPush(MatrixId matrix) {
  return IsConstant(matrix) ? std::optional(KeyedValues{.matrix = matrix}) : std::nullopt;
}

std::span<const float> ModuleBatch::Score() {
  Compute(nullptr);
  return margins_;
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
                         .slot_count = rows.count * columns.size()};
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
                         .slot_count = rows.count * length};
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
