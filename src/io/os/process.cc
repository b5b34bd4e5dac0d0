#include "io/os/process.h"

#include <absl/strings/escaping.h>
#include <malloc.h>
#include <sodium.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>

#include "base/status.h"

namespace nightjar {

void LogToStderr() {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_sink_mt>()));
}

void TuneProcess() {
  LogToStderr();
  rlimit files{};
  if (getrlimit(RLIMIT_NOFILE, &files) == 0) {
    files.rlim_cur = files.rlim_max;
    setrlimit(RLIMIT_NOFILE, &files);
  }
  std::signal(SIGPIPE, SIG_IGN);
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 128 << 20);
  mallopt(M_TOP_PAD, 16 << 20);  // Or a thread's heap grows by a system call for each page.
}

void AwaitChildren(std::chrono::seconds patience) {
  sigset_t exits;
  sigemptyset(&exits);
  sigaddset(&exits, SIGCHLD);
  const timespec limit{.tv_sec = patience.count()};
  for (pid_t pid; (pid = waitpid(-1, nullptr, WNOHANG)) >= 0;) {
    if (pid == 0 && sigtimedwait(&exits, nullptr, &limit) < 0) return;
  }
}

std::string RandomHex(size_t bytes) {
  NJ_CHECK(sodium_init() >= 0);
  std::string random(bytes, '\0');
  randombytes_buf(random.data(), random.size());
  return absl::BytesToHexString(random);
}

}  // namespace nightjar
