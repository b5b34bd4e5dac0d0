// The part of the converter that the scoring library needs too: see upgrade.h.
#pragma once

#include <nlohmann/json.hpp>

#include "job/schema_upgrade.h"
#include "job/series.h"
#include "registry/model_io/manifest.h"

namespace nightjar::upgrade {

// Fills in what an old report.json lacks. `manifest.index` has been parsed from `report`, and is
// not checked yet. Throws if a member of `report` has the wrong type.
inline void ConvertReport(const nlohmann::ordered_json& report, Manifest& manifest) {
  pb::JobSpec& job = *manifest.index.mutable_job();
  if (manifest.index.version() == 1) UpgradeInputSpec(*job.mutable_input());
  if (!job.has_series()) {
    GuessSeries(report.value("rows", report.value("rows_trained", uint64_t{0})), job);
  }
  manifest.leaves_copy = report.contains("checksum");  // Release 0.3.0 brought both.
}

}  // namespace nightjar::upgrade
