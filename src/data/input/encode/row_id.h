// Hashes the values of the columns that --id names. Stored histories depend on every bit.
#pragma once

#include <cstdint>
#include <string_view>

namespace nightjar {

// Gives one hash to the usual ways of writing a value, so that a row keeps its id when it moves
// between text, Parquet and a folder's name: 7, 007 and 7.0 are equal, as are a UUID in either
// case, and 2027-01-31T05:00:00.000Z and 2027-01-31 05:00:00.
uint64_t HashIdValue(std::string_view text);

}  // namespace nightjar
