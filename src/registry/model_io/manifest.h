// report.json, which both reports on a job and names its model's parts, so that one swap of one
// file publishes both.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/time/time.h>

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "job/job.pb.h"
#include "job/series.h"
#include "registry/model_io/metrics.h"

namespace nightjar {

inline constexpr std::string_view kManifestName = "report.json";
inline constexpr std::string_view kPartsFolder = "parts";
inline constexpr std::string_view kVersionsFolder = "versions";
// In versions/. Restoring a backup leaves the newer numbered copies of report.json in place, but
// overwrites this one.
inline constexpr std::string_view kLatestCopyName = "report.copy";

// Why a model was not published.
struct Refusal {
  std::string check;
  std::string reason;
  std::vector<std::string> columns = {};  // Set if the check objects to these alone. Not stored.
};

struct Report {
  uint64_t rows_trained = 0;
  uint64_t rows_skipped = 0;
  double wall_seconds = 0;
  double cpu_seconds = 0;
  double longest_stall_seconds = 0;
  uint32_t attempts_replaced = 0;
  std::string replacements = "[]";  // A JSON array of those attempts.
  std::optional<Metrics> eval;
  std::vector<Refusal> refusals;
  std::string details;  // If not empty, a JSON object whose members join the report's own.
};

// Which versions a folder keeps beside the current one. It is part of report.json, so it changes
// in the same swap as the current model.
struct History {
  // The highest of any version that has been current. It never falls, not even in a rollback. A
  // version of this generation or a lower one that is not listed here is gone for good, if the
  // swap has seen it.
  uint64_t generation = 0;
  uint32_t keep = 7;
  std::vector<uint32_t> earlier;    // The next to roll back to comes first.
  std::vector<uint32_t> set_aside;  // Refused, or rolled back from.

  uint32_t seen = UINT32_MAX;  // The highest version number in the folder before the swap.
  uint64_t sequence = 0;       // Counts the swaps.
  // A random name for each of the latest swaps, by which a writer whose reply was lost knows its
  // own.
  std::vector<std::string> swaps;
};

struct Manifest {
  pb::ModelIndex index;
  std::optional<double> loss;  // Held-out log loss or RMSE.
  std::string text;            // The whole file.
  uint32_t number = 0;         // Of the version. 0 if it was written before folders had versions.
  uint32_t parent_number = 0;  // 0 if it started from nothing.
  std::string parent_job;      // Likewise empty.
  std::vector<Refusal> refusals;
  bool no_publish = false;  // Its job was to leave it as a candidate.
  bool promoted = false;    // A user asked to publish it, though it was withheld.
  bool replayed = false;    // It is one night of a `replay`.
  bool continues = false;   // Its job was to add to this folder's model, and not to replace it.
  bool leaves_copy = true;  // The swap that makes it current leaves a copy of report.json.
  std::optional<std::string> current_job_at_start;  // See pb::JobSpec.
  std::optional<uint32_t> keep;                     // Its job's --keep, which a promotion needs.
  std::optional<History> history;
  uint64_t inputs_checksum = 0;   // See pb::InputSummary.
  std::vector<std::string> data;  // What it was given as --data.
  absl::Time finished = absl::InfinitePast();

  const pb::JobSpec& job() const { return index.job(); }
  // Its job did not make it current, so only a promotion can.
  bool withheld() const { return !refusals.empty() || no_publish; }
};

// `parent` is given if, and only if, any of the parts is a delta.
std::string FormatManifest(const pb::JobSpec& job, const std::vector<pb::ModelPart>& parts,
                           const Report& report, const Manifest* parent = nullptr);

// manifest.text, brought up to date with its number, refusals, promotion and history.
std::string Reformat(const Manifest& manifest);

// The version with the parts, bases and series of `index`, and with what `edit` does to its text.
// Only that text is for further use.
Manifest RevisedManifest(Manifest version, const pb::ModelIndex& index,
                         absl::FunctionRef<void(nlohmann::ordered_json&)> edit);

// `text` is untrusted; errors name `url`.
absl::StatusOr<Manifest> ParseManifest(const std::string& url, std::string_view text);

// MODEL/versions/N.json, which holds a version's report and is also its name as a model.
std::string VersionUrl(const std::string& folder, uint32_t number);
// The folder of `model`, which is a folder or a version's URL.
std::string FolderOf(const std::string& model);

// Reads a whole file of a model's folder. One 404 may be wrong, so NotFound takes two.
absl::StatusOr<std::string> ReadModelFile(const std::string& url);

// `model` is a folder or a version's URL. NotFound if there is no model. While a web server lacks
// report.json, this gives ModelFolder::CurrentBeforeLostMove.
absl::StatusOr<Manifest> ReadManifest(const std::string& model);

// Nothing only if the storage says that there is no model. Any other failure is an error.
absl::StatusOr<std::optional<Manifest>> ReadManifestIfAny(const std::string& model);

// Without its query, which may hold a token.
std::string PublicUrl(const std::string& url);

// Adds to a DataLoss error how to get back to an earlier version.
absl::Status SuggestRollback(const absl::Status& status, const std::string& folder);

// Calls `read` on the model's manifest. If that fails because a job or `forget` has meanwhile
// replaced the parts, calls it again on the new one.
template <typename Read>
absl::Status ReadCurrentModel(const std::string& model, Read read) {
  NJ_ASSIGN_OR_RETURN(Manifest manifest, ReadManifest(model));
  while (true) {
    const absl::Status status = read(manifest);
    if (status.ok()) return status;
    NJ_ASSIGN_OR_RETURN(Manifest newer, ReadManifest(model));
    if (RevisionOf(newer.job()) == RevisionOf(manifest.job()))
      return SuggestRollback(status, model);
    manifest = std::move(newer);
  }
}

}  // namespace nightjar
