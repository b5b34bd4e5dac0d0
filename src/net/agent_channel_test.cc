#include "net/agent_channel.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <future>

namespace nightjar {
namespace {

// Returns the agent's end, after sending the assignment.
int Assign() {
  std::array<int, 2> ends{};
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  setenv(kAgentFdVariable, std::to_string(ends[1]).c_str(), 1);
  pb::AgentMessage message;
  message.mutable_assignment()->set_secret("secret");
  EXPECT_TRUE(SendToChild(ends[0], message).ok());
  return ends[0];
}

TEST(AgentChannel, DeliversTheAssignmentAndThenTheMaster) {
  const int agent = Assign();
  std::promise<std::string> master;
  const auto channel = AgentChannel::AwaitAssignment().value();
  EXPECT_EQ(channel->assignment().secret(), "secret");
  channel->FollowMaster([&](const std::string& address) { master.set_value(address); });
  pb::AgentMessage message;
  message.set_master_address("host:1");
  ASSERT_TRUE(SendToChild(agent, message).ok());
  EXPECT_EQ(master.get_future().get(), "host:1");
}

TEST(AgentChannel, NeedsAnAgent) {
  unsetenv(kAgentFdVariable);
  EXPECT_TRUE(absl::IsFailedPrecondition(AgentChannel::AwaitAssignment().status()));
}

TEST(AgentChannelDeathTest, ProcessExitsWithItsAgent) {
  const auto lose_agent = [] {
    close(Assign());
    const auto channel = AgentChannel::AwaitAssignment();
    sleep(60);
  };
  EXPECT_EXIT(lose_agent(), testing::ExitedWithCode(1), "");
}

}  // namespace
}  // namespace nightjar
