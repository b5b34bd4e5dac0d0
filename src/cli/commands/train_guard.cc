#include "cli/commands/train_guard.h"

#include <unistd.h>

#include <csignal>
#include <future>
#include <iostream>

#include "cli/commands/commands.h"
#include "cli/commands/model_metrics.h"
#include "cluster/store/job_store.h"
#include "io/os/sleep.h"

namespace nightjar {
namespace {

constexpr Duration kGuardTick = 50ms;
// The time in which a command that is not stuck ends by itself, and says more about why.
constexpr Duration kSignalGrace = 8s;
constexpr Duration kDeadlineGrace = 10s;
constexpr Duration kModelMetricsPatience = 2s;

std::atomic<bool> signalled = false;

}  // namespace

TrainGuard::TrainGuard(const JobRequest& request)
    : request_(request),
      deadline_unix_ms_(request.deadline_unix_ms),
      watcher_([this](const std::stop_token& stop) { Watch(stop); }) {
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { signalled = true; });
}

bool TrainGuard::interrupted() { return signalled; }

void TrainGuard::Watch(const std::stop_token& stop) const {
  // Counted in ticks, so that a command that was paused still gets its grace.
  Duration since_signal{}, overdue{};
  while (SleepUnlessStopped(kGuardTick, stop)) {
    if (signalled && (!has_job_ || (since_signal += kGuardTick) > kSignalGrace)) {
      Exit(absl::CancelledError("interrupted; the same command goes on from here"));
    }
    const int64_t deadline = deadline_unix_ms_;
    overdue = deadline != 0 && UnixMillis() >= deadline ? overdue + kGuardTick : Duration();
    if (overdue > kDeadlineGrace) {
      const std::string why =
          "the job's deadline passed while this command was waiting for the store or for storage";
      Exit(has_job_ ? OutcomeUnknown(why)
                    : absl::DeadlineExceededError(why + "; the same command goes on from here"));
    }
  }
}

void TrainGuard::Exit(const absl::Status& cause) const {
  std::cerr << "nightjar: " << cause.message() << '\n';
  // The model's storage may be the very thing that hangs.
  const auto recorded = std::async(std::launch::async, [&] { RecordRun(request_, cause); });
  if (recorded.wait_for(kModelMetricsPatience) == std::future_status::timeout) {
    const auto bare = std::async(std::launch::async, [&] { RecordRun(request_, cause, false); });
    bare.wait_for(kModelMetricsPatience);
    _exit(ExitCode(cause));
  }
  _exit(ExitCode(cause));
}

void RecordRun(const JobRequest& request, const absl::Status& result, bool reads_model) {
  if (request.metrics_file.empty()) return;
  const absl::Status written = WriteRunMetrics(request.metrics_file, request.job.out, result,
                                               reads_model && !request.job.out.empty());
  if (!written.ok()) std::cerr << "nightjar: " << written.message() << '\n';
}

}  // namespace nightjar
