#include "io/blob/aws_credentials.h"
#include "io/blob/aws_signature.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "base/time.h"
#include "io/blob/remote_backend.h"
#include "io/os/companion.h"
#include "io/os/descriptor.h"

namespace nightjar {
namespace {

// Not the steady clock, which stands still while the machine is suspended.
using WallClock = std::chrono::system_clock;

constexpr Duration kLongestUse = 15min;  // So that a rewritten profile is noticed.
constexpr Duration kRecheckInterval = 1min;

// Empty if the program cannot be started.
std::string OutputOf(std::string program) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return "";
  const Descriptor from_child(ends[0]);
  const pid_t pid = StartCompanion(std::move(program), ends[1], STDOUT_FILENO);
  close(ends[1]);
  if (pid == 0) return "";
  std::string output;
  std::array<char, 4096> block{};
  while (true) {
    const ssize_t count = TEMP_FAILURE_RETRY(read(from_child.get(), block.data(), block.size()));
    if (count <= 0) break;
    output.append(block.data(), count);
  }
  TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
  return output;
}

// If the environment names a source, to find nothing is likelier an outage than the user's wish.
bool SourceIsNamed() {
  return std::ranges::any_of(
      std::array{"AWS_PROFILE", "AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_FULL_URI",
                 "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"},
      [](const char* name) { return !Environment(name).empty(); });
}

class CredentialsCache {
 public:
  // Keys that seem to have expired are still sent, since it may be our clock that is wrong.
  AwsCredentials Current() {
    const std::lock_guard lock(mutex_);
    if (WallClock::now() >= renew_at_) Renew();
    return credentials_;
  }

  absl::Status Reconsider(const AwsKeys& keys, absl::Status refusal) {
    const std::lock_guard lock(mutex_);
    // A role gives new keys each time, so to ask after every refusal would hide a real denial.
    if (WallClock::now() >= recheck_at_) {
      Renew();
      recheck_at_ = WallClock::now() + kRecheckInterval;
    }
    if (credentials_.keys != keys) return absl::UnavailableError(refusal.message());
    if (!keys.empty() && AwsNow() < expiry_) return refusal;
    if (!keys.empty()) {
      return absl::UnavailableError(absl::StrCat(
          refusal.message(), "; the AWS credentials expired and were not renewed: ", Advice()));
    }
    const bool may_pass = SourceIsNamed() && !program_.empty();
    return {may_pass ? absl::StatusCode::kUnavailable : refusal.code(),
            absl::StrCat(refusal.message(), "; no AWS credentials were found: ", Advice())};
  }

 private:
  std::string Advice() const {
    return program_.empty()
               ? "this installation reads only AWS_ACCESS_KEY_ID, not profiles or roles"
               : "run " + program_ + " to see why";
  }

  // Keeps the old credentials if it finds none.
  void Renew() {
    const std::vector<std::string> lines =
        absl::StrSplit(program_.empty() ? "" : OutputOf(program_), '\n');
    if (uint64_t seconds = 0; lines.size() == 4 && absl::SimpleAtoi(lines[3], &seconds)) {
      credentials_ = {{lines[0], lines[1]}, lines[2]};
      constexpr uint64_t kNever = uint64_t{1} << 33;
      expiry_ = WallClock::from_time_t(static_cast<time_t>(std::min(seconds, kNever)));
    }
    const bool anonymous = credentials_.keys.empty() && !SourceIsNamed();
    const Duration half_life = std::clamp<Duration>((expiry_ - AwsNow()) / 2, 1s, kLongestUse);
    renew_at_ = WallClock::now() + (anonymous ? kLongestUse : half_life);
  }

  const std::string program_ = FindCompanion("aws-credentials");
  std::mutex mutex_;
  AwsCredentials credentials_;
  WallClock::time_point expiry_;
  WallClock::time_point renew_at_;
  WallClock::time_point recheck_at_;
};

CredentialsCache& CachedCredentials() {
  static auto* const instance = new CredentialsCache;  // Threads may outlive static destructors.
  return *instance;
}

}  // namespace

AwsCredentials CurrentAwsCredentials() {
  const std::string id = Environment("AWS_ACCESS_KEY_ID");
  if (id.empty()) return CachedCredentials().Current();
  return AwsCredentials{{id, Environment("AWS_SECRET_ACCESS_KEY")},
                        Environment("AWS_SESSION_TOKEN")};
}

absl::Status ReconsiderAwsCredentials(const AwsKeys& keys, absl::Status refusal) {
  if (!Environment("AWS_ACCESS_KEY_ID").empty()) return refusal;
  return CachedCredentials().Reconsider(keys, std::move(refusal));
}

}  // namespace nightjar
