#include "sim/cluster/scenario.h"

#include <absl/strings/str_format.h>

#include <array>

#include "core/protocol/report_rates.h"
#include "sim/cluster/lasting_damage.h"

namespace nightjar::sim {
namespace {

constexpr uint64_t kTasksOfSeat = 12;  // More than come and go in any storm.

pb::MatrixSpec& AddMatrix(pb::JobShape& job, uint64_t rows, uint32_t width) {
  pb::MatrixSpec& matrix = *job.add_matrices();
  matrix.set_name(absl::StrCat("m", job.matrices_size() - 1));
  matrix.set_rule(pb::MatrixSpec::INTEGER_SUM);
  matrix.set_rows(rows);
  matrix.set_width(width);
  return matrix;
}

uint32_t ColumnsOf(const pb::JobShape& job, const Overrides& overrides) {
  return overrides.weather == Weather::kResizes ? 2 * kResizedServers.back() : job.servers();
}

pb::JobShape ChooseJob(Random& random, const Overrides& overrides) {
  pb::JobShape job;
  job.set_id("simulated");
  job.set_custom_worker(random.OneOf({false, true}));
  job.set_seed(random.Next());
  job.set_max_damaged_share(1);
  job.set_workers(overrides.workers.value_or(random.Between(1, 5)));
  job.set_servers(overrides.servers.value_or(
      random.Between(2, overrides.weather == Weather::kLasting ? 7 : 5)));
  const bool is_resized = overrides.weather == Weather::kResizes;
  if (is_resized) job.set_servers(random.Pick(kResizedServers));
  job.set_replicas(job.servers() == 2 || random.OneIn(3) ? 2 : 3);
  job.set_small_rings(overrides.trial || job.seed() % 7 != 0);
  job.set_staleness(random.OneOf({0, 0, 1, 2, 5}));
  job.set_epochs(random.Between(1, 2));
  job.set_step_rows(random.Between(2, 8));
  job.set_window_rows(uint64_t{job.workers()} * job.step_rows());
  job.set_report_interval_ms(job.workers() > 100 ? 1000 : random.OneOf({250, 250, 1000}));
  job.set_snapshot_log_bytes(random.OneOf({500, 4000, 20000, 1 << 30}) * (job.workers() / 8UL + 1));

  if (!job.custom_worker()) {
    job.set_rows_in_flight(random.Below(job.window_rows() + 1) * random.Between(0, 2));
    job.set_standing_turns(job.rows_in_flight() % 4 == 3);
    // With so much room, only the staleness bound limits the replies that stand in.
    if (job.staleness() > 1 && job.seed() % 2 == 0) {
      job.set_standing_turns(true);
      job.set_rows_in_flight(64 * job.window_rows());
    }
  }

  AddMatrix(job, /*rows=*/0, /*width=*/1);
  const uint32_t most_shards = is_resized ? kResizedServers.back() : job.servers();
  pb::MatrixSpec& floats = AddMatrix(job, uint64_t{kFloatRowsPerShard} * most_shards, 1);
  floats.set_rule(pb::MatrixSpec::WINDOW_ADAGRAD);
  floats.set_learning_rate(0.1F);
  floats.set_beta(1);
  if (job.seed() % 5 == 0) {  // Replicas must also agree on momentum, and on the job's rows.
    floats.set_rule(pb::MatrixSpec::WINDOW_ADAM);
    floats.mutable_schedule()->set_rising_rows(100 * job.window_rows());
  }
  if (job.seed() % 5 == 1 && !overrides.trial) {
    floats.set_rule(pb::MatrixSpec::SHAMPOO);
    floats.set_width(3);
    floats.set_band_bits(2);
    floats.set_first_shard(1);
    floats.set_init_scale(0.1F);
  }
  const auto matrices = static_cast<int>(overrides.matrices.value_or(random.Between(3, 5)));
  if (overrides.elastic) {
    job.set_least_workers(random.Between(1, (job.workers() + 1) / 2));
    job.set_workers(job.workers() + 2);
  }
  const uint64_t tasks = job.workers() * (overrides.elastic ? kTasksOfSeat : 1);
  while (job.matrices_size() < matrices) {
    AddMatrix(job, tasks * ColumnsOf(job, overrides), kTallyWidth);
  }
  return job;
}

// Its min_count is what most ids reach with their last record, so one lost count shows.
void AddEmbeddingTable(pb::JobShape& job) {
  pb::MatrixSpec& matrix = AddMatrix(job, /*rows=*/0, /*width=*/3);
  matrix.set_rule(pb::MatrixSpec::ROWWISE_ADAGRAD);
  matrix.set_learning_rate(0.1F);
  matrix.set_bias_values(1);
  matrix.set_bfloat16(job.seed() % 4 != 0);
  matrix.set_init_scale(static_cast<float>(job.seed() % 3));
  matrix.set_min_count(3 * job.epochs());
  matrix.mutable_schedule()->set_rising_rows(50 * job.window_rows());
}

void UseSpans(pb::JobShape& job, uint64_t rows) {
  job.set_has_spans(true);
  pb::MatrixSpec& counts = *job.mutable_matrices(kRecordMatrix);
  counts.set_rows(rows);
  counts.set_width(kLaneCountsWidth);
}

}  // namespace

Scenario::Scenario(uint64_t seed, const Overrides& overrides)
    : trial(overrides.trial),
      store_cores(overrides.store_cores),
      server_speed(overrides.server_speed),
      store_password(overrides.store_password),
      join(overrides.join) {
  Random random(~seed);
  job = ChooseJob(random, overrides);
  columns = ColumnsOf(job, overrides);
  keeps_sample = !job.custom_worker() && job.seed() % 2 == 0;
  for (int matrix = 0; matrix < job.matrices_size(); ++matrix) {
    periods.push_back(matrix <= static_cast<int>(kFirstTally) ? 1 : random.Between(2, 5));
  }

  const uint64_t steps = overrides.steps.value_or(
      overrides.weather == Weather::kLasting ? 250 : random.OneOf({1, 20, 40, 40, 80, 80}));
  const uint32_t split_records = job.step_rows() * random.Between(1, 4);
  while (records * job.epochs() * 2 < steps * job.workers() * job.step_rows()) {
    const uint64_t begin = std::exchange(records, records + random.Between(0, split_records));
    plan.splits.push_back(Pack(Records{begin, records}));
  }
  plan.estimated_rows = records;
  for (uint32_t left = random.OneOf({0, 1, 5}); left > 0; --left) {
    plan.scoring.push_back({.split = Pack(Records{.end = left}), .closes = left > 3});
  }
  final_check = overrides.final_check;
  if (final_check)
    plan.scoring = {{.split = Pack(Records{.end = 7}), .closes = true, .reruns = true}};
  OrderSamples();
  step_time = random.OneOf<Duration>({2ms, 50ms, 200ms, 400ms});
  // A few workers may take turns, and a very long job's own steps can then outlast the limit.
  if (!trial) {
    job_limit = std::max<Duration>(job_limit, 2 * step_time * std::min(job.workers(), 8U) * steps);
  }

  const uint64_t draw = random.Below(20);
  weather = overrides.weather.value_or(draw == 0  ? Weather::kCalm
                                       : draw < 3 ? Weather::kMasterFaults
                                       : draw < 5 ? Weather::kBeyondPromise
                                                  : Weather::kStorm);
  continuation.allowed = job.seed() % 17 > 3 || weather >= Weather::kLostRings;
  if (ExpectsContinuations() && job.seed() % 17 < 8) continuation.after = 10s;
  if (continuation.allowed && !trial && weather != Weather::kLasting && job.seed() % 29 < 22) {
    continuation.save_every = std::array<Duration, 3>{100ms, 1s, 4s}[job.seed() % 29 % 3];
  }
  if (weather >= Weather::kLostRings) step_time = std::max<Duration>(step_time, 50ms);
  storm_time = random.Between(3s, 50s);
  world.network_delay = random.OneOf<Duration>({100us, 1ms, 10ms});
  world.work_delay = random.OneOf<Duration>({200us, 3ms, 20ms});
  world.break_after = random.OneOf<Duration>({3s, 10s, 15s});
  world.socket_bytes = random.OneOf({0, 4096, 1 << 20});
  store_delay = random.OneOf<Duration>({1ms, 10ms, 40ms});

  one_machine = job.workers() < 100 && random.OneIn(6) && !ExpectsContinuations();
  server_machines = one_machine ? 1 : job.servers() + random.Between(0, 2);
  const bool shared = one_machine || (job.workers() < 100 && random.OneIn(2));
  worker_machines = shared ? 0 : random.Between(job.workers() * 3 / 4 + 1, job.workers() + 2);
  cores = job.workers() < 100 ? random.OneOf({1, 8}) : 1;
  limits.uncommitted_bytes = random.OneOf({1, 2000, 32 << 20});
  limits.parked_bytes = random.OneOf({1, 400, 64 << 20});
  world.disk_block_bytes = random.OneOf({8, 64, 512});
  limits.reply_bytes = random.OneOf({1, 1000, 128 << 20});
  limits.full_entry_bytes = random.OneOf({64, 600, 1 << 20});
  limits.keys_in_one_poll = random.OneOf({1, 100'000});
  limits.sums_worth_an_entry = random.OneOf({1, 128 << 10});
  // The audit finds each step by its tally, which must stay in it.
  if (job.seed() % 2 == 0)
    limits.least_keys_to_sum = columns == job.servers() ? 2 : columns / 2 + 1;
  if (job.seed() % 3 != 0) limits.held_dealt_bytes = job.seed() % 3 == 1 ? 0 : 2000;
  if (job.seed() % 3 != 0) limits.least_bytes_to_forward = job.seed() % 3 == 1 ? 0 : 200;
  if (job.seed() % 5 < 2) limits.large_request_bytes = job.seed() % 5 == 0 ? 1 : 200;
  if (job.seed() % 4 == 0) limits.most_summed_bytes = 100;
  limits.unacknowledged_bytes = random.OneOf({8000, 16 << 20});
  limits.disk_read_bytes = random.OneOf({2000, 4 << 20});
  limits.snapshot_piece_bytes = random.OneOf({300, 1 << 20});
  // Half of the small clusters report as seldom as those of hundreds or thousands of machines.
  reports_per_second =
      !trial && job.workers() < 100 && random.OneIn(2) ? 1 : kOtherReportsPerSecond;
  // The audit expects exact counts, and among many more ids some would share one.
  if (!trial && records < 3000 && Mix64(job.seed()) % 3 == 0) AddEmbeddingTable(job);
  if (!trial && !job.custom_worker() && job.workers() < 100 && Mix64(job.seed()) % 2 == 0) {
    UseSpans(job, records * columns);
  }
  if (!trial && weather >= Weather::kStorm && job.seed() % 11 < 2) domains = 2 + job.seed() % 11;
  shards_grow = !trial && weather >= Weather::kStorm && job.workers() < 100 && job.seed() % 13 < 2;
  if (!trial && weather != Weather::kLasting) {
    has_parent = job.seed() % 19 < 6;
    if (job.seed() % 23 < 8) limits.large_snapshot_bytes = 0;
  }
  if (!trial && weather != Weather::kLasting && !overrides.with_costs && job.seed() % 29 < 14) {
    weights_have_threads = true;
    limits.least_bytes_to_queue = job.seed() % 29 < 10 ? 0 : 300;
    if (job.seed() % 31 < 10) limits.most_queued_bytes = 3000;
  }
  if (trial) SetUpTrial(overrides);
  if (trial || overrides.with_costs) world.costs = overrides.costs;
  if (overrides.spread) SpreadReplicas(random);
  if (overrides.elastic && !trial) cores = std::min(cores, 2U);  // So that seats are scarce.
  if (overrides.two_jobs) ShareCluster(random);
  if (IsNotice(overrides.damage)) weather = Weather::kLasting;
  // A worker of `deep` takes all cores of its machine, so servers have to move in beside one.
  if (hosts_steal() && !overrides.elastic && !two_jobs && job.seed() % 3 == 0)
    job.set_threads(cores);
  if (weather != Weather::kLasting) return;
  using enum LastingDamage;
  damage = overrides.damage.value_or(
      random.OneOf({kTightRoom, kTightRoom, kTightRoom, kSharedMachines, kCuts, kCuts, kCutRack,
                    kUnmounted, kStaggeredReturns, kSlowCopies, kSlowCopies}));
  SetUpForDamage(*this, random);
}

void Scenario::OrderSamples() {
  std::erase_if(plan.scoring, [](const WorkPlan::Scoring& order) { return order.settles; });
  for (uint32_t shard = 0; keeps_sample && shard < job.servers(); ++shard) {
    plan.scoring.push_back({.split = Pack(Records{.kept_by = shard}), .settles = true});
  }
}

Scenario Scenario::StartingFrom(const pb::SavePoint* base) const {
  Scenario next = *this;
  if (base == nullptr) return next;
  next.job = ShapedBy(job, *base);
  *next.job.mutable_base() = *base;
  next.OrderSamples();
  return next;
}

// Mostly there is room for both jobs. Otherwise one waits, or is suspended.
void Scenario::ShareCluster(Random& random) {
  two_jobs = true;
  weather = std::min(weather, Weather::kStorm);
  one_machine = false;
  priority = random.Below(2);
  server_machines = job.servers() + random.Between(2, 7);
  if (worker_machines > 0) worker_machines += random.Between(2, 6);
  master_machines = random.OneOf({0, 0, 2, 3});
  if (cores == 1 && random.OneIn(2)) cores = 2;
  if (worker_machines == 0 && random.OneIn(4)) max_cores = cores * std::max(job.servers() + 1, 5U);
  step_time = std::max<Duration>(step_time, 200ms);
}

Scenario Scenario::ChooseSecondJob() const {
  Scenario second(job.seed(), {.weather = weather, .elastic = IsElastic(job), .two_jobs = true});
  second.job.set_id("simulated too");
  second.max_cores = 0;
  if (damage) {
    second.priority = 0;
    second.limits = limits;
    second.job.set_snapshot_log_bytes(job.snapshot_log_bytes());
  }
  second.continuation.save_every.reset();
  return second;
}

// A job keeps its layout when machines leave, so there may be far fewer of them than replicas.
void Scenario::SpreadReplicas(Random& random) {
  job.set_spread_replicas(true);
  workers_hold_replicas = trial || random.OneIn(2);
  if (trial) return;
  one_machine = false;
  const uint32_t roomy = ShardMap(job).servers() + 3;
  server_machines = random.OneIn(2) ? roomy : random.Between(job.replicas(), roomy);
}

// Like the full night: the runtime's own limits, long steps, and a few spare machines.
void Scenario::SetUpTrial(const Overrides& overrides) {
  job.set_replicas(std::min(job.servers(), 3U));
  job.set_staleness(5);
  job.set_rows_in_flight(0);
  job.set_report_interval_ms(1000);
  job.set_snapshot_log_bytes(1 << 30);
  step_time = std::max<Duration>(2s, 700us * job.workers());  // Or servers could not keep up.
  if (overrides.step_ms) step_time = *overrides.step_ms * 1ms;
  weather = Weather::kCalm;
  world = {.network_delay = 1ms,
           .batch_delay = 4us * job.workers(),  // Fewer polls keep large runs affordable.
           .break_after = 10s,
           .socket_bytes = 1 << 20,
           .disk_block_bytes = 512};
  store_delay = 2ms;
  one_machine = false;
  const bool has_spares = trial != Trial::kSmallRing && trial != Trial::kLostBeforeStart;
  server_machines = job.servers() + (has_spares ? 4 : 0);
  master_machines = trial == Trial::kLostDelegates ? 10 : 3;
  const uint32_t others = server_machines + master_machines;
  worker_machines = std::max(job.workers() + 4 + others, overrides.machines.value_or(0)) - others;
  cores = 1;
  limits = {.least_keys_to_sum = limits.least_keys_to_sum};
  if (trial != Trial::kPreemption) return;
  // Like the deep night: large machines that run both roles, and no slack to hide a stall in. A
  // sixth of them stay off until others are lost.
  server_machines = overrides.machines.value_or(job.workers()) * 6 / 5;
  worker_machines = 0;
  cores = 8;
  job.set_custom_worker(false);
  job.set_staleness(1);
  job.set_rows_in_flight(job.window_rows());
  job.set_standing_turns(false);
}

std::string Scenario::Describe() const {
  constexpr std::array kWeathers = {
      "calm",     "master faults",  "storm",      "beyond the promise", "rollback",
      "one loss", "lasting damage", "lost rings", "patience",           "resizes"};
  return absl::StrFormat(
      "%s; %d workers, %d servers, %d copies, %d matrices, staleness %d; %d+%d machines; "
      "%d records in %d splits, %d epochs, %d lanes; steps of %d ms; reports every %d ms; network "
      "%d us, "
      "disk %d us",
      kWeathers[static_cast<size_t>(weather)], job.workers(), job.servers(), job.replicas(),
      matrices(), job.staleness(), server_machines, worker_machines, records, plan.splits.size(),
      job.epochs(), job.has_spans() ? 2 : 1, step_time / 1ms, job.report_interval_ms(),
      world.network_delay / 1us, world.work_delay / 1us);
}

}  // namespace nightjar::sim
