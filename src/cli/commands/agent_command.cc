#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "cli/commands/commands.h"
#include "cli/commands/store_options.h"
#include "cli/roles/agent_shell.h"
#include "cluster/store/agent_folder.h"

namespace nightjar {
namespace {

struct AgentArguments {
  AgentOptions options;
  std::string ports;
  std::vector<std::string> roles = {"master", "server", "worker"};
};

absl::Status ParsePorts(const std::string& text, bool runs_master, pb::ListenSpec& listen) {
  const std::pair<std::string, std::string> ends = absl::StrSplit(text, absl::MaxSplits('-', 1));
  uint32_t first = 0, last = 0;
  if (!absl::SimpleAtoi(ends.first, &first) || !absl::SimpleAtoi(ends.second, &last) ||
      first == 0 || first > last || last > 65535) {
    return absl::InvalidArgumentError("--ports must look like 7000-7009");
  }
  // The agent, a server and the master come before the page.
  if (runs_master && last - first >= 3) listen.set_page_port(last--);
  listen.set_first_port(first);
  listen.set_last_port(last);
  return absl::OkStatus();
}

absl::Status Run(AgentArguments arguments) {
  AgentOptions& options = arguments.options;
  if (!options.whole_cluster && !IsEtcdUrl(options.store)) {
    return absl::InvalidArgumentError(
        "--store must look like etcd://HOST:PORT,HOST:PORT, or etcds:// for TLS");
  }
  options.runs_master = std::ranges::count(arguments.roles, "master") > 0;
  options.runs_servers = std::ranges::count(arguments.roles, "server") > 0;
  options.runs_workers = std::ranges::count(arguments.roles, "worker") > 0;
  if (!arguments.ports.empty()) {
    NJ_RETURN_IF_ERROR(ParsePorts(arguments.ports, options.runs_master, options.listen));
  }
  return RunAgent(std::move(options));
}

void AddHealthCommand(CLI::App& app) {
  const auto state = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand("health", "Exit with 0 if this machine's agent is alive");
  command->add_option("--state", *state, "The agent's folder")->type_name("DIR")->required();
  const CLI::Option* ready =
      command->add_flag("--ready")->description("It must also have joined its cluster");
  SetAction(command, [=] { return CheckAgentHealth(StateFolder(*state), ready->count() > 0); });
}

}  // namespace

void AddAgentCommand(CLI::App& app) {
  auto arguments = std::make_shared<AgentArguments>();
  AgentOptions& options = arguments->options;
  CLI::App* command = app.add_subcommand("agent", "Offer this machine to a cluster");
  const auto add = [&](const char* name, const char* placeholder, auto& target, const char* help) {
    return command->add_option(name, target, help)->type_name(placeholder);
  };
  AddStoreOptions(*command, options.store, options.store_access, options.secret_file)->required();
  add("--state", "DIR", options.state, "A folder on a local disk, for copies and logs")->required();
  add("--host", "HOST", *options.listen.mutable_advertised_host(),
      "What other machines dial (the address that reaches the store)");
  add("--listen", "ADDRESS", *options.listen.mutable_host(), "The address to listen on");
  add("--ports", "A-B", arguments->ports,
      "Ports for itself, the master, servers and, last, the page (any)");
  add("--join", "HOST:PORT,...", options.seeds,
      "Agents to ask before the store, at their first port")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check([](const std::string& seed) -> std::string {
        uint32_t port = 0;
        const size_t colon = seed.rfind(':');
        const bool sound = colon != 0 && colon != std::string::npos &&
                           absl::SimpleAtoi(seed.substr(colon + 1), &port) && port <= UINT16_MAX;
        return sound ? "" : "'" + seed + "' is not HOST:PORT";
      });
  add("--domain", "NAME", options.domain, "Its rack or zone: copies go to different ones");
  add("--cores", "N", options.cores, "Cores to offer (all)");
  add("--memory", "SIZE", options.memory_bytes, "Memory to offer, such as 4GiB (all)")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""));
  add("--roles", "A,B", arguments->roles, "What it may run (all)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember({"master", "server", "worker"}));
  add("--spares", "N", options.spares, "Workers to keep warm (1)")->check(CLI::Range(0, 1000));
  add("--drain-seconds", "N", options.drain_seconds, "The longest wait after SIGTERM (20)");
  command->add_flag("--allow-code", options.allow_code,
                    "Run what `run --code` sends: any program, for any holder of the secret");
  command
      ->add_flag("--allow-open-store", options.allow_open_store,
                 "Use an etcd on another machine without a login or certificate")
      ->envname("NIGHTJAR_ALLOW_OPEN_STORE");
  command->add_flag("--adopt-unsigned", options.adopt_unsigned,
                    "Trust the unsigned records of a job that release 0.1.0 left unfinished");
  command->add_flag("--whole-cluster", options.whole_cluster)->group("");
  AddProgramArgument(command, options.program, "The worker for `nightjar run`, after --");
  command->footer(R"(Examples:
  nightjar agent --store etcd://e1:2379,e2:2379 --store-login login --state /var/tmp/nightjar
  nightjar agent --store etcd://e1:2379 --allow-open-store --state state -- python3 worker.py

It serves one job after another. SIGTERM moves its work elsewhere first; SIGINT ends it at once.)");
  SetAction(command, [arguments] { return Run(*arguments); });
  AddHealthCommand(app);
}

}  // namespace nightjar
