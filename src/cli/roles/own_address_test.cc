#include "cli/roles/own_address.h"

#include <gtest/gtest.h>

namespace nightjar {
namespace {

TEST(OwnAddress, ListensInTheFamilyOfTheHostThatOthersDial) {
  const auto listens_on = [](const std::string& advertised) {
    pb::ListenSpec given;
    given.set_advertised_host(advertised);
    return CompleteListenSpec(given, "etcd://127.0.0.1:2379")->host();
  };
  EXPECT_EQ(listens_on("10.1.2.3"), "0.0.0.0");
  EXPECT_EQ(listens_on("fd00::5"), "::");
  EXPECT_EQ(listens_on("::1"), "::1");
}

}  // namespace
}  // namespace nightjar
