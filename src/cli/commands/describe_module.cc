#include "cli/commands/describe_module.h"

#include <absl/strings/str_cat.h>
#include <google/protobuf/util/json_util.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
#include <xxhash.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "cli/roles/filtered_log.h"
#include "cli/roles/spawn.h"
#include "io/blob/blob.h"
#include "io/os/logins.h"
#include "job/outputs.h"
#include "learn/models/torch/kind.h"

namespace nightjar {
namespace {

constexpr char kNeedsTables[] =
    "a custom worker needs [[matrix]] tables in its job file, unless `run` is given a program that "
    "calls nightjar.torch.train";

struct ModuleAnswer {
  std::string identity;     // Stands for the module, and is the same in every release.
  std::string description;  // A ModuleSpec in JSON.
  std::string initial_values;
};

// The program's own output goes to our errors. NotFound if it shows no sign of being a module.
absl::StatusOr<ModuleAnswer> AskProgram(const JobRequest& request, uint64_t seed) {
  const std::vector<std::string>& program = request.program;
  if (program.empty()) return absl::NotFoundError(kNeedsTables);
  const Descriptor file(memfd_create("module", MFD_CLOEXEC));
  if (!file) return absl::ErrnoToStatus(errno, "cannot make a file for the program's answer");
  const std::string path = absl::StrCat("/proc/", getpid(), "/fd/", file.get());
  nlohmann::json further_labels;  // Null unless the job lists its outputs.
  if (!request.job.input.outputs().empty()) {
    further_labels = LabelsOfOutputs(request.job.input);
    further_labels.erase(0);
  }
  const nlohmann::json question{{"answer", path},
                                {"further_labels", further_labels},
                                {"seed", seed},
                                {"params", request.job.params},
                                {"secrets", request.job.secrets}};
  SpawnSpec spec{.arguments = program,
                 .folder = request.code_folder,
                 .variables = {"NIGHTJAR_DESCRIBE=" + question.dump()}};
  NJ_ASSIGN_OR_RETURN(spec.program, FindProgram(program[0], spec.folder));
  std::unique_ptr<FilteredLog> filter;
  if (!request.job.secrets.empty()) {
    NJ_ASSIGN_OR_RETURN(filter, FilteredLog::Attach(spec));
  }
  NJ_ASSIGN_OR_RETURN(const pid_t pid, Spawn(spec));
  int status = 0;
  while (waitpid(pid, &status, 0) < 0 && errno == EINTR) {
  }
  NJ_ASSIGN_OR_RETURN(std::string answer, ReadBlob(path));
  // A program that fails within nightjar.torch.train answers with the reason.
  if (status != 0 && !answer.empty() && !answer.starts_with('{')) {
    return absl::InvalidArgumentError(HidePasswords(answer));
  }
  if (status != 0) {
    return absl::NotFoundError(
        absl::StrCat("the program ended with ", DescribeExit(status),
                     " when it was asked for its PyTorch module. Any other custom worker needs "
                     "[[matrix]] tables in its job file"));
  }
  if (answer.empty()) return absl::NotFoundError(kNeedsTables);
  const auto take_line = [&] {
    std::string line = answer.substr(0, answer.find('\n') + 1);
    answer.erase(0, line.size());
    return line;
  };
  ModuleAnswer parts{take_line(), take_line()};
  parts.initial_values = std::move(answer);
  return parts;
}

}  // namespace

absl::Status DescribeModule(JobRequest& request) {
  JobOptions& job = request.job;
  absl::StatusOr<ModuleAnswer> asked = AskProgram(request, job.seed.value_or(kDefaultSeed));
  if (absl::IsNotFound(asked.status())) {
    const bool is_plain = job.init_tables.empty() && job.input.outputs().empty();
    if (job.started_tables.empty() || !is_plain)
      return absl::InvalidArgumentError(asked.status().message());
    // Tables with only a name and a `from` also suit a custom worker whose rows have one value.
    std::cerr << "The program described no PyTorch module, so it is run as a custom worker.\n";
    job.model = pb::JobSpec::CUSTOM;
    job.matrix_tables = job.started_tables;
    return absl::OkStatus();
  }
  NJ_ASSIGN_OR_RETURN(ModuleAnswer answer, std::move(asked));
  if (job.data.empty()) return absl::InvalidArgumentError("--data is required");
  if (!google::protobuf::util::JsonStringToMessage(answer.description, &job.module).ok()) {
    return absl::InvalidArgumentError(
        "the program's description of its module is unreadable: its Python package must be of the "
        "same release as this command");
  }
  job.construct_module = [same = request](uint64_t seed) -> absl::StatusOr<std::string> {
    NJ_ASSIGN_OR_RETURN(ModuleAnswer again, AskProgram(same, seed));
    return std::move(again.initial_values);
  };
  job.initial_values = std::move(answer.initial_values);
  // A mended program starts a new job, and does not resume the one that failed.
  request.given["module"] =
      absl::StrCat(XXH3_64bits(answer.identity.data(), answer.identity.size()));
  return AddModuleInput(job.module, job.input);
}

}  // namespace nightjar
