#include "io/net/agent_channel.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

namespace nightjar {
namespace {

// Returns the agent's end, after sending the assignment.
int Assign(int link = -1) {
  std::array<int, 2> ends{};
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  setenv(kAgentFdVariable, std::to_string(ends[1]).c_str(), 1);
  pb::AgentMessage message;
  message.mutable_assignment()->set_secret("secret");
  EXPECT_TRUE(SendToChild(ends[0], message, link).ok());
  return ends[0];
}

TEST(AgentChannel, DeliversTheAssignmentWithALink) {
  std::array<int, 2> link{};
  socketpair(AF_UNIX, SOCK_STREAM, 0, link.data());
  Assign(link[1]);
  close(link[1]);
  const auto channel = AgentChannel::AwaitAssignment().value();
  EXPECT_EQ(channel->assignment().secret(), "secret");
  ASSERT_EQ(write(channel->TakeLink().get(), "x", 1), 1);
  char byte = 0;
  ASSERT_EQ(read(link[0], &byte, 1), 1);
  EXPECT_EQ(byte, 'x');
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
