// Uses the shared library as a service would, beside a second copy of Nightjar's messages.
#include "nightjar/model.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <filesystem>
#include <thread>

#include "core/table/testing.h"
#include "data/input/encode/feature_hash.h"
#include "job/testing.h"
#include "registry/model_io/export.h"
#include "registry/model_io/features.h"
#include "registry/model_io/warm_start.h"

namespace nightjar {
namespace {

using ::testing::HasSubstr;

float Chance(float margin) { return 1 / (1 + std::exp(-margin)); }

class LibraryTest : public testing::Test {
 protected:
  LibraryTest() { EXPECT_NE(mkdtemp(folder_.data()), nullptr); }
  ~LibraryTest() override { std::filesystem::remove_all(folder_); }

  // In this model, only the value "x" of `column` has a weight. Returns its file.
  std::string Publish(float weight, const std::string& column = "ad") {
    constexpr uint64_t kRows = 1000;
    pb::JobSpec job = WholeJob(TestJob(1, {TestMatrix(pb::MatrixSpec::WINDOW_ADAGRAD, kRows, 1)}));
    job.set_id(std::to_string(++jobs_));
    job.set_out(folder_);
    job.set_keep(0);
    job.set_model(pb::JobSpec::LR);
    job.mutable_matrices(0)->add_columns(0);
    job.mutable_input()->set_format(pb::InputSpec::CSV);
    job.mutable_input()->add_columns(column);
    job.mutable_input()->add_encodings()->set_source(column);
    EXPECT_EQ(PrepareModelFolders(job), absl::OkStatus());
    const auto weights = InitialWeights(job, 0).value();
    const Key key = KeyOfFeature(HashText(ColumnSeed(column), "x"), kRows);
    EXPECT_TRUE(weights->Import(Plane::kValues, {0, {&key, 1}, AsBytes<float>({&weight, 1})}).ok());
    const pb::ModelPart part = ExportPart(job, 0, 0, 1, *weights).value();
    EXPECT_EQ(PublishModel(job, {part}, {}), absl::OkStatus());
    return folder_ + "/" + part.name() + ".weights";
  }

  static constexpr std::array kColumns{"other", "AD"};
  std::string folder_ = testing::TempDir() + "nightjar-library-XXXXXX";
  int jobs_ = 0;
};

TEST_F(LibraryTest, EachCallSeesOneVersionWhileNewOnesArrive) {
  constexpr int kVersions = 6;
  Publish(1);
  nightjar_model* model = nightjar_model_open(folder_.c_str(), 0.001);
  ASSERT_NE(model, nullptr) << nightjar_error();
  const auto serve = [&](int calls_for_a_scorer) {
    const std::vector<nightjar_value> values(400, {"x", 1});
    std::vector<float> chances(200);
    while (chances[0] != Chance(kVersions)) {
      nightjar_scorer* scorer = nightjar_scorer_create(model, kColumns.data(), kColumns.size());
      for (int call = 0; call < calls_for_a_scorer; ++call) {
        const float before = chances[0];
        ASSERT_EQ(nightjar_score(scorer, values.data(), chances.size(), chances.data()), 0);
        ASSERT_GE(chances[0], std::max(before, Chance(1)));
        ASSERT_EQ(std::ranges::count(chances, chances[0]), chances.size());
      }
      nightjar_scorer_destroy(scorer);
    }
  };
  {
    const std::array threads{std::jthread(serve, 1), std::jthread(serve, 300)};
    for (uint32_t version = 2; version <= kVersions; ++version) {
      Publish(static_cast<float>(version));
      while (nightjar_model_version(model) != version) std::this_thread::yield();
    }
  }
  nightjar_model_close(model);
}

TEST_F(LibraryTest, KeepsItsVersionIfTheNewOneCannotServe) {
  EXPECT_EQ(nightjar_model_open(folder_.c_str(), 0), nullptr);
  EXPECT_THAT(nightjar_error(), HasSubstr("no model"));
  Publish(1);
  nightjar_model* model = nightjar_model_open(folder_.c_str(), 0);
  EXPECT_EQ(nightjar_scorer_create(model, kColumns.data(), 1), nullptr);
  EXPECT_THAT(nightjar_error(), HasSubstr("column ad is missing"));
  nightjar_scorer* scorer = nightjar_scorer_create(model, kColumns.data(), kColumns.size());
  const auto score = [&] {
    const std::array<nightjar_value, 2> values{{{nullptr, 0}, {"x", 1}}};
    float chance = 0;
    EXPECT_EQ(nightjar_score(scorer, values.data(), 1, &chance), 0);
    return chance;
  };
  EXPECT_EQ(nightjar_model_refresh(model), 0);

  Publish(2, "site");
  EXPECT_EQ(nightjar_model_refresh(model), -1);
  EXPECT_THAT(nightjar_error(), HasSubstr("version 1 stays in use: the column site is missing"));
  std::filesystem::resize_file(Publish(3), 20);
  EXPECT_EQ(nightjar_model_refresh(model), -1);
  EXPECT_EQ(nightjar_model_check(model), -1);
  EXPECT_THAT(nightjar_error(), HasSubstr("damaged"));
  EXPECT_EQ(score(), Chance(1));

  Publish(4);
  EXPECT_EQ(nightjar_model_refresh(model), 1);
  EXPECT_EQ(nightjar_model_check(model), 0);
  EXPECT_EQ(score(), Chance(4));
  nightjar_scorer_destroy(scorer);
  nightjar_model_close(model);
}

}  // namespace
}  // namespace nightjar
