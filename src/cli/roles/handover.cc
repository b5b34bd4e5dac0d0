#include "cli/roles/handover.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <thread>

#include "cli/roles/handover_records.h"
#include "cli/roles/parcels.h"
#include "cli/submit/ask.h"
#include "cluster/records/cluster_frames.h"
#include "core/replica/sync_note.h"

namespace nightjar {
namespace {

constexpr Duration kRecordedWithin = 5s;
constexpr Duration kRecordRetry = 200ms;
constexpr Duration kHandoverAnswerPatience = 15s;

absl::Status StatusOfAnswer(const pb::HandoverAnswer& answer) {
  return {static_cast<absl::StatusCode>(answer.code()), answer.error()};
}

pb::HandoverQuestion QuestionOn(const pb::CurrentJob& job, uint32_t server,
                                pb::HandoverQuestion::Kind kind) {
  pb::HandoverQuestion question;
  question.set_kind(kind);
  question.set_job(job.job());
  question.set_run(job.run());
  question.set_server(server);
  return question;
}

}  // namespace

absl::Status Handover::Run(const pb::CurrentJob& job) {
  const bool is_listed = Time::clock::now() >= unrecorded_until_.load();
  absl::Status status;
  for (const uint32_t server : folder_.ServersOf(job.job())) status.Update(MoveServer(job, server));
  if (!is_listed) status.Update(absl::UnavailableError("another machine's files have just come"));
  return status;
}

absl::Status Handover::MakeTwins(const pb::CurrentJob& job) {
  {
    const std::scoped_lock lock(joining_);
    if (joined_ == job.job()) return absl::OkStatus();
    stop_twins_ = false;
  }
  absl::Status status;
  for (const uint32_t server : folder_.ServersOf(job.job())) {
    if (stop_ || stop_twins_) break;
    const absl::StatusOr<std::optional<std::string>> host = CopyToRecipient(
        QuestionOn(job, server, pb::HandoverQuestion::FIND_RECIPIENTS_FOR_TWIN), stop_twins_);
    status.Update(host.status());
    if (const std::optional<std::string> twin = host.value_or(std::nullopt)) {
      spdlog::info("server {} of job {} has been copied to {}", server, job.job(), *twin);
    }
  }
  return status;
}

absl::Status Handover::Take(const pb::Parcel& parcel) {
  unrecorded_until_ = Time::max();
  absl::Status status =
      IsBlockedByOldFiles(folder_, parcel) ? RemoveStaleFiles(parcel) : absl::OkStatus();
  if (status.ok()) status = TakeParcel(folder_, parcel);
  unrecorded_until_ = Time::clock::now() + kRecordedWithin;
  return status;
}

void Handover::OnJoin(const std::string& job) {
  const std::scoped_lock lock(joining_);
  joined_ = job;
  // Its servers would wait for the files that are being copied.
  if (!job.empty()) InterruptTwins();
  ++joins_;
}

void Handover::SetSyncNotes(const std::map<std::string, Descriptor>& notes) {
  const std::scoped_lock lock(joining_);
  sync_notes_.clear();
  for (const auto& [job, file] : notes) {
    if (file) sync_notes_.emplace(job, Descriptor(fcntl(file.get(), F_DUPFD_CLOEXEC, 0)));
  }
}

// Call this after the copy, which has waited for the server to end.
void Handover::AddSyncNotes(pb::HandoverQuestion& question) {
  const std::scoped_lock lock(joining_);
  const auto file = sync_notes_.find(question.job());
  struct stat info {};
  if (file == sync_notes_.end() || fstat(file->second.get(), &info) != 0) return;
  const auto bytes = static_cast<size_t>(info.st_size);
  void* mapped = mmap(nullptr, bytes, PROT_READ, MAP_SHARED, file->second.get(), 0);
  if (mapped == MAP_FAILED) return;
  const std::span notes(static_cast<const SyncNote*>(mapped), bytes / sizeof(SyncNote));
  for (uint32_t place = 0; place < notes.size(); ++place) {
    if (const pb::LastSync last = notes[place].Read(); last.attempt() != 0)
      (*question.mutable_sync_notes())[place] = last;
  }
  munmap(mapped, bytes);
}

void Handover::SetDelegates(const pb::Delegates& delegates) {
  const std::scoped_lock lock(asking_);
  delegates_.clear();
  for (const pb::Seat& seat : delegates.seats()) delegates_.push_back(seat.address());
}

absl::StatusOr<pb::HandoverAnswer> Handover::Ask(pb::HandoverQuestion question) {
  std::unique_lock lock(asking_);
  const std::vector<std::string> delegates = delegates_;
  lock.unlock();
  question.set_agent(agent_);
  pb::ClusterMessage message;
  *message.mutable_handover_question() = question;
  // Other agents' moves outdate an answer, so it must not wait for a silent delegate.
  const auto is_good = [](const std::string& frame) {
    const auto reply = ParseCluster(FrameType::kCluster, frame);
    return reply && reply->has_handover_answer() && StatusOfAnswer(reply->handover_answer()).ok();
  };
  absl::Status refusal;
  for (const absl::StatusOr<std::string>& frame :
       AskAll(store_.secret(), delegates, FrameType::kCluster, message.SerializeAsString(),
              kHandoverAnswerPatience, is_good)) {
    const auto reply = frame.ok() ? ParseCluster(FrameType::kCluster, *frame) : std::nullopt;
    if (!reply || !reply->has_handover_answer()) continue;
    const absl::Status status = StatusOfAnswer(reply->handover_answer());
    if (status.ok()) return reply->handover_answer();
    if (!absl::IsUnavailable(status)) refusal.Update(status);
  }
  NJ_RETURN_IF_ERROR(refusal);
  // The delegates may all be draining too, or cut off from the store.
  pb::HandoverAnswer own = AnswerFromStore(store_, question);
  NJ_RETURN_IF_ERROR(StatusOfAnswer(own));
  return own;
}

// A machine that was away when its server moved still has the old folder, and only a master would
// have it removed. The sender's view may be out of date, so the store is asked again.
absl::Status Handover::RemoveStaleFiles(const pb::Parcel& parcel) {
  std::unique_lock lock(joining_);
  const uint64_t joins = joins_;
  lock.unlock();
  pb::HandoverQuestion question;
  question.set_kind(pb::HandoverQuestion::CHECK_STALE);
  question.set_job(parcel.job());
  question.set_run(parcel.run());
  question.set_server(parcel.server());
  NJ_RETURN_IF_ERROR(Ask(question).status());
  lock.lock();
  if (joins != joins_ || joined_ == parcel.job()) {
    return absl::FailedPreconditionError("it may be using its files of that server");
  }
  NJ_ASSIGN_OR_RETURN(const std::filesystem::path aside,
                      folder_.SetServerAside(parcel.job(), parcel.server()));
  lock.unlock();
  std::error_code ignored;
  std::filesystem::remove_all(aside, ignored);
  return absl::OkStatus();
}

absl::Status Handover::Record(pb::HandoverQuestion question) {
  const pb::HandoverQuestion::Kind kind = question.kind();
  question.set_kind(pb::HandoverQuestion::READ_SEQUENCE);
  NJ_ASSIGN_OR_RETURN(const pb::HandoverAnswer read, Ask(question));
  question.set_kind(kind);
  question.set_sequence(read.sequence());
  return Ask(question).status();
}

absl::StatusOr<std::optional<std::string>> Handover::CopyToRecipient(
    pb::HandoverQuestion question, const std::atomic<bool>& stop) {
  NJ_ASSIGN_OR_RETURN(const pb::HandoverAnswer found, Ask(question));
  question.set_kind(question.kind() == pb::HandoverQuestion::FIND_RECIPIENTS
                        ? pb::HandoverQuestion::RECORD
                        : pb::HandoverQuestion::RECORD_TWIN);
  absl::Status status;
  for (const pb::HandoverAnswer::Recipient& recipient : found.recipients()) {
    pb::Parcel label;
    label.set_agent(recipient.machine().name());
    label.set_job(question.job());
    label.set_run(question.run());
    label.set_server(question.server());
    status = SendFolder(folder_, label, store_.secret(), recipient.carrier(), stop);
    if (stop) return absl::CancelledError("the copy was broken off");
    if (!status.ok()) continue;
    *question.mutable_to() = recipient.machine();
    AddSyncNotes(question);
    while (!stop) {
      status = Record(question);
      // The recipient takes no second copy, so only a verdict ends the tries.
      if (status.ok() || absl::IsFailedPrecondition(status) || absl::IsNotFound(status)) break;
      std::this_thread::sleep_for(kRecordRetry);
    }
    if (stop) return absl::CancelledError("the copy was broken off");
    NJ_RETURN_IF_ERROR(status);
    return recipient.machine().host();
  }
  NJ_RETURN_IF_ERROR(status);
  return std::nullopt;
}

absl::Status Handover::MoveServer(const pb::CurrentJob& job, uint32_t server) {
  std::set<uint32_t>& moved = moved_[{job.job(), job.run()}];
  pb::HandoverQuestion question = QuestionOn(job, server, pb::HandoverQuestion::FIND_RECIPIENTS);
  question.mutable_moved()->Add(moved.begin(), moved.end());
  const absl::StatusOr<std::optional<std::string>> copied = CopyToRecipient(question, stop_);
  // In a small ring, every machine that stays may hold a peer. The server cannot move there, but a
  // twin can, and that saves the shards which the peer lacks.
  if (absl::IsResourceExhausted(copied.status())) {
    CopyToRecipient(QuestionOn(job, server, pb::HandoverQuestion::FIND_RECIPIENTS_FOR_TWIN), stop_)
        .IgnoreError();
  }
  NJ_ASSIGN_OR_RETURN(const std::optional<std::string> host, copied);
  if (!host) return absl::OkStatus();
  moved.insert(server);
  spdlog::info("server {} of job {} has moved to {}", server, job.job(), *host);
  std::error_code ignored;
  if (const auto aside = folder_.SetServerAside(job.job(), server); aside.ok()) {
    std::filesystem::remove_all(*aside, ignored);
  }
  return absl::OkStatus();
}

}  // namespace nightjar
