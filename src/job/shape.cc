#include "job/shape.h"

#include <algorithm>

namespace nightjar {
namespace {

bool RunsProgram(const pb::JobSpec& job) {
  return job.model() == pb::JobSpec::CUSTOM || job.model() == pb::JobSpec::TORCH;
}

// A list counts as one entry. journal/bugs/deep-workers-outgrow-their-machine.md has the
// measurements.
uint64_t DeepWorkerBytes(const pb::JobSpec& job, uint64_t rows) {
  constexpr uint64_t kWithoutRows = uint64_t{100} << 20;
  constexpr uint64_t kPerNetworkWeight = 60;
  constexpr uint64_t kPerEntry = 67;
  uint64_t weights = 0;
  uint64_t width = 0;
  for (const pb::MatrixSpec& matrix : job.matrices()) {
    weights += matrix.rows() * matrix.width();
    if (matrix.rows() == 0) width += matrix.width();
  }
  const uint64_t entries = rows * std::max(job.input().columns_size(), 1);
  return kWithoutRows + kPerNetworkWeight * weights +
         entries * (kPerEntry + 2 * width) * LotsOfWorker(job) / 2;
}

// docs/reference/sizing.md has the measurements. Other models were measured only on Criteo's rows.
uint64_t WorkerBytes(const pb::JobSpec& job) {
  constexpr uint64_t kWithoutRows = uint64_t{34} << 20;
  // A job of an earlier release was admitted with less, and must still fit its machines.
  constexpr uint64_t kEarlierBytesOfRow = 358;
  const uint64_t of_row =
      job.bytes_of_step_row() > 0 ? job.bytes_of_step_row() : kEarlierBytesOfRow;
  const uint64_t rows = uint64_t{job.step_rows()} * std::max(job.span_steps(), 1U);
  if (job.model() == pb::JobSpec::DEEP) return DeepWorkerBytes(job, rows);
  const bool is_known = !RunsProgram(job) && job.input().format() == pb::InputSpec::CRITEO;
  return is_known ? kWithoutRows + of_row * rows : 0;
}

}  // namespace

pb::JobShape ShapeOf(const pb::JobSpec& job) {
  pb::JobShape shape;
  shape.set_id(job.id());
  shape.set_workers(job.workers());
  shape.set_least_workers(job.least_workers());
  shape.set_servers(job.servers());
  shape.set_replicas(job.replicas());
  shape.set_spread_replicas(job.spread_replicas());
  shape.set_small_rings(job.small_rings());
  shape.set_staleness(job.staleness());
  *shape.mutable_matrices() = job.matrices();
  shape.set_window_rows(job.window_rows());
  shape.set_window_is_a_clock(job.window_is_a_clock());
  shape.set_seed(job.seed());
  shape.set_rows_in_flight(job.rows_in_flight());
  shape.set_standing_turns(job.standing_turns());
  shape.set_epochs(job.epochs());
  shape.set_step_rows(job.step_rows());
  shape.set_report_interval_ms(job.report_interval_ms());
  shape.set_snapshot_log_bytes(job.snapshot_log_bytes());
  shape.set_custom_worker(RunsProgram(job));
  shape.set_reads_files(job.inputs().files() > 0);
  shape.set_max_damaged_share(job.input().max_damaged_share());
  shape.set_has_spans(job.span_steps() > 1);
  shape.set_squared_loss(job.model() == pb::JobSpec::MF);
  for (const pb::Output& output : job.input().outputs())
    shape.add_outputs(output.SerializeAsString());
  shape.set_threads(job.threads());
  shape.set_worker_bytes(WorkerBytes(job));
  return shape;
}

}  // namespace nightjar
