#include <iostream>

#include "cli/commands.h"
#include "status/status_json.h"
#include "status/status_text.h"
#include "submit/cluster_view.h"

namespace nightjar {
namespace {

// Long enough for agents to elect a master, if there are any.
constexpr Duration kCancelPatience = 10s;

struct ClusterArguments {
  std::string state;
  std::string store;
  std::string secret_file;
  bool json = false;

  absl::StatusOr<ClusterView> Open() const {
    if (state.empty() == store.empty()) {
      return absl::InvalidArgumentError("give either --state DIR or --store URL");
    }
    return ClusterView::Open(state, store, secret_file);
  }
};

std::shared_ptr<ClusterArguments> AddClusterOptions(CLI::App* command) {
  auto arguments = std::make_shared<ClusterArguments>();
  command->add_option("--state", arguments->state, "A local cluster's folder")->type_name("DIR");
  command->add_option("--store", arguments->store, "etcd://HOST:PORT,...")->type_name("URL");
  command->add_option("--secret-file", arguments->secret_file, kSecretFileHelp)->type_name("FILE");
  return arguments;
}

absl::Status ShowStatus(const ClusterArguments& arguments) {
  NJ_ASSIGN_OR_RETURN(const ClusterView view, arguments.Open());
  NJ_ASSIGN_OR_RETURN(const pb::CurrentJob current, view.Current());
  NJ_ASSIGN_OR_RETURN(const pb::JobStatus status,
                      current.ended() ? view.Outcome(current) : view.AskStatus(current));
  // A job on agents may end with nobody following it, so there its outcome stays on show.
  if (current.ended() && arguments.store.empty()) {
    return absl::UnavailableError("there is no master: the job has ended (" +
                                  StateName(status.state()) + ")");
  }
  const std::string page = view.PageUrl(current);
  std::cout << (arguments.json ? StatusJson(status, page) + '\n' : StatusText(status, page));
  return absl::OkStatus();
}

absl::Status Cancel(const ClusterArguments& arguments) {
  NJ_ASSIGN_OR_RETURN(const ClusterView view, arguments.Open());
  NJ_ASSIGN_OR_RETURN(const pb::JobStatus outcome,
                      view.Cancel(arguments.store.empty() ? 2s : kCancelPatience));
  if (outcome.state() != pb::JobStatus::CANCELLED) {
    return absl::FailedPreconditionError("the job has already " + StateName(outcome.state()));
  }
  std::cout << "Cancelled after " << outcome.rows_trained() << " rows.\n";
  return absl::OkStatus();
}

}  // namespace

void AddStatusCommand(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("status", "Show the master's view of a job, and the link to its page");
  auto arguments = AddClusterOptions(command);
  command->add_flag("--json", arguments->json, "Print every task, server and shard as JSON");
  command->footer(R"(Examples:
  nightjar status --state model.state
  nightjar status --store etcd://10.0.0.1:2379 --json)");
  SetAction(command, [arguments] { return ShowStatus(*arguments); });
}

void AddCancelCommand(CLI::App& app) {
  CLI::App* command = app.add_subcommand("cancel", "End a job; its `train` command resumes it");
  auto arguments = AddClusterOptions(command);
  command->footer(R"(Examples:
  nightjar cancel --state model.state
  nightjar cancel --store etcd://10.0.0.1:2379)");
  SetAction(command, [arguments] { return Cancel(*arguments); });
}

}  // namespace nightjar
