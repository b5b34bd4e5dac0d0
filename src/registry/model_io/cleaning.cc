#include "registry/model_io/cleaning.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "io/blob/parallel.h"
#include "registry/model_io/claims.h"
#include "registry/model_io/parent.h"
#include "registry/model_io/probe.h"

namespace nightjar {
namespace {

// Takes a job's file, and its name without its folder.
using IsDead = std::function<bool(const FolderFile&, const std::string&)>;

std::string NameOf(const std::string& url) { return url.substr(url.rfind('/') + 1); }

bool MayRemove(const std::string& name, const IsDead& is_dead) {
  const std::optional<FolderFile> file = ParseFolderFile(name);
  return file && is_dead(*file, name);
}

std::vector<PartFile> FilesOf(const std::string& folder, const Manifest& version) {
  std::vector<PartFile> files;
  for (const LayeredPart& at : PartsOfAllLayers(version.index)) {
    for (const PartKind kind : kPartKinds) files.push_back(FileOf(folder, at.part, kind));
  }
  return files;
}

// Whether the file is a part that a later version may build on. Such a part outlives its own
// version.
bool MayBeInABase(const ModelFolder& folder, const FolderFile& file) {
  const uint64_t latest = folder.history().generation;
  if (file.kind != FolderFile::kPart || file.generation > latest) return false;
  const Manifest* own = folder.FindJob(file.job);
  // A kept version that cannot be read may build on any that came before it.
  for (const auto* kept : {&folder.history().earlier, &folder.history().set_aside}) {
    for (const uint32_t number : *kept) {
      if (folder.Find(number) == nullptr && (own == nullptr || own->number < number)) return true;
    }
  }
  return std::ranges::any_of(folder.versions(), [&](const auto& entry) {
    const Manifest& version = entry.second;
    return (folder.StateOf(version) || version.job().generation() > latest) &&
           std::ranges::count(version.index.bases(), file.job, &pb::BaseVersion::job) > 0;
  });
}

void WarnOfLeftovers(const absl::Status& status) {
  if (!status.ok()) spdlog::warn("old model files remain: {}", std::string(status.message()));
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

// Tries the `known` files as well as those that listings show.
std::set<std::string> FindDead(const std::string& folder, const std::vector<PartFile>& known,
                               const IsDead& is_dead) {
  const std::vector<std::string> homes = HomesOf(folder, known);
  std::vector<std::vector<std::string>> listings(homes.size());
  ForEachInParallel(homes.size(), [&](size_t i) {
    listings[i] = ListNames(homes[i]).value_or(std::vector<std::string>());
    return absl::OkStatus();
  }).IgnoreError();
  for (const PartFile& file : known) listings[0].push_back(NameOf(file.url));
  std::set<std::string> dead;
  for (const std::vector<std::string>& listing : listings) {
    for (const std::string& name : listing) {
      if (MayRemove(name, is_dead)) dead.insert(name);
    }
  }
  return dead;
}

void RemoveFrom(const std::string& folder, const std::vector<PartFile>& known,
                const IsDead& is_dead) {
  const std::set<std::string> dead = FindDead(folder, known, is_dead);
  const std::vector<std::string> names(dead.begin(), dead.end());
  WarnOfLeftovers(ForEachInParallel(
      names.size(), [&](size_t i) { return RemoveBlob(JoinUrl(folder, names[i])); }));
}

std::vector<PartFile> FilesOfAllVersions(const ModelFolder& folder) {
  std::vector<PartFile> known;
  for (const auto& [number, version] : folder.versions()) {
    std::ranges::move(FilesOf(folder.url(), version), std::back_inserter(known));
  }
  // Versions share their bases.
  std::ranges::sort(known, {}, &PartFile::url);
  const auto is_same = [](const PartFile& a, const PartFile& b) { return a.url == b.url; };
  known.erase(std::unique(known.begin(), known.end(), is_same), known.end());
  return known;
}

void RemoveFiles(const ModelFolder& folder, const IsDead& is_dead) {
  RemoveFrom(JoinUrl(folder.url(), kPartsFolder), FilesOfAllVersions(folder),
             [&](const FolderFile& file, const std::string& name) {
               return is_dead(file, name) && !MayBeInABase(folder, file);
             });
  RemoveFrom(JoinUrl(folder.url(), kVersionsFolder), {}, is_dead);
}

// A server that is killed in mid-export leaves an upload, which S3 bills for but does not list.
void AbortUploadsOf(const std::string& folder, const IsDead& is_dead) {
  WarnOfLeftovers(AbortUploads(JoinUrl(folder, kPartsFolder), [&](const std::string& url) {
    return MayRemove(NameOf(url), is_dead);
  }));
}

IsDead BelongsTo(const pb::JobSpec& job) {
  return [&job](const FolderFile& file, const std::string&) { return file.IsOf(job); };
}

// A job that writes to another folder may be abandoned without a sign in this one.
bool IsLiveHold(const ModelFolder& folder, const FolderFile& hold, uint64_t generation) {
  constexpr absl::Duration kLongestHold = absl::Hours(7 * 24);
  const bool publishes_here = std::ranges::any_of(folder.job_files(), [&](const auto& entry) {
    return entry.second.kind == FolderFile::kInputHistory && entry.second.job == hold.job;
  });
  if (publishes_here) return hold.generation > generation || IsSparedByClaim(folder, hold.job);
  return absl::Now() - absl::FromUnixMicros(static_cast<int64_t>(hold.generation)) < kLongestHold;
}

}  // namespace

void HoldParent(const pb::JobSpec& job) {
  if (job.init_job().empty()) return;
  // Nothing is ever removed from a mere copy of a model.
  const absl::Status is_version =
      StatBlob(VersionUrl(FolderOf(job.init()), job.init_version())).status();
  if (absl::IsNotFound(is_version) || WriteBlob(HoldUrl(job), "").ok()) return;
  // The job may well never need the copy, so it starts even without one.
  if (const absl::Status copied = CopyParent(job); !copied.ok()) {
    spdlog::warn("--init is neither held nor copied: {}", std::string(copied.message()));
  }
}

void ReleaseParent(const pb::JobSpec& job) {
  if (!job.init_job().empty() && StatBlob(HoldUrl(job)).ok()) {
    WarnOfLeftovers(RemoveBlob(HoldUrl(job)));
  }
}

std::set<std::string> HeldJobs(const ModelFolder& folder, uint64_t generation) {
  std::set<std::string> held;
  for (const auto& [name, file] : folder.job_files()) {
    if (file.kind == FolderFile::kHold && IsLiveHold(folder, file, generation)) {
      held.insert(file.held_job);
    }
  }
  return held;
}

void RemoveUnkeptFiles(const ModelFolder& folder) {
  if (folder.current() == nullptr) return;
  const uint64_t latest = folder.history().generation;
  absl::flat_hash_set<std::string> kept;
  std::vector<uint32_t> dropped;
  for (const auto& [number, version] : folder.versions()) {
    if (!folder.StateOf(version)) {
      if (version.job().generation() <= latest) dropped.push_back(number);
      continue;
    }
    for (const PartFile& file : FilesOf(folder.url(), version)) kept.insert(NameOf(file.url));
    kept.insert(InputHistoryName(version.job()));
    kept.insert(ReportedNoteName(version.job()));
  }
  RemoveFiles(folder, [&](const FolderFile& file, const std::string& name) {
    if (IsSparedByClaim(folder, file.job)) return false;
    if (file.kind == FolderFile::kHold) return !IsLiveHold(folder, file, latest);
    // It may belong to a version that is kept and cannot be read.
    if (!folder.HasReadEveryKeptVersion() && file.kind != FolderFile::kScratch &&
        folder.FindJob(file.job) == nullptr) {
      return false;
    }
    // On an S3 server that ignores conditional writes, another master of the latest job may yet
    // swap in its own parts. They hold the same weights, so it is enough to leave them there.
    const bool spare = folder.url().starts_with("s3://") && file.generation == latest &&
                       file.kind == FolderFile::kPart;
    return file.generation <= latest && !kept.contains(name) && !spare;
  });
  // A kept part is whole, so an upload under its name is one whose reply was lost.
  AbortUploadsOf(folder.url(), [&](const FolderFile& file, const std::string&) {
    return file.generation <= latest && !IsSparedByClaim(folder, file.job);
  });
  WarnOfLeftovers(RemoveOldProbes(folder.url(), latest));
  for (const std::string& url : folder.OldCopies()) WarnOfLeftovers(RemoveBlob(url));
  // Any other file that does not parse may be the user's.
  std::ranges::copy_if(folder.blank(), std::back_inserter(dropped),
                       [&](uint32_t number) { return !folder.unreadable().contains(number); });
  for (const uint32_t number : dropped) {
    // The highest number stays, so that it is not given out again.
    if (number + 1 < folder.NextNumber()) {
      WarnOfLeftovers(RemoveBlob(VersionUrl(folder.url(), number)));
    }
  }
}

absl::StatusOr<std::vector<std::string>> FindAllHomesOfParts(const ModelFolder& folder) {
  const std::string url = JoinUrl(folder.url(), kPartsFolder);
  const std::vector<std::string> known = HomesOf(url, FilesOfAllVersions(folder));
  if (!IsWebUrl(url)) return known;
  std::set<std::string> homes(known.begin(), known.end());
  // It asks about twice as many shards each time, until those show no further host.
  constexpr size_t kMostShards = 4096;
  for (size_t first = 0, end = 8; end <= kMostShards; first = std::exchange(end, 2 * end)) {
    std::vector<std::string> found(end - first);
    NJ_RETURN_IF_ERROR(ForEachInParallel(found.size(), [&](size_t i) -> absl::Status {
      const std::string name = absl::StrCat("0-any-shard", first + i, "-probe");
      NJ_ASSIGN_OR_RETURN(found[i], LocateWebBlob(JoinUrl(url, name)));
      return absl::OkStatus();
    }));
    const size_t before = homes.size();
    for (const std::string& file : found) homes.insert(file.substr(0, file.rfind('/') + 1));
    if (homes.size() == before) break;
  }
  return std::vector(homes.begin(), homes.end());
}

void RemoveUnusedCopies(const ModelFolder& folder, const std::set<std::string>& revisers) {
  absl::flat_hash_set<std::string> named;
  for (const PartFile& file : FilesOfAllVersions(folder)) named.insert(NameOf(file.url));
  const IsDead is_dead = [&](const FolderFile& file, const std::string& name) {
    return revisers.contains(file.job) && !named.contains(name);
  };
  AbortUploadsOf(folder.url(), is_dead);
  RemoveFiles(folder, is_dead);
}

absl::Status RemoveAllButVersions(const ModelFolder& folder, const std::vector<std::string>& homes,
                                  uint64_t generation) {
  const std::vector<PartFile> parts = FilesOfAllVersions(folder);
  absl::flat_hash_set<std::string> kept;
  for (const PartFile& file : parts) kept.insert(NameOf(file.url));
  for (const auto& [number, version] : folder.versions()) {
    kept.insert(InputHistoryName(version.job()));
    kept.insert(ReportedNoteName(version.job()));
  }
  const IsDead is_dead = [&](const FolderFile& file, const std::string& name) {
    return file.generation <= generation && !kept.contains(name);
  };
  for (const std::string_view inner : {kPartsFolder, kVersionsFolder}) {
    const std::string url = JoinUrl(folder.url(), inner);
    const std::vector<PartFile> known = inner == kPartsFolder ? parts : std::vector<PartFile>();
    RemoveFrom(url, known, is_dead);
    for (const std::string& home : inner == kPartsFolder ? homes : HomesOf(url, {})) {
      NJ_ASSIGN_OR_RETURN(const std::vector<std::string> left, ListNames(home));
      for (const std::string& name : left) {
        if (MayRemove(name, is_dead)) NJ_RETURN_IF_ERROR(RemoveBlob(JoinUrl(url, name)));
      }
    }
  }
  AbortUploadsOf(folder.url(), is_dead);
  for (const std::string& url : folder.OldCopies(1)) NJ_RETURN_IF_ERROR(RemoveBlob(url));
  return absl::OkStatus();
}

void RemoveOldRefusals(const ModelFolder& folder, uint32_t keep) {
  uint32_t refusals = 0;
  uint32_t steps = 0;
  std::set<std::string> built_on;
  const std::set<std::string> held = HeldJobs(folder, folder.history().generation);
  for (const auto& [number, version] : folder.versions()) {
    const std::optional<VersionState> state = folder.StateOf(version);
    built_on.insert(version.parent_job);
    // Any number of candidates may await a choice, but those within a replay are only its steps.
    const bool is_step = state == VersionState::kCandidate && version.replayed &&
                         built_on.contains(version.job().id());
    if (!is_step && state != VersionState::kRefused) continue;
    if (++(is_step ? steps : refusals) <= keep || version.promoted ||
        held.contains(version.job().id()))
      continue;
    // A promotion begins by swapping this same file, so only one of the two can succeed.
    if (!folder.SwapVersion(number, std::string(kRemovedVersion)).ok()) continue;
    RemoveFilesOfJob(folder, version.job());
    WarnOfLeftovers(RemoveBlob(VersionUrl(folder.url(), number)));
  }
}

void RemoveScratchOfJob(const ModelFolder& folder, const pb::JobSpec& job) {
  RemoveFiles(folder, [&](const FolderFile& file, const std::string&) {
    return file.IsOf(job) && file.kind == FolderFile::kScratch;
  });
  AbortUploadsOf(folder.url(), BelongsTo(job));
}

absl::StatusOr<std::set<std::string>> ListExports(const pb::JobSpec& job) {
  NJ_ASSIGN_OR_RETURN(const ModelFolder folder, ModelFolder::Read(job.out()));
  return FindDead(JoinUrl(folder.url(), kPartsFolder), FilesOfAllVersions(folder),
                  [&](const FolderFile& file, const std::string& name) {
                    return file.IsOf(job) && absl::StrContains(name, "-attempt");
                  });
}

void RemoveNamedFiles(const ModelFolder& folder, const std::set<std::string>& names) {
  RemoveFiles(folder,
              [&](const FolderFile&, const std::string& name) { return names.contains(name); });
}

void SweepSavePoints(const pb::JobSpec& job, const SavePointSweep& sweep) {
  const IsDead is_dead = [&](const FolderFile& file, const std::string&) {
    return file.IsOf(job) && file.save_point > 0 && sweep.Removes(file.save_point);
  };
  // Their names lead to the hosts over which a web server spreads parts.
  std::vector<PartFile> samples;
  for (uint32_t shard = 0; shard < job.servers(); ++shard) {
    samples.push_back({SavePartUrl(job, sweep.through, shard)});
  }
  RemoveFrom(JoinUrl(job.out(), kPartsFolder), samples, is_dead);
  AbortUploadsOf(job.out(), is_dead);
}

void RemoveFilesOfJob(const ModelFolder& folder, const pb::JobSpec& job) {
  ReleaseParent(job);
  RemoveFiles(folder, BelongsTo(job));
  AbortUploadsOf(folder.url(), BelongsTo(job));
}

}  // namespace nightjar
