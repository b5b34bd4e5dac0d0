#include "cli/commands/describe_module.h"

#include <absl/strings/str_cat.h>
#include <google/protobuf/util/json_util.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "cli/roles/spawn.h"
#include "cli/submit/job_identity.h"
#include "io/blob/blob.h"
#include "learn/models/torch/kind.h"

namespace nightjar {
namespace {

constexpr char kNeedsTables[] =
    "a custom worker needs [[matrix]] tables in its job file, unless `run` is given a program that "
    "calls nightjar.torch.train";

// A line of JSON, and then the initial values. The program's own output goes to our errors.
absl::StatusOr<std::string> AskProgram(const JobRequest& request) {
  const std::vector<std::string>& program = request.program;
  const Descriptor file(memfd_create("module", MFD_CLOEXEC));
  if (!file) return absl::ErrnoToStatus(errno, "cannot make a file for the program's answer");
  const std::string path = absl::StrCat("/proc/", getpid(), "/fd/", file.get());
  const nlohmann::json question{{"answer", path},
                                {"seed", request.job.seed.value_or(kDefaultSeed)},
                                {"params", request.job.params},
                                {"stored_params", StoredParams(request.job)}};
  SpawnSpec spec{.arguments = program,
                 .folder = request.code_folder,
                 .variables = {"NIGHTJAR_DESCRIBE=" + question.dump()}};
  NJ_ASSIGN_OR_RETURN(spec.program, FindProgram(program[0], spec.folder));
  NJ_ASSIGN_OR_RETURN(const pid_t pid, Spawn(spec));
  int status = 0;
  while (waitpid(pid, &status, 0) < 0 && errno == EINTR) {
  }
  NJ_ASSIGN_OR_RETURN(std::string answer, ReadBlob(path));
  if (status != 0) {
    return absl::InvalidArgumentError(
        absl::StrCat("the program ended with ", DescribeExit(status),
                     " when it was asked for its PyTorch module. Any other custom worker needs "
                     "[[matrix]] tables in its job file"));
  }
  if (answer.empty()) return absl::InvalidArgumentError(kNeedsTables);
  return answer;
}

}  // namespace

absl::Status DescribeModule(JobRequest& request) {
  if (request.program.empty()) return absl::InvalidArgumentError(kNeedsTables);
  NJ_ASSIGN_OR_RETURN(std::string answer, AskProgram(request));
  JobOptions& job = request.job;
  if (job.data.empty()) return absl::InvalidArgumentError("--data is required");
  const std::string description = answer.substr(0, answer.find('\n') + 1);
  if (!google::protobuf::util::JsonStringToMessage(description, &job.module).ok()) {
    return absl::InvalidArgumentError(
        "the program's description of its module is unreadable: its Python package must be of the "
        "same release as this command");
  }
  job.initial_values = std::move(answer.erase(0, description.size()));
  // A mended program starts a new job, and does not resume the one that failed.
  request.given["module"] = absl::StrCat(XXH3_64bits(description.data(), description.size()));
  return AddModuleInput(job.module, job.input);
}

}  // namespace nightjar
