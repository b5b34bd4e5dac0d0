#include "cli/roles/filtered_log.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <array>

#include "io/os/logins.h"

namespace nightjar {

absl::StatusOr<std::unique_ptr<FilteredLog>> FilteredLog::Attach(SpawnSpec& spec) {
  std::unique_ptr<FilteredLog> log(new FilteredLog);
  NJ_ASSIGN_OR_RETURN(log->file_, OpenOutput(spec));
  log->stop_ = Descriptor(eventfd(0, EFD_CLOEXEC));
  std::array<int, 2> ends{};
  if (!log->stop_ || pipe2(ends.data(), O_CLOEXEC) != 0) {
    return absl::ErrnoToStatus(errno, "cannot make a pipe for a program's output");
  }
  log->output_ = Descriptor(ends[0]);
  log->input_ = Descriptor(ends[1]);
  log->copier_ = std::thread(&FilteredLog::Copy, log.get());
  spec.output = log->input_.get();
  return log;
}

FilteredLog::~FilteredLog() {
  if (!copier_.joinable()) return;
  eventfd_write(stop_.get(), 1);
  copier_.join();
}

void FilteredLog::Copy() {
  std::string pending;
  for (bool is_last = false; !is_last;) {
    std::array<pollfd, 2> watched{{{output_.get(), POLLIN, 0}, {stop_.get(), POLLIN, 0}}};
    if (poll(watched.data(), watched.size(), -1) < 0) continue;
    is_last = watched[1].revents != 0;
    int waiting = 0;
    ioctl(output_.get(), FIONREAD, &waiting);
    std::string piece(waiting, '\0');
    piece.resize(std::max<ssize_t>(0, read(output_.get(), piece.data(), piece.size())));
    pending += piece;
    const size_t settled = is_last ? pending.size() : SettledLength(pending);
    Append(HidePasswords(std::string_view(pending).substr(0, settled)));
    pending.erase(0, settled);
  }
}

// What a full disk has no room for is dropped.
void FilteredLog::Append(std::string_view output) {
  while (!output.empty()) {
    const ssize_t written = write(file_.get(), output.data(), output.size());
    if (written <= 0) return;
    output.remove_prefix(written);
  }
}

}  // namespace nightjar
