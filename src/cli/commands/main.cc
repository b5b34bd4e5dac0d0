#include <hwy/nanobenchmark.h>
#include <sys/prctl.h>

#include <cstring>
#include <iostream>
#include <optional>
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

struct CommandWords {
  std::vector<std::string> words;
  bool logins_are_clear = true;  // Otherwise nothing is kept of that URL, not even a host to ask.
};

// The KEY=VALUE of `option`, if that is the word at `i` or its end.
std::optional<std::string> ValueOf(const std::string& option, std::span<const std::string> words,
                                   size_t i) {
  if (words[i].starts_with(option + "=")) return words[i].substr(option.size() + 1);
  return i > 0 && words[i - 1] == option ? std::optional(words[i]) : std::nullopt;
}

// Also overwrites the logins, params and secrets, so that `ps` does not show them. What follows
// "--" belongs to another program.
CommandWords TakeLogins(std::span<char*> arguments) {
  CommandWords command{{arguments.begin(), arguments.end()}};
  for (size_t i = 0; i < arguments.size() && command.words[i] != "--"; ++i) {
    std::string& word = command.words[i];
    const size_t size = word.size();
    const std::optional<std::string> secret = ValueOf("--secret", command.words, i);
    const std::optional<std::string> param = secret ? secret : ValueOf("--param", command.words, i);
    if (param) {
      const std::string value = param->substr(param->find('=') + 1);
      secret ? RememberSecret(value) : RememberLogin(value);
      std::strncpy(arguments[i], word.substr(0, size - value.size()).c_str(), size);
      continue;
    }
    if (HasUnclearLogin(word)) {
      command.logins_are_clear = false;
      word = word.substr(0, word.rfind('=', word.find("://")) + 1) + "URL";
    }
    word = TakeLogin(word);
    std::strncpy(arguments[i], word.c_str(), size);
  }
  return command;
}

// CLI11 takes --NAME= to have no value yet, and would take the next option for its value.
std::vector<std::string> WithEmptyValues(std::span<const std::string> words) {
  std::vector<std::string> all;
  for (bool is_ours = true; const std::string& word : words) {
    is_ours &= word != "--";
    if (is_ours && word.starts_with("--") && word.find('=') == word.size() - 1) {
      all.insert(all.end(), {word.substr(0, word.size() - 1), ""});
    } else {
      all.push_back(word);
    }
  }
  return all;
}

int Main(int argc, char** argv) {
  // Roles start through /proc/self/exe, and would show in `top` as "exe".
  prctl(PR_SET_NAME, "nightjar");
  LogToStderr();
  const CommandWords command = TakeLogins({argv + 1, argv + argc});
  CLI::App app("A parameter server that keeps every update exactly once while machines fail.",
               "nightjar");
  app.set_version_flag("--version", "nightjar " NIGHTJAR_VERSION);
  app.require_subcommand(0, 1);
  app.parse_complete_callback([&command] {
    if (!command.logins_are_clear) throw CLI::ValidationError(kUnclearLogin);
  });
  app.failure_message([](const CLI::App* failed, const CLI::Error& error) {
    return HidePasswords(CLI::FailureMessage::simple(failed, error));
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
  AddResizeCommand(app);

  // Models and data.
  AddModelCommands(app);
  AddServeCommand(app);
  AddExportCommand(app);
  AddInspectCommand(app);
  AddVersionCommands(app);
  AddForgetCommand(app);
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
    const std::vector<std::string> words = WithEmptyValues(command.words);
    app.parse(std::vector(words.rbegin(), words.rend()));  // CLI11 takes the last first.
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
