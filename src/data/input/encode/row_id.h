// Hashes the values of the columns that --id names. Stored histories depend on every bit.
#pragma once

#include <cstdint>
#include <string_view>

namespace nightjar {

// Gives one hash to the usual ways of writing a value, so that a row keeps its id when it moves
// between text, Parquet and a folder's name: 7, 007 and 7.0 are equal, as are True and true, a UUID
// in either case, and 2027-01-31T06:00:00.000+01:00 and 2027-01-31 05:00:00. Stored nights call
// this the second hash.
uint64_t HashIdValue(std::string_view text);

// The hash of nights without RowIds.has_second_hash. It is the same for most values. But it takes a
// time's zone as text, and trims the bytes of a space off a binary id.
uint64_t FirstHashOfId(std::string_view text);

}  // namespace nightjar
