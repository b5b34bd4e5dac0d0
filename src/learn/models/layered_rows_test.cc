#include "learn/models/layered_rows.h"

#include <gtest/gtest.h>

#include <deque>
#include <numeric>
#include <random>

namespace nightjar {
namespace {

class LayeredRowsTest : public testing::Test {
 protected:
  // In blocks of any sizes. Each row has `value`.
  const SortedRows* Store(std::vector<Key> unsorted, float value) {
    std::ranges::sort(unsorted, {}, PositionOf);
    std::span<const Key> left = keys_.emplace_back(std::move(unsorted));
    const ByteView values = AsBytes<float>(values_.emplace_back(left.size(), value));
    std::vector<std::span<const Key>> blocks;
    std::vector<SortedRows::Outline> outlines;
    for (; !left.empty(); left = left.subspan(blocks.back().size())) {
      const auto block = blocks.emplace_back(left.first(std::min(left.size(), 1 + random_() % 64)));
      outlines.push_back({PositionOf(block.front()), PositionOf(block.back()), block.size()});
    }
    SortedRows& rows = stored_.emplace_back(
        SortedRows::Create(outlines, sizeof(float), keys_.back().size() >> random_() % 4).value());
    for (size_t i = blocks.size(); i-- > 0;) {
      EXPECT_TRUE(rows.SetBlock(i, blocks[i], blocks[i].data(), values.data()));
    }
    return &rows;
  }

  std::mt19937_64 random_{1};
  std::deque<std::vector<Key>> keys_;
  std::deque<std::vector<float>> values_;
  std::deque<SortedRows> stored_;
};

TEST_F(LayeredRowsTest, TheNewestLayerThatKnowsAKeyDecides) {
  std::vector<Key> keys(10'000);
  std::iota(keys.begin(), keys.end(), 0);
  std::vector<float> expected(keys.size());
  std::vector<LayeredRows::Layer> layers;
  for (int version = 1; version <= 24; ++version) {
    const uint32_t shards = 1 + random_() % 5;
    LayeredRows::Layer layer;
    while (layer.size() < shards) {
      const bool is_whole = version == 1 || random_() % 10 == 0;
      const uint64_t percent = std::array{0, 1, 10, 40}[random_() % 4];
      std::vector<Key> set;
      std::vector<Key> removed;
      for (const Key key : keys) {
        if (ShardOfSlot(SlotOf(key), shards) != layer.size()) continue;
        const uint64_t draw = random_() % 100;
        if (draw < 2 * percent) (draw < percent ? set : removed).push_back(key);
        if (is_whole || draw < 2 * percent) expected[key] = draw < percent ? version : 0;
      }
      layer.push_back({Store(set, version), is_whole ? nullptr : Store(removed, 0)});
    }
    layers.insert(layers.begin(), layer);
    std::vector<const float*> found(keys.size());
    const float absent = 0;
    LayeredRows(layers).Find(keys, &absent, found.data());
    for (const Key key : keys) ASSERT_EQ(*found[key], expected[key]) << key << " in " << version;
  }
}

TEST_F(LayeredRowsTest, RowsOutOfOrderAreRefused) {
  EXPECT_FALSE(SortedRows::Create({{5, 9, 2}, {9, 20, 2}}, 4, 4));
  std::vector<Key> keys{1, 2, 3};
  std::ranges::sort(keys, {}, PositionOf);
  const auto accepts = [&](Key lowest, Key highest, std::vector<Key> block) {
    return SortedRows::Create({{PositionOf(lowest), PositionOf(highest), 3}}, 0, 3)
        .value()
        .SetBlock(0, block, block.data(), "");
  };
  EXPECT_TRUE(accepts(keys[0], keys[2], keys));
  EXPECT_FALSE(accepts(keys[0], keys[1], keys));
  EXPECT_FALSE(accepts(keys[1], keys[2], keys));
  EXPECT_FALSE(accepts(keys[0], keys[2], {keys[1], keys[0], keys[2]}));
}

}  // namespace
}  // namespace nightjar
