// A category compares texts, but a number, a boolean or a date has several usual ones. The first
// night on which a column has two values settles how it spells each of these, or that it takes none
// such. data/input/encode/learnt_spelling.h applies that to typed values.
#pragma once

#include <span>
#include <string>

#include "job/schema.pb.h"

namespace nightjar {

// For the values of a category, or the items of a list, before NoteSpelling.
void SettleTypedValues(std::span<const std::string> values, pb::ColumnEncoding& encoding);

// Adds to `doubted_numbers` each typed number that the values spell otherwise than it is read.
// After a night with 4.10, a typed 4.1 may be that value, or the version before 4.2.
void NoteDoubts(std::span<const std::string> values, pb::ColumnEncoding& encoding);

// A date or time in the manner of ISO 8601, with 0 for each digit and + for any zone but Z, or the
// word for true in the case that `text` has. Empty for other text.
std::string ShapeOfText(std::string_view text);

// The form under which a typed boolean, date or time gives this text. OTHER if none does.
pb::ColumnEncoding::Form FormOfText(std::string_view text);

}  // namespace nightjar
