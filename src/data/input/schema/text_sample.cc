#include "data/input/schema/text_sample.h"

#include <algorithm>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/values.h"
#include "data/input/parquet/parquet_features.h"
#include "data/input/read/open_piece.h"
#include "data/input/text/parser.h"
#include "io/blob/parallel.h"

namespace nightjar {
namespace {

// A piece that was thought small may be an archive that is not.
constexpr uint64_t kMostPieceBytes = 64 << 20;

bool HasQuotedField(std::string_view record, const Syntax& syntax) {
  bool found = false;
  VisitFields(record, syntax, [&](Field field) { found |= field.quoted; });
  return found;
}

void AddRecord(std::string_view text, const FileLayout& layout, TextSample& sample) {
  sample.bytes += text.size() + 1;
  if (layout.fields == 0) {  // libsvm.
    text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
    if (text.find(':') == kNone && text.find_first_of(" \t") != kNone) return;
    sample.labels.emplace_back(text.substr(0, text.find_first_of(" \t\r#")));
    return;
  }
  const bool quoted = text.find('"') != kNone;
  sample.quoted += quoted ? 1 : 0;
  sample.escaped += text.find('\\') != kNone ? 1 : 0;
  sample.escaped_nulls += text.find("\\\\N") != kNone ? 1 : 0;
  sample.enclosed += quoted && HasQuotedField(text, layout.syntax) ? 1 : 0;
  const Names values = ValuesOf(text, layout.syntax);
  if (values.size() < layout.fields ||
      (values.size() > layout.fields && !layout.allows_more_fields)) {
    ++sample.damaged;
    sample.quoted_and_damaged += quoted ? 1 : 0;
    return;
  }
  const auto value_of = [&](const ValueSource& source) -> const std::string& {
    return source.field ? values[*source.field] : source.constant;
  };
  ++sample.separators[layout.syntax.separator];
  sample.labels.push_back(layout.label ? value_of(*layout.label) : "");
  for (size_t column = 0; column < sample.columns.size(); ++column) {
    sample.columns[column].push_back(value_of(layout.columns[column]));
  }
}

// Adds a batch of a category or list, as the parser will spell it.
absl::Status AddAsLearnt(const ColumnEncoder& encoder, bool held_out, const ParquetColumn& column,
                         size_t rows, EntryTable<std::string>& known, Names& values) {
  TranslateEntries(encoder, held_out, column, known,
                   [](std::string_view text) { return std::string(text); });
  for (size_t row = 0; row < rows; ++row) {
    std::string& value = values.emplace_back();
    for (auto [place, end] = column.is_list() ? column.ItemsOf(row) : std::pair(row, row + 1);
         place < end; ++place) {
      const auto fault = known.faults().find(column.index(place));
      if (fault != known.faults().end()) return absl::InvalidArgumentError(fault->second);
      if (column.is_list()) {
        AppendPackedItem(known[column.index(place)], value);
      } else {
        value = known[column.index(place)];
      }
    }
  }
  return absl::OkStatus();
}

absl::Status AddParquet(std::span<const pb::ColumnEncoding> encodings, ParquetScanner& scanner,
                        TextSample& sample) {
  const FileLayout& layout = scanner.layout();
  std::vector<ValueTexts> texts(sample.columns.size() + 1);
  std::vector<EntryTable<std::string>> learnt(sample.columns.size());
  while (sample.bytes < kMostPieceBytes) {
    NJ_RETURN_IF_ERROR(scanner.Fill());
    const size_t rows = scanner.Skip(scanner.available());
    if (rows == 0) break;
    sample.bytes += rows * scanner.file().row_bytes();
    const auto add = [rows](const ParquetColumn& column, ValueTexts& known, Names& values,
                            std::string_view if_empty = {}) {
      known.Update(column);
      for (size_t row = 0; row < rows; ++row) values.push_back(known.Of(column, row, if_empty));
    };
    if (layout.label) add(scanner.column(*layout.label), texts.back(), sample.labels);
    if (!layout.label) sample.labels.resize(sample.labels.size() + rows);
    for (size_t column = 0; column < sample.columns.size(); ++column) {
      const ParquetColumn& stored = scanner.column(layout.columns[column]);
      const pb::ColumnEncoding& encoding = encodings[column];
      const auto spelt = stored.is_list() ? pb::ColumnEncoding::LIST : pb::ColumnEncoding::CATEGORY;
      if (encoding.type() == spelt) {
        NJ_RETURN_IF_ERROR(AddAsLearnt(ColumnEncoder("", encoding), layout.held_out, stored, rows,
                                       learnt[column], sample.columns[column]));
      } else {
        add(stored, texts[column], sample.columns[column], EmptyItemOf(encoding));
      }
    }
  }
  return absl::OkStatus();
}

void Merge(TextSample from, TextSample& to) {
  std::ranges::move(from.labels, std::back_inserter(to.labels));
  for (size_t column = 0; column < from.columns.size(); ++column) {
    std::ranges::move(from.columns[column], std::back_inserter(to.columns[column]));
  }
  for (const auto& [separator, rows] : from.separators) to.separators[separator] += rows;
  to.damaged += from.damaged;
  to.quoted += from.quoted;
  to.quoted_and_damaged += from.quoted_and_damaged;
  to.enclosed += from.enclosed;
  to.escaped += from.escaped;
  to.escaped_nulls += from.escaped_nulls;
  to.bytes += from.bytes;
}

absl::StatusOr<TextSample> ReadText(const pb::Split& split, Labels labels,
                                    std::span<const pb::ColumnEncoding> learnt,
                                    pb::InputSpec spec) {
  spec.mutable_dialect()->set_on_trial(true);
  TextSample all;
  all.columns.resize(PlainColumns(spec));
  std::vector<TextSample> samples(split.pieces_size(), all);
  NJ_RETURN_IF_ERROR(ForEachInParallel(samples.size(), [&](size_t index) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(const OpenPiece open,
                        OpenPiece::Open(spec, labels, split.pieces(static_cast<int>(index))));
    if (open.parquet) return AddParquet(learnt, *open.parquet, samples[index]);
    std::array<Record, kBatchRecords> records{};
    for (size_t count = 1; count > 0 && samples[index].bytes < kMostPieceBytes;) {
      NJ_ASSIGN_OR_RETURN(count, open.text->Next(records));
      for (const Record& record : std::span(records).first(count)) {
        AddRecord(record.text(), open.layout(), samples[index]);
      }
    }
    return absl::OkStatus();
  }));
  for (TextSample& sample : samples) Merge(std::move(sample), all);
  return all;
}

// Whether to read the input under `quote`, which gave `other`, rather than as in `best`.
bool ReadsBetter(pb::Dialect::Quote quote, const TextSample& other, const TextSample& best) {
  if (other.labels.size() < best.labels.size() || other.damaged > best.damaged) return false;
  const bool mends = other.damaged < best.damaged;
  if (quote == pb::Dialect::DOUBLE || quote == pb::Dialect::BACKSLASH) return mends;
  // A few broken lines among many well quoted ones are damage, and no sign of another writer.
  const bool quotes_work = 10 * best.quoted_and_damaged < best.quoted;
  if (quote == pb::Dialect::NONE) return mends && !quotes_work;
  // Snowflake writes the same nulls when it puts strings in quotes.
  if (quotes_work && best.enclosed > 0 && (!mends || best.damaged < best.enclosed / 10))
    return false;
  return (mends || other.escaped_nulls > 0) && (!quotes_work || other.escaped >= other.quoted);
}

}  // namespace

absl::StatusOr<TextSample> SampleAndChooseQuote(const pb::Split& split, Labels labels,
                                                std::span<const pb::ColumnEncoding> learnt,
                                                pb::InputSpec& spec) {
  NJ_ASSIGN_OR_RETURN(TextSample best, ReadText(split, labels, learnt, spec));
  pb::Dialect& dialect = *spec.mutable_dialect();
  if (dialect.quote_given() && !dialect.held_out()) return best;
  const pb::Dialect::Quote first = dialect.quote();
  pb::InputSpec trial = spec;
  for (const auto quote :
       {pb::Dialect::DOUBLE, pb::Dialect::BACKSLASH, pb::Dialect::NONE, pb::Dialect::ESCAPED}) {
    const bool needs_backslashes = Syntax{.quote = quote}.has_backslashes();
    if (quote == first || best.escaped + (needs_backslashes ? 0 : best.quoted) == 0) continue;
    // The model has learnt two backslashes as two. Rows with \" are then read one by one.
    if (quote == pb::Dialect::BACKSLASH && dialect.held_out() && dialect.doubled_backslashes())
      continue;
    // Only the user knows if quotes were text in the training files, and are here too.
    const bool finds_quotes = quote == pb::Dialect::DOUBLE && !dialect.quote_given();
    if (best.damaged + best.escaped_nulls == 0 && !finds_quotes) continue;
    trial.mutable_dialect()->set_quote(quote);
    absl::StatusOr<TextSample> other = ReadText(split, labels, learnt, trial);
    if (absl::IsInvalidArgument(other.status())) continue;
    NJ_RETURN_IF_ERROR(other.status());
    const bool as_good = other->damaged == 0 && other->labels.size() >= best.labels.size();
    // Snowflake's nulls are the same in a file that has its strings in quotes. An earlier release
    // may have learnt such quotes as text.
    const bool encloses =
        first == pb::Dialect::ESCAPED && 2 * other->enclosed > other->labels.size() &&
        std::ranges::any_of(spec.encodings(), &pb::ColumnEncoding::reads_literals);
    const bool is_default = finds_quotes && as_good && (best.escaped == 0 || encloses);
    if (!is_default && !ReadsBetter(quote, *other, best)) continue;
    best = *std::move(other);
    dialect.set_quote(quote);
  }
  return best;
}

}  // namespace nightjar
