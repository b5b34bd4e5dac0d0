// Who gets a turn, and when it passes on.
#include "core/replica/testing.h"

namespace nightjar {
namespace {

// There is room for one step of ten rows.
class TurnTest : public ServerTest {
 protected:
  TurnTest() : ServerTest(6, 1, /*rows_in_flight=*/10) {}

  uint64_t AskForTurn(Puppet& worker, TaskClock clock = 0) {
    const uint64_t id = world_.NewId();
    Bytes read;
    read.Put(ReadHeader{id});
    read.Put(SectionHeader{clock, 0, 0, Encoding::kInt64});
    Send(worker, {}, read, kTurn);
    Settle();
    return id;
  }

  uint64_t ReadAfter(Puppet& reader, uint64_t turn_rows) {
    const ReadHeader header{world_.NewId(), turn_rows};
    Bytes read;
    read.Put(header);
    read.Put(SectionHeader{0, 0, 0, Encoding::kInt64});
    Request(reader, {}, read);
    return header.id;
  }

  // They then know the changes to `job_`.
  void RestartServers() {
    for (ServerId id = 0; id < 3; ++id) {
      processes_[id]->Kill();
      Start(id);
    }
    Place(0, {0, 1, 2});
  }

  Puppet& first_ = Join(0);
  Puppet& second_ = Join(1);
};

TEST_F(TurnTest, PassesOnOnlyWhenTheHoldersStepIsCommitted) {
  EXPECT_TRUE(Answered(first_, AskForTurn(first_)));
  const uint64_t waiting = AskForTurn(second_);
  Settle();
  EXPECT_FALSE(Answered(second_, waiting));
  EXPECT_THAT(master_.reports[0].holding_tasks(), testing::ElementsAre(0));
  processes_[2]->Pause();
  Push(first_, {0, 1, 0, 0, {.rows = 10}}, 5);
  EXPECT_FALSE(Answered(second_, waiting));
  processes_[2]->Resume();
  Settle();
  EXPECT_TRUE(Answered(second_, waiting));
}

TEST_F(TurnTest, AFencedHolderLosesIts) {
  AskForTurn(first_);
  const uint64_t waiting = AskForTurn(second_);
  Fence(0, 2);
  EXPECT_TRUE(Answered(second_, waiting));
}

TEST_F(TurnTest, ATaskAtTheBoundDoesNotKeepOneFromTheTaskThatItWaitsFor) {
  Push(first_, {0, 1, 0}, 5);
  const uint64_t ahead = AskForTurn(first_, 1);
  EXPECT_TRUE(Answered(second_, AskForTurn(second_)));
  EXPECT_FALSE(Answered(first_, ahead));
}

TEST_F(TurnTest, StandingTurnsLeaveTheRestOfTheLimitToUncommittedRows) {
  job_.set_standing_turns(true);
  job_.set_rows_in_flight((job_.workers() + 1UL) * job_.step_rows());
  RestartServers();
  Puppet& pusher = Join(0);
  Puppet& reader = Join(1);
  processes_[2]->Pause();
  Push(pusher, {0, 1, 0, 0, {.rows = job_.step_rows()}}, 5);
  EXPECT_TRUE(Answered(reader, ReadAfter(reader, 0)));
  Push(pusher, {0, 1, 1, 0, {.rows = 1}}, 5);
  const uint64_t waiting = ReadAfter(reader, 0);
  EXPECT_FALSE(Answered(reader, waiting));
  processes_[2]->Resume();
  Settle();
  EXPECT_TRUE(Answered(reader, waiting));
}

TEST_F(TurnTest, AReplyTellsForWhichClocksItMayStandIn) {
  job_.set_staleness(2);
  RestartServers();
  Puppet& reader = Join(0);
  const auto spare_ticks = [&] {
    const uint64_t id = ReadAfter(reader, 0);
    const auto reply =
        std::ranges::find(reader.replies, id, [](auto& one) { return one.header.read; });
    return reply == reader.replies.end() ? -1 : static_cast<int>(reply->header.spare_ticks);
  };
  EXPECT_EQ(spare_ticks(), 2);
  std::vector<Puppet*> workers{&reader};
  for (TaskIndex task = 1; task < job_.workers(); ++task) workers.push_back(&Join(task));
  processes_[2]->Pause();
  for (TaskIndex task = 0; task < job_.workers(); ++task) Push(*workers[task], {task, 1, 0}, 5);
  EXPECT_EQ(spare_ticks(), 2);  // Those steps are not committed.
  processes_[2]->Resume();
  Settle();
  EXPECT_EQ(spare_ticks(), 3);
}

TEST_F(TurnTest, ANetworkIsReadOnlyOnceItHasTheWindowsThatTheKeeperHad) {
  job_.mutable_matrices(1)->set_rule(pb::MatrixSpec::WINDOW_ADAM);
  RestartServers();
  Puppet& pusher = Join(0);
  Puppet& reader = Join(1);
  EXPECT_TRUE(Answered(reader, ReadAfter(reader, 10)));  // That step may never come.
  processes_[2]->Pause();
  Push(pusher, {0, 1, 0, 0, {.rows = 10}}, 5);
  EXPECT_TRUE(Answered(reader, ReadAfter(reader, 0)));
  const uint64_t waiting = ReadAfter(reader, 10);
  EXPECT_FALSE(Answered(reader, waiting));
  processes_[2]->Resume();
  Settle();
  EXPECT_TRUE(Answered(reader, waiting));
}

}  // namespace
}  // namespace nightjar
