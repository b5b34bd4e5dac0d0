#include "io/os/posix_disk.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <future>
#include <random>

#include "io/os/process.h"

namespace nightjar {
namespace {

class PosixDiskTest : public testing::Test {
 protected:
  ~PosixDiskTest() override { std::filesystem::remove_all(folder_); }

  static absl::Status Append(AppendFile& file, ByteView bytes) {
    const std::array pieces{bytes.substr(0, bytes.size() / 3), bytes.substr(bytes.size() / 3)};
    return file.Append(pieces);
  }

  static std::string Contents(ReadFile& file) {
    std::string bytes(file.Read(0, SIZE_MAX).value().view());
    return bytes.erase(bytes.find_last_not_of('\0') + 1);
  }

  std::filesystem::path folder_ = testing::TempDir() + "nightjar-" + RandomHex(8);
  std::unique_ptr<Disk> disk_ = OpenPosixDisk(folder_).value();
};

TEST_F(PosixDiskTest, ReadsFollowAppendsAndCuts) {
  std::mt19937 random(1);
  auto file = disk_->OpenToAppend("log", 0).value();
  const auto reader = disk_->OpenToRead("log").value();
  std::string expected;
  for (const size_t size : {0, 1, 4095, 4096, 10, 3'000'001, 1 << 20, 5000, 7, 70'000}) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(1 + random() % 255);
    ASSERT_TRUE(Append(*file, bytes).ok() && file->Sync().ok());
    expected += bytes;
    ASSERT_TRUE(Contents(*reader) == expected);
    const size_t offset = random() % (expected.size() + 1);
    const size_t count = random() % (expected.size() - offset + 1);
    ASSERT_TRUE(reader->Read(offset, count)->view() == expected.substr(offset, count));
    if (size % 10 == 0) {
      expected.resize(expected.size() - expected.size() / 7);
      file = disk_->OpenToAppend("log", expected.size()).value();
      ASSERT_TRUE(Contents(*reader) == expected);
    }
  }
}

TEST_F(PosixDiskTest, WritesZerosAheadOnlyWhileAppendsAreMostlySmall) {
  const auto file = disk_->OpenToAppend("log", 0).value();
  size_t appended = 0;
  const auto zeros_after = [&](size_t size) {
    EXPECT_TRUE(Append(*file, std::string(size, 'x')).ok());
    appended += size;
    return std::filesystem::file_size(folder_ / "log") - appended;
  };
  size_t most = 0;
  for (int i = 0; i < 8; ++i) most = std::max(most, zeros_after(4096));
  EXPECT_GT(most, 0);
  for (int i = 0; i < 8; ++i) EXPECT_EQ(zeros_after(i % 4 == 0 ? 1 << 20 : 4096), 0);
}

TEST_F(PosixDiskTest, ReaderOutlivesTheName) {
  ASSERT_TRUE(Append(*disk_->OpenToAppend("a", 0).value(), "text").ok());
  const auto reader = disk_->OpenToRead("a").value();
  ASSERT_TRUE(disk_->Rename("a", "b").ok());
  EXPECT_THAT(disk_->List().value(), testing::ElementsAre("b"));
  ASSERT_TRUE(disk_->Remove("b").ok() && disk_->SyncNames().ok());
  EXPECT_TRUE(absl::IsNotFound(disk_->OpenToRead("b").status()));
  EXPECT_EQ(Contents(*reader), "text");
}

TEST_F(PosixDiskTest, FailureIsSticky) {
  const auto file = disk_->OpenToAppend("log", 0).value();
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit small{8192, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small);
  const absl::Status failure = Append(*file, std::string(20'000, 'x'));
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_FALSE(failure.ok());
  EXPECT_EQ(Append(*file, "x"), failure);
  EXPECT_EQ(file->Sync(), failure);
}

TEST_F(PosixDiskTest, SecondOpenerWaitsForTheFirst) {
  auto second = std::async(std::launch::async, [&] { return OpenPosixDisk(folder_).ok(); });
  EXPECT_EQ(second.wait_for(50ms), std::future_status::timeout);
  disk_.reset();
  EXPECT_TRUE(second.get());
}

TEST(PosixDisk, OnlyBadBytesAreLostData) {
  for (const int error : {EIO, EBADMSG}) EXPECT_TRUE(absl::IsDataLoss(ReadFailure("log", error)));
  for (const int error : {ENOMEM, EAGAIN, ESTALE}) {
    EXPECT_TRUE(absl::IsUnavailable(ReadFailure("log", error)));
  }
}

}  // namespace
}  // namespace nightjar
