#include "cli/commands/conclusion.h"

#include <absl/strings/str_cat.h>

#include <iostream>

#include "cli/commands/progress.h"
#include "cli/submit/job_result.h"
#include "cli/submit/trained_once.h"
#include "cli/submit/young_series.h"
#include "core/protocol/already_held.h"
#include "registry/gate/refusal.h"
#include "registry/gate/repeats.h"
#include "registry/model_io/parent.h"
#include "registry/model_io/versions.h"

namespace nightjar {
namespace {

// For a command that succeeds with no version of its own to publish or promote.
absl::Status LeaveModelUnchanged(const JobOptions& options) {
  const absl::Status confirmed = ConfirmCurrent(options.out, options.keep.value_or(0));
  if (options.keep) NJ_RETURN_IF_ERROR(confirmed);  // Otherwise the folder may well be read-only.
  return options.no_publish ? CheckNoRefusalAwaitsPromotion(options.out) : absl::OkStatus();
}

void PrintReport(const JobRequest& request, const Manifest& version) {
  if (request.ending == nullptr) {
    std::cout << version.text;
  } else {
    request.ending->report = version.text;
  }
}

absl::Status ConcludeHeld(const JobRequest& request, const pb::JobSpec& job) {
  NJ_RETURN_IF_ERROR(CheckHolder(job.out(), job.init() == job.out() ? job.init_job() : ""));
  std::cerr << "The model already holds these files' rows, so it is unchanged. To train on them "
               "again, add --accept overlap.\n";
  return ConcludeWithoutTraining(request, job.init_job());
}

absl::Status ConcludeSuccess(const JobRequest& request, const pb::JobSpec& job,
                             const pb::JobStatus& outcome, const JobResult& result) {
  if (result.kind == JobResult::kNone) {
    return absl::AbortedError(absl::StrCat("job ", job.id(), " has ended, but ", job.out(),
                                           " keeps no model of it; run the command again"));
  }
  if (result.kind == JobResult::kUndone) {
    return absl::AbortedError(absl::StrCat(
        "the job made version ", result.version.number, " in ", job.out(),
        ", but that has been rolled back or replaced; the same command trains it again"));
  }
  if (job.model() == pb::JobSpec::MF) RemoveRatingsOfOldSeries(job.out());
  if (job.no_publish() && result.is_in_model())
    NJ_RETURN_IF_ERROR(LeaveModelUnchanged(request.job));
  if (request.json) {
    PrintReport(request, result.version);
  } else {
    AnnounceSkippedLines(job, outcome);
    AnnounceResult(job, result, request.replayed);
  }
  return absl::OkStatus();
}

// After `forget`, a server that has yet to load the job's parent fails without knowing why.
std::string ExplainFailure(const pb::JobSpec& job, const pb::JobStatus& outcome) {
  if (!HasRevisedParent(job)) return outcome.explanation();
  return job.init() +
         " has forgotten some values since this job began; the same command starts the job again";
}

}  // namespace

Conclusion Conclude(const JobRequest& request, const pb::JobSpec& job,
                    const pb::JobStatus& outcome) {
  if (outcome.state() == pb::JobStatus::CANCELLED) {
    AnnounceSkippedLines(job, outcome);
    return {absl::CancelledError(
        "the job was cancelled; the same command resumes it, unless it was discarded")};
  }
  const bool succeeded = outcome.state() == pb::JobStatus::SUCCEEDED;
  if (succeeded || outcome.input_refused()) {
    if (const auto verdict = TakeVerdict(job)) {
      return {verdict->held() ? ConcludeHeld(request, job) : RefusedRepeats(*verdict), !succeeded};
    }
  }
  // Another command that followed the job has taken the verdict.
  if (succeeded && outcome.explanation() == kAlreadyHeld) return {ConcludeHeld(request, job)};
  if (!succeeded && outcome.input_refused()) {
    return {absl::InvalidArgumentError(outcome.explanation()), true};
  }
  const absl::StatusOr<JobResult> result = FindResult(job);
  if (result.ok() && result->kind == JobResult::kRefused) {
    return {RefusedModel(job.out(), result->version), true};
  }
  if (succeeded) {
    return {result.ok() ? ConcludeSuccess(request, job, outcome, *result) : result.status()};
  }
  // The gate's refusal fails a job, but its model may have been promoted since. A deadline may also
  // pass just as the model is published.
  if (result.ok() && (result->is_in_model() || result->kind == JobResult::kCandidate) &&
      VerifyChecksums(job.out(), result->version).ok()) {
    return {ConcludeSuccess(request, job, outcome, *result), !result->version.refusals.empty()};
  }
  AnnounceSkippedLines(job, outcome);
  // Storage that has just not answered is not waited for again.
  const std::string why = result.ok() ? ExplainFailure(job, outcome) : outcome.explanation();
  return {absl::UnknownError("the job failed: " + why)};
}

absl::Status ConcludeWithoutTraining(const JobRequest& request, const std::string& holder) {
  NJ_RETURN_IF_ERROR(LeaveModelUnchanged(request.job));
  if (request.ending != nullptr) request.ending->holder = holder;
  if (!request.json) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const Manifest current, ReadManifest(request.job.out));
  PrintReport(request, current);
  return absl::OkStatus();
}

}  // namespace nightjar
