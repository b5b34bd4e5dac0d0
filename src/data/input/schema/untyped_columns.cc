#include "data/input/schema/untyped_columns.h"

#include <map>
#include <set>

#include "data/input/encode/column_encoder.h"
#include "data/input/read/row_hasher.h"
#include "data/input/schema/absent_columns.h"

namespace nightjar {
namespace {

// A rare value is left out. It changes few hashes, and its text may be somebody's address.
void AddUsualValues(std::span<const std::string> values, int column, pb::InputSpec& spec) {
  constexpr size_t kLongestText = 64;
  constexpr int kMostValues = 32;
  std::map<std::string_view, size_t> rows;
  for (const std::string& text : values) ++rows[text];
  auto& kept = *spec.mutable_encodings(column)->mutable_untyped_values();
  for (const auto& [text, count] : rows) {
    if (text.empty() || text.size() > kLongestText || 20 * count < values.size() ||
        std::ranges::count(kept, text, &pb::ColumnEncoding::EarlierValue::text) > 0) {
      continue;
    }
    const uint64_t hash = HashOfValue(spec, column, text);
    auto& value = *kept.Add();
    value.set_text(std::string(text));
    value.set_hash(hash);
  }
  if (kept.size() > kMostValues) kept.DeleteSubrange(0, kept.size() - kMostValues);
}

std::set<std::string> CrossesOf(const std::string& list, const pb::InputSpec* spec) {
  std::set<std::string> crosses;
  for (const pb::AbsentColumn& column : KnownColumns(spec)) {
    if (std::ranges::count(column.encoding().crossed(), list) > 0) crosses.insert(column.name());
  }
  return crosses;
}

}  // namespace

void NoteUntypedValues(const TextSample& sample, const pb::InputSpec* previous,
                       pb::InputSpec& spec) {
  std::map<std::string, pb::ColumnEncoding> earlier;
  for (const pb::AbsentColumn& column : KnownColumns(previous)) {
    earlier.emplace(column.name(), column.encoding());
  }
  for (int column = 0; column < std::ssize(sample.columns); ++column) {
    pb::ColumnEncoding& encoding = *spec.mutable_encodings(column);
    if (const auto found = earlier.find(spec.columns(column)); found != earlier.end()) {
      const pb::ColumnEncoding& before = found->second;
      // Under COL:number, a column that wrote $5 or 4.10 throughout gets other features.
      const bool respelt =
          before.has_written_numbers() && HoldsNumbers(encoding) != HoldsNumbers(before);
      const bool retyped =
          before.untyped() ? !encoding.untyped() : before.type() != encoding.type() || respelt;
      // The items of a list's crosses are part of a row's hash, so other crosses change it too.
      const bool recrossed = encoding.type() == pb::ColumnEncoding::LIST &&
                             CrossesOf(found->first, previous) != CrossesOf(found->first, &spec);
      encoding.set_retypings(before.retypings() + (retyped || recrossed ? 1 : 0));
      *encoding.mutable_untyped_values() = before.untyped_values();
    }
    if (encoding.untyped()) AddUsualValues(sample.columns[column], column, spec);
  }
}

}  // namespace nightjar
