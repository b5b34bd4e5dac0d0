// The step from a column's value to its feature. It knows nothing of files, so that training,
// scoring and callers with values in memory all get the same features.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "data/input/encode/feature_hash.h"
#include "data/input/encode/null_words.h"
#include "data/input/encode/typed_values.h"
#include "data/input/encode/vector_columns.h"
#include "job/job.pb.h"
#include "job/leading_zeros.h"

namespace nightjar {

inline constexpr size_t kMostPaddedDigits = 64;

inline bool HasWholeSpelling(const pb::ColumnEncoding& encoding) {
  return encoding.spelling() == pb::ColumnEncoding::WHOLE_NUMBERS ||
         encoding.spelling() == pb::ColumnEncoding::ZERO_PADDED ||
         encoding.spelling() == pb::ColumnEncoding::NEVER_PADDED;
}

// Whether a category's or list's value is its number, however that is written.
inline bool HoldsNumbers(const pb::ColumnEncoding& encoding) {
  return encoding.kind() == pb::ColumnEncoding::NUMBERS;
}

// Whether such a column writes 2,5 for 2.5. It then refuses the text 1.234, which may mean 1234.
inline bool HasDecimalCommas(const pb::ColumnEncoding& encoding) {
  return HoldsNumbers(encoding) && encoding.comma() == pb::ColumnEncoding::DECIMAL;
}

// The seed of the features in Rows::columns. A list's length is its own, even if its items are
// shared.
inline uint64_t SeedOfValues(std::string_view name, const pb::ColumnEncoding& encoding) {
  const bool shared = !encoding.table().empty() && encoding.type() != pb::ColumnEncoding::LIST;
  return ColumnSeed(shared ? encoding.table() : name);
}

Feature EmptyFeatureOf(const pb::InputSpec& spec, int column);

// Immutable, so threads may share one.
class ColumnEncoder {
 public:
  // For a CROSS, `crossed` has the indices of its columns.
  ColumnEncoder(std::string_view name, const pb::ColumnEncoding& encoding,
                std::vector<uint32_t> crossed = {});

  // For scored input: from now on, the words of null_words.h that training never had are empty.
  void ReadNullWordsAsEmpty();

  // The feature of a field without its quotes, or of a typed value as typed_values.h spells it.
  // An empty or absent value of any type gives
  // HashText(seed(), ""). Nothing if the value does not fit the type.
  std::optional<Feature> Encode(std::string_view text) const;

  // Encode for a CATEGORY column, in two steps that a batch can take one after the other.
  Feature EncodeCategory(std::string_view text) const {
    const bool plain =
        verbatim_ || text.empty() || (text[0] > '9' && text[0] != '\\' && text.back() > ' ');
    return plain && !of_numbers() ? HashText(seed_, text) : EncodeRespelt(text);
  }
  void MergeEmpty(std::span<Feature> features) const {
    if (has_spelt_empty()) std::ranges::replace(features, spelt_empty_, empty_);
    MergeNullWords(features);
  }
  void MergeNullWords(std::span<Feature> features) const {
    if (null_words_ != 0) ReplaceNullFeatures(features);
  }

  // For a LIST column: appends its items to the sparse part of `rows`, but does not end the row.
  void AppendItems(std::string_view text, Rows& rows) const;
  // False if the text says that items were left out.
  bool VisitItems(std::string_view text, absl::FunctionRef<void(std::string_view)> visit) const;

  // For a list that comes as items, not as text: an item's feature unless it is empty, and the
  // column's own.
  std::optional<Feature> EncodeItem(std::string_view item) const {
    return item.empty() || IsNullWord(item) ? std::nullopt : std::optional(HashItem(item));
  }
  Feature EncodeItemCount(size_t items) const {
    return items == 0 ? empty_ : HashNumber(seed_, static_cast<double>(items));
  }

  // For a VECTOR column, in place of Encode: appends its numbers to the sparse part of `rows`, and
  // sets the column's `own` feature. A vector whose numbers are all missing is an empty value.
  absl::Status AppendVector(std::string_view text, Rows& rows, Feature& own) const;
  absl::Status AppendVector(std::span<const float> numbers, Rows& rows, Feature& own) const;

  // For a CROSS column, in place of Encode: extends `out` to the length of the crossed columns.
  void EncodeCross(const Rows& rows, std::vector<Feature>& out) const;

  // For a WEEKDAY column. Encode then gives each date as a small number, and SplitOffDays must
  // follow: it appends the dates to `days`, and leaves the weekdays' features in their place.
  void KeepDays() { keeps_days_ = true; }
  bool keeps_days() const { return keeps_days_; }
  void SplitOffDays(std::span<Feature> features, std::vector<uint32_t>& days) const;

  // Refuses a value, or a list with an item, that is in doubt because of HasDecimalCommas.
  absl::Status CheckPoints(std::string_view text) const;

  // Why Encode gave nothing.
  std::string Fault(std::string_view text) const;
  // Whether that must stop the reading, since the row is not damaged but has two meanings.
  bool IsFatal(std::string_view text) const;

  // The column of the input that it reads. Several encoders may read one.
  const std::string& source() const { return encoding_.source(); }
  const pb::ColumnEncoding& encoding() const { return encoding_; }
  pb::ColumnEncoding::Type type() const { return encoding_.type(); }
  bool passing() const { return encoding_.passing(); }  // Encode then ignores the text.
  std::span<const uint32_t> crossed() const { return crossed_; }
  size_t padded_digits() const { return encoding_.padded_digits(); }
  // Whether a value that begins with 0 may be another's spelling.
  bool drops_zeros() const {
    return encoding_.ignores_zeros() || ShortensYears(encoding_) || HoldsNumbers(encoding_);
  }
  // Whether a value with more than digits may be another's spelling.
  bool of_numbers() const { return encoding_.of_numbers() || HoldsNumbers(encoding_); }
  bool has_spelt_empty() const { return spelt_empty_ != empty_; }
  // For a list, or a cross of one: an item's final feature.
  Feature Tagged(Feature item) const {
    return encoding_.tags_items() ? TagItem(seed_, item) : item;
  }
  // Whether the sample had only whole numbers, so that a rounded one has lost digits. Training
  // takes a declared category as it is.
  bool has_whole_ids(bool held_out) const {
    return HasWholeSpelling(encoding_) && encoding_.reads_literals() &&
           (held_out || !encoding_.declared());
  }
  uint64_t seed() const { return seed_; }
  uint32_t octave_bits() const { return encoding_.octave_bits(); }
  std::span<const double> cuts() const {
    return {encoding_.cuts().data(), static_cast<size_t>(encoding_.cuts_size())};
  }

 private:
  bool IsNullWord(std::string_view text) const {
    return null_words_ != 0 && (BitOfNullWord(text) & null_words_) != 0;
  }
  void ReplaceNullFeatures(std::span<Feature> features) const;
  bool VisitWrittenItems(std::string_view text,
                         absl::FunctionRef<void(std::string_view)> visit) const;
  std::string_view Respell(std::string_view text, SpellingBuffer& buffer) const;
  Feature HashItem(std::string_view item) const;
  Feature EncodeRespelt(std::string_view text) const;
  Feature EncodeWeekday(int weekday) const;
  std::optional<Feature> EncodeMisfit(std::string_view text) const;

  pb::ColumnEncoding encoding_;
  uint64_t seed_;
  uint64_t item_seed_;
  bool verbatim_;
  Feature empty_;
  Feature spelt_empty_;
  uint32_t null_words_ = 0;  // The bits of those that are read as empty.
  std::array<Feature, kNullWords.size()> null_features_{};  // Theirs, and `empty_` for the others.
  std::vector<uint32_t> crossed_;
  VectorColumn vector_;
  bool keeps_days_ = false;
};

// Whether a column of this type gives a range of a number.
inline bool IsBucketed(pb::ColumnEncoding::Type type) {
  return type == pb::ColumnEncoding::NUMBER || type == pb::ColumnEncoding::DURATION;
}

// What a NUMBER column makes of a value.
std::optional<double> ReadNumber(std::string_view text, pb::ColumnEncoding::Comma comma);

// One for each of the spec's columns.
std::vector<ColumnEncoder> MakeEncoders(const pb::InputSpec& spec);
// The same for values that are only scored, although the spec is that of training.
std::vector<ColumnEncoder> MakeScoringEncoders(const pb::InputSpec& spec);

// The same for a parser, which must fill Rows::days: that of the spec's day_column keeps the days.
std::vector<ColumnEncoder> MakeEncodersWithDays(const pb::InputSpec& spec);

// How many columns are not crosses. They come first.
int PlainColumns(const pb::InputSpec& spec);

// The name of the first feature that reads this one's source. In the formats with fixed columns it
// is the usual name, such as I1 for I1.cuts2, whatever the files call that column.
const std::string& NameOfSource(const pb::ColumnEncoding& encoding, const pb::InputSpec& spec);

// Refuses encodings that MakeEncoders cannot take, as from a damaged file.
absl::Status CheckEncodings(const pb::InputSpec& spec);

// Makes the sparse part of rows: the items of their lists and of the crosses of those, and the
// numbers of their vectors. It also sets the own feature of each vector's column.
class ItemEncoder {
 public:
  // `encoders` must outlive it.
  explicit ItemEncoder(std::span<const ColumnEncoder> encoders);

  bool has_entries() const { return !lists_.empty() || !vectors_.empty(); }
  // Appends the items of a row whose columns are encoded, and ends it. `value_of` is as for
  // EncodeRow. An error leaves `rows` as it was.
  absl::Status Append(size_t row, absl::FunctionRef<std::string_view(size_t)> value_of, Rows& rows);
  // The same, where `append_items` appends a list column's items to `rows.features`, and
  // `append_vector` calls a vector column's AppendVector.
  absl::Status AppendEncoded(size_t row, absl::FunctionRef<void(size_t)> append_items,
                             absl::FunctionRef<absl::Status(size_t, Feature& own)> append_vector,
                             Rows& rows);

 private:
  bool AppendCross(const ColumnEncoder& cross, size_t row, Rows& rows);

  std::span<const ColumnEncoder> encoders_;
  std::vector<uint32_t> lists_;  // These three hold columns.
  std::vector<uint32_t> vectors_;
  std::vector<uint32_t> crosses_;                 // Those of a list.
  std::vector<std::pair<size_t, size_t>> items_;  // By list column: a range of Rows::features.
};

bool HasLists(const pb::InputSpec& spec);
// Whether rows have a sparse part.
inline bool HasEntries(const pb::InputSpec& spec) {
  return spec.format() == pb::InputSpec::LIBSVM || HasLists(spec) || WidthOfVectors(spec) > 0;
}

// Appends one row with label 0. `value_of` gives the value that an encoder reads, by its index.
// After an error, `rows` is of no further use.
absl::Status EncodeRow(std::span<const ColumnEncoder> encoders,
                       absl::FunctionRef<std::string_view(size_t)> value_of, Rows& rows);

// What ColumnEncoding.words holds for a word, which may be a stray id or address that must not be
// published. Release 0.5.0 and earlier stored the word itself.
std::string DigestOfWord(std::string_view word);

}  // namespace nightjar
