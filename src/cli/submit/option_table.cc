#include "cli/submit/option_table.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <pwd.h>
#include <unistd.h>

#include <filesystem>
#include <limits>

#include "cli/submit/input_options.h"
#include "cli/submit/job_file.h"
#include "cli/submit/label_options.h"
#include "cli/submit/new_files.h"
#include "cli/submit/option_values.h"
#include "cli/submit/paths.h"
#include "cluster/records/continuations.h"
#include "cluster/records/names.h"
#include "cluster/store/job_store.h"
#include "core/protocol/utf8.h"
#include "core/protocol/worker_range.h"
#include "core/table/idleness.h"
#include "core/table/matrix_spec.h"
#include "data/input/plan/listing.h"
#include "io/blob/final_slash.h"
#include "io/os/logins.h"
#include "learn/models/model_kind.h"
#include "registry/gate/findings.h"

namespace nightjar {
namespace {

namespace fs = std::filesystem;
using Apply = decltype(OptionInfo::apply);

template <typename T, typename Options>
Apply Whole(std::optional<T> Options::*field, uint64_t least, uint64_t most) {
  return [=](const std::string& text, JobRequest& request) {
    return Assign(request.job.*field, ParseWhole(text, least, most));
  };
}

template <typename T, typename Options>
Apply Real(std::optional<T> Options::*field, double least) {
  return [=](const std::string& text, JobRequest& request) {
    return Assign(request.job.*field, ParseReal(text, least, kMostRate));
  };
}

// `place` gives the string that receives one word.
Apply Text(std::string* (*place)(JobRequest&)) {
  return [=](const std::string& text, JobRequest& request) {
    *place(request) = text;
    return absl::OkStatus();
  };
}

absl::Status SetWorkers(const std::string& text, JobRequest& request) {
  JobOptions& job = request.job;
  job.least_workers.reset();
  const size_t dots = text.find("..");
  if (dots == std::string::npos) return Assign(job.workers, ParseWhole(text, 1, kMostTasks));
  const auto least = ParseWhole(text.substr(0, dots), 1, kMostTasks);
  const auto most = ParseWhole(text.substr(dots + 2), least.value_or(1), kMostTasks);
  if (!least.ok() || !most.ok()) {
    return absl::InvalidArgumentError(absl::StrCat(
        "must be MIN..MAX with 1 <= MIN <= MAX <= ", kMostTasks, ", not '", text, "'"));
  }
  job.least_workers = *least;
  job.workers = *most;
  return absl::OkStatus();
}

absl::Status SetFormat(const std::string& text, JobRequest& request) {
  NJ_ASSIGN_OR_RETURN(const auto format, ParseChoice<pb::InputSpec::Format>(
                                             text, {{"criteo", pb::InputSpec::CRITEO},
                                                    {"csv", pb::InputSpec::CSV},
                                                    {"libsvm", pb::InputSpec::LIBSVM},
                                                    {"parquet", pb::InputSpec::CSV},
                                                    {"ratings", pb::InputSpec::RATINGS}}));
  request.job.input.set_format(format);
  request.job.parquet = text == "parquet";
  if (format == pb::InputSpec::RATINGS) request.job.model = pb::JobSpec::MF;
  return absl::OkStatus();
}

absl::Status SetModel(const std::string& text, JobRequest& request) {
  std::vector<std::pair<std::string, pb::JobSpec::Model>> choices;
  for (const pb::JobSpec::Model model : BuiltInModels())
    choices.emplace_back(ModelName(model), model);
  return Assign(request.job.model, ParseChoice(text, choices));
}

absl::StatusOr<bool> ParseFlag(const std::string& text) {
  return ParseChoice<bool>(text, {{"true", true}, {"false", false}});
}

absl::Status SetNoWorse(const std::string& text, JobRequest& request) {
  return Assign(request.job.no_worse, ParseFlag(text));
}

absl::Status SetNoFinalCheck(const std::string& text, JobRequest& request) {
  return Assign(request.job.no_final_check, ParseFlag(text));
}

absl::Status SetNoPublish(const std::string& text, JobRequest& request) {
  return Assign(request.job.no_publish, ParseFlag(text));
}

absl::Status SetOnlyNew(const std::string& text, JobRequest& request) {
  return Assign(request.job.only_new, ParseFlag(text));
}

absl::Status SetNoDelta(const std::string& text, JobRequest& request) {
  return Assign(request.job.whole_version, ParseFlag(text));
}

absl::Status SetKeepRatings(const std::string& text, JobRequest& request) {
  return Assign(request.job.keep_ratings, ParseChoice<bool>(text, {{"yes", true}, {"no", false}}));
}

absl::Status SetLevel(const std::string& text, JobRequest& request) {
  return Assign(request.job.latest_level,
                ParseChoice<bool>(text, {{"night", false}, {"latest", true}}));
}

absl::Status SetOptimizer(const std::string& text, JobRequest& request) {
  return Assign(request.job.optimizer,
                ParseChoice<pb::MatrixSpec::Rule>(text, {{"shampoo", pb::MatrixSpec::SHAMPOO},
                                                         {"adam", pb::MatrixSpec::WINDOW_ADAM}}));
}

absl::Status AddAccepted(const std::string& text, JobRequest& request) {
  if (text != kAcceptChanged) NJ_RETURN_IF_ERROR(CheckAccepted(text));
  request.job.accept.push_back(text);
  return absl::OkStatus();
}

absl::Status AddHiddenLayer(const std::string& text, JobRequest& request) {
  constexpr size_t kMostLayers = 16;
  if (request.job.layers.size() == kMostLayers) {
    return absl::InvalidArgumentError(absl::StrCat("names more than ", kMostLayers, " layers"));
  }
  return Assign(request.job.layers.emplace_back(), ParseWhole(text, 1, 4096));
}

absl::Status SetJson(const std::string& text, JobRequest& request) {
  return Assign(request.json, ParseFlag(text));
}

absl::Status SetFresh(const std::string& text, JobRequest& request) {
  return Assign(request.fresh, ParseFlag(text));
}

absl::Status SetKeepCode(const std::string& text, JobRequest& request) {
  return Assign(request.keep_code, ParseFlag(text));
}

absl::Status SetAgents(const std::string& text, JobRequest& request) {
  return Assign(request.agents, ParseWhole(text, 1, 100'000));
}

absl::Status SetDeadline(const std::string& text, JobRequest& request) {
  absl::Duration span;
  absl::Time time;
  if (absl::ParseDuration(text, &span) && span > absl::ZeroDuration()) {
    time = absl::FromUnixMillis(UnixMillis()) + span;
  } else if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) {
    return absl::InvalidArgumentError(
        absl::StrCat("must be like 3h, 1h30m, 90s or 2027-01-31T06:00:00Z, not '", text, "'"));
  }
  request.deadline_unix_ms = std::max<int64_t>(absl::ToUnixMillis(time), 1);
  return absl::OkStatus();
}

absl::Status SetOwner(const std::string& text, JobRequest& request) {
  if (!IsPlainName(text))
    return absl::InvalidArgumentError("must be one word, such as a team's name");
  request.owner = text;
  return absl::OkStatus();
}

absl::Status SetPriority(const std::string& text, JobRequest& request) {
  return Assign(request.priority, ParseWhole(text, 0, 1000));
}

absl::Status SetMaxCores(const std::string& text, JobRequest& request) {
  return Assign(request.max_cores, ParseWhole(text, 1, 10'000'000));
}

Apply Timeout(uint32_t JobRequest::*milliseconds) {
  return [=](const std::string& text, JobRequest& request) {
    absl::Duration span;
    if (!absl::ParseDuration(text, &span) || span < absl::Seconds(1) || span > absl::Hours(1000)) {
      return absl::InvalidArgumentError(
          absl::StrCat("must be like 90s, 10m or 2h, from 1s to 1000h, not '", text, "'"));
    }
    request.*milliseconds = static_cast<uint32_t>(absl::ToInt64Milliseconds(span));
    return absl::OkStatus();
  };
}

// A new master may take several seconds to hear from a healthy machine.
absl::Status SetGiveUpAfter(const std::string& text, JobRequest& request) {
  constexpr uint32_t kLeastMs = 10'000;
  request.give_up_after_ms = kNeverGiveUp;
  if (text == "never" || (Timeout(&JobRequest::give_up_after_ms)(text, request).ok() &&
                          request.give_up_after_ms >= kLeastMs)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrCat("must be like 90s, 10m or 2h, from 10s to 1000h, or never, not '", text, "'"));
}

absl::Status SetSaveEvery(const std::string& text, JobRequest& request) {
  request.save_every_ms = kNeverSave;
  if (text == "never" || Timeout(&JobRequest::save_every_ms)(text, request).ok()) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrCat("must be like 90s, 10m or 2h, from 1s to 1000h, or never, not '", text, "'"));
}

// A key that is given both ways is a secret, since secrets are added last.
absl::Status AddParam(bool is_secret, const std::string& text, JobRequest& request) {
  constexpr size_t kMostBytes = 16 << 10;  // They travel with every launch.
  const size_t equals = text.find('=');
  if (equals == 0 || equals >= text.find("://")) {
    return absl::InvalidArgumentError("must be KEY=VALUE");  // The text may be a bare password.
  }
  if (AsUtf8(text, text.size()) != text) return absl::InvalidArgumentError("must be UTF-8");
  JobOptions& job = request.job;
  const std::string name = text.substr(0, equals);
  job.params.erase(name);
  (is_secret ? job.secrets : job.params)[name] = text.substr(equals + 1);
  if (is_secret) RememberSecret(job.secrets[name]);
  size_t bytes = 0;
  for (const auto* params : {&job.params, &job.secrets}) {
    for (const auto& [key, value] : *params) bytes += key.size() + value.size();
  }
  if (bytes <= kMostBytes) return absl::OkStatus();
  return absl::InvalidArgumentError("takes at most 16 KiB in all. Put more in a file of --code");
}

absl::Status AddPublicParam(const std::string& name, JobRequest& request) {
  request.job.public_params.push_back(name);
  return absl::OkStatus();
}

// Options are applied in this order, so --model overrides the model that --format implies.
std::vector<OptionInfo> MakeTable() {
  using enum OptionInfo::Kind;
  using O = JobOptions;
  std::vector<OptionInfo> table{
      {"Input", "data", "PATH", "Training files, folders or URLs", kPaths,
       Text([](JobRequest& r) { return &r.job.data.emplace_back(); })},
      {"Input", "eval", "PATH", "Held-out files, folders or URLs", kPaths,
       Text([](JobRequest& r) { return &r.job.eval.emplace_back(); })},
      {"Input", "may-be-empty", "PATTERN",
       "Folders that may have no files, such as region=north; repeatable", kRepeated,
       Text([](JobRequest& r) { return &r.job.may_be_empty.emplace_back(); })},
      {"Input", "format", "NAME",
       "criteo, csv, libsvm, ratings or parquet (the default for Parquet)", kValue, SetFormat},

      {"Model", "model", "NAME", "lr, fm, deep, mf or count (lr; mf for ratings)", kValue,
       SetModel},
      {"Model", "out", "MODEL", "The model's folder, or its URL on S3 or a web server", kPath,
       Text([](JobRequest& r) { return &r.job.out; })},
      {"Model", "init", "MODEL",
       "Warm start from this model; may be --out, even on the first night", kPath,
       Text([](JobRequest& r) { return &r.job.init; })},
      {"Model", "only-new", "", "Train only the finished files of --data that --init has not had",
       kFlag, SetOnlyNew},
      {"Model", "init-tables", "MODEL",
       "deep and modules: a new series starts with this model's embeddings", kPath,
       Text([](JobRequest& r) { return &r.job.init_tables; })},
      {"Model", "keep", "N", "Earlier versions to keep in --out (as before; at first 7)", kValue,
       Whole(&O::keep, 0, 1000)},
      {"Model", "no-delta", "", "Write the whole model, and not only what a warm start has changed",
       kFlag, SetNoDelta},
      {"Model", "weights", "N", "Weights in all matrices together", kValue,
       Whole(&O::weights, 1, kMaxWeights)},
      {"Model", "matrices", "N", "Columns are dealt to this many matrices in turn", kValue,
       Whole(&O::matrices, 1, kMaxMatrices)},
      {"Model", "expire-after", "N",
       "Drop rows unused on N days with a job; 255 is never (lr, fm, deep: 30)", kValue,
       Whole(&O::expire_after, 1, kMaxIdleDays)},
      {"Model", "rank", "N", "fm, mf: factors for each feature, user or item (8)", kValue,
       Whole(&O::rank, 1, 4096)},
      {"Model", "keep-ratings", "yes|no",
       "mf: keep a young series' ratings in --out, to refit it (as before; at first yes)", kValue,
       SetKeepRatings},
      {"Model", "width", "N", "deep: values in each embedding (16; libsvm: 64)", kValue,
       Whole(&O::width, 1, 256)},
      {"Model", "min-count", "N",
       "Networks: a value gets its row at this occurrence (1 to 5, by size)", kValue,
       Whole(&O::min_count, 1, kMaxMinCount)},
      {"Model", "layers", "N,...", "deep: units in each hidden layer (256,128)", kNames,
       AddHiddenLayer},
      {"Model", "cross-layers", "N", "deep: layers of DCN-v2 before the hidden ones (0)", kValue,
       Whole(&O::cross_layers, 0, 8)},

      {"Gate", "max-loss", "X", "Refuse a model whose held-out log loss or RMSE is above X", kValue,
       Real(&O::max_loss, 1e-9)},
      {"Gate", "no-worse", "", "Be stricter in comparing the model with the previous one", kFlag,
       SetNoWorse},
      {"Gate", "no-publish", "", "Keep the model as a candidate, which `promote` can publish",
       kFlag, SetNoPublish},
      {"Gate", "accept", "CHECK,...",
       "Lift the checks named, or all; CHECK:COLUMN lifts one for a column", kNames, AddAccepted},

      {"Learning", "epochs", "N", "Passes over the data", kValue, Whole(&O::epochs, 1, 100'000)},
      {"Learning", "level", "NAME",
       "Calibrate to the whole night, or to its latest rows: night or latest (night; for deep, "
       "only if the rows have a time of day or a steady level)",
       kValue, SetLevel},
      {"Learning", "optimizer", "NAME", "deep: the network's rule, shampoo (the default) or adam",
       kValue, SetOptimizer},
      {"Learning", "learning-rate", "X", "AdaGrad's rate; deep: the network's", kValue,
       Real(&O::learning_rate, kLeastLearningRate)},
      {"Learning", "l1", "X", "L1 penalty; makes the model smaller", kValue, Real(&O::l1, 0)},
      {"Learning", "l2", "X", "L2 penalty", kValue, Real(&O::l2, 0)},
      {"Learning", "step-rows", "N", "The most rows in one worker's step", kValue,
       Whole(&O::step_rows, 1, 1 << 20)},
      {"Learning", "span-steps", "N",
       "Networks: rare ids are pulled and pushed once in up to N steps", kValue,
       Whole(&O::span_steps, 1, 64)},
      {"Learning", "seed", "N", "For initial values", kValue,
       Whole(&O::seed, 0, std::numeric_limits<uint64_t>::max())},

      {kWorkerGroup, "code", "FOLDER", "Send this folder with the job, and run PROGRAM in it",
       kPath, Text([](JobRequest& r) { return &r.code_folder; })},
      {kWorkerGroup, "param", "KEY=VALUE", "For the worker's task.job.params; may be repeated",
       kRepeated, std::bind_front(AddParam, false)},
      {kWorkerGroup, "secret", "KEY=VALUE",
       "A param that is never logged or published, and may change on resuming", kRepeated,
       std::bind_front(AddParam, true)},
      {kWorkerGroup, "public-param", "KEY,...",
       "A module's params that look like URLs with passwords, but may be published", kNames,
       AddPublicParam},
      {kWorkerGroup, "step-timeout", "TIME", "Replace a worker whose step takes longer (20s)",
       kValue, Timeout(&JobRequest::step_timeout_ms)},
      {kWorkerGroup, "start-timeout", "TIME",
       "The same before it joins, and in its first three steps (10m)", kValue,
       Timeout(&JobRequest::start_timeout_ms)},
      {kWorkerGroup, "no-final-check", "",
       "Do not run the worker once more to check the final loss", kFlag, SetNoFinalCheck},

      {kWhereGroup, "state", "DIR", "Where a local cluster keeps its state and logs", kPath,
       Text([](JobRequest& r) { return &r.state; })},
      {kWhereGroup, "store", "URL", "Use the agents registered at etcd[s]://HOST:PORT,...", kValue,
       Text([](JobRequest& r) { return &r.store; })},
      {kWhereGroup, "secret-file", "FILE", "With --store: the secret that the agents share", kPath,
       Text([](JobRequest& r) { return &r.secret_file; })},
      {kWhereGroup, "agents", "N", "With --store: wait until this many agents have registered",
       kValue, SetAgents},
      {kWhereGroup, "owner", "NAME", "With --store: whose job it is (your user name)", kValue,
       SetOwner},
      {kWhereGroup, "priority", "N", "With --store: take machines from jobs of a lower one (0)",
       kValue, SetPriority},
      {kWhereGroup, "max-cores", "N", "With --store: the most cores that the job takes (no limit)",
       kValue, SetMaxCores},
      {kWhereGroup, "deadline", "TIME",
       "Fail if not done in this time, such as 3h, waiting included", kValue, SetDeadline},
      {kWhereGroup, "give-up-after", "TIME|never",
       "Wait so long for a lost shard, and then go on from a save point (60s or 5m; with a custom "
       "worker, never)",
       kValue, SetGiveUpAfter},
      {kWhereGroup, "save-every", "TIME|never",
       "The least time between save points (1m with --store, else never)", kValue, SetSaveEvery},
      {kWhereGroup, "fresh", "", "Discard your unfinished job instead of resuming it", kFlag,
       SetFresh},
      {kWhereGroup, "keep-code", "",
       "Resume with the code that the job has, though --code's folder has changed", kFlag,
       SetKeepCode},
      {kWhereGroup, "json", "", "Print the report as JSON, for a refused model too", kFlag,
       SetJson},
      {kWhereGroup, "metrics-file", "FILE", "At the end, write Prometheus metrics here", kPath,
       Text([](JobRequest& r) { return &r.metrics_file; })},

      // The master's state takes about 90 bytes for each, and must fit one value of the store.
      {"Shape", "workers", "N|MIN..MAX", "Worker tasks; a range follows the cluster's size", kValue,
       SetWorkers},
      {"Shape", "threads", "N",
       "The most threads that share a worker's step; only deep uses several", kValue,
       Whole(&O::threads, 1, 256)},
      {"Shape", "servers", "N", "Parameter servers; at least 2", kValue,
       Whole(&O::servers, 1, 4096)},
      {"Shape", "replicas", "N", "Copies of each shard (3; 2 with two servers)", kValue,
       Whole(&O::replicas, 1, 9)},
      {"Shape", "staleness", "N", "How many clocks a read may lag", kValue,
       Whole(&O::staleness, 0, 1'000'000)},
      {"Shape", "report-interval-ms", "N", "How often processes report to the master", kValue,
       Whole(&O::report_interval_ms, 1, 10'000)},
      {"Shape", "snapshot-bytes", "N", "The least log that is worth a checkpoint", kValue,
       Whole(&O::snapshot_log_bytes, 1, uint64_t{1} << 40)},
  };
  const auto after_format = std::ranges::find(table, "format", &OptionInfo::name) + 1;
  std::ranges::move(InputOptions(), std::inserter(table, after_format));
  auto next = std::ranges::find(table, "store", &OptionInfo::name);
  for (const StoreFileOption& option : kStoreFileOptions) {
    const auto apply = [file = option.file](const std::string& text, JobRequest& request) {
      *(request.store_access.*file)() = text;
      return absl::OkStatus();
    };
    next = table.insert(next + 1, {kWhereGroup, option.name, "FILE", option.help, kPath, apply});
  }
  return table;
}

absl::Status ApplyOption(const OptionInfo& option, const std::vector<std::string>& words,
                         const fs::path& base, JobRequest& request) {
  std::vector<std::string> values;
  for (const std::string& word : words) {
    if (option.kind == OptionInfo::kNames) {
      for (const auto name : absl::StrSplit(word, ',', absl::SkipEmpty()))
        values.emplace_back(name);
      continue;
    }
    // In --columns, an empty name leaves a field out.
    if (word.empty() && option.name != "columns") return absl::InvalidArgumentError("is empty");
    const bool is_path = option.kind == OptionInfo::kPath || option.kind == OptionInfo::kPaths;
    if (is_path && !CheckScheme(word).ok()) {
      return absl::InvalidArgumentError(
          absl::StrCat("cannot be used: ", CheckScheme(word).message()));
    }
    values.push_back(is_path ? ResolvePath(base, word) : word);
    if (option.kind == OptionInfo::kPath) values.back() = WithoutFinalSlash(values.back());
  }
  for (const std::string& value : values) NJ_RETURN_IF_ERROR(option.apply(value, request));
  if (option.group == kWhereGroup) return absl::OkStatus();
  request.given[option.name] = absl::StrJoin(values, " ");
  request.values[option.name] = std::move(values);
  return absl::OkStatus();
}

absl::Status Require(bool holds, const char* message) {
  return holds ? absl::OkStatus() : absl::InvalidArgumentError(message);
}

absl::Status CheckInput(const JobOptions& job, bool has_format) {
  const bool custom = HasCustomWorker(job.model);
  NJ_RETURN_IF_ERROR(Require(custom || !job.data.empty(), "--data is required"));
  NJ_RETURN_IF_ERROR(Require(!job.only_new || !(job.data.empty() || job.init.empty()),
                             "--only-new needs --data and --init"));
  NJ_RETURN_IF_ERROR(Require(has_format || job.data.empty(),
                             "--format is required, as the first file of --data is not Parquet: "
                             "criteo, csv, libsvm or ratings"));
  NJ_RETURN_IF_ERROR(Require(!job.parquet || !job.input.label().empty(), "Parquet needs --label"));
  NJ_RETURN_IF_ERROR(
      Require(!job.parquet || (job.input.field_names().empty() && !job.input.has_dialect()),
              "Parquet is not text: leave out --columns, --header, --separator and --quote"));
  NJ_RETURN_IF_ERROR(CheckOutputs(job.model, job.input));
  NJ_RETURN_IF_ERROR(Require(!job.max_loss || !IsAmount(OutputOf(job.input, 0)),
                             "--max-loss is for a first label with loss=logistic"));
  return CheckInputOptions(job.input);
}

absl::Status CheckModel(const JobOptions& job) {
  NJ_RETURN_IF_ERROR(Require(!job.out.empty(), "--out is required"));
  NJ_RETURN_IF_ERROR(Require(job.matrix_tables.empty() || !(job.weights || job.matrices),
                             "give either [[matrix]] tables or --weights and --matrices"));
  NJ_RETURN_IF_ERROR(Require(job.init_tables.empty() || KindOf(job.model).traits().has_network,
                             "--init-tables is for --model deep and PyTorch modules"));
  NJ_RETURN_IF_ERROR(Require(KindOf(job.model).traits().score || job.eval.empty(),
                             "counts cannot be scored: leave out --eval"));
  return Require(!(job.max_loss || job.no_worse) || !job.eval.empty(),
                 "--max-loss and --no-worse need --eval");
}

absl::Status CheckCluster(const JobRequest& request) {
  NJ_RETURN_IF_ERROR(Require(request.state.empty() || request.store.empty(),
                             "give --state for a local cluster or --store for agents, not both"));
  return Require(request.store.empty() || IsEtcdUrl(request.store),
                 "--store must look like etcd://HOST:PORT,HOST:PORT, or etcds:// for TLS");
}

}  // namespace

std::string UserName() {
  const passwd* user = getpwuid(geteuid());
  return user != nullptr ? user->pw_name : absl::StrCat("user-", geteuid());
}

std::span<const OptionInfo> OptionTable() {
  static const std::vector<OptionInfo> table = MakeTable();
  return table;
}

JobRequest OutlineJobRequest(const std::string& job_file, const OptionTexts& command_line) {
  JobRequest request;
  std::error_code ignored;
  const fs::path here = fs::current_path(ignored);
  const OptionTexts file = job_file.empty() ? OptionTexts() : SkimJobFile(job_file);
  for (const char* name : {"out", "metrics-file", "deadline"}) {
    const OptionInfo& option = *std::ranges::find(OptionTable(), name, &OptionInfo::name);
    if (command_line.contains(name)) {
      ApplyOption(option, command_line.at(name), here, request).IgnoreError();
    } else if (file.contains(name)) {
      ApplyOption(option, file.at(name), (here / job_file).parent_path(), request).IgnoreError();
    }
  }
  return request;
}

absl::StatusOr<JobRequest> ParseJobRequest(const std::string& job_file, OptionTexts command_line,
                                           WorkerKind worker_kind) {
  JobFile file;
  if (!job_file.empty()) {
    NJ_ASSIGN_OR_RETURN(file, ReadJobFile(job_file));
  } else if (command_line.contains(kMatrixTablesOption)) {
    NJ_ASSIGN_OR_RETURN(file, ParseJobText(command_line[kMatrixTablesOption].back()));
  }
  // The command line also wins over the file's other way of saying the same thing.
  if (command_line.contains("state")) file.options.erase("store");
  if (command_line.contains("store")) file.options.erase("state");
  if (command_line.contains("weights") || command_line.contains("matrices")) file.matrices.clear();
  // What the file lifts for single columns holds every night, also beside a night's own --accept.
  // So do the two checks whose accept states a lasting fact about the logs.
  if (command_line.contains("accept") && file.options.contains("accept")) {
    for (const std::string& word : file.options["accept"]) {
      for (const auto entry : absl::StrSplit(word, ',')) {
        if (NamesAColumn(std::string(entry)) || entry == "uncompared" || entry == "lost-clicks") {
          command_line["accept"].emplace_back(entry);
        }
      }
    }
  }
  // The command line wins key by key.
  for (const char* name : {"param", "secret"}) {
    if (!command_line.contains(name)) continue;
    const std::vector<std::string>& earlier = file.options[name];
    command_line[name].insert(command_line[name].begin(), earlier.begin(), earlier.end());
  }

  JobRequest request;
  request.owner = UserName();
  request.program = std::move(file.program);
  if (file.text_without_secrets) {
    request.job_file = job_file;
    request.job_file_without_secrets = *file.text_without_secrets;
  }
  NJ_RETURN_IF_ERROR(Require(request.program.empty() || worker_kind != WorkerKind::kBuiltIn,
                             "'program' in a job file is only for `run`"));
  request.job.matrix_tables = std::move(file.matrices);
  if (!request.job.matrix_tables.empty()) {
    request.given["[[matrix]]"] = file.matrices_text;
    request.values[kMatrixTablesOption] = {file.matrices_toml};
  }
  const fs::path here = fs::current_path();
  for (MatrixOptions& table : request.job.matrix_tables) {
    table.from = ResolvePath((here / job_file).parent_path(), table.from);
    if (!table.from.empty()) request.job.started_tables.push_back(table);
  }
  for (const OptionInfo& option : OptionTable()) {
    const bool typed = command_line.contains(option.name);
    if (!typed && !file.options.contains(option.name)) continue;
    const absl::Status applied = typed
                                     ? ApplyOption(option, command_line[option.name], here, request)
                                     : ApplyOption(option, file.options[option.name],
                                                   (here / job_file).parent_path(), request);
    if (!applied.ok()) {
      return absl::InvalidArgumentError(
          absl::StrCat(typed ? "--" : job_file + ": ", option.name, " ", applied.message()));
    }
  }
  const auto given = [&](const char* name) {
    return command_line.contains(name) || file.options.contains(name);
  };
  // A job can be resumed with other timeouts and secrets, and with its params in another order.
  for (const char* name : {"step-timeout", "start-timeout", "param", "secret", "public-param"}) {
    request.given.erase(name);
  }
  for (const auto& [key, value] : request.job.params) request.given[kParamOption + key] = value;
  for (const OptionInfo& option : OptionTable()) {
    if (option.group == kWorkerGroup && worker_kind == WorkerKind::kBuiltIn &&
        given(option.name.c_str())) {
      return absl::InvalidArgumentError(absl::StrCat("--", option.name, " is only for `run`"));
    }
  }
  // With a weight, one damaged line may stand for most of a night's clicks.
  if (!given("max-damaged") && !given("weight") && !given("trials")) {
    request.job.input.set_max_damaged_share(0.01);
  }
  const bool may_have_network =
      worker_kind == WorkerKind::kCustom || request.job.model == pb::JobSpec::DEEP;
  if (may_have_network && file.only_starts_tables) request.job.matrix_tables.clear();
  if (worker_kind == WorkerKind::kCustom) {
    NJ_RETURN_IF_ERROR(Require(!given("model"), "a custom worker takes no --model"));
    request.job.model =
        request.job.matrix_tables.empty() ? pb::JobSpec::TORCH : pb::JobSpec::CUSTOM;
  } else if (worker_kind == WorkerKind::kBuiltIn && !job_file.empty() &&
             !request.job.matrix_tables.empty()) {
    NJ_RETURN_IF_ERROR(Require(
        file.custom_key.empty(),
        absl::StrCat(
            "'", file.custom_key, "' in a [[matrix]] is only for `run`",
            file.custom_key == "from" ? ", or for --model deep with no other key than 'name'" : "")
            .c_str()));
  }
  if (!given("format")) {
    NJ_ASSIGN_OR_RETURN(const bool parquet, IsParquetInput(request.job.data, request.job.only_new));
    if (parquet) NJ_RETURN_IF_ERROR(SetFormat("parquet", request));
  }
  NJ_RETURN_IF_ERROR(CheckInput(request.job, given("format") || request.job.parquet));
  NJ_RETURN_IF_ERROR(CheckModel(request.job));
  NJ_RETURN_IF_ERROR(CheckCluster(request));
  return request;
}

}  // namespace nightjar
