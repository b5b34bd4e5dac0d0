// Each command lives in <name>_command.cc and adds itself to the program:
//
//   void AddDumpCommand(CLI::App& app) {
//     auto options = std::make_shared<DumpOptions>();
//     CLI::App* command = app.add_subcommand("dump", "Print a model's weights");
//     command->add_option("MODEL", options->model, "The model's folder")->required();
//     SetAction(command, [options] { return Dump(*options); });
//   }
//
// Results go to stdout; progress and errors go to stderr. A role that only agents start is hidden
// from --help with `command->group("")`.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/status.h"

namespace nightjar {

constexpr int kExitFailed = 1;
constexpr int kExitBadUsage = 2;        // Unparsable options, or an InvalidArgument status.
constexpr int kExitRefused = 3;         // The gate refused a trained model.
constexpr int kExitOutcomeUnknown = 4;  // The job may or may not have published.
constexpr int kExitInterrupted = 130;   // A Cancelled status.

// For a status that is not OK.
int ExitCode(const absl::Status& status);

// The error of a command that cannot find out whether its job has published, or still will.
absl::Status OutcomeUnknown(const std::string& why);

// Fails if anything that was printed could not be written, as on a full disk.
absl::Status FlushOutput();

// Runs `action` if the user chose `command`. An error is printed as "nightjar: <message>" and
// becomes the exit code.
void SetAction(CLI::App* command, std::function<absl::Status()> action);

// Collects a program and its arguments: the words after `--`.
void AddProgramArgument(CLI::App* command, std::vector<std::string>& program, const char* help);

void AddTrainCommand(CLI::App& app);
// After a `train` or `run` whose words could not be parsed, writes its --metrics-file.
void RecordUnparsedRun(const CLI::App& app);
void AddInspectCommand(CLI::App& app);
void AddRunCommand(CLI::App& app);
void AddAgentCommand(CLI::App& app);
void AddStatusCommand(CLI::App& app);
void AddCancelCommand(CLI::App& app);
void AddResizeCommand(CLI::App& app);
void AddMasterCommand(CLI::App& app);

void AddGenerateCommand(CLI::App& app);
void AddModelCommands(CLI::App& app);
void AddServeCommand(CLI::App& app);
void AddExportCommand(CLI::App& app);
void AddVersionCommands(CLI::App& app);
void AddForgetCommand(CLI::App& app);
void AddReplayCommand(CLI::App& app);
void AddServerCommand(CLI::App& app);
void AddWorkerCommand(CLI::App& app);

}  // namespace nightjar
