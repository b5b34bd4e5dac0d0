// Parses a batch column by column, so that one vector holds the same field of several rows.
// Damaged rows go through with the rest, and are taken out at the end.
#include <absl/strings/str_cat.h>

#include <algorithm>

#include "input/feature_hash.h"
#include "input/field_kernels.h"
#include "input/quoting.h"
#include "input/values.h"

namespace nightjar {
namespace {

template <typename Visit>
void ForEachRow(RowMask rows, Visit visit) {
  for (; rows != 0; rows &= rows - 1) visit(static_cast<size_t>(std::countr_zero(rows)));
}

class TableParser : public Parser {
 public:
  explicit TableParser(const pb::InputSpec& spec)
      : ratings_(spec.format() == pb::InputSpec::RATINGS) {
    for (const std::string& name : spec.columns()) {
      columns_.push_back({name, ColumnSeed(name), IsNumericColumn(spec, columns_.size())});
    }
  }

  void Parse(std::span<const Record> records, const FileLayout& layout, Rows& rows,
             std::vector<Rejection>& rejections) override {
    count_ = records.size();
    rejected_ = 0;
    SplitFields(records, layout);
    unsplit_ = rejected_;
    const size_t first = rows.size();
    rows.labels.resize(first + count_);
    if (layout.label_field) {
      ParseLabels(*layout.label_field, &rows.labels[first]);
    } else {
      RejectOtherHeaders(layout);
    }
    if (layout.weight_field) {
      rows.weights.resize(first + count_, 1);
      ParseWeights(*layout.weight_field, &rows.weights[first]);
    }
    rows.columns.resize(columns_.size());
    for (size_t column = 0; column < columns_.size(); ++column) {
      HashColumn(columns_[column], layout.column_fields[column], rows.columns[column]);
    }
    if (ratings_) RequireIds(layout);
    if (rejected_ == 0) return;
    RemoveRejected(rows.labels);
    if (layout.weight_field) RemoveRejected(rows.weights);
    for (std::vector<Feature>& features : rows.columns) RemoveRejected(features);
    ForEachRow(rejected_, [&](size_t row) {
      rejections.push_back({row, std::move(reasons_[row]), IsOtherHeader(row, layout)});
    });
  }

 private:
  struct Column {
    std::string name;
    uint64_t seed;
    bool numeric;
  };

  RowMask sound() const { return ~RowMask{0} >> (64 - count_) & ~rejected_; }

  void Reject(size_t row, std::string reason) {
    if ((rejected_ >> row & 1) == 0) reasons_[row] = std::move(reason);
    rejected_ |= RowMask{1} << row;
  }

  void SplitFields(std::span<const Record> records, const FileLayout& layout) {
    const size_t stride = layout.fields + FieldTable::kSpareBounds;
    bounds_.resize(std::max(bounds_.size(), count_ * stride));
    table_ = {records[0].data, bounds_.data(), stride};
    const FoundFields found = layout.separator.size() == 1
                                  ? FindFields(records, layout.separator[0], layout.fields,
                                               layout.allows_more_fields, table_)
                                  : FoundFields{.irregular = sound()};
    ForEachRow(found.quoted, [&](size_t row) { DropQuotes({table_.row(row), layout.fields + 1}); });
    ForEachRow(found.irregular, [&](size_t row) {
      std::string fault = SplitIrregular(records[row], layout, table_.row(row));
      if (fault.empty()) return;
      Reject(row, std::move(fault));
      std::fill_n(table_.row(row), layout.fields + 1, 0);  // Keeps the kernel's loads in bounds.
    });
  }

  // Closes up a plain record in place.
  void DropQuotes(std::span<uint32_t> bounds) const {
    uint32_t begin = bounds[0];
    for (size_t field = 1; field < bounds.size(); ++field) {
      const uint32_t size = bounds[field] - begin - 1;
      const uint32_t quote = size > 0 && table_.text[begin] == '"' ? 1 : 0;
      std::memmove(table_.text + bounds[field - 1], table_.text + begin + quote, size - 2 * quote);
      begin = std::exchange(bounds[field], bounds[field - 1] + size - 2 * quote + 1);
    }
  }

  // Rewrites the record in place as bare values, one byte apart. Returns what is wrong, if any.
  std::string SplitIrregular(const Record& record, const FileLayout& layout,
                             uint32_t* bounds) const {
    if (record.size == 0) return kOverlongLine;
    if (record.text().find('\0') != std::string_view::npos) return "the line holds NUL bytes";
    char* out = record.data;
    size_t fields = 0;
    bounds[0] = out - table_.text;
    const FieldsEnd end = VisitFields(record.text(), layout.separator, [&](Field field) {
      if (++fields > layout.fields) return;
      out = field.CopyValue(out) + 1;
      bounds[fields] = out - table_.text;
    });
    if (layout.allows_more_fields && fields >= layout.fields) return {};
    if (end.kind == FieldsEnd::kInsideQuotes) return "a quote is not closed";
    if (end.kind == FieldsEnd::kStrayText) return "text follows a closing quote";
    if (fields == layout.fields) return {};
    return absl::StrCat("expected ", layout.fields, " fields separated by ",
                        Excerpt(layout.separator), ", found ", fields);
  }

  // Whether the row names columns, but not as the file's header does. A row with a bad label need
  // name only that and one more; where labels are ignored, a sound row must name them all.
  bool IsOtherHeader(size_t row, const FileLayout& layout) const {
    const std::vector<std::string>& names = layout.header_names;
    if (names.size() < layout.fields || (unsplit_ >> row & 1) != 0) return false;
    const auto is_named = [&](const std::string& name) {
      for (uint32_t field = 0; field < layout.fields; ++field) {
        if (table_.field(row, field) == name) return true;
      }
      return false;
    };
    const bool is_header = layout.label_field
                               ? is_named(names[*layout.label_field]) &&
                                     std::ranges::count_if(names,
                                                           [&](const std::string& name) {
                                                             return !name.empty() && is_named(name);
                                                           }) > 1
                               : std::ranges::all_of(names, is_named);
    for (uint32_t field = 0; is_header && field < layout.fields; ++field) {
      if (table_.field(row, field) != names[field]) return true;
    }
    return false;
  }

  void RejectOtherHeaders(const FileLayout& layout) {
    ForEachRow(sound(), [&](size_t row) {
      if (IsOtherHeader(row, layout)) Reject(row, "it is a header");
    });
  }

  void ParseLabels(uint32_t field, float* labels) {
    ForEachRow(sound(), [&](size_t row) {
      const std::string_view text = table_.field(row, field);
      if (ratings_) {
        ParseRating(row, text, labels[row]);
      } else if (const std::optional<float> click = ParseClick(text)) {
        labels[row] = *click;
      } else {
        Reject(row, BadClick(text));
      }
    });
  }

  void ParseRating(size_t row, std::string_view text, float& label) {
    const std::optional<double> rating = ParseNumber(text, kMaxRating);
    label = static_cast<float>(rating.value_or(0));
    if (!rating) Reject(row, BadNumber("the rating", text, kMaxRating));
  }

  void RequireIds(const FileLayout& layout) {
    for (const uint32_t field : layout.column_fields) {
      for (size_t row = 0; row < count_; ++row) {
        if (table_.field(row, field).empty()) Reject(row, "the user or the item is empty");
      }
    }
  }

  void ParseWeights(uint32_t field, float* weights) {
    ForEachRow(sound(), [&](size_t row) {
      const std::string_view text = table_.field(row, field);
      const std::optional<double> weight = ParseNumber(text, kMaxRowWeight);
      weights[row] = static_cast<float>(weight.value_or(0));
      if (!weight) Reject(row, BadNumber("the weight", text, kMaxRowWeight));
      if (weights[row] < 0) Reject(row, "the weight " + Excerpt(text) + " is negative");
    });
  }

  void HashColumn(const Column& column, uint32_t field, std::vector<Feature>& out) {
    // NOLINTNEXTLINE(*-member-init): the kernel fills it.
    alignas(64) std::array<Feature, kBatchRecords> features;
    const RowMask left =
        HashShortFields(table_, field, count_, column.seed, column.numeric, features.data());
    ForEachRow(left & ~rejected_, [&](size_t row) {
      const std::string_view text = table_.field(row, field);
      if (!column.numeric) {
        features[row] = HashText(column.seed, text);
      } else if (const std::optional<double> number = ParseNumber(text, kMaxBucketedNumber)) {
        features[row] = HashNumber(column.seed, *number);
      } else if (IsMissingNumber(text)) {
        features[row] = HashText(column.seed, "");
      } else {
        Reject(row, BadNumber("in column " + column.name + ",", text, kMaxBucketedNumber));
      }
    });
    out.insert(out.end(), features.begin(), features.begin() + count_);
  }

  template <typename T>
  void RemoveRejected(std::vector<T>& values) const {
    const size_t first = values.size() - count_;
    size_t kept = first;
    for (size_t row = 0; row < count_; ++row) {
      if ((rejected_ >> row & 1) == 0) values[kept++] = values[first + row];
    }
    values.resize(kept);
  }

  bool ratings_;
  std::vector<Column> columns_;

  // The batch in hand.
  size_t count_ = 0;
  std::vector<uint32_t> bounds_;
  FieldTable table_{};
  RowMask rejected_ = 0;
  RowMask unsplit_ = 0;  // Rejected before their fields were known.
  std::array<std::string, kBatchRecords> reasons_;
};

}  // namespace

std::unique_ptr<Parser> MakeTableParser(const pb::InputSpec& spec) {
  return std::make_unique<TableParser>(spec);
}

}  // namespace nightjar
