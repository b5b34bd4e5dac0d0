#include <csignal>
#include <iostream>

#include "cli/commands/commands.h"
#include "cli/commands/describe_module.h"
#include "cli/commands/train.h"
#include "cli/roles/spawn.h"
#include "cli/submit/code_folder.h"
#include "cli/submit/input_options.h"
#include "cli/submit/trained_once.h"
#include "data/input/encode/column_names.h"
#include "data/input/plan/summary.h"
#include "io/blob/kept_heads.h"
#include "io/os/process.h"

namespace nightjar {
namespace {

struct TrainArguments {
  std::string job_file;
  OptionTexts options;
  std::vector<std::string> program;
  bool replayed = false;
};

void AddJobOptions(CLI::App& command, const std::shared_ptr<TrainArguments>& arguments) {
  for (const OptionInfo& info : OptionTable()) {
    const std::string flag = "--" + info.name;
    const auto keep = [arguments, name = info.name](const std::vector<std::string>& words) {
      arguments->options[name] = words;
    };
    if (info.kind == OptionInfo::kFlag) {
      command
          .add_flag_callback(
              flag, [keep] { keep({"true"}); }, info.help)
          ->group(info.group);
      continue;
    }
    const auto keep_results = [keep](const CLI::results_t& words) {
      keep(words);
      return true;
    };
    CLI::Option* option = command.add_option(flag, keep_results, info.help);
    option->type_name(info.placeholder)->group(info.group)->take_last();
    if (info.kind == OptionInfo::kNames || info.kind == OptionInfo::kRepeated) option->take_all();
    if (info.kind == OptionInfo::kPaths) option->expected(1, -1)->allow_extra_args()->take_all();
  }
}

absl::Status PrepareProgram(JobRequest& request) {
  if (request.code_folder.empty() && !request.store.empty()) {
    if (request.program.empty()) return absl::OkStatus();
    return absl::InvalidArgumentError(
        "with --store, send the worker with --code FOLDER, or name the worker to each agent "
        "instead");
  }
  if (request.program.empty()) {
    return absl::InvalidArgumentError("name the worker: nightjar run JOB.toml -- PROGRAM...");
  }
  if (request.code_folder.empty()) return absl::OkStatus();
  NJ_RETURN_IF_ERROR(PackCode(request));
  // An interpreter may be on the agents only.
  if (!request.store.empty() && !request.program[0].starts_with("./")) return absl::OkStatus();
  return FindProgram(request.program[0], request.code_folder).status();
}

absl::Status ParseAndTrain(const TrainArguments& arguments, WorkerKind worker_kind,
                           TrainGuard& guard) {
  NJ_ASSIGN_OR_RETURN(JobRequest request,
                      ParseJobRequest(arguments.job_file, arguments.options, worker_kind));
  if (!arguments.program.empty()) request.program = arguments.program;
  if (worker_kind == WorkerKind::kCustom) NJ_RETURN_IF_ERROR(PrepareProgram(request));
  if (request.job.model == pb::JobSpec::TORCH) NJ_RETURN_IF_ERROR(DescribeModule(request));
  request.replayed = arguments.replayed;
  return Train(request, guard);
}

absl::Status Run(const TrainArguments& arguments, WorkerKind worker_kind) {
  CatchSignals({SIGCHLD});
  TuneProcess();
  const JobRequest outline = OutlineJobRequest(arguments.job_file, arguments.options);
  TrainGuard guard(outline);
  absl::Status result;
  try {
    result = ParseAndTrain(arguments, worker_kind, guard);
  } catch (const std::exception& error) {
    result = absl::UnknownError(error.what());
  }
  result.Update(FlushOutput());
  // A replay has not succeeded until it has published.
  if (!result.ok() || !arguments.replayed) RecordRun(outline, result);
  return result;
}

absl::Status Inspect(TrainArguments arguments) {
  arguments.options.try_emplace("out", Names{"model"});  // Nothing is written, so any will do.
  NJ_ASSIGN_OR_RETURN(JobRequest request,
                      ParseJobRequest(arguments.job_file, arguments.options, WorkerKind::kEither));
  NJ_RETURN_IF_ERROR(StartFirstNightFromNothing(request.job));
  const KeptHeads heads;
  InputSurvey train;
  InputSurvey eval;
  NJ_RETURN_IF_ERROR(SurveyJobInput(request.job, train, eval));
  std::cout << DescribeInput(train);
  if (!eval.files.empty()) std::cout << '\n' << DescribeInput(eval);
  return absl::OkStatus();
}

}  // namespace

void RecordUnparsedRun(const CLI::App& app) {
  for (const CLI::App* command : app.get_subcommands()) {
    const std::string& name = command->get_name();
    if (name != "train" && name != "run" && name != "replay") continue;
    OptionTexts options;
    const auto copy = [&](const char* from, const char* to) {
      const CLI::results_t& words = command->get_option(from)->results();
      if (!words.empty()) options[to] = {words.back()};
    };
    copy(name == "replay" ? "MODEL" : "--out", "out");
    copy("--metrics-file", "metrics-file");
    const CLI::results_t job_file =
        name == "replay" ? CLI::results_t() : command->get_option("JOB.toml")->results();
    RecordRun(OutlineJobRequest(job_file.empty() ? "" : job_file.front(), options),
              absl::InvalidArgumentError("bad usage"));
  }
}

void AddInspectCommand(CLI::App& app) {
  auto arguments = std::make_shared<TrainArguments>();
  CLI::App* command = app.add_subcommand("inspect", "Show how `train` would read the input");
  command->add_option("JOB.toml", arguments->job_file, "A job file, as for `train`");
  AddJobOptions(*command, arguments);
  command->footer("Example: nightjar inspect --data ads.csv.gz --format csv --label click");
  SetAction(command, [arguments] { return Inspect(*arguments); });
}

void AddTrainCommand(CLI::App& app) {
  auto arguments = std::make_shared<TrainArguments>();
  CLI::App* command = app.add_subcommand("train", "Run a training job to its end");
  command->add_option("JOB.toml", arguments->job_file,
                      "A job file. Each option is also one of its keys; the command line wins");
  AddJobOptions(*command, arguments);
  // These two are for `replay`, and hidden from the help.
  command->add_flag("--replayed", arguments->replayed)->group("");
  const auto keep_tables = [arguments](const std::string& text) {
    arguments->options[kMatrixTablesOption] = {text};
  };
  command->add_option_function<std::string>(std::string("--") + kMatrixTablesOption, keep_tables)
      ->group("");
  command->footer(R"(Only --data, --format and --out are required (and --label for csv).

Examples:
  nightjar train --data logs/ --eval held-out/ --format criteo --out model
  nightjar train --data ads.csv.gz --format csv --label click --ignore id --out model
  nightjar train nightly.toml --store etcd://10.0.0.1:2379 --workers 800 --servers 64

Run it again to resume. Exit codes: 0 done, 1 failed, 2 bad options or input,
3 trained but refused by the gate, 4 outcome unknown, 130 interrupted.)");
  SetAction(command, [arguments] { return Run(*arguments, WorkerKind::kBuiltIn); });
}

void AddRunCommand(CLI::App& app) {
  auto arguments = std::make_shared<TrainArguments>();
  CLI::App* command = app.add_subcommand("run", "Run a job whose worker is your own program");
  command
      ->add_option("JOB.toml", arguments->job_file,
                   "A job file. Unless the program is PyTorch's, it has [[matrix]] tables")
      ->required();
  AddProgramArgument(command, arguments->program, "The worker and its arguments, after --");
  AddJobOptions(*command, arguments);
  command->footer(R"(Examples:
  nightjar run job.toml -- python3 worker.py
  nightjar run job.toml --store etcd://10.0.0.1:2379 --code . --param depth=3 -- python3 worker.py
  nightjar run job.toml --store etcd://10.0.0.1:2379    # Each agent was given -- PROGRAM)");
  SetAction(command, [arguments] { return Run(*arguments, WorkerKind::kCustom); });
}

}  // namespace nightjar
