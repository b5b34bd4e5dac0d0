// SQLite's locks are held by a process until it runs again or dies. So SQLite runs in a small child
// process, which finishes its statement and unlocks even if its caller is paused meanwhile.
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <mutex>

#include "cluster/store/backends.h"
#include "cluster/store/sqlite_database.h"
#include "io/os/descriptor.h"
#include "io/os/local_socket.h"
#include "io/os/posix_disk.h"

namespace nightjar {
namespace {

constexpr char kChildName[] = "nightjar-store";

// The child is this same program, started afresh under that name: a mere fork could inherit a lock
// from another thread. It takes over before main, so that no program has to know about it.
[[gnu::constructor]] void ServeCallsIfChild(int count, char** arguments) {
  if (count != 2 || std::string_view(arguments[0]) != kChildName) return;
  prctl(PR_SET_NAME, kChildName);
  prctl(PR_SET_PDEATHSIG, SIGCONT);  // If it was stopped, it must wake to see its caller gone.
  umask(0077);
  {
    SqliteDatabase database(arguments[1]);
    pb::StoreCall call;
    while (ReadMessage(STDIN_FILENO, call) && WriteMessage(STDIN_FILENO, database.Answer(call))) {
    }
  }
  _exit(0);
}

// Returns an errno value. A session of its own keeps the child out of reach of signals to the
// caller's process group.
int SpawnChild(int fd, std::string file, pid_t& child) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, fd, STDIN_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  std::string name = kChildName;
  const std::array<char*, 3> arguments{name.data(), file.data(), nullptr};
  const int error =
      posix_spawn(&child, "/proc/self/exe", &actions, &attributes, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  return error;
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

  absl::StatusOr<std::vector<StoreEntry>> Call(pb::StoreCall::Kind kind, std::string_view key = "",
                                               StoreVersion expected = kAbsent,
                                               std::string_view value = "",
                                               bool* repeated = nullptr) {
    constexpr int kMostTries = 3;
    pb::StoreCall call;
    call.set_kind(kind);
    call.set_key(std::string(key));
    call.set_expected(expected);
    call.set_value(std::string(value));

    const std::lock_guard lock(mutex_);
    pb::StoreReply reply;
    for (int tries = 1;; ++tries) {
      if (child_ < 0) NJ_RETURN_IF_ERROR(StartChild());
      if (WriteMessage(channel_.get(), call) && ReadMessage(channel_.get(), reply)) break;
      EndChild();
      if (tries == kMostTries) return absl::UnavailableError("the embedded store's process ended");
      if (repeated != nullptr) *repeated = true;
    }
    NJ_RETURN_IF_ERROR(absl::Status(static_cast<absl::StatusCode>(reply.code()), reply.error()));
    std::vector<StoreEntry> entries;
    for (const auto& row : reply.rows()) entries.push_back({row.key(), row.value(), row.version()});
    return entries;
  }

 private:
  absl::StatusOr<StoreVersion> Swap(std::string_view key, StoreVersion expected,
                                    std::string_view value, Glance* /*glance*/) override {
    bool repeated = false;
    NJ_ASSIGN_OR_RETURN(const auto written,
                        Call(pb::StoreCall::SWAP, key, expected, value, &repeated));
    if (!written.empty()) return written.front().version;
    if (!repeated) return kAbsent;
    // The child that ended may have made this very write.
    NJ_ASSIGN_OR_RETURN(const StoreEntry found, Get(key));
    if (found.version > expected && found.value == value) return found.version;
    return absl::UnavailableError(
        "the embedded store's process ended, and another writer has changed the key");
  }

  absl::StatusOr<bool> Erase(std::string_view key, StoreVersion expected) override {
    NJ_ASSIGN_OR_RETURN(const auto erased, Call(pb::StoreCall::DELETE, key, expected));
    if (!erased.empty()) return true;
    NJ_ASSIGN_OR_RETURN(const StoreEntry entry, Get(key));
    return entry.version == kAbsent;
  }

  absl::Status StartChild() {
    std::array<int, 2> ends{-1, -1};
    const bool paired = socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) == 0;
    const int error = paired ? SpawnChild(ends[1], file_, child_) : errno;
    const Descriptor childs_end(ends[1]);
    channel_ = Descriptor(ends[0]);
    if (error == 0) return absl::OkStatus();
    return absl::UnavailableError("cannot start the embedded store's process: " +
                                  std::generic_category().message(error));
  }

  void EndChild() {
    if (child_ < 0) return;
    shutdown(channel_.get(), SHUT_RDWR);
    waitpid(std::exchange(child_, -1), nullptr, 0);
  }

  std::filesystem::path file_;
  std::mutex mutex_;
  pid_t child_ = -1;
  Descriptor channel_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Store>> OpenSqliteStore(const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot create " + folder.string());
  SyncPathTo(folder);  // SQLite syncs only the folder that holds its files.
  auto store = std::make_unique<SqliteStore>(std::filesystem::absolute(folder) / kSqliteFile);
  NJ_RETURN_IF_ERROR(store->Call(pb::StoreCall::OPEN).status());
  return store;
}

}  // namespace nightjar
