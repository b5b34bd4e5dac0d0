// The server role: the shard state machines on real sockets and a real disk.
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <filesystem>
#include <new>
#include <random>

#include "base/storage_progress.h"
#include "base/time_spent.h"
#include "cli/commands/commands.h"
#include "core/replica/server.h"
#include "io/net/agent_channel.h"
#include "io/net/event_loop.h"
#include "io/os/loopback.h"
#include "io/os/machine.h"
#include "io/os/open_file_limit.h"
#include "io/os/posix_disk.h"
#include "io/os/process.h"
#include "job/carried.h"
#include "registry/model_io/export.h"
#include "registry/model_io/read_back.h"
#include "registry/model_io/save_points.h"
#include "registry/model_io/warm_start.h"

namespace nightjar {
namespace {

absl::StatusOr<std::string> ExportShard(const pb::JobSpec& job, const pb::ProcessId& self,
                                        ReadFrom source, const FinishedShard& shard) {
  const float shift = Carried<pb::Calibration>(shard.settlement).bias_shift();
  NJ_ASSIGN_OR_RETURN(pb::ModelPart part,
                      ExportPart(job, shard.id, self.id(), self.attempt(), shard.weights, shift));
  NJ_RETURN_IF_ERROR(OutwaitStorage("reading the exported part back",
                                    [&] { return ReadPartBack(job.out(), part, source); }));
  if (shard.id == kTallyKeeper) NJ_RETURN_IF_ERROR(ExportTallies(job, part, shard.keyed_counters));
  return part.SerializeAsString();
}

// This server's, by shard. They stay mapped until the process ends.
absl::StatusOr<SyncNote*> MapSyncNotes(const Descriptor& file, const pb::Launch& launch) {
  const ShardMap map(launch.job());
  const size_t bytes = size_t{map.servers()} * map.shards() * sizeof(SyncNote);
  void* notes = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (notes == MAP_FAILED || ftruncate(file.get(), static_cast<off_t>(bytes)) != 0) {
    return absl::ErrnoToStatus(errno, "cannot share memory with the agent");
  }
  return static_cast<SyncNote*>(notes) + size_t{launch.process().id()} * map.shards();
}

uint64_t FreeBytesIn(const std::string& folder) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(folder, error);
  return error ? 0 : space.available;
}

ServerSetup SetupFor(const pb::Assignment& assignment, std::string address, ReadFrom source,
                     SyncNote* notes) {
  const pb::Launch& launch = assignment.launch();
  const pb::JobSpec job = JobOf(launch);
  const pb::ProcessId& self = launch.process();
  const auto resharder = std::make_shared<Resharder>(job, self.id(), Resharder::Limits());
  return {
      .job = launch.job(),
      .id = self.id(),
      .attempt = self.attempt(),
      .address = std::move(address),
      .seed = std::random_device()(),
      .initial_weights =
          [job, resharder](ShardId shard) {
            absl::StatusOr<std::unique_ptr<Weights>> weights;
            OutwaitStorage("reading --init", [&] {
              weights = InitialWeights(job, shard, resharder.get());
              return weights.status();
            }).IgnoreError();
            return weights;
          },
      .export_part = std::bind_front(ExportShard, job, self, source),
      .create_part = std::bind_front(CreateSavePart, job),
      .open_part = std::bind_front(OpenSavePart, job, launch.job().base().resizes()),
      .free_disk_bytes = std::bind_front(FreeBytesIn, assignment.state_dir()),
      .check_out = std::bind_front(CheckOutIsMounted, job),
      .storage_progress = [] { return CurrentStorageProgress().last; },
      .sync_note = [notes](ShardId shard) -> SyncNote& { return notes[shard]; },
      .initial_weights_are_stored = !job.init().empty() || job.has_vectors() || job.has_module(),
      .offload = RunOnNewThread,
  };
}

// On a lone core, more threads would only take turns. A primary that numbers rows, as for fm and
// mf, waits for its thread at every step, and those jobs took 5% more processor time with threads.
// The packed tables of lr have little to do for a step, and threads cost those servers 9%.
// See journal/server-threads.md.
bool WantsWeightsThreads(const pb::JobShape& job, uint32_t cores) {
  return cores > 1 && std::ranges::none_of(job.matrices(), NumbersItsRows) &&
         !std::ranges::all_of(job.matrices(), IsPacked);
}

absl::Status Serve() {
  TuneProcess();
  std::set_new_handler(FailOutOfMemory);
  NJ_ASSIGN_OR_RETURN(const auto agent, AgentChannel::AwaitAssignment());
  StartCountingTime();
  OutlastSigtermWhileAgentDrains();
  const pb::Assignment& assignment = agent->assignment();
  NJ_RETURN_IF_ERROR(CheckOpenFileLimit(assignment.launch().job()));
  NJ_ASSIGN_OR_RETURN(const auto disk, OpenPosixDisk(assignment.state_dir()));
  const auto loop = EventLoop::Create(assignment.secret());
  NJ_ASSIGN_OR_RETURN(const std::string address, loop->Listen(assignment.listen()));
  spdlog::info("server {} attempt {} listens on {}", assignment.launch().process().id(),
               assignment.launch().process().attempt(), address);

  // On one machine, whoever loads the model reads the same cache.
  const ReadFrom source = IsLoopback(address) ? ReadFrom::kCacheOrStorage : ReadFrom::kStorage;
  NJ_ASSIGN_OR_RETURN(SyncNote* const notes, MapSyncNotes(agent->TakeNotes(), assignment.launch()));
  ServerSetup setup = SetupFor(assignment, address, source, notes);
  if (WantsWeightsThreads(setup.job, DescribeMachine(assignment.state_dir()).cores())) {
    setup.run_beside = RunOnLanesOf(*loop);
  }
  const auto server = Server::Create(std::move(setup), *loop, *disk, *loop);
  server->SetAgent(loop->Adopt(agent->TakeLink()));
  loop->Drive(*server, [&] { return server->dismissal().has_value(); });
  spdlog::info("dismissed: {}", *server->dismissal());
  // Nothing needs a clean end, and its successor should not wait for a snapshot or an export.
  std::_Exit(0);
}

}  // namespace

void AddServerCommand(CLI::App& app) {
  SetAction(app.add_subcommand("server", "Hold shards for an agent")->group(""), Serve);
}

}  // namespace nightjar
