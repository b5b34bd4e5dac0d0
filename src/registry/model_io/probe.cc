#include "registry/model_io/probe.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>

#include <filesystem>
#include <regex>

#include "core/table/weights.h"
#include "io/blob/blob.h"
#include "io/blob/parallel.h"
#include "registry/model_io/cleaning.h"
#include "registry/model_io/features.h"
#include "registry/model_io/swap_file.h"

namespace nightjar {
namespace {

// Enough for a multipart upload. A web server is only told of a larger size.
constexpr uint64_t kMostProbeBytes = 17 << 20;

// A small input cannot fill a large table: it takes roughly this much to touch one more row.
constexpr uint64_t kInputBytesPerRow = 50;

uint32_t CountParts(const pb::JobSpec& job) {
  return ShardMap(job).shards() * std::max(job.parts_of_shard(), 1U);
}

uint64_t LikelyPartBytes(const pb::JobSpec& job, uint64_t parent_bytes) {
  const uint64_t touched = job.inputs().bytes() / kInputBytesPerRow / LinearMatrices(job);
  uint64_t bytes = 0;
  for (int i = 0; i < LinearMatrices(job); ++i) {  // Few features have factors.
    const pb::MatrixSpec& matrix = job.matrices(i);
    bytes += IsSparse(matrix) ? touched * (sizeof(Key) + RowBytes(matrix))
                              : std::min(touched, matrix.rows()) * (1 + RowBytes(matrix));
  }
  return std::max(bytes, parent_bytes) / CountParts(job);
}

absl::Status ProbePart(const pb::JobSpec& job, size_t shard, uint64_t bytes) {
  const std::string url = JoinUrl(JoinUrl(job.out(), kPartsFolder),
                                  absl::StrFormat("%sshard%d-probe", JobPrefix(job), shard));
  NJ_RETURN_IF_ERROR(CheckWebServerSyncs(url));
  const uint64_t sent = std::clamp<uint64_t>(bytes, 1, shard == 0 ? kMostProbeBytes : 1024);
  absl::Status status = WriteBlob(url, std::string(sent, '\0'));
  if (status.ok() && IsWebUrl(url) && bytes > sent) status = OfferWebBlob(url, bytes);
  if (!status.ok()) {
    return {status.code(), absl::StrFormat("trying a part of %.1f MB: %s",
                                           static_cast<double>(bytes) / 1e6, status.message())};
  }
  if (IsWebUrl(url)) return RemoveBlob(url);
  // Without that, two writers can both win the swap of report.json.
  status = CheckWritesAreConditional(url);
  RemoveBlob(url).IgnoreError();
  return status;
}

// A writer that has lost a swap still sends its MOVE, though its draft is gone.
absl::Status CheckLateMoveDoesNothing(const std::string& url) {
  const absl::Status moved = MoveWebBlob(url + "-0-0", url);
  const absl::Status left = ReadModelFile(url).status();
  if (!absl::IsNotFound(left)) return IsTransient(moved) ? moved : left;
  return absl::FailedPreconditionError(
      "the server deletes the destination of a MOVE that fails, which could cost the folder its "
      "report.json");
}

absl::Status WithNeeds(const absl::Status& status, const std::string& out) {
  if (status.ok() || !IsRemoteUrl(out)) return status;
  const char* needs =
      IsWebUrl(out) ? "a web server for --out must take PUT, DELETE and MOVE, and make and "
                      "list folders (nginx: dav_methods PUT DELETE MOVE; "
                      "create_full_put_path on; autoindex on; client_max_body_size 0)"
                    : "S3 storage for --out must take conditional writes and multipart uploads";
  return {status.code(), absl::StrFormat("%s; %s", status.message(), needs)};
}

}  // namespace

// Creating a file and replacing one send different conditions. Each job has a name of its own,
// or jobs that start together would abort each other's swaps. Index pages omit names with a leading
// dot, so it begins with an underscore.
absl::Status ProbeSwap(const pb::JobSpec& job) {
  const std::string url = JoinUrl(job.out(), "_" + JobPrefix(job) + "nightjar-probe");
  const auto always = [](const auto&) { return true; };
  NJ_RETURN_IF_ERROR(SwapFile(url, "new", always));
  absl::Status status = SwapFile(url, "replaced", always);
  if (status.ok() && IsWebUrl(url)) status = CheckLateMoveDoesNothing(url);
  RemoveBlob(url).IgnoreError();  // Storage that only takes writes is enough to publish.
  return status;
}

absl::Status RemoveOldProbes(const std::string& out, uint64_t generation) {
  // The probe itself, or any of the drafts that SwapFile makes of it.
  static const std::regex kProbe(R"((?:\.+draft-of-|of-)?_(\d+)-\w+-nightjar-probe)"
                                 R"((?:-\d+-\d+(?:-\d+|\.new|\.\d+\.upload/?|\.draft-[-\d]+)?)?)");
  std::vector<std::string> folders = {out};
  if (IsWebUrl(out)) folders.push_back(JoinUrl(out, ".drafts"));
  for (const std::string& folder : folders) {
    NJ_ASSIGN_OR_RETURN(const auto names, ListNames(folder));
    for (const std::string& name : names) {
      std::smatch match;
      uint64_t own = 0;
      if (std::regex_match(name, match, kProbe) && absl::SimpleAtoi(match.str(1), &own) &&
          own <= generation) {
        NJ_RETURN_IF_ERROR(RemoveDraft(JoinUrl(folder, name)));
      }
    }
  }
  return absl::OkStatus();
}

absl::Status ProbeOutput(const pb::JobSpec& job, uint64_t parent_bytes) {
  NJ_RETURN_IF_ERROR(CheckWebServerSyncs(JoinUrl(job.out(), kManifestName)));
  absl::Status status = ProbeSwap(job);
  if (!IsRemoteUrl(job.out())) return status;
  const bool web = IsWebUrl(job.out());
  if (status.ok()) {
    // A web server may redirect each shard's parts to another host.
    status = ForEachInParallel(web ? CountParts(job) : 1, [&](size_t shard) {
      return ProbePart(job, shard, LikelyPartBytes(job, parent_bytes));
    });
  }
  return WithNeeds(status, job.out());
}

absl::Status CheckOutHoldsOnlyAModel(const std::string& out) {
  std::error_code ignored;
  if (!IsRemoteUrl(out) && std::filesystem::exists(out, ignored) &&
      !std::filesystem::is_directory(out, ignored)) {
    return absl::InvalidArgumentError("--out " + out + " is not a folder");
  }
  const absl::StatusOr<std::string> foreign = FindForeignFile(out);
  if (!foreign.ok() || foreign->empty()) return WithNeeds(foreign.status(), out);
  return absl::InvalidArgumentError(
      absl::StrFormat("--out %s is not a model's folder: it holds '%s'. Name a new or empty one",
                      PublicUrl(out), *foreign));
}

}  // namespace nightjar
