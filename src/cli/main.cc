#include <iostream>

#include "cli/commands.h"
#include "runtime/process.h"

namespace nightjar {
namespace {

int Main(int argc, char** argv) {
  LogToStderr();
  CLI::App app("A parameter server that keeps every update exactly once while machines fail.",
               "nightjar");
  app.set_version_flag("--version", "nightjar " NIGHTJAR_VERSION);
  app.require_subcommand(1);

  // Running jobs.
  AddTrainCommand(app);
  AddRunCommand(app);
  AddAgentCommand(app);
  AddStatusCommand(app);
  AddCancelCommand(app);

  // Models and data.
  AddModelCommands(app);
  AddGenerateCommand(app);

  // Roles that agents start.
  AddServerCommand(app);
  AddWorkerCommand(app);
  AddMasterCommand(app);

  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitBadUsage;
  }
}

}  // namespace
}  // namespace nightjar

int main(int argc, char** argv) try {
  return nightjar::Main(argc, argv);
} catch (const std::exception& error) {
  std::cerr << "nightjar: " << error.what() << '\n';
  return nightjar::kExitFailed;
}
