#include "cli/roles/spawn.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "io/net/agent_channel.h"

namespace nightjar {
namespace {

namespace fs = std::filesystem;

constexpr char kOwnProgram[] = "/proc/self/exe";
constexpr char kTunablesPrefix[] = "GLIBC_TUNABLES=";
constexpr int kExitCannotRun = 127;

std::vector<char*> Pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> Environment(const SpawnSpec& spec) {
  std::vector<std::string> variables = spec.variables;
  const auto is_replaced = [&](absl::string_view variable) {
    return std::ranges::any_of(spec.variables, [&](const std::string& own) {
      return absl::StartsWith(variable, own.substr(0, own.find('=') + 1));
    });
  };
  // The C library reads these only as a program starts. It asks for huge pages only when its first
  // arena grows by at least one. The user's own settings come later, and so prevail.
  std::string tunables = spec.huge_pages ? "glibc.malloc.hugetlb=1:glibc.malloc.arena_max=1:"
                                           "glibc.malloc.top_pad=16777216"
                                         : "";
  for (char** entry = environ; *entry != nullptr; ++entry) {
    absl::string_view variable = *entry;
    if (absl::ConsumePrefix(&variable, kTunablesPrefix)) {
      absl::StrAppend(&tunables, tunables.empty() ? "" : ":", variable);
    } else if (!absl::StartsWith(variable, kAgentFdVariable) && !is_replaced(variable)) {
      variables.emplace_back(variable);
    }
  }
  if (!tunables.empty()) variables.push_back(kTunablesPrefix + tunables);
  if (spec.channel >= 0) variables.push_back(absl::StrCat(kAgentFdVariable, "=", spec.channel));
  return variables;
}

// Runs in the child of a threaded process, so it makes only system calls.
[[noreturn]] void Become(const SpawnSpec& spec, pid_t parent, int log, char** arguments,
                         char** environment) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(kExitCannotRun);
  setpgid(0, 0);
  dup2(open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  for (const int fd : {spec.channel, spec.held}) fcntl(fd, F_SETFD, 0);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  if (spec.folder.empty() || chdir(spec.folder.c_str()) == 0) {
    execve(spec.program.c_str(), arguments, environment);
  }
  constexpr std::string_view kMessage = "the program could not be run\n";
  std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
  _exit(kExitCannotRun);
}

bool IsProgram(const fs::path& path) {
  std::error_code ignored;
  return fs::is_regular_file(path, ignored) && access(path.c_str(), X_OK) == 0;
}

}  // namespace

SpawnSpec OwnCommand(std::vector<std::string> command) {
  command.insert(command.begin(), program_invocation_name);
  return {.program = kOwnProgram, .arguments = std::move(command)};
}

absl::StatusOr<std::string> FindProgram(const std::string& name, const fs::path& folder) {
  if (absl::StrContains(name, '/')) {
    if (IsProgram(folder / name)) return fs::absolute(folder / name);
  } else if (const char* path = std::getenv("PATH")) {
    for (const auto folder : absl::StrSplit(path, ':')) {
      const fs::path path = fs::path(std::string(folder)) / name;
      if (IsProgram(path)) return fs::absolute(path);
    }
  }
  return absl::InvalidArgumentError(absl::StrCat("there is no program '", name, "' to run"));
}

absl::StatusOr<Descriptor> OpenOutput(const SpawnSpec& spec) {
  Descriptor log(spec.output >= 0 || spec.log.empty()
                     ? fcntl(spec.output >= 0 ? spec.output : STDERR_FILENO, F_DUPFD_CLOEXEC, 0)
                     : open(spec.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log) return FileError("create", spec.log);
  return log;
}

absl::StatusOr<pid_t> Spawn(const SpawnSpec& spec) {
  NJ_ASSIGN_OR_RETURN(const Descriptor log, OpenOutput(spec));
  std::vector<std::string> words = spec.arguments;
  std::vector<std::string> variables = Environment(spec);
  std::vector<char*> arguments = Pointers(words);
  std::vector<char*> environment = Pointers(variables);
  const pid_t parent = getpid();
  // Not posix_spawn: it cannot ask for the signal at the parent's death, and it would block the
  // caller until a busy machine has scheduled the child.
  const pid_t pid = fork();
  if (pid == 0) Become(spec, parent, log.get(), arguments.data(), environment.data());
  if (pid < 0) return FileError("start", spec.arguments[0]);
  setpgid(pid, pid);
  return pid;
}

Descriptor CatchSignals(std::initializer_list<int> signals) {
  sigset_t set;
  sigemptyset(&set);
  for (const int signal : signals) sigaddset(&set, signal);
  sigprocmask(SIG_BLOCK, &set, nullptr);
  std::signal(SIGCHLD, SIG_DFL);  // If it was inherited as ignored, exits could not be waited for.
  return Descriptor(signalfd(-1, &set, SFD_NONBLOCK | SFD_CLOEXEC));
}

int NextSignal(const Descriptor& signals) {
  signalfd_siginfo info{};
  return read(signals.get(), &info, sizeof info) > 0 ? static_cast<int>(info.ssi_signo) : 0;
}

std::string DescribeExit(int wait_status) {
  return WIFSIGNALED(wait_status) ? absl::StrCat("signal ", WTERMSIG(wait_status))
                                  : absl::StrCat("exit code ", WEXITSTATUS(wait_status));
}

bool Crashed(int wait_status) {
  if (WIFEXITED(wait_status)) return WEXITSTATUS(wait_status) != 0;
  const int signal = WTERMSIG(wait_status);
  return signal != SIGKILL && signal != SIGTERM && signal != SIGINT && signal != SIGHUP;
}

}  // namespace nightjar
