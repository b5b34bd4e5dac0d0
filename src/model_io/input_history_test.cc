#include "model_io/input_history.h"

#include <gmock/gmock.h>

namespace nightjar {
namespace {

pb::TrainedNight NightOf(std::initializer_list<uint64_t> files) {
  pb::TrainedNight night;
  for (const uint64_t file : files) {
    night.set_digest(night.digest() + file * file);
    night.add_contents(file);
    night.add_starts(file);
  }
  return night;
}

TEST(InputHistory, KnowsOldNightsAsAWholeAndNewOnesFileByFile) {
  pb::InputHistory history;
  for (const uint64_t first : {10, 20, 30}) AddNight(NightOf({first, first + 1}), history, 4);
  EXPECT_TRUE(history.nights(0).contents().empty());
  EXPECT_TRUE(FindOverlap(history, NightOf({11, 10})).whole);
  EXPECT_TRUE(FindOverlap(history, NightOf({21, 30})).whole);
  const Overlap partial = FindOverlap(history, NightOf({40, 20}));
  EXPECT_FALSE(partial.whole);
  EXPECT_THAT(partial.repeated, testing::ElementsAre(1));
}

}  // namespace
}  // namespace nightjar
