#include "cli/roles/code_supply.h"

#include <absl/random/random.h>
#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "cli/submit/ask.h"
#include "cluster/agent/member.h"
#include "cluster/records/cluster_frames.h"
#include "cluster/records/job_records.h"
#include "io/os/files.h"

namespace nightjar {
namespace {

namespace fs = std::filesystem;

constexpr Duration kCodeChunkPatience = 5s;
constexpr Duration kCodeRetryPause = 500ms;

bool StaysInFolder(const fs::path& path) {
  return path.is_relative() && std::find(path.begin(), path.end(), "..") == path.end();
}

absl::Status UnpackFile(const pb::CodeArchive::File& file, const fs::path& folder) {
  if (!StaysInFolder(file.path()) || !StaysInFolder(file.link())) {
    return absl::DataLossError("it has a path that leaves its folder");
  }
  const fs::path path = folder / file.path();
  NJ_RETURN_IF_ERROR(MakeFolders(path.parent_path()));
  if (!file.link().empty()) {
    const bool linked = symlink((folder / file.link()).c_str(), path.c_str()) == 0;
    return linked ? absl::OkStatus() : FileError("create", path);
  }
  std::ofstream out(path, std::ios::binary);
  out << file.data();
  out.close();
  const bool written = out && chmod(path.c_str(), file.executable() ? 0755 : 0644) == 0;
  return written ? absl::OkStatus() : FileError("write", path);
}

}  // namespace

void CodeSupply::Join(const pb::CurrentJob& job) {
  job_ = job;
  StartFetch();
}

void CodeSupply::Leave() {
  if (!std::exchange(job_, std::nullopt)) return;
  ++departures_;
  fetching_ = false;
  fetched_.reset();
  background_.Run(
      kCodeFetchLane, [this] { folder_.RemoveCodeCopies(); }, [] {});
}

bool CodeSupply::Awaits() {
  if (!fetching_ && !fetched_) StartFetch();
  return awaited_ = fetching_;
}

CodeSupply::Command CodeSupply::TakeCommand() {
  if (!fetched_) return absl::UnavailableError("this agent does not have the job's code");
  if (fetched_->ok()) return *fetched_;
  const absl::Status error = fetched_->status();
  fetched_.reset();
  return absl::Status(error.code(), absl::StrCat("cannot get the job's code: ", error.message()));
}

void CodeSupply::StartFetch() {
  if (!job_) return;
  fetching_ = true;
  awaited_ = false;
  auto result = std::make_shared<Command>();
  background_.Run(
      kCodeFetchLane,
      [this, job = *job_, result] {
        *result = Fetch(job);
        if (result->ok()) return;
        spdlog::warn("cannot get the code of job {}: {}", job.job(), result->status().ToString());
        std::this_thread::sleep_for(kCodeRetryPause);
      },
      [this, departures = departures_, result] {
        if (departures != departures_) return;
        fetching_ = false;
        // An outage of the store is waited out. Any other failure costs a worker its attempt.
        if (result->ok() || (awaited_ && !absl::IsUnavailable(result->status())))
          fetched_ = *result;
      });
}

CodeSupply::Command CodeSupply::Fetch(const pb::CurrentJob& job) {
  std::unique_lock lock(mutex_);
  std::vector<std::string> delegates = delegates_;
  lock.unlock();
  std::shuffle(delegates.begin(), delegates.end(), absl::BitGen());
  pb::CodeQuestion question;
  question.set_job(FirstJobOf(job));
  std::string chunks;
  for (bool last = false; !last; question.set_chunk(question.chunk() + 1)) {
    NJ_ASSIGN_OR_RETURN(const pb::CodeChunk chunk, FetchChunk(question, delegates));
    chunks += chunk.data();
    last = chunk.last();
  }
  NJ_ASSIGN_OR_RETURN(const pb::CodeArchive archive, store_.OpenCode(chunks, job.code_sha256()));
  folder_.RemoveCodeCopies();
  NJ_RETURN_IF_ERROR(MakeFolders(folder_.code(job.job())));
  for (const pb::CodeArchive::File& file : archive.files()) {
    NJ_RETURN_IF_ERROR(UnpackFile(file, folder_.code(job.job())));
  }
  return std::vector(archive.command().begin(), archive.command().end());
}

// Only the delegates are known to reach the store. One that does not answer is dropped from the
// list. A local cluster has none.
absl::StatusOr<pb::CodeChunk> CodeSupply::FetchChunk(const pb::CodeQuestion& question,
                                                     std::vector<std::string>& delegates) const {
  pb::ClusterMessage message;
  *message.mutable_code_question() = question;
  for (; !delegates.empty(); delegates.pop_back()) {
    const absl::StatusOr<std::string> frame =
        AskAll(store_.secret(), {&delegates.back(), 1}, FrameType::kCluster,
               message.SerializeAsString(), kCodeChunkPatience)[0];
    const auto reply = frame.ok() ? ParseCluster(FrameType::kCluster, *frame) : std::nullopt;
    if (reply && reply->code_answer().has_chunk()) return reply->code_answer().chunk();
  }
  return store_.ReadCodeChunk(question.job(), question.chunk());
}

void CodeSupply::SetDelegates(const pb::Delegates& delegates) {
  const std::scoped_lock lock(mutex_);
  delegates_.clear();
  for (const pb::Seat& seat : delegates.seats()) delegates_.push_back(seat.address());
}

pb::CodeAnswer CodeSupply::Answer(const pb::CodeQuestion& question) {
  if (std::exchange(answered_job_, question.job()) != question.job()) answered_chunks_.clear();
  pb::CodeAnswer answer;
  if (!answered_chunks_.contains(question.chunk())) {
    absl::StatusOr<pb::CodeChunk> chunk = store_.ReadCodeChunk(question.job(), question.chunk());
    if (!chunk.ok()) return answer;
    answered_chunks_[question.chunk()] = *std::move(chunk);
  }
  *answer.mutable_chunk() = answered_chunks_[question.chunk()];
  return answer;
}

}  // namespace nightjar
