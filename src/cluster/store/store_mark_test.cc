#include "cluster/store/store_mark.h"

#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "cluster/records/earlier_jobs.h"
#include "cluster/store/agent_folder.h"
#include "core/protocol/outdated.h"
#include "io/os/process.h"

namespace nightjar {
namespace {

class AgentDiskTest : public testing::Test {
 protected:
  ~AgentDiskTest() override { std::filesystem::remove_all(root_); }

  static pb::CurrentJob JobFor(const std::string& id, const std::string& out) {
    pb::CurrentJob job;
    job.set_job(id);
    job.set_out(out);
    return job;
  }

  // Calls `check` with each bit of the file flipped in turn.
  static void FlipEachBit(const std::filesystem::path& path, const std::function<void()>& check) {
    std::ostringstream sound;
    sound << std::ifstream(path).rdbuf();
    ASSERT_FALSE(sound.str().empty());
    for (size_t bit = 0; bit < 8 * sound.str().size(); ++bit) {
      SCOPED_TRACE(bit);
      std::string damaged = sound.str();
      damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
      std::ofstream(path) << damaged;
      check();
    }
  }

  void Clean(const pb::CurrentJob& current) const {
    NoteDiscardedJobs(folder_, current);
    folder_.RemoveSpentJobs(current, current.cluster());
  }

  const std::filesystem::path root_ = testing::TempDir() + "agent-disk-" + RandomHex(8);
  const StateFolder folder_{root_ / "state"};
  const std::string first_ = NewJobId("");
  const std::string second_ = NewJobId(first_);
};

TEST_F(AgentDiskTest, NoFlippedBitInAMarkBlamesTheStore) {
  ASSERT_TRUE(folder_.PrepareServer(first_, 0).ok());
  pb::StoreMark mark;
  mark.set_saves(10);  // Its byte is a line feed.
  mark.set_master_since(1.5);
  KeepStoreMark(folder_, first_, mark);
  EXPECT_EQ(RecallStoreMark(folder_, first_).saves(), 10);
  FlipEachBit(folder_.server(first_, 0).replace_filename("store-mark"),
              [&] { EXPECT_FALSE(RecallStoreMark(folder_, first_).has_saves()); });
}

TEST_F(AgentDiskTest, NorDoesOneInTheMarkOfALocalCluster) {
  ASSERT_TRUE(folder_.PrepareServer(first_, 0).ok());
  folder_.NoteStoreSequence(first_, 1, 10);
  EXPECT_FALSE(folder_.CheckStoreIsNotOlder(first_, 9).ok());
  FlipEachBit(folder_.server(first_, 0) / "store-sequence",
              [&] { EXPECT_EQ(folder_.CheckStoreIsNotOlder(first_, 10), absl::OkStatus()); });
}

TEST_F(AgentDiskTest, TheLocalMarkOfAnEarlierReleaseStillCounts) {
  ASSERT_TRUE(folder_.PrepareServer(first_, 0).ok());
  std::ofstream(folder_.server(first_, 0) / "store-sequence") << "1 00000000000000000010\n";
  EXPECT_FALSE(folder_.CheckStoreIsNotOlder(first_, 9).ok());
  EXPECT_TRUE(folder_.CheckStoreIsNotOlder(first_, 10).ok());
}

TEST_F(AgentDiskTest, AReplacedJobIsRememberedEvenWhereItHadNoReplica) {
  Clean(PutFirst(PutFirst({}, JobFor(first_, "out")), JobFor(second_, "out")));
  EXPECT_EQ(RecallStoreMark(folder_, first_).saves(), kSavesOfDiscardedJob);
  EXPECT_FALSE(RecallStoreMark(folder_, second_).has_saves());
}

TEST_F(AgentDiskTest, SoIsOneThatLeftTheListWhileThisMachineWasAway) {
  ASSERT_TRUE(folder_.PrepareServer(first_, 0).ok());
  const pb::CurrentJob before = PutFirst({}, JobFor(first_, "out"));
  Clean(before);
  pb::CurrentJob after = PutFirst(before, JobFor(second_, "other"));
  after.clear_earlier();
  Clean(after);
  EXPECT_FALSE(folder_.HoldsServers());
  EXPECT_EQ(RecallStoreMark(folder_, first_).saves(), kSavesOfDiscardedJob);
}

TEST_F(AgentDiskTest, AJobThatSucceededOrCanBeResumedIsNotCalledDiscarded) {
  for (const bool succeeded : {false, true}) {
    pb::CurrentJob ended = JobFor(first_, "out");
    ended.set_ended(true);
    ended.set_succeeded(succeeded);
    Clean(PutFirst(PutFirst({}, ended), JobFor(second_, succeeded ? "out" : "other")));
    EXPECT_FALSE(RecallStoreMark(folder_, first_).has_saves());
  }
}

TEST_F(AgentDiskTest, NorIsOneOnWhichAResizedJobMayFallBack) {
  pb::CurrentJob resized = JobFor(second_, "out");
  resized.set_fallback(first_);
  pb::CurrentJob current = PutFirst(PutFirst({}, JobFor(first_, "out")), resized);
  Clean(current);
  EXPECT_FALSE(RecallStoreMark(folder_, first_).has_saves());
  current.clear_fallback();
  Clean(current);
  EXPECT_EQ(RecallStoreMark(folder_, first_).saves(), kSavesOfDiscardedJob);
}

TEST_F(AgentDiskTest, AFailedRunIsRememberedButNotHeldAgainstTheNext) {
  pb::CurrentJob job = JobFor(first_, "out");
  job.set_ended(true);
  FailedRuns().Note(folder_, job, [](const std::string&) { return true; });
  EXPECT_FALSE(RecallStoreMark(folder_, first_, job.run()).has_saves()) << "the store was outdated";
  FailedRuns().Note(folder_, job, [](const std::string&) { return false; });
  EXPECT_EQ(RecallStoreMark(folder_, first_, job.run()).saves(), kSavesOfDiscardedJob);
  EXPECT_FALSE(RecallStoreMark(folder_, first_, NextRun(job).run()).has_saves());
}

TEST_F(AgentDiskTest, AFolderWithoutReplicasKeepsItsNameOnlyInItsPlace) {
  const std::string name = ChooseAgentName(folder_, "host").value();
  EXPECT_EQ(ChooseAgentName(folder_, "host").value(), name);
  ASSERT_TRUE(folder_.PrepareServer(first_, 0).ok());
  remove_all(folder_.server(first_, 0));  // As after a handover.
  const StateFolder copy(root_ / "copy");
  std::filesystem::copy(folder_.root(), copy.root(), std::filesystem::copy_options::recursive);
  EXPECT_NE(ChooseAgentName(copy, "host").value(), name);
  EXPECT_NE(ChooseAgentName(folder_, "another").value(), name);
}

TEST_F(AgentDiskTest, ReplicasKeepTheirNameWhereverTheyGo) {
  const std::string name = ChooseAgentName(folder_, "host").value();
  ASSERT_TRUE(folder_.PrepareServer(first_, 0).ok());
  const StateFolder moved(root_ / "moved");
  std::filesystem::rename(folder_.root(), moved.root());
  EXPECT_EQ(ChooseAgentName(moved, "another").value(), name);
}

}  // namespace
}  // namespace nightjar
