#include "data/input/plan/input_check.h"

#include <future>

#include "base/storage_progress.h"
#include "data/input/read/packing.h"
#include "io/blob/parallel.h"

namespace nightjar {
namespace {

constexpr size_t kFilesInACheck = 256;
// All workers may ask one web server, which takes only so many connections.
constexpr size_t kThreadsOfACheck = 8;
constexpr Duration kCheckPatience = 3s;  // Too short for the worker to be taken for hung.

bool IsRemoteFile(const BlobInfo& file) { return IsRemoteUrl(file.url); }

}  // namespace

absl::StatusOr<std::vector<BlobInfo>> FilesToCheck(const pb::InputPlan& plan) {
  std::vector<BlobInfo> all;
  for (const PlannedSplits* splits : {&plan.train(), &plan.eval(), &plan.empty_files()}) {
    NJ_ASSIGN_OR_RETURN(std::vector<BlobInfo> files, FilesOf(*splits));
    std::ranges::move(files, std::back_inserter(all));
  }
  return all;
}

std::vector<pb::Split> PlanInputChecks(std::vector<BlobInfo> files, uint32_t workers) {
  std::erase_if(files, std::not_fn(IsRemoteFile));
  std::vector<pb::Split> checks;
  if (files.size() <= kFilesInACheck || workers * kThreadsOfACheck < kThreadsForRequests)
    return checks;
  std::ranges::sort(files, {}, &BlobInfo::url);  // Each check then meets few hosts.
  for (std::span<const BlobInfo> rest = files; !rest.empty();) {
    const size_t count = std::min(rest.size(), kFilesInACheck);
    checks.push_back(PackSplit(WholeFiles(rest.first(count))));
    checks.back().set_purpose(pb::Split::INPUT_CHECK);
    rest = rest.subspan(count);
  }
  return checks;
}

uint64_t CountUnchangedFiles(const pb::Split& split) {
  const absl::StatusOr<std::vector<BlobInfo>> files = FilesOf({&split, &split + 1});
  if (!files.ok()) return 0;
  const std::stop_source stop;
  auto unchanged = std::async(std::launch::async, [&] {
    const StoppableStorage stoppable(stop.get_token());
    return CheckUnchanged(*files, kThreadsOfACheck).ok();
  });
  if (unchanged.wait_for(kCheckPatience) == std::future_status::timeout) stop.request_stop();
  return unchanged.get() ? files->size() : 0;
}

absl::Status CheckRestOfInput(std::vector<BlobInfo> files, uint64_t found_unchanged) {
  if (std::cmp_equal(std::ranges::count_if(files, IsRemoteFile), found_unchanged)) {
    std::erase_if(files, IsRemoteFile);
  }
  return CheckUnchanged(files);
}

}  // namespace nightjar
