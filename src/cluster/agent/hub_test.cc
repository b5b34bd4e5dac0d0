#include "cluster/agent/hub.h"

#include <gmock/gmock.h>

namespace nightjar {
namespace {

// The agents on connections 1 and 2 have streams to the first master.
class HubTest : public testing::Test, public Network {
 protected:
  HubTest() {
    hub_.SetMaster("job.1", "address");
    for (const ConnectionId agent : {1, 2}) {
      pb::ClusterMessage message;
      message.mutable_greeting();
      pb::StreamFrame& frame = *message.add_frames();
      frame.set_stream(agent);
      frame.set_opens_to("job.1");
      hub_.OnMessage(Time(), agent, message);
    }
  }

  ConnectionId Connect(const std::string&) override { return 9; }
  void Send(ConnectionId, FrameType, ByteView, SharedBytes) override {}
  void Close(ConnectionId connection) override { closed_.push_back(connection); }
  void SetReading(ConnectionId, bool) override {}
  size_t UnsentBytes(ConnectionId) const override { return 0; }
  size_t PartialFrameBytes(ConnectionId connection) const override {
    return connection == sending_ ? 1000 : 0;
  }

  ConnectionId sending_ = 0;
  std::vector<ConnectionId> closed_;
  const pb::Greeting own_;
  Hub hub_{*this, own_, 1};
};

TEST_F(HubTest, AFrameForAFormerMasterDoesNotHoldUpItsSender) {
  sending_ = 2;
  hub_.SetMaster("job.2", "address");
  EXPECT_THAT(closed_, testing::ElementsAre(2));
  EXPECT_EQ(hub_.followers(), 1);
}

}  // namespace
}  // namespace nightjar
