#include "registry/model_io/vector_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

#include "core/table/arithmetic.h"
#include "data/input/encode/column_names.h"
#include "data/input/parquet/parquet_features.h"
#include "data/input/parquet/parquet_file.h"
#include "registry/model_io/manifest.h"

namespace nightjar {
namespace {

constexpr std::string_view kKeyField = "key";
constexpr std::string_view kHashedKeyField = "hashed_key";  // For logs that have a column `key`.
constexpr std::string_view kValuesField = "values";

bool HoldsIntegers(const FieldType& type) {
  return type.kind == ValueKind::kSigned || type.kind == ValueKind::kUnsigned;
}

bool HoldsKeys(const FieldType& type) {
  return HoldsIntegers(type) || type.kind == ValueKind::kDecimal;
}

// A negative number stands for its 64 bits, as it does in a column of int64.
std::optional<Key> KeyOfDecimal(std::string text) {
  const size_t point = std::min(text.find('.'), text.size());
  if (text.find_first_not_of('0', point + 1) != text.npos) return std::nullopt;
  text.resize(point);
  if (uint64_t key = 0; absl::SimpleAtoi(text, &key)) return key;
  if (int64_t key = 0; absl::SimpleAtoi(text, &key)) return static_cast<Key>(key);
  return std::nullopt;
}

std::optional<uint32_t> FieldNamed(const ParquetFile& file, std::string_view name) {
  const auto found = std::ranges::find(file.names(), name);
  if (found == file.names().end()) return std::nullopt;
  return found - file.names().begin();
}

absl::StatusOr<uint32_t> FindVectorField(const ParquetFile& file, const pb::MatrixSpec& matrix) {
  const std::vector<FieldType>& types = file.types();
  std::optional<uint32_t> field = FieldNamed(file, kValuesField);
  if (!field && std::ranges::count(types, true, &FieldType::is_list) == 1) {
    field = std::ranges::find(types, true, &FieldType::is_list) - types.begin();
  }
  if (!field) {
    return absl::InvalidArgumentError(
        "the vectors must be in its only column of lists, or in one named 'values'");
  }
  const FieldType& type = types[*field];
  const bool counts = matrix.rule() == pb::MatrixSpec::INTEGER_SUM;
  const bool floats = type.kind == ValueKind::kFloat || type.kind == ValueKind::kDouble;
  if (HoldsIntegers(type) || (floats && !counts)) return *field;
  return absl::InvalidArgumentError(
      absl::StrCat("the column ", Excerpt(file.names()[*field]), " must hold lists of ",
                   counts ? "integers, as the matrix counts" : "floats or integers"));
}

// A field of the file that has raw values in place of keys, and the feature that they belong to.
struct RawField {
  uint32_t field;
  int feature;
};

bool HasKeyForEachValue(const pb::ColumnEncoding& encoding) {
  return encoding.type() == pb::ColumnEncoding::CATEGORY ||
         encoding.type() == pb::ColumnEncoding::LIST || encoding.type() == pb::ColumnEncoding::FLAG;
}

// A column of integer ids may be read both as a number and as a category. Only the category has a
// row for each id.
std::optional<int> FeatureOfField(const std::string& name, const StartedMatrix& matrix,
                                  const pb::InputSpec& input) {
  const std::optional<std::string> source = FindInputColumn(input, name);
  std::optional<int> found;
  for (int feature = 0; feature < PlainColumns(input); ++feature) {
    const pb::ColumnEncoding& encoding = input.encodings(feature);
    if (!matrix.keys[feature] || encoding.source() != source) continue;
    if (HasKeyForEachValue(encoding)) return feature;
    found = feature;
  }
  return found;
}

absl::StatusOr<RawField> FindRawField(const ParquetFile& file, uint32_t vector_field,
                                      const StartedMatrix& matrix, const pb::InputSpec& input) {
  std::vector<RawField> found;
  for (uint32_t field = 0; field < file.names().size(); ++field) {
    const std::optional<int> feature = FeatureOfField(file.names()[field], matrix, input);
    if (feature && field != vector_field) found.push_back({field, *feature});
  }
  if (found.empty()) {
    return absl::InvalidArgumentError(
        "it needs a column named 'key', or one of raw values that is named as a feature column of "
        "--data, which the matrix has rows for");
  }
  const std::string name = Excerpt(file.names()[found[0].field]);
  if (found.size() > 1) {
    return absl::InvalidArgumentError(absl::StrCat("both ", name, " and ",
                                                   Excerpt(file.names()[found[1].field]),
                                                   " could give the keys. Keep only one"));
  }
  if (!IsSparse(matrix.spec)) {
    return absl::InvalidArgumentError(
        absl::StrCat("only the worker knows the keys of ", name,
                     " in a matrix with a size, so give them in a column named 'key'"));
  }
  const pb::ColumnEncoding& encoding = input.encodings(found[0].feature);
  if (HasKeyForEachValue(encoding)) return found[0];
  return absl::InvalidArgumentError(absl::StrCat(
      "the job reads ", name, " as a number or a time, so its values have no rows of their own. ",
      "Give --categorical ", encoding.source()));
}

// The field of ready-made keys. Nothing if the file has raw values instead.
absl::StatusOr<std::optional<uint32_t>> FindKeyField(const ParquetFile& file,
                                                     const StartedMatrix& matrix,
                                                     const pb::InputSpec& input) {
  if (const auto field = FieldNamed(file, kHashedKeyField)) return field;
  const std::string name(kKeyField);
  const std::optional<uint32_t> field = FieldNamed(file, name);
  const bool may_be_raw = field && IsSparse(matrix.spec) &&
                          std::ranges::count(LearntColumns(input), name) > 0 &&
                          FeatureOfField(name, matrix, input);
  if (!may_be_raw) return field;
  if (!HoldsKeys(file.types()[*field])) return std::nullopt;
  return absl::InvalidArgumentError(
      "its column 'key' could hold rows' keys, or values of the column 'key' of --data. Rename it "
      "to 'hashed_key' if it holds keys, or to 'KEY' if it holds values");
}

}  // namespace

// Turns one batch of the file's rows after another into rows of the matrix.
class VectorFile::Decoder {
 public:
  explicit Decoder(const VectorFile& file) : file_(file), matrix_(file.matrix_) {}

  absl::Status Decode(size_t count, uint64_t first_row) {
    TranslateKeys();
    TranslateNumbers();
    keys.resize(count);
    const size_t row_bytes = RowBytes(matrix_);
    values.Resize(count * row_bytes);
    for (size_t row = 0; row < count; ++row) {
      char* const out = values.data() + row * row_bytes;
      std::string fault = TakeKey(row);
      if (fault.empty()) {
        fault = counts_              ? TakeVector<uint64_t>(row, out)
                : matrix_.bfloat16() ? TakeVector<uint16_t>(row, out)
                                     : TakeVector<uint32_t>(row, out);
      }
      if (fault.empty()) continue;
      return absl::InvalidArgumentError(absl::StrCat(file_.Locate(first_row + row), ": ", fault));
    }
    return absl::OkStatus();
  }

  std::array<ParquetColumn, 2> columns{ParquetColumn(), ParquetColumn()};  // Keys, and vectors.
  std::vector<Key> keys;
  Bytes values;

 private:
  void TranslateKeys() {
    const std::optional<ColumnEncoder>& encoder = file_.encoder_;
    if (!encoder) {
      key_table_.UpdateAll(columns[0], [&](const ParquetEntries& entries, std::span<Key> out) {
        if (entries.type.kind == ValueKind::kDecimal) return TranslateDecimalKeys(entries, out);
        std::ranges::copy(entries.words, out.begin());
      });
    } else if (encoder->type() == pb::ColumnEncoding::LIST) {
      TranslateEntries(
          *encoder, /*held_out=*/true, columns[0], key_table_,
          [&](std::string_view item) { return encoder->EncodeItem(item).value_or(0); });
    } else {
      EncodeEntries(*encoder, /*held_out=*/true, columns[0], key_table_);
    }
  }

  // Spark has no uint64, and writes such a column back as decimal(20, 0).
  void TranslateDecimalKeys(const ParquetEntries& entries, std::span<Key> out) {
    SpellingBuffer buffer{};
    for (uint32_t i = 0; i < out.size(); ++i) {
      const std::string text(entries.Spell(i, buffer));
      const std::optional<Key> key = KeyOfDecimal(text);
      out[i] = key.value_or(0);
      if (key) continue;
      key_table_.Refuse(entries.first + i, "its key " + text + " is not an integer of 64 bits");
    }
  }

  void TranslateNumbers() {
    number_table_.UpdateAll(columns[1], [&](const ParquetEntries& entries,
                                            std::span<uint64_t> out) {
      const ValueKind kind = entries.type.kind;
      for (uint32_t i = 0; i < out.size(); ++i) {
        const uint64_t word = entries.words[i];
        const double number = kind == ValueKind::kSigned
                                  ? static_cast<double>(static_cast<int64_t>(word))
                              : kind == ValueKind::kUnsigned ? static_cast<double>(word)
                                                             : std::bit_cast<double>(word);
        const bool fits = counts_ ? kind != ValueKind::kUnsigned || word <= INT64_MAX
                                  : std::abs(number) <= kLargestValue;
        if (!fits) {
          number_table_.Refuse(entries.first + i,
                               absl::StrCat("its vector holds ", number, ", which is ",
                                            std::isfinite(number) ? "too large" : "not finite"));
        }
        const float value = fits ? static_cast<float>(number) : 0;
        out[i] = counts_              ? word
                 : matrix_.bfloat16() ? ToBfloat16(value)
                                      : std::bit_cast<uint32_t>(value);
      }
    });
  }

  // These two return what is wrong with the row, if anything.
  std::string TakeKey(size_t row) {
    const uint32_t index = columns[0].index(row);
    if (index == 0) return "its key is null";
    if (key_table_.faults().contains(index)) return key_table_.faults().at(index);
    keys[row] = file_.encoder_ ? file_.key_of_value_(key_table_[index]) : key_table_[index];
    if (IsSparse(matrix_) || keys[row] < matrix_.rows()) return "";
    return absl::StrCat("the key ", keys[row], " is not below the matrix's size of ",
                        matrix_.rows());
  }

  template <typename Bits>
  std::string TakeVector(size_t row, char* out) const {
    const ParquetColumn& column = columns[1];
    const auto [begin, end] = column.is_list() ? column.ItemsOf(row) : std::pair(row, row + 1);
    if (end == begin + 1 && column.index(begin) == 0) return "its vector is null or empty";
    const size_t width = matrix_.width() - matrix_.bias_values();
    if (end - begin == width) {
      out = std::fill_n(out, matrix_.bias_values() * sizeof(Bits), 0);
    } else if (end - begin != matrix_.width()) {
      return absl::StrCat("its vector has a length of ", end - begin,
                          ", but the matrix has a width of ", width);
    }
    const auto& faults = number_table_.faults();
    const bool has_faults = !faults.empty();
    for (size_t item = begin; item < end; ++item, out += sizeof(Bits)) {
      const uint32_t index = column.index(item);
      if (index == 0) return "its vector holds a null";
      if (has_faults && faults.contains(index)) return faults.at(index);
      std::memcpy(out, &number_table_[index], sizeof(Bits));
    }
    return "";
  }

  const VectorFile& file_;
  const pb::MatrixSpec& matrix_;
  const bool counts_ = matrix_.rule() == pb::MatrixSpec::INTEGER_SUM;
  EntryTable<Key> key_table_;
  EntryTable<uint64_t> number_table_;  // In the low bits, each number as the matrix stores it.
};

absl::StatusOr<VectorFile> VectorFile::Open(const BlobInfo& blob, const StartedMatrix& matrix,
                                            const pb::InputSpec& input) {
  NJ_RETURN_IF_ERROR(RequireParquet(blob));
  NJ_ASSIGN_OR_RETURN(const ParquetFile file, ParquetFile::Open(blob));
  VectorFile vectors;
  if (file.rows() == 0) return vectors;  // Spark's file for an empty partition may lack columns.
  vectors.blob_ = blob;
  vectors.matrix_ = matrix.spec;
  vectors.group_ends_ = file.group_ends();
  const auto find_fields = [&]() -> absl::Status {
    NJ_ASSIGN_OR_RETURN(vectors.vector_field_, FindVectorField(file, matrix.spec));
    NJ_ASSIGN_OR_RETURN(std::optional<uint32_t> field, FindKeyField(file, matrix, input));
    if (!field) {
      NJ_ASSIGN_OR_RETURN(const RawField raw,
                          FindRawField(file, vectors.vector_field_, matrix, input));
      field = raw.field;
      vectors.encoder_.emplace(input.columns(raw.feature), input.encodings(raw.feature));
      vectors.key_of_value_ = matrix.keys[raw.feature];
    }
    vectors.key_field_ = *field;
    const std::string& name = file.names()[*field];
    const FieldType& type = file.types()[*field];
    const bool suits = vectors.encoder_ ? type.kind < ValueKind::kNested : HoldsKeys(type);
    if (suits && !type.is_list) return absl::OkStatus();
    return absl::InvalidArgumentError(absl::StrCat(
        "the column ", Excerpt(name), " must hold ",
        vectors.encoder_
            ? "single values"
            : "integers. Name a column of raw values as its feature column of --data"));
  };
  const absl::Status found = find_fields();
  if (found.ok()) return vectors;
  return absl::InvalidArgumentError(absl::StrCat(PublicUrl(blob.url), ": ", found.message()));
}

absl::Status VectorFile::Read(uint64_t first, uint64_t end, Visit visit) const {
  if (first == end) return absl::OkStatus();
  Decoder decoder(*this);
  NJ_ASSIGN_OR_RETURN(ParquetFile file, ParquetFile::Open(blob_));
  const std::array fields{key_field_, vector_field_};
  while (first < end) {
    NJ_ASSIGN_OR_RETURN(const size_t count, file.Read(first, end, fields, decoder.columns));
    NJ_RETURN_IF_ERROR(decoder.Decode(count, first));
    NJ_RETURN_IF_ERROR(visit(decoder.keys, decoder.values.view(), first));
    first += count;
  }
  return absl::OkStatus();
}

std::string VectorFile::Locate(uint64_t row) const {
  return absl::StrCat(PublicUrl(blob_.url), ", row ", row + 1);
}

}  // namespace nightjar
