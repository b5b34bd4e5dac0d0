#include "registry/model_io/report_checksum.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace nightjar {
namespace {

using Json = nlohmann::ordered_json;

// Of the values and their places, so that a tool may change the layout or the members' order.
uint64_t DigestJson(const Json& json, uint64_t seed) {
  const auto hash = [&](std::string_view text) {
    return XXH3_64bits_withSeed(text.data(), text.size(), seed);
  };
  if (json.is_number()) return hash(absl::StrFormat("%a", json.get<double>()));
  if (!json.is_structured()) return hash(json.dump());
  uint64_t sum = seed;
  for (const auto& member : json.items()) sum += DigestJson(member.value(), hash(member.key()));
  return sum;
}

}  // namespace

// The checksum leaves out the time, and the members that a rollback or a promotion changes.
std::string ReportChecksum(Json report) {
  for (const char* name : {"checksum", "finished", "version", "refusals", "promoted", "history"}) {
    report.erase(name);
  }
  return absl::StrCat(DigestJson(report, 0));
}

// Each swap writes the history anew, so the history has a checksum of its own.
std::string HistoryChecksum(const Json& report) {
  Json history = report.value("history", Json::object());
  history.erase("checksum");
  return absl::StrCat(DigestJson(history, DigestJson(report.value("version", Json()), 0)));
}

bool HasWrongChecksum(const Json& report) {
  if (report.contains("checksum") && report["checksum"] != ReportChecksum(report)) return true;
  return report.contains("history") && report["history"].contains("checksum") &&
         report["history"]["checksum"] != HistoryChecksum(report);
}

}  // namespace nightjar
