#include "cli/commands/commands.h"
#include "io/blob/blob.h"
#include "serving/export/onnx_network.h"
#include "serving/export/tables.h"

namespace nightjar {
namespace {

struct ExportOptions {
  std::string model;
  std::string format;
  std::string out;
};

absl::Status Export(const ExportOptions& options) {
  if (options.out.empty()) return absl::InvalidArgumentError("--out is empty");
  NJ_RETURN_IF_ERROR(CheckScheme(options.out));
  return (options.format == "onnx" ? ExportNetwork : ExportTables)(options.model,
                                                                   AbsoluteUrl(options.out));
}

}  // namespace

void AddExportCommand(CLI::App& app) {
  const auto options = std::make_shared<ExportOptions>();
  CLI::App* command =
      app.add_subcommand("export", "Write a model's tables as Parquet, or its network as ONNX")
          ->footer("Example: nightjar export model --format parquet --out tables");
  command->add_option("MODEL", options->model, "The model's folder: a path or a URL")->required();
  command->add_option("--format", options->format, "The tables of any model, or a deep network")
      ->type_name("parquet|onnx")
      ->check(CLI::IsMember({"parquet", "onnx"}).description(""))
      ->required();
  command->add_option("--out", options->out, "A folder for parquet, or a file for onnx")
      ->type_name("PATH")
      ->required();
  SetAction(command, [options] { return Export(*options); });
}

}  // namespace nightjar
