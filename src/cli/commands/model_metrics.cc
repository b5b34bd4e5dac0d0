#include "cli/commands/model_metrics.h"

#include <absl/time/clock.h>
#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <filesystem>
#include <iostream>
#include <set>

#include "cli/commands/checksum_watch.h"
#include "cli/commands/commands.h"
#include "cluster/status/exposition.h"
#include "cluster/status/http_server.h"
#include "io/blob/blob.h"
#include "io/os/files.h"
#include "io/os/process.h"
#include "registry/gate/refusal.h"
#include "registry/model_io/version_list.h"

namespace nightjar {
namespace {

using VersionJson = nlohmann::ordered_json;

// Each version is null if there is none.
struct ModelFacts {
  std::string label;
  bool reached = false;  // Its storage answered.
  bool readable = false;
  VersionJson current;
  VersionJson latest;
  VersionJson latest_published;
};

// File names need not be UTF-8, but labels must.
std::string ModelLabel(const std::string& model) {
  const std::string quoted =
      VersionJson(PublicUrl(model)).dump(-1, ' ', false, VersionJson::error_handler_t::replace);
  return Exposition::Label("model", VersionJson::parse(quoted).get<std::string>());
}

// Without `checksums`, only the parts' sizes are checked.
ModelFacts ReadFacts(const std::string& model, ChecksumWatch* checksums) {
  ModelFacts facts{.label = ModelLabel(model)};
  const absl::StatusOr<ModelFolder> folder = ModelFolder::Read(model);
  const auto versions = folder.ok() ? DescribeVersions(*folder) : folder.status();
  if (!versions.ok()) {
    spdlog::warn("{}", std::string(versions.status().message()));
    return facts;
  }
  facts.reached = true;
  for (const VersionJson& version : *versions) {
    if (version["state"] == "candidate") continue;  // An experiment says nothing of the nights.
    if (facts.latest.is_null()) facts.latest = version;
    if (facts.latest_published.is_null() && version["refused"] == false)
      facts.latest_published = version;
    if (version["current"] == true) facts.current = version;
  }
  facts.readable = !facts.current.is_null() && facts.current["damage"].is_null() &&
                   (checksums == nullptr || !checksums->IsDamaged(model, *folder->current()));
  return facts;
}

// Takes a JSON pointer. A time becomes Unix seconds.
std::optional<double> NumberAt(const VersionJson& version, const char* path) {
  const VersionJson::json_pointer pointer(path);
  if (!version.contains(pointer)) return std::nullopt;
  const VersionJson& value = version[pointer];
  absl::Time time;
  if (value.is_string() &&
      absl::ParseTime(absl::RFC3339_sec, value.get<std::string>(), &time, nullptr)) {
    return absl::ToUnixSeconds(time);
  }
  return value.is_number() ? std::optional(value.get<double>()) : std::nullopt;
}

std::optional<double> HeldOutLoss(const VersionJson& version) {
  const std::optional<double> loss = NumberAt(version, "/eval/logloss");
  const std::optional<double> rmse = NumberAt(version, "/eval/rmse");
  return loss ? loss : rmse ? rmse : NumberAt(version, "/eval/deviance");
}

void AddRefusals(const std::string& label, const VersionJson& report, Exposition& out) {
  if (!report.contains("refusals")) return;
  std::set<std::string> checks;
  for (const VersionJson& refusal : report["refusals"]) checks.insert(refusal.value("check", ""));
  for (const std::string& check : checks)
    out.Sample(label + "," + Exposition::Label("check", check), 1);
}

// For the models that list their outputs.
void AddOutputFacts(const std::vector<ModelFacts>& all, Exposition& out) {
  const VersionJson::json_pointer outputs("/eval/outputs");
  const auto has_outputs = [&](const ModelFacts& facts) { return facts.current.contains(outputs); };
  if (std::ranges::none_of(all, has_outputs)) return;
  const auto each = [&](const char* name, const char* help,
                        std::initializer_list<const char*> paths) {
    out.Family(name, help);
    for (const ModelFacts& facts : all) {
      if (!has_outputs(facts)) continue;
      for (const VersionJson& output : facts.current[outputs]) {
        const std::string label =
            facts.label + "," + Exposition::Label("output", output.value("label", ""));
        for (const char* path : paths) {
          if (const std::optional<double> value = NumberAt(output, path)) out.Sample(label, *value);
        }
      }
    }
  };
  each("model_output_held_out_loss", "Each output's held-out log loss or deviance.",
       {"/logloss", "/deviance"});
  each("model_output_held_out_auc", "Each output's held-out AUC.", {"/auc"});
  each("model_output_calibration_ratio",
       "Each output's predicted held-out total, over the real one.", {"/calibration"});
}

void AddFacts(const std::vector<ModelFacts>& all, Exposition& out) {
  const auto each = [&](const char* name, const char* help, auto value_of) {
    out.Family(name, help);
    for (const ModelFacts& facts : all) {
      if (const std::optional<double> value = value_of(facts)) out.Sample(facts.label, *value);
    }
  };
  const auto current = [](const char* path) {
    return [path](const ModelFacts& facts) { return NumberAt(facts.current, path); };
  };
  each("model_readable", "1 if the folder has a current model, whose parts are all whole.",
       [](const ModelFacts& facts) { return facts.readable; });
  each("model_last_success_timestamp_seconds",
       "When the latest published version was finished; 0 if none was.",
       [](const ModelFacts& facts) {
         const double time = NumberAt(facts.latest_published, "/finished").value_or(0);
         return facts.reached ? std::optional(time) : std::nullopt;
       });
  each("model_version", "The current version.", current("/version"));
  each("model_finished_timestamp_seconds", "When the current version was finished.",
       current("/finished"));
  each("model_rows_trained", "Rows in the current version's job.", current("/rows_trained"));
  each("model_training_seconds", "How long that job took.", current("/wall_seconds"));
  each("model_held_out_loss", "The current version's held-out log loss or RMSE.",
       [](const ModelFacts& facts) { return HeldOutLoss(facts.current); });
  each("model_held_out_auc", "Its held-out AUC.", current("/eval/auc"));
  each("model_calibration_ratio", "Its predicted held-out clicks, over the real ones.",
       current("/eval/calibration"));
  AddOutputFacts(all, out);
  each("gate_refused", "1 if the gate refused the latest version, and nobody has promoted it.",
       [](const ModelFacts& facts) {
         return facts.latest.contains("refused") && facts.latest["refused"] == true;
       });
  out.Family("gate_objection", "1 for each check that objected to the latest version.");
  for (const ModelFacts& facts : all) AddRefusals(facts.label, facts.latest, out);
}

std::string ModelMetrics(const std::vector<std::string>& models, ChecksumWatch& checksums) {
  std::vector<ModelFacts> all;
  for (const std::string& model : std::set(models.begin(), models.end()))
    all.push_back(ReadFacts(model, &checksums));
  Exposition out;
  AddFacts(all, out);
  return out.Take();
}

struct MetricsArguments {
  std::vector<std::string> models;
  std::string host;
  uint16_t port = 0;
};

absl::Status ServeMetrics(const MetricsArguments& arguments) {
  TuneProcess();
  ChecksumWatch checksums(/*patience=*/1s);
  asio::io_context io;
  HttpServer server(io, [&](const PageRequest& request, const HttpServer::Reply& reply) {
    if (request.path != "/metrics")
      return reply(PlainResponse("404 Not Found", "There is /metrics."));
    reply(MakeResponse("200 OK", "text/plain; version=0.0.4",
                       ModelMetrics(arguments.models, checksums)));
  });
  pb::ListenSpec listen;
  listen.set_host(arguments.host);
  listen.set_first_port(arguments.port);
  NJ_ASSIGN_OR_RETURN(const std::string address, server.listener().Open(listen));
  // A container's first process ends only on signals that it handles.
  asio::signal_set signals(io, SIGINT, SIGTERM);
  signals.async_wait([&](asio::error_code, int) { io.stop(); });
  std::cerr << "Serving http://" << address << "/metrics\n";
  io.run();
  return absl::OkStatus();
}

}  // namespace

void AddMetricsCommand(CLI::App& app) {
  const auto arguments = std::make_shared<MetricsArguments>();
  CLI::App* command = app.add_subcommand("metrics", "Print models' health for Prometheus");
  command->add_option("MODEL", arguments->models, "Folders: paths or URLs")->required();
  CLI::Option* port = command->add_option("--port", arguments->port, "Serve /metrics instead");
  port->type_name("N");
  command->add_option("--listen", arguments->host, "The address to serve on (loopback)")
      ->type_name("ADDRESS")
      ->needs(port);
  SetAction(command, [arguments, port] {
    if (port->count() > 0) return ServeMetrics(*arguments);
    ChecksumWatch checksums(/*patience=*/std::nullopt);
    std::cout << ModelMetrics(arguments->models, checksums);
    return absl::OkStatus();
  });
}

absl::Status WriteRunMetrics(const std::string& file, const std::string& model,
                             const absl::Status& result, bool reads_model) {
  Exposition out;
  const std::string label = ModelLabel(model);
  // A command that has succeeded has just verified the model.
  ChecksumWatch checksums(/*patience=*/10s);
  AddFacts({reads_model ? ReadFacts(model, result.ok() ? nullptr : &checksums)
                        : ModelFacts{.label = label}},
           out);
  out.Family("run_exit_code", "How the last train command ended.");
  out.Sample(label, result.ok() ? 0 : ExitCode(result));
  out.Family("run_ended_timestamp_seconds", "When it ended.");
  out.Sample(label, absl::ToUnixSeconds(absl::Now()));
  out.Family("run_objection", "1 for each check that refused it, before or after training.");
  AddRefusals(label, VersionJson::parse(RefusalReport(result).value_or("{}")), out);

  return WriteBlob(std::filesystem::absolute(file), out.Take());
}

}  // namespace nightjar
