#include "learn/models/table_sizing.h"

#include <gmock/gmock.h>

#include "base/numbers.h"
#include "learn/models/lr/kind.h"
#include "registry/model_io/table_size.h"

namespace nightjar {
namespace {

using ::testing::ElementsAre;

// Four columns, each in its own matrix. The first has ids that come five times in a row.
class TableSizingTest : public testing::Test {
 protected:
  TableSizingTest() {
    options_.matrices = 4;
    input_.estimated_rows = 1'000'000;
    input_.sample.columns.resize(4);
    for (uint64_t row = 0; row < 4000; ++row) {
      input_.sample.labels.push_back(0);
      for (size_t column = 0; const uint64_t value : {row / 5, row % 2, row % 24, row % 100}) {
        input_.sample.columns[column++].push_back(Mix64(value));
      }
    }
  }

  pb::JobSpec Configure(const pb::JobSpec* previous = nullptr, uint64_t memory = 1ULL << 40) {
    pb::JobSpec job;
    job.set_replicas(3);
    for (const char* name : {"user", "device", "hour", "site"}) {
      job.mutable_input()->add_columns(name);
      job.mutable_input()->add_encodings()->set_source(name);
    }
    input_.spec = job.input();
    const ModelRequest request{options_, input_, memory, previous};
    NJ_CHECK(LogisticKind().Configure(request, job).ok());
    RenewTable(request, job);
    return job;
  }

  static std::vector<uint64_t> Sizes(const pb::JobSpec& job) {
    std::vector<uint64_t> sizes;
    for (const pb::MatrixSpec& matrix : job.matrices()) sizes.push_back(matrix.rows());
    return sizes;
  }

  ModelChoices options_;
  InputSurvey input_;
};

TEST_F(TableSizingTest, TheWidestColumnGetsMostWeightsAndNoneGetsTooFew) {
  options_.weights = 1'600'000;
  const std::vector<uint64_t> sizes = Sizes(Configure());
  EXPECT_EQ(sizes[0] + sizes[1] + sizes[2] + sizes[3], 1'600'000);
  EXPECT_NEAR(sizes[0], 1'000'000, 2000);
  EXPECT_NEAR(sizes[1], 200'000, 100);
  options_.weights = 8;
  EXPECT_THAT(Sizes(Configure()), ElementsAre(2, 2, 2, 2));
}

TEST_F(TableSizingTest, TheSameOptionsKeepAModelsSizesWhateverTonightsSample) {
  options_.weights = 1'000'003;
  pb::JobSpec first = Configure();
  std::ranges::reverse(input_.sample.columns);
  EXPECT_EQ(Sizes(Configure(&first)), Sizes(first));
  *options_.weights *= 2;
  EXPECT_EQ(Sizes(Configure(&first))[0], DoubledRows(Sizes(first)[0], 1));
}

TEST_F(TableSizingTest, OnlyFullMatricesGrowAndTheFullestFirst) {
  pb::JobSpec old = Configure();
  constexpr uint64_t kRows = 1 << 20;
  for (pb::MatrixSpec& matrix : *old.mutable_matrices()) matrix.set_rows(kRows);
  old.mutable_matrices(1)->set_fullness(0.16);
  old.mutable_matrices(3)->set_fullness(0.3);
  EXPECT_THAT(Sizes(Configure(&old)),
              ElementsAre(kRows, DoubledRows(kRows, 1), kRows, DoubledRows(kRows, 2)));
  EXPECT_THAT(Sizes(Configure(&old, 5 * kRows * 120)),
              ElementsAre(kRows, kRows, kRows, DoubledRows(kRows, 1)));
}

}  // namespace
}  // namespace nightjar
