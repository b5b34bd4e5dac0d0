#include "core/master/safety/cuts.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

// One task, of which the master knows 10 steps to be saved. Part 0 has 12 steps, and part 1 has 15.
class Cut : public testing::Test {
 protected:
  Cut() {
    job_.set_workers(1);
    task().mutable_attempt()->set_number(1);
    task().set_steps(10);
    for (uint32_t shard = 0; shard < 2; ++shard) {
      answers_[shard].set_shard(shard);
      pb::TaskMark& mark = *answers_[shard].add_marks();
      mark.set_attempt(1);
      mark.set_steps(12 + 3 * shard);
      mark.set_oldest_step(9);
    }
  }

  pb::TaskState& task() {
    return state_.tasks().empty() ? *state_.add_tasks() : *state_.mutable_tasks(0);
  }
  pb::TaskMark& mark(int shard) { return *answers_[shard].mutable_marks(0); }
  std::string Flaw() const { return FindFlawInCut(job_, state_, answers_).value_or(""); }

  pb::JobShape job_;
  pb::MasterState state_;
  std::array<pb::CutAnswer, 2> answers_;
};

TEST_F(Cut, APartMustRememberEveryStepThatAnotherLacks) {
  mark(1).set_oldest_step(12);
  EXPECT_EQ(Flaw(), "");
  mark(1).set_oldest_step(13);
  EXPECT_EQ(Flaw(), "part 1 has forgotten steps of task 0 that another lacks");
}

TEST_F(Cut, APartMustHaveEveryStepThatTheStateTakesForSaved) {
  task().set_steps(12);
  EXPECT_EQ(Flaw(), "");
  task().set_steps(13);
  EXPECT_EQ(Flaw(), "part 0 lacks all saved steps of task 0");
}

TEST_F(Cut, AResizeNeedsTheSameStepsInEveryPart) {
  EXPECT_EQ(FindUnevenPart(answers_), "parts 0 and 1 hold different steps of task 0");
  mark(1).set_steps(12);
  pb::TaskMark& joiner = *answers_[1].add_marks();
  EXPECT_EQ(FindUnevenPart(answers_), std::nullopt);
  joiner.set_steps(1);
  EXPECT_EQ(FindUnevenPart(answers_), "parts 0 and 1 hold different steps of task 1");
}

TEST_F(Cut, AFenceSpoilsItOnlyOnceItIsComplete) {
  task().mutable_attempt()->set_number(2);
  task().mutable_attempt()->set_shown(1);
  task().mutable_attempt()->set_needs_fence(true);
  mark(1).set_attempt(2);
  EXPECT_EQ(Flaw(), "");
  task().mutable_attempt()->set_needs_fence(false);
  EXPECT_EQ(Flaw(), "part 0 lacks all saved steps of task 0");
}

TEST_F(Cut, APartMayLackOnlyATaskThatHasNoClocksYet) {
  job_.set_least_workers(1);
  job_.set_workers(2);
  pb::TaskState& joiner = *state_.add_tasks();
  joiner.set_stage(pb::HELD);
  EXPECT_EQ(Flaw(), "");
  joiner.set_stage(pb::ALIGNING);
  EXPECT_EQ(Flaw(), "part 0 lacks the first clocks of task 1");
}

}  // namespace
}  // namespace nightjar
