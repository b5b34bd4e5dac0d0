#include "cli/commands/progress.h"

#include <absl/strings/match.h>
#include <absl/strings/str_format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>
#include <nlohmann/json.hpp>

#include "cluster/status/status_text.h"
#include "core/protocol/save_points.h"
#include "core/protocol/worker_range.h"
#include "io/blob/blob.h"
#include "learn/models/model_kind.h"

namespace nightjar {
namespace {

constexpr char kClearLine[] = "\r\033[K";

Metrics MetricsIn(const nlohmann::json& eval) {
  const auto metric = [&](const char* name) {
    const bool known = eval.contains(name) && eval[name].is_number();
    return known ? std::optional(eval[name].get<double>()) : std::nullopt;
  };
  Metrics metrics{.rows = eval.value("rows", uint64_t{0}),
                  .rows_skipped = eval.value("rows_skipped", uint64_t{0}),
                  .logloss = metric("logloss"),
                  .auc = metric("auc"),
                  .calibration = metric("calibration"),
                  .rmse = metric("rmse"),
                  .label = eval.value("label", "")};
  if (const std::optional<double> deviance = metric("deviance")) {
    metrics.amounts = {
        .deviance = *deviance,
        .calibration = metrics.calibration,
        .rows_beyond_range = static_cast<uint64_t>(metric("rows_beyond_range").value_or(0)),
        .calibration_within_range = metric("calibration_within_range")};
  }
  for (size_t output = 1; eval.contains("outputs") && output < eval["outputs"].size(); ++output) {
    metrics.further.push_back(MetricsIn(eval["outputs"][output]));
  }
  return metrics;
}

}  // namespace

ProgressDisplay::ProgressDisplay() : terminal_(isatty(STDERR_FILENO) != 0), next_(started_ + 1s) {}

ProgressDisplay::~ProgressDisplay() {
  if (terminal_ && shown_) std::cerr << kClearLine;
}

void ProgressDisplay::Show(std::string line) {
  const Time now = Time::clock::now();
  next_ = now + (terminal_ ? 500ms : std::clamp<Duration>((now - started_) / 4, 1s, 30s));
  shown_ = true;
  std::ranges::replace(line, '\n', ' ');
  winsize window{};
  if (terminal_ && ioctl(STDERR_FILENO, TIOCGWINSZ, &window) == 0 && window.ws_col > 0) {
    line.resize(std::min<size_t>(line.size(), window.ws_col - 1));
  }
  std::cerr << (terminal_ ? kClearLine + line : line + '\n');
}

void ProgressDisplay::ShowPage(const std::string& url) {
  if (url.empty() || std::exchange(page_url_, url) == url) return;
  std::cerr << (terminal_ ? kClearLine : "") << "Watch it at " << url << '\n';
}

void ProgressDisplay::ShowCrash(const pb::JobStatus& status) {
  const pb::Replacement& crash = status.last_worker_crash();
  const std::string& words = crash.detail();
  if (absl::StrContains(status.explanation(), words) ||
      !shown_crashes_.insert(words.substr(words.rfind('\n') + 1)).second) {
    return;
  }
  absl::FPrintF(stderr, "%sWorker %d crashed on %s, %.0f s into the job: %s\n",
                terminal_ ? kClearLine : "", crash.process().id(), crash.host(), crash.seconds(),
                words);
}

void ProgressDisplay::ShowContinuations(const pb::JobRecord& job) {
  // A resize that was undone has left the list.
  shown_continuations_ = std::min(shown_continuations_, job.continuations_size());
  while (shown_continuations_ < job.continuations_size()) {
    const pb::Continuation& shown = job.continuations(shown_continuations_++);
    const std::string& next = shown_continuations_ < job.continuations_size()
                                  ? job.continuations(shown_continuations_).continues()
                                  : job.continuation_id();
    const pb::SavePoint* base = NewestSavePoint(shown);
    if (shown.resizes()) {
      absl::FPrintF(stderr, "%sJob %s goes on as job %s: %s.\n", terminal_ ? kClearLine : "",
                    shown.continues(), next, shown.cause());
      continue;
    }
    absl::FPrintF(stderr,
                  "%sJob %s has failed: %s. Job %s continues it from %s, and trains %d "
                  "rows again.\n",
                  terminal_ ? kClearLine : "", shown.continues(), shown.cause(), next,
                  base != nullptr ? absl::StrCat("save point ", base->number()) : "the beginning",
                  shown.rows_trained_again());
  }
}

void ProgressDisplay::ShowUndoneResize(const pb::CurrentJob& job) {
  const std::string& cause = job.undone_resize();
  if (std::exchange(undone_resize_, cause) == cause || cause.empty()) return;
  absl::FPrintF(stderr,
                "%sThe resized job could not load: %s. Job %s goes on with its old servers, and "
                "trains nothing again.\n",
                terminal_ ? kClearLine : "", cause, job.job());
}

void AnnounceJob(const Submission& submission) {
  const pb::JobSpec& job = submission.job;
  if (submission.kind == Submission::kHeld) {
    std::cerr << "The model already holds these files, so nothing was trained. To train on them "
                 "again, add --accept overlap.\n";
    return;
  }
  if (submission.kind == Submission::kFinished) {
    std::cerr
        << (HasCustomWorker(job.model())
                ? "This job finished while no command followed it. The same command now starts "
                  "another.\n"
                : "This job has already finished, and the model already holds these files.\n");
    return;
  }
  if (submission.kind == Submission::kWithheld) {
    std::cerr << "This job has already finished; --fresh trains it again.\n";
    return;
  }
  std::cerr << submission.input_summary;
  const char* verb = submission.kind == Submission::kNew       ? "Starting"
                     : submission.kind == Submission::kResumed ? "Resuming"
                                                               : "Following";
  const std::string workers = IsElastic(job)
                                  ? absl::StrCat(job.least_workers(), "..", job.workers())
                                  : absl::StrCat(job.workers());
  absl::FPrintF(stderr, "%s job %s: workers %s, servers %d, copies %d, matrices %d, epochs %d\n",
                verb, job.id(), workers, job.servers(), job.replicas(), job.matrices_size(),
                job.epochs());
}

void AnnounceSkippedLines(const pb::JobSpec& job, const pb::JobStatus& outcome) {
  if (outcome.rows_skipped() > 0) {
    // Every epoch passes over the same lines.
    const uint64_t lines = (outcome.rows_skipped() - 1) / std::max(job.epochs(), 1U) + 1;
    std::cerr << "Skipped " << lines << " damaged lines, among them:\n";
    for (const std::string& line : outcome.damaged()) std::cerr << "  " << line << '\n';
  }
}

void AnnounceResult(const pb::JobSpec& job, const JobResult& result, bool replayed) {
  const Manifest& version = result.version;
  const std::string model =
      result.kind == JobResult::kCurrent ? job.out() : VersionUrl(job.out(), version.number);
  const auto report = nlohmann::json::parse(version.text);
  const auto rows = report.value("rows_trained", uint64_t{0});
  const double seconds = report.value("wall_seconds", 0.0);
  absl::PrintF("Trained %d rows in %.1f s (%s rows/s, %.1f CPU-seconds). The model is in %s\n",
               rows, seconds, Abbreviate(static_cast<double>(rows) / std::max(seconds, 1e-3)),
               report.value("cpu_seconds", 0.0), model);
  if (report.contains("table")) {
    absl::PrintF("Its table of %s weights is %.0f%% full%s\n",
                 Abbreviate(report["table"].value("weights", 0.0)),
                 100 * report["table"].value("fullness", 0.0),
                 report["table"].value("matrices", nlohmann::json()).size() > 1
                     ? " in its fullest matrix"
                     : "");
  }
  if (report.contains("eval") && !report["eval"].empty()) {
    absl::PrintF("Held-out %s\n", Describe(MetricsIn(report["eval"])));
  }
  if (result.kind == JobResult::kCandidate && !replayed) {
    absl::PrintF("It is a candidate. To publish it: nightjar promote %s %d\n", job.out(),
                 version.number);
  }
}

}  // namespace nightjar
