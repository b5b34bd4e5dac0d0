// The options of `train`, defined once for the command line and the job file.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "cli/submit/options.h"
#include "core/protocol/agent.pb.h"

namespace nightjar {

// What a job that succeeds leaves for its command.
struct JobEnding {
  std::string report;  // What --json would print.
  std::string holder;  // The job of the model that already had the rows, if nothing was trained.
};

// A job's options, and the cluster that is to run it.
struct JobRequest {
  JobOptions job;
  std::string state;
  std::string store;
  pb::StoreAccess store_access;
  std::string secret_file;
  std::string metrics_file;
  std::string owner;
  std::vector<std::string> program;  // The custom worker's command.
  std::string code_folder;
  // If the job file has secrets: its path, and the text that --code sends in its place.
  std::string job_file;
  std::string job_file_without_secrets;
  // PackCode makes these two of the last four. The archive is a serialized pb::CodeArchive.
  pb::JobCode code;
  std::shared_ptr<const std::string> code_archive;
  int64_t deadline_unix_ms = 0;  // 0: none.
  uint32_t priority = 0;
  uint32_t max_cores = 0;        // 0: no limit.
  uint32_t step_timeout_ms = 0;  // 0: the default.
  uint32_t start_timeout_ms = 0;
  uint32_t give_up_after_ms = 0;  // As in CurrentJob.
  uint32_t save_every_ms = 0;     // As in CurrentJob.
  uint32_t agents = 0;
  bool fresh = false;
  bool keep_code = false;
  bool json = false;
  JobEnding* ending = nullptr;  // For a command that runs several jobs.
  bool replayed = false;        // `replay` runs it, and publishes the candidate itself.
  std::map<std::string, std::string> given;  // The options that make this job the job it is.
  std::map<std::string, std::vector<std::string>> values;  // The same, each value by itself.
};

// The owner of a job that names none.
std::string UserName();

struct OptionInfo {
  enum Kind {
    kValue,
    kFlag,
    kNames,     // Comma-separated.
    kRepeated,  // May be given several times. Commas are part of the value.
    kPath,      // In a job file, relative to that file.
    kPaths,
  };
  std::string group;
  std::string name;
  std::string placeholder;
  std::string help;
  Kind kind = kValue;
  std::function<absl::Status(const std::string& text, JobRequest&)> apply;
};

// These options say where a job runs, not what it is.
inline constexpr char kWhereGroup[] = "Where it runs";
// These are only for `run`.
inline constexpr char kWorkerGroup[] = "Your own worker";

std::span<const OptionInfo> OptionTable();

// Every command that takes --store takes these too.
struct StoreFileOption {
  const char* name;
  const char* help;
  std::string* (pb::StoreAccess::*file)();
};
inline constexpr std::array<StoreFileOption, 4> kStoreFileOptions{{
    {"store-ca", "With etcds://: who signed etcd's certificate (the system's authorities)",
     &pb::StoreAccess::mutable_ca},
    {"store-cert", "With etcds://: a client certificate", &pb::StoreAccess::mutable_cert},
    {"store-key", "With etcds://: that certificate's key", &pb::StoreAccess::mutable_key},
    {"store-login", "Holds USER:PASSWORD for etcd", &pb::StoreAccess::mutable_login},
}};

// In JobRequest::given, each param has its own entry, whose name is this and its key.
inline constexpr char kParamOption[] = "param ";

// A job file's [[matrix]] tables as TOML, which is how `replay` passes them on.
inline constexpr char kMatrixTablesOption[] = "matrix-tables";

// Each given option's words, by name.
using OptionTexts = std::map<std::string, std::vector<std::string>>;

// kEither is for a command that only reads the input, and so takes the job files of both.
enum class WorkerKind { kBuiltIn, kCustom, kEither };

// Only --out, --metrics-file and --deadline, which matter even to a command that is refused. Leaves
// out what it cannot understand, and reads nothing but the job file.
JobRequest OutlineJobRequest(const std::string& job_file, const OptionTexts& command_line);

// Merges the job file, if any, under the command line. Checks all that needs no look at the input
// or the cluster. Every error is an InvalidArgument.
absl::StatusOr<JobRequest> ParseJobRequest(const std::string& job_file, OptionTexts command_line,
                                           WorkerKind worker_kind);

}  // namespace nightjar
