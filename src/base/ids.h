// The numbers that name things inside the system. Users' code sees plain integers instead.
#pragma once

#include <absl/strings/str_cat.h>
#include <spdlog/fmt/fmt.h>

#include <cstdint>
#include <limits>
#include <utility>

namespace nightjar {

// Converts to and from its integer, as messages and array indices need. It cannot be passed as,
// assigned to or compared with an id of another kind.
template <typename Kind, typename Integer>
class Id {
 public:
  constexpr Id() = default;
  constexpr Id(Integer value) : value_(value) {}  // NOLINT(google-explicit-constructor)
  template <typename Other, typename OtherInteger>
  Id(Id<Other, OtherInteger>) = delete;

  constexpr operator Integer() const { return value_; }  // NOLINT(google-explicit-constructor)
  operator absl::AlphaNum() const { return value_; }     // NOLINT(google-explicit-constructor)
  constexpr Integer value() const { return value_; }

  constexpr Id& operator++() { return *this = value_ + 1; }
  constexpr Id operator++(int) { return std::exchange(*this, value_ + 1); }

  template <typename State>
  friend State AbslHashValue(State state, Id id) {
    return State::combine(std::move(state), id.value_);
  }

 private:
  Integer value_ = 0;
};

template <typename A, typename B, typename I, typename J>
requires(!std::is_same_v<A, B>) bool operator==(Id<A, I>, Id<B, J>) = delete;

using ShardId = Id<struct ShardKind, uint32_t>;
using ServerId = Id<struct ServerKind, uint32_t>;
using TaskIndex = Id<struct TaskKind, uint32_t>;
// Starts at 1. One number never names two processes of a task or of a server.
using AttemptNumber = Id<struct AttemptKind, uint32_t>;
// How often a task has ticked a matrix.
using TaskClock = Id<struct ClockKind, uint64_t>;

}  // namespace nightjar

template <typename Kind, typename Integer>
struct fmt::formatter<nightjar::Id<Kind, Integer>> : fmt::formatter<Integer> {};

// Without this, the maximum of an id would silently be 0.
template <typename Kind, typename Integer>
struct std::numeric_limits<nightjar::Id<Kind, Integer>> : std::numeric_limits<Integer> {};
