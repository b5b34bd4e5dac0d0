#include "store/registration.h"

#include "os/files.h"

namespace nightjar {

absl::Status RegisterAgent(const JobStore& store, const StateFolder& folder,
                           pb::AgentRecord agent) {
  if (std::error_code ignored; !exists(folder.signing_mark(), ignored)) {
    NJ_RETURN_IF_ERROR(
        store.AdoptCurrent([&](const std::string& job) { return !folder.ServersOf(job).empty(); }));
    NJ_RETURN_IF_ERROR(ReadOrCreateWord(folder.signing_mark(), "1").status());
  }
  return store.Register(std::move(agent));
}

}  // namespace nightjar
