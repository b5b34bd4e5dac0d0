#include "cli/submit/defaults.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <cmath>

#include "cli/submit/network_steps.h"
#include "core/protocol/data_frames.h"
#include "core/table/matrix_spec.h"
#include "job/shape.h"
#include "learn/calibration/output_levels.h"
#include "learn/models/deep/kind.h"
#include "learn/models/inherited_matrices.h"
#include "learn/models/model_kind.h"
#include "learn/models/table_sizing.h"

namespace nightjar {
namespace {

constexpr uint32_t kDefaultStaleness = 3;
constexpr uint32_t kDefaultReplicas = 3;
constexpr uint64_t kRowsWorthAWorker = 250'000;
// Enough for steps of full size. In small ones nearly every rating moves two rows over the network.
constexpr uint64_t kRatingsWorthAWorker = 50'000'000;
constexpr uint32_t kLeastStepRows = 16;
constexpr uint32_t kFullStepRows = kMaxStepRows / 2;
constexpr uint64_t kMostStepText = 160 << 20;  // Bytes.
constexpr uint64_t kWindowsInTrip = 4;
constexpr uint64_t kLargestWindow = 26'000'000;  // Rows. More has not been shown to be harmless.
constexpr uint32_t kMostInLockstep = 8;          // With more workers, turns allow steps as large.
constexpr uint32_t kManyWorkers = 64;
constexpr uint32_t kCustomStepRows = 4096;
// A worker holds a turn for about two fifths of its time on a core.
constexpr uint64_t kWorkersOfTwoTurns = 5;
// A turn lasts until its step is committed, which may take most of a second, and every task must
// get one within the promised 30 s.
constexpr uint64_t kMostWorkersOfTurn = 32;
constexpr uint64_t kUsualSpanRows = 1 << 18;
constexpr uint64_t kFewestSpanSteps = 4;

// A PyTorch program is a custom worker too, but the built-in trainer makes its steps.
bool HasOwnLoop(pb::JobSpec::Model model) { return model == pb::JobSpec::CUSTOM; }

absl::Status CheckModel(const JobOptions& options, pb::InputSpec::Format format) {
  const ModelKind& kind = KindOf(options.model);
  NJ_RETURN_IF_ERROR(kind.CheckFormat(format));
  if (options.rank && !kind.traits().takes_rank) {
    return absl::InvalidArgumentError("--rank is for --model mf and fm");
  }
  if ((options.width || !options.layers.empty() || options.cross_layers || options.min_count) &&
      !kind.traits().has_network) {
    return absl::InvalidArgumentError(
        "--width, --layers, --cross-layers and --min-count are for --model deep");
  }
  if (options.optimizer && !kind.traits().has_network) {
    return absl::InvalidArgumentError("--optimizer is for --model deep");
  }
  if (options.span_steps && !kind.traits().has_network) {
    return absl::InvalidArgumentError("--span-steps is for --model deep");
  }
  // A module may be all embeddings, so it cannot start them afresh in each epoch as `deep` does.
  if (options.epochs > 1 && options.model == pb::JobSpec::TORCH && options.eval.empty()) {
    return absl::InvalidArgumentError(
        "--epochs needs --eval with a PyTorch module: a second pass learns rare values by heart, "
        "which only held-out rows show");
  }
  if (options.expire_after && options.model == pb::JobSpec::COUNT) {
    return absl::InvalidArgumentError(
        "--expire-after is not for --model count, whose sums are exact");
  }
  if (options.latest_level.value_or(false) && !kind.traits().has_day_levels) {
    return absl::InvalidArgumentError("--level is for --model lr, fm and deep");
  }
  if (!HasOwnLoop(options.model) && options.step_rows > kMaxStepRows) {
    return absl::InvalidArgumentError(absl::StrCat("--step-rows is at most ", kMaxStepRows));
  }
  return absl::OkStatus();
}

uint64_t UsefulWorkers(const InputSurvey& input, uint32_t epochs) {
  const bool ratings = input.spec.format() == pb::InputSpec::RATINGS;
  const uint64_t rows = input.estimated_rows * epochs;
  const uint64_t workers = rows / (ratings ? kRatingsWorthAWorker : kRowsWorthAWorker);
  const bool archives = std::ranges::all_of(
      input.texts, [](const FileText& text) { return text.storage == FileText::kCompressed; });
  return archives ? std::min<uint64_t>(workers, input.files.size()) : workers;
}

// The cores that are left for workers once the servers have theirs.
uint32_t WorkerCores(const Capacity& capacity) {
  const bool local = capacity.server_machines == 0;
  const uint32_t cores = local ? capacity.cores : capacity.worker_cores;
  return std::max(1U, cores - cores / (local ? 4 : 12));
}

uint32_t WorkersOfServer(const pb::JobSpec& job) { return NetworkSteps::HasThreads(job) ? 1 : 3; }

absl::Status ChooseShape(const JobOptions& options, uint64_t useful_workers,
                         const Capacity& capacity, pb::JobSpec& job) {
  const bool local = capacity.server_machines == 0;
  job.set_workers(options.workers.value_or(
      static_cast<uint32_t>(std::clamp<uint64_t>(useful_workers, 1, WorkerCores(capacity)))));

  // Servers beyond a few only add frames, unless they bring cores of their own.
  const uint32_t room = local ? capacity.cores / 4 : capacity.server_machines;
  uint32_t servers =
      std::max(std::min(job.workers() / WorkersOfServer(job), room), kDefaultReplicas);
  if (!local) servers = std::min(servers, std::max(room, 2U));
  // A ring of four has four sets of machines whose loss ends the job, and a ring of three has one:
  // see journal/copysets.md. Where a worker needs a whole server, one or two more cost little.
  const uint32_t in_whole_rings =
      (servers + kDefaultReplicas - 1) / kDefaultReplicas * kDefaultReplicas;
  if (!local && WorkersOfServer(job) == 1 && in_whole_rings <= room) servers = in_whole_rings;
  job.set_servers(options.servers.value_or(std::max(servers, options.replicas.value_or(0))));
  job.set_replicas(options.replicas.value_or(std::min(kDefaultReplicas, job.servers())));

  if (job.workers() == 0) return absl::InvalidArgumentError("--workers must be at least 1");
  if (job.servers() < 2 || job.replicas() < 2) {
    return absl::InvalidArgumentError(
        "--servers and --replicas must be at least 2, or one crash would lose saved updates");
  }
  if (job.replicas() > job.servers()) {
    return absl::InvalidArgumentError(
        absl::StrCat("--replicas ", job.replicas(), " needs as many servers, not ", job.servers()));
  }
  return absl::OkStatus();
}

// How many rows have at most this much text, and fit memory that a worker can spare.
uint64_t RowsThatFit(uint64_t text_bytes, const pb::JobSpec& job, const InputSurvey& input,
                     const Capacity& capacity) {
  const uint64_t row_bytes = input.text_bytes() / std::max<uint64_t>(input.estimated_rows, 1) + 1;
  return std::min(text_bytes, capacity.memory_bytes / job.workers() / 16) / row_bytes;
}

// Larger steps are cheaper by the row, as they repeat fewer keys. But enough of them must fit in
// flight to keep the workers busy, and each worker should have a few, in memory that it can spare.
uint32_t DefaultStepRows(const pb::JobSpec& job, const InputSurvey& input, const Capacity& capacity,
                         uint64_t rows_in_flight) {
  if (HasOwnLoop(job.model())) return kCustomStepRows;
  constexpr uint64_t kFewestTurns = 10;
  constexpr uint64_t kFewestSteps = 12;
  const uint64_t turns =
      std::max({kFewestTurns, std::min(job.workers(), capacity.cores) * 2UL / kWorkersOfTwoTurns,
                (job.workers() - 1) / kMostWorkersOfTurn + 1});
  const uint64_t rows = input.estimated_rows * job.epochs();
  const uint64_t step_rows = std::min({rows_in_flight / turns, rows / job.workers() / kFewestSteps,
                                       RowsThatFit(kMostStepText, job, input, capacity)});
  return static_cast<uint32_t>(std::clamp<uint64_t>(step_rows, kLeastStepRows, kFullStepRows));
}

// How many rows a step should have if the job's tasks work in lockstep; nothing if they should not.
std::optional<uint32_t> LockstepRows(const JobOptions& options, const pb::JobSpec& job,
                                     uint64_t rows) {
  const ModelTraits traits = KindOf(job.model()).traits();
  if (traits.lockstep_steps == 0) return std::nullopt;
  const uint64_t task_rows = rows / job.workers();
  // Where even full steps make round trips to spare, the bound should cover for a lost worker.
  const bool pays = job.workers() <= kMostInLockstep &&
                    task_rows / traits.round_trips / (kDefaultStaleness + 1) < kFullStepRows;
  if (options.staleness ? *options.staleness > 0 : !pays) return std::nullopt;
  return std::clamp<uint64_t>(task_rows / traits.lockstep_steps, kLeastStepRows, kFullStepRows);
}

// A model's quality depends on how often, over the whole job, its weights make the round trip from
// a read to a read that reflects it. Turns keep to that where the staleness bound would not.
void ChooseSteps(const JobOptions& options, const InputSurvey& input, const Capacity& capacity,
                 pb::JobSpec& job) {
  const uint64_t rows = input.estimated_rows * job.epochs();
  const ModelTraits traits = KindOf(job.model()).traits();
  const uint64_t trip_rows = rows / traits.round_trips;
  uint64_t window = std::min(trip_rows / kWindowsInTrip, kLargestWindow);
  // A turn also covers the time before its read is answered, so it allows for one more window.
  uint64_t wanted = window * (kWindowsInTrip + 1);
  // Many workers come close to the worst delay, and their small steps never close a window early.
  // Correlated columns need less of the first, and a late value more windows: see journal/delay.md.
  if (traits.hashes_features && job.workers() > kManyWorkers) {
    wanted = std::min(wanted, trip_rows);
    window = std::min(window, trip_rows / kWindowsInTrip / 2);
  }
  const std::optional<uint32_t> lockstep = LockstepRows(options, job, rows);
  job.set_staleness(options.staleness.value_or(lockstep ? 0 : kDefaultStaleness));
  job.set_step_rows(
      options.step_rows.value_or(lockstep.value_or(DefaultStepRows(job, input, capacity, wanted))));
  job.set_window_rows(uint64_t{job.workers()} * job.step_rows());
  job.set_window_is_a_clock(lockstep.has_value());
  // The bias averages over the rows in flight. With fewer, a tiny night would throw a model's off.
  const uint64_t in_flight = std::max(wanted, kWindowsInTrip * kLeastStepRows);
  if (HasOwnLoop(job.model()) || lockstep || RowsInFlight(job) <= in_flight) return;
  job.set_rows_in_flight(std::max<uint64_t>(in_flight, job.step_rows()));
  // A window closes with the step that fills it, which on average reaches half a step beyond.
  const uint64_t overshoot = std::min<uint64_t>(job.step_rows(), window) / 2;
  job.set_window_rows(std::clamp<uint64_t>(window - overshoot, 1, job.window_rows()));
}

// A worker holds whole spans, and pulls each with one read. So a span is longer than usual only
// where its text fits in memory, and each shard's share of its embeddings in one reply.
uint64_t MostSpanRows(const pb::JobSpec& job, const ModelRequest& request,
                      const Capacity& capacity) {
  const uint64_t held = RowsThatFit(2 * kMostStepText, job, request.input, capacity);
  const uint64_t pulled = uint64_t{kMaxStepBytes} * job.servers() / PulledBytesOfRow(request);
  return std::clamp<uint64_t>(std::min(held, pulled), kUsualSpanRows, kMaxStepRows);
}

// Gives a network two lanes, if the slow one would still make many round trips. The figures are
// from journal/two-lanes.md.
void ChooseSpans(const JobOptions& options, const InputSurvey& input, uint64_t most_span_rows,
                 pb::JobSpec& job) {
  constexpr uint64_t kSlowRoundTrips = 24;
  constexpr uint32_t kUsualSpanSteps = 32;
  constexpr uint32_t kStalenessWithSpans = 16;
  // A PyTorch module gets them only by --span-steps, for a job whose servers bind. On one machine
  // they saved it no time, and cost loss: see journal/pytorch.md.
  const bool is_asked = options.span_steps && !options.module.tables().empty();
  if (job.model() != pb::JobSpec::DEEP && !is_asked) return;
  const uint64_t task_rows = input.estimated_rows * job.epochs() / job.workers();
  const auto in_short_steps = [&](uint64_t steps) {
    return static_cast<uint32_t>(static_cast<double>(steps) * NetworkSteps::Shortening(job));
  };
  const uint64_t span_rows = std::clamp(
      uint64_t{in_short_steps(kFewestSpanSteps)} * job.step_rows(), kUsualSpanRows, most_span_rows);
  const uint32_t usual = std::min(task_rows / kSlowRoundTrips, span_rows) / job.step_rows();
  job.set_span_steps(std::min(options.span_steps.value_or(std::min(usual, kUsualSpanSteps)),
                              kMaxStepRows / job.step_rows()));
  // A task's clock stands still while it pulls and pushes the slow lane. Turns keep the usual delay
  // short.
  if (job.span_steps() > 1 && job.rows_in_flight() > 0) {
    job.set_staleness(options.staleness.value_or(in_short_steps(kStalenessWithSpans)));
  }
}

// A worker's threads must fit one machine, which a few such workers should fill.
uint32_t MostThreads(const pb::JobSpec& job, const Capacity& capacity) {
  constexpr uint32_t kMost = NetworkSteps::kMostThreads;
  if (!NetworkSteps::HasThreads(job) || capacity.worker_machines == 0) return kMost;
  const uint32_t cores = std::max(capacity.worker_cores / capacity.worker_machines, 1U);
  return cores / ((cores + kMost - 1) / kMost);
}

NetworkSteps StepsOfNetwork(const ModelRequest& request, const Capacity& capacity,
                            const pb::JobSpec& job) {
  // On one machine, turns keep a worker's threads waiting for half of the time. So each core gets
  // two, but for the cores that parse and serve. See journal/one-machine.md.
  if (NetworkSteps::HasThreads(job) && capacity.server_machines == 0) {
    constexpr uint32_t kOtherCores = 2;
    constexpr uint32_t kMostLocalThreads = 12;
    const uint32_t threads = 2 * (std::max(capacity.cores, kOtherCores + 1) - kOtherCores);
    return {NetworkRowsInFlight(request, job), threads,
            std::min(capacity.cores, kMostLocalThreads)};
  }
  // A machine's servers run while its worker's threads wait for weights.
  const bool takes_all = NetworkSteps::HasThreads(job) && capacity.worker_cores > 0;
  return {NetworkRowsInFlight(request, job),
          takes_all ? capacity.worker_cores : WorkerCores(capacity), MostThreads(job, capacity)};
}

absl::Status FitStepsToShape(const JobOptions& options, const ModelRequest& request,
                             const Capacity& capacity, pb::JobSpec& job) {
  const uint64_t useful = UsefulWorkers(request.input, job.epochs());
  job.set_threads(1);
  if (!KindOf(job.model()).traits().has_network) {
    NJ_RETURN_IF_ERROR(ChooseShape(options, useful, capacity, job));
    ChooseSteps(options, request.input, capacity, job);
    return absl::OkStatus();
  }
  const NetworkSteps steps = StepsOfNetwork(request, capacity, job);
  NJ_RETURN_IF_ERROR(
      ChooseShape(options, std::min(useful, steps.UsefulWorkers(job)), capacity, job));
  job.set_staleness(options.staleness.value_or(kDefaultStaleness));
  const uint64_t most_span_rows = MostSpanRows(job, request, capacity);
  const uint64_t most_steps = NetworkSteps::MostStandingSteps(options);
  job.set_step_rows(options.step_rows.value_or(
      steps.StepRows(job, most_span_rows / kFewestSpanSteps, most_steps)));
  steps.SetWindowAndTurns(job, most_steps);
  if (NetworkSteps::HasThreads(job)) job.set_threads(options.threads.value_or(steps.Threads(job)));
  ChooseSpans(options, request.input, most_span_rows, job);
  return absl::OkStatus();
}

// Further workers would only lengthen the queue for a turn, so they are not started.
absl::Status ChooseShapeAndSteps(JobOptions options, const ModelRequest& request,
                                 const Capacity& capacity, pb::JobSpec& job) {
  for (const pb::JobSpec blank = job;; job = blank) {
    NJ_RETURN_IF_ERROR(FitStepsToShape(options, request, capacity, job));
    const uint64_t most = job.rows_in_flight() / job.step_rows() * kMostWorkersOfTurn;
    if (!AsksForTurns(job) || job.workers() <= most) return absl::OkStatus();
    options.workers = most;
  }
}

Capacity WithMoreWorkers(Capacity capacity, uint32_t times) {
  const uint32_t most = capacity.most_cores == 0 ? UINT32_MAX : capacity.most_cores;
  times = std::clamp(most / std::max(capacity.cores, 1U), 1U, times);
  capacity.cores *= times;
  capacity.worker_cores *= times;
  capacity.worker_machines *= times;
  capacity.memory_bytes *= times;
  return capacity;
}

// Steps, windows and shards cannot change while a job runs. So an elastic job is planned as a fixed
// one on the cluster that it may grow to, which keeps its rows in flight within the limit at any
// size. journal/elastic-jobs.md has what that costs before it has grown.
absl::Status ChooseElasticShape(JobOptions options, const ModelRequest& request,
                                const Capacity& capacity, pb::JobSpec& job) {
  constexpr uint32_t kMostGrowth = 3;
  if (request.input.files.empty() && HasOwnLoop(job.model())) {
    return absl::InvalidArgumentError(
        "--workers MIN..MAX needs --data: tasks that come and go share their work by its splits");
  }
  uint32_t least = options.least_workers.value_or(1);
  uint32_t most = options.workers.value_or(least);
  if (KindOf(job.model()).traits().has_network) {
    const uint64_t busy = StepsOfNetwork(request, capacity, job).BusyWorkers(options.step_rows);
    options.workers = most = std::clamp<uint64_t>(busy, least, most);
  }
  const uint32_t threads =
      NetworkSteps::HasThreads(job) ? options.threads.value_or(MostThreads(job, capacity)) : 1;
  const uint32_t growth = std::lround(1.0 * most * threads / WorkerCores(capacity));
  const bool local = capacity.server_machines == 0;
  const Capacity grown = WithMoreWorkers(capacity, local ? 1 : std::clamp(growth, 1U, kMostGrowth));
  NJ_RETURN_IF_ERROR(ChooseShapeAndSteps(options, request, grown, job));
  least = std::min(least, job.workers());
  if (job.rows_in_flight() > 0) {
    const uint64_t busy = job.rows_in_flight() / job.step_rows() * kWorkersOfTwoTurns / 2;
    job.set_workers(std::clamp<uint64_t>(busy, least, job.workers()));
  }
  job.set_least_workers(least);
  if (!options.threads) {
    const uint32_t cores = local ? capacity.cores : capacity.worker_cores;
    job.set_threads(std::clamp(cores / least, 1U, job.threads()));
  }
  // Each machine starts with several servers, and gives all but one to the machines that come.
  if (!options.servers && job.servers() == capacity.server_machines &&
      job.servers() >= kDefaultReplicas) {
    const uint32_t each = std::min({grown.cores / capacity.cores, capacity.server_ports,
                                    job.workers() / WorkersOfServer(job) / job.servers()});
    job.set_servers(job.servers() * std::max(each, 1U));
  }
  return absl::OkStatus();
}

// A shard's log travels on one connection, which may carry a fifth of what its machine can. But
// every step goes to every shard. journal/deep-night.md has both costs.
void AddServersForBandwidth(const Capacity& capacity, pb::JobSpec& job) {
  constexpr uint32_t kMostOnAMachine = 3;
  constexpr uint32_t kMostInAll = 100;
  const uint32_t machines = capacity.server_machines;
  if (!job.standing_turns() || job.servers() != machines || machines < job.replicas()) return;
  const uint32_t filled =
      job.workers() * job.threads() * kMostOnAMachine / NetworkSteps::kMostThreads;
  job.set_servers(machines * std::clamp(std::min(filled, kMostInAll) / machines, 1U,
                                        std::clamp(capacity.server_ports, 1U, kMostOnAMachine)));
}

// Every step needs every server, and among many virtual machines one is often very slow. Its server
// can leave only for a machine that has none. See journal/spare-machines.md.
void LeaveSpareMachines(const Capacity& capacity, pb::JobSpec& job) {
  constexpr uint32_t kFewestMachines = 51;  // Fewer get several servers each, for bandwidth.
  constexpr uint32_t kMachinesOfASpare = 16;
  const uint32_t machines = capacity.server_machines;
  if (!job.standing_turns() || machines < kFewestMachines || job.servers() > machines) return;
  const uint32_t rings = (machines - machines / kMachinesOfASpare) / job.replicas();
  job.set_servers(std::min(job.servers(), std::max(rings, 1U) * job.replicas()));
}

}  // namespace

absl::Status CompleteJob(const JobOptions& options, const InputSurvey& input,
                         const Capacity& capacity, const pb::JobSpec* previous, pb::JobSpec& job) {
  NJ_RETURN_IF_ERROR(CheckModel(options, input.spec.format()));
  job.set_model(options.model);
  job.set_bytes_of_step_row(kBytesOfStepRow);
  *job.mutable_input() = input.spec;
  job.set_latest_level(options.latest_level.value_or(false));
  job.set_seed(options.seed.value_or(kDefaultSeed));
  const pb::Series& earlier = previous ? previous->series() : pb::Series::default_instance();
  job.mutable_series()->set_rows(earlier.rows());
  job.mutable_series()->set_squared_rows(earlier.squared_rows());
  job.mutable_series()->set_forgotten_at(earlier.forgotten_at());
  const ModelKind& kind = KindOf(options.model);
  job.set_epochs(
      options.epochs.value_or(kind.DefaultEpochs(input.estimated_rows, job.series().rows())));
  const ModelRequest request{options, input, capacity.memory_bytes, previous};
  if (job.epochs() == 0 || options.step_rows == 0) {
    return absl::InvalidArgumentError("--epochs and --step-rows must be at least 1");
  }
  NJ_RETURN_IF_ERROR(options.least_workers ? ChooseElasticShape(options, request, capacity, job)
                                           : ChooseShapeAndSteps(options, request, capacity, job));
  if (!options.servers) {
    AddServersForBandwidth(capacity, job);
    LeaveSpareMachines(capacity, job);
  }
  job.clear_matrices();
  NJ_RETURN_IF_ERROR(kind.Configure(request, job));
  if (HasLevelTable(job.model(), job.input())) {
    PlanLevelTables(input.sample, input.estimated_rows, job);
  }
  if (kind.traits().hashes_features) RenewTable(request, job);
  SettleAges(request, job);
  DealBands(job.servers(), *job.mutable_matrices());
  return SettleNoise(previous, job);
}

}  // namespace nightjar
