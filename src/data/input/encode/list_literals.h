// Lists as programs print them: ['a, b', None] from Python, ["a","b"] in JSON, {a,"b c"} from
// Postgres, [a, b c] from Spark, and ['a' 'b'] or [1. 2.5] from NumPy.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

namespace nightjar {

// `text` is what stands between the brackets. Passes over null and empty items.
// False if NumPy has left items out, as in 1 2 3 ... 7 8 9.
bool VisitLiteralItems(std::string_view text, std::string_view separator,
                       absl::FunctionRef<void(std::string_view)> visit);

}  // namespace nightjar
