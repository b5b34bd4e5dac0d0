#include "cli/submit/deliveries.h"

#include <gmock/gmock.h>

namespace nightjar {
namespace {

using testing::ElementsAre;

std::vector<size_t> DeliverySizes(const std::vector<std::string>& names,
                                  const std::string& trained) {
  std::vector<BlobInfo> files;
  for (const std::string& name : names) files.push_back({"/disk2/logs/" + name});
  std::vector<size_t> sizes;
  for (const Delivery& one : DivideIntoDeliveries(files, std::array{"/disk2/logs/" + trained})) {
    sizes.push_back(one.size());
  }
  return sizes;
}

TEST(Deliveries, AnHourHasAllThatLiesBelowItsFolder) {
  EXPECT_THAT(
      DeliverySizes({"dt=2027-01-08/hour=03/region=1/a7.csv", "dt=2027-01-08/hour=03/b8.csv",
                     "dt=2027-01-08/hour=04/a7.csv", "dt=2027-01-09/hour=03/a7.csv"},
                    "dt=2027-01-08/hour=02/a7.csv"),
      ElementsAre(2, 1, 1));
}

TEST(Deliveries, ThePartitionsOfOneTimeGoTogether) {
  EXPECT_THAT(DeliverySizes({"click=0/dt=2027-01-08/part-0", "click=0/dt=2027-01-09/part-0",
                             "click=1/dt=2027-01-08/part-0", "click=1/dt=2027-01-08/part-1"},
                            "click=0/dt=2027-01-07/part-0"),
              ElementsAre(3, 1));
  EXPECT_THAT(
      DeliverySizes({"eu/2027-01-08/03.csv", "eu/2027-01-08/04.csv", "us/2027-01-08/03.csv"},
                    "eu/2027-01-08/02.csv"),
      ElementsAre(2, 1));
}

TEST(Deliveries, ANumberThatRecursIsNoTime) {
  EXPECT_THAT(
      DeliverySizes({"2027-01-08/03-web1.csv", "2027-01-08/03-host.csv", "2027-01-08/04-web1.csv"},
                    "2027-01-08/02-web1.csv"),
      ElementsAre(2, 1));
}

TEST(Deliveries, EachWriteOfSparkIsOne) {
  EXPECT_THAT(DeliverySizes({"part-00000-7f3a91.parquet", "part-00000-c204e5.parquet",
                             "part-00001-7f3a91.parquet"},
                            "part-00000-18b6d0.parquet"),
              ElementsAre(2, 1));
}

TEST(Deliveries, FilesThatHaveComeOneByOneStaySo) {
  EXPECT_THAT(DeliverySizes({"part-25.csv", "part-26.csv"}, "part-24.csv"), ElementsAre(1, 1));
  EXPECT_THAT(DeliverySizes({"tuesday.csv", "friday.csv"}, "monday.csv"), ElementsAre(1, 1));
  EXPECT_THAT(DeliverySizes({"data-2027-01-08.csv", "data-2027-01-09.csv"}, "first.csv"),
              ElementsAre(1, 1));
  EXPECT_THAT(
      DeliverySizes({"batch=8/part-0", "batch=8/part-1", "batch=9/part-0"}, "batch=7/part-0"),
      ElementsAre(2, 1));
}

}  // namespace
}  // namespace nightjar
