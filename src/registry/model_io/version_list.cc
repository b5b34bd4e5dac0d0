#include "registry/model_io/version_list.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace nightjar {
namespace {

const char* StateName(VersionState state) {
  constexpr std::array kNames = {"current", "earlier", "refused", "rolled-back", "candidate"};
  return kNames[static_cast<size_t>(state)];
}

}  // namespace

absl::StatusOr<nlohmann::ordered_json> DescribeVersions(const ModelFolder& folder) {
  for (const auto& [number, damage] : folder.unreadable()) {
    spdlog::warn("version {} is not listed: {}", number, std::string(damage.message()));
  }
  auto list = nlohmann::ordered_json::array();
  for (const auto& [number, version] : folder.versions()) {
    const std::optional<VersionState> state = folder.StateOf(version);
    if (!state) continue;
    const absl::Status whole = CheckWhole(folder.url(), version);
    if (!absl::IsDataLoss(whole)) NJ_RETURN_IF_ERROR(whole);
    nlohmann::ordered_json entry = {{"version", number},
                                    {"state", StateName(*state)},
                                    {"current", state == VersionState::kCurrent},
                                    {"refused", state == VersionState::kRefused},
                                    {"damage", nullptr},
                                    {"job", version.job().id()}};
    if (!whole.ok()) entry["damage"] = std::string(whole.message());
    auto report = nlohmann::ordered_json::parse(Reformat(version));
    report.erase("model");
    report.erase("checksum");
    entry.update(report);
    list.push_back(std::move(entry));
  }
  return list;
}

}  // namespace nightjar
