// Expected failures travel as absl::Status. Broken invariants end the process.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <utility>

namespace nightjar {
[[noreturn]] void FailInvariant(const char* condition, const char* file, int line);
[[noreturn]] void FailOutOfMemory();
}  // namespace nightjar

#define NJ_CHECK(condition) \
  ((condition) ? void() : ::nightjar::FailInvariant(#condition, __FILE__, __LINE__))

#define NJ_RETURN_IF_ERROR(expression)                                            \
  do {                                                                            \
    if (absl::Status nj_status = (expression); !nj_status.ok()) return nj_status; \
  } while (false)

#define NJ_JOIN_INNER(a, b) a##b
#define NJ_JOIN(a, b) NJ_JOIN_INNER(a, b)
// NOLINTBEGIN(bugprone-macro-parentheses)
#define NJ_ASSIGN_OR_RETURN(target, expression)                                         \
  auto NJ_JOIN(nj_result, __LINE__) = (expression);                                     \
  if (!NJ_JOIN(nj_result, __LINE__).ok()) return NJ_JOIN(nj_result, __LINE__).status(); \
  target = *std::move(NJ_JOIN(nj_result, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)
