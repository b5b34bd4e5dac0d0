#include "cli/submit/paths.h"

#include <gtest/gtest.h>

#include "io/blob/final_slash.h"
#include "io/os/process.h"

namespace nightjar {
namespace {

namespace fs = std::filesystem;

class PathsTest : public testing::Test {
 protected:
  PathsTest() {
    fs::create_directories(root_ / "team/conf");
    fs::create_directory_symlink("team/conf", root_ / "link");
  }
  ~PathsTest() override { fs::remove_all(root_); }

  bool AreApart(const char* data, const char* out, const char* state) const {
    JobOptions job;
    job.eval = {root_ / data};
    job.out = root_ / out;
    return CheckFoldersAreApart(job, StateFolder(root_ / state), root_ / "keys/secret").ok();
  }

  const fs::path root_ = fs::canonical(testing::TempDir()) / RandomHex(8);
};

TEST_F(PathsTest, FollowsALinkOnlyToLeaveIt) {
  EXPECT_EQ(ResolvePath(root_, "link/./a/"), root_ / "link/a");
  EXPECT_EQ(ResolvePath(root_, "link/a/../b"), root_ / "link/b");
  EXPECT_EQ(ResolvePath(root_ / "link", "../a"), root_ / "team/a");
  EXPECT_EQ(ResolvePath(root_, "/../a"), "/a");
  EXPECT_EQ(WithoutFinalSlash("s3://bucket/model//"), "s3://bucket/model");
}

TEST_F(PathsTest, KeepsFoldersApartThroughLinks) {
  EXPECT_TRUE(AreApart("data", "model", "."));
  EXPECT_TRUE(AreApart("link", "team/conf/_model", "team/conf2"));
  EXPECT_FALSE(AreApart("link", "team/conf/model", "state"));
  EXPECT_FALSE(AreApart("team", "model", "link/state"));
  EXPECT_FALSE(AreApart("data", "link", "team/conf/state"));
  EXPECT_FALSE(AreApart("link/logs/1", "model", "team/conf"));
  EXPECT_FALSE(AreApart("model/versions", "model", "state"));
  EXPECT_FALSE(AreApart("data", "state/servers/model", "state"));
  EXPECT_FALSE(AreApart("keys", "model", "state"));
}

}  // namespace
}  // namespace nightjar
