#include "learn/calibration/probe.h"

#include <gtest/gtest.h>

#include <random>

#include "data/input/encode/column_encoder.h"
#include "learn/calibration/probe_rows.h"

namespace nightjar {
namespace {

// Rows have an hour, a vector whose numbers are 40 give or take 0.01, and maybe a list.
class Probe : public testing::Test {
 protected:
  static constexpr float kMean = 40;
  static constexpr float kDeviation = 0.01F;

  void MakeInput(int width, size_t items = 0) {
    pb::InputSpec& input = *job_.mutable_input();
    input.Clear();
    input.set_format(pb::InputSpec::CSV);
    for (const char* name : {"hour", "text", "tags"}) input.add_columns(name);
    input.add_encodings();
    pb::ColumnEncoding& text = *input.add_encodings();
    text.set_type(pb::ColumnEncoding::VECTOR);
    text.mutable_vector()->mutable_means()->Resize(width, kMean);
    text.mutable_vector()->mutable_deviations()->Resize(width, kDeviation);
    input.add_encodings()->set_type(pb::ColumnEncoding::LIST);
    vector_ = VectorColumn("text", width);
    sample_ = {};
    sample_.columns.resize(3);
    std::normal_distribution<float> number(kMean, kDeviation);
    for (Feature row = 0; row < 300; ++row) {
      sample_.labels.push_back(row % 5 == 0);
      sample_.columns[0].push_back(row % 24);
      sample_.columns[1].push_back(1);
      sample_.columns[2].push_back(row);
      std::ranges::copy(vector_.entries(), std::back_inserter(sample_.features));
      while (sample_.values.size() < sample_.features.size())
        sample_.values.push_back(number(random_));
      sample_.features.resize(sample_.features.size() + items, row);
      sample_.values.resize(sample_.features.size(), 1);
      sample_.row_ends.push_back(sample_.features.size());
    }
  }

  // Returns the level that the next job would count from, under a model that never changes.
  double RunJob(double share, size_t outputs = 1) {
    RenewProbe(job_.input(), sample_, outputs, share, jobs_++, probe());
    return Score();
  }

  double Score() {
    table_.clear_columns();
    table_.add_columns()->add_values()->set_feature(0);
    table_.clear_plan();
    table_.mutable_plan()->add_columns(0);
    table_.mutable_plan()->add_places(0);
    job_.mutable_averages()->clear_tables();
    job_.mutable_averages()->add_tables(table_.SerializeAsString());
    std::vector<float> margins;
    const pb::LevelSums sums = ScoreProbe(job_, 1000, [&](const Rows& rows) {
      margins.clear();
      for (size_t row = 0; row < rows.size(); ++row) {
        margins.push_back(0.1F * static_cast<float>(rows.columns[0][row]) +
                          0.01F * static_cast<float>(rows.columns[2][row]));
      }
      return std::span<const float>(margins);
    });
    probe().set_drift(probe().drift() + sums.renewal());
    return sums.probe_level() - probe().drift() + sums.learnt(0).of_values(0);
  }

  pb::ProbeRows& probe() { return *table_.mutable_probe(); }
  size_t size() { return probe().row_ends_size() - probe().leaving(); }

  // The third column tells which row of the sample a row of the probe is.
  void ExpectVectorsOfSample() {
    const Rows rows = UnpackProbe(probe(), job_.input());
    std::vector<float> stored(vector_.width());
    std::vector<float> exact(vector_.width());
    for (size_t row = 0; row < rows.size(); ++row) {
      vector_.Copy(rows, row, stored.data());
      vector_.Copy(sample_, rows.columns[2][row], exact.data());
      for (size_t i = 0; i < exact.size(); ++i) ASSERT_NEAR(stored[i], exact[i], 0.2 * kDeviation);
    }
  }

  pb::JobSpec job_;
  pb::LevelTable table_;
  Rows sample_;
  VectorColumn vector_;
  uint32_t jobs_ = 0;
  std::mt19937 random_{1};
};

TEST_F(Probe, HoldsManyWholeVectors) {
  for (const auto& [width, rows] : {std::pair(8, 512U), {1536, 256U}, {4096, 90U}}) {
    MakeInput(width, 2);
    probe().Clear();
    RunJob(0.9);
    RunJob(0.5);
    EXPECT_GE(size(), rows) << width;
    ExpectVectorsOfSample();
  }
}

TEST_F(Probe, HoldsManyLongLists) {
  MakeInput(1, 100);
  RunJob(0.9);
  EXPECT_EQ(size(), 256);
}

TEST_F(Probe, GrowsFromTheOneRowOfAnOlderTableAndKeepsItsLevel) {
  MakeInput(1536);
  for (int column = 0; column < 3; ++column) {
    probe().add_columns(ColumnSeed(job_.input().columns(column)));
    probe().add_features(sample_.columns[column][0]);
  }
  probe().add_row_ends(1536);
  probe().mutable_entries()->Add(sample_.features.begin(), sample_.features.begin() + 1536);
  probe().mutable_values()->Add(sample_.values.begin(), sample_.values.begin() + 1536);
  probe().set_rate(0.2);
  const double level = Score();
  EXPECT_NEAR(RunJob(0.1), level, 1e-4);
  EXPECT_EQ(size(), 256);
  ExpectVectorsOfSample();
}

TEST_F(Probe, BeginsAnewOnlyWhenAListOrAVectorComesOrAListGoes) {
  MakeInput(4, 2);
  job_.mutable_input()->mutable_encodings(2)->set_tags_items(true);
  for (Feature& entry : sample_.features) {
    if (entry < 300) entry = TagItem(ColumnSeed("tags"), entry);
  }
  RunJob(0.9);
  const auto survives_renaming = [&](int column) {
    pb::InputSpec input = job_.input();
    input.set_columns(column, "other");
    return HasSameEntries(probe(), input);
  };
  EXPECT_TRUE(survives_renaming(0));
  EXPECT_FALSE(survives_renaming(1));
  EXPECT_FALSE(survives_renaming(2));
  job_.mutable_input()->set_columns(2, "plain");
  job_.mutable_input()->mutable_encodings(2)->Clear();
  EXPECT_FALSE(HasSameEntries(probe(), job_.input()));
}

TEST_F(Probe, ShrinksWhenRowsGrowLongAndKeepsItsLevel) {
  constexpr size_t kOutputs = 3;
  MakeInput(1);
  const double level = RunJob(0.9, kOutputs);
  MakeInput(1, 500);
  EXPECT_NEAR(RunJob(0.9, kOutputs), level, 1e-4);
  for (int job = 0; job < 3; ++job) {
    RunJob(0.9, kOutputs);
    EXPECT_LT(kOutputs * probe().ByteSizeLong(), 650'000);
  }
}

}  // namespace
}  // namespace nightjar
