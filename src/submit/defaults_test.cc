#include "submit/defaults.h"

#include <gmock/gmock.h>

namespace nightjar {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr Capacity kMachine{.cores = 32, .memory_bytes = uint64_t{128} << 30};

absl::StatusOr<pb::JobSpec> Complete(const JobOptions& options, uint64_t rows,
                                     const Capacity& capacity = kMachine) {
  InputSurvey input{.estimated_rows = rows, .texts = {FileText{}}};
  for (const char* name : {"a", "b", "c"}) {
    input.spec.add_columns(name);
    input.spec.add_encodings()->set_source(name);
  }
  pb::JobSpec job;
  NJ_RETURN_IF_ERROR(CompleteJob(options, input, capacity, nullptr, job));
  return job;
}

std::string Refusal(const JobOptions& options) {
  return std::string(Complete(options, 1000).status().message());
}

TEST(CompleteJob, ShapeAndStepsFollowTheInputAndTheMachine) {
  const pb::JobSpec small = *Complete({}, 8000);
  EXPECT_EQ(small.workers(), 1);
  EXPECT_EQ(small.replicas(), 3);
  EXPECT_LT(small.step_rows(), 100);
  const pb::JobSpec large = *Complete({}, 1'000'000'000);
  EXPECT_EQ(large.workers(), 24);
  EXPECT_EQ(large.window_rows(), 24 * large.step_rows());
  EXPECT_GT(large.matrices(0).rows(), small.matrices(0).rows());
  EXPECT_EQ(Complete({}, 1'000'000'000, {.cores = 2})->workers(), 2);
}

TEST(CompleteJob, OnlyRoundTripsThatFullStepsLeaveOverWidenTheBound) {
  EXPECT_EQ(Complete({.workers = 800}, 100'000'000)->staleness(), 3);
  const pb::JobSpec night = *Complete({.workers = 800}, 12'000'000'000);
  EXPECT_EQ(night.staleness(), 4);
  EXPECT_EQ(night.step_rows(), 32768);
  EXPECT_EQ(Complete({.workers = 8}, 12'000'000'000)->staleness(), 7);
  EXPECT_EQ(Complete({.workers = 8, .staleness = 1}, 12'000'000'000)->staleness(), 1);
}

TEST(CompleteJob, RatingsGetOnlyAsManyWorkersAsTakeLargeSteps) {
  InputSurvey input{.estimated_rows = 20'000'000, .texts = {FileText{}}};
  input.spec.set_format(pb::InputSpec::RATINGS);
  pb::JobSpec job;
  ASSERT_TRUE(CompleteJob({.model = pb::JobSpec::MF}, input, kMachine, nullptr, job).ok());
  EXPECT_EQ(job.workers(), 3);
  EXPECT_GT(job.step_rows(), 30'000);
}

TEST(CompleteJob, DealsColumnsAndWeightsInTurn) {
  const pb::JobSpec job = *Complete({{.weights = 101, .matrices = 2}}, 1000);
  EXPECT_THAT(job.matrices(0).columns(), ElementsAre(0, 2));
  EXPECT_THAT(job.matrices(1).columns(), ElementsAre(1));
  EXPECT_EQ(job.matrices(0).rows() + job.matrices(1).rows(), 101);
}

TEST(CompleteJob, NamesWhatIsWrong) {
  EXPECT_THAT(Refusal({.model = pb::JobSpec::MF}), HasSubstr("--format ratings"));
  EXPECT_THAT(Refusal({.servers = 1}), HasSubstr("at least 2"));
  EXPECT_THAT(Refusal({.servers = 2, .replicas = 3}), HasSubstr("as many servers"));
  EXPECT_THAT(Refusal({.step_rows = 2'000'000}), HasSubstr("at most 1048576"));
  EXPECT_THAT(Refusal({{.matrix_tables = {{"m", {"a", "z"}}}}}), HasSubstr("'z'"));
  EXPECT_THAT(Refusal({{.matrix_tables = {{"m", {"a", "b"}}}}}), HasSubstr("'c'"));
}

}  // namespace
}  // namespace nightjar
