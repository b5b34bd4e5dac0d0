#include <unistd.h>

#include "cli/commands/commands.h"
#include "cli/roles/master_shell.h"
#include "io/net/agent_channel.h"
#include "io/os/process.h"

namespace nightjar {
namespace {

absl::Status RunMasterRole() {
  TuneProcess();
  const char* channel_name = std::getenv(kAgentFdVariable);
  const int channel_fd = channel_name == nullptr ? -1 : std::stoi(channel_name);
  NJ_ASSIGN_OR_RETURN(const auto channel, AgentChannel::AwaitAssignment());
  OutlastSigtermWhileAgentDrains();
  // The byte sends the agent to the store at once, rather than at its next regular read.
  return RunMaster(channel->assignment(), channel->TakeLink(),
                   [=] { std::ignore = write(channel_fd, "!", 1); });
}

}  // namespace

void AddMasterCommand(CLI::App& app) {
  SetAction(app.add_subcommand("master")->group(""), RunMasterRole);
}

}  // namespace nightjar
