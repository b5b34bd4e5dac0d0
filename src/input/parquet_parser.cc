#include "input/parquet_parser.h"

#include "input/parquet_features.h"
#include "input/values.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;

// Adds `count` elements, and returns them.
template <typename T>
std::span<T> Extend(std::vector<T>& values, size_t count, T value = {}) {
  values.resize(values.size() + count, value);
  return std::span(values).last(count);
}

}  // namespace

ParquetParser::ParquetParser(const pb::InputSpec& spec, ParquetScanner& scanner)
    : scanner_(scanner),
      ratings_(spec.format() == pb::InputSpec::RATINGS),
      weighted_(!(spec.weight().empty() && spec.trials().empty()) && scanner.layout().label),
      clicks_(spec),
      encoders_(MakeEncoders(spec)),
      items_(encoders_),
      features_(encoders_.size()) {
  const FileLayout& layout = scanner.layout();
  if (layout.label) (layout.trials ? count_ : label_.column) = &scanner.column(*layout.label);
  if (layout.trials) trials_.column = &scanner.column(*layout.trials);
  if (layout.weight) weight_.column = &scanner.column(*layout.weight);
  for (size_t column = 0; column < features_.size(); ++column) {
    features_[column].column = &scanner.column(layout.columns[column]);
    const auto list = spec.lists().find(encoders_[column].source());
    if (list != spec.lists().end()) features_[column].separator = list->second;
  }
}

absl::Status ParquetParser::Prepare() {
  NJ_RETURN_IF_ERROR(scanner_.Fill());
  if (std::exchange(prepared_, scanner_.batch_end()) == scanner_.batch_end()) {
    return absl::OkStatus();
  }
  UpdateLabels();
  for (size_t column = 0; column < encoders_.size(); ++column) {
    UpdateFeatures(encoders_[column], features_[column]);
  }
  return absl::OkStatus();
}

void ParquetParser::UpdateLabels() {
  const auto update = [](Use<float>& use, auto read) {
    if (use.column == nullptr) return;
    use.table.Update(*use.column, [&](std::string_view text, uint32_t index) {
      const absl::StatusOr<float> value = read(text);
      if (!value.ok()) use.table.Refuse(index, std::string(value.status().message()));
      return value.value_or(0);
    });
  };
  update(label_, [&](std::string_view text) -> absl::StatusOr<float> {
    const std::optional<double> label =
        ratings_ ? ParseNumber(text, kMaxRating) : std::optional<double>(clicks_.Read(text));
    if (label) return *label;
    return absl::InvalidArgumentError(ratings_ ? BadNumber("the rating", text, kMaxRating)
                                               : clicks_.Fault(text));
  });
  for (Use<float>* use : {&trials_, &weight_}) {
    update(*use, [](std::string_view text) -> absl::StatusOr<float> {
      if (const std::optional<float> weight = ReadWeight(text)) return *weight;
      return absl::InvalidArgumentError(WeightFault(text));
    });
  }
  if (count_ != nullptr) counts_.Update(*count_);
}

void ParquetParser::UpdateFeatures(const ColumnEncoder& encoder, FeatureColumn& features) {
  const ParquetColumn& column = *features.column;
  if (encoder.type() == ColumnEncoding::CROSS) return;
  if (column.is_list() && encoder.type() == ColumnEncoding::TEXT)
    return features.texts.Update(column);
  if (column.is_list()) {
    features.items.Update(
        column, [&](std::string_view text, uint32_t) { return encoder.EncodeItem(text); });
    return;
  }
  EncodeEntries(encoder, column, features.table);
  if (encoder.type() == ColumnEncoding::LIST) features.texts.Update(column);
}

absl::StatusOr<size_t> ParquetParser::Read(uint64_t most, Rows& rows,
                                           std::vector<DamagedRecord>& damaged) {
  NJ_RETURN_IF_ERROR(Prepare());
  size_ = std::min<uint64_t>(most, scanner_.available());
  if (size_ == 0) return 0;
  ReadLabels(rows);
  for (size_t column = 0; column < encoders_.size(); ++column) ReadColumn(column, rows);
  for (size_t row = 0; items_.has_lists() && row < size_; ++row) {
    if (rejected_.contains(row)) continue;
    const auto append = [&](size_t column) { AppendItems(column, scanner_.place() + row, rows); };
    const absl::Status status = items_.AppendEncoded(rows.size() - size_ + row, append, rows);
    if (!status.ok()) rejected_.emplace(row, status.message());
  }
  if (!rejected_.empty()) RemoveRejected(rows, damaged);
  return scanner_.Skip(size_);
}

template <typename T>
void ParquetParser::Gather(const Use<T>& use, std::span<T> out) {
  use.column->Gather(use.table.data(), scanner_.place(), out);
  const auto& faults = use.table.faults();
  if (faults.empty()) return;
  const bool only_null = faults.size() == 1 && faults.contains(0);  // As with most labels.
  for (size_t row = 0; row < size_; ++row) {
    if (out[row] != 0) continue;  // A refused entry stands for 0.
    const uint32_t index = use.column->index(scanner_.place() + row);
    if (index > 0 && only_null) continue;
    if (const auto fault = faults.find(index); fault != faults.end()) {
      rejected_.emplace(row, fault->second);
    }
  }
}

void ParquetParser::ReadLabels(Rows& rows) {
  const std::span<float> labels = Extend(rows.labels, size_);
  if (label_.column != nullptr) Gather(label_, labels);
  if (!weighted_) return;
  const std::span<float> weights = Extend(rows.weights, size_, 1.0F);
  if (trials_.column != nullptr) {
    Gather(trials_, weights);
    for (size_t row = 0; row < size_; ++row) {
      const std::string text = counts_.Of(*count_, scanner_.place() + row);
      const std::optional<float> rate = clicks_.ReadRate(text, weights[row]);
      labels[row] = rate.value_or(ParseNumber(text, kMaxRowWeight) > 0 ? 1 : 0);
      if (!rate) rejected_.emplace(row, RateFault(text, weights[row]));
    }
  }
  if (weight_.column != nullptr) {
    factors_.resize(size_);
    Gather(weight_, std::span(factors_));
    for (size_t row = 0; row < size_; ++row) weights[row] *= factors_[row];
  }
}

void ParquetParser::ReadColumn(size_t column, Rows& rows) {
  const ColumnEncoder& encoder = encoders_[column];
  if (encoder.type() == ColumnEncoding::CROSS)
    return encoder.EncodeCross(rows, rows.columns[column]);
  const FeatureColumn& features = features_[column];
  const ParquetColumn& values = *features.column;
  const std::span<Feature> out = Extend(rows.columns[column], size_);
  if (!values.is_list()) Gather(features, out);
  for (size_t row = 0; values.is_list() && row < size_; ++row) {
    if (encoder.type() == ColumnEncoding::TEXT) {
      const std::string text =
          features.texts.Of(values, scanner_.place() + row, features.separator);
      out[row] = encoder.Encode(text).value_or(0);
      continue;
    }
    size_t items = 0;
    for (auto [item, end] = values.ItemsOf(scanner_.place() + row); item < end; ++item) {
      items += features.items[values.index(item)] ? 1 : 0;
    }
    out[row] = encoder.EncodeItemCount(items);
  }
  const Feature empty = HashText(encoder.seed(), "");
  for (size_t row = 0; scanner_.layout().columns[column].dropout && row < size_; ++row) {
    if (IsDroppedOut(encoder.seed(), scanner_.row() + row)) out[row] = empty;
  }
  for (size_t row = 0; ratings_ && row < size_; ++row) {
    if (out[row] == empty) rejected_.emplace(row, "the user or the item is empty");
  }
}

void ParquetParser::AppendItems(size_t column, size_t place, Rows& rows) const {
  const FeatureColumn& features = features_[column];
  const ParquetColumn& values = *features.column;
  if (!values.is_list()) {
    return encoders_[column].AppendItems(features.texts.Of(values, place), rows);
  }
  for (auto [item, end] = values.ItemsOf(place); item < end; ++item) {
    if (const auto& feature = features.items[values.index(item)]) rows.features.push_back(*feature);
  }
}

void ParquetParser::RemoveRejected(Rows& rows, std::vector<DamagedRecord>& damaged) {
  const size_t first = rows.size() - size_;
  std::vector<bool> is_rejected(size_);
  for (size_t earlier = 0; const auto& [row, reason] : rejected_) {
    is_rejected[row] = true;
    rows.skipped_clicks += !ratings_ && rows.labels[first + row] > 0 ? 1 : 0;
    damaged.push_back(
        {first + row - earlier++, scanner_.Locate(scanner_.row() + row) + ": " + reason});
  }
  const auto remove = [&](auto& values) {
    size_t kept = first;
    for (size_t row = 0; row < size_; ++row) {
      if (!is_rejected[row]) values[kept++] = values[first + row];
    }
    values.resize(kept);
  };
  remove(rows.labels);
  if (weighted_) remove(rows.weights);
  std::ranges::for_each(rows.columns, remove);
  rows.skipped += rejected_.size();
  rejected_.clear();
}

}  // namespace nightjar
