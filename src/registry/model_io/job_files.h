// The names of the files that jobs write in parts/ and versions/. No other name there is removed.
#pragma once

#include <optional>
#include <string>

#include "job/job.pb.h"

namespace nightjar {

// "GENERATION-ID-", which starts the name of every such file.
std::string JobPrefix(const pb::JobSpec& job);

// Where the job lists the files that its model has been trained on.
std::string InputHistoryName(const pb::JobSpec& job);
std::string InputHistoryUrl(const std::string& folder, const pb::JobSpec& job);

// See initial_values.h.
std::string InitialValuesUrl(const pb::JobSpec& job);

// See initial_vectors.h.
std::string InitialVectorsUrl(const pb::JobSpec& job, uint32_t shard);

// Where its master says that its rows were repeats.
std::string VerdictUrl(const pb::JobSpec& job);

// An empty file in the folder of job.init, which keeps that version from being removed.
std::string HoldUrl(const pb::JobSpec& job);

// An empty file, which forbids the job's masters to publish, up to this run.
std::string WithdrawalUrl(const pb::JobSpec& job, uint32_t run);

// An empty file, which says that a command has reported the success of this custom worker's job.
std::string ReportedNoteName(const pb::JobSpec& job);
std::string ReportedNoteUrl(const pb::JobSpec& job);

// See claims.h.
std::string ClaimUrl(const pb::JobSpec& job);
// See save_points.h.
std::string SavePartUrl(const pb::JobSpec& job, uint32_t number, uint32_t shard);
std::string SaveManifestUrl(const pb::JobSpec& job, uint32_t number);

struct FolderFile {
  enum Kind { kPart, kInputHistory, kVerdict, kHold, kWithdrawal, kClaim, kReported, kScratch };
  Kind kind = kScratch;  // An unfinished draft of any of them is scratch.
  uint64_t generation = 0;
  std::string job;
  std::string held_job;     // For a hold.
  uint32_t run = 0;         // For a withdrawal.
  uint32_t save_point = 0;  // For a file of a save point, which is scratch.

  bool IsOf(const pb::JobSpec& spec) const {
    return generation == spec.generation() && job == spec.id();
  }
};

// The name that a draft was to get, or any other name as it is.
std::string WithoutDraftMarks(const std::string& name);

// Takes a name without its folder. Nothing unless the whole of it is one that some release writes.
std::optional<FolderFile> ParseFolderFile(const std::string& name);

}  // namespace nightjar
