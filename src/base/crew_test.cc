#include "base/crew.h"

#include <gmock/gmock.h>

#include <latch>
#include <numeric>

namespace nightjar {
namespace {

TEST(Crew, DoesEachPartOnceBeforeItReturns) {
  for (const size_t size : {1, 2, 5}) {
    Crew crew(size);
    for (size_t round = 0; round < 500; ++round) {
      std::vector<int> done(round % 17);
      std::vector<size_t> by_member(size);
      crew.Share(done.size(), [&](size_t member, size_t part) {
        ++done.at(part);
        ++by_member.at(member);
      });
      ASSERT_THAT(done, testing::Each(1));
      ASSERT_EQ(std::reduce(by_member.begin(), by_member.end()), done.size());
    }
  }
}

TEST(Crew, AllMembersWorkAtOnce) {
  Crew crew(4);
  std::latch all(4);
  std::vector<int> parts(4);
  crew.Share(4, [&](size_t member, size_t) {
    ++parts[member];
    all.arrive_and_wait();
  });
  EXPECT_THAT(parts, testing::Each(1));
}

}  // namespace
}  // namespace nightjar
