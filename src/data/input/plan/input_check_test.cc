#include "data/input/plan/input_check.h"

#include <gtest/gtest.h>

#include <set>

namespace nightjar {
namespace {

std::vector<BlobInfo> UnservedFiles(int count) {
  std::vector<BlobInfo> files(count);
  for (int i = 0; i < count; ++i) files[i] = {"http://127.0.0.1:0/" + std::to_string(i), 9, "v"};
  return files;
}

TEST(InputCheck, TheChecksHoldEachRemoteFileOnce) {
  EXPECT_TRUE(PlanInputChecks(UnservedFiles(256), 100).empty());
  EXPECT_TRUE(PlanInputChecks(UnservedFiles(1000), 1).empty());
  std::vector<BlobInfo> files = UnservedFiles(1000);
  files.push_back({"/a/path", 9, "v"});
  std::set<std::string> urls;
  for (const pb::Split& check : PlanInputChecks(files, 6)) {
    EXPECT_EQ(check.purpose(), pb::Split::INPUT_CHECK);
    const std::vector<BlobInfo> held = FilesOf({&check, &check + 1}).value();
    for (const BlobInfo& file : held) {
      EXPECT_TRUE(urls.insert(file.url).second && file.size == 9 && file.version == "v");
    }
  }
  EXPECT_EQ(urls.size(), 1000);
}

TEST(InputCheck, OnceWorkersHaveSeenAllRemoteFilesOnlyPathsAreLeft) {
  std::vector<BlobInfo> files = UnservedFiles(300);
  files.push_back(StatBlob("/proc/self/exe").value());
  EXPECT_EQ(CheckRestOfInput(files, 300), absl::OkStatus());
  ++files.back().size;
  EXPECT_TRUE(absl::IsFailedPrecondition(CheckRestOfInput(files, 300)));
}

}  // namespace
}  // namespace nightjar
