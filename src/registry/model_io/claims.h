// A publication removes the files of every older job that has no version, and those jobs then fail
// as overtaken. A --no-publish job replaces no model, so it may go on. It says so with a *claim*,
// an empty file in versions/, which protects its files and its parent for a week.
#pragma once

#include "registry/model_io/model_folder.h"

namespace nightjar {

// Call when the job is submitted. Aborted if a newer job has published already, since that job's
// cleaning may have missed the claim.
absl::Status ClaimCandidate(const pb::JobSpec& job);

// Whether cleaning must spare the files of this job, which has a claim and no version yet.
bool IsSparedByClaim(const ModelFolder& folder, const std::string& job_id);

// Whether the job took its parent or its tables from this folder, which has forgotten values since.
bool HasRevisedSource(const ModelFolder& folder, const pb::JobSpec& job);

// Whether --out has been revised by another `forget` than the job's parent. It reads only
// report.json, so a running job can ask often. False if --out cannot tell.
bool MayHaveForgottenSince(const pb::JobSpec& job);

// Whether a newer job has published, so that this job's files may go at any moment. Also if it has
// a revised source.
bool IsOvertaken(const ModelFolder& folder, const pb::JobSpec& job);

}  // namespace nightjar
