#include "cli/commands/commands.h"

#include <cstdio>
#include <iostream>

#include "registry/gate/refusal.h"

namespace nightjar {

constexpr char kOutcomeUnknownPayload[] = "nightjar/outcome-unknown";

absl::Status OutcomeUnknown(const std::string& why) {
  absl::Status status = absl::UnknownError(
      why + ", so its model may yet become current; the same command finds out, and goes on");
  status.SetPayload(kOutcomeUnknownPayload, absl::Cord());
  return status;
}

int ExitCode(const absl::Status& status) {
  if (status.GetPayload(kOutcomeUnknownPayload)) return kExitOutcomeUnknown;
  if (absl::IsInvalidArgument(status)) return kExitBadUsage;
  if (RefusalReport(status)) return kExitRefused;
  return absl::IsCancelled(status) ? kExitInterrupted : kExitFailed;
}

absl::Status FlushOutput() {
  if (std::cout.flush() && std::fflush(stdout) == 0 && std::ferror(stdout) == 0) {
    return absl::OkStatus();
  }
  return absl::UnknownError("cannot write the output");
}

void SetAction(CLI::App* command, std::function<absl::Status()> action) {
  command->callback([action = std::move(action)] {
    absl::Status status = action();
    status.Update(FlushOutput());
    if (status.ok()) return;
    std::cerr << "nightjar: " << status.message() << '\n';
    throw CLI::RuntimeError(ExitCode(status));
  });
}

void AddProgramArgument(CLI::App* command, std::vector<std::string>& program, const char* help) {
  command->add_option("PROGRAM", program, help);
}

}  // namespace nightjar
