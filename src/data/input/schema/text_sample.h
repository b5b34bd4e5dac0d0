// A sample of the input's values as text, from which the schema is chosen.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "data/input/read/split_reader.h"

namespace nightjar {

struct TextSample {
  std::vector<std::string> labels;                // One for each row.
  std::vector<std::vector<std::string>> columns;  // [column of the spec][row]
  std::map<std::string, uint64_t> separators;     // How many rows have each.

  uint64_t damaged = 0;  // Records that do not divide into the right fields.
  uint64_t quoted = 0;   // Records that hold a quote,
  uint64_t quoted_and_damaged = 0;
  uint64_t enclosed = 0;       // that have a field in quotes,
  uint64_t escaped = 0;        // that hold a backslash,
  uint64_t escaped_nulls = 0;  // and that hold Snowflake's \\N.
  uint64_t bytes = 0;
  double share = 1;  // Of the whole input. It is left to the caller.
};

// Reads the pieces of `split`, and sets the spec's quoting to the one under which they read best.
// Typed values are spelt as `learnt` has it, which has an encoding for each column.
absl::StatusOr<TextSample> SampleAndChooseQuote(const pb::Split& split, Labels labels,
                                                std::span<const pb::ColumnEncoding> learnt,
                                                pb::InputSpec& spec);

}  // namespace nightjar
