#include "core/replica/weights_queue.h"

#include <gmock/gmock.h>

#include <numeric>
#include <thread>

#include "core/table/testing.h"

namespace nightjar {
namespace {

class WeightsQueueTest : public testing::Test {
 protected:
  static constexpr size_t kLarge = 10;

  WeightsQueueTest() {
    pb::JobShape job;
    job.set_workers(1);
    job.set_servers(1);
    job.set_replicas(1);
    *job.add_matrices() = TestMatrix(pb::MatrixSpec::INTEGER_SUM, 0, 1);
    queue_ = WeightsQueue(*Weights::Create(job, 0));
    queue_.UseThread(
        {[this](auto task) { tasks_.push_back(std::move(task)); }, kLarge, 3 * kLarge});
  }

  // Work that gives its number a row.
  void Queue(size_t bytes, int number, const absl::Status& result = absl::OkStatus()) {
    queue_.Run(
        bytes,
        [this, number, result](Weights& weights) {
          const Key key = number;
          const int64_t one = 1;
          const Section section{{.count = 1, .encoding = Encoding::kInt64},
                                AsBytes(std::span(&key, 1)),
                                AsBytes(std::span(&one, 1))};
          weights.Apply({&section, 1}, 1);
          worked_.push_back(number);
          return result;
        },
        [this, number] { done_.push_back(number); });
  }

  std::vector<std::function<void()>> tasks_;
  std::vector<int> worked_;
  std::vector<int> done_;
  WeightsQueue queue_;
};

TEST_F(WeightsQueueTest, SmallWorkIsDoneAtOnceButPassesNoOther) {
  Queue(1, 1);
  Queue(kLarge, 2);
  Queue(1, 3);
  EXPECT_THAT(worked_, testing::ElementsAre(1));
  EXPECT_EQ(queue_.Usage()[0].rows, 1);
  tasks_.back()();
  EXPECT_THAT(worked_, testing::ElementsAre(1, 2, 3));
  EXPECT_THAT(done_, testing::ElementsAre(1));
  queue_.Poll(Time());
  EXPECT_THAT(done_, testing::ElementsAre(1, 2, 3));
}

TEST_F(WeightsQueueTest, AFullQueueMakesTheCallerWorkOffTheOldest) {
  for (int number = 1; number <= 5; ++number) Queue(kLarge, number);
  EXPECT_THAT(done_, testing::ElementsAre(1, 2));
  EXPECT_EQ(queue_.Usage()[0].rows, 2);
}

TEST_F(WeightsQueueTest, TheOwnerWaitsForAThreadThatStandsStillButNotForOneThatIsBehind) {
  for (int number = 1; number <= 3; ++number) Queue(kLarge, number);
  tasks_.front()();
  queue_.Poll(Time() + 1500ms);
  queue_.Poll(Time() + 3s);
  EXPECT_THAT(worked_, testing::ElementsAre(1));
  queue_.Poll(Time() + 4s);
  EXPECT_THAT(done_, testing::ElementsAre(1, 2));
}

TEST_F(WeightsQueueTest, WhoeverTakesTheWeightsFindsAllWorkDone) {
  Queue(kLarge, 1);
  EXPECT_EQ(queue_->Usage()[0].rows, 1);
  Queue(kLarge, 2);
  EXPECT_EQ(queue_.Share()->Usage()[0].rows, 2);
  Queue(kLarge, 3);
  done_.clear();
  queue_.ReleaseThread();
  EXPECT_THAT(worked_, testing::ElementsAre(1, 2, 3));
  EXPECT_THAT(done_, testing::IsEmpty());
}

// Or a read would be answered from half of an entry, and a checkpoint would store it.
TEST_F(WeightsQueueTest, NothingFollowsAFailure) {
  Queue(kLarge, 1);
  Queue(kLarge, 2, absl::DataLossError("half applied"));
  Queue(kLarge, 3);
  queue_.Drain();
  Queue(1, 4);
  EXPECT_THAT(worked_, testing::ElementsAre(1, 2));
  EXPECT_THAT(done_, testing::ElementsAre(1));
  EXPECT_TRUE(absl::IsDataLoss(queue_.status()));
}

TEST_F(WeightsQueueTest, ATaskThatOutlivesTheQueueDoesNothing) {
  Queue(kLarge, 1);
  { const WeightsQueue ending = std::move(queue_); }
  tasks_.back()();
  EXPECT_THAT(worked_, testing::IsEmpty());
}

TEST_F(WeightsQueueTest, RealThreadsKeepTheOrder) {
  std::vector<int> numbers(200);
  std::iota(numbers.begin(), numbers.end(), 0);
  std::vector<std::jthread> threads;
  for (const int number : numbers) {
    Queue(number % 3 == 0 ? 1 : kLarge, number);
    for (auto& task : std::exchange(tasks_, {})) threads.emplace_back(std::move(task));
    EXPECT_EQ(queue_.Usage()[0].rows, done_.size());
  }
  queue_.Drain();
  EXPECT_EQ(worked_, numbers);
  EXPECT_EQ(done_, numbers);
}

}  // namespace
}  // namespace nightjar
