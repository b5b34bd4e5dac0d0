// Jobs, messages and frame parsing for this folder's tests.
#pragma once

#include <absl/strings/str_cat.h>

#include "core/protocol/control.h"
#include "core/session/session.h"

namespace nightjar::testing {

constexpr MatrixId kDense = 0;   // 1000 rows of one float.
constexpr MatrixId kWide = 1;    // Sparse rows of three floats.
constexpr MatrixId kCounts = 2;  // Sparse integers.

inline pb::JobShape TestJob(uint32_t shards) {
  pb::JobShape job;
  job.set_id("job");
  job.set_workers(2);
  job.set_servers(shards);
  job.set_staleness(1);
  job.set_report_interval_ms(1000);
  for (const char* name : {"dense", "wide", "counts"}) {
    job.add_matrices()->set_name(name);
    job.mutable_matrices()->rbegin()->set_width(1);
  }
  job.mutable_matrices(kDense)->set_rows(1000);
  job.mutable_matrices(kWide)->set_width(3);
  job.mutable_matrices(kCounts)->set_rule(pb::MatrixSpec::INTEGER_SUM);
  return job;
}

inline void Place(pb::Placement& placement, ShardId shard, ServerId server, uint64_t epoch,
                  const std::string& address) {
  pb::ServerAddress& located = *placement.add_servers();
  located.mutable_member()->set_server(server);
  located.mutable_member()->set_attempt(1);
  located.set_address(address);
  pb::ShardConfig& config = *placement.add_shards();
  config.set_shard(shard);
  config.set_epoch(epoch);
  config.set_term(epoch);
  *config.mutable_primary() = located.member();
}

struct StepCounts {
  uint32_t rows = 0;
  uint32_t skipped = 0;
};

// The ledger line of a shard that has saved `steps`, each of which ticked kDense.
inline pb::Control WelcomeAfter(ShardId shard, std::span<const Cursor> steps, uint64_t term = 1,
                                std::span<const StepCounts> counts = {}) {
  pb::Control message;
  pb::Welcome& welcome = *message.mutable_welcome();
  welcome.set_shard(shard);
  welcome.set_steps(steps.size());
  welcome.set_term(term);
  for (const TaskClock clock : {steps.size(), 0UL, 0UL}) welcome.add_clocks(clock);
  for (StepNumber number = 0; number < steps.size(); ++number) {
    const StepCounts count = number < counts.size() ? counts[number] : StepCounts();
    const StepSummary summary{steps[number], count.rows, count.skipped};
    pb::SavedStep& saved = *welcome.add_recent();
    saved.set_number(number);
    saved.set_summary(std::string(AsBytes(std::span(&summary, 1))));
    saved.add_ticked(kDense);
  }
  return message;
}

struct Request {
  RequestHeader header;
  std::optional<StepHeader> step;
  ReadId read = 0;
  Bytes step_sections;
  Bytes read_sections;
};

inline Request ParseRequest(ByteView payload) {
  ByteReader reader(payload);
  Request request{reader.Take<RequestHeader>().value()};
  ByteReader step(reader.TakePadded(request.header.step_bytes).value());
  ByteReader read(reader.TakePadded(request.header.read_bytes).value());
  NJ_CHECK(reader.done());
  request.step = step.Take<StepHeader>();
  request.read = read.Take<ReadHeader>().value_or(ReadHeader()).id;
  request.step_sections = Bytes(step.rest());
  request.read_sections = Bytes(read.rest());
  return request;
}

}  // namespace nightjar::testing
