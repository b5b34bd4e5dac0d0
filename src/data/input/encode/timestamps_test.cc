#include "data/input/encode/timestamps.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

TEST(DayOfPath, TakesTheUsualNamesOfADay) {
  for (const char* path :
       {"/logs/2024-03-06/clicks/a.csv", "/logs/20240306.csv.gz", "/logs/20240306/07/a.csv",
        "s3://logs/dt=20240306/clicks/a.csv", "/logs/year=2024/month=3/day=6/a.csv",
        "/logs/2024/03/06/a.csv", "/logs/2024-03-06T18.csv", "/runs/20240115/logs/20240306/a.csv",
        "http://host/date%3D2024-03-06/a.csv?since=2020-01-01", "/shop=20200101/2024-03-06.csv"}) {
    EXPECT_EQ(DayOfPath(path), ParseDay("2024-03-06")) << path;
  }
}

TEST(DayOfPath, TakesNoOtherName) {
  for (const char* path :
       {"/logs/night-17.csv", "/runs/20240115/logs/a.csv", "/logs/20241306/a.csv",
        "/logs/1709683200.csv", "/2024-03-05/2024-03-06.csv", ""}) {
    EXPECT_EQ(DayOfPath(path), std::nullopt) << path;
  }
}

}  // namespace
}  // namespace nightjar
