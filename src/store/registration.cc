#include "store/registration.h"

#include "os/files.h"
#include "os/open_file_limit.h"

namespace nightjar {

absl::Status RegisterAgent(const JobStore& store, const StateFolder& folder,
                           pb::AgentRecord agent) {
  if (std::error_code ignored; !exists(folder.signing_mark(), ignored)) {
    NJ_RETURN_IF_ERROR(
        store.AdoptCurrent([&](const std::string& job) { return !folder.ServersOf(job).empty(); }));
    NJ_RETURN_IF_ERROR(ReadOrCreateWord(folder.signing_mark(), "1").status());
  }
  if (agent.runs_master() || agent.machine().runs_servers()) {
    agent.mutable_machine()->set_open_files(OpenFileLimit());
  }
  return store.Register(std::move(agent));
}

}  // namespace nightjar
