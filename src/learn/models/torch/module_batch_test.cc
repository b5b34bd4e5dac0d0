#include "learn/models/torch/module_batch.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "data/input/encode/column_encoder.h"
#include "job/module.h"

namespace nightjar {
namespace {

constexpr size_t kModuleWidth = 18;  // One whole run of the kernels, and a rest.

pb::JobSpec HistoryJob() {
  pb::JobSpec job;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(
      R"(model: TORCH span_steps: 2
         input { columns: ["item", "seen"]
                 encodings { table: "t" }
                 encodings { table: "t" type: LIST list_separator: "|" tags_items: true } }
         matrices { width: 18 rule: ROWWISE_ADAGRAD }
         matrices { rows: 1 width: 4 }
         module { tables { name: "items" columns: ["item", "seen"] width: 18 shared: true }
                  tensors { name: "mask" role: CONSTANT type: "float32[]" rows: 1 width: 4 } })",
      &job));
  return job;
}

Rows HistoryRows(const pb::JobSpec& job, const std::vector<std::array<std::string, 2>>& lines) {
  Rows rows;
  for (const auto& line : lines) {
    const auto field = [&](size_t column) { return std::string_view(line[column]); };
    EXPECT_TRUE(EncodeRow(MakeEncoders(job.input()), field, rows).ok());
  }
  return rows;
}

class ModuleBatchTest : public testing::Test {
 protected:
  // Every value of the item "n" is n.
  ModuleBatchTest() {
    for (int item = 1; item <= 4; ++item) {
      const Rows one = HistoryRows(job_, {{std::to_string(item), ""}});
      item_of_[batch_.Hold(one)[0].keys[0]] = static_cast<float>(item);
    }
    batch_.Clear();
    batch_.Add(HistoryRows(job_, {{"1", "2|3|1"}, {"1", ""}}));
    batch_.Add(HistoryRows(job_, {{"4", "3"}}));
    parts_ = batch_.Seal();
    PullItems(parts_[0]);
    PullItems(parts_[1]);
  }

  void PullItems(const KeyedValues& part) {
    const auto values = std::get<std::span<float>>(part.values);
    for (size_t i = 0; i < values.size(); ++i) values[i] = item_of_.at(part.keys[i / kModuleWidth]);
  }

  std::map<float, float> PushedByItem(const KeyedValues& part) {
    std::map<float, float> sums;
    const auto values = std::get<std::span<float>>(part.values);
    for (size_t i = 0; i < values.size(); ++i) {
      sums[item_of_.at(part.keys[i / kModuleWidth])] += values[i];
    }
    for (auto& [item, sum] : sums) sum /= kModuleWidth;
    return sums;
  }

  const pb::JobSpec job_ = HistoryJob();
  std::map<Key, float> item_of_;
  // It gives each use of an embedding a gradient of 1.
  ModuleBatch batch_{job_, [](ModuleBatch& batch, bool /*learns*/) {
                       const size_t size = batch.current().count * kModuleWidth;
                       AddToRows(batch.FindColumns(0, std::array{0U}, batch.current()),
                                 std::vector(size, 1.0F).data(), batch.gradients(0).data());
                       AddToRows(batch.FindColumns(0, std::array{1U}, batch.current()),
                                 std::vector(size, 1.0F).data(), batch.gradients(0).data());
                     }};
  std::vector<KeyedValues> parts_;
};

TEST_F(ModuleBatchTest, GivesColumnsSumsAndSequences) {
  const auto gather = [&](const EmbeddingLookup& lookup) {
    std::vector<float> tensor(lookup.slot_count * kModuleWidth, -1);
    GatherRows(lookup, batch_.values(0).data(), tensor.data());
    std::vector<float> slots(lookup.slot_count);
    for (size_t i = 0; i < tensor.size(); ++i) slots[i / kModuleWidth] += tensor[i];
    for (float& slot : slots) slot /= kModuleWidth;
    return slots;
  };
  EXPECT_THAT(gather(batch_.FindColumns(0, std::array{0U}, {1, 2})), testing::ElementsAre(1, 4));
  EXPECT_THAT(gather(batch_.FindColumns(0, std::array{1U, 0U}, {0, 3})),
              testing::ElementsAre(6, 1, 0, 1, 3, 4));
  EXPECT_THAT(gather(batch_.FindSequences(0, 1, {0, 3}, 2)),
              testing::ElementsAre(3, 1, 0, 0, 3, 0));
  EXPECT_THAT(gather(batch_.FindSequences(0, 1, {1, 1}, 1)), testing::ElementsAre(0));
}

TEST_F(ModuleBatchTest, EachGradientTakesOneLaneOnce) {
  using Sums = std::map<float, float>;
  ASSERT_TRUE(parts_[0].slow && !parts_[1].slow);
  batch_.LearnRows(0, 2);
  EXPECT_EQ(PushedByItem(parts_[1]), (Sums{{1, 2}, {3, 1}}));
  PullItems(parts_[1]);
  batch_.LearnRows(2, 1);
  EXPECT_EQ(PushedByItem(parts_[1]), (Sums{{1, 0}, {3, 1}}));
  batch_.EndSpan();
  EXPECT_EQ(PushedByItem(parts_[0]), (Sums{{1, 1}, {2, 1}, {4, 1}}));
}

TEST_F(ModuleBatchTest, AConstantIsPulledUntilItIsUsedAndNeverPushed) {
  EXPECT_EQ(batch_.Seal()[2].keys.size(), 1);
  batch_.Learn({});
  EXPECT_THAT(batch_.NarrowedPush(1),
              testing::Optional(testing::Field(&KeyedValues::keys, testing::IsEmpty())));
  EXPECT_TRUE(batch_.Seal()[2].keys.empty());
}

TEST(ModuleSpec, AStatisticLiesBetweenItsStartAndItsBatches) {
  pb::ModuleTensor tensor;
  tensor.set_name("norm.running_var");
  tensor.set_role(pb::ModuleTensor::AVERAGED);
  EXPECT_THAT(StatisticOf(tensor, std::vector<float>{3, 0, 0, 0}), testing::ElementsAre(3));
  EXPECT_FLOAT_EQ(StatisticOf(tensor, std::vector<float>{3, 50, 10, std::log(0.5F)})[0], 4);
  EXPECT_FLOAT_EQ(StatisticOf(tensor, std::vector<float>{3, 50, 10, -1e6})[0], 5);
  tensor.set_role(pb::ModuleTensor::SUMMED);
  EXPECT_THAT(StatisticOf(tensor, std::vector<float>{0, 0}), testing::ElementsAre(1, 1));
}

TEST(ModuleSpec, AChangeOrAMisfitIsNamed) {
  const pb::JobSpec before = HistoryJob();
  pb::JobSpec now = before;
  EXPECT_TRUE(CheckModuleFits(now).ok());
  EXPECT_EQ(ModuleChange(before.module(), now.module()), std::nullopt);
  now.mutable_module()->mutable_tensors(0)->set_name("veil");
  EXPECT_EQ(ModuleChange(before.module(), now.module()),
            "'mask' was a constant float32[], and is now absent");
  now.mutable_module()->mutable_tables(0)->set_columns(1, "heard");
  EXPECT_THAT(std::string(CheckModuleFits(now).message()),
              testing::HasSubstr("'items' embeds the column"));
  now.mutable_matrices(1)->set_width(3);
  EXPECT_TRUE(absl::IsDataLoss(CheckModuleFits(now)));
}

}  // namespace
}  // namespace nightjar
