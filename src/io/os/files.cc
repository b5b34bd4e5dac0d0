#include "io/os/files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <pwd.h>
#include <sys/file.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "io/os/logins.h"
#include "io/os/posix_disk.h"
#include "io/os/process.h"

namespace nightjar {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLeastSecretBytes = 16;
constexpr uint64_t kLeastFreeBytes = 1 << 20;

std::string RestOf(std::ifstream& file) {
  std::ostringstream text;
  text << file.rdbuf();
  return std::string(absl::StripAsciiWhitespace(text.str()));
}

}  // namespace

absl::Status FileError(const char* action, const fs::path& path) {
  const std::string cause = std::generic_category().message(errno);
  return absl::FailedPreconditionError(
      absl::StrCat("cannot ", action, " ", path.string(), ": ", cause));
}

absl::Status MakeFolders(const fs::path& folder) {
  std::error_code error;
  fs::create_directories(folder, error);
  errno = error.value();
  return error ? FileError("create", folder) : absl::OkStatus();
}

absl::Status CheckDiskIsNotFull(const fs::path& folder) {
  std::error_code error;
  const fs::space_info space = fs::space(folder, error);
  // Only root may use the blocks that a file system reserves.
  const uint64_t room = geteuid() == 0 ? space.free : space.available;
  if (error || space.capacity == 0 || room >= kLeastFreeBytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      absl::StrCat("the disk under ", folder.string(), " is full. Make room there"));
}

absl::StatusOr<Descriptor> LockFile(const fs::path& path, Duration patience) {
  Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return FileError("create", path);
  const Time deadline = Time::clock::now() + patience;
  while (flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return FileError("lock", path);
    if (Time::clock::now() >= deadline) {
      return absl::AlreadyExistsError(absl::StrCat("another ", path.stem().string(), " is using ",
                                                   path.parent_path().string()));
    }
    std::this_thread::sleep_for(10ms);
  }
  return file;
}

absl::StatusOr<std::string> ReadWord(const fs::path& path) {
  std::ifstream file(path);
  file.peek();  // RestOf would take a read that fails for an empty file.
  if (!file) return FileError("read", path);
  return RestOf(file);
}

absl::StatusOr<std::string> ReadOrCreateWord(const fs::path& path, const std::string& word) {
  if (access(path.c_str(), F_OK) != 0) {
    NJ_RETURN_IF_ERROR(MakeFolders(fs::absolute(path).parent_path()));
    std::string draft = path.string() + ".XXXXXX";
    const Descriptor file(mkostemp(draft.data(), O_CLOEXEC));
    const bool made = file && dprintf(file.get(), "%s\n", word.c_str()) > 0 &&
                      fsync(file.get()) == 0 &&
                      (link(draft.c_str(), path.c_str()) == 0 || errno == EEXIST);
    const absl::Status status = made ? absl::OkStatus() : FileError("create", path);
    unlink(draft.c_str());
    NJ_RETURN_IF_ERROR(status);
    SyncPathTo(path);
  }
  return ReadWord(path);
}

fs::path SharedSecretFile(const std::string& given) {
  if (!given.empty()) return given;
  if (const char* named = std::getenv("NIGHTJAR_SECRET_FILE")) return named;
  const char* home = std::getenv("HOME");
  if (const passwd* user = home == nullptr ? getpwuid(getuid()) : nullptr) home = user->pw_dir;
  return fs::path(home == nullptr ? "." : home) / ".config/nightjar/secret";
}

absl::StatusOr<std::string> ReadOrCreateSecret(const fs::path& path) {
  NJ_ASSIGN_OR_RETURN(std::string secret, ReadOrCreateWord(path, RandomHex(32)));
  if (secret.size() < kLeastSecretBytes) {
    return absl::InvalidArgumentError(absl::StrCat(
        "the secret in ", path.string(), " is shorter than ", kLeastSecretBytes, " characters"));
  }
  return secret;
}

std::string LastWords(const fs::path& log, std::streamoff most_bytes) {
  constexpr std::streamoff kLongestSecret = 16 << 10;  // Secrets go before the cut can split one.
  std::ifstream file(log, std::ios::ate);
  const std::streamoff size = file.tellg();
  file.seekg(std::max<std::streamoff>(0, size - most_bytes - kLongestSecret));
  std::string words = HidePasswords(RestOf(file));
  if (std::ssize(words) > most_bytes) {
    words.erase(0, words.size() - most_bytes);
    words.erase(0, words.find('\n') + 1);
  }
  // A report is refused whole unless its text is UTF-8, which a log need not be.
  for (char& letter : words) {
    if (!absl::ascii_isprint(letter) && letter != '\n') letter = '?';
  }
  return words;
}

}  // namespace nightjar
