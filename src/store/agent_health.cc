#include "store/agent_health.h"

#include <absl/strings/str_cat.h>

#include <fstream>

#include "os/files.h"
#include "store/job_store.h"

namespace nightjar {
namespace {

constexpr char kRegistered[] = "registered";

}  // namespace

void NoteAgentHealth(const StateFolder& folder, const absl::Status& registered) {
  const std::string draft = folder.health_file().string() + ".draft";
  std::ofstream(draft) << (registered.ok() ? kRegistered : registered.message()) << '\n';
  std::error_code ignored;
  std::filesystem::rename(draft, folder.health_file(), ignored);
}

absl::Status CheckAgentHealth(const StateFolder& folder, bool ready) {
  std::error_code error;
  const auto noted = last_write_time(folder.health_file(), error);
  if (error || !absl::IsAlreadyExists(LockFile(folder.agent_lock(), 0s).status())) {
    return absl::UnavailableError("no agent is running in " + folder.root().string());
  }
  const auto silence = std::filesystem::file_time_type::clock::now() - noted;
  if (silence > 4 * kAgentRenewal) {
    return absl::UnavailableError(absl::StrCat("the agent has hung for ", silence / 1s, " s"));
  }
  if (!ready) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const std::string note, ReadWord(folder.health_file()));
  return note == kRegistered ? absl::OkStatus()
                             : absl::UnavailableError("the agent cannot register: " + note);
}

}  // namespace nightjar
