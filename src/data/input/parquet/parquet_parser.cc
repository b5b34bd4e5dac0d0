#include "data/input/parquet/parquet_parser.h"

#include <cmath>

#include "data/input/encode/odd_numbers.h"
#include "data/input/encode/values.h"
#include "data/input/parquet/parquet_features.h"

namespace nightjar {
namespace {

using pb::ColumnEncoding;

// Adds `count` elements, and returns them.
template <typename T>
std::span<T> Extend(std::vector<T>& values, size_t count, T value = {}) {
  values.resize(values.size() + count, value);
  return std::span(values).last(count);
}

// An entry that is no number becomes infinite, which damages the rows that have it.
void ReadVectorEntries(const ParquetEntries& entries, std::span<float> out) {
  const bool are_floats =
      entries.type.kind == ValueKind::kFloat || entries.type.kind == ValueKind::kDouble;
  SpellingBuffer buffer{};
  for (uint32_t i = 0; i < out.size(); ++i) {
    out[i] = are_floats ? static_cast<float>(std::bit_cast<double>(entries.words[i]))
                        : ReadVectorNumber(entries.Spell(i, buffer)).value_or(INFINITY);
  }
}

// A number that Parquet stores has no marks, so its 1.534 is a fraction however text files write.
bool StoresNumbers(const ParquetScanner& scanner, const std::optional<ValueSource>& source) {
  return source && source->field && scanner.file().types()[*source->field].kind != ValueKind::kText;
}

pb::Output FirstOutputIn(const ParquetScanner& scanner, const pb::InputSpec& spec) {
  pb::Output output = OutputOf(spec, 0);
  if (StoresNumbers(scanner, scanner.layout().label)) output.clear_marks();
  return output;
}

std::vector<ColumnEncoder> EncodersFor(const ParquetScanner& scanner, const pb::InputSpec& spec) {
  if (spec.outputs().empty()) return MakeEncodersWithDays(spec);
  pb::InputSpec own = spec;
  for (size_t column = 0; ColumnEncoding & encoding : *own.mutable_encodings()) {
    if (StoresNumbers(scanner, scanner.layout().columns[column++])) encoding.clear_label_marks();
  }
  return MakeEncodersWithDays(own);
}

}  // namespace

ParquetParser::ParquetParser(const pb::InputSpec& spec, ParquetScanner& scanner,
                             OddNumbers* odd_numbers)
    : scanner_(scanner),
      odd_numbers_(odd_numbers),
      ratings_(spec.format() == pb::InputSpec::RATINGS),
      weighted_(!(spec.weight().empty() && spec.trials().empty()) && scanner.layout().label),
      targets_(spec, FirstOutputIn(scanner, spec)),
      encoders_(EncodersFor(scanner, spec)),
      items_(encoders_),
      features_(encoders_.size()) {
  const FileLayout& layout = scanner.layout();
  if (layout.label) label_.column = &scanner.column(*layout.label);
  if (layout.trials) trials_.column = &scanner.column(*layout.trials);
  if (layout.weight) weight_.column = &scanner.column(*layout.weight);
  for (size_t column = 0; column < features_.size(); ++column) {
    features_[column].column = &scanner.column(layout.columns[column]);
  }
}

absl::Status ParquetParser::Prepare() {
  NJ_RETURN_IF_ERROR(scanner_.Fill());
  if (std::exchange(prepared_, scanner_.batch_end()) == scanner_.batch_end()) {
    return absl::OkStatus();
  }
  UpdateTargets();
  for (size_t column = 0; column < encoders_.size(); ++column) {
    UpdateFeatures(encoders_[column], features_[column]);
    if (IsWatched(column)) UpdateOddTexts(column);
  }
  return absl::OkStatus();
}

void ParquetParser::UpdateTargets() {
  for (TargetColumn* target : {&label_, &trials_, &weight_}) {
    if (target->column == nullptr) continue;
    target->texts.Update(*target->column);
    if (trials_.column != nullptr) continue;
    target->numbers.UpdateAll(*target->column, [&](const ParquetEntries& entries,
                                                   std::span<float> out) {
      for (uint32_t i = 0; i < out.size(); ++i) {
        const std::string& text = target->texts[entries.first + i];
        out[i] =
            (target == &label_ ? targets_.Label(text) : TargetReader::Weight(text)).value_or(NAN);
      }
    });
  }
}

void ParquetParser::UpdateFeatures(const ColumnEncoder& encoder, FeatureColumn& features) {
  const ParquetColumn& column = *features.column;
  if (encoder.type() == ColumnEncoding::CROSS) return;
  if (IsVector(encoder.encoding())) {
    return column.is_list() ? features.numbers.UpdateAll(column, ReadVectorEntries)
                            : features.texts.Update(column);
  }
  if (column.is_list() && encoder.type() != ColumnEncoding::LIST) {
    return features.texts.Update(column);
  }
  const bool held_out = scanner_.layout().held_out;
  if (column.is_list()) {
    return TranslateEntries(encoder, held_out, column, features.items,
                            [&](std::string_view text) { return encoder.EncodeItem(text); });
  }
  EncodeEntries(encoder, held_out, column, features.table);
  if (encoder.type() == ColumnEncoding::LIST) features.texts.Update(column);
}

bool ParquetParser::IsWatched(size_t column) const {
  return odd_numbers_ != nullptr && odd_numbers_->watches(column);
}

// Only strings and the values of folders have spellings of their own.
void ParquetParser::UpdateOddTexts(size_t column) {
  const ParquetColumn& values = *features_[column].column;
  // AppendItems looks at a list that is stored as text.
  if (values.is_list() != (encoders_[column].type() == ColumnEncoding::LIST)) return;
  auto& texts = features_[column].odd_texts;
  absl::erase_if(texts, [&](const auto& text) { return text.first >= values.first_new(); });
  const NumberSieve sieve = odd_numbers_->sieve(column);
  const auto visit = [&](const ParquetEntries& entries) {
    for (uint32_t i = 0; entries.type.kind == ValueKind::kText && i < entries.size(); ++i) {
      const std::string_view text = entries.TextOf(i);
      if (sieve.Keeps(text) && odd_numbers_->MayBeOdd(column, text))
        texts[entries.first + i] = text;
    }
  };
  values.VisitNull(visit);
  values.VisitNewEntries(visit);
}

void ParquetParser::NoteOddNumbers(size_t column) {
  const FeatureColumn& features = features_[column];
  const ParquetColumn& values = *features.column;
  size_t begin = scanner_.place();
  size_t end = begin + size_;
  if (values.is_list()) {
    begin = values.ItemsOf(begin).first;
    end = values.ItemsOf(end - 1).second;
  }
  for (size_t place = begin; place < end; ++place) {
    const auto found = features.odd_texts.find(values.index(place));
    if (found != features.odd_texts.end()) odd_numbers_->Note(column, found->second);
  }
}

absl::StatusOr<size_t> ParquetParser::Read(uint64_t most, Rows& rows,
                                           std::vector<DamagedRecord>& damaged) {
  NJ_RETURN_IF_ERROR(Prepare());
  size_ = std::min<uint64_t>(most, scanner_.available());
  if (size_ == 0) return 0;
  if (label_.column == nullptr) Extend(rows.labels, size_);
  if (label_.column != nullptr) ReadTargets(rows);
  for (size_t column = 0; column < encoders_.size(); ++column) ReadColumn(column, rows);
  NJ_RETURN_IF_ERROR(refusal_);
  for (size_t row = 0; items_.has_entries() && row < size_; ++row) {
    if (rejected_.contains(row)) continue;
    const auto append = [&](size_t column) { AppendItems(column, scanner_.place() + row, rows); };
    const auto append_vector = [&](size_t column, Feature& own) {
      return AppendVector(column, scanner_.place() + row, rows, own);
    };
    const absl::Status status =
        items_.AppendEncoded(rows.size() - size_ + row, append, append_vector, rows);
    if (!status.ok()) rejected_.emplace(row, status.message());
  }
  if (!rejected_.empty()) RemoveRejected(rows, damaged);
  return scanner_.Skip(size_);
}

void ParquetParser::Gather(size_t column, std::span<Feature> out) {
  constexpr size_t kValuesAhead = 64;
  const FeatureColumn& features = features_[column];
  const size_t ahead = column + 1 + kValuesAhead / size_;
  const FeatureColumn* const later = ahead < features_.size() ? &features_[ahead] : nullptr;
  if (later != nullptr && !later->table.empty() && later->column->has_large_table()) {
    features.column->Gather(features.table.data(), scanner_.place(), out, later->column,
                            later->table.data());
  } else {
    features.column->Gather(features.table.data(), scanner_.place(), out);
  }
  const auto& faults = features.table.faults();
  for (size_t row = 0; !faults.empty() && row < size_; ++row) {
    if (out[row] != 0) continue;  // A refused entry stands for 0.
    const auto fault = faults.find(features.column->index(scanner_.place() + row));
    if (fault == faults.end()) continue;
    const bool is_fatal = features.table.IsFatal(fault->first);
    if (is_fatal || IsSpeltByEntry(encoders_[column])) return Stop(row, fault->second);
    rejected_.emplace(row, fault->second);
  }
}

void ParquetParser::Stop(size_t row, const std::string& reason) {
  refusal_.Update(
      absl::InvalidArgumentError(scanner_.Locate(scanner_.row() + row) + ": " + reason));
}

void ParquetParser::ReadTargets(Rows& rows) {
  const size_t first = scanner_.place();
  const std::span<float> labels = Extend(rows.labels, size_, NAN);
  const std::span<float> weights = Extend(rows.weights, weighted_ ? size_ : 0, 1.0F);
  if (trials_.column == nullptr) {
    label_.column->Gather(label_.numbers.data(), first, labels);
    if (weight_.column != nullptr) weight_.column->Gather(weight_.numbers.data(), first, weights);
  }
  for (size_t row = 0; row < size_; ++row) {
    if (!std::isnan(labels[row]) && !(weighted_ && std::isnan(weights[row]))) continue;
    const auto text = [&](const TargetColumn& target) -> std::optional<std::string_view> {
      if (target.column == nullptr) return std::nullopt;
      return target.texts[target.column->index(first + row)];
    };
    RowTarget target = targets_.Read({text(label_).value_or(""), text(trials_), text(weight_)});
    labels[row] = target.label;
    if (weighted_) weights[row] = target.weight;
    if (target.is_fatal) return Stop(row, target.fault);
    if (target.lost_weight) lost_weights_.insert(row);
    if (!target.fault.empty()) rejected_.emplace(row, std::move(target.fault));
  }
}

void ParquetParser::ReadColumn(size_t column, Rows& rows) {
  const ColumnEncoder& encoder = encoders_[column];
  if (encoder.type() == ColumnEncoding::CROSS)
    return encoder.EncodeCross(rows, rows.columns[column]);
  const FeatureColumn& features = features_[column];
  const ParquetColumn& values = *features.column;
  const std::span<Feature> out = Extend(rows.columns[column], size_);
  if (IsVector(encoder.encoding())) return;  // AppendVector sets them.
  if (!features.odd_texts.empty()) NoteOddNumbers(column);
  if (!values.is_list()) Gather(column, out);
  for (size_t row = 0; values.is_list() && row < size_; ++row) {
    if (encoder.type() != ColumnEncoding::LIST) {
      std::string list = features.texts.Of(values, scanner_.place() + row);
      const std::string& separator = encoder.encoding().list_separator();
      if (encoder.type() == ColumnEncoding::TEXT && !separator.empty())
        list = ShowValue(list, separator);
      out[row] = encoder.Encode(list).value_or(0);
      continue;
    }
    size_t items = 0;
    for (auto [item, end] = values.ItemsOf(scanner_.place() + row); item < end; ++item) {
      if (features.items[values.index(item)]) {
        ++items;
      } else if (const auto& faults = features.items.faults();
                 faults.contains(values.index(item))) {
        return Stop(row, faults.at(values.index(item)));
      }
    }
    out[row] = encoder.EncodeItemCount(items);
  }
  if (encoder.keeps_days()) encoder.SplitOffDays(out, rows.days);
  const Feature empty = HashText(encoder.seed(), "");
  for (size_t row = 0; ratings_ && row < size_; ++row) {
    if (out[row] == empty) rejected_.emplace(row, "the user or the item is empty");
  }
}

void ParquetParser::AppendItems(size_t column, size_t place, Rows& rows) const {
  const FeatureColumn& features = features_[column];
  const ParquetColumn& values = *features.column;
  if (!values.is_list()) {
    const std::string text = features.texts.Of(values, place);
    if (!IsWatched(column)) return encoders_[column].AppendItems(text, rows);
    return odd_numbers_->NoteList(column, encoders_[column], text, rows.features);
  }
  for (auto [item, end] = values.ItemsOf(place); item < end; ++item) {
    if (const auto& feature = features.items[values.index(item)]) rows.features.push_back(*feature);
  }
}

absl::Status ParquetParser::AppendVector(size_t column, size_t place, Rows& rows, Feature& own) {
  const FeatureColumn& features = features_[column];
  const ParquetColumn& values = *features.column;
  if (!values.is_list()) {
    return encoders_[column].AppendVector(features.texts[values.index(place)], rows, own);
  }
  const auto [first, end] = values.ItemsOf(place);
  vector_.resize(end - first);
  values.Gather(features.numbers.data(), first, std::span(vector_));
  return encoders_[column].AppendVector(vector_, rows, own);
}

void ParquetParser::RemoveRejected(Rows& rows, std::vector<DamagedRecord>& damaged) {
  const size_t first = rows.size() - size_;
  std::vector<bool> is_rejected(size_);
  for (size_t earlier = 0; const auto& [row, reason] : rejected_) {
    is_rejected[row] = true;
    if (!ratings_) CountLostClicks(first + row, rows);
    damaged.push_back({first + row - earlier++,
                       scanner_.Locate(scanner_.row() + row) + ": " + reason,
                       lost_weights_.erase(row) > 0});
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
  if (std::ranges::any_of(encoders_, &ColumnEncoder::keeps_days)) remove(rows.days);
  std::ranges::for_each(rows.columns, remove);
  rows.skipped += rejected_.size();
  rejected_.clear();
}

}  // namespace nightjar
