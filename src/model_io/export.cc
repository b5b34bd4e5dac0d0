#include "model_io/export.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include <chrono>
#include <filesystem>
#include <thread>

#include "blob/parallel.h"
#include "model_io/manifest.h"
#include "model_io/part_file.h"
#include "model_io/swap_file.h"
#include "model_io/warm_start.h"

namespace nightjar {
namespace {

// Sums merged in another order differ by about this share, and must pass or fail the gate alike.
constexpr double kLossRounding = 1e-9;

std::string NameOf(const std::string& url) { return url.substr(url.rfind('/') + 1); }

// A part's name starts with its generation, which tells cleaning what can never be published.
std::string PartPrefix(const pb::JobSpec& job) {
  return absl::StrFormat("%d-%s-shard", job.generation(), job.id());
}

std::optional<uint64_t> GenerationOf(const std::string& name) {
  uint64_t generation = 0;
  if (name.find("-shard") == std::string::npos ||
      !absl::SimpleAtoi(name.substr(0, name.find('-')), &generation)) {
    return std::nullopt;
  }
  return generation;
}

template <typename Parts>
std::vector<PartFile> FilesOf(const std::string& folder, const Parts& parts) {
  std::vector<PartFile> files;
  for (const pb::ModelPart& part : parts) {
    files.push_back(FileOf(folder, part, PartKind::kWeights));
    files.push_back(FileOf(folder, part, PartKind::kState));
  }
  return files;
}

absl::Status PassGate(const pb::JobSpec& job, const Report& report,
                      const std::optional<Manifest>& previous) {
  if (job.max_loss() == 0 && !job.no_worse()) return absl::OkStatus();
  const auto refuse = [&](const std::string& why) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the quality gate left %s unchanged: %s", job.out(), why));
  };
  const std::optional<double> loss = report.eval ? report.eval->loss() : std::nullopt;
  if (!loss) return refuse("there is no held-out score");
  const auto exceeds = [&](double limit) { return !(*loss <= limit * (1 + kLossRounding)); };
  if (job.max_loss() != 0 && exceeds(job.max_loss())) {
    return refuse(absl::StrFormat("the held-out loss is %g, above %g", *loss, job.max_loss()));
  }
  if (job.no_worse() && previous && previous->loss && exceeds(*previous->loss)) {
    return refuse(absl::StrFormat("the held-out loss is %g, and the previous model's was %g", *loss,
                                  *previous->loss));
  }
  return absl::OkStatus();
}

absl::Status CheckPartsArrived(const std::vector<PartFile>& files) {
  const absl::Status status =
      ForEachInParallel(files.size(), [&](size_t i) { return FindPartFile(files[i]).status(); });
  if (!absl::IsDataLoss(status)) return status;
  return absl::DataLossError(
      absl::StrFormat("%s; every machine must see the same output folder", status.message()));
}

// A web server that redirects parts to other hosts does not list them, so those hosts are asked
// too.
std::vector<std::string> HomesOf(const std::string& folder, const std::vector<PartFile>& files) {
  if (!IsWebUrl(folder)) return {folder};
  std::vector<std::string> homes(files.size() + 1, JoinUrl(folder, ""));
  ForEachInParallel(files.size(), [&](size_t i) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(const std::string url, LocateWebBlob(files[i].url));
    homes[i] = url.substr(0, url.rfind('/') + 1);
    return absl::OkStatus();
  }).IgnoreError();
  std::ranges::sort(homes);
  homes.erase(std::unique(homes.begin(), homes.end()), homes.end());
  return homes;
}

// Includes the drafts of killed servers, which are hidden: ".<part's name>.draft-...".
std::vector<std::string> ListNames(const std::string& folder, const std::vector<PartFile>& known) {
  std::vector<std::string> names;
  if (IsRemoteUrl(folder)) {
    const std::vector<std::string> homes = HomesOf(folder, known);
    std::vector<std::vector<BlobInfo>> listings(homes.size());
    ForEachInParallel(homes.size(), [&](size_t i) {
      listings[i] = ListBlobs(homes[i]).value_or(std::vector<BlobInfo>());
      return absl::OkStatus();
    }).IgnoreError();
    for (const std::vector<BlobInfo>& listing : listings) {
      for (const BlobInfo& blob : listing) names.push_back(NameOf(blob.url));
    }
  } else {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(folder, error), end; entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
  }
  return names;
}

// Tries `known` as well as what a listing shows, as a plain HTTP server may give none. A failure
// only leaves files for the next job to remove.
void RemoveParts(const std::string& folder, const std::vector<PartFile>& known,
                 const std::function<bool(const std::string& name)>& is_dead) {
  const std::string parts_folder = JoinUrl(folder, kPartsFolder);
  std::vector<std::string> names = ListNames(parts_folder, known);
  for (const PartFile& file : known) names.push_back(NameOf(file.url));
  std::erase_if(names, [&](const std::string& name) {
    return !is_dead(name.substr(name.starts_with('.') ? 1 : 0));
  });
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  const absl::Status status = ForEachInParallel(
      names.size(), [&](size_t i) { return RemoveBlob(JoinUrl(parts_folder, names[i])); });
  if (!status.ok()) spdlog::warn("old model files remain: {}", std::string(status.message()));
}

// Safe however late it runs: once `live` is published, nothing else up to its generation can be.
void RemoveOlderParts(const pb::JobSpec& job, const std::vector<PartFile>& live,
                      std::vector<PartFile> known) {
  // Except on a server that ignores conditional writes, where another master of this job may yet
  // swap in its own parts. They hold the same weights, so it is enough to leave them there.
  const uint64_t limit = job.generation() + (IsRemoteUrl(job.out()) ? 0 : 1);
  absl::flat_hash_set<std::string> keep;
  for (const PartFile& file : live) keep.insert(NameOf(file.url));
  known.insert(known.end(), live.begin(), live.end());
  RemoveParts(job.out(), known, [&](const std::string& name) {
    const std::optional<uint64_t> generation = GenerationOf(name);
    return generation && *generation < limit && !keep.contains(name);
  });
}

// Each shard's parts may be redirected to another host, whose fault must not wait for the export.
absl::Status ProbePartHomes(const pb::JobSpec& job) {
  return ForEachInParallel(ShardMap(job).shards(), [&](size_t shard) -> absl::Status {
    const std::string url = JoinUrl(JoinUrl(job.out(), kPartsFolder),
                                    absl::StrFormat("%s%d-probe", PartPrefix(job), shard));
    NJ_RETURN_IF_ERROR(WriteBlob(url, "probe"));
    return RemoveBlob(url);
  });
}

absl::Status ProbeWebServer(const pb::JobSpec& job, const std::string& url) {
  absl::Status status = SwapFile(url, "probe", [](const auto&) { return true; });
  if (status.ok()) status = ProbePartHomes(job);
  if (status.ok()) return status;
  return {status.code(),
          absl::StrFormat("%s; a web server for --out must take PUT, DELETE and MOVE, and make and "
                          "list folders (nginx: dav_methods PUT DELETE MOVE; "
                          "create_full_put_path on; autoindex on)",
                          status.message())};
}

}  // namespace

absl::Status PrepareModelFolders(pb::JobSpec& job) {
  NJ_RETURN_IF_ERROR(CheckMatrices(job));
  if (!job.init().empty()) {
    NJ_ASSIGN_OR_RETURN(*job.mutable_init_job(), CheckWarmStart(job));
  }
  // The clock orders unpublished jobs; the model in place outranks a clock that is behind.
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  job.set_generation(std::chrono::duration_cast<std::chrono::microseconds>(now).count());
  if (const absl::StatusOr<Manifest> previous = ReadManifest(job.out()); previous.ok()) {
    job.set_generation(std::max(job.generation(), previous->index.job().generation() + 1));
  } else if (!absl::IsNotFound(previous.status())) {
    return previous.status();
  }
  const std::string probe = JoinUrl(job.out(), ".probe-" + job.id());
  NJ_RETURN_IF_ERROR(IsWebUrl(probe) ? ProbeWebServer(job, probe) : WriteBlob(probe, "probe"));
  RemoveBlob(probe).IgnoreError();  // Storage that only takes writes is enough to publish.
  return absl::OkStatus();
}

absl::StatusOr<pb::ModelPart> ExportPart(const pb::JobSpec& job, ShardId shard, ServerId server,
                                         AttemptNumber attempt, const Weights& weights) {
  pb::ModelPart part;
  part.set_shard(shard);
  part.set_name(absl::StrFormat("%s/%s%d-server%d-attempt%d", std::string(kPartsFolder),
                                PartPrefix(job), shard, server, attempt));
  const Time deadline = Time::clock::now() + kStoragePatience;
  while (true) {
    const absl::Status status = WritePart(job.out(), weights, part);
    if (status.ok()) return part;
    if (!IsTransient(status) || Time::clock::now() > deadline) return status;
    spdlog::warn("exporting shard {} again: {}", shard, status.ToString());
    std::this_thread::sleep_for(1s);
  }
}

absl::Status PublishModel(const pb::JobSpec& job, const std::vector<pb::ModelPart>& parts,
                          const Report& report) {
  const std::string url = JoinUrl(job.out(), kManifestName);
  const std::string text = FormatManifest(job, parts, report);
  NJ_RETURN_IF_ERROR(ParseManifest(url, text).status());
  const std::vector<PartFile> own = FilesOf(job.out(), parts);

  std::optional<Manifest> current;
  const auto already_published = [&] { return current && current->index.job().id() == job.id(); };
  absl::Status refusal;
  const auto decide = [&](const std::optional<std::string>& contents) -> absl::StatusOr<bool> {
    current.reset();
    if (contents) {
      NJ_ASSIGN_OR_RETURN(current, ParseManifest(url, *contents));
    }
    if (already_published()) return false;
    refusal = current && current->index.job().generation() >= job.generation()
                  ? absl::FailedPreconditionError(job.out() + " holds the model of a newer job")
                  : PassGate(job, report, current);
    if (!refusal.ok()) return false;
    NJ_RETURN_IF_ERROR(CheckPartsArrived(own));
    return true;
  };
  absl::Status status = SwapFile(url, text, decide);
  // Parts also go missing when another master publishes first.
  if (absl::IsDataLoss(status)) status = SwapFile(url, text, decide);
  NJ_RETURN_IF_ERROR(status);

  const auto found = current ? FilesOf(job.out(), current->index.parts()) : std::vector<PartFile>();
  if (already_published()) {
    RemoveOlderParts(job, found, own);
  } else if (refusal.ok()) {
    RemoveOlderParts(job, own, found);
  } else {
    RemoveParts(job.out(), own,
                [&](const auto& name) { return name.starts_with(PartPrefix(job)); });
  }
  return refusal;
}

}  // namespace nightjar
