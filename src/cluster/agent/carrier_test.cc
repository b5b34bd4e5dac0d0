#include "cluster/agent/carrier.h"

#include <gmock/gmock.h>

#include "core/protocol/report_rates.h"

namespace nightjar {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Workers 1 and 2 are on the links of those numbers. They have reported, and the schedule is set.
class CarrierTest : public testing::Test, public Network {
 protected:
  CarrierTest() {
    for (const uint32_t task : {1, 2}) carrier_.Add(Time(), Worker(task), task);
    carrier_.StartOver(now_);
    for (const uint32_t task : {1, 2}) Report(task, 0);
    Dispatch();
    pb::ReportSchedule schedule;
    schedule.set_interval_ms(8000);
    schedule.set_news_gap_ms(1000);
    carrier_.SetSchedule(now_, schedule);
    now_ = carrier_.CallRollIfDue(now_);
  }

  ConnectionId Connect(const std::string&) override { return 0; }
  void Send(ConnectionId link, FrameType, ByteView, SharedBytes) override { told_.push_back(link); }
  void Close(ConnectionId link) override { closed_.push_back(link); }
  void SetReading(ConnectionId, bool) override {}
  size_t UnsentBytes(ConnectionId) const override { return 0; }

  static pb::ProcessId Worker(uint32_t task, uint32_t attempt = 1) {
    pb::ProcessId process;
    process.set_id(task);
    process.set_attempt(attempt);
    return process;
  }
  void Say(ConnectionId link, const pb::Control& message) {
    carrier_.OnFrame(Time(), link, FrameType::kControl, message.SerializeAsString());
  }
  void Report(ConnectionId link, uint64_t steps) {
    pb::Control message;
    message.mutable_worker_report()->set_saved_steps(steps);
    *message.mutable_process() = Worker(99);
    Say(link, message);
  }
  // Waits until it is due, and gives the sender and the steps of each message.
  std::vector<std::pair<uint32_t, uint64_t>> Dispatch() {
    now_ = std::max(now_, carrier_.NextDispatch());
    pb::Control frame;
    carrier_.Dispatch(now_, frame);
    std::vector<std::pair<uint32_t, uint64_t>> said;
    for (const pb::Control& message : frame.carried()) {
      said.emplace_back(message.process().id(), message.worker_report().saved_steps());
    }
    return said;
  }

  Time now_ = Time(1h);
  std::vector<ConnectionId> told_;
  std::vector<ConnectionId> closed_;
  Carrier carrier_{*this, 1};
};

TEST_F(CarrierTest, TheNewestReportsTravelTogetherUnderTheirSendersNames) {
  const Time called = now_;
  EXPECT_EQ(carrier_.CallRollIfDue(now_), now_ + 8s);
  EXPECT_THAT(told_, ElementsAre(1, 2));
  Report(1, 5);
  Report(1, 6);
  EXPECT_GT(carrier_.NextDispatch(), now_);
  Report(2, 7);
  EXPECT_THAT(Dispatch(), ElementsAre(std::pair(1, 6), std::pair(2, 7)));
  EXPECT_EQ(now_, called);
  EXPECT_EQ(carrier_.NextDispatch(), Time::max());
}

TEST_F(CarrierTest, AStuckProcessDelaysOneRollCallAndItsLateAnswerFollows) {
  for (const Duration delay : {100ms, 0ms}) {
    const Time called = now_;
    carrier_.CallRoll(now_);
    Report(1, 5);
    EXPECT_THAT(Dispatch(), ElementsAre(std::pair(1, 5)));
    EXPECT_EQ(now_ - called, delay);
  }
  EXPECT_THAT(told_, ElementsAre(1, 2, 1));
  Report(2, 7);
  EXPECT_THAT(Dispatch(), ElementsAre(std::pair(2, 7)));
}

TEST_F(CarrierTest, NewsGoesAtOnceUntilABurstIsUsedUp) {
  const Time start = now_;
  for (int sent = 0; sent < kNewsPerReport + 6; ++sent) {
    Report(1, sent);
    Dispatch();
    EXPECT_EQ(now_ - start, 1s * std::max(0, sent - kNewsPerReport));
  }
}

TEST_F(CarrierTest, NewsFromEveryProcessPutsOffTheRollCall) {
  const Time due = now_;
  now_ -= 1ms;
  Report(1, 5);
  Dispatch();
  EXPECT_EQ(carrier_.CallRollIfDue(now_), due);
  for (const uint32_t task : {1, 2}) Report(task, 6);
  Dispatch();
  EXPECT_THAT(carrier_.CallRollIfDue(now_) - now_,
              testing::AllOf(testing::Gt(6s), testing::Le(8s)));
}

TEST_F(CarrierTest, ANewMasterGetsNothingThatWasSaidToTheOld) {
  Report(1, 5);
  carrier_.StartOver(now_);
  EXPECT_THAT(told_, ElementsAre(1, 2));
  EXPECT_THAT(Dispatch(), IsEmpty());
}

TEST_F(CarrierTest, AnOrderReachesOnlyTheAttemptThatItNames) {
  carrier_.Deliver(Worker(1, 2), "");
  carrier_.Deliver(Worker(2, 1), "");
  EXPECT_THAT(told_, ElementsAre(2));
}

TEST_F(CarrierTest, AWorkerCannotSpeakAsAServerOrAUser) {
  pb::Control message;
  message.mutable_fence();
  Say(1, message);
  message.mutable_cancel();
  Say(2, message);
  EXPECT_THAT(closed_, ElementsAre(1, 2));
  EXPECT_EQ(carrier_.NextDispatch(), Time::max());
}

}  // namespace
}  // namespace nightjar
