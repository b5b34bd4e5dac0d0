#include "cli/roles/input_watch.h"

#include <sys/resource.h>

#include <future>

#include "data/input/plan/input_check.h"
#include "registry/gate/repeats.h"
#include "registry/model_io/export.h"

namespace nightjar {
namespace {

// On a machine with one core, dozens of threads would starve the master's own.
absl::Status AtLowPriority(absl::FunctionRef<absl::Status()> work) {
  constexpr int kNiceness = 10;
  return std::async(std::launch::async,
                    [work] {
                      // Of this thread, and those that it starts.
                      setpriority(PRIO_PROCESS, 0, kNiceness);
                      return work();
                    })
      .get();
}

}  // namespace

absl::StatusOr<bool> InputWatch::ShouldPublish(pb::Publication& publication) {
  std::optional<pb::RepeatVerdict> verdict;
  int tries = 0;  // Of both steps. After an outage, what the workers found is too old to count.
  NJ_RETURN_IF_ERROR(OutwaitStorage("recording the input", [&]() -> absl::Status {
    ++tries;
    pb::JobRecord record = record_;  // A try that fails must leave it as it was.
    NJ_ASSIGN_OR_RETURN(verdict, JudgeRepeats(*record.mutable_spec(), plan_, publication));
    record_ = std::move(record);
    return absl::OkStatus();
  }));
  // Readers cannot see a change to a file that they have finished with, so this looks again, last.
  NJ_ASSIGN_OR_RETURN(const std::vector<BlobInfo> files, FilesToCheck(plan_));
  NJ_RETURN_IF_ERROR(OutwaitStorage("checking the input", [&] {
    const uint64_t unchanged = ++tries == 2 ? publication.eval().unchanged_files() : 0;
    return AtLowPriority([&] { return CheckRestOfInput(files, unchanged); });
  }));
  if (!verdict || verdict->held()) return !verdict;
  return absl::AlreadyExistsError(RefusedRepeats(*verdict).message());
}

}  // namespace nightjar
