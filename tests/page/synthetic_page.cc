// Serves the real page for a made-up, stalled job of full size, whose every name is markup.
// Prints the page's link. rows_trained counts the queries so far.
#include <absl/strings/str_cat.h>
#include <unistd.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "cluster/status/page_server.h"
#include "io/os/process.h"

namespace nightjar {
namespace {

constexpr int kTasks = 800, kServers = 64, kMatrices = 20, kStraggler = 417, kSlowest = 63;

std::string Name(const char* kind, int number) { return absl::StrCat("<b>", kind, number, "</b>"); }

pb::JobRecord Job() {
  pb::JobRecord record;
  (*record.mutable_options())["data"] = Name("data", 0);
  pb::JobSpec& job = *record.mutable_spec();
  job.set_id(RandomHex(8));
  job.set_out(Name("out", 0));
  job.set_replicas(3);
  job.set_staleness(4);
  for (int matrix = 0; matrix < kMatrices; ++matrix)
    job.add_matrices()->set_name(Name("matrix", matrix));
  return record;
}

void AddProcesses(pb::JobStatus& status) {
  for (int id = 0; id < kTasks; ++id) {
    pb::ProcessStatus& task = *status.add_tasks();
    task.set_id(id);
    task.set_host(Name("host", id));
    task.set_pid(id % 300 == 99 ? 0 : 1000 + id);
    task.set_steps(id == kStraggler ? 695 : 700 - id * id / 7 % 3);
    task.set_work_ms_per_step(id == kSlowest ? 15 : 20 + id % 7);  // It takes small steps.
    task.set_rows_per_second(id == kSlowest ? 5e3 : 2e4 + id % 7 * 1e3);
    task.set_rows_per_work_second(2 * task.rows_per_second());
    task.mutable_clocks()->Resize(kMatrices, task.steps());
  }
  for (int id = 0; id < kServers; ++id) {
    status.add_servers()->set_id(id);
    pb::ShardStatus& shard = *status.add_shards();
    shard.set_id(id);
    shard.set_primary(id);
    if (id == 30) shard.set_shortage("shard 30 has 2 of 3 copies: server 32 needs a machine");
    shard.set_serving(id != 9);
    shard.set_keys_per_second(4e6 + id * 37 % 20 * 2e5);
    for (int copy = 0; copy < (id == 30 ? 2 : 3); ++copy) shard.add_in_sync((id + copy) % kServers);
  }
}

pb::JobStatus Status() {
  pb::JobStatus status;
  status.set_state(pb::JobStatus::RUNNING);
  status.set_explanation(
      absl::StrCat("task 417 on ", Name("host", kStraggler), " has been silent for 3 s"));
  status.set_seconds(480);
  status.set_progress(0.75);
  status.set_rows_skipped(1);
  status.add_damaged(Name("file", 0));
  AddProcesses(status);
  for (uint64_t i = 1; i <= 240; ++i) {
    pb::Sample& sample = *status.add_history();
    sample.set_seconds(2.0 * static_cast<double>(i));
    sample.set_rows(40'000'000 * i);
    status.set_loss_sum(status.loss_sum() + 4e7 * (0.44 + 1 / (sample.seconds() + 10)));
    sample.set_loss_sum(status.loss_sum());
    sample.set_weight(static_cast<double>(sample.rows()));
  }
  status.mutable_replaced_by_cause()->Resize(pb::Replacement::UNREACHABLE, 0);
  status.add_replaced_by_cause(200);
  for (int i = 0; i < 200; ++i) {
    pb::Replacement& old = *status.add_timeline();
    old.set_seconds(100 + 80 * (i % 4));
    old.set_host(Name("host", i));
    old.set_detail(Name("detail", i) + " has sent no report for 3 s, although its agent has");
    old.set_cause(pb::Replacement::UNREACHABLE);
  }
  return status;
}

}  // namespace
}  // namespace nightjar

int main() {
  using namespace nightjar;
  TuneProcess();
  pb::JobStatus status = Status();
  const auto page =
      PageServer::Start({}, {}, "secret", Job(), [&](const PageServer::Answer& answer) {
        status.set_rows_trained(status.rows_trained() + 1);
        answer(status, JobList::array());
      });
  NJ_CHECK(page.ok());
  std::cout << "http://" << (*page)->address() << "/" << std::endl;
  pause();
}
