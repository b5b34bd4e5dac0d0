#include "roles/own_master.h"

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

namespace nightjar {
namespace {

constexpr int kMostMasterCrashes = 5;
constexpr Duration kHealthyLife = 30s;  // A master that lived this long wipes the slate.

}  // namespace

OwnMaster::~OwnMaster() {
  if (channel_) loop_.Unwatch(channel_.get());
}

void OwnMaster::Ensure(uint32_t attempt) {
  if (attempt <= attempt_) return;
  attempt_ = attempt;
  started_ = Time::clock::now();
  if (channel_) loop_.Unwatch(channel_.get());
  replaced_channel_ = std::exchange(channel_, Descriptor());
  auto started = processes_.StartMaster(attempt);
  if (!started.ok()) return NoteEnd(true, std::string(started.status().message()));
  std::tie(pid_, channel_) = *std::move(started);
  state_ = Observation::kRunning;
  loop_.Watch(channel_.get(), [this] {
    loop_.Unwatch(channel_.get());
    has_news_();
  });
}

void OwnMaster::OnWaitStatus(pid_t pid, int wait_status) {
  if (pid != pid_) return;
  if (WIFSTOPPED(wait_status) || WIFCONTINUED(wait_status)) {
    state_ = WIFSTOPPED(wait_status) ? Observation::kStopped : Observation::kRunning;
    return;
  }
  pb::ProcessId process;
  process.set_role(pb::ProcessId::MASTER);
  process.set_attempt(attempt_);
  NoteEnd(Crashed(wait_status),
          absl::StrCat(DescribeExit(wait_status), ": ", LastWords(processes_.LogOf(process))));
}

void OwnMaster::NoteEnd(bool crashed, const std::string& cause) {
  spdlog::info("master attempt {} ended with {}", attempt_, cause);
  pid_ = 0;
  state_ = Observation::kNone;
  if (Time::clock::now() - started_ > kHealthyLife) crashes_ = 0;
  if (crashed) {
    ++crashes_;
    last_cause_ = cause;
  }
  has_news_();
}

std::optional<std::string> OwnMaster::HopelessBecause() const {
  if (crashes_ < kMostMasterCrashes) return std::nullopt;
  return absl::StrCat("the master failed ", crashes_, " times, last with ", last_cause_);
}

}  // namespace nightjar
