// SQLite's locks are held by a process until it runs again or dies. So SQLite runs in a small child
// process, which finishes its statement and unlocks even if its caller is paused meanwhile.
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <mutex>

#include "runtime/local_socket.h"
#include "store/backends.h"
#include "store/sqlite_database.h"

namespace nightjar {
namespace {

[[noreturn]] void ServeCalls(int fd, const std::filesystem::path& file) {
  setsid();  // Out of reach of signals to the caller's process group.
  prctl(PR_SET_NAME, "nightjar-store");
  umask(0077);
  dup2(fd, STDIN_FILENO);
  closefrom(STDIN_FILENO + 1);
  {
    SqliteDatabase database(file);
    pb::StoreCall call;
    while (ReadMessage(STDIN_FILENO, call) && WriteMessage(STDIN_FILENO, database.Answer(call))) {
    }
  }
  _exit(0);
}

class SqliteStore final : public Store {
 public:
  explicit SqliteStore(std::filesystem::path file) : file_(std::move(file)) {}
  ~SqliteStore() override { EndChild(); }

  absl::StatusOr<StoreEntry> Get(std::string_view key) override {
    NJ_ASSIGN_OR_RETURN(auto entries, Call(pb::StoreCall::GET, key));
    return entries.empty() ? StoreEntry{std::string(key)} : std::move(entries.front());
  }

  absl::StatusOr<std::vector<StoreEntry>> List(std::string_view prefix) override {
    return Call(pb::StoreCall::LIST, prefix);
  }

  absl::Status Delete(std::string_view key) override {
    return Call(pb::StoreCall::DELETE, key).status();
  }

  absl::StatusOr<std::vector<StoreEntry>> Call(pb::StoreCall::Kind kind, std::string_view key = "",
                                               StoreVersion expected = kAbsent,
                                               std::string_view value = "") {
    pb::StoreCall call;
    call.set_kind(kind);
    call.set_key(std::string(key));
    call.set_expected(expected);
    call.set_value(std::string(value));

    const std::lock_guard lock(mutex_);
    if (child_ < 0) NJ_RETURN_IF_ERROR(StartChild());
    pb::StoreReply reply;
    if (!WriteMessage(fd_, call) || !ReadMessage(fd_, reply)) {
      EndChild();
      return absl::UnavailableError("the embedded store's process ended");
    }
    NJ_RETURN_IF_ERROR(absl::Status(static_cast<absl::StatusCode>(reply.code()), reply.error()));
    std::vector<StoreEntry> entries;
    for (const auto& row : reply.rows()) entries.push_back({row.key(), row.value(), row.version()});
    return entries;
  }

 private:
  absl::StatusOr<StoreVersion> Swap(std::string_view key, StoreVersion expected,
                                    std::string_view value) override {
    NJ_ASSIGN_OR_RETURN(const auto written, Call(pb::StoreCall::SWAP, key, expected, value));
    return written.empty() ? kAbsent : written.front().version;
  }

  absl::Status StartChild() {
    std::array<int, 2> ends{-1, -1};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) == 0) child_ = fork();
    if (child_ == 0) ServeCalls(ends[1], file_);
    const std::string cause = std::generic_category().message(errno);
    close(ends[1]);
    fd_ = ends[0];
    if (child_ > 0) return absl::OkStatus();
    close(fd_);
    return absl::UnavailableError("cannot start the embedded store's process: " + cause);
  }

  void EndChild() {
    if (child_ < 0) return;
    shutdown(fd_, SHUT_RDWR);
    close(fd_);
    waitpid(std::exchange(child_, -1), nullptr, 0);
  }

  std::filesystem::path file_;
  std::mutex mutex_;
  pid_t child_ = -1;
  int fd_ = -1;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Store>> OpenSqliteStore(const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot create " + folder.string());
  auto store = std::make_unique<SqliteStore>(std::filesystem::absolute(folder) / "store.sqlite");
  NJ_RETURN_IF_ERROR(store->Call(pb::StoreCall::OPEN).status());
  return store;
}

}  // namespace nightjar
