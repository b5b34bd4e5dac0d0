#include <CLI/CLI.hpp>

int main(int argc, char** argv) {
  CLI::App app("A parameter server that keeps every update exactly once while machines fail.");
  app.set_version_flag("--version", "nightjar " NIGHTJAR_VERSION);
  app.require_subcommand(1);
  CLI11_PARSE(app, argc, argv);
}
