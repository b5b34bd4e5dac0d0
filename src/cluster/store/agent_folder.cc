#include "cluster/store/agent_folder.h"

#include <absl/strings/str_cat.h>
#include <unistd.h>

#include <fstream>

#include "io/os/files.h"
#include "io/os/process.h"

namespace nightjar {
namespace {

constexpr char kReady[] = "ready";

void ReplaceSmallFile(const std::filesystem::path& path, std::string_view text) {
  const std::string draft = path.string() + ".draft";
  std::ofstream(draft) << text;
  std::error_code ignored;
  std::filesystem::rename(draft, path, ignored);
}

// A machine that has handed over its servers keeps their jobs' empty folders.
bool HoldsReplicas(const StateFolder& folder) {
  return std::ranges::any_of(folder.ReplicaBytes(),
                             [&](const auto& job) { return !folder.ServersOf(job.first).empty(); });
}

}  // namespace

std::string NewAgentName(const std::string& host) { return absl::StrCat(host, "-", RandomHex(4)); }

absl::StatusOr<std::string> ChooseAgentName(const StateFolder& folder, const std::string& host) {
  const std::string place = absl::StrCat(host, " ", folder.root().string(), " ",
                                         ReadWord("/proc/sys/kernel/random/boot_id").value_or("-"));
  const bool has_moved = ReadWord(folder.named_on_file()).value_or("") != place;
  if (has_moved && !HoldsReplicas(folder)) unlink(folder.name_file().c_str());
  NJ_ASSIGN_OR_RETURN(std::string name, ReadOrCreateWord(folder.name_file(), NewAgentName(host)));
  if (has_moved) ReplaceSmallFile(folder.named_on_file(), place);
  return name;
}

pb::KnownCluster RecallCluster(const StateFolder& folder, const std::string& store_url) {
  pb::KnownCluster known;
  std::ifstream file(folder.cluster_file());
  if (!known.ParseFromIstream(&file) || known.store() != store_url) known.Clear();
  // Each release has delegates of its own. The port stays, since --join may name it.
  if (known.delegates().version() != RecordVersion()) {
    known.clear_delegates();
    known.clear_reserves();
  }
  known.set_store(store_url);
  return known;
}

void RememberCluster(const StateFolder& folder, const pb::KnownCluster& known) {
  ReplaceSmallFile(folder.cluster_file(), known.SerializeAsString());
}

absl::Status AdoptUnsignedJob(const JobStore& store, const StateFolder& folder) {
  if (!folder.HoldsServers()) return absl::OkStatus();
  return store.AdoptCurrent([&](const std::string& job) { return !folder.ServersOf(job).empty(); });
}

void NoteAgentHealth(const StateFolder& folder, const absl::Status& ready) {
  ReplaceSmallFile(folder.health_file(), absl::StrCat(ready.ok() ? kReady : ready.message(), "\n"));
}

absl::Status CheckAgentHealth(const StateFolder& folder, bool ready) {
  std::error_code error;
  const auto noted = last_write_time(folder.health_file(), error);
  const bool never_ran = error == std::errc::no_such_file_or_directory;
  const absl::Status lock =
      never_ran ? absl::OkStatus() : LockFile(folder.agent_lock(), 0s).status();
  if (lock.ok()) return absl::UnavailableError("no agent is running in " + folder.root().string());
  if (!absl::IsAlreadyExists(lock)) {
    return absl::UnavailableError(
        absl::StrCat("only the agent's user or root can tell whether it runs: ", lock.message()));
  }
  const auto silence = std::filesystem::file_time_type::clock::now() - noted;
  if (silence > 4 * kAgentCheckIn) {
    return absl::UnavailableError(absl::StrCat("the agent has hung for ", silence / 1s, " s"));
  }
  if (!ready) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const std::string note, ReadWord(folder.health_file()));
  return note == kReady ? absl::OkStatus()
                        : absl::UnavailableError("the agent is in no cluster: " + note);
}

}  // namespace nightjar
