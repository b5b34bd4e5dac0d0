// Helpers for simdjson's On-Demand reader, which checks only the values that are read. So every
// value must be read once, or given to SkipJson. All throw simdjson_error if the JSON is malformed.
#pragma once

#include <simdjson.h>

#include <string>

#include "base/status.h"
#include "data/input/encode/values.h"

namespace nightjar {

using JsonValue = simdjson::ondemand::value;
using JsonMembers = simdjson::ondemand::object;
using JsonItems = simdjson::ondemand::array;
using JsonType = simdjson::ondemand::json_type;

// After false, read no more of the document: the value may be malformed.
template <typename T>
bool TakeJson(JsonValue& json, T& value) {
  return json.get(value) == simdjson::SUCCESS;
}

// Leaves any other value to be read. JSON lacks NaN, but Python writes that for a missing value.
inline bool TakeJsonNull(JsonValue& json) {
  const std::string_view token = WithoutSpaces(json.raw_json_token());
  return token == "null" || token == "NaN";
}

inline JsonType TypeOfJson(JsonValue& json) {
  auto type = json.type();
  return type.error() != simdjson::SUCCESS && TakeJsonNull(json) ? JsonType::null : type.value();
}

// For messages.
[[gnu::noinline]] inline std::string ExcerptOfJson(JsonValue json) {
  return Excerpt(WithoutSpaces(json.raw_json_token()));
}

// Calls `visit(name, value)` until that fails.
absl::Status ForEachMember(JsonMembers object, auto visit) {
  for (auto member : object) {
    const std::string_view name = member.unescaped_key().value();
    NJ_RETURN_IF_ERROR(visit(name, member.value().value()));
  }
  return absl::OkStatus();
}

// Checks a value that is not needed.
inline absl::Status SkipJson(JsonValue json, int levels_left = 64) {
  if (levels_left == 0) throw simdjson::simdjson_error(simdjson::DEPTH_ERROR);
  switch (TypeOfJson(json)) {
    case JsonType::array:
      for (auto item : json.get_array())
        NJ_RETURN_IF_ERROR(SkipJson(item.value(), levels_left - 1));
      break;
    case JsonType::object:
      return ForEachMember(json.get_object().value(), [&](std::string_view, JsonValue member) {
        return SkipJson(member, levels_left - 1);
      });
    case JsonType::number:
      json.get_double().value();
      break;
    case JsonType::string:
      json.get_string().value();
      break;
    case JsonType::boolean:
      json.get_bool().value();
      break;
    default:
      if (!TakeJsonNull(json)) throw simdjson::simdjson_error(simdjson::N_ATOM_ERROR);
  }
  return absl::OkStatus();
}

}  // namespace nightjar
