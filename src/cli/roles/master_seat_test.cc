#include "cli/roles/master_seat.h"

#include <gtest/gtest.h>

#include <fstream>

#include "io/os/process.h"

namespace nightjar {
namespace {

class MasterSeatTest : public testing::Test {
 protected:
  ~MasterSeatTest() override { std::filesystem::remove_all(folder_.root()); }

  void Submit(const pb::InputPlan& plan = {}) {
    pb::JobRecord record;
    record.mutable_spec()->set_id(job_);
    record.mutable_spec()->set_servers(1);
    ASSERT_TRUE(store_.WriteJob(record, plan).ok());
  }
  MasterSeat Seat(uint32_t attempt) const { return {store_, store_, job_, attempt, folder_}; }

  static pb::MasterState StateSaying(const std::string& word) {
    pb::MasterState state;
    state.set_job(word);
    return state;
  }

  const StateFolder folder_{testing::TempDir() + RandomHex(8)};
  const JobStore store_ = JobStore::Open(folder_.store_url(), "").value();
  const std::string job_ = NewJobId("");
};

TEST_F(MasterSeatTest, APlanMayExceedTheStoresValueLimit) {
  pb::InputPlan plan;
  for (int i = 0; i < 50'000; ++i) plan.add_train()->add_pieces()->set_url(RandomHex(64));
  Submit(plan);
  auto seat = Seat(1);
  ASSERT_TRUE(seat.TakeOver().ok());
  EXPECT_EQ(seat.TakePlan().SerializeAsString(), plan.SerializeAsString());
}

TEST_F(MasterSeatTest, TakingOverFencesTheEarlierMaster) {
  Submit();
  MasterSeat first = Seat(1);
  ASSERT_TRUE(first.TakeOver().ok());
  ASSERT_TRUE(first.Save(StateSaying("saved")).ok());
  EXPECT_EQ(Seat(2).TakeOver().value().saved.value_or(pb::MasterState()).job(), "saved");
  EXPECT_TRUE(absl::IsAborted(first.Save(StateSaying("late"))));
}

TEST_F(MasterSeatTest, AMasterThatStartsLateCannotDeposeItsSuccessor) {
  Submit();
  MasterSeat later = Seat(3);
  ASSERT_TRUE(later.TakeOver().ok());
  EXPECT_TRUE(absl::IsAborted(Seat(2).TakeOver().status()));
  EXPECT_TRUE(later.Save(StateSaying("saved")).ok());
}

TEST_F(MasterSeatTest, RefusesAStoreThatIsBehindTheServers) {
  Submit();
  ASSERT_TRUE(Seat(1).TakeOver().ok());
  ASSERT_TRUE(folder_.PrepareServer(job_, 0).ok());
  folder_.NoteStoreSequence(job_, 1, 2);
  EXPECT_TRUE(absl::IsFailedPrecondition(Seat(2).TakeOver().status()));
  EXPECT_EQ(store_.ReadMaster(job_).value().attempt(), 1);
}

TEST_F(MasterSeatTest, RefusesAServersMarkOfAnUnknownVersion) {
  Submit();
  ASSERT_TRUE(folder_.PrepareServer(job_, 0).ok());
  std::ofstream(folder_.server(job_, 0) / "store-sequence") << "2 1\n";
  EXPECT_NE(Seat(1).TakeOver().status().ToString().find("has version 2"), std::string::npos);
}

TEST_F(MasterSeatTest, RefusesARecordOfAnUnknownVersion) {
  pb::JobRecord record;
  record.set_version(99);
  const auto raw = Store::Open(folder_.store_url()).value();
  ASSERT_TRUE(
      raw->CompareAndSwap("jobs/" + job_ + "/spec", kAbsent, record.SerializeAsString()).ok());
  EXPECT_NE(Seat(1).TakeOver().status().ToString().find("version 99"), std::string::npos);
}

}  // namespace
}  // namespace nightjar
