#include "cli/commands/store_options.h"

#include "cli/submit/option_table.h"

namespace nightjar {

CLI::Option* AddStoreOptions(CLI::App& command, std::string& url, pb::StoreAccess& access,
                             std::string& secret_file) {
  CLI::Option* store =
      command.add_option("--store", url, "etcd://HOST:PORT,..., or etcds:// for TLS");
  for (const StoreFileOption& option : kStoreFileOptions) {
    command.add_option(std::string("--") + option.name, *(access.*option.file)(), option.help)
        ->type_name("FILE");
  }
  command
      .add_option("--secret-file", secret_file,
                  "The cluster's secret ($NIGHTJAR_SECRET_FILE, or ~/.config/nightjar/secret)")
      ->type_name("FILE");
  return store->type_name("URL");
}

}  // namespace nightjar
