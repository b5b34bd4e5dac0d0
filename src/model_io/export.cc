#include "model_io/export.h"

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include <chrono>
#include <thread>

#include "model_io/cleaning.h"
#include "model_io/model_folder.h"
#include "model_io/part_file.h"
#include "model_io/probe.h"
#include "model_io/warm_start.h"

namespace nightjar {

absl::Status PrepareModelFolders(pb::JobSpec& job) {
  NJ_RETURN_IF_ERROR(CheckMatrices(job));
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
    for (const pb::ModelPart& part : manifest.index.parts()) {
      parent_bytes += std::max(part.bytes(), part.state_bytes());
    }
  }
  const absl::Status readable = ReadManifest(job.out()).status();
  if (!absl::IsNotFound(readable)) NJ_RETURN_IF_ERROR(readable);
  // The clock orders unpublished jobs; the models in place outrank a clock that is behind.
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  job.set_generation(std::chrono::duration_cast<std::chrono::microseconds>(now).count());
  NJ_RETURN_IF_ERROR(ProbeOutput(job, parent_bytes));

  NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(job.out()));
  job.set_generation(std::max(job.generation(), folder.HighestGeneration() + 1));
  // Now rather than at publication, so that the copy is on disk by then even on a web server.
  return folder.SaveCurrentAsVersion();
}

absl::Status OutwaitStorage(const std::string& task, absl::FunctionRef<absl::Status()> attempt) {
  const Time deadline = Time::clock::now() + kStoragePatience;
  while (true) {
    absl::Status status = attempt();
    if (!IsTransient(status) || Time::clock::now() > deadline) return status;
    spdlog::warn("{} again: {}", task, status.ToString());
    std::this_thread::sleep_for(1s);
  }
}

absl::StatusOr<pb::ModelPart> ExportPart(const pb::JobSpec& job, ShardId shard, ServerId server,
                                         AttemptNumber attempt, const Weights& weights) {
  pb::ModelPart part;
  part.set_shard(shard);
  part.set_name(absl::StrFormat("%s/%sshard%d-server%d-attempt%d", std::string(kPartsFolder),
                                JobPrefix(job), shard, server, attempt));
  NJ_RETURN_IF_ERROR(OutwaitStorage(absl::StrFormat("exporting shard %d", shard),
                                    [&] { return WritePart(job, weights, part); }));
  return part;
}

}  // namespace nightjar
