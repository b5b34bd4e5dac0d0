#include "learn/models/distinct.h"

#include <gtest/gtest.h>

#include <set>

#include "base/numbers.h"
#include "nightjar/rows.h"

namespace nightjar {
namespace {

void ExpectNumbered(Distinct<Feature, uint16_t>& distinct, const std::vector<Feature>& features) {
  distinct.Clear();
  std::vector<uint16_t> ids(features.size());
  const size_t half = features.size() / 2;
  distinct.Add(std::span(features).first(half), ids.data());
  distinct.Add(std::span(features).subspan(half), ids.data() + half);
  ASSERT_EQ(distinct.hashes().size(), std::set(features.begin(), features.end()).size());
  for (size_t i = 0; i < features.size(); ++i) ASSERT_EQ(distinct.hashes()[ids[i]], features[i]);
}

TEST(Distinct, NumbersEachFeatureOnceFromStepToStep) {
  Distinct<Feature, uint16_t> distinct;
  for (const uint64_t count : {0, 1, 63, 5000, 65, 20000}) {
    std::vector<Feature> features;
    for (uint64_t i = 0; i < count; ++i) features.push_back(Mix64(Mix64(count + i) % (i + 1)));
    ExpectNumbered(distinct, features);
  }
}

TEST(Distinct, UsesEveryId) {
  std::vector<Feature> features;
  for (uint64_t i = 0; i < 65536; ++i) features.push_back(Mix64(i));
  Distinct<Feature, uint16_t> distinct;
  ExpectNumbered(distinct, features);
}

TEST(Distinct, KeepsFeaturesOfOneSlotApart) {
  std::vector<Feature> features;
  for (uint64_t i = 0; i < 3000; ++i) features.push_back((i % 700) << 40);
  Distinct<Feature, uint16_t> distinct;
  ExpectNumbered(distinct, features);
}

}  // namespace
}  // namespace nightjar
