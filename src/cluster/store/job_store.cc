#include "cluster/store/job_store.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "cluster/records/continuations.h"
#include "cluster/records/names.h"
#include "cluster/store/etcd_outage.h"
#include "cluster/store/record_upgrade.h"
#include "cluster/store/signed_store.h"
#include "core/protocol/save_points.h"
#include "core/table/snapshot_chunk.h"
#include "io/os/process.h"
#include "io/os/secret.h"

namespace nightjar {
namespace {

constexpr char kOverdue[] = "its deadline passed; the same command resumes it";
constexpr char kOverdueWhilePublishing[] =
    "its deadline passed as it was publishing, so its model may yet become current; the same "
    "command resumes it";
constexpr char kSuspendedInBackup[] =
    "the store was restored from a backup, and cannot tell whether this suspended job was "
    "cancelled since; the same command resumes it";
constexpr size_t kChunkBytes = 1'000'000;
constexpr size_t kIdTimeDigits = 11;
constexpr int kMostUnansweredSwaps = 3;
constexpr char kCurrentKey[] = "current";
constexpr char kDelegatesPrefix[] = "candidates/";  // Stored, so it keeps an earlier name.

std::string PlanKey(const std::string& job, uint32_t chunk) {
  return JobKey(job, absl::StrCat("plan/", chunk));
}

std::string CodeKey(const std::string& job, size_t chunk) {
  return absl::StrCat("code/", job, "/", chunk);
}

// From the last chunk down, so that an interrupted call leaves none that the next cannot find.
absl::Status RemoveCode(Store& store, const std::string& job) {
  std::vector<StoreVersion> versions;
  while (true) {
    NJ_ASSIGN_OR_RETURN(const StoreEntry chunk, store.Get(CodeKey(job, versions.size())));
    if (chunk.version == kAbsent) break;
    versions.push_back(chunk.version);
  }
  for (; !versions.empty(); versions.pop_back()) {
    NJ_RETURN_IF_ERROR(store.CompareAndDelete(CodeKey(job, versions.size() - 1), versions.back()));
  }
  return absl::OkStatus();
}

template <typename Record>
absl::StatusOr<Stored<Record>> Read(Store& store, const std::string& key) {
  NJ_ASSIGN_OR_RETURN(const StoreEntry entry, store.Get(key));
  return DecodeRecord<Record>(entry);
}

absl::Status LacksKey(const std::string& key) {
  return absl::NotFoundError(absl::StrCat("the store lacks ", key));
}

template <typename Record>
absl::StatusOr<Record> ReadExisting(Store& store, const std::string& key) {
  NJ_ASSIGN_OR_RETURN(Stored<Record> stored, Read<Record>(store, key));
  if (!stored.exists()) return LacksKey(key);
  return std::move(stored.record);
}

// Reads a record whoever wrote it, to judge it.
absl::StatusOr<Stored<pb::CurrentJob>> DecodeUnverified(StoreEntry entry) {
  entry.signer = Signer::kUs;
  return DecodeRecord<pb::CurrentJob>(entry);
}

}  // namespace

int64_t UnixMillis() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

std::string NewJobId(const std::string& previous) {
  int64_t earlier = 0;
  if (!absl::SimpleHexAtoi(previous.substr(0, kIdTimeDigits), &earlier)) earlier = 0;
  return absl::StrFormat("%0*x%s", kIdTimeDigits, std::max(UnixMillis(), earlier + 1),
                         RandomHex(4));
}

absl::StatusOr<JobStore> JobStore::Open(const std::string& url, const std::string& secret,
                                        const pb::StoreAccess& access) {
  NJ_ASSIGN_OR_RETURN(std::unique_ptr<Store> store, Store::Open(url, access));
  if (!url.starts_with("sqlite://")) store = SignedStore(std::move(store), secret);
  return JobStore(std::move(store), secret);
}

absl::StatusOr<Stored<pb::CurrentJob>> JobStore::ReadCurrent() const {
  NJ_ASSIGN_OR_RETURN(auto current, Read<pb::CurrentJob>(*store_, kCurrentKey));
  if (current.exists()) NJ_RETURN_IF_ERROR(UpgradeCurrentJob(*this, current.record));
  return current;
}

absl::StatusOr<StoreVersion> JobStore::SwapCurrent(StoreVersion expected,
                                                   pb::CurrentJob current) const {
  return store_->CompareAndSwap(kCurrentKey, expected, EncodeRecord(std::move(current)));
}

absl::Status JobStore::UpdateCurrent(const std::function<bool(pb::CurrentJob&)>& change) const {
  for (int unanswered = 0;;) {
    NJ_ASSIGN_OR_RETURN(Stored<pb::CurrentJob> current, ReadCurrent());
    if (!change(current.record)) return absl::AbortedError("the cluster's job has changed");
    absl::Status swapped = SwapCurrent(current.version, std::move(current.record)).status();
    if (IsEtcdOutage(swapped) && ++unanswered < kMostUnansweredSwaps) continue;
    if (!absl::IsAborted(swapped)) return swapped;
  }
}

absl::Status JobStore::EndJob(const std::string& job,
                              const std::function<std::string(const pb::CurrentJob&)>& why) const {
  const absl::Status updated = UpdateCurrent([&](pb::CurrentJob& current) {
    pb::CurrentJob* record = FindEndOfChain(current, job);
    if (record == nullptr || record->ended()) return false;
    record->set_abandoned(why(*record));
    record->set_ended(true);
    // A suspended job gives up the run as which it would have resumed by itself. That run can then
    // be barred from publishing, without harm to the one that a command starts.
    if (record->suspended()) record->set_run(record->run() + 1);
    return !record->abandoned().empty();
  });
  return absl::IsAborted(updated) ? absl::OkStatus() : updated;
}

absl::Status JobStore::Abandon(const std::string& job, const std::string& reason) const {
  return EndJob(job, [&](const pb::CurrentJob&) { return reason; });
}

absl::Status JobStore::Cancel(const std::string& job) const {
  bool too_late = false;
  NJ_RETURN_IF_ERROR(EndJob(job, [&](const pb::CurrentJob& record) {
    too_late = record.publishing();
    return too_late ? "" : kCancelledWithoutMaster;
  }));
  if (!too_late) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("job ", job,
                   " has begun to publish its model, so it is too late to cancel it. Let it "
                   "finish; `nightjar rollback` then undoes it"));
}

absl::Status JobStore::EndIfOverdue(const pb::CurrentJob& seen, int64_t unix_ms) const {
  const auto why = [unix_ms](const pb::CurrentJob& job) -> std::string {
    if (job.deadline_unix_ms() == 0 || unix_ms < job.deadline_unix_ms()) return "";
    return job.publishing() ? kOverdueWhilePublishing : kOverdue;
  };
  return seen.ended() || why(seen).empty() ? absl::OkStatus() : EndJob(seen.job(), why);
}

absl::Status JobStore::NoteWithdrawn(const pb::CurrentJob& seen) const {
  const absl::Status updated = UpdateCurrent([&](pb::CurrentJob& current) {
    pb::CurrentJob* record = FindJobRecord(current, seen.job());
    if (record == nullptr || record->run() != seen.run()) return false;
    record->clear_publishing();
    if (record->abandoned() == kOverdueWhilePublishing) record->set_abandoned(kOverdue);
    return true;
  });
  return absl::IsAborted(updated) ? absl::OkStatus() : updated;
}

absl::Status JobStore::NotePublished(const pb::CurrentJob& seen) const {
  const absl::Status updated = UpdateCurrent([&](pb::CurrentJob& current) {
    pb::CurrentJob* record = FindJobRecord(current, seen.job());
    if (record == nullptr || record->run() != seen.run() || !record->ended()) return false;
    record->set_succeeded(true);
    record->clear_abandoned();
    return true;
  });
  return absl::IsAborted(updated) ? absl::OkStatus() : updated;
}

// A damaged state says nothing of that, and must not keep other jobs waiting.
absl::StatusOr<bool> JobStore::HasFoundStoreOutdated(const std::string& job) const {
  const absl::StatusOr<MasterLog> master = ReadMaster(job);
  if (absl::IsUnavailable(master.status())) return master.status();
  if (!master.ok()) return false;
  const std::optional<pb::MasterState> state = master->State().value_or(std::nullopt);
  return state && state->outdated();
}

absl::Status JobStore::CheckMayResume(const pb::CurrentJob& seen, const std::string& job) const {
  for (const pb::CurrentJob& later : JobRecords(seen)) {
    if (later.job() == job) break;
    if (!later.ended()) continue;
    NJ_ASSIGN_OR_RETURN(const bool is_restored, HasFoundStoreOutdated(later.job()));
    if (!is_restored) continue;
    NJ_RETURN_IF_ERROR(Abandon(job, kSuspendedInBackup));
    return absl::AbortedError("the cluster's jobs have changed");
  }
  return absl::OkStatus();
}

absl::Status JobStore::Discard(const std::string& job) const {
  return UpdateCurrent([&](pb::CurrentJob& current) { return DiscardCopies(current, job); });
}

absl::Status JobStore::WriteJob(pb::JobRecord record, const pb::InputPlan& plan) const {
  const std::string job = record.spec().id();
  const std::string packed = Compress(plan.SerializeAsString());
  uint32_t chunks = 0;
  for (size_t offset = 0; offset < packed.size(); offset += kChunkBytes) {
    pb::PlanChunk chunk;
    chunk.set_data(packed.substr(offset, kChunkBytes));
    NJ_RETURN_IF_ERROR(
        SwapOnce(*store_, PlanKey(job, chunks++), kAbsent, EncodeRecord(chunk)).status());
  }
  record.set_plan_chunks(chunks);
  std::string value = EncodeRecord(std::move(record));
  // A warm start's record has each column three times, so thousands of them fit only compressed.
  if (value.size() > kChunkBytes) value = Compress(value);
  return SwapOnce(*store_, JobKey(job, "spec"), kAbsent, value).status();
}

absl::Status JobStore::WriteContinuation(const pb::JobRecord& before, const std::string& id,
                                         const pb::Continuation& continuation) const {
  pb::JobRecord record;
  record.mutable_spec()->set_id(before.spec().id());
  record.set_continuation_id(id);
  *record.mutable_continuations() = before.continuations();
  *record.add_continuations() = continuation;
  return SwapOnce(*store_, JobKey(id, "spec"), kAbsent, EncodeRecord(std::move(record))).status();
}

absl::StatusOr<pb::JobRecord> JobStore::ReadJob(const std::string& job) const {
  NJ_ASSIGN_OR_RETURN(StoreEntry entry, store_->Get(JobKey(job, "spec")));
  if (entry.version == kAbsent) return LacksKey(JobKey(job, "spec"));
  NJ_RETURN_IF_ERROR(CheckSigner(entry));
  // No plain record begins as a zstd frame does.
  if (std::optional<std::string> plain = Decompress(entry.value)) entry.value = *std::move(plain);
  NJ_ASSIGN_OR_RETURN(auto stored, DecodeRecord<pb::JobRecord>(entry));
  if (!stored.record.continuation_id().empty()) {
    NJ_ASSIGN_OR_RETURN(pb::JobRecord first, ReadJob(stored.record.spec().id()));
    first.MergeFrom(stored.record);
    const pb::SavePoint* base = NewestSavePoint(*first.continuations().rbegin());
    if (base != nullptr) *first.mutable_spec() = ShapedBy(first.spec(), *base);
    return first;
  }
  UpgradeJobRecord(stored.record);
  return std::move(stored.record);
}

absl::StatusOr<pb::InputPlan> JobStore::ReadPlan(const pb::JobRecord& record) const {
  std::string packed;
  for (uint32_t index = 0; index < record.plan_chunks(); ++index) {
    NJ_ASSIGN_OR_RETURN(const auto chunk,
                        ReadExisting<pb::PlanChunk>(*store_, PlanKey(record.spec().id(), index)));
    packed += chunk.data();
  }
  pb::InputPlan plan;
  const std::optional<std::string> plain = Decompress(packed);
  if (!plain || !plan.ParseFromString(*plain)) return DamagedInStore("the input's splits");
  return plan;
}

absl::Status JobStore::WriteCode(const std::string& job, const std::string& archive) const {
  const std::string sealed = Encrypt(secret_, Compress(archive));
  for (size_t offset = 0; offset < sealed.size(); offset += kChunkBytes) {
    pb::CodeChunk chunk;
    chunk.set_data(sealed.substr(offset, kChunkBytes));
    chunk.set_last(offset + kChunkBytes >= sealed.size());
    NJ_RETURN_IF_ERROR(
        SwapOnce(*store_, CodeKey(job, offset / kChunkBytes), kAbsent, EncodeRecord(chunk))
            .status());
  }
  return absl::OkStatus();
}

absl::StatusOr<pb::CodeChunk> JobStore::ReadCodeChunk(const std::string& job,
                                                      uint32_t chunk) const {
  return ReadExisting<pb::CodeChunk>(*store_, CodeKey(job, chunk));
}

absl::StatusOr<pb::CodeArchive> JobStore::OpenCode(std::string_view chunks,
                                                   const std::string& sha256) const {
  const std::optional<std::string> packed = Decrypt(secret_, chunks);
  const std::optional<std::string> plain = packed ? Decompress(*packed) : std::nullopt;
  pb::CodeArchive archive;
  if (plain && Sha256Hex(*plain) == sha256 && archive.ParseFromString(*plain)) return archive;
  return absl::DataLossError("the code in the store does not have the hash that the job names");
}

absl::Status JobStore::RemoveForgottenJobs(const pb::CurrentJob& current) const {
  NJ_ASSIGN_OR_RETURN(const std::vector<StoreEntry> entries, store_->List("jobs/"));
  for (const StoreEntry& entry : entries) {
    const std::string job = entry.key.substr(entry.key.find('/') + 1, kJobIdDigits);
    if (!IsJobId(job) || job > NewestJob(current)) continue;
    // A chain needs its first job's records for as long as its last job needs any.
    const pb::CurrentJob* listed = FindEndOfChain(current, job);
    if (entry.key == JobKey(job, "spec") &&
        (listed == nullptr || (!NeedsReplicas(*listed) && !listed->code_sha256().empty()))) {
      NJ_RETURN_IF_ERROR(RemoveCode(*store_, job));
    }
    if (listed == nullptr) NJ_RETURN_IF_ERROR(store_->Delete(entry.key));
  }
  return absl::OkStatus();
}

absl::Status JobStore::RestoreCurrent(const pb::CurrentJob& last) const {
  NJ_ASSIGN_OR_RETURN(const StoreEntry entry, store_->Get(kCurrentKey));
  if (entry.version != kAbsent && entry.signer == Signer::kUs) return absl::OkStatus();
  return SwapCurrent(entry.version, last).status();
}

absl::Status JobStore::DiscardCurrent(bool even_unfinished) const {
  NJ_ASSIGN_OR_RETURN(const StoreEntry entry, store_->Get(kCurrentKey));
  if (entry.signer == Signer::kUs) return absl::OkStatus();
  const auto claimed = DecodeUnverified(entry);
  const auto is_still_needed = [](const pb::CurrentJob& job) {
    return !job.ended() || NeedsReplicas(job) || AwaitsItsCommand(job);
  };
  if (even_unfinished ||
      (claimed.ok() && std::ranges::none_of(JobRecords(claimed->record), is_still_needed))) {
    return store_->CompareAndDelete(kCurrentKey, entry.version);
  }
  return absl::UnauthenticatedError(
      absl::StrCat(CheckSigner(entry).message(), ". To discard that job, use --fresh"));
}

absl::Status JobStore::AdoptCurrent(const std::function<bool(const std::string&)>& is_known) const {
  NJ_ASSIGN_OR_RETURN(const StoreEntry current, store_->Get(kCurrentKey));
  if (current.signer != Signer::kNobody) return absl::OkStatus();
  const auto claimed = DecodeUnverified(current);
  if (!claimed.ok() || !is_known(claimed->record.job())) return absl::OkStatus();
  // No release that left records unsigned sent code, and a signature would let it run.
  const auto brings_code = [](const pb::CurrentJob& job) { return !job.code_sha256().empty(); };
  if (std::ranges::any_of(JobRecords(claimed->record), brings_code)) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(std::vector<StoreEntry> entries,
                      store_->List(JobKey(claimed->record.job(), "")));
  entries.push_back(current);  // Last, since agents act as soon as it is signed.
  for (const StoreEntry& entry : entries) {
    if (entry.signer != Signer::kNobody) continue;
    const absl::Status status =
        store_->CompareAndSwap(entry.key, entry.version, entry.value).status();
    if (!absl::IsAborted(status)) NJ_RETURN_IF_ERROR(status);  // Or another agent was first.
  }
  return absl::OkStatus();
}

std::string JobStore::DelegatesKey() const {
  const std::string hash = Sign(secret_, {"candidates key", absl::StrCat(RecordVersion())});
  return kDelegatesPrefix + absl::BytesToHexString(hash.substr(0, 8));
}

absl::StatusOr<Stored<pb::Delegates>> JobStore::ReadDelegates() const {
  NJ_ASSIGN_OR_RETURN(const StoreEntry entry, store_->Get(DelegatesKey()));
  if (entry.signer != Signer::kUs) return Stored<pb::Delegates>{.version = entry.version};
  return DecodeRecord<pb::Delegates>(entry);
}

absl::Status JobStore::SwapDelegates(StoreVersion expected, pb::Delegates delegates) const {
  NJ_RETURN_IF_ERROR(RenewDelegates());
  return store_->CompareAndSwap(DelegatesKey(), expected, EncodeRecord(std::move(delegates)))
      .status();
}

absl::Status JobStore::RenewDelegates() const {
  return store_->RenewLease(DelegatesKey(), 4 * kAgentCheckIn);
}

absl::StatusOr<LiveDelegates> JobStore::ListDelegates() const {
  NJ_ASSIGN_OR_RETURN(const std::vector<StoreEntry> entries, store_->List(kDelegatesPrefix));
  NJ_ASSIGN_OR_RETURN(const std::vector<bool> leased, store_->AreLeased(entries));
  LiveDelegates live;
  for (size_t i = 0; i < entries.size(); ++i) {
    pb::Delegates record;  // Of any version, since an agent of another release is to be named.
    if (!leased[i] || !record.ParseFromString(entries[i].value) || record.seats().empty()) continue;
    const bool has_our_key = entries[i].key == DelegatesKey();
    if (entries[i].signer != Signer::kUs) {
      if (!has_our_key) live.strangers += record.agents();
    } else if (has_our_key) {
      live.ours = std::move(record);
    } else {
      live.of_other_releases.push_back(std::move(record));
    }
  }
  return live;
}

}  // namespace nightjar
