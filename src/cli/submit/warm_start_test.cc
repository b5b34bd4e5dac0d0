// A warm start on no new rows gives the parent's predictions, whatever else changes.
#include "registry/model_io/warm_start.h"

#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <numeric>

#include "cli/submit/defaults.h"
#include "cli/submit/input_options.h"
#include "cli/submit/learning_settings.h"
#include "core/table/testing.h"
#include "data/input/plan/sampler.h"
#include "job/shape.h"
#include "learn/models/formula.h"
#include "learn/models/model_kind.h"
#include "registry/model_io/export.h"
#include "registry/model_io/features.h"
#include "registry/model_io/versions.h"
#include "serving/predict/model.h"

namespace nightjar {
namespace {

// Runs the jobs of one model's folder in this process, from the options to the published files.
class WarmStartTest : public testing::TestWithParam<int> {
 protected:
  WarmStartTest() {
    std::string name = testing::TempDir() + "nightjar-warm-XXXXXX";
    folder_ = mkdtemp(name.data());
    options_.out = folder_ / "model";
    options_.keep = 0;
  }
  ~WarmStartTest() override { std::filesystem::remove_all(folder_); }

  uint64_t Draw(uint64_t count) { return random_() % count; }
  void Shuffle(auto& things) { std::ranges::shuffle(things, random_); }

  // A column has the same values in every file. Dates go back and forth.
  std::string Write(const std::vector<std::string>& columns, const char* weight = "1") {
    std::string text = "label,w," + absl::StrJoin(columns, ",") + "\n";
    for (uint64_t row = 0; row < 150; ++row) {
      absl::StrAppend(&text, row % 2, ",", weight);
      for (const std::string& name : columns) {
        const uint64_t value = Mix64(row + ColumnSeed(name));
        absl::StrAppend(&text, ",v", value % 11,
                        name == "tags" ? absl::StrCat(";t", value % 7) : "");
      }
      text += "\n";
    }
    std::string path = folder_ / absl::StrCat(++files_, "-2027-01-0", 1 + Draw(2), ".csv");
    NJ_CHECK(WriteBlob(path, text).ok());
    return path;
  }

  absl::StatusOr<pb::JobSpec> Plan() {
    options_.servers = 2 + Draw(5);
    InputSurvey train;
    InputSurvey eval;
    if (!options_.data.empty()) NJ_RETURN_IF_ERROR(SurveyJobInput(options_, train, eval));
    pb::JobSpec job;
    job.set_id(std::to_string(++jobs_));
    job.set_out(options_.out);
    job.set_init(options_.init);
    std::optional<Manifest> parent;
    if (!options_.init.empty()) parent = ReadManifest(options_.init).value();
    NJ_RETURN_IF_ERROR(CompleteJob(options_, train, {}, parent ? &parent->job() : nullptr, job));
    if (parent) KeepLearningSettings(options_, *parent, job);
    NJ_RETURN_IF_ERROR(PrepareModelFolders(job));
    return job;
  }

  static Rows Parse(const pb::JobSpec& job, const std::string& path) {
    const std::vector<BlobInfo> files{StatBlob(path).value()};
    Rows rows;
    NJ_CHECK(SplitReader(job.input(), WholeFiles(files)).Read(1000, rows).ok());
    return rows;
  }

  // Pushes random gradients to every key that the rows use.
  void Teach(const pb::JobSpec& job, ShardId shard, Weights& weights) {
    if (HasCustomWorker(job.model()))
      return RandomStep(ShapeOf(job), shard, 100, random_).ApplyTo(weights);
    const auto batch = NewBatch(job);
    for (const KeyedValues& part : batch->Hold(Parse(job, options_.data[0]))) {
      const pb::MatrixSpec& matrix = job.matrices(static_cast<int>(part.matrix));
      std::vector<Key> keys;
      for (const Key key : part.keys) {
        if (key == kBiasKey && job.model() == pb::JobSpec::MF) continue;  // All would be clipped.
        if (ShardMap(job).ShardOf(matrix, key) == shard)
          keys.push_back(ShardMap(job).LocalKey(matrix, key));
      }
      std::vector<float> gradients(keys.size() * matrix.width());
      for (float& gradient : gradients) gradient = std::normal_distribution<float>()(random_);
      TestStep(ShapeOf(job)).Add(part.matrix, keys, gradients).ApplyTo(weights);
    }
  }

  // Only the first job learns anything.
  void Run() {
    const absl::StatusOr<pb::JobSpec> job = Plan();
    ASSERT_EQ(job.status(), absl::OkStatus());
    std::vector<pb::ModelPart> parts;
    for (ShardId shard = 0; shard < job->servers(); ++shard) {
      const auto weights = InitialWeights(*job, shard).value();
      if (options_.init.empty()) Teach(*job, shard, *weights);
      parts.push_back(ExportPart(*job, shard, shard.value(), 1, *weights).value());
    }
    ASSERT_EQ(PublishModel(*job, parts, {}), absl::OkStatus());
    options_.init = options_.out;
  }

  std::vector<float> Predict(const std::string& path) const {
    const auto model = Model::Load(options_.out).value();
    const Rows rows = Parse(model->job(), path);
    std::vector<float> scores(rows.size());
    FormulaOf(model->job().model())->make(model->job(), model->matrices())->Score(rows, scores);
    return scores;
  }

  void ExpectPredictions(const std::string& path, const std::vector<float>& expected) const {
    ASSERT_GT(std::set(expected.begin(), expected.end()).size(), 10);
    EXPECT_THAT(Predict(path), testing::Pointwise(testing::FloatNear(1e-5F), expected));
  }

  // Gives a new matrix to the column `name`. The others keep theirs.
  void AddTable(const std::string& name) {
    options_.matrix_tables.push_back(
        {.name = "of-" + name, .columns = {name}, .size = 500 + Draw(5000)});
  }

  void ClickModelKeepsItsPredictions(pb::JobSpec::Model model);

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  std::filesystem::path folder_;
  JobOptions options_;
  int files_ = 0;
  int jobs_ = 0;
};

void WarmStartTest::ClickModelKeepsItsPredictions(pb::JobSpec::Model model) {
  const bool tables = Draw(2) == 0;
  const bool lists = Draw(2) == 0;
  std::vector<std::string> columns{"site", "ad", "device", "user"};
  if (lists) columns.emplace_back("tags");
  const size_t wide = model == pb::JobSpec::FM && GetParam() % 4 == 0 ? 64 + Draw(2) : 0;
  while (columns.size() < wide) columns.push_back(absl::StrCat("c", columns.size()));
  options_.model = model;
  options_.input.set_format(pb::InputSpec::CSV);
  options_.input.set_label("label");
  options_.input.set_weight("w");
  options_.input.add_crosses(lists ? "tags:ad" : "device:ad");
  if (lists) (*options_.input.mutable_lists())["tags"] = ";";
  if (Draw(2) == 0) options_.l1 = 0.3;
  options_.expire_after = 1;
  if (tables) {
    for (const std::string& name : columns) AddTable(name);
  } else {
    options_.matrices = 1 + Draw(3);
    options_.weights = 30'000 + Draw(30'000);
  }
  const std::string probe = Write(columns);
  options_.data = {probe};
  ASSERT_NO_FATAL_FAILURE(Run());
  const std::vector<float> expected = Predict(probe);
  options_.l1.reset();
  if (Draw(2) == 0) options_.input.clear_crosses();
  if (Draw(2) == 0) options_.input.clear_lists();

  for (int night = 0; night < 3; ++night) {
    SCOPED_TRACE(night);
    options_.learning_rate = 0.01F * static_cast<float>(1 + Draw(100));
    if (tables) {
      Shuffle(options_.matrix_tables);
      *options_.matrix_tables[0].size *= 1 << Draw(3);
      if (Draw(2) == 0) options_.matrix_tables[1].name += "-renamed";
    } else if (Draw(2) == 0) {
      *options_.weights *= 2;
    } else if (!lists) {
      ++*options_.matrices;
      *options_.weights += 10'000;
    }
    // For one job, some columns are missing and another is there.
    Shuffle(columns);
    std::vector<std::string> changed(columns.begin() + static_cast<int>(Draw(3)), columns.end());
    changed.push_back(absl::StrCat("new", night));
    if (tables) AddTable(changed.back());
    options_.data = {Write(changed, Draw(2) == 0 ? "1" : "0.001")};
    ASSERT_NO_FATAL_FAILURE(Run());
    if (tables && Draw(2) == 0) options_.matrix_tables.pop_back();
    options_.data = {Write(columns)};
    ASSERT_NO_FATAL_FAILURE(Run());
    ExpectPredictions(probe, expected);
  }
}

TEST_P(WarmStartTest, LogisticRegression) { ClickModelKeepsItsPredictions(pb::JobSpec::LR); }

TEST_P(WarmStartTest, FactorizationMachine) { ClickModelKeepsItsPredictions(pb::JobSpec::FM); }

TEST_P(WarmStartTest, NewColumnsAreDealtInTurnAndANamedPenaltyReachesEveryMatrix) {
  options_.input.set_format(pb::InputSpec::CSV);
  options_.input.set_label("label");
  options_.input.set_weight("w");
  options_.matrices = 2;
  options_.weights = 2000;
  options_.data = {Write({"a", "b", "c"})};
  ASSERT_NO_FATAL_FAILURE(Run());
  const pb::JobSpec parent = ReadManifest(options_.out).value().job();

  options_.matrices.reset();
  options_.weights.reset();
  options_.l1 = 2;
  options_.data = {Write({"b", "new", "a"})};
  const pb::JobSpec job = Plan().value();
  EXPECT_THAT(MatrixOfEachColumn(job),
              testing::UnorderedElementsAre(testing::Pair("a", 0), testing::Pair("b", 1),
                                            testing::Pair("c", 0), testing::Pair("new", 1)));
  ASSERT_EQ(job.matrices_size(), 2);
  for (const int i : {0, 1}) {
    EXPECT_EQ(job.matrices(i).rows(), parent.matrices(i).rows());
    EXPECT_EQ(parent.matrices(i).l1(), 0);
    EXPECT_EQ(job.matrices(i).l1(), 2);
  }
}

TEST_P(WarmStartTest, Factorization) {
  options_.model = pb::JobSpec::MF;
  options_.input.set_format(pb::InputSpec::RATINGS);
  options_.input.set_label("label");
  options_.input.add_features("user");
  options_.input.add_features("item");
  options_.rank = 1 + Draw(12);
  if (Draw(2) == 0) options_.l1 = 0.3;
  const std::string probe = Write({"user", "item"});
  options_.data = {probe};
  ASSERT_NO_FATAL_FAILURE(Run());
  const std::vector<float> expected = Predict(probe);
  options_.rank.reset();
  for (int night = 0; night < 3; ++night) {
    options_.learning_rate = 0.01F * static_cast<float>(1 + Draw(100));
    options_.data = {Write({"item", "other", "user"})};
    ASSERT_NO_FATAL_FAILURE(Run());
    ExpectPredictions(probe, expected);
  }
}

TEST_P(WarmStartTest, CustomWorker) {
  options_.model = pb::JobSpec::CUSTOM;
  const auto add_table = [&] {
    options_.matrix_tables.push_back({.name = absl::StrCat("m", options_.matrix_tables.size()),
                                      .width = static_cast<uint32_t>(1 + Draw(3)),
                                      .rule = static_cast<pb::MatrixSpec::Rule>(Draw(3))});
    if (Draw(2) == 0) options_.matrix_tables.back().size = 100 + Draw(1000);
  };
  const auto rows_by_name = [&] {
    const auto model = Model::Load(options_.out).value();
    std::map<std::pair<std::string, Key>, std::string> rows;
    for (MatrixId id = 0; const pb::MatrixSpec& matrix : model->job().matrices()) {
      model->ForEachRow(id++, [&](Key key, ByteView row) { rows[{matrix.name(), key}] = row; });
    }
    return rows;
  };
  for (int i = 0; i < 3; ++i) add_table();
  ASSERT_NO_FATAL_FAILURE(Run());
  const auto expected = rows_by_name();
  ASSERT_GT(expected.size(), 100);
  for (int night = 0; night < 3; ++night) {
    add_table();
    Shuffle(options_.matrix_tables);
    if (auto& size = options_.matrix_tables[0].size) *size += Draw(1000);
    ASSERT_NO_FATAL_FAILURE(Run());
    EXPECT_TRUE(rows_by_name() == expected);
  }
  options_.matrix_tables[0].name = "renamed";
  EXPECT_THAT(Plan().status().ToString(), testing::HasSubstr("would be lost"));
}

TEST_P(WarmStartTest, ACustomMatrixKeepsItsExpiryByName) {
  options_.model = pb::JobSpec::CUSTOM;
  options_.matrix_tables = {{.name = "users", .expire_after = 2}, {.name = "sites"}};
  ASSERT_NO_FATAL_FAILURE(Run());
  options_.matrix_tables = {{.name = "sites"}, {.name = "users"}};
  EXPECT_EQ(Plan()->matrices(0).expire_after(), 0);
  EXPECT_EQ(Plan()->matrices(1).expire_after(), 2);
  options_.expire_after = 255;
  EXPECT_EQ(Plan()->matrices(1).expire_after(), 255);
}

TEST_P(WarmStartTest, ANetworksNewOptimizerKeepsOnlyAChosenRate) {
  const bool is_chosen = GetParam() % 2 == 0;
  options_.model = pb::JobSpec::DEEP;
  options_.input.set_format(pb::InputSpec::CSV);
  options_.input.set_label("label");
  options_.input.set_weight("w");
  options_.layers = {8};
  options_.optimizer = pb::MatrixSpec::WINDOW_ADAM;
  if (is_chosen) options_.learning_rate = 0.05F;
  options_.data = {Write({"a", "b"})};
  Manifest parent;
  *parent.index.mutable_job() = Plan().value();
  options_.learning_rate.reset();
  options_.optimizer = pb::MatrixSpec::SHAMPOO;
  pb::JobSpec job = Plan().value();
  KeepLearningSettings(options_, parent, job);
  EXPECT_EQ(job.matrices(kFirstLayerMatrix).learning_rate(), is_chosen ? 0.05F : 0.0035F);
}

INSTANTIATE_TEST_SUITE_P(Seeds, WarmStartTest, testing::Range(0, 8));

}  // namespace
}  // namespace nightjar
