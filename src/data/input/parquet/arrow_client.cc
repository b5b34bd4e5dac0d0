#include "data/input/parquet/arrow_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <ctime>
#include <mutex>

#include "io/os/companion.h"
#include "io/os/processor_time.h"

namespace nightjar {
namespace {

std::atomic<int> open_parquet_questions;

absl::StatusOr<std::array<Descriptor, 2>> MakeSocketPair(int type) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return absl::ErrnoToStatus(errno, "cannot make a socket");
  }
  return std::array{Descriptor(ends[0]), Descriptor(ends[1])};
}

absl::Status ReaderHasGone() { return absl::AbortedError("the Parquet reader has stopped"); }

// Thread-safe.
class ReaderProgram {
 public:
  static ReaderProgram& Get() {
    static auto* const program = new ReaderProgram;  // Threads may outlive main.
    return *program;
  }

  // Starts the program if it is not running.
  absl::StatusOr<Descriptor> Connect() {
    NJ_ASSIGN_OR_RETURN(auto ends, MakeSocketPair(SOCK_STREAM));
    const std::lock_guard lock(mutex_);
    if (!HandOver(ends[1])) {
      NJ_RETURN_IF_ERROR(Start());
      if (!HandOver(ends[1])) return ReaderHasGone();
    }
    return std::move(ends[0]);
  }

  void Stop() {
    const std::lock_guard lock(mutex_);
    End();
  }

  pid_t pid() const { return pid_; }

 private:
  absl::Status Start() {
    const std::string program = FindCompanion("parquet-reader");
    if (program.empty()) {
      return absl::FailedPreconditionError(
          "this build of Nightjar cannot read Parquet: it lacks libexec/nightjar/parquet-reader");
    }
    End();
    NJ_ASSIGN_OR_RETURN(auto ends, MakeSocketPair(SOCK_SEQPACKET));
    pid_ = StartCompanion(program, ends[1].get(), STDIN_FILENO);
    input_ = std::move(ends[0]);
    return pid_ != 0 ? absl::OkStatus() : absl::UnavailableError("cannot start " + program);
  }

  void End() {
    input_ = {};
    // It may have been waited for elsewhere, and then its id is no longer ours.
    if (pid_ != 0 && waitpid(pid_, nullptr, WNOHANG) == 0) {
      kill(pid_, SIGKILL);
      TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
    }
    pid_ = 0;
  }

  bool HandOver(const Descriptor& socket) const {
    arrow_reader::BufferHandover handover;
    cmsghdr* rights = CMSG_FIRSTHDR(&handover.header);
    *rights = {
        .cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    const int fd = socket.get();
    std::memcpy(CMSG_DATA(rights), &fd, sizeof fd);
    return TEMP_FAILURE_RETRY(sendmsg(input_.get(), &handover.header, MSG_NOSIGNAL)) > 0;
  }

  std::mutex mutex_;
  Descriptor input_;
  std::atomic<pid_t> pid_ = 0;
};

// Arrow's messages may quote corrupt bytes, and ours travel in protocol buffers.
std::string AsOneAsciiLine(std::string_view text) {
  std::string line(absl::StripAsciiWhitespace(absl::string_view(text.data(), text.size())));
  std::ranges::replace_if(line, absl::ascii_iscntrl, ' ');
  std::ranges::replace_if(line, std::not_fn(absl::ascii_isascii), '?');
  return line;
}

}  // namespace

void StopParquetReader() { ReaderProgram::Get().Stop(); }

Duration ParquetReaderProcessorTime() {
  const pid_t pid = ReaderProgram::Get().pid();
  clockid_t clock{};
  return pid != 0 && clock_getcpuclockid(pid, &clock) == 0 ? ProcessorTime(clock) : Duration{};
}

bool AwaitsParquetReader() { return open_parquet_questions > 0; }

// If the program is killed, another is asked. If the question crashes it, that ends.
absl::Status ArrowClient::Ask(const arrow_reader::Message& question,
                              arrow_reader::Message& answer) {
  constexpr int kAttempts = 4;
  ++open_parquet_questions;
  const absl::Cleanup answered = [] { --open_parquet_questions; };
  const std::lock_guard lock(mutex_);
  for (int attempt = 0; attempt < kAttempts; ++attempt, socket_ = {}) {
    if (!socket_) {
      absl::StatusOr<Descriptor> socket = ReaderProgram::Get().Connect();
      if (socket.status() == ReaderHasGone()) continue;
      NJ_ASSIGN_OR_RETURN(socket_, std::move(socket));
    }
    if (!question.Send(socket_.get()) || !answer.Receive(socket_.get())) continue;
    if (answer.topic() == arrow_reader::Topic::kAnswer) return absl::OkStatus();
    return absl::DataLossError(AsOneAsciiLine(answer.TakeText()));
  }
  return absl::DataLossError(
      "the Parquet reader keeps stopping; the file may be corrupt, or its pages too large for this "
      "machine's memory");
}

}  // namespace nightjar
