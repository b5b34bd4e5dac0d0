#include "registry/model_io/export.h"

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include <chrono>
#include <thread>

#include "base/storage_progress.h"
#include "io/os/process.h"
#include "job/shape.h"
#include "registry/model_io/chains.h"
#include "registry/model_io/checked_file.h"
#include "registry/model_io/cleaning.h"
#include "registry/model_io/features.h"
#include "registry/model_io/model_folder.h"
#include "registry/model_io/probe.h"
#include "registry/model_io/reviser_turns.h"
#include "registry/model_io/storage_patience.h"
#include "registry/model_io/version_rows.h"
#include "registry/model_io/versions.h"
#include "registry/model_io/warm_start.h"
#include "registry/model_io/write_parts.h"

namespace nightjar {
namespace {

std::string TalliesUrl(const pb::JobSpec& job, const pb::ModelPart& part) {
  return JoinUrl(job.out(), part.name() + ".tallies");
}

// A large shard goes to remote storage as several parts at once, which may lie on different hosts.
uint32_t PartsOfShard(const pb::JobSpec& job) {
  constexpr uint64_t kRowsWorthAPart = 20'000'000;
  constexpr uint32_t kMostOfShard = 8;
  constexpr uint32_t kMostOfModel = 256;
  // Parts are laid out like more shards, which holds only for keys that are dealt in turn.
  if (!IsRemoteUrl(job.out()) || !std::ranges::all_of(job.matrices(), IsDealtInTurn)) return 1;
  const ShardMap map(job);
  uint64_t rows = 0;
  for (const pb::MatrixSpec& matrix : job.matrices()) rows += map.RowsIn(matrix, 0);
  const uint32_t most = std::clamp(kMostOfModel / map.shards(), 1U, kMostOfShard);
  return std::clamp<uint64_t>(rows / kRowsWorthAPart, 1, most);
}

}  // namespace

absl::Status PrepareModelFolders(pb::JobSpec& job) {
  NJ_RETURN_IF_ERROR(CheckMatrices(ShapeOf(job)));
  if (FolderOf(job.out()) != job.out()) {
    return absl::InvalidArgumentError("--out must name a model's folder, not one of its versions");
  }
  uint64_t parent_bytes = 0;
  if (!job.init().empty()) {
    const absl::StatusOr<std::string> parent = CheckWarmStart(job);
    if (!parent.ok()) return SuggestRollback(parent.status(), job.init());
    job.set_init_job(*parent);
    NJ_ASSIGN_OR_RETURN(const Manifest manifest, ReadManifest(job.init()));
    job.set_init_version(manifest.number);
    parent_bytes = std::max(WholeBytes(manifest.index, PartKind::kWeights),
                            WholeBytes(manifest.index, PartKind::kState));
  }
  const absl::StatusOr<Manifest> current = ReadManifest(job.out());
  if (!absl::IsNotFound(current.status())) NJ_RETURN_IF_ERROR(current.status());
  if (!job.has_current_job_at_start()) {
    job.set_current_job_at_start(current.ok() ? current->job().id() : "");
  }
  // The clock orders unpublished jobs; the models in place outrank a clock that is behind.
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  job.set_generation(std::chrono::duration_cast<std::chrono::microseconds>(now).count());
  job.set_parts_of_shard(PartsOfShard(job));
  NJ_RETURN_IF_ERROR(ProbeOutput(job, parent_bytes));

  NJ_RETURN_IF_ERROR(RestoreLostReport(job.out()));
  NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(job.out()));
  NJ_RETURN_IF_ERROR(SuggestRollback(folder.damage(), job.out()));
  NJ_RETURN_IF_ERROR(YieldToRevisers(folder));
  if (job.init() == job.out()) {
    job.set_expected_job(job.init_job());
  } else if (FolderOf(job.init()) == job.out()) {
    job.set_expected_job(folder.current() != nullptr ? folder.current()->job().id() : "");
  }
  job.set_generation(std::max(job.generation(), folder.HighestGeneration() + 1));
  NJ_ASSIGN_OR_RETURN(const bool may_be_delta, MayExtendChain(folder, job));
  if (!may_be_delta) job.set_whole_version(true);
  // Now rather than at publication, so that the copy is on disk by then even on a web server.
  NJ_RETURN_IF_ERROR(folder.SaveCurrentAsVersion());
  return folder.SaveHistory();
}

absl::Status OutwaitStorage(const std::string& task, absl::FunctionRef<absl::Status()> attempt) {
  for (StoragePatience patience(kStoragePatience);;) {
    const Time started = Time::clock::now();
    absl::Status status = attempt();
    if (!IsTransient(status) ||
        !patience.AllowsAnotherTry(started, Time::clock::now(), CurrentStorageProgress().last)) {
      return status;
    }
    spdlog::warn("{} again: {}", task, status.ToString());
    std::this_thread::sleep_for(1s);
  }
}

absl::StatusOr<pb::ModelPart> ExportPart(const pb::JobSpec& job, ShardId shard, ServerId server,
                                         AttemptNumber attempt, const Weights& weights,
                                         float bias_shift) {
  if (ShardMap(job).ShardOf(job.matrices(kBiasMatrix), kBiasKey) != shard) bias_shift = 0;
  std::vector<pb::ModelPart> parts(std::max(job.parts_of_shard(), 1U));
  // A store that is restored gives out the same attempts again, and their files may be published.
  const std::string unique = RandomHex(8);
  for (uint32_t number = shard.value(); pb::ModelPart & part : parts) {
    part.set_shard(number);
    part.set_name(absl::StrFormat("%s/%sshard%d-server%d-attempt%d-%s", std::string(kPartsFolder),
                                  JobPrefix(job), number, server, attempt, unique));
    number += ShardMap(job).shards();
  }
  const ShardRows rows{job, weights, parts.size(), bias_shift};
  absl::StatusOr<std::vector<DeltaPlan>> plans;
  NJ_RETURN_IF_ERROR(OutwaitStorage(absl::StrFormat("exporting shard %d", shard), [&] {
    if (!plans.ok()) plans = PlanDeltas(rows, parts);
    return plans.ok() ? WriteParts(rows, *plans, parts) : plans.status();
  }));
  pb::ModelPart first = parts.front();
  first.mutable_others()->Add(parts.begin() + 1, parts.end());
  return first;
}

absl::Status ExportTallies(const pb::JobSpec& job, pb::ModelPart& part, ByteView tallies) {
  part.set_tallies_checksum(FileChecksum(tallies));
  return OutwaitStorage("exporting the tallies",
                        [&] { return WriteChecked(TalliesUrl(job, part), tallies); });
}

absl::StatusOr<Tallies> ReadTallies(const pb::JobSpec& job, const pb::ModelPart& part) {
  const auto bytes = ReadChecked(TalliesUrl(job, part), [&](const std::string& read) {
    return !part.has_tallies_checksum() || FileChecksum(read) == part.tallies_checksum();
  });
  if (absl::IsNotFound(bytes.status())) {
    return absl::DataLossError(PublicUrl(TalliesUrl(job, part)) +
                               " is missing; every machine must see the same output folder");
  }
  NJ_RETURN_IF_ERROR(bytes.status());
  Tallies tallies;
  tallies.Add(*bytes);
  return tallies;
}

}  // namespace nightjar
