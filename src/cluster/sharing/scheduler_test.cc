#include "cluster/sharing/scheduler.h"

#include <absl/strings/str_cat.h>
#include <gmock/gmock.h>

#include <list>
#include <random>

#include "cluster/records/earlier_jobs.h"

namespace nightjar {
namespace {

using testing::HasSubstr;

class SchedulerTest : public testing::Test {
 protected:
  // Each has four cores, and so places for four workers.
  void AddAgents(int count, std::string_view roles = "msw") {
    for (; count > 0; --count) {
      pb::AgentRecord& agent = agents_.emplace_back();
      agent.set_runs_master(roles.find('m') != std::string_view::npos);
      pb::AgentReport& machine = *agent.mutable_machine();
      machine.set_name(absl::StrCat("agent", named_++));
      machine.set_runs_servers(roles.find('s') != std::string_view::npos);
      machine.set_runs_workers(roles.find('w') != std::string_view::npos);
      machine.set_cores(4);
      machine.set_memory_bytes(uint64_t{8} << 30);
      machine.set_disk_bytes(uint64_t{100} << 30);
    }
  }

  static pb::CurrentJob Job(const std::string& id, uint32_t least, uint32_t most,
                            uint32_t priority = 0) {
    pb::JobShape shape;
    shape.set_least_workers(least);
    shape.set_workers(most);
    shape.set_servers(3);
    shape.set_replicas(3);
    pb::CurrentJob job;
    job.set_job(id);
    job.set_out(id);
    job.set_priority(priority);
    *job.mutable_demand() = DemandOf(shape, Needs(shape));
    return job;
  }

  PresentAgents Present() const {
    PresentAgents present;
    for (const pb::AgentRecord& agent : agents_) present.push_back(&agent);
    return present;
  }

  absl::Status Submit(const pb::CurrentJob& job) {
    NJ_ASSIGN_OR_RETURN(current_, MakeRoom(current_, Succeed(current_, job), Present()));
    return absl::OkStatus();
  }

  // Returns whether the record has changed.
  bool Decide() {
    std::optional<pb::CurrentJob> next = scheduler_.Decide(now_ += 1s, current_, Present());
    if (next) current_ = *next;
    return next.has_value();
  }

  std::string JobOf(const pb::AgentRecord& agent) const {
    const pb::CurrentJob* job = BorrowerOf(current_, agent.machine().name());
    return job == nullptr ? "" : job->job();
  }
  int64_t Count(const std::string& job) const {
    return std::ranges::count_if(agents_, [&](const auto& agent) { return JobOf(agent) == job; });
  }
  void LoseAgentOf(const std::string& job) {
    agents_.erase(
        std::ranges::find_if(agents_, [&](const auto& agent) { return JobOf(agent) == job; }));
  }
  void LetAgentsArrive() {
    for (pb::AgentRecord& agent : agents_) {
      if (agent.job() != JobOf(agent)) agent.clear_holds();
      agent.set_job(JobOf(agent));
    }
  }
  std::set<std::string> HostsOf(const std::string& job) const {
    std::set<std::string> hosts;
    for (const pb::AgentRecord& agent : agents_) {
      if (JobOf(agent) == job) hosts.insert(agent.machine().host());
    }
    return hosts;
  }
  // Job a, of a higher priority, has its replicas on three agents. Job b has some on all others.
  void RunTwoJobsWithReplicasEverywhere() {
    AddAgents(9);
    ASSERT_TRUE(Submit(Job("a", 1, 1, 1)).ok());
    ASSERT_TRUE(Submit(Job("b", 1, 100)).ok());
    LetAgentsArrive();
    for (pb::AgentRecord& agent : agents_) agent.add_holds(agent.job());
    while (Decide()) {
    }
    ASSERT_EQ(Count("a"), 3);
  }
  int SecondsUntilSuspended(const std::string& job) {
    int seconds = 0;
    for (; seconds < 60 && !IsSuspended(Record(job)); ++seconds) Decide();
    return seconds;
  }
  pb::AgentRecord& Agent(int index) { return *std::next(agents_.begin(), index); }
  pb::CurrentJob& Record(const std::string& job) { return *FindJobRecord(current_, job); }

  std::list<pb::AgentRecord> agents_;
  int named_ = 0;
  pb::CurrentJob current_;
  Scheduler scheduler_;
  Time now_;
};

TEST_F(SchedulerTest, EqualJobsShareEvenlyAndTheLastOneLeftNeedsNoLoans) {
  AddAgents(12);
  for (const char* id : {"a", "b", "c"}) ASSERT_TRUE(Submit(Job(id, 1, 100)).ok());
  EXPECT_EQ(std::tuple(Count("a"), Count("b"), Count("c")), std::tuple(4, 4, 4));
  Record("b").set_ended(true);
  Decide();
  EXPECT_EQ(std::pair(Count("a"), Count("c")), std::pair(6L, 6L));
  Record("c").set_ended(true);
  EXPECT_EQ(Count("a"), 12);
  Decide();
  EXPECT_FALSE(Scheduler::HasWork(current_));
}

TEST_F(SchedulerTest, ASmallJobTakesItsLeastAndSparesTheOthersMasterAndReplicas) {
  AddAgents(8);
  ASSERT_TRUE(Submit(Job("a", 1, 100)).ok());
  current_.set_agent("agent0");
  for (const int holder : {1, 2, 3}) {
    Agent(holder).set_job("a");
    Agent(holder).add_holds("a");
  }
  ASSERT_TRUE(Submit(Job("b", 2, 2)).ok());
  EXPECT_EQ(Count("b"), 3);
  for (const int kept : {0, 1, 2, 3}) EXPECT_EQ(JobOf(Agent(kept)), "a");

  EXPECT_FALSE(Decide());
  EXPECT_TRUE(Record("b").gathering());
  for (pb::AgentRecord& agent : agents_) agent.set_job(JobOf(agent));
  Decide();
  EXPECT_FALSE(Record("b").gathering());
}

TEST_F(SchedulerTest, AHigherPriorityLeavesTheLowerItsLeastOrSuspendsIt) {
  AddAgents(10);
  ASSERT_TRUE(Submit(Job("a", 1, 100)).ok());
  ASSERT_TRUE(Submit(Job("b", 1, 100, 1)).ok());
  EXPECT_EQ(Count("b"), 7);
  ASSERT_TRUE(Submit(Job("c", 20, 20, 2)).ok());
  EXPECT_TRUE(IsSuspended(Record("a")));
  EXPECT_EQ(std::pair(Count("b"), Count("c")), std::pair(5L, 5L));
  EXPECT_FALSE(Decide());
  AddAgents(1);
  Decide();
  EXPECT_EQ(std::tuple(Count("a"), Count("b"), Count("c")), std::tuple(3, 3, 5));
}

TEST_F(SchedulerTest, AFixedJobKeepsItsCores) {
  AddAgents(8);
  ASSERT_TRUE(Submit(Job("a", 24, 24)).ok());
  EXPECT_TRUE(absl::IsResourceExhausted(Submit(Job("b", 1, 100))));
  AddAgents(1);
  EXPECT_THAT(Submit(Job("b", 13, 13)).ToString(), HasSubstr("cores for workers"));
  ASSERT_TRUE(Submit(Job("b", 1, 100)).ok());
  EXPECT_EQ(Count("a"), 6);
}

TEST_F(SchedulerTest, EachJobGetsEveryRole) {
  AddAgents(1, "m");
  AddAgents(6, "s");
  AddAgents(4, "w");
  ASSERT_TRUE(Submit(Job("a", 1, 100)).ok());
  EXPECT_THAT(Submit(Job("b", 1, 100)).ToString(), HasSubstr("master"));
  AddAgents(3, "m");
  pb::CurrentJob custom = Job("b", 1, 100);
  custom.set_custom_worker(true);
  EXPECT_THAT(Submit(custom).ToString(), HasSubstr("machines that run workers"));
  ASSERT_TRUE(Submit(Job("b", 1, 100)).ok());
  EXPECT_EQ(Count("b"), 2 + 3 + 2);
}

TEST_F(SchedulerTest, MaxCoresHoldsWhenALostMachineIsReplacedAndReturns) {
  AddAgents(8);
  pb::CurrentJob job = Job("a", 1, 100);
  job.set_max_cores(11);
  EXPECT_THAT(AgentsWithinMaxCores(job, Present()).status().ToString(), HasSubstr("servers"));
  job.set_max_cores(19);
  ASSERT_TRUE(Submit(job).ok());
  ASSERT_EQ(JobOf(Agent(0)), "a");
  const pb::AgentRecord lost = Agent(0);
  agents_.pop_front();
  Decide();
  EXPECT_EQ(Count("a"), 4);
  agents_.push_back(lost);
  EXPECT_EQ(JobOf(lost), "a");
  Decide();
  EXPECT_EQ(Count("a"), 4);
}

TEST_F(SchedulerTest, AResumedJobGetsTheMachinesWithItsReplicas) {
  AddAgents(9);
  ASSERT_TRUE(Submit(Job("b", 1, 100)).ok());
  for (const int holder : {4, 6, 8}) Agent(holder).add_holds("a");
  current_.set_agent("agent4");
  ASSERT_TRUE(Submit(Job("a", 1, 1)).ok());
  for (const int holder : {4, 6, 8}) EXPECT_EQ(JobOf(Agent(holder)), "a");
  EXPECT_EQ(Record("b").agent(), "");
}

TEST_F(SchedulerTest, AMasterMakesWayOnlyIfItCanRunElsewhere) {
  AddAgents(1);
  AddAgents(8, "sw");
  ASSERT_TRUE(Submit(Job("b", 1, 100)).ok());
  Agent(0).add_holds("a");
  current_.set_agent("agent0");
  EXPECT_THAT(Submit(Job("a", 1, 1)).ToString(), HasSubstr("may run the master"));
}

TEST_F(SchedulerTest, TheYoungerJobGivesWayOnlyIfOneCannotAdvance) {
  AddAgents(6);
  for (const char* id : {"a", "b"}) ASSERT_TRUE(Submit(Job(id, 1, 100)).ok());
  LoseAgentOf("a");
  for (int second = 0; second < 20; ++second) EXPECT_FALSE(Decide());
  LoseAgentOf("a");
  for (int second = 0; second < 20; ++second) Decide();
  EXPECT_TRUE(IsSuspended(Record("b")));
  EXPECT_EQ(Count("a"), 4);
}

TEST_F(SchedulerTest, AJobWithoutAMasterIsSuspendedOnlyOnceAnotherHasFoundThatSafe) {
  AddAgents(2, "m");
  AddAgents(6, "sw");
  for (const char* id : {"a", "b"}) ASSERT_TRUE(Submit(Job(id, 1, 100)).ok());
  for (pb::AgentRecord& agent : agents_) agent.set_job(JobOf(agent));
  agents_.remove_if([&](const auto& it) { return it.runs_master() && JobOf(it) == "b"; });
  for (int second = 1; second < 60; ++second) {
    Record("a").set_beats(second);
    scheduler_.Observe(now_, current_);
    Decide();
    ASSERT_TRUE(IsRunning(Record("b")));
  }
  EXPECT_EQ(Count("b"), 7);
  EXPECT_TRUE(absl::IsResourceExhausted(Submit(Job("c", 1, 100, 1))));

  Record("b").set_beats(1);
  Record("b").set_exposed(false);
  scheduler_.Observe(now_, current_);
  Decide();
  EXPECT_TRUE(IsRunning(Record("a")));
  EXPECT_TRUE(IsSuspended(Record("b")));
}

TEST_F(SchedulerTest, ADrainThatCannotEndSuspendsTheLastJob) {
  AddAgents(6);
  ASSERT_TRUE(Submit(Job("a", 1, 100)).ok());
  for (pb::AgentRecord& agent : agents_) {
    agent.set_job("a");
    agent.add_holds("a");
  }
  ASSERT_TRUE(Submit(Job("b", 1, 100, 1)).ok());
  for (int second = 0; second < 20; ++second) EXPECT_FALSE(Decide());
  LoseAgentOf("a");
  for (int second = 0; second < 20; ++second) Decide();
  EXPECT_EQ(Count("b"), 5);
}

TEST_F(SchedulerTest, ALoanCountsOnlyOnceItsAgentHasCome) {
  RunTwoJobsWithReplicasEverywhere();
  LoseAgentOf("a");
  LoseAgentOf("a");
  EXPECT_THAT(SecondsUntilSuspended("b"), testing::AllOf(testing::Ge(10), testing::Le(12)));
}

TEST_F(SchedulerTest, ANoticeShortensTheWaitForLentAgents) {
  for (const bool agents_come : {false, true}) {
    agents_.clear();
    current_.Clear();
    RunTwoJobsWithReplicasEverywhere();
    for (pb::AgentRecord& agent : agents_)
      agent.mutable_machine()->set_draining(agent.job() == "a");
    Decide();
    if (agents_come) LetAgentsArrive();
    EXPECT_EQ(SecondsUntilSuspended("b"), agents_come ? 60 : 2);
  }
}

TEST_F(SchedulerTest, AJobOnOneHostGetsAnotherWhenOneComes) {
  for (const char* domain : {"", "rack"}) {
    agents_.clear();
    current_.Clear();
    const auto add = [&](int count, const char* host) {
      for (; count > 0; --count) {
        AddAgents(1);
        agents_.back().mutable_machine()->set_host(host);
        agents_.back().mutable_machine()->set_domain(domain);
      }
    };
    add(6, "large");
    ASSERT_TRUE(Submit(Job("a", 1, 100, 1)).ok());
    ASSERT_TRUE(Submit(Job("b", 1, 1)).ok());
    add(2, "small");
    for (int passes = 0; Decide(); ++passes) ASSERT_LT(passes, 3);
    EXPECT_EQ(std::pair(HostsOf("a").size(), HostsOf("b").size()), std::pair(2UL, 2UL)) << domain;
  }
}

TEST_F(SchedulerTest, JobsThatCanSpareNoAgentTradeOneForAnotherHost) {
  AddAgents(6);
  ASSERT_TRUE(Submit(Job("a", 1, 1)).ok());
  ASSERT_TRUE(Submit(Job("b", 1, 1)).ok());
  for (pb::AgentRecord& agent : agents_) agent.mutable_machine()->set_host(JobOf(agent));
  for (int passes = 0; Decide(); ++passes) ASSERT_LT(passes, 3);
  EXPECT_EQ(std::pair(Count("a"), Count("b")), std::pair(3L, 3L));
  EXPECT_EQ(std::pair(HostsOf("a").size(), HostsOf("b").size()), std::pair(2UL, 2UL));
}

TEST_F(SchedulerTest, AJobThatGathersKeepsEveryAgentWithItsReplicas) {
  AddAgents(9);
  ASSERT_TRUE(Submit(Job("b", 1, 100)).ok());
  for (int holder = 0; holder < 6; ++holder) Agent(holder).add_holds("a");
  ASSERT_TRUE(Submit(Job("a", 1, 1)).ok());
  for (int holder = 0; holder < 5; ++holder) Agent(holder).set_job("a");
  Decide();
  EXPECT_EQ(Count("a"), 6);
}

TEST_F(SchedulerTest, SuspendedJobsAreNeverForgottenAndResumeInOrderOfPriority) {
  AddAgents(3);
  for (uint32_t priority = 0; priority <= 12; ++priority) {
    pb::CurrentJob job = Job(absl::StrCat(100 + priority), 1, 1, priority);
    job.set_logins("logins");
    ASSERT_TRUE(Submit(job).ok());
  }
  for (int priority = 11; priority >= 0; --priority) {
    EXPECT_FALSE(Decide());
    current_.set_ended(true);
    ASSERT_TRUE(Decide());
    EXPECT_EQ(current_.priority(), priority);
    EXPECT_EQ(current_.run(), 1);
    EXPECT_EQ(current_.logins(), "logins");
  }
  current_.set_ended(true);
  EXPECT_FALSE(Decide());
  EXPECT_EQ(NewestJob(current_), "112");
}

TEST_F(SchedulerTest, TheSchedulerIsTheFirstMasterThatBeats) {
  AddAgents(6);
  for (const char* id : {"a", "b"}) ASSERT_TRUE(Submit(Job(id, 1, 100)).ok());
  Record("a").set_agent("first");
  Record("b").set_agent("second");
  EXPECT_EQ(scheduler_.Observe(now_, current_), "first");
  Record("b").set_beats(5);
  EXPECT_EQ(scheduler_.Observe(now_ + 5s, current_), "second");
  EXPECT_EQ(scheduler_.Observe(now_ + 10s, current_), "");
}

// Each move is a drain, so loans that went round in a circle would slow the jobs for ever.
TEST_F(SchedulerTest, LoansComeToRestInAnyCluster) {
  for (uint32_t seed = 0; seed < 600; ++seed) {
    std::mt19937 random(seed);
    agents_.clear();
    current_.Clear();
    for (int change = 0; change < 25; ++change) {
      AddAgents(1, std::array{"msw", "msw", "sw", "m", "s", "w"}[random() % 6]);
      agents_.back().mutable_machine()->set_cores(1 + random() % 16);
      agents_.back().set_has_program(random() % 2 == 0);
      if (seed >= 300) {
        const uint32_t host = random() % 3 == 0 ? random() % 4 : 0;
        agents_.back().mutable_machine()->set_host(absl::StrCat("host", host));
        if (seed % 2 == 0) agents_.back().mutable_machine()->set_domain(absl::StrCat(host / 2));
      }
      if (random() % 8 == 0) agents_.pop_front();
      if (random() % 4 == 0) {
        const uint32_t least = 1 + random() % 8;
        pb::CurrentJob job =
            Job(absl::StrCat(100 + change), least, least + random() % 60, random() % 2);
        job.set_custom_worker(random() % 4 == 0);
        if (random() % 3 == 0) job.set_max_cores(10 + random() % 40);
        Submit(job).IgnoreError();
      }
      for (int passes = 0; Decide(); ++passes) ASSERT_LT(passes, 6) << "seed " << seed;
      for (const pb::CurrentJob* job : RunningJobs(current_)) {
        uint64_t cores = 0;
        for (const pb::AgentRecord& agent : agents_) {
          if (JobOf(agent) == job->job()) cores += AssetsOf(*job, agent)[kLentCores];
        }
        ASSERT_TRUE(job->max_cores() == 0 || cores <= job->max_cores()) << "seed " << seed;
      }
    }
  }
}

}  // namespace
}  // namespace nightjar
