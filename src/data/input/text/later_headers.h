// Files that were joined have a header in their middle, which may spell the names otherwise.
#pragma once

#include <absl/functional/function_ref.h>

#include "data/input/text/file_layout.h"

namespace nightjar {

enum class LaterHeader {
  kNone,
  kSame,
  kOther,  // The rows after it would be read under the wrong names.
};

// How well a record reads as a row.
enum class AsRow {
  kDamaged,
  kSound,
  kKnownLabel,  // It is sound, and not only because --positive takes any other text for a 0.
};

// Judges a record by the values of its first `layout.fields` fields. One that is damaged as a row
// need name only the label and one more column. A sound one must name nearly all. One with a known
// label must also name all or move one, since flags are often spelt like their columns.
LaterHeader FindLaterHeader(absl::FunctionRef<std::string_view(uint32_t)> value_of, AsRow as_row,
                            const FileLayout& layout);

// False only if the text is not the name of a column. Quick.
bool MayNameColumn(std::string_view text, const FileLayout& layout);

}  // namespace nightjar
