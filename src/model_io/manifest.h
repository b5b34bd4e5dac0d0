// report.json, which both reports on a job and names its model's parts, so that one swap of one
// file publishes both.
#pragma once

#include <optional>
#include <string>

#include "model_io/export.h"

namespace nightjar {

constexpr uint32_t kModelVersion = 1;
inline constexpr std::string_view kManifestName = "report.json";
inline constexpr std::string_view kPartsFolder = "parts";

struct Manifest {
  pb::ModelIndex index;
  std::optional<double> loss;  // Held-out log loss or RMSE.
};

std::string FormatManifest(const pb::JobSpec& job, const std::vector<pb::ModelPart>& parts,
                           const Report& report);

// `text` is untrusted; errors name `url`.
absl::StatusOr<Manifest> ParseManifest(const std::string& url, std::string_view text);

// NotFound if the folder holds no model.
absl::StatusOr<Manifest> ReadManifest(const std::string& folder);

}  // namespace nightjar
