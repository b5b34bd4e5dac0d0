#include "data/input/plan/listing.h"

#include <gmock/gmock.h>

#include "data/input/test_files.h"

namespace nightjar {
namespace {

class ListingTest : public testing::Test {
 protected:
  ListingTest() {
    for (const char* name : {"d=1/h2/a.gz", "d=1/h10/a.gz", "d=1/h2/b.txt", "d=1/_SUCCESS",
                             "d=1/.a.gz", "d=2/h1/a.gz", "top.gz", "[x].csv", "x.csv"}) {
      std::filesystem::create_directories(std::filesystem::path(root_ + name).parent_path());
      folder_.Write(name, "text");
    }
  }

  std::string List(const std::string& pattern) const {
    const auto files = ListInput({root_ + pattern}, Repeats::kRefused);
    if (!files.ok()) return std::string(files.status().message());
    std::string names;
    for (const BlobInfo& file : *files) absl::StrAppend(&names, file.url.substr(root_.size()), " ");
    return names;
  }

  TestFolder folder_;
  const std::string root_ = folder_.path() + "/";
};

TEST_F(ListingTest, GlobsNameFilesAndFoldersInNaturalOrder) {
  EXPECT_EQ(List("*/*/*.gz"), "d=1/h2/a.gz d=1/h10/a.gz d=2/h1/a.gz ");
  EXPECT_EQ(List("d=1/*"), "d=1/h2/a.gz d=1/h2/b.txt d=1/h10/a.gz ");
  EXPECT_EQ(List("d=[12]/h?/"), "d=1/h2/a.gz d=1/h2/b.txt d=2/h1/a.gz ");
  EXPECT_EQ(List("**/*.gz"), "d=1/h2/a.gz d=1/h10/a.gz d=2/h1/a.gz top.gz ");
  EXPECT_EQ(List("d={2,1}/h{1*,*1*}"), "d=1/h10/a.gz d=2/h1/a.gz ");
}

TEST_F(ListingTest, EachChoiceInBracesMustBeThere) {
  EXPECT_THAT(List("d={2,1,3}"), testing::HasSubstr("d=3"));
  EXPECT_THAT(List("d={2,1,3}/h*"), testing::HasSubstr("no file matches " + root_ + "d=3/h*"));
  EXPECT_THAT(List("d={2,1}/h{1,1*}"), testing::HasSubstr("d=1/h1:"));
}

TEST_F(ListingTest, RefusesBracesThatStandForTooManyNames) {
  std::string pattern;
  for (int group = 0; group < 30; ++group) pattern += "{a,b}";
  EXPECT_THAT(List(pattern), testing::HasSubstr("stand for over 100000 names"));
}

TEST_F(ListingTest, AGlobDoesNotPassOverALinkToAMissingFolder) {
  std::filesystem::create_symlink("unmounted", root_ + "d=1/h3");
  EXPECT_THAT(List("d=1/*/a.gz"), testing::HasSubstr("d=1/h3"));
  EXPECT_THAT(List("d=1/*/*.gz"), testing::HasSubstr("d=1/h3"));
}

TEST_F(ListingTest, AnArchiveOfNoBytesIsTruncated) {
  folder_.Write("d=2/h1/b.txt", "");
  EXPECT_EQ(List("d=2"), "d=2/h1/a.gz ");
  folder_.Write("d=2/h1/b.gz", "");
  EXPECT_THAT(List("d=2"), testing::HasSubstr("b.gz is truncated"));
}

TEST_F(ListingTest, ANamedFolderMustHoldInput) {
  std::filesystem::create_directories(root_ + "d=3/h1");
  for (const char* name : {"_SUCCESS", "h1/part-0"}) {
    for (const char* pattern : {"d=3", "d=3/", "d={1,3}"}) {
      EXPECT_THAT(List(pattern), testing::HasSubstr("the folder " + root_ + "d=3"));
    }
    folder_.Write(std::string("d=3/") + name, "");
  }
  EXPECT_THAT(List("d=3"), testing::HasSubstr("only empty ones"));
  EXPECT_EQ(List("d=3/h1/part-0"), "");
  EXPECT_EQ(List("d=[23]"), "d=2/h1/a.gz ");
}

TEST_F(ListingTest, NamesTheEmptyFoldersThatNoWriterExplains) {
  const auto empty_in = [&](const std::string& pattern) {
    std::vector<std::string> folders;
    EXPECT_TRUE(ListInput({root_ + pattern}, Repeats::kRefused, nullptr, &folders).ok()) << pattern;
    return folders;
  };
  for (const char* name : {"d=1/HIVE_UNION_SUBDIR_2", "d=1/_temporary/0", "d=1/spark",
                           "d=1/.hive-staging_1/-ext-10000", "d=1/hive"}) {
    std::filesystem::create_directories(root_ + name);
  }
  folder_.Write("d=1/spark/_SUCCESS", "");
  folder_.Write("d=1/hive/000000_0", "");
  const std::array patterns = {"", "d=1", "*", "d=1/*", "d=1/*/*.gz", "*/*/a.gz", "**/*.gz"};
  for (const char* pattern : patterns) EXPECT_THAT(empty_in(pattern), testing::IsEmpty());
  std::filesystem::create_directories(root_ + "d=1/h3");
  for (const char* pattern : patterns) {
    EXPECT_THAT(empty_in(pattern), testing::ElementsAre(root_ + "d=1/h3/")) << pattern;
  }
  for (const char* pattern : {"d=2", "d=1/h[12]*", "*.gz"}) {
    EXPECT_THAT(empty_in(pattern), testing::IsEmpty()) << pattern;
  }
  std::filesystem::create_directories(root_ + "d=2/h=2/_temporary");
  EXPECT_THAT(empty_in("d=2"), testing::ElementsAre(root_ + "d=2/h=2/"));
}

TEST_F(ListingTest, AnUnjudgedListingHasTheSameFiles) {
  std::filesystem::create_directories(root_ + "none");
  folder_.Write("d=2/h1/b.gz", "");
  const auto files = ListUnjudged({root_ + "d=2", root_ + "none", root_ + "d=2"});
  const auto is_a = testing::Field(&BlobInfo::url, root_ + "d=2/h1/a.gz");
  EXPECT_THAT(files.value(), testing::ElementsAre(is_a, is_a));
}

TEST_F(ListingTest, ARealNameIsNoGlob) { EXPECT_EQ(List("[x].csv"), "[x].csv "); }

TEST_F(ListingTest, AGlobMustMatchSomething) {
  EXPECT_THAT(List("*.zst"), testing::HasSubstr("no file matches"));
}

TEST_F(ListingTest, RefusesALinkToAListedFile) {
  std::filesystem::create_symlink("top.gz", root_ + "latest.gz");
  EXPECT_THAT(List("*.gz"), testing::HasSubstr("names one file twice"));
}

}  // namespace
}  // namespace nightjar
