#include "cluster/store/job_store.h"

#include <gmock/gmock.h>

#include "cluster/store/agent_folder.h"
#include "cluster/store/memory_store.h"
#include "cluster/store/signed_store.h"
#include "io/os/files.h"
#include "io/os/process.h"
#include "io/os/secret.h"

namespace nightjar {
namespace {

class JobStoreTest : public testing::Test {
 protected:
  ~JobStoreTest() override { std::filesystem::remove_all(folder_.root()); }

  JobStore With(const std::string& secret) {
    return {SignedStore(std::make_unique<MemoryStore>(contents_), secret), secret};
  }

  // As someone without the secret can.
  void Put(const std::string& key, const std::string& value) {
    MemoryStore raw(contents_);
    ASSERT_TRUE(raw.CompareAndSwap(key, raw.Get(key)->version, value).ok());
  }

  pb::CurrentJob Current(uint32_t version = RecordVersion()) const {
    pb::CurrentJob current;
    current.set_version(version);
    current.set_job(job_);
    return current;
  }

  pb::MasterState StateAt(uint64_t rows) const {
    pb::MasterState state;
    state.mutable_summary()->set_explanation(filling_);
    state.mutable_summary()->set_rows_trained(rows);
    return state;
  }

  uint64_t SavedRows() const {
    return store_.ReadMaster(job_)->State().value()->summary().rows_trained();
  }

  MemoryStoreContents contents_;
  const JobStore store_ = With("ours");
  const std::string job_ = NewJobId("");
  const std::string filling_ = RandomHex(20'000);
  const StateFolder folder_{testing::TempDir() + RandomHex(8)};
};

TEST_F(JobStoreTest, AnEarlierReleasesRecordsAreReadInTodaysForm) {
  pb::JobRecord old;
  old.mutable_spec()->set_id(job_);
  old.mutable_spec()->set_out("http://me:word@host/model/");
  old.mutable_spec()->set_model(pb::JobSpec::LR);
  old.mutable_spec()->mutable_input()->add_columns("site");
  (*old.mutable_options())["data"] = "/logs/a http://me:word@host/b/";
  (*old.mutable_options())["relay-group"] = "2";
  ASSERT_TRUE(store_.WriteJob(old, {}).ok());
  pb::CurrentJob current = Current();
  current.add_earlier()->set_job(NewJobId(""));
  current.mutable_earlier(0)->set_out("s3://bucket/other/");
  ASSERT_TRUE(store_.SwapCurrent(kAbsent, current).ok());

  const pb::JobRecord record = store_.ReadJob(job_).value();
  EXPECT_EQ(record.options().size(), 1);
  EXPECT_EQ(record.options().at("data"), "/logs/a http://host/b/");
  EXPECT_EQ(record.spec().input().encodings_size(), 1);
  EXPECT_TRUE(record.spec().level_sample().reread());
  current = store_.ReadCurrent()->record;
  EXPECT_EQ(current.out(), "http://host/model");
  EXPECT_EQ(current.earlier(0).out(), "s3://bucket/other");
  EXPECT_TRUE(current.earlier(0).suspended());
  EXPECT_FALSE(current.suspended());
}

TEST_F(JobStoreTest, AJobThatIsPublishingCannotBeCancelled) {
  pb::CurrentJob current = Current();
  current.set_publishing(true);
  const StoreVersion version = store_.SwapCurrent(kAbsent, current).value();
  EXPECT_TRUE(absl::IsFailedPrecondition(store_.Cancel(job_)));
  ASSERT_TRUE(store_.SwapCurrent(version, Current()).ok());
  EXPECT_TRUE(store_.Cancel(job_).ok());
  EXPECT_EQ(store_.ReadCurrent()->record.abandoned(), kCancelledWithoutMaster);
}

TEST_F(JobStoreTest, ATicketIsEitherCancelledOrStarted) {
  const JobQueue queue = store_.queue();
  pb::Ticket ticket;
  ticket.set_command("q1");
  ASSERT_TRUE(queue.Join(JobQueue::NewKey(), ticket).ok());
  QueuedTicket seen = queue.Read()->front();
  ASSERT_TRUE(queue.Cancel("q1").value());
  seen.ticket.set_starting(job_);
  EXPECT_TRUE(absl::IsAborted(queue.Rewrite(seen)));
  EXPECT_TRUE(absl::IsAborted(queue.Remove(seen)));

  seen.version = queue.Read()->front().version;
  ASSERT_TRUE(queue.Rewrite(seen).ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(queue.Cancel("q1").status()));
}

TEST_F(JobStoreTest, AFolderLosesOnlyTheJobsThatItsClusterHasListed) {
  const std::string users = "1799000000000000000", theirs = NewJobId(job_), last = NewJobId(theirs);
  for (const std::string& job : {users, job_, theirs}) {
    ASSERT_TRUE(folder_.PrepareServer(job, 0).ok() && MakeFolders(folder_.logs(job)).ok());
    std::filesystem::last_write_time(folder_.logs(job),
                                     std::filesystem::file_time_type::clock::now() - 1000h);
  }
  const auto run = [&](const std::string& job, const std::string& cluster) {
    pb::CurrentJob current;
    current.set_job(job);
    folder_.RemoveSpentJobs(current, cluster);
  };
  run(theirs, "theirs");
  run(job_, "ours");
  run(last, "ours");
  EXPECT_FALSE(exists(folder_.server(job_, 0)) || exists(folder_.logs(job_)));
  folder_.RemoveServersOfOtherJobs(NewJobId(last), "");
  folder_.RemoveAll();
  for (const std::string& job : {users, theirs}) {
    EXPECT_TRUE(exists(folder_.server(job, 0)) && exists(folder_.logs(job))) << job;
  }
}

TEST_F(JobStoreTest, RefusesRecordsOfOthersAndOldRecordsPutBack) {
  const StoreVersion first = store_.SwapCurrent(kAbsent, Current()).value();
  const std::string old = contents_.entries["current"].value;
  EXPECT_TRUE(absl::IsUnauthenticated(With("theirs").ReadCurrent().status()));
  ASSERT_TRUE(store_.SwapCurrent(first, Current()).ok());
  ASSERT_TRUE(store_.ReadCurrent().ok());

  Put("current", old);
  EXPECT_TRUE(absl::IsUnauthenticated(store_.ReadCurrent().status()));
  contents_.entries.clear();
  Put("current", "");
  Put("current", old);
  EXPECT_TRUE(absl::IsUnauthenticated(store_.ReadCurrent().status()));
}

TEST_F(JobStoreTest, RefusesAJobIdThatIsAPathEvenIfItIsSigned) {
  for (const char* id : {"/some/folder", "../../../../../../a", ""}) {
    contents_.entries.clear();
    pb::CurrentJob current;
    current.set_job(id);
    ASSERT_TRUE(store_.SwapCurrent(kAbsent, current).ok());
    EXPECT_TRUE(absl::IsDataLoss(store_.ReadCurrent().status())) << id;
  }
}

TEST_F(JobStoreTest, AnAgentAdoptsAnUnsignedJobOnlyIfItHoldsAServerOfItAndItBringsNoCode) {
  Put("current", Current(1).SerializeAsString());
  const StateFolder unrelated(folder_.root() / "unrelated");
  ASSERT_TRUE(unrelated.PrepareServer(NewJobId(job_), 0).ok());
  ASSERT_TRUE(AdoptUnsignedJob(store_, unrelated).ok());
  EXPECT_FALSE(store_.ReadCurrent().ok());

  ASSERT_TRUE(folder_.PrepareServer(job_, 0).ok());
  ASSERT_TRUE(AdoptUnsignedJob(store_, folder_).ok());
  EXPECT_EQ(store_.ReadCurrent().value().record.job(), job_);

  pb::CurrentJob with_code = Current(1);
  with_code.set_code_sha256("00");
  Put("current", with_code.SerializeAsString());
  ASSERT_TRUE(AdoptUnsignedJob(store_, folder_).ok());
  EXPECT_FALSE(store_.ReadCurrent().ok());
}

TEST_F(JobStoreTest, CodeOpensOnlyWithItsHashAndTheSecret) {
  pb::CodeArchive archive;
  archive.add_command("worker");
  const std::string hash = Sha256Hex(archive.SerializeAsString());
  ASSERT_TRUE(store_.WriteCode(job_, archive.SerializeAsString()).ok());
  const std::string chunk = store_.ReadCodeChunk(job_, 0).value().data();
  EXPECT_EQ(store_.OpenCode(chunk, hash).value().command(0), "worker");
  EXPECT_FALSE(store_.OpenCode(chunk, Sha256Hex("another program")).ok());
  EXPECT_FALSE(With("theirs").OpenCode(chunk, hash).ok());
  EXPECT_FALSE(With("theirs").ReadCodeChunk(job_, 0).ok());
}

TEST(OpenEtcd, IsBeyondLoopbackWithNeitherLoginNorCertificate) {
  EXPECT_FALSE(IsOpenEtcd("etcd://127.0.0.1:1,localhost:2,[::1]:3/a,b", {}));
  EXPECT_TRUE(IsOpenEtcd("etcd://127.0.0.1:1,e2:1", {}));
  pb::StoreAccess access;
  access.set_ca("ca.crt");
  EXPECT_TRUE(IsOpenEtcd("etcds://e1:1", access));
}

TEST_F(JobStoreTest, EachSecretHasDelegatesOfItsOwn) {
  pb::Delegates delegates;
  delegates.add_seats()->set_agent("a");
  delegates.set_agents(7);
  ASSERT_TRUE(With("theirs").SwapDelegates(kAbsent, delegates).ok());
  EXPECT_FALSE(store_.ReadDelegates().value().exists());
  ASSERT_TRUE(store_.SwapDelegates(kAbsent, delegates).ok());
  const LiveDelegates live = store_.ListDelegates().value();
  EXPECT_EQ(live.ours.seats_size(), 1);
  EXPECT_EQ(live.strangers, 7);
}

TEST_F(JobStoreTest, ForgedDelegatesCountAsNoneAndCanBeReplaced) {
  pb::Delegates delegates;
  delegates.add_seats()->set_agent("a");
  ASSERT_TRUE(store_.SwapDelegates(kAbsent, delegates).ok());
  Put(contents_.entries.begin()->first, EncodeRecord(delegates));
  const Stored<pb::Delegates> forged = store_.ReadDelegates().value();
  EXPECT_EQ(forged.record.seats_size(), 0);
  EXPECT_EQ(store_.ListDelegates().value().ours.seats_size(), 0);
  ASSERT_TRUE(store_.SwapDelegates(forged.version, delegates).ok());
  EXPECT_EQ(store_.ReadDelegates().value().record.seats_size(), 1);
}

TEST_F(JobStoreTest, TheMasterWritesLittleMoreThanWhatChanged) {
  MasterLog log = store_.ReadMaster(job_).value();
  constexpr size_t kSaves = 2 * MasterLog::kSlots;
  for (size_t rows = 1; rows <= kSaves; ++rows) ASSERT_TRUE(log.Save(1, StateAt(rows)).ok());
  EXPECT_EQ(SavedRows(), kSaves);
  EXPECT_LT(contents_.bytes_written / kSaves, filling_.size() / 100);
}

TEST_F(JobStoreTest, ANewMasterFencesTheOldAtEverySlot) {
  MasterLog old = store_.ReadMaster(job_).value();
  // Three writes a turn, so the fences fall on either side of the ring's end too.
  for (uint32_t attempt = 1; attempt <= MasterLog::kSlots; ++attempt) {
    ASSERT_TRUE(old.Save(attempt, StateAt(0)).ok() && old.Save(attempt, StateAt(attempt)).ok());
    MasterLog next = store_.ReadMaster(job_).value();
    ASSERT_TRUE(next.Fence(attempt + 1).ok());
    ASSERT_TRUE(absl::IsAborted(old.Save(attempt, StateAt(0))));
    ASSERT_EQ(SavedRows(), attempt);
    old = next;
  }
}

TEST_F(JobStoreTest, AGapInTheMastersRecordsFailsTheJobForGood) {
  MasterLog log = store_.ReadMaster(job_).value();
  for (int rows = 0; rows < 4; ++rows) ASSERT_TRUE(log.Save(1, StateAt(rows)).ok());
  contents_.entries.erase(JobKey(job_, "master/2"));
  for (uint32_t attempt = 2; attempt < 5; ++attempt) {
    MasterLog next = store_.ReadMaster(job_).value();
    EXPECT_TRUE(next.State().value()->outdated());
    EXPECT_EQ(next.State().value()->summary().state(), pb::JobStatus::FAILED);
    ASSERT_TRUE(next.Fence(attempt).ok());
  }
}

TEST_F(JobStoreTest, NoSaveSucceedsInAStoreThatWasRestoredUnderTheMaster) {
  MasterLog log = store_.ReadMaster(job_).value();
  for (const size_t saves : {size_t{3}, MasterLog::kSlots + 3}) {
    contents_.entries.clear();
    log = store_.ReadMaster(job_).value();
    for (size_t rows = 0; rows < saves; ++rows) ASSERT_TRUE(log.Save(1, StateAt(rows)).ok());
    const auto backup = contents_.entries;
    ASSERT_TRUE(log.Save(1, StateAt(1000)).ok());
    contents_.entries = backup;
    EXPECT_TRUE(absl::IsAborted(log.Save(1, StateAt(1001))));
    EXPECT_TRUE(store_.ReadMaster(job_).value().State().value()->outdated());
  }
}

TEST_F(JobStoreTest, AnotherSecretDiscardsOnlyAListOfWhichNoJobCanGoOn) {
  pb::CurrentJob spent = Current();
  spent.set_ended(true);
  spent.set_succeeded(true);
  pb::CurrentJob resumable = spent;
  resumable.clear_succeeded();
  pb::CurrentJob beside_running = spent;
  *beside_running.add_earlier() = Current();
  for (const pb::CurrentJob& needed : {resumable, beside_running}) {
    Put("current", EncodeRecord(needed));
    EXPECT_TRUE(absl::IsUnauthenticated(store_.DiscardCurrent(/*even_unfinished=*/false)));
  }
  Put("current", EncodeRecord(spent));
  EXPECT_TRUE(store_.DiscardCurrent(/*even_unfinished=*/false).ok());
  EXPECT_FALSE(store_.ReadCurrent().value().exists());
}

}  // namespace
}  // namespace nightjar
