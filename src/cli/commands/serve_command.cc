#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <csignal>
#include <iostream>

#include "cli/commands/commands.h"
#include "io/os/process.h"
#include "serving/service/scoring_service.h"

namespace nightjar {
namespace {

absl::Status ServeModel(const ServeOptions& options) {
  TuneProcess();
  // A container's first process ends only on signals that it handles, and a load may be long.
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { std::_Exit(0); });
  NJ_ASSIGN_OR_RETURN(std::unique_ptr<ScoringService> service, ScoringService::Load(options));
  asio::io_context io;
  asio::signal_set signals(io, SIGINT, SIGTERM);
  NJ_RETURN_IF_ERROR(service->Listen());
  signals.async_wait([](asio::error_code, int) {});
  io.run();
  std::cerr << "Answering the last requests.\n";
  service.reset();  // While a further signal is still caught.
  return absl::OkStatus();
}

}  // namespace

void AddServeCommand(CLI::App& app) {
  const auto options = std::make_shared<ServeOptions>();
  CLI::App* command = app.add_subcommand("serve", "Score over HTTP, by the Open Inference Protocol")
                          ->footer("Example: nightjar serve model --listen 0.0.0.0:8000");
  command->add_option("MODEL", options->model, "The model's folder: a path or a URL")->required();
  command
      ->add_option("--listen", options->listen,
                   "Where to listen (default: " + options->listen + ")")
      ->type_name("HOST:PORT");
  command->add_option("--name", options->name, "The model's name in paths (default: its folder's)")
      ->type_name("NAME");
  command
      ->add_option("--threads", options->threads, "Requests to score at once (default: one a core)")
      ->type_name("N")
      ->check(CLI::Range(1, 1024).description(""));
  SetAction(command, [options] { return ServeModel(*options); });
}

}  // namespace nightjar
