// For tests that give a worker its job without an agent.
#pragma once

#include "io/net/agent_channel.h"
#include "job/shape.h"

namespace nightjar::testing {

class FakeAgent : public AgentChannel {
 public:
  FakeAgent(const pb::JobSpec& job, Descriptor link) : link_(std::move(link)) {
    *assignment_.mutable_launch()->mutable_job() = ShapeOf(job);
    assignment_.mutable_launch()->set_description(job.SerializeAsString());
    assignment_.set_secret("secret");
  }
  const pb::Assignment& assignment() const override { return assignment_; }
  Descriptor TakeLink() override { return std::move(link_); }

 private:
  pb::Assignment assignment_;
  Descriptor link_;
};

}  // namespace nightjar::testing
