#include "cli/commands.h"

#include <iostream>

#include "gate/refusal.h"

namespace nightjar {

int ExitCode(const absl::Status& status) {
  if (absl::IsInvalidArgument(status)) return kExitBadUsage;
  if (RefusalReport(status)) return kExitRefused;
  return absl::IsCancelled(status) ? kExitInterrupted : kExitFailed;
}

void SetAction(CLI::App* command, std::function<absl::Status()> action) {
  command->callback([action = std::move(action)] {
    const absl::Status status = action();
    if (status.ok()) return;
    std::cerr << "nightjar: " << status.message() << '\n';
    throw CLI::RuntimeError(ExitCode(status));
  });
}

void AddProgramArgument(CLI::App* command, std::vector<std::string>& program, const char* help) {
  command->add_option("PROGRAM", program, help);
}

}  // namespace nightjar
