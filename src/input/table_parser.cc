// Parses a batch column by column, so that one vector holds the same field of several rows.
// Damaged rows go through with the rest, and are taken out at the end.
#include <absl/strings/str_cat.h>

#include <algorithm>

#include "input/column_encoder.h"
#include "input/field_kernels.h"
#include "input/labels.h"
#include "input/quoting.h"
#include "input/values.h"

namespace nightjar {
namespace {

class TableParser : public Parser {
 public:
  explicit TableParser(const pb::InputSpec& spec)
      : ratings_(spec.format() == pb::InputSpec::RATINGS),
        weighted_(!spec.weight().empty() || !spec.trials().empty()),
        clicks_(spec),
        encoders_(MakeEncoders(spec)),
        items_(encoders_),
        memos_(encoders_.size()) {}

  void Parse(std::span<const Record> records, const FileLayout& layout, Rows& rows,
             std::vector<Rejection>& rejections) override {
    count_ = records.size();
    rejected_ = 0;
    SplitFields(records, layout, rows);
    unsplit_ = rejected_;
    const size_t first = rows.size();
    const bool weighted = weighted_ && layout.label;
    rows.labels.resize(first + count_);
    if (weighted) rows.weights.resize(first + count_, 1);
    if (!layout.label) {
      RejectOtherHeaders(layout);
    } else if (ratings_) {
      ParseRatings(*layout.label, &rows.labels[first]);
    } else if (layout.trials) {
      ParseCounts(layout, &rows.labels[first], &rows.weights[first]);
    } else {
      ParseClicks(*layout.label, &rows.labels[first]);
    }
    if (layout.weight) ParseWeights(*layout.weight, &rows.weights[first]);
    rows.columns.resize(encoders_.size());
    for (size_t column = 0; column < encoders_.size(); ++column) {
      if (encoders_[column].type() == pb::ColumnEncoding::CROSS) {
        encoders_[column].EncodeCross(rows, rows.columns[column]);
        continue;
      }
      EncodeColumn(column, layout.columns[column], rows.columns[column]);
      if (layout.columns[column].dropout) DropOut(encoders_[column], records, rows.columns[column]);
    }
    if (ratings_) RequireIds(layout);
    if (items_.has_lists()) AppendItems(layout, rows);
    if (rejected_ == 0) return;
    ForEachRow(rejected_, [&](size_t row) {
      rows.skipped_clicks += !ratings_ && rows.labels[first + row] > 0 ? 1 : 0;
      rejections.push_back({row, std::move(reasons_[row]), IsOtherHeader(row, layout)});
    });
    RemoveRejected(rows.labels);
    if (weighted) RemoveRejected(rows.weights);
    for (std::vector<Feature>& features : rows.columns) RemoveRejected(features);
  }

 private:
  using Features = std::array<Feature, kBatchRecords>;
  using Numbers = std::array<float, kBatchRecords>;

  struct Memo {
    uint64_t text_hash = 0;
    std::optional<Feature> feature;
  };

  std::string_view Text(size_t row, const ValueSource& source) const {
    return source.field ? table_.field(row, *source.field) : source.constant;
  }

  RowMask sound() const { return ~RowMask{0} >> (64 - count_) & ~rejected_; }

  void Reject(size_t row, std::string reason) {
    if ((rejected_ >> row & 1) == 0) reasons_[row] = std::move(reason);
    rejected_ |= RowMask{1} << row;
  }

  FoundFields FindBounds(std::span<const Record> records, const FileLayout& layout) {
    const Syntax& syntax = layout.syntax;
    const size_t room = layout.fields + FieldTable::kSpareBounds;
    bounds_.resize(std::max(bounds_.size(), (count_ + 1) * room));
    table_ = {records[0].data, bounds_.data(), room};
    fields_ = layout.fields;
    long_for_.resize(fields_);
    loaded_.end = 0;
    if (syntax.separator.size() != 1) return {.irregular = sound(), .marked = true};
    const std::optional<FoundFields> found =
        FindUniformFields(records, syntax.separator[0], fields_, layout.allows_more_fields, table_);
    const std::string_view text(records[0].data, records.back().data + records.back().size);
    if (found && !(found->marked && syntax.has_backslashes() && text.find('\\') != kNone)) {
      return *found;
    }
    return FindFields(records, syntax.separator[0], fields_, layout.allows_more_fields, table_);
  }

  const FieldWords& WordsOf(size_t field) {
    if (field < loaded_.begin || field >= loaded_.end) {
      LoadWords(table_, field, fields_, count_, loaded_);
    }
    return loaded_.words[field % loaded_.words.size()];
  }

  void SplitFields(std::span<const Record> records, const FileLayout& layout, Rows& rows) {
    const Syntax& syntax = layout.syntax;
    FoundFields found = FindBounds(records, layout);
    respelt_ = found.marked;
    // The kernel knows only of doubled quotes.
    if (!syntax.has_quotes()) found.irregular |= found.quoted;
    for (size_t row = 0; found.marked && syntax.has_backslashes() && row < count_; ++row) {
      found.irregular |= RowMask{records[row].text().find('\\') != kNone} << row;
    }
    found.quoted &= ~found.irregular;
    ForEachRow(found.quoted, [&](size_t row) {
      DropQuotes(records[row], {table_.row(row), layout.fields + 1});
    });
    ForEachRow(found.irregular, [&](size_t row) {
      size_t fields = 0;
      std::string fault = SplitIrregular(records[row], layout, table_.row(row), fields);
      if (fault.empty()) return;
      if (!ratings_ && layout.label && (!layout.label->field || *layout.label->field < fields)) {
        rows.skipped_clicks += clicks_.Read(Text(row, *layout.label)) > 0 ? 1 : 0;
      }
      Reject(row, std::move(fault));
      std::fill_n(table_.row(row), layout.fields + 1, 0);  // Keeps the kernel's loads in bounds.
    });
  }

  // Closes up a plain record in place. From a copy, short values can move as one block each.
  void DropQuotes(const Record& record, std::span<uint32_t> bounds) {
    constexpr size_t kBlock = 16;
    copy_.Resize(0);
    copy_.Append({record.data, record.size + kBlock});
    const char* from = copy_.data();
    char* const text = table_.text;
    char* to = record.data;
    const char* const end = record.data + record.size;
    uint32_t begin = bounds[0];
    for (uint32_t& bound : bounds.subspan(1)) {
      const size_t span = bound - std::exchange(begin, bound);  // With the separator.
      const size_t quote = static_cast<size_t>(span > 1) & static_cast<size_t>(*from == '"');
      const size_t size = span - 1 - 2 * quote;
      if (size <= kBlock && to + kBlock <= end) {
        std::memcpy(to, from + quote, kBlock);
      } else {
        std::memcpy(to, from + quote, size);
      }
      from += span;
      to += size + 1;
      bound = to - text;
    }
  }

  // Rewrites the record in place as bare values, one byte apart. Returns what is wrong, if any.
  std::string SplitIrregular(const Record& record, const FileLayout& layout, uint32_t* bounds,
                             size_t& fields) const {
    if (record.size == 0) return kOverlongLine;
    if (record.text().find('\0') != std::string_view::npos) return "the line holds NUL bytes";
    char* out = record.data;
    bounds[0] = out - table_.text;
    const FieldsEnd end =
        VisitFields(record.text(), SyntaxOfRecord(record.text(), layout), [&](Field field) {
          if (++fields > layout.fields) return;
          out = field.CopyValue(out) + 1;
          bounds[fields] = out - table_.text;
        });
    if (layout.allows_more_fields && fields >= layout.fields) return {};
    if (end.kind == FieldsEnd::kInsideQuotes) return "a quote is not closed (see --quote)";
    if (end.kind == FieldsEnd::kStrayText) return "text follows a closing quote (see --quote)";
    if (fields == layout.fields) return {};
    return absl::StrCat("expected ", layout.fields, " fields separated by ",
                        Excerpt(layout.syntax.separator), ", found ", fields);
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
    const bool is_header = layout.label && layout.label->field
                               ? is_named(names[*layout.label->field]) &&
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

  void ParseClicks(const ValueSource& source, float* labels) {
    if (source.field && takes_bits_ && rejected_ == 0) {
      const FieldWords& words = WordsOf(*source.field);
      uint64_t others = 0;
      for (size_t row = 0; row < count_; ++row) {
        others |= words[row] ^ '0';
        labels[row] = static_cast<float>(static_cast<int>(words[row] & 1));
      }
      if (others <= 1) return;
      std::fill_n(labels, count_, 0);
    }
    ForEachRow(sound(), [&](size_t row) {
      const std::string_view text = Text(row, source);
      if (const std::optional<float> click = clicks_.Read(text)) [[likely]] {
        labels[row] = *click;
      } else {
        Reject(row, clicks_.Fault(text));
      }
    });
  }

  // A row that sums several trials has their click rate as its label, and weighs as much as they.
  void ParseCounts(const FileLayout& layout, float* labels, float* weights) {
    ParseWeights(*layout.trials, weights);
    ForEachRow(~RowMask{0} >> (64 - count_) & ~unsplit_, [&](size_t row) {
      const std::string_view text = Text(row, *layout.label);
      const std::optional<float> rate = clicks_.ReadRate(text, weights[row]);
      labels[row] = rate.value_or(ParseNumber(text, kMaxRowWeight) > 0 ? 1 : 0);
      if (!rate) Reject(row, RateFault(text, weights[row]));
    });
  }

  void ParseNumbers(const ValueSource& source, const char* subject, double limit,
                    Numbers& numbers) {
    const RowMask left =
        source.field ? ReadShortNumbers(WordsOf(*source.field), count_, limit, numbers.data())
                     : sound();
    ForEachRow(left & sound(), [&](size_t row) {
      const std::string_view text = Text(row, source);
      const std::optional<double> number = ParseNumber(text, limit);
      numbers[row] = static_cast<float>(number.value_or(0));
      if (!number) Reject(row, BadNumber(subject, text, limit));
    });
  }

  void ParseRatings(const ValueSource& source, float* labels) {
    Numbers ratings{};
    ParseNumbers(source, "the rating", kMaxRating, ratings);
    std::copy_n(ratings.begin(), count_, labels);
  }

  void RequireIds(const FileLayout& layout) {
    for (const ValueSource& source : std::span(layout.columns).first(2)) {
      const FieldWords& words = WordsOf(*source.field);
      ForEachRow(FindEmpty(words, count_),
                 [&](size_t row) { Reject(row, "the user or the item is empty"); });
    }
  }

  // Multiplies `weights` by the column.
  void ParseWeights(const ValueSource& source, float* weights) {
    const RowMask rows = sound();
    Numbers factors{};
    ParseNumbers(source, "the weight", kMaxRowWeight, factors);
    ForEachRow(rows, [&](size_t row) {
      weights[row] *= factors[row];
      if (factors[row] < 0) Reject(row, WeightFault(Text(row, source)));
    });
  }

  // Gives what the column's encoder would, by faster means for the common values.
  void EncodeColumn(size_t column, const ValueSource& source, std::vector<Feature>& out) {
    const ColumnEncoder& encoder = encoders_[column];
    if (!source.field || encoder.passing()) {
      const std::optional<Feature> feature = encoder.Encode(source.constant);
      out.insert(out.end(), count_, feature.value_or(0));
      if (feature) return;
      ForEachRow(sound(), [&](size_t row) { Reject(row, encoder.Fault(source.constant)); });
      return;
    }
    alignas(64) Features features;  // NOLINT(*-member-init): a kernel fills it.
    if (encoder.type() == pb::ColumnEncoding::CATEGORY) {
      EncodeCategories(encoder, *source.field, features);
    } else if (encoder.type() == pb::ColumnEncoding::NUMBER) {
      EncodeNumbers(encoder, *source.field, features);
    } else {
      EncodeWithMemos(encoder, *source.field, memos_[column], features);
    }
    out.insert(out.end(), features.begin(), features.begin() + count_);
  }

  static void DropOut(const ColumnEncoder& encoder, std::span<const Record> records,
                      std::vector<Feature>& features) {
    for (size_t row = features.size() - records.size(); const Record& record : records) {
      if (IsDroppedOut(encoder.seed(), record.offset)) features[row] = HashText(encoder.seed(), "");
      ++row;
    }
  }

  // A field that was mostly long in the last batch is likely to be so again.
  RowMask HashTexts(uint32_t field, uint64_t seed, bool respelt, Features& features) {
    constexpr uint8_t kBatchesTrusted = 64;
    constexpr int kManyLong = 24;
    uint8_t& long_for = long_for_[field];
    if (long_for == 0) {
      const RowMask left = HashShortTexts(WordsOf(field), count_, seed, respelt, features.data());
      if (left != 0 &&
          std::ranges::count(std::span(WordsOf(field)).first(count_), kLongField) > kManyLong) {
        long_for = kBatchesTrusted;
      }
      return left;
    }
    --long_for;
    return HashLongTexts(table_, field, count_, seed, respelt, features.data());
  }

  void EncodeCategories(const ColumnEncoder& encoder, uint32_t field, Features& features) {
    const uint64_t seed = encoder.seed();
    const RowMask left = HashTexts(field, seed, respelt_, features);
    ForEachRow(left & ~rejected_, [&](size_t row) {
      const std::string_view text = table_.field(row, field);
      features[row] = respelt_ ? encoder.EncodeCategory(text) : HashText(seed, text);
    });
    encoder.MergeEmpty(std::span(features).first(count_));
  }

  void EncodeNumbers(const ColumnEncoder& encoder, uint32_t field, Features& features) {
    const RowMask left =
        HashShortNumbers(WordsOf(field), count_, encoder.seed(), encoder.cuts(), features.data());
    if (left == 0) return;
    alignas(64) Features numbers;  // NOLINT(*-member-init): only the first `count` are read.
    size_t count = 0;
    RowMask parsed = 0;
    ForEachRow(left & ~rejected_, [&](size_t row) {
      const std::string_view text = table_.field(row, field);
      if (const std::optional<double> number = ParseNumber(text, kMaxBucketedNumber)) {
        numbers[count++] = std::bit_cast<uint64_t>(*number);
        parsed |= RowMask{1} << row;
      } else {
        Keep(encoder.Encode(text), encoder, field, row, features);
      }
    });
    HashNumbers(numbers.data(), count, encoder.seed(), encoder.cuts());
    count = 0;
    ForEachRow(parsed, [&](size_t row) { features[row] = numbers[count++]; });
  }

  // Flags have few values, and neighbouring rows often share a timestamp.
  void EncodeWithMemos(const ColumnEncoder& encoder, uint32_t field, std::vector<Memo>& memos,
                       Features& features) {
    constexpr size_t kMemos = 64;
    memos.resize(kMemos);
    const RowMask left = HashTexts(field, 0, false, features);
    ForEachRow(sound(), [&](size_t row) {
      const std::string_view text = table_.field(row, field);
      const uint64_t hash = (left >> row & 1) != 0 ? HashText(0, text) : features[row];
      Memo& memo = memos[hash % kMemos];
      if (memo.text_hash != hash || !memo.feature) memo = {hash, encoder.Encode(text)};
      Keep(memo.feature, encoder, field, row, features);
    });
  }

  void Keep(std::optional<Feature> feature, const ColumnEncoder& encoder, uint32_t field,
            size_t row, Features& features) {
    features[row] = feature.value_or(0);
    if (!feature) Reject(row, encoder.Fault(table_.field(row, field)));
  }

  void AppendItems(const FileLayout& layout, Rows& rows) {
    ForEachRow(sound(), [&](size_t row) {
      const auto value_of = [&](size_t column) { return Text(row, layout.columns[column]); };
      const absl::Status status = items_.Append(rows.size() - count_ + row, value_of, rows);
      if (!status.ok()) Reject(row, std::string(status.message()));
    });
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
  bool weighted_;
  ClickReader clicks_;
  bool takes_bits_ = clicks_.Read("0") == 0 && clicks_.Read("1") == 1;
  std::vector<ColumnEncoder> encoders_;
  ItemEncoder items_;
  std::vector<std::vector<Memo>> memos_;  // By column.
  std::vector<uint8_t> long_for_;         // By field: for how many more batches it counts as long.

  // The batch in hand.
  size_t count_ = 0;
  std::vector<uint32_t> bounds_;
  Bytes copy_;
  FieldTable table_{};
  size_t fields_ = 0;
  LoadedFields loaded_{};
  bool respelt_ = false;  // It holds a point or a backslash.
  RowMask rejected_ = 0;
  RowMask unsplit_ = 0;  // Rejected before their fields were known.
  std::array<std::string, kBatchRecords> reasons_;
};

}  // namespace

std::unique_ptr<Parser> MakeTableParser(const pb::InputSpec& spec) {
  return std::make_unique<TableParser>(spec);
}

}  // namespace nightjar
