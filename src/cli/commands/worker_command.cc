#include <spdlog/spdlog.h>

#include "base/time_spent.h"
#include "cli/commands/commands.h"
#include "learn/client/program.h"
#include "learn/train/trainer.h"

namespace nightjar {
namespace {

absl::Status RunWorker() try {
  Task task = JoinWithProgram({});
  StartCountingTime();
  RunTrainer(task);
  return absl::OkStatus();
} catch (const Superseded& dismissal) {
  spdlog::info("{}", dismissal.what());
  return absl::OkStatus();
} catch (const Error& error) {
  return absl::InternalError(error.what());
}

}  // namespace

void AddWorkerCommand(CLI::App& app) {
  CLI::App* command = app.add_subcommand("worker", "Run one attempt of a task for an agent");
  command->group("");
  SetAction(command, RunWorker);
}

}  // namespace nightjar
