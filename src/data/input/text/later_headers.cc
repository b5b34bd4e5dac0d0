#include "data/input/text/later_headers.h"

#include <algorithm>
#include <set>

#include "data/input/text/file_head.h"

namespace nightjar {

bool MayNameColumn(std::string_view text, const FileLayout& layout) {
  return std::ranges::binary_search(layout.name_hashes, HashFoldedName(text));
}

LaterHeader FindLaterHeader(absl::FunctionRef<std::string_view(uint32_t)> value_of, AsRow as_row,
                            const FileLayout& layout) {
  if (layout.header_names.size() < layout.fields) return LaterHeader::kNone;
  const bool is_damaged = as_row == AsRow::kDamaged;
  const bool has_label = layout.label && layout.label->field;
  const uint32_t fewest_names = !has_label   ? layout.fields
                                : is_damaged ? 2
                                             : layout.fields - layout.fields / 4;
  for (uint32_t field = 0, misses = 0; field < layout.fields; ++field) {
    misses += MayNameColumn(value_of(field), layout) ? 0 : 1;
    if (layout.fields - misses < fewest_names) return LaterHeader::kNone;
  }
  const NameIndex header(layout.header_names);
  std::set<uint32_t> named;
  size_t words = 0;
  bool moved = false;
  bool renamed = false;
  for (uint32_t field = 0; field < layout.fields; ++field) {
    const std::string value = NameInUtf8(std::string(value_of(field)));
    const auto place = value == layout.header_names[field] ? field : header.Find(value);
    if (place && named.insert(*place).second && IsName(value)) ++words;
    moved |= place && place != field;
    renamed |= !place;
  }
  // Of ratings, the label's name may lie beyond the fields that are read.
  const bool names_label =
      !has_label || layout.allows_more_fields || named.contains(*layout.label->field);
  if (named.size() < fewest_names || words < std::min(layout.fields, 2U) || !names_label) {
    return LaterHeader::kNone;
  }
  if (as_row == AsRow::kKnownLabel && renamed && !moved) return LaterHeader::kNone;
  return moved || (renamed && !layout.allows_more_fields) ? LaterHeader::kOther
                                                          : LaterHeader::kSame;
}

}  // namespace nightjar
