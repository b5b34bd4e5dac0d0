// Parses a batch column by column, so that one vector holds the same field of several rows.
// Damaged rows go through with the rest, and are taken out at the end.
#include <absl/strings/str_cat.h>

#include <algorithm>

#include "base/vectorize.h"
#include "data/input/encode/column_encoder.h"
#include "data/input/encode/labels.h"
#include "data/input/encode/odd_numbers.h"
#include "data/input/encode/other_spellings.h"
#include "data/input/encode/values.h"
#include "data/input/text/field_kernels.h"
#include "data/input/text/later_headers.h"
#include "data/input/text/quote_checks.h"
#include "data/input/text/quoting.h"

namespace nightjar {
namespace {

constexpr const char* kOtherHeader =
    "this header differs from the file's first; keep the joined files apart. If it is a row, in a "
    "file without a header, give --header no";

constexpr std::string_view kDoubledBackslash = R"(\\)";
constexpr const char* kBackslashAdvice =
    "a value has two backslashes in a row, which may stand for one. Give --quote backslash if "
    "Spark wrote them, --quote escaped if Snowflake did, or --quote double if they are two";

NJ_VECTORIZED bool MayHaveLeadingZeros(std::span<const uint64_t> words) {
  uint64_t found = 0;
  for (const uint64_t word : words) {
    found |= (word & 0xff) == '0' && word != '0' ? 1 : 0;
    found |= word == kLongField ? 1 : 0;
  }
  return found != 0;
}

// NumberSieve::Keeps for those of `rows` whose field has 8 to 24 bytes. The others are kept.
NJ_VECTORIZED RowMask SiftLongFields(NumberSieve sieve, FieldTable table, size_t field,
                                     RowMask rows) {
  FieldWords first{};
  FieldWords rest{};  // The later bytes, each XORed with '0', ORed together.
  FieldWords sizes{};
  for (RowMask left = rows; left != 0; left &= left - 1) {
    const int row = std::countr_zero(left);
    const std::string_view text = table.field(row, field);
    sizes[row] = text.size();
    if (text.size() < 8) continue;
    uint64_t middle = 0;
    uint64_t last = 0;
    std::memcpy(&first[row], text.data(), 8);
    std::memcpy(&middle, &text[text.size() / 2 - 4], 8);
    std::memcpy(&last, &text[text.size() - 8], 8);
    rest[row] = (middle ^ '0' * NumberSieve::kBytes) | (last ^ '0' * NumberSieve::kBytes);
  }
  RowMask kept = 0;
  for (uint64_t row = 0; row < kBatchRecords; ++row) {
    const uint64_t size = sizes[row];
    const uint64_t others =
        NumberSieve::NonDigits(first[row]) | (rest[row] & 0xf0 * NumberSieve::kBytes);
    const uint64_t may_be_odd =
        uint64_t{others != 0} | uint64_t{size - 8 > 16} | uint64_t{size < sieve.fewest_digits} |
        (uint64_t{size > sieve.most_padded} & uint64_t{(first[row] & 0xff) == '0'});
    kept |= (may_be_odd & uint64_t{NumberSieve::LettersOfNoNumber(first[row]) == 0}) << row;
  }
  return rows & kept;
}

class TableParser : public Parser {
 public:
  TableParser(const pb::InputSpec& spec, OddNumbers* odd_numbers)
      : odd_numbers_(odd_numbers),
        ratings_(spec.format() == pb::InputSpec::RATINGS),
        weighted_(!spec.weight().empty() || !spec.trials().empty()),
        targets_(spec),
        encoders_(MakeEncodersWithDays(spec)),
        items_(encoders_),
        memos_(encoders_.size()),
        plain_texts_(PlainColumns(spec)) {
    std::ranges::transform(std::span(encoders_).first(plain_texts_.size()),
                           std::back_inserter(shortcuts_), ShortcutOf);
  }

  void Parse(std::span<const Record> records, const FileLayout& layout, Rows& rows,
             std::vector<Rejection>& rejections) override {
    count_ = records.size();
    rejected_ = fatal_ = 0;
    held_out_ = layout.held_out;
    SplitFields(records, layout, rows);
    unsplit_ = rejected_;
    lost_weights_ = weighted_ ? unsplit_ : 0;
    const size_t first = rows.size();
    const bool weighted = weighted_ && layout.label;
    rows.labels.resize(first + count_);
    if (weighted) rows.weights.resize(first + count_, 1);
    if (layout.label) {
      ParseTargets(layout, &rows.labels[first], weighted ? &rows.weights[first] : nullptr);
    }
    if (!layout.label || !layout.label->field) {
      ForEachRow(sound(), [&](size_t row) {
        if (HeaderIn(row, layout) == LaterHeader::kOther) Stop(row, kOtherHeader);
      });
    }
    rows.columns.resize(encoders_.size());
    EncodeColumns(layout, rows);
    if (ratings_) RequireIds(layout);
    if (items_.has_entries()) AppendItems(layout, rows);
    if (rejected_ == 0) return;
    ForEachRow(rejected_, [&](size_t row) {
      if (!ratings_) CountLostClicks(first + row, rows);
      if (HeaderIn(row, layout) == LaterHeader::kOther) Stop(row, kOtherHeader);
      rejections.push_back({row, std::move(reasons_[row]), (fatal_ >> row & 1) != 0,
                            (lost_weights_ >> row & 1) != 0});
    });
    RemoveRejected(rows.labels);
    if (weighted) RemoveRejected(rows.weights);
    if (std::ranges::any_of(encoders_, &ColumnEncoder::keeps_days)) RemoveRejected(rows.days);
    for (std::vector<Feature>& features : rows.columns) RemoveRejected(features);
  }

 private:
  using Features = std::span<Feature, kBatchRecords>;
  using Numbers = std::array<float, kBatchRecords>;

  // What the commonest columns need to know of their encoder, in a few bytes.
  struct Shortcut {
    enum { kNone, kText, kNumber } kernel = kNone;
    bool drops_zeros = false;
    uint8_t octave_bits = 0;
    uint64_t seed = 0;
  };

  static Shortcut ShortcutOf(const ColumnEncoder& encoder) {
    if (encoder.passing()) return {};
    if (encoder.type() == pb::ColumnEncoding::NUMBER && encoder.cuts().empty()) {
      return {Shortcut::kNumber, false, static_cast<uint8_t>(encoder.octave_bits()),
              encoder.seed()};
    }
    const bool as_written =
        encoder.padded_digits() == 0 && !encoder.has_spelt_empty() && !encoder.of_numbers();
    if (encoder.type() != pb::ColumnEncoding::CATEGORY || !as_written) return {};
    return {Shortcut::kText, encoder.drops_zeros(), 0, encoder.seed()};
  }

  struct Memo {
    uint64_t text_hash = 0;
    std::optional<Feature> feature;
  };

  std::string_view Value(size_t row, size_t field) const {
    return is_cut_ ? TextOfWord(words_[field][row]) : table_.field(row, field);
  }

  std::string_view Text(size_t row, const ValueSource& source) const {
    return source.field ? Value(row, *source.field) : source.constant;
  }

  RowMask sound() const { return ~RowMask{0} >> (64 - count_) & ~rejected_; }

  void Reject(size_t row, std::string reason) {
    if ((rejected_ >> row & 1) == 0) reasons_[row] = std::move(reason);
    rejected_ |= RowMask{1} << row;
  }

  // For a row that shows others to be misread.
  void Stop(size_t row, std::string reason) {
    reasons_[row] = std::move(reason);
    rejected_ |= RowMask{1} << row;
    fatal_ |= RowMask{1} << row;
  }

  // Most logs hold only counts and short ids, and need no table of bounds. If a batch did need
  // one, so will the next few.
  std::optional<FoundFields> CutWords(std::span<const Record> records, char separator) {
    constexpr uint32_t kBatchesAfterFailure = 16;
    if (batches_uncut_ > 0) {
      --batches_uncut_;
      return std::nullopt;
    }
    words_.resize(fields_ + 8);
    const std::optional<std::string_view> line = JoinRecords(records, separator);
    const std::optional<bool> special =
        line ? CutShortFields(records, separator, fields_, words_.data()) : std::nullopt;
    if (special && !*special) return FoundFields{};
    const std::optional<FoundFields> found =
        special ? CheckUnquoted(*line, separator) : std::nullopt;
    if (!found) batches_uncut_ = kBatchesAfterFailure;
    return found;
  }

  FoundFields FindBounds(std::span<const Record> records, const FileLayout& layout) {
    const Syntax& syntax = layout.syntax;
    const size_t room = layout.fields + FieldTable::kSpareBounds;
    bounds_.resize(std::max(bounds_.size(), (count_ + 1) * room));
    table_ = {records[0].data, bounds_.data(), room};
    fields_ = layout.fields;
    long_for_.resize(fields_);
    loaded_.end = 0;
    is_cut_ = false;
    if (syntax.separator.size() != 1) return {.irregular = sound(), .marked = true};
    const std::string_view text(records[0].data, records.back().data + records.back().size);
    const auto holds = [&](const std::optional<FoundFields>& found) {
      return found && !(found->marked && syntax.has_backslashes() && text.find('\\') != kNone);
    };
    std::optional<FoundFields> found = CutWords(records, syntax.separator[0]);
    is_cut_ = holds(found);
    if (is_cut_) return *found;
    found =
        FindUniformFields(records, syntax.separator[0], fields_, layout.allows_more_fields, table_);
    if (holds(found)) return *found;
    return FindFields(records, syntax.separator[0], fields_, layout.allows_more_fields, table_);
  }

  const FieldWords& WordsOf(size_t field) {
    if (is_cut_) return words_[field];
    if (field < loaded_.begin || field >= loaded_.end) {
      LoadWords(table_, field, fields_, count_, loaded_);
    }
    return loaded_.words[field % loaded_.words.size()];
  }

  // For a row that has been split. It goes from one pair of backslashes to the next, since an
  // ignored column may have them in every row.
  bool ReadsDoubledBackslashes(size_t row, const Record& record, char separator,
                               const std::vector<bool>& is_read) const {
    const uint32_t* bounds = table_.row(row);
    const std::string_view text =
        is_cut_ ? record.text() : std::string_view(record.data, table_.text + bounds[fields_] - 1);
    for (size_t at = 0; (at = text.find(kDoubledBackslash, at)) != kNone;) {
      const uint32_t field =
          is_cut_ ? std::ranges::count(text.substr(0, at), separator)
                  : std::upper_bound(bounds, bounds + fields_, bounds[0] + at) - bounds - 1;
      at = is_cut_ ? text.find(separator, at) : bounds[field + 1] - bounds[0];
      if (!is_read[field]) continue;
      const std::string_view value = Value(row, field);
      if (value.find(kDoubledBackslash) != kNone && !IsNullMarker(value)) return true;
    }
    return false;
  }

  void StopAtDoubledBackslashes(std::span<const Record> records, const FileLayout& layout) {
    std::vector<bool> is_read(fields_);
    const auto note = [&](const ValueSource& source) {
      if (source.field) is_read[*source.field] = true;
    };
    std::ranges::for_each(layout.columns, note);
    if (layout.label) note(*layout.label);
    ForEachRow(sound(), [&](size_t row) {
      if (ReadsDoubledBackslashes(row, records[row], layout.syntax.separator[0], is_read)) {
        Stop(row, kBackslashAdvice);
      }
    });
  }

  void SplitFields(std::span<const Record> records, const FileLayout& layout, Rows& rows) {
    const Syntax& syntax = layout.syntax;
    FoundFields found = FindBounds(records, layout);
    respelt_ = found.marked;
    const std::string_view text(records[0].data, records.back().data + records.back().size);
    const bool doubts_backslashes = found.marked && layout.checks_quote &&
                                    !layout.keeps_backslashes &&
                                    text.find(kDoubledBackslash) != kNone;
    // The kernel knows only of doubled quotes.
    if (!syntax.has_quotes()) found.irregular |= found.quoted;
    for (size_t row = 0; found.marked && syntax.has_backslashes() && row < count_; ++row) {
      found.irregular |= RowMask{records[row].text().find('\\') != kNone} << row;
    }
    found.quoted &= ~found.irregular;
    padded_ = found.irregular;
    ForEachRow(found.quoted, [&](size_t row) {
      padded_ |= RowMask{DropQuotes(records[row], {table_.row(row), layout.fields + 1})} << row;
    });
    ForEachRow(found.irregular, [&](size_t row) {
      size_t fields = 0;
      if (const auto quote = ContradictingQuote(records[row].text(), layout)) {
        Stop(row, AskForQuote(*quote));
      }
      std::string fault = SplitIrregular(records[row], layout, table_.row(row), fields);
      if (fault.empty()) return;
      if (!ratings_) CountLostClicks(MisshapenTarget(row, fields, layout), rows);
      Reject(row, std::move(fault));
      std::fill_n(table_.row(row), layout.fields + 1, 0);  // Keeps the kernel's loads in bounds.
    });
    if (doubts_backslashes) StopAtDoubledBackslashes(records, layout);
  }

  // Closes up a plain record in place. From a copy, short values can move as one block each.
  // Returns whether a value may have padding inside its quotes.
  bool DropQuotes(const Record& record, std::span<uint32_t> bounds) {
    constexpr size_t kBlock = 16;
    copy_.Resize(0);
    copy_.Append({record.data, record.size + kBlock});
    const char* from = copy_.data();
    char* const text = table_.text;
    char* to = record.data;
    const char* const end = record.data + record.size;
    uint32_t begin = bounds[0];
    bool padded = false;
    for (uint32_t& bound : bounds.subspan(1)) {
      const size_t span = bound - std::exchange(begin, bound);  // With the separator.
      const size_t quote = static_cast<size_t>(span > 1) & static_cast<size_t>(*from == '"');
      const size_t size = span - 1 - 2 * quote;
      padded |= quote != 0 && std::min<uint8_t>(from[1], from[size]) <= ' ';
      if (size <= kBlock && to + kBlock <= end) {
        std::memcpy(to, from + quote, kBlock);
      } else {
        std::memcpy(to, from + quote, size);
      }
      from += span;
      to += size + 1;
      bound = to - text;
    }
    return padded;
  }

  // Rewrites the record in place as bare values, one byte apart. Returns what is wrong, if any.
  std::string SplitIrregular(const Record& record, const FileLayout& layout, uint32_t* bounds,
                             size_t& fields) {
    if (record.size == 0) return kOverlongLine;
    if (record.text().find('\0') != std::string_view::npos) return "the line holds NUL bytes";
    char* out = record.data;
    bounds[0] = out - table_.text;
    const Syntax syntax = SyntaxOfRecord(record.text(), layout);
    const bool keeps_backslashes = layout.keeps_backslashes && syntax != layout.syntax;
    const FieldsEnd end = VisitFields(record.text(), syntax, [&](Field field) {
      if (++fields > layout.fields) return;
      // A value must not depend on whether another field has a quote.
      if (keeps_backslashes && field.quoted && field.text.find('"') == kNone) field.escape = '"';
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

  LaterHeader HeaderIn(size_t row, const FileLayout& layout, AsRow sound = AsRow::kSound) const {
    if ((unsplit_ >> row & 1) != 0) return LaterHeader::kNone;
    const auto value_of = [&](uint32_t field) { return Value(row, field); };
    return FindLaterHeader(value_of, (rejected_ >> row & 1) != 0 ? AsRow::kDamaged : sound, layout);
  }

  // A header may pass for a row, as with the label y, or any label under --positive.
  void RejectIfHeader(size_t row, std::string_view label, bool is_click, const FileLayout& layout) {
    if (!layout.label->field || label.empty() || label[0] <= '9') return;
    if (!MayNameColumn(label, layout) &&
        !(layout.labels_are_texts &&
          MayNameColumn(Value(row, *layout.label->field == 0 ? layout.fields - 1 : 0), layout))) {
      return;
    }
    const bool is_known = is_click || !layout.labels_are_texts;
    const LaterHeader header = HeaderIn(row, layout, is_known ? AsRow::kKnownLabel : AsRow::kSound);
    if (header == LaterHeader::kSame) Reject(row, "it is a header");
    if (header == LaterHeader::kOther) Stop(row, kOtherHeader);
  }

  // The least that a line with the wrong number of `fields` has lost. Any neighbour, such as an id,
  // may stand in the place of its count or weight, so the gate judges those by `lost_weight`.
  RowTarget MisshapenTarget(size_t row, size_t fields, const FileLayout& layout) const {
    if (!layout.label || (layout.label->field && *layout.label->field >= fields)) return {};
    TargetTexts texts{Text(row, *layout.label)};
    if (layout.trials) texts.trials = "";
    return {targets_.Read(texts).label > 0 ? 1.0F : 0.0F, 1};
  }

  TargetTexts TargetTextsOf(size_t row, const FileLayout& layout) const {
    const auto text = [&](const std::optional<ValueSource>& source) {
      return source ? std::optional(Text(row, *source)) : std::nullopt;
    };
    return {text(layout.label).value_or(""), text(layout.trials), text(layout.weight)};
  }

  // Reads ratings and the labels 0 and 1 by the vector. Returns the rows that it leaves.
  RowMask ParseCommonLabels(uint32_t field, Numbers& labels) {
    const FieldWords& words = WordsOf(field);
    if (ratings_) return ReadShortNumbers(words, count_, kMaxRating, labels.data());
    uint64_t others = 0;
    for (size_t row = 0; row < count_; ++row) {
      others |= words[row] ^ '0';
      labels[row] = static_cast<float>(static_cast<int>(words[row] & 1));
    }
    return takes_bits_ && others <= 1 ? 0 : sound();
  }

  // `weights` is null if the job has none.
  void ParseTargets(const FileLayout& layout, float* labels, float* weights) {
    Numbers numbers{};
    RowMask left = layout.label->field && !layout.trials
                       ? ParseCommonLabels(*layout.label->field, numbers)
                       : sound();
    std::copy_n(numbers.begin(), count_, labels);
    ForEachRow(rejected_, [&](size_t row) { labels[row] = 0; });
    if (layout.weight && layout.weight->field) {
      left |=
          ReadShortNumbers(WordsOf(*layout.weight->field), count_, kMaxRowWeight, numbers.data());
      std::copy_n(numbers.begin(), count_, weights);
      for (size_t row = 0; row < count_; ++row) left |= RowMask{numbers[row] < 0} << row;
    } else if (layout.weight) {
      left = sound();
    }
    ForEachRow(left & sound(), [&](size_t row) {
      const TargetTexts texts = TargetTextsOf(row, layout);
      RowTarget target = targets_.Read(texts);
      labels[row] = target.label;
      if (weights != nullptr) weights[row] = target.weight;
      if (target.fault.empty()) return RejectIfHeader(row, texts.label, target.label > 0, layout);
      if (target.is_fatal) return Stop(row, std::move(target.fault));
      // The header of a joined file has no weight to lose.
      if (target.lost_weight && HeaderIn(row, layout, AsRow::kDamaged) == LaterHeader::kNone) {
        lost_weights_ |= RowMask{1} << row;
      }
      Reject(row, std::move(target.fault));
    });
  }

  void RequireIds(const FileLayout& layout) {
    for (const ValueSource& source : std::span(layout.columns).first(2)) {
      const FieldWords& words = WordsOf(*source.field);
      ForEachRow(FindEmpty(words, count_),
                 [&](size_t row) { Reject(row, "the user or the item is empty"); });
    }
  }

  void EncodeColumns(const FileLayout& layout, Rows& rows) {
    const size_t first = rows.size() - count_;
    const bool are_plain_words = is_cut_ && !respelt_;
    const std::span columns(rows.columns.data(), shortcuts_.size());
    size_t plain = 0;
    for (size_t column = 0; column < columns.size(); ++column) {
      const auto [kernel, drops_zeros, octave_bits, seed] = shortcuts_[column];
      const ValueSource& source = layout.columns[column];
      columns[column].resize(first + kBatchRecords);  // The kernels write whole vectors.
      const Features features(&columns[column][first], kBatchRecords);
      if (source.field && kernel == Shortcut::kText && are_plain_words &&
          !(drops_zeros && FindSpareZeros(*source.field, 0) != 0)) {
        plain_texts_[plain++] = {&words_[*source.field], seed, features.data()};
      } else if (source.field && kernel == Shortcut::kNumber) {
        const RowMask left = HashShortNumbers(WordsOf(*source.field), count_, seed, {}, octave_bits,
                                              features.data());
        if (left != 0) EncodeOtherNumbers(encoders_[column], *source.field, left, features);
      } else {
        EncodeColumn(column, source, features);
        if (encoders_[column].keeps_days()) {
          encoders_[column].SplitOffDays(features.first(count_), rows.days);
        }
      }
      if (IsWatched(column)) NoteOddNumbers(column, source);
    }
    HashPlainTexts({plain_texts_.data(), plain}, count_);
    for (size_t column = 0; held_out_ && column < columns.size(); ++column) {
      if (shortcuts_[column].kernel != Shortcut::kText) continue;
      encoders_[column].MergeNullWords(std::span(columns[column]).subspan(first, count_));
    }
    if (count_ < kBatchRecords) {
      for (std::vector<Feature>& features : columns) features.resize(first + count_);
    }
    for (size_t cross = columns.size(); cross < encoders_.size(); ++cross) {
      encoders_[cross].EncodeCross(rows, rows.columns[cross]);
    }
  }

  bool IsWatched(size_t column) const {
    return odd_numbers_ != nullptr && odd_numbers_->watches(column);
  }

  // For a column that has just been encoded, so that its words are still at hand.
  void NoteOddNumbers(size_t column, const ValueSource& source) {
    if (encoders_[column].type() == pb::ColumnEncoding::LIST) return;  // See AppendItems.
    const NumberSieve& sieve = odd_numbers_->sieve(column);
    RowMask rows = sound();
    if (!source.field) {
      if (!odd_numbers_->MayBeOdd(column, source.constant)) return;
    } else if (is_cut_ || long_for_[*source.field] == 0) {
      const FieldWords& words = WordsOf(*source.field);
      rows &= sieve.Sift(std::span(words).first(count_));
      if (rows != 0) rows = DropPlainWords(column, words, rows);
    } else {
      rows = SiftLongFields(sieve, table_, *source.field, rows);
    }
    ForEachRow(rows, [&](size_t row) { odd_numbers_->Note(column, Text(row, source)); });
  }

  // The sieve keeps every fraction, and a column of them usually has few values.
  RowMask DropPlainWords(size_t column, const FieldWords& words, RowMask rows) {
    if (plain_words_.size() <= column) plain_words_.resize(column + 1);
    std::vector<uint64_t>& known = plain_words_[column];
    known.resize(256);
    ForEachRow(rows, [&](size_t row) {
      const uint64_t& word = words[row];
      uint64_t& plain = known[word * 0x9e3779b97f4a7c15 >> 56];
      if (plain != word && (word == kLongField || odd_numbers_->MayBeOdd(column, TextOfWord(word))))
        return;
      plain = word;
      rows ^= RowMask{1} << row;
    });
    return rows;
  }

  // Gives what the column's encoder would, by faster means for the common values.
  void EncodeColumn(size_t column, const ValueSource& source, Features features) {
    const ColumnEncoder& encoder = encoders_[column];
    if (IsVector(encoder.encoding())) return;  // See AppendItems.
    if (!source.field || encoder.passing()) {
      const std::optional<Feature> feature = encoder.Encode(source.constant);
      std::ranges::fill(features, feature.value_or(0));
      if (feature) return;
      ForEachRow(sound(), [&](size_t row) { Reject(row, encoder.Fault(source.constant)); });
    } else if (encoder.type() == pb::ColumnEncoding::CATEGORY) {
      EncodeCategories(encoder, *source.field, features);
    } else if (encoder.type() == pb::ColumnEncoding::NUMBER) {
      const RowMask left = HashShortNumbers(WordsOf(*source.field), count_, encoder.seed(),
                                            encoder.cuts(), encoder.octave_bits(), features.data());
      EncodeOtherNumbers(encoder, *source.field, left, features);
    } else {
      EncodeWithMemos(encoder, *source.field, memos_[column], features);
    }
  }

  // A field that was mostly long in the last batch is likely to be so again.
  RowMask HashTexts(uint32_t field, uint64_t seed, bool respelt, Features features) {
    constexpr uint8_t kBatchesTrusted = 64;
    constexpr int kManyLong = 24;
    uint8_t& long_for = long_for_[field];
    if (long_for == 0 || is_cut_) {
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

  void EncodeCategories(const ColumnEncoder& encoder, uint32_t field, Features features) {
    const uint64_t seed = encoder.seed();
    RowMask odd = padded_;  // The kernels would hash these as they stand.
    for (size_t row = 0, digits = encoder.padded_digits(); digits > 0 && row < count_; ++row) {
      odd |= RowMask{Value(row, field).size() < digits} << row;
    }
    if (encoder.drops_zeros()) odd |= FindSpareZeros(field, encoder.padded_digits());
    if (encoder.of_numbers()) odd |= FindNonDigits(WordsOf(field));
    ForEachRow((HashTexts(field, seed, respelt_, features) | odd) & ~rejected_, [&](size_t row) {
      const std::string_view text = Value(row, field);
      const bool plain = !respelt_ && (odd >> row & 1) == 0;
      features[row] = plain ? HashText(seed, text) : encoder.EncodeCategory(text);
      if (!plain && encoder.has_whole_ids(held_out_) && IsRounded(text)) {
        Stop(row, RoundedIdsFault(encoder.source(), text));
      }
      CheckPoints(encoder, text, row);
    });
    encoder.MergeEmpty(features.first(count_));
  }

  void CheckPoints(const ColumnEncoder& encoder, std::string_view text, size_t row) {
    if (!HasDecimalCommas(encoder.encoding())) return;
    const absl::Status status = encoder.CheckPoints(text);
    if (!status.ok()) Stop(row, std::string(status.message()));
  }

  // The values that begin with 0, except for 0 itself and those of just `digits` bytes.
  RowMask FindSpareZeros(uint32_t field, size_t digits) {
    if (!MayHaveLeadingZeros(std::span(WordsOf(field)).first(count_))) return 0;
    RowMask found = 0;
    for (size_t row = 0; row < count_; ++row) {
      const std::string_view text = Value(row, field);
      found |= RowMask{text.size() > 1 && text.size() != digits && text[0] == '0'} << row;
    }
    return found;
  }

  // Long fields count as well.
  RowMask FindNonDigits(const FieldWords& words) const {
    constexpr uint64_t kBytes = 0x0101010101010101;
    RowMask found = 0;
    for (size_t row = 0; row < count_; ++row) {
      // Every other spelling of a number has a sign, a mark or a letter.
      const uint64_t word = words[row];
      const uint64_t others = (word & 0xc0 * kBytes) | (word >> 1 & ~word & 0x10 * kBytes);
      found |= RowMask{others != 0} << row;
    }
    return found;
  }

  // For the rows that HashShortNumbers has left.
  void EncodeOtherNumbers(const ColumnEncoder& encoder, uint32_t field, RowMask left,
                          Features features) {
    if (left == 0) return;
    FieldWords numbers;  // NOLINT(*-member-init): only the first `count` are read.
    size_t count = 0;
    RowMask parsed = 0;
    ForEachRow(left & ~rejected_, [&](size_t row) {
      const std::string_view text = Value(row, field);
      if (const std::optional<double> number = ParseNumber(text, kMaxBucketedNumber)) {
        numbers[count++] = std::bit_cast<uint64_t>(*number);
        parsed |= RowMask{1} << row;
      } else {
        Keep(encoder.Encode(text), encoder, field, row, features);
      }
    });
    HashNumbers(numbers.data(), count, encoder.seed(), encoder.cuts(), encoder.octave_bits());
    count = 0;
    ForEachRow(parsed, [&](size_t row) { features[row] = numbers[count++]; });
  }

  // Flags have few values, and neighbouring rows often share a timestamp.
  void EncodeWithMemos(const ColumnEncoder& encoder, uint32_t field, std::vector<Memo>& memos,
                       Features features) {
    constexpr size_t kMemos = 64;
    memos.resize(kMemos);
    const RowMask left = HashTexts(field, 0, false, features);
    ForEachRow(sound(), [&](size_t row) {
      const std::string_view text = Value(row, field);
      const uint64_t hash = (left >> row & 1) != 0 ? HashText(0, text) : features[row];
      Memo& memo = memos[hash % kMemos];
      if (memo.text_hash != hash || !memo.feature) memo = {hash, encoder.Encode(text)};
      Keep(memo.feature, encoder, field, row, features);
    });
  }

  void Keep(std::optional<Feature> feature, const ColumnEncoder& encoder, uint32_t field,
            size_t row, Features features) {
    features[row] = feature.value_or(0);
    if (feature) return;
    const std::string_view text = Value(row, field);
    encoder.IsFatal(text) ? Stop(row, encoder.Fault(text)) : Reject(row, encoder.Fault(text));
  }

  void AppendItems(const FileLayout& layout, Rows& rows) {
    ForEachRow(sound(), [&](size_t row) {
      const auto append = [&](size_t column) {
        const std::string_view text = Text(row, layout.columns[column]);
        CheckPoints(encoders_[column], text, row);
        if (!IsWatched(column)) return encoders_[column].AppendItems(text, rows);
        odd_numbers_->NoteList(column, encoders_[column], text, rows.features);
      };
      const auto append_vector = [&](size_t column, Feature& own) {
        return encoders_[column].AppendVector(Text(row, layout.columns[column]), rows, own);
      };
      const absl::Status status =
          items_.AppendEncoded(rows.size() - count_ + row, append, append_vector, rows);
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

  OddNumbers* odd_numbers_;
  bool ratings_;
  bool weighted_;
  TargetReader targets_;
  bool takes_bits_ = targets_.Label("0") == 0 && targets_.Label("1") == 1;
  std::vector<ColumnEncoder> encoders_;
  std::vector<Shortcut> shortcuts_;  // By column, up to the crosses.
  ItemEncoder items_;
  std::vector<std::vector<Memo>> memos_;  // By column.
  std::vector<uint8_t> long_for_;         // By field: for how many more batches it counts as long.
  std::vector<std::vector<uint64_t>> plain_words_;  // By column: a cache of those that are not odd.
  uint32_t batches_uncut_ = 0;

  // The batch in hand.
  size_t count_ = 0;
  bool held_out_ = false;
  std::vector<uint32_t> bounds_;
  Bytes copy_;
  FieldTable table_{};
  size_t fields_ = 0;
  LoadedFields loaded_{};
  bool is_cut_ = false;  // Its fields are all in `words_`, and `table_` is void.
  std::vector<FieldWords> words_;
  std::vector<PlainTexts> plain_texts_;
  bool respelt_ = false;  // It holds a point or a backslash.
  RowMask padded_ = 0;    // Rows in which a value may have spaces around it.
  RowMask rejected_ = 0;
  RowMask fatal_ = 0;
  RowMask lost_weights_ = 0;
  RowMask unsplit_ = 0;  // Rejected before their fields were known.
  std::array<std::string, kBatchRecords> reasons_;
};

}  // namespace

std::unique_ptr<Parser> MakeTableParser(const pb::InputSpec& spec, OddNumbers* odd_numbers) {
  return std::make_unique<TableParser>(spec, odd_numbers);
}

}  // namespace nightjar
