// Unless the user gives it, the quoting is a guess from a sample. These hold each record against
// it.
#pragma once

#include <optional>

#include "data/input/text/file_layout.h"

namespace nightjar {

// Whether a record of several lines could as well be rows between two stray quotes.
bool MayBeSeveralRows(std::string_view record, const FileLayout& layout);

// The layout's syntax, unless the record only fits with \" for a quote. Spark writes that so rarely
// that a sample may have none.
Syntax SyntaxOfRecord(std::string_view record, const FileLayout& layout);

// The quoting that a single record shows the file to have, if the guess then misreads other rows.
std::optional<pb::Dialect::Quote> ContradictingQuote(std::string_view record,
                                                     const FileLayout& layout);

// Another syntax under which the record does not end here, if there is one. `is_open` says that it
// does not end under the layout's own either.
std::optional<Syntax> SyntaxThatContinues(std::string_view record, bool is_open,
                                          const FileLayout& layout);

// Whether `longer`, which that syntax makes of `record` and the next lines, is one sound row.
bool IsLongerRow(std::string_view longer, std::string_view record, const Syntax& syntax,
                 const FileLayout& layout);

// What to tell the user about a record that needs this quoting.
std::string AskForQuote(pb::Dialect::Quote quote);

}  // namespace nightjar
