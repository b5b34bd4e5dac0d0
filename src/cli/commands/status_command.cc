#include <absl/strings/str_cat.h>

#include <iostream>

#include "cli/commands/commands.h"
#include "cli/commands/job_logs_report.h"
#include "cli/commands/store_options.h"
#include "cli/submit/cluster_lists.h"
#include "cli/submit/cluster_view.h"
#include "cli/submit/option_table.h"
#include "cli/submit/other_releases.h"
#include "cli/submit/resize.h"
#include "cluster/records/continuations.h"
#include "cluster/status/status_json.h"
#include "cluster/status/status_text.h"
#include "cluster/store/state_folder.h"
#include "core/protocol/shard_map.h"
#include "io/os/files.h"
#include "registry/model_io/model_folder.h"

namespace nightjar {
namespace {

// Long enough for agents to elect a master, if there are any.
constexpr Duration kCancelPatience = 10s;

struct ClusterArguments {
  std::string state;
  std::string store;
  pb::StoreAccess access;
  std::string secret_file;
  std::string job;
  std::string owner = UserName();
  std::string process;
  uint32_t servers = 0;
  bool json = false;
  bool all = false;
  bool discard = false;

  absl::StatusOr<ClusterView> Open() const {
    if (state.empty() == store.empty()) {
      return absl::InvalidArgumentError("give either --state DIR or --store URL");
    }
    return ClusterView::Open(state, store, access, secret_file);
  }
};

std::shared_ptr<ClusterArguments> AddClusterOptions(CLI::App* command) {
  auto arguments = std::make_shared<ClusterArguments>();
  command->add_option("--state", arguments->state, "A local cluster's folder")->type_name("DIR");
  AddStoreOptions(*command, arguments->store, arguments->access, arguments->secret_file);
  return arguments;
}

// A job that succeeds removes its default state folder, OUT.state, so its report answers instead.
// False if `state` is no such folder.
bool ShowStatusFromReport(std::string state, bool json) {
  constexpr std::string_view kSuffix = ".state";
  if (state.ends_with('/')) state.pop_back();
  if (std::error_code ignored; !state.ends_with(kSuffix) || std::filesystem::exists(state, ignored))
    return false;
  const auto folder = ModelFolder::Read(state.substr(0, state.size() - kSuffix.size()));
  if (!folder.ok() || folder->versions().empty()) return false;
  const auto& [number, latest] = *folder->versions().begin();
  if (!latest.refusals.empty()) return false;
  const auto report = nlohmann::json::parse(latest.text);
  pb::JobStatus status;
  status.set_state(pb::JobStatus::SUCCEEDED);
  status.set_progress(1);
  status.set_rows_trained(report.value("rows_trained", uint64_t{0}));
  status.set_rows_skipped(report.value("rows_skipped", uint64_t{0}));
  status.set_seconds(report.value("wall_seconds", 0.0));
  status.set_cpu_seconds(report.value("cpu_seconds", 0.0));
  status.set_longest_stall_seconds(report.value("longest_stall_seconds", 0.0));
  status.set_attempts_replaced(report.value("attempts_replaced", 0U));
  status.set_explanation(absl::StrCat("its model is version ", number, " in ", folder->url()));
  std::cout << (json ? StatusJson(status, latest.job().id(), "", "", JobList::array())
                     : ProgressLine(status))
            << '\n';
  return true;
}

absl::Status ShowStatus(const ClusterArguments& arguments) {
  if (arguments.store.empty() && ShowStatusFromReport(arguments.state, arguments.json)) {
    return absl::OkStatus();
  }
  NJ_ASSIGN_OR_RETURN(const ClusterView view, arguments.Open());
  NJ_ASSIGN_OR_RETURN(const pb::CurrentJob current, view.Current());
  NJ_ASSIGN_OR_RETURN(const auto jobs, ListJobs(view, /*ended=*/false));
  const std::string& id = arguments.job.empty() ? LatestJob(current).job() : arguments.job;
  const auto is_another = [&](const auto& listed) { return listed["job"] != id; };
  if (!arguments.json && std::any_of(jobs.begin(), jobs.end(), is_another)) {
    std::cout << FormatColumns(jobs, {"job", "state", "owner", "priority", "out", "explanation"})
              << "\nJob " << id << ":\n";
  }
  for (const auto& listed : jobs) {
    const std::string why = listed["explanation"];
    if (is_another(listed) || why.empty()) continue;
    return absl::UnavailableError(absl::StrCat("job ", id, " has no master: ", why));
  }
  const pb::CurrentJob* job = FindJobRecord(current, id);
  if (job == nullptr) {
    return absl::NotFoundError(
        absl::StrCat("there is no status of job ", id, "; `nightjar jobs --all` lists the jobs"));
  }
  NJ_ASSIGN_OR_RETURN(const pb::JobStatus status,
                      job->ended() ? view.Outcome(*job) : view.AskStatus(*job));
  const std::string page = view.PageUrl(*job);
  if (!arguments.json && !job->continues().empty()) {
    std::cout << "Job " << id << " continues job " << job->continues() << ".\n";
  }
  std::cout << (arguments.json ? StatusJson(status, id, job->continues(), page, jobs) + '\n'
                               : StatusText(status, page));
  return absl::OkStatus();
}

// The job that a command without an id means: the owner's running one, or else the suspended one.
absl::StatusOr<std::string> FindOwnJob(const ClusterView& view, const ClusterArguments& arguments,
                                       const char* command) {
  NJ_ASSIGN_OR_RETURN(const pb::CurrentJob current, view.Current());
  const auto is_anothers = [&](const pb::CurrentJob* job) {
    return !arguments.store.empty() && !job->owner().empty() && job->owner() != arguments.owner;
  };
  for (JobsByRank own : {RunningJobs(current), SuspendedJobs(current)}) {
    std::erase_if(own, is_anothers);
    if (own.size() == 1) return own[0]->job();
    if (own.empty()) continue;
    return absl::FailedPreconditionError(absl::StrCat(arguments.owner, " has several ",
                                                      own[0]->suspended() ? "suspended" : "running",
                                                      " jobs, so name one: ", JoinIds(own)));
  }
  // Of jobs that ran side by side, the one that started last need not be the one that ended last.
  JobsByRank last = RankJobs(current, [](const auto& job) { return job.starts_since_end() == 0; });
  std::erase_if(last, is_anothers);
  if (arguments.discard && last.size() > 1) {
    return absl::FailedPreconditionError(absl::StrCat(
        "several jobs of ", arguments.owner, " have just ended, so name one: ", JoinIds(last)));
  }
  if (!is_anothers(&current)) return current.job();
  const pb::CurrentJob& latest = LatestJob(current);
  return absl::FailedPreconditionError(absl::StrCat(
      "job ", latest.job(), " belongs to ", latest.owner(), ", not to ", arguments.owner,
      ". To go ahead all the same, name it: nightjar ", command, " ", latest.job()));
}

absl::StatusOr<ClusterView> OpenToChange(const ClusterArguments& arguments) {
  NJ_ASSIGN_OR_RETURN(ClusterView view, arguments.Open());
  // A record that cannot be read is the caller's to deal with.
  if (const auto current = view.Current(); current.ok()) {
    NJ_RETURN_IF_ERROR(CheckEarlierReleaseHasLeft(view.store(), *current));
  } else if (absl::IsUnavailable(current.status())) {
    return current.status();
  }
  return view;
}

absl::Status Cancel(const ClusterArguments& arguments) {
  NJ_ASSIGN_OR_RETURN(const ClusterView view, OpenToChange(arguments));
  std::string job = arguments.job;
  if (job.empty()) {
    NJ_ASSIGN_OR_RETURN(job, FindOwnJob(view, arguments, "cancel"));
  }
  NJ_ASSIGN_OR_RETURN(const bool waited, view.store().queue().Cancel(job));
  if (waited) {
    std::cout << "Cancelled before it started.\n";
    return absl::OkStatus();
  }
  NJ_ASSIGN_OR_RETURN(const pb::JobStatus outcome,
                      view.Cancel(job, arguments.store.empty() ? 2s : kCancelPatience));
  if (arguments.discard && outcome.state() != pb::JobStatus::SUCCEEDED) {
    NJ_ASSIGN_OR_RETURN(const pb::CurrentJob current, view.Current());
    if (const pb::CurrentJob* last = FindEndOfChain(current, job)) job = last->job();
    NJ_RETURN_IF_ERROR(view.Discard(job, outcome));
    if (!arguments.state.empty()) {
      // A local cluster has no agent that stays to do it. Its servers hold the lock until they end.
      const StateFolder folder(arguments.state);
      LockFile(folder.agent_lock(), kCancelPatience).IgnoreError();
      folder.RemoveServers(job);
    }
    std::cout << "Discarded job " << job << ", which cannot be resumed now.\n";
    return absl::OkStatus();
  }
  if (outcome.state() != pb::JobStatus::CANCELLED) {
    return absl::FailedPreconditionError("the job has already " + StateName(outcome.state()));
  }
  std::cout << "Cancelled after " << outcome.rows_trained() << " rows.\n";
  return absl::OkStatus();
}

absl::Status Resize(const ClusterArguments& arguments) {
  NJ_ASSIGN_OR_RETURN(const ClusterView view, OpenToChange(arguments));
  std::string job = arguments.job;
  if (job.empty()) {
    NJ_ASSIGN_OR_RETURN(job, FindOwnJob(view, arguments, "resize"));
  }
  std::optional<StateFolder> local;
  if (!arguments.state.empty()) local.emplace(arguments.state);
  return ResizeJob(view, local, job, arguments.servers);
}

void PrintList(const ClusterArguments& arguments, const nlohmann::ordered_json& list,
               const std::vector<std::string>& columns, const char* if_empty) {
  if (arguments.json) {
    std::cout << list.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) << '\n';
  } else {
    std::cout << (list.empty() ? if_empty : FormatColumns(list, columns));
  }
}

absl::Status ShowJobs(const ClusterArguments& arguments) {
  NJ_ASSIGN_OR_RETURN(const ClusterView view, arguments.Open());
  NJ_ASSIGN_OR_RETURN(const auto jobs, ListJobs(view, arguments.all));
  std::vector<std::string> columns{"job", "state", "owner", "priority", "since", "deadline", "out"};
  if (arguments.all) {
    columns.insert(columns.begin() + 2, "resumable");
  } else {
    columns.emplace_back("explanation");
  }
  PrintList(arguments, jobs, columns, "No job is running or waiting.\n");
  return absl::OkStatus();
}

absl::Status ShowAgents(const ClusterArguments& arguments) {
  NJ_ASSIGN_OR_RETURN(const ClusterView view, arguments.Open());
  NJ_ASSIGN_OR_RETURN(auto agents, ListAgents(view));
  for (auto& agent : agents) {
    if (arguments.json) break;
    agent["memory"] = Abbreviate(agent["memory_bytes"]) + "B";
    agent["disk"] = Abbreviate(agent["disk_bytes"]) + "B";
  }
  PrintList(arguments, agents,
            {"name", "host", "state", "domain", "roles", "cores", "memory", "disk", "job"},
            "No agent has registered.\n");
  return absl::OkStatus();
}

void AddListCommands(CLI::App& app) {
  const auto arguments = std::make_shared<ClusterArguments>();
  const auto add = [&](const char* name, const char* summary, auto action) {
    CLI::App* command = app.add_subcommand(name, summary);
    AddStoreOptions(*command, arguments->store, arguments->access, arguments->secret_file)
        ->required();
    command->add_flag("--json", arguments->json, "Print them as JSON");
    SetAction(command, [arguments, action] { return action(*arguments); });
    return command;
  };
  add("jobs", "List a cluster's running and waiting jobs", ShowJobs)
      ->add_flag("--all", arguments->all, "Also the jobs of the last month");
  add("agents", "List a cluster's machines", ShowAgents);
}

void AddLogsCommand(CLI::App& app) {
  CLI::App* command = app.add_subcommand("logs", "Print a job's decisions and its processes' logs");
  auto arguments = AddClusterOptions(command);
  command->add_option("JOB", arguments->job, "An id from `nightjar jobs --all` (the latest job)");
  command
      ->add_option("--process", arguments->process,
                   "Only these logs, up to 8 MiB: master, worker-3")
      ->type_name("NAME");
  command->footer(R"(Examples:
  nightjar logs --state model.state
  nightjar logs --store etcd://10.0.0.1:2379 --process worker-3)");
  SetAction(command, [arguments]() -> absl::Status {
    NJ_ASSIGN_OR_RETURN(const ClusterView view, arguments->Open());
    return PrintJobLogs(view, arguments->state, arguments->job, arguments->process);
  });
}

}  // namespace

void AddStatusCommand(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("status", "Show the master's view of a job, and the link to its page");
  auto arguments = AddClusterOptions(command);
  command->add_option("JOB", arguments->job, "An id from `nightjar jobs` (the latest that runs)");
  command->add_flag("--json", arguments->json, "Print every task, server and shard as JSON");
  command->footer(R"(Examples:
  nightjar status --state model.state
  nightjar status --store etcd://10.0.0.1:2379 --json)");
  SetAction(command, [arguments] { return ShowStatus(*arguments); });
  AddListCommands(app);
  AddLogsCommand(app);
}

void AddResizeCommand(CLI::App& app) {
  CLI::App* command = app.add_subcommand("resize", "Change a running job's number of servers");
  auto arguments = AddClusterOptions(command);
  command->add_option("JOB", arguments->job, "An id from `nightjar jobs` (your running job)");
  command->add_option("--servers", arguments->servers, "How many it is to have")
      ->required()
      ->check(CLI::Range(2U, 1U << kSlotBits).description(""))
      ->type_name("N");
  command->add_option("--owner", arguments->owner, "Without JOB: whose it must be (your user name)")
      ->type_name("NAME");
  command->footer(
      R"(Training pauses while the tables pass through --out, and nothing is trained again.

Example:
  nightjar resize --store etcd://10.0.0.1:2379 --servers 24)");
  SetAction(command, [arguments] { return Resize(*arguments); });
}

void AddCancelCommand(CLI::App& app) {
  CLI::App* command = app.add_subcommand("cancel", "End a job; its `train` command resumes it");
  auto arguments = AddClusterOptions(command);
  command->add_option("JOB", arguments->job,
                      "An id from `nightjar jobs` (your running or suspended job)");
  command->add_option("--owner", arguments->owner, "Without JOB: whose it must be (your user name)")
      ->type_name("NAME");
  command->add_flag("--discard", arguments->discard,
                    "Also delete its copies, even if it has ended");
  command->footer(R"(Examples:
  nightjar cancel --state model.state
  nightjar cancel --store etcd://10.0.0.1:2379)");
  SetAction(command, [arguments] { return Cancel(*arguments); });
}

}  // namespace nightjar
