// A category compares texts, but a boolean, a date or a decimal number has several usual ones. A
// model notes which its training files used, so that a typed value can be spelt alike or refused:
// see data/input/encode/learnt_spelling.h.
#pragma once

#include <span>
#include <string>

#include "base/status.h"
#include "job/schema.pb.h"

namespace nightjar {

// For a category, and for a list.
void NoteForm(std::span<const std::string> values, pb::ColumnEncoding& encoding);
void NoteFormOfItems(std::span<const std::string> lists, pb::ColumnEncoding& encoding);

// Refuses scored text that has only True for true, or dates or times in another shape than the
// training files'. A list's items are checked for such times, and for rounded ids.
absl::Status CheckForm(std::span<const std::string> values, const pb::ColumnEncoding& encoding);

// Whether `reads_literals`, with `of_numbers`, changes the feature of any of these values.
bool HasLiterals(std::span<const std::string> values, pb::ColumnEncoding encoding);

}  // namespace nightjar
