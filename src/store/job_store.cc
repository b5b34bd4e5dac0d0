#include "store/job_store.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <zstd.h>

#include "os/process.h"

namespace nightjar {
namespace {

constexpr uint32_t kRecordVersion = 1;
constexpr size_t kPlanChunkBytes = 1'000'000;
constexpr size_t kMaxUnpackedBytes = size_t{1} << 30;
constexpr size_t kIdTimeDigits = 11;
constexpr char kCurrentKey[] = "current";

std::string JobKey(const std::string& job, const std::string& name) {
  return absl::StrCat("jobs/", job, "/", name);
}
std::string PlanKey(const std::string& job, uint32_t chunk) {
  return JobKey(job, absl::StrCat("plan/", chunk));
}
std::string AgentKey(const std::string& name) { return "agents/" + name; }

absl::Status Damaged(const std::string& what) {
  return absl::DataLossError(absl::StrCat("the store's record of ", what, " is damaged"));
}

template <typename Record>
std::string Encode(Record record) {
  record.set_version(kRecordVersion);
  return record.SerializeAsString();
}

template <typename Record>
absl::StatusOr<Stored<Record>> Decode(const StoreEntry& entry) {
  Stored<Record> stored{.version = entry.version};
  if (!stored.exists()) return stored;
  if (!stored.record.ParseFromString(entry.value)) return Damaged(entry.key);
  if (stored.record.version() != kRecordVersion) {
    return absl::FailedPreconditionError(
        absl::StrCat("the store's record ", entry.key, " has version ", stored.record.version(),
                     ", and this program reads only version ", kRecordVersion));
  }
  return stored;
}

template <typename Record>
absl::StatusOr<Stored<Record>> Read(Store& store, const std::string& key) {
  NJ_ASSIGN_OR_RETURN(const StoreEntry entry, store.Get(key));
  return Decode<Record>(entry);
}

template <typename Record>
absl::StatusOr<Record> ReadExisting(Store& store, const std::string& key) {
  NJ_ASSIGN_OR_RETURN(Stored<Record> stored, Read<Record>(store, key));
  if (!stored.exists()) return absl::NotFoundError(absl::StrCat("the store lacks ", key));
  return std::move(stored.record);
}

// For a value that only one writer could have made.
absl::StatusOr<StoreVersion> SwapOnce(Store& store, const std::string& key, StoreVersion expected,
                                      const std::string& value) {
  absl::StatusOr<StoreVersion> swapped = store.CompareAndSwap(key, expected, value);
  if (!absl::IsAborted(swapped.status())) return swapped;
  NJ_ASSIGN_OR_RETURN(const StoreEntry entry, store.Get(key));
  return entry.value == value ? entry.version : swapped;
}

std::string Pack(const google::protobuf::MessageLite& message) {
  const std::string plain = message.SerializeAsString();
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  const size_t size = ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), 1);
  NJ_CHECK(!ZSTD_isError(size));
  packed.resize(size);
  return packed;
}

bool Unpack(const std::string& packed, google::protobuf::MessageLite& message) {
  const uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > kMaxUnpackedBytes) return false;
  std::string plain(size, '\0');
  return ZSTD_decompress(plain.data(), size, packed.data(), packed.size()) == size &&
         message.ParseFromString(plain);
}

}  // namespace

int64_t UnixMillis() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

std::string NewJobId(const std::string& previous) {
  int64_t earlier = 0;
  if (!absl::SimpleHexAtoi(previous.substr(0, kIdTimeDigits), &earlier)) earlier = 0;
  return absl::StrFormat("%0*x%s", kIdTimeDigits, std::max(UnixMillis(), earlier + 1),
                         RandomHex(4));
}

absl::StatusOr<JobStore> JobStore::Open(const std::string& url) {
  NJ_ASSIGN_OR_RETURN(std::unique_ptr<Store> store, Store::Open(url));
  return JobStore(std::move(store));
}

absl::StatusOr<Stored<pb::CurrentJob>> JobStore::ReadCurrent() const {
  return Read<pb::CurrentJob>(*store_, kCurrentKey);
}

absl::StatusOr<StoreVersion> JobStore::SwapCurrent(StoreVersion expected,
                                                   pb::CurrentJob current) const {
  return store_->CompareAndSwap(kCurrentKey, expected, Encode(std::move(current)));
}

absl::Status JobStore::UpdateCurrent(const std::function<bool(pb::CurrentJob&)>& change) const {
  while (true) {
    NJ_ASSIGN_OR_RETURN(Stored<pb::CurrentJob> current, ReadCurrent());
    if (!change(current.record)) return absl::AbortedError("the cluster's job has changed");
    absl::Status swapped = SwapCurrent(current.version, std::move(current.record)).status();
    if (!absl::IsAborted(swapped)) return swapped;
  }
}

absl::Status JobStore::Abandon(const std::string& job, const std::string& reason) const {
  const absl::Status updated = UpdateCurrent([&](pb::CurrentJob& current) {
    if (current.job() != job || current.ended()) return false;
    current.set_ended(true);
    current.set_abandoned(reason);
    return true;
  });
  return absl::IsAborted(updated) ? absl::OkStatus() : updated;
}

absl::Status JobStore::WriteJob(pb::JobRecord record, const pb::InputPlan& plan) const {
  const std::string job = record.spec().id();
  const std::string packed = Pack(plan);
  uint32_t chunks = 0;
  for (size_t offset = 0; offset < packed.size(); offset += kPlanChunkBytes) {
    pb::PlanChunk chunk;
    chunk.set_data(packed.substr(offset, kPlanChunkBytes));
    NJ_RETURN_IF_ERROR(SwapOnce(*store_, PlanKey(job, chunks++), kAbsent, Encode(chunk)).status());
  }
  record.set_plan_chunks(chunks);
  return SwapOnce(*store_, JobKey(job, "spec"), kAbsent, Encode(std::move(record))).status();
}

absl::StatusOr<pb::JobRecord> JobStore::ReadJob(const std::string& job) const {
  return ReadExisting<pb::JobRecord>(*store_, JobKey(job, "spec"));
}

absl::StatusOr<pb::InputPlan> JobStore::ReadPlan(const pb::JobRecord& record) const {
  std::string packed;
  for (uint32_t index = 0; index < record.plan_chunks(); ++index) {
    NJ_ASSIGN_OR_RETURN(const auto chunk,
                        ReadExisting<pb::PlanChunk>(*store_, PlanKey(record.spec().id(), index)));
    packed += chunk.data();
  }
  pb::InputPlan plan;
  if (!Unpack(packed, plan)) return Damaged("the input's splits");
  return plan;
}

absl::Status JobStore::RemoveJobsBefore(const std::string& job) const {
  NJ_ASSIGN_OR_RETURN(const std::vector<StoreEntry> entries, store_->List("jobs/"));
  for (const StoreEntry& entry : entries) {
    if (entry.key < JobKey(job, "")) NJ_RETURN_IF_ERROR(store_->Delete(entry.key));
  }
  return absl::OkStatus();
}

absl::StatusOr<Stored<pb::MasterRecord>> JobStore::ReadMaster(const std::string& job) const {
  return Read<pb::MasterRecord>(*store_, JobKey(job, "master"));
}

absl::StatusOr<StoreVersion> JobStore::SwapMaster(const std::string& job, StoreVersion expected,
                                                  pb::MasterRecord record) const {
  return SwapOnce(*store_, JobKey(job, "master"), expected, Encode(std::move(record)));
}

absl::Status JobStore::Register(pb::AgentRecord agent) const {
  const std::string key = AgentKey(agent.machine().name());
  agent.set_written_unix_ms(UnixMillis());
  NJ_ASSIGN_OR_RETURN(const StoreEntry old, store_->Get(key));
  return store_->CompareAndSwap(key, old.version, Encode(std::move(agent))).status();
}

absl::Status JobStore::Unregister(const std::string& name) const {
  return store_->Delete(AgentKey(name));
}

absl::StatusOr<std::vector<pb::AgentRecord>> JobStore::LiveAgents() const {
  NJ_ASSIGN_OR_RETURN(const std::vector<StoreEntry> entries, store_->List(AgentKey("")));
  std::vector<pb::AgentRecord> agents;
  for (const StoreEntry& entry : entries) {
    NJ_ASSIGN_OR_RETURN(auto agent, Decode<pb::AgentRecord>(entry));
    const std::chrono::milliseconds age(UnixMillis() - agent.record.written_unix_ms());
    if (age < 4 * kAgentRenewal) agents.push_back(std::move(agent.record));
    if (age > 24h) NJ_RETURN_IF_ERROR(store_->Delete(entry.key));
  }
  return agents;
}

void PackState(const pb::MasterState& state, pb::MasterRecord& record) {
  record.set_state(Pack(state));
}

absl::StatusOr<std::optional<pb::MasterState>> UnpackState(const pb::MasterRecord& record) {
  if (record.state().empty()) return std::nullopt;
  pb::MasterState state;
  if (!Unpack(record.state(), state)) return Damaged("the master's state");
  return state;
}

}  // namespace nightjar
