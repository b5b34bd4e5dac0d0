#include "data/input/schema/scoring_notes.h"

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/date_layouts.h"
#include "data/input/encode/null_words.h"
#include "data/input/encode/timestamps.h"
#include "data/input/encode/values.h"
#include "data/input/schema/absent_columns.h"
#include "data/input/schema/spelling.h"

namespace nightjar {
namespace {

// Notes which numbers the column has had as times. A declared one may count seconds from the start
// of a log, and so lie in 1970.
void NoteNumbersAmongTimes(std::span<const std::string> values, pb::ColumnEncoding& encoding) {
  bool has_times = false;
  bool has_1970 = false;
  for (const std::string& text : values) {
    const std::optional<CalendarTime> moment = ParseTimestamp(text, encoding.digits());
    if (!moment) continue;
    has_times = true;
    if (!(ParseNumber(text, kMaxBucketedNumber) > 0)) continue;
    has_1970 |= moment->year == 1970;
    if (!MayBeHourOrUnixTime(text, encoding.digits())) encoding.set_has_numbers(true);
  }
  if (has_times) encoding.set_lacks_1970(!has_1970);
}

}  // namespace

void NoteForScorers(const TextSample& sample, const pb::InputSpec* previous, pb::InputSpec& spec) {
  // A column without a type inherits no encoding, and yet keeps its weights.
  std::map<std::string, uint32_t> seen_before;
  for (const pb::AbsentColumn& column : KnownColumns(previous)) {
    seen_before[column.encoding().source()] |= column.encoding().seen_null_words();
  }
  std::map<std::string, size_t> first_of_source;
  for (size_t column = 0; pb::ColumnEncoding & encoding : *spec.mutable_encodings()) {
    const size_t first = first_of_source.try_emplace(encoding.source(), column++).first->second;
    if (encoding.type() == pb::ColumnEncoding::HOUR ||
        encoding.type() == pb::ColumnEncoding::WEEKDAY) {
      NoteNumbersAmongTimes(sample.columns[first], encoding);
    }
    const bool is_list = encoding.type() == pb::ColumnEncoding::LIST;
    if (!is_list && encoding.type() != pb::ColumnEncoding::CATEGORY) continue;
    encoding.set_date_layouts(
        WithLayoutsOf(ValuesOrItems(sample.columns[first], encoding), encoding.date_layouts()));
    const ColumnEncoder encoder("", encoding);
    uint32_t seen = encoding.seen_null_words() | seen_before[encoding.source()];
    const auto note_item = [&](std::string_view item) {
      seen |= BitOfNullWord(item);
      if (item.find(encoding.list_separator()) != item.npos) encoding.set_has_stored_items(true);
    };
    for (const std::string& value : sample.columns[first]) {
      if (is_list) {
        encoder.VisitItems(value, note_item);
        if (IsPackedList(value)) encoding.set_has_stored_items(true);
      } else {
        seen |= BitOfNullWord(WithoutPadding(value));
      }
    }
    encoding.set_seen_null_words(seen);
  }
}

}  // namespace nightjar
