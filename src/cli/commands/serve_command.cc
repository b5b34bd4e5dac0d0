#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <csignal>
#include <iostream>

#include "cli/commands/commands.h"
#include "io/os/machine.h"
#include "io/os/open_file_limit.h"
#include "io/os/process.h"
#include "serving/service/http_service.h"
#include "serving/service/inference_api.h"

namespace nightjar {
namespace {

struct ServeOptions {
  std::string model;
  std::string name;
  std::string listen = "127.0.0.1:8000";
  uint32_t threads = 0;
};

struct ServeAddress {
  std::string host;  // Without an IPv6 address's brackets.
  uint16_t port;
};

absl::StatusOr<ServeAddress> ParseServeAddress(const std::string& text) {
  const size_t colon = text.rfind(':');
  std::string host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  uint32_t port = 0;
  if (colon == text.npos || host.empty() || (!bracketed && host.find(':') != host.npos) ||
      !absl::SimpleAtoi(text.substr(colon + 1), &port) || port > UINT16_MAX) {
    return absl::InvalidArgumentError(
        "--listen takes HOST:PORT, such as 0.0.0.0:8000 or [::1]:8000, not " + Excerpt(text));
  }
  return ServeAddress{host, static_cast<uint16_t>(port)};
}

absl::Status ServeModel(const ServeOptions& options) {
  NJ_ASSIGN_OR_RETURN(const ServeAddress address, ParseServeAddress(options.listen));
  TuneProcess();
  // A container's first process ends only on signals that it handles, and a load may be long.
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { std::_Exit(0); });
  NJ_ASSIGN_OR_RETURN(const std::unique_ptr<ServedModel> model, ServedModel::Open(options.model));

  ServiceLimits limits;
  limits.threads = options.threads > 0 ? options.threads : DescribeMachine("/").cores();
  // A model's files are mapped only while under half of the descriptors are in use.
  limits.connections = std::min<size_t>(limits.connections, OpenFileLimit() / 4);
  const std::string name =
      options.name.empty() ? ServedName(options.model) : NameInUtf8(options.name);
  ServiceCounts counts;
  InferenceApi api(name, *model, counts);
  asio::io_context io;
  asio::signal_set signals(io, SIGINT, SIGTERM);
  NJ_ASSIGN_OR_RETURN(const std::unique_ptr<HttpService> service,
                      HttpService::Start(address.host, address.port, limits, counts,
                                         std::bind_front(&InferenceApi::Answer, &api)));
  std::cerr << absl::StrCat("Serving version ", model->version(), " at http://",
                            options.listen.substr(0, options.listen.rfind(':')), ":",
                            service->port(), "/v2/models/", name, "\n");
  signals.async_wait([](asio::error_code, int) {});
  io.run();
  std::cerr << "Answering the last requests.\n";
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
