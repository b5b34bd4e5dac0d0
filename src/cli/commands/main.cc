#include <hwy/nanobenchmark.h>
#include <sys/prctl.h>

#include <cstring>
#include <iostream>
#include <span>

#include "cli/commands/commands.h"
#include "io/blob/http.h"
#include "io/os/logins.h"
#include "io/os/process.h"

// Highway 1.0 measures this whenever its library loads, for a benchmark tool that we never call.
// That took a sixth of each program's start, so the loader finds this definition first.
namespace hwy::platform {
uint64_t TimerResolution() { return 1; }
}  // namespace hwy::platform

namespace nightjar {
namespace {

// In place, so that `ps` does not show them either. What follows "--" belongs to another program.
// Returns false if one is unclear, and then keeps nothing of that URL, not even a host to ask.
bool TakeLogins(std::span<char*> arguments) {
  bool all_clear = true;
  for (char* argument : arguments) {
    std::string text = argument;
    if (text == "--") break;
    if (HasUnclearLogin(text)) {
      all_clear = false;
      text = text.substr(0, text.rfind('=', text.find("://")) + 1) + "URL";
    }
    std::strncpy(argument, TakeLogin(text).c_str(), std::string_view(argument).size());
  }
  return all_clear;
}

int Main(int argc, char** argv) {
  // Roles start through /proc/self/exe, and would show in `top` as "exe".
  prctl(PR_SET_NAME, "nightjar");
  LogToStderr();
  const bool logins_are_clear = TakeLogins({argv, argv + argc});
  CLI::App app("A parameter server that keeps every update exactly once while machines fail.",
               "nightjar");
  app.set_version_flag("--version", "nightjar " NIGHTJAR_VERSION);
  app.require_subcommand(0, 1);
  app.parse_complete_callback([logins_are_clear] {
    if (!logins_are_clear) throw CLI::ValidationError(kUnclearLogin);
  });
  app.footer(R"(Example:
  nightjar generate clicks --out logs --rows 1000000 --test-rows 100000
  nightjar train --data logs/train --eval logs/test --format criteo --out model

`nightjar COMMAND --help` says more.)");

  // Running jobs.
  AddTrainCommand(app);
  AddRunCommand(app);
  AddAgentCommand(app);
  AddStatusCommand(app);
  AddCancelCommand(app);

  // Models and data.
  AddModelCommands(app);
  AddServeCommand(app);
  AddExportCommand(app);
  AddInspectCommand(app);
  AddVersionCommands(app);
  AddReplayCommand(app);
  AddGenerateCommand(app);

  for (const char* name : {"train", "run", "replay", "predict", "eval", "rollback", "promote"}) {
    app.get_subcommand(name)->preparse_callback([](size_t) { WaitForKnownHosts(); });
  }

  // Roles that agents start.
  AddServerCommand(app);
  AddWorkerCommand(app);
  AddMasterCommand(app);

  try {
    app.parse(argc, argv);
    if (!app.get_subcommands().empty()) return 0;
    std::cerr << app.help();
    return kExitBadUsage;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    if (app.exit(error) == 0) return FlushOutput().ok() ? 0 : kExitFailed;
    RecordUnparsedRun(app);
    return kExitBadUsage;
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
