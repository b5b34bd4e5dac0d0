#include "cli/submit/defaults.h"

#include <gmock/gmock.h>

#include "job/shape.h"

#include "core/table/matrix_spec.h"
#include "job/series.h"
#include "job/shape.h"

namespace nightjar {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr Capacity kMachine{.cores = 32, .memory_bytes = uint64_t{128} << 30};

InputSurvey SurveyOfThreeColumns(uint64_t rows) {
  InputSurvey input{.estimated_rows = rows, .texts = {FileText{}}};
  for (const char* name : {"a", "b", "c"}) {
    input.spec.add_columns(name);
    input.spec.add_encodings()->set_source(name);
  }
  return input;
}

absl::StatusOr<pb::JobSpec> Complete(const JobOptions& options, uint64_t rows,
                                     const Capacity& capacity = kMachine) {
  pb::JobSpec job;
  NJ_RETURN_IF_ERROR(CompleteJob(options, SurveyOfThreeColumns(rows), capacity, nullptr, job));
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

TEST(CompleteJob, AtMost32WorkersShareATurn) {
  for (const auto model : {pb::JobSpec::LR, pb::JobSpec::DEEP}) {
    for (const uint64_t rows : {5000, 560'000, 80'000'000}) {
      for (const auto least : {std::optional<uint32_t>(), std::optional(500U)}) {
        JobOptions options{.model = model};
        options.workers = 800;
        options.least_workers = least;
        const pb::JobSpec job = *Complete(options, rows);
        EXPECT_LE(job.workers(), job.rows_in_flight() / job.step_rows() * 32) << rows;
        EXPECT_GE(job.workers(), std::max(job.least_workers(), 32U));
      }
    }
  }
  EXPECT_EQ(Complete({.workers = 800}, 80'000'000)->workers(), 800);  // Its steps shrink instead.
}

TEST(CompleteJob, TasksTakeNoTurnsWhereTheBoundIsTighter) {
  const pb::JobSpec job = *Complete({.workers = 8}, 12'000'000'000);
  EXPECT_EQ(job.rows_in_flight(), 0);
  EXPECT_EQ(job.window_rows(), 8 * job.step_rows());
}

TEST(CompleteJob, ANetworkHasTwoWindowsInFlightAndLongerStepsAsItsJobGrows) {
  const JobOptions deep{.model = pb::JobSpec::DEEP};
  EXPECT_EQ(Complete(deep, 8000)->step_rows(), 256);
  const pb::JobSpec small = *Complete(deep, 3'000'000);
  EXPECT_EQ(small.step_rows(), 5000);
  EXPECT_EQ(small.rows_in_flight(), 10'000);
  EXPECT_EQ(StepsInDenseWindow(ShapeOf(small)), 1);

  const Capacity cluster{800, uint64_t{3} << 40, /*server_machines=*/100, /*worker_cores=*/800};
  const pb::JobSpec night = *Complete(deep, 12'000'000'000, cluster);
  EXPECT_EQ(night.workers(), 100);
  EXPECT_EQ(night.threads(), 8);
  EXPECT_EQ(12'000'000'000 / night.rows_in_flight(), 300);
  EXPECT_EQ(night.step_rows(), 66'666);
  EXPECT_EQ(night.span_steps(), 8);
  EXPECT_EQ(night.staleness(), 32);
  EXPECT_TRUE(night.standing_turns());
  EXPECT_FALSE(small.standing_turns());
  EXPECT_EQ(2 * StepsInDenseWindow(ShapeOf(night)) * night.step_rows(), night.rows_in_flight());
}

TEST(CompleteJob, OneMachineHasMoreThreadsThanCoresIfItsJobCanUseThem) {
  const auto shape = [](uint32_t cores, uint64_t rows) {
    const pb::JobSpec job =
        *Complete({.model = pb::JobSpec::DEEP}, rows, {cores, uint64_t{cores} << 32});
    return std::pair<int, int>(job.workers(), job.threads());
  };
  EXPECT_EQ(shape(32, 40'000'000), std::pair(5, 12));
  EXPECT_EQ(shape(8, 40'000'000), std::pair(2, 6));
  EXPECT_EQ(shape(2, 40'000'000), std::pair(2, 1));
  EXPECT_EQ(shape(32, 1'000'000), std::pair(3, 2));
}

TEST(CompleteJob, OnlyAJobThatIsShortForItsSeriesGetsTheLowestRates) {
  constexpr uint64_t kNight = 12'000;
  const auto train = [](uint64_t rows, const pb::JobSpec* previous) {
    InputSurvey input = SurveyOfThreeColumns(rows);
    input.sample.labels = {0, 1};
    input.sample.columns.assign(3, {1, 2});
    pb::JobSpec job;
    EXPECT_TRUE(CompleteJob({.model = pb::JobSpec::DEEP}, input, kMachine, previous, job).ok());
    return AsPublished(job, rows);
  };
  const auto network = [](const pb::JobSpec& job) {
    const pb::RateSchedule& schedule = job.matrices(1).schedule();
    return static_cast<double>(schedule.job_rows()) / static_cast<double>(schedule.falling_rows());
  };
  const pb::JobSpec cold = train(kNight, nullptr);
  pb::JobSpec night = cold;
  for (int i = 0; i < 40; ++i) night = train(kNight, &night);
  EXPECT_NEAR(network(night) / network(cold), 0.58, 0.01);
  EXPECT_EQ(night.matrices(0).learning_rate(), cold.matrices(0).learning_rate());

  const pb::JobSpec hour = train(kNight / 24, &night);
  EXPECT_NEAR(network(hour) / network(cold), 1.0 / 6, 0.01);
  EXPECT_LT(hour.matrices(0).learning_rate(), cold.matrices(0).learning_rate() / 2);
}

Capacity ClusterOf(uint32_t machines, uint32_t cores) {
  return {machines * cores, uint64_t{machines} * cores << 32, machines, machines * cores, machines};
}

TEST(CompleteJob, FewThreadsOrLongRowsGetShorterStandingSteps) {
  constexpr uint64_t kRows = 8'000'000'000;
  const JobOptions deep{.model = pb::JobSpec::DEEP, .workers = 12};
  EXPECT_EQ(Complete(deep, kRows, ClusterOf(12, 8))->step_rows(), 262'144);
  EXPECT_EQ(Complete(deep, kRows, ClusterOf(12, 2))->step_rows(), 65'536);

  JobOptions wide_embeddings = deep;
  wide_embeddings.width = 64;
  EXPECT_EQ(Complete(wide_embeddings, kRows, ClusterOf(12, 8))->step_rows(), 262'144);
  wide_embeddings.servers = 2;
  const pb::JobSpec few = *Complete(wide_embeddings, kRows, ClusterOf(12, 8));
  EXPECT_LT(few.step_rows() * few.span_steps() * (3 * 65 * 2) / few.servers(), 128 << 20);

  InputSurvey wide = SurveyOfThreeColumns(kRows);
  wide.texts[0].bytes = 5000 * kRows;
  pb::JobSpec job;
  ASSERT_TRUE(CompleteJob(deep, wide, ClusterOf(12, 8), nullptr, job).ok());
  EXPECT_EQ(job.step_rows(), 65'536);
  EXPECT_EQ(job.span_steps(), 4);
}

TEST(CompleteJob, OnlyARangeIsPlannedLikeAFixedOneOnThreeTimesTheMachines) {
  for (const auto model : {pb::JobSpec::DEEP, pb::JobSpec::LR}) {
    JobOptions range{.model = model};
    EXPECT_EQ(Complete(range, 100'000'000, ClusterOf(3, 4))->least_workers(), 0);
    range.least_workers = 1;
    range.workers = model == pb::JobSpec::DEEP ? 9 : 33;
    const pb::JobSpec elastic = *Complete(range, 100'000'000, ClusterOf(3, 4));
    const pb::JobSpec fixed =
        *Complete({.model = model, .workers = range.workers}, 100'000'000, ClusterOf(9, 4));
    EXPECT_EQ(elastic.workers(), model == pb::JobSpec::DEEP ? 9 : 32);  // Turns keep no more busy.
    EXPECT_EQ(elastic.least_workers(), 1);
    EXPECT_EQ(fixed.least_workers(), 0);
    const auto plan = [](const pb::JobSpec& job) {
      return std::tuple(job.servers(), job.threads(), job.step_rows(), job.window_rows(),
                        RowsInFlight(job));
    };
    EXPECT_EQ(plan(elastic), plan(fixed));
  }
}

TEST(CompleteJob, ALargeClusterGetsMoreShardsOnlyForBandwidthOrARange) {
  JobOptions options{.model = pb::JobSpec::DEEP};
  EXPECT_EQ(Complete(options, 200'000'000, ClusterOf(12, 8))->servers(), 12);
  EXPECT_EQ(Complete(options, 1'500'000'000, ClusterOf(12, 8))->servers(), 36);
  options.least_workers = 1;
  options.workers = 36;
  const pb::JobSpec range = *Complete(options, 700'000'000, ClusterOf(12, 8));
  EXPECT_EQ(range.workers(), 36);
  EXPECT_EQ(range.servers(), 36);
  // Without standing turns, only the range can add servers.
  EXPECT_FALSE(range.standing_turns());
}

TEST(CompleteJob, ALargeNightLeavesSomeMachinesWithoutAServer) {
  JobOptions options{.model = pb::JobSpec::DEEP};
  const pb::JobSpec night = *Complete(options, 12'000'000'000, ClusterOf(100, 8));
  EXPECT_EQ(night.workers(), 100);
  EXPECT_EQ(night.servers(), 93);
  EXPECT_EQ(Complete(options, 12'000'000'000, ClusterOf(64, 8))->servers(), 60);
  EXPECT_EQ(Complete(options, 12'000'000'000, ClusterOf(50, 8))->servers(), 100);
  options.servers = 100;
  EXPECT_EQ(Complete(options, 12'000'000'000, ClusterOf(100, 8))->servers(), 100);
}

TEST(CompleteJob, RoomToGrowEndsWithThePortsTheCoresAllowedAndTheTurns) {
  JobOptions options{.model = pb::JobSpec::DEEP};
  options.least_workers = 1;
  options.workers = 9;
  Capacity cluster = ClusterOf(3, 4);
  cluster.server_ports = 2;
  EXPECT_EQ(Complete(options, 100'000'000, cluster)->servers(), 6);
  cluster.most_cores = 12;
  EXPECT_EQ(Complete(options, 100'000'000, cluster)->servers(), 3);
  EXPECT_EQ(Complete(options, 100'000'000, cluster)->workers(), 9);  // The scheduler limits these.
  options.workers = 1000;
  EXPECT_LT(Complete(options, 4'000'000, ClusterOf(3, 4))->workers(), 10);
  options.model = pb::JobSpec::LR;
  EXPECT_LT(Complete(options, 4'000'000'000, ClusterOf(3, 4))->workers(), 500);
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
  EXPECT_TRUE(few.window_is_a_clock());
  EXPECT_FALSE(Factorize({.workers = 24}, 2'000'000).window_is_a_clock());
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

TEST(CompleteJob, AJobOfAnEarlierReleaseKeepsTheMemoryThatItWasAdmittedWith) {
  pb::JobSpec job = Complete({.step_rows = 131'072}, 100'000'000).value();
  job.mutable_input()->set_format(pb::InputSpec::CRITEO);
  EXPECT_EQ(ShapeOf(job).worker_bytes() >> 20, 99);
  job.clear_bytes_of_step_row();
  EXPECT_EQ(ShapeOf(job).worker_bytes() >> 20, 78);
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
