#include "cluster/agent/uplinks.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

// There is one delegate, and nothing answers at its address.
class UplinksTest : public testing::Test, public Network {
 protected:
  UplinksTest() { Boot(1); }

  ConnectionId Connect(const std::string&) override { return ++dials_; }
  void Send(ConnectionId, FrameType, ByteView, SharedBytes) override {}
  void Close(ConnectionId) override {}
  void SetReading(ConnectionId, bool) override {}
  size_t UnsentBytes(ConnectionId) const override { return 0; }

  void Boot(uint64_t boot) {
    pb::Delegates delegates;
    pb::Seat& seat = *delegates.add_seats();
    seat.set_agent("delegate");
    seat.set_address("address");
    seat.set_boot(boot);
    uplinks_.OnRead({delegates, boot});
  }
  // Polls only when asked to.
  void Run(Duration duration) {
    const Time end = now_ + duration;
    while (now_ < end) now_ = std::min(end, uplinks_.Poll(now_));
  }

  Time now_ = Time() + 1h;
  ConnectionId dials_ = 0;
  const pb::Greeting own_;
  Uplinks uplinks_{*this, own_, {}, {}, 1};
};

TEST_F(UplinksTest, AnUnansweredDialIsKept) {
  Run(10s);
  EXPECT_EQ(dials_, 1);
}

TEST_F(UplinksTest, ADialFromJustBeforeARebootIsRepeatedOnce) {
  Run(500ms);
  Boot(2);
  Run(400ms);
  EXPECT_EQ(dials_, 1);
  Run(200ms);
  EXPECT_EQ(dials_, 2);
  Run(10s);
  EXPECT_EQ(dials_, 2);
}

}  // namespace
}  // namespace nightjar
