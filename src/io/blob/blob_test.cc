// What every backend must do. Runs on a temporary folder, or on the URL in NIGHTJAR_TEST_FOLDER.
#include "io/blob/blob.h"

#include <absl/strings/str_cat.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <random>

#include "io/blob/parallel.h"

namespace nightjar {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class BlobTest : public testing::Test {
 protected:
  void SetUp() override {
    const char* given = std::getenv("NIGHTJAR_TEST_FOLDER");  // NOLINT(concurrency-mt-unsafe)
    folder_ = JoinUrl(given != nullptr ? given : testing::TempDir(),
                      absl::StrCat("blob-", std::random_device()()));
  }
  void TearDown() override {
    if (!IsRemoteUrl(folder_)) std::filesystem::remove_all(folder_);
  }

  std::string Url(std::string_view name) const { return JoinUrl(folder_, name); }

  std::vector<std::string> Names() const {
    std::vector<std::string> names;
    const std::vector<BlobInfo> blobs = ListBlobs(folder_).value();
    for (const BlobInfo& blob : blobs) names.push_back(blob.url.substr(folder_.size() + 1));
    return names;
  }

  std::string folder_;
};

TEST_F(BlobTest, ListsInNaturalOrderWithoutHiddenNames) {
  for (const char* name : {"day_10", "day_2", "sub/day_1", "_SUCCESS", ".day_2.crc", "_tmp/a"}) {
    ASSERT_EQ(WriteBlob(Url(name), name), absl::OkStatus());
  }
  ASSERT_EQ(WriteBlob(Url("empty"), ""), absl::OkStatus());
  EXPECT_THAT(Names(), ElementsAre("day_2", "day_10", "empty", "sub/day_1"));
  EXPECT_EQ(ReadBlobRange(ListBlobs(folder_)->back(), 4, 100).value(), "day_1");
  EXPECT_EQ(ListBlobs(Url("_SUCCESS"))->size(), 1);
  EXPECT_EQ(ListBlobs(Url("empty"))->size(), 1);
  EXPECT_TRUE(absl::IsNotFound(ListBlobs(Url("day")).status()));
}

TEST_F(BlobTest, ListsMoreThanOnePage) {
  if (!IsRemoteUrl(folder_)) GTEST_SKIP();
  const auto write = [&](size_t i) { return WriteBlob(Url(absl::StrCat("part-", i)), "x"); };
  ASSERT_EQ(ForEachInParallel(1100, write), absl::OkStatus());
  const std::vector<std::string> names = Names();
  ASSERT_EQ(names.size(), 1100);
  EXPECT_EQ(names.back(), "part-1099");
}

TEST_F(BlobTest, KeepsOddNames) {
  const std::string name = folder_.starts_with("http") ? "dt=1%20a+b/%C3%A9%26" : "dt=1 a+b/é&";
  ASSERT_EQ(WriteBlob(Url(name), "odd"), absl::OkStatus());
  const std::vector<BlobInfo> blobs = ListBlobs(folder_).value();
  ASSERT_EQ(blobs.size(), 1);
  EXPECT_EQ(ReadBlobRange(blobs[0], 0, 3).value(), "odd");
}

TEST_F(BlobTest, StreamsALargeFileThatShowsOnlyAfterCommit) {
  std::string bytes;
  while (bytes.size() < 35'000'000) absl::StrAppend(&bytes, bytes.size(), ",");
  const auto writer = CreateBlob(Url("big")).value();
  for (size_t at = 0; at < bytes.size(); at += 999'999) {
    ASSERT_EQ(writer->Append(std::string_view(bytes).substr(at, 999'999)), absl::OkStatus());
  }
  EXPECT_TRUE(absl::IsNotFound(StatBlob(Url("big")).status()));
  ASSERT_EQ(writer->Commit(), absl::OkStatus());
  EXPECT_TRUE(ReadBlob(Url("big")).value() == bytes);

  const auto reader = OpenBlob(ListBlobs(folder_)->front(), 20'000'001, 20'000'100).value();
  std::string rest(bytes.size(), '\0');
  rest.resize(ReadFully(*reader, rest).value());
  EXPECT_TRUE(rest == bytes.substr(20'000'001));
}

TEST_F(BlobTest, AnAbandonedWriteLeavesTheOldFile) {
  ASSERT_EQ(WriteBlob(Url("a"), "old"), absl::OkStatus());
  ASSERT_EQ(CreateBlob(Url("a")).value()->Append(std::string(17 << 20, 'n')), absl::OkStatus());
  EXPECT_EQ(ReadBlob(Url("a")).value(), "old");
  EXPECT_THAT(Names(), ElementsAre("a"));
}

TEST_F(BlobTest, ReadingAChangedOrRemovedFileFailsForGood) {
  ASSERT_EQ(WriteBlob(Url("a"), "first"), absl::OkStatus());
  const BlobInfo first = StatBlob(Url("a")).value();
  ASSERT_EQ(WriteBlob(Url("a"), "second"), absl::OkStatus());
  const absl::Status changed = ReadBlobRange(first, 1, 3).status();
  EXPECT_TRUE(absl::IsFailedPrecondition(changed));
  EXPECT_THAT(std::string(changed.message()), HasSubstr(Url("a") + " changed"));

  EXPECT_EQ(RemoveBlob(Url("a")), absl::OkStatus());
  EXPECT_EQ(RemoveBlob(Url("a")), absl::OkStatus());
  EXPECT_TRUE(absl::IsNotFound(ReadBlobRange(first, 1, 3).status()));
}

TEST_F(BlobTest, AConditionalWriteLosesToAnotherWriter) {
  if (!IsRemoteUrl(folder_)) GTEST_SKIP();
  ASSERT_EQ(WriteBlobIf(Url("a"), "one", ""), absl::OkStatus());
  EXPECT_TRUE(absl::IsAborted(WriteBlobIf(Url("a"), "late", "")));
  const std::string version = StatBlob(Url("a"))->version;
  ASSERT_EQ(WriteBlobIf(Url("a"), "second", version), absl::OkStatus());
  EXPECT_TRUE(absl::IsAborted(WriteBlobIf(Url("a"), "late", version)));
  EXPECT_EQ(ReadBlob(Url("a")).value(), "second");
}

TEST_F(BlobTest, FollowsLinksButNotInCircles) {
  if (IsRemoteUrl(folder_)) GTEST_SKIP();
  ASSERT_EQ(WriteBlob(Url("_store/a"), "a"), absl::OkStatus());
  std::filesystem::create_directory_symlink(Url("_store"), Url("today"));
  std::filesystem::create_directory_symlink(folder_, Url("_store/up"));
  EXPECT_THAT(Names(), ElementsAre("today/a"));
}

}  // namespace
}  // namespace nightjar
