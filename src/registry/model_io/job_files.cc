#include "registry/model_io/job_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

#include <regex>

#include "io/blob/blob.h"
#include "registry/model_io/manifest.h"

namespace nightjar {
namespace {

std::string InVersions(const std::string& folder, const std::string& name) {
  return JoinUrl(JoinUrl(folder, kVersionsFolder), name);
}

}  // namespace

std::string WithoutDraftMarks(const std::string& name) {
  static const std::regex kDraft(R"(\.(.+)\.draft-\d+(-\d+)?)");
  std::smatch match;
  return std::regex_match(name, match, kDraft) ? match.str(1) : name;
}

std::string JobPrefix(const pb::JobSpec& job) {
  return absl::StrCat(job.generation(), "-", job.id(), "-");
}

std::string InputHistoryName(const pb::JobSpec& job) { return JobPrefix(job) + "trained.inputs"; }

std::string InputHistoryUrl(const std::string& folder, const pb::JobSpec& job) {
  return InVersions(folder, InputHistoryName(job));
}

std::string InitialValuesUrl(const pb::JobSpec& job) {
  return InVersions(job.out(), JobPrefix(job) + "initial.values");
}

std::string InitialVectorsUrl(const pb::JobSpec& job, uint32_t shard) {
  return JoinUrl(JoinUrl(job.out(), kPartsFolder),
                 absl::StrCat(JobPrefix(job), "shard", shard, "-initial.vectors"));
}

std::string VerdictUrl(const pb::JobSpec& job) {
  return InVersions(job.out(), JobPrefix(job) + "repeated.inputs");
}

std::string HoldUrl(const pb::JobSpec& job) {
  return InVersions(FolderOf(job.init()),
                    absl::StrCat(JobPrefix(job), "from-", job.init_job(), ".hold"));
}

std::string WithdrawalUrl(const pb::JobSpec& job, uint32_t run) {
  return InVersions(job.out(), absl::StrCat(JobPrefix(job), "run", run, ".withdrawn"));
}

std::string ReportedNoteName(const pb::JobSpec& job) { return JobPrefix(job) + "success.reported"; }

std::string ReportedNoteUrl(const pb::JobSpec& job) {
  return InVersions(job.out(), ReportedNoteName(job));
}

std::string ClaimUrl(const pb::JobSpec& job) {
  return InVersions(job.out(), JobPrefix(job) + "candidate.claim");
}

// As in the name of an exported part, a dash follows the shard. Web servers spread parts by that.
std::string SavePartUrl(const pb::JobSpec& job, uint32_t number, uint32_t shard) {
  return JoinUrl(JoinUrl(job.out(), kPartsFolder),
                 absl::StrCat(JobPrefix(job), "save", number, "-shard", shard, "-part.snapshot"));
}

std::string SaveManifestUrl(const pb::JobSpec& job, uint32_t number) {
  return JoinUrl(JoinUrl(job.out(), kPartsFolder),
                 absl::StrCat(JobPrefix(job), "save", number, ".manifest"));
}

std::optional<FolderFile> ParseFolderFile(const std::string& name) {
  // Groups 3 to 9 are the kinds, in their order. The next is the number of a save point.
  static const std::regex kName(
      R"((\d+)-(\w+)-(?:(shard\d+-server\d+-attempt\d+(?:-[0-9a-f]{16})?\.(?:weights|state)))"
      R"(|(trained\.inputs)|(repeated\.inputs)|from-(\w+)\.hold|run(\d{1,9})\.withdrawn)"
      R"(|(candidate\.claim)|(success\.reported))"
      R"(|save(\d{1,9})(?:-shard\d+-part\.snapshot|\.manifest))"
      R"(|initial\.values|shard\d+-(?:server\d+-attempt\d+(?:-[0-9a-f]{16})?\.tallies)"
      R"(|from\d+\.pieces?|initial\.vectors|probe|previous|sampled)"
      R"(|parent\d*\.(?:weights|state|json))))");
  constexpr int kFirstKind = 3;
  const std::string whole = WithoutDraftMarks(name);
  std::smatch match;
  FolderFile file;
  if (!std::regex_match(whole, match, kName) || !absl::SimpleAtoi(match.str(1), &file.generation)) {
    return std::nullopt;
  }
  file.job = match[2];
  file.held_job = match[kFirstKind + FolderFile::kHold];
  std::ignore = absl::SimpleAtoi(match.str(kFirstKind + FolderFile::kWithdrawal), &file.run);
  std::ignore = absl::SimpleAtoi(match.str(kFirstKind + FolderFile::kScratch), &file.save_point);
  for (int kind = 0; kind < FolderFile::kScratch && whole == name; ++kind) {
    if (match[kFirstKind + kind].matched) file.kind = static_cast<FolderFile::Kind>(kind);
  }
  return file;
}

}  // namespace nightjar
