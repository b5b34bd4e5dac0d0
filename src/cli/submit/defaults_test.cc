#include "cli/submit/defaults.h"

#include <gmock/gmock.h>

#include "core/table/matrix_spec.h"
#include "job/shape.h"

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

std::string RefusalOf(const JobOptions& options) {
  return std::string(Complete(options, 1000).status().message());
}

TEST(CompleteJob, ShapeAndStepsFollowTheInputAndTheMachine) {
  const pb::JobSpec small = *Complete({}, 8000);
  EXPECT_EQ(small.workers(), 1);
  EXPECT_EQ(small.replicas(), 3);
  EXPECT_LT(small.step_rows(), 100);
  const pb::JobSpec large = *Complete({}, 1'000'000'000);
  EXPECT_EQ(large.workers(), 24);
  EXPECT_EQ(large.step_rows(), 524'288);
  EXPECT_GT(large.matrices(0).rows(), small.matrices(0).rows());
  EXPECT_EQ(Complete({}, 1'000'000'000, {.cores = 2})->workers(), 2);
}

TEST(CompleteJob, TurnsLetManyWorkersTakeLargeStepsWithoutDelayingTheWeights) {
  const Capacity cluster{.cores = 870, .memory_bytes = uint64_t{3} << 40};
  const pb::JobSpec night = *Complete({.workers = 800}, 12'000'000'000, cluster);
  EXPECT_GT(night.step_rows(), 400'000);
  EXPECT_EQ(night.rows_in_flight(), 130'000'000);
  EXPECT_EQ(night.window_rows() + night.step_rows() / 2, 12'000'000'000 / 640);
  EXPECT_EQ(Complete({.workers = 800}, 80'000'000)->rows_in_flight(), 1'000'000);
  EXPECT_EQ(Complete({.workers = 24}, 64'000'000)->rows_in_flight(), 1'000'000);
}

TEST(CompleteJob, TasksTakeNoTurnsWhereTheBoundIsTighter) {
  const pb::JobSpec job = *Complete({.workers = 8}, 12'000'000'000);
  EXPECT_EQ(job.rows_in_flight(), 0);
  EXPECT_EQ(job.window_rows(), 8 * job.step_rows());
}

TEST(CompleteJob, ANetworkHasTwoWindowsInFlightAndMoreRoundTripsAsItsJobGrows) {
  const JobOptions deep{.model = pb::JobSpec::DEEP};
  EXPECT_EQ(Complete(deep, 8000)->step_rows(), 256);
  const pb::JobSpec small = *Complete(deep, 3'000'000);
  EXPECT_EQ(small.step_rows(), 5000);
  EXPECT_EQ(small.rows_in_flight(), 10'000);
  EXPECT_EQ(StepsInDenseWindow(ShapeOf(small)), 1);

  const Capacity cluster{800, uint64_t{3} << 40, /*server_machines=*/100, /*worker_cores=*/800};
  const pb::JobSpec night = *Complete(deep, 12'000'000'000, cluster);
  EXPECT_EQ(night.workers(), 92);
  EXPECT_EQ(night.threads(), 8);
  EXPECT_EQ(12'000'000'000 / night.rows_in_flight(), 4326);
  EXPECT_EQ(2 * StepsInDenseWindow(ShapeOf(night)) * night.step_rows(), night.rows_in_flight());
}

pb::JobSpec Factorize(JobOptions options, uint64_t ratings) {
  InputSurvey input{.estimated_rows = ratings, .texts = {FileText{}}};
  input.spec.set_format(pb::InputSpec::RATINGS);
  options.model = pb::JobSpec::MF;
  pb::JobSpec job;
  EXPECT_TRUE(CompleteJob(options, input, kMachine, nullptr, job).ok());
  return job;
}

TEST(CompleteJob, RatingsGetOnlyAsManyWorkersAsTakeLargeSteps) {
  const pb::JobSpec job = Factorize({}, 50'000'000);
  EXPECT_EQ(job.workers(), 3);
  EXPECT_EQ(job.step_rows(), 500'000);
}

TEST(CompleteJob, OnlyAFewTasksOfAFactorizationWorkInLockstep) {
  const pb::JobSpec few = Factorize({.workers = 4}, 2'000'000);
  EXPECT_EQ(few.staleness(), 0);
  EXPECT_EQ(few.rows_in_flight(), 0);
  EXPECT_EQ(few.window_rows(), 60'000);
  EXPECT_EQ(Factorize({.workers = 24}, 2'000'000).staleness(), 3);
  EXPECT_EQ(Factorize({.workers = 4}, 2'000'000'000).staleness(), 3);
  EXPECT_LT(Factorize({.workers = 4, .staleness = 3}, 2'000'000).window_rows(), 10'000);
}

TEST(CompleteJob, DealsColumnsAndWeightsInTurn) {
  const pb::JobSpec job = *Complete({{.weights = 101, .matrices = 2}}, 1000);
  EXPECT_THAT(job.matrices(0).columns(), ElementsAre(0, 2));
  EXPECT_THAT(job.matrices(1).columns(), ElementsAre(1));
  EXPECT_EQ(job.matrices(0).rows() + job.matrices(1).rows(), 101);
}

TEST(CompleteJob, NamesWhatIsWrong) {
  EXPECT_THAT(RefusalOf({.model = pb::JobSpec::MF}), HasSubstr("--format ratings"));
  EXPECT_THAT(RefusalOf({.servers = 1}), HasSubstr("at least 2"));
  EXPECT_THAT(RefusalOf({.servers = 2, .replicas = 3}), HasSubstr("as many servers"));
  EXPECT_THAT(RefusalOf({.step_rows = 2'000'000}), HasSubstr("at most 1048576"));
  EXPECT_THAT(RefusalOf({{.matrix_tables = {{"m", {"a", "z"}}}}}), HasSubstr("'z'"));
  EXPECT_THAT(RefusalOf({{.matrix_tables = {{"m", {"a", "b"}}}}}), HasSubstr("'c'"));
}

}  // namespace
}  // namespace nightjar
