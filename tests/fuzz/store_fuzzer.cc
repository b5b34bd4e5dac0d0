// Edits a cluster's records, and reads them as agents, masters and commands do. No name that is
// accepted may lead out of a state folder. If the first byte is odd, the edits are made without the
// secret, and then no changed record may be accepted at all.
#include "cluster/store/job_store.h"
#include "cluster/store/memory_store.h"
#include "cluster/store/signed_store.h"
#include "cluster/store/state_folder.h"
#include "edits.h"

namespace nightjar {
namespace {

constexpr char kJob[] = "0123456789abcdef012";
constexpr std::array kPaths = {"/some/folder", "..", "../../../../../../a", "0123456789abcdef0/.."};

JobStore OpenOn(MemoryStoreContents& contents, bool is_signed) {
  std::unique_ptr<Store> store = std::make_unique<MemoryStore>(contents);
  return {is_signed ? SignedStore(std::move(store), "secret") : std::move(store), "secret"};
}

void WriteSoundRecords(const JobStore& store) {
  pb::CurrentJob current;
  current.set_job(kJob);
  NJ_CHECK(store.SwapCurrent(kAbsent, current).ok());
  pb::JobRecord job;
  job.mutable_spec()->set_id(kJob);
  NJ_CHECK(store.WriteJob(job, {}).ok());
  MasterLog log = store.ReadMaster(kJob).value();
  pb::MasterState state;
  for (uint64_t rows = 1; rows < 4; ++rows) {
    state.mutable_summary()->set_rows_trained(rows);
    NJ_CHECK(log.Save(1, state).ok());
  }
  pb::Delegates delegates;
  delegates.add_seats()->set_agent("agent");
  NJ_CHECK(store.SwapDelegates(kAbsent, delegates).ok());
}

template <typename Record>
void EditAs(const Edit& edit, std::string& value, void (*rename)(Record&, const char*) = nullptr) {
  Record record;
  if (edit.nth < 64 || !record.ParseFromString(value)) return EditBytes(edit, value);
  if (edit.nth < 96 && rename != nullptr) {
    rename(record, kPaths[edit.value % kPaths.size()]);
  } else {
    EditMessage(edit, record);
  }
  value = record.SerializeAsString();
}

void EditEntry(const Edit& edit, const std::string& key, std::string& value) {
  if (key == "current") {
    EditAs<pb::CurrentJob>(edit, value, [](auto& record, auto id) { record.set_job(id); });
  } else if (key.ends_with("/spec")) {
    EditAs<pb::JobRecord>(edit, value, [](auto& job, auto id) { job.mutable_spec()->set_id(id); });
  } else if (key.starts_with("candidates/")) {
    EditAs<pb::Delegates>(edit, value);
  } else if (key.starts_with(JobKey(kJob, "master"))) {
    EditAs<pb::MasterRecord>(edit, value);
  } else {
    EditAs<pb::PlanChunk>(edit, value);
  }
}

void CheckStaysInside(const std::string& job) {
  NJ_CHECK(StateFolder("/state").logs(job).lexically_normal().parent_path() == "/state/logs");
}

// Returns what it accepted, by kind of record.
std::map<std::string, std::string> ReadAll(const JobStore& store) {
  std::map<std::string, std::string> accepted;
  if (const auto current = store.ReadCurrent(); current.ok() && current->exists()) {
    CheckStaysInside(current->record.job());
    accepted["current"] = current->record.SerializeAsString();
  }
  if (const auto job = store.ReadJob(kJob); job.ok()) {
    CheckStaysInside(job->spec().id());
    accepted["job"] = job->SerializeAsString();
    if (const auto plan = store.ReadPlan(*job); plan.ok())
      accepted["plan"] = plan->SerializeAsString();
  }
  if (const auto log = store.ReadMaster(kJob); log.ok()) {
    const auto state = log->State();
    // A record that was emptied counts as never written, so the log may end early.
    if (state.ok() && *state && log->sequence() == 3)
      accepted["state"] = (*state)->SerializeAsString();
  }
  if (const auto live = store.ListDelegates(); live.ok() && !live->ours.seats().empty()) {
    accepted["delegates"] = live->ours.SerializeAsString();
  }
  return accepted;
}

void Run(bool is_signed, const std::vector<Edit>& edits) {
  MemoryStoreContents contents;
  const JobStore store = OpenOn(contents, is_signed);
  WriteSoundRecords(store);
  const auto sound = ReadAll(store);
  for (const Edit& edit : edits) {
    auto& [key, entry] =
        *std::next(contents.entries.begin(), edit.kind % std::ssize(contents.entries));
    EditEntry(edit, key, entry.value);
  }
  const auto accepted = ReadAll(store);
  NJ_CHECK(!is_signed || std::ranges::includes(sound, accepted));
}

}  // namespace
}  // namespace nightjar

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace nightjar;
  static const google::protobuf::LogSilencer silencer;
  ByteReader reader({reinterpret_cast<const char*>(data), size});
  if (const auto first = reader.Take<uint8_t>()) Run(*first % 2 == 1, ReadEdits(reader));
  return 0;
}
