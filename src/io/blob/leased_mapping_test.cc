#include "io/blob/leased_mapping.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <thread>

#include "io/blob/open_file.h"

namespace nightjar {
namespace {

class LeasedMappingTest : public testing::Test {
 protected:
  LeasedMappingTest() {
    std::string name = testing::TempDir() + "nightjar-leased-XXXXXX";
    folder_ = mkdtemp(name.data());
    path_ = folder_ / "file";
    for (int i = 0; i < 50'000; ++i) bytes_ += std::to_string(i);
  }
  ~LeasedMappingTest() override { std::filesystem::remove_all(folder_); }

  std::unique_ptr<LeasedMapping> MapNewFile(Duration break_time = LeaseBreakTime()) const {
    EXPECT_EQ(WriteBlob(path_, bytes_), absl::OkStatus());
    return LeasedMapping::Open(StatBlob(path_).value(), break_time).value();
  }
  bool HasItsBytes(const LeasedMapping& mapping) const {
    return std::string_view(mapping.data(), bytes_.size()) == bytes_ && mapping.CheckIntact().ok();
  }
  void WriteInPlace(int flags) const {
    EXPECT_EQ(OpenFile::Open(path_, O_WRONLY | flags)->Write("other"), absl::OkStatus());
  }

  std::filesystem::path folder_;
  std::string path_;
  std::string bytes_;
};

TEST_F(LeasedMappingTest, AReaderKeepsItsBytesWhateverHappensToTheFile) {
  const std::vector<std::function<void()>> changes{
      [&] { WriteInPlace(0); }, [&] { WriteInPlace(O_TRUNC); },
      [&] { std::filesystem::resize_file(path_, 10); }, [&] { std::filesystem::remove(path_); },
      [&] { EXPECT_EQ(WriteBlob(path_, "other"), absl::OkStatus()); }};
  for (const auto& change : changes) {
    const auto mapping = MapNewFile();
    const std::jthread reader([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) ASSERT_TRUE(HasItsBytes(*mapping));
    });
    change();
    EXPECT_NE(ReadBlob(path_).value_or(""), bytes_);
    EXPECT_TRUE(HasItsBytes(*mapping));
  }
}

TEST_F(LeasedMappingTest, ADescriptorThatTheProgramHasTakenOverIsLeftAlone) {
  for (const std::string& own_path : {path_, std::string("/dev/null")}) {
    const int number = OpenFile::Open("/dev/null", O_RDONLY)->descriptor();  // The lowest free one.
    auto mapping = MapNewFile();
    ASSERT_EQ(fcntl(number, F_GETLEASE), F_RDLCK);
    LeasedMapping::BeforeFork();  // The watcher must not be looking just now.
    EXPECT_EQ(dup2(OpenFile::Open(own_path, O_RDONLY)->descriptor(), number), number);
    LeasedMapping::AfterForkInParent();
    while (mapping->CheckMatchesItsPath().ok()) std::this_thread::sleep_for(1ms);
    EXPECT_TRUE(HasItsBytes(*mapping));
    mapping.reset();
    EXPECT_EQ(close(number), 0);
  }
}

TEST_F(LeasedMappingTest, AFileThatIsBeingWrittenIsNotMapped) {
  MapNewFile();
  const auto writer = OpenFile::Open(path_, O_WRONLY);
  EXPECT_THAT(LeasedMapping::Open(StatBlob(path_).value()).status().ToString(),
              testing::HasSubstr("is open for writing"));
}

TEST_F(LeasedMappingTest, ItTellsWhenItsPathNamesAnotherFile) {
  const auto mapping = MapNewFile();
  EXPECT_TRUE(mapping->CheckMatchesItsPath().ok());
  MapNewFile();
  EXPECT_FALSE(mapping->CheckMatchesItsPath().ok());
}

TEST_F(LeasedMappingTest, ItTellsWhenItsFileHasBeenWrittenInPlace) {
  const auto mapping = MapNewFile();
  WriteInPlace(0);
  EXPECT_FALSE(mapping->CheckMatchesItsPath().ok());
}

// Without a break time, every look comes too late, as it does in a process that was stopped.
TEST_F(LeasedMappingTest, AWriterThatMayNotHaveWaitedGivesAnErrorAndNoSignal) {
  const auto mapping = MapNewFile(0s);
  EXPECT_TRUE(HasItsBytes(*mapping));
  WriteInPlace(O_TRUNC);
  EXPECT_EQ(mapping->data()[bytes_.size() - 1], 0);
  EXPECT_FALSE(LeasedMapping::AllAreIntact());
  EXPECT_TRUE(absl::IsDataLoss(mapping->CheckIntact()));
}

}  // namespace
}  // namespace nightjar
