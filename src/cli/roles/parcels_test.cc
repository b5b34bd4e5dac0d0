#include "cli/roles/parcels.h"

#include <gtest/gtest.h>

#include "io/os/process.h"

namespace nightjar {
namespace {

class ParcelsTest : public testing::Test {
 protected:
  using Files = std::map<std::string, std::string>;

  ~ParcelsTest() override {
    std::error_code ignored;
    std::filesystem::remove_all(state_.root(), ignored);
  }

  static pb::Parcel Label(uint64_t copy, uint32_t run = 0) {
    pb::Parcel label;
    label.set_job("1a2f3371f8b37ad6a0b");
    label.set_copy(copy);
    label.set_run(run);
    return label;
  }

  absl::Status SendFiles(pb::Parcel parcel, const Files& files) {
    for (const auto& [name, data] : files) {
      parcel.set_file(name);
      parcel.set_offset(0);
      parcel.set_data(data);
      NJ_RETURN_IF_ERROR(TakeParcel(state_, parcel));
      parcel.set_offset(data.size());
      parcel.clear_data();
      NJ_RETURN_IF_ERROR(TakeParcel(state_, parcel));
    }
    return absl::OkStatus();
  }

  absl::Status SendEnd(pb::Parcel label, size_t files) {
    label.set_files(static_cast<uint32_t>(files));
    return TakeParcel(state_, label);
  }

  absl::Status Send(const pb::Parcel& label, const Files& files) {
    NJ_RETURN_IF_ERROR(SendFiles(label, files));
    return SendEnd(label, files.size());
  }

  const StateFolder state_{testing::TempDir() + "parcels-" + RandomHex(8)};
  const Files files_{{"log", "abc"}, {"mark", ""}};
};

TEST_F(ParcelsTest, ARepeatSucceedsOnlyWithTheSameBytes) {
  ASSERT_EQ(Send(Label(1), files_), absl::OkStatus());
  EXPECT_FALSE(Send(Label(2), {{"log", "abd"}, {"mark", ""}}).ok());
  EXPECT_FALSE(Send(Label(3), {{"log", "ab"}, {"mark", ""}}).ok());
  EXPECT_FALSE(Send(Label(4), {{"log", "abcd"}, {"mark", ""}}).ok());
  EXPECT_FALSE(Send(Label(5), {{"log", "abc"}}).ok());
  EXPECT_FALSE(Send(Label(6, /*run=*/1), files_).ok());
  EXPECT_EQ(Send(Label(7), files_), absl::OkStatus());
}

TEST_F(ParcelsTest, AnotherSendersFolderDoesNotCompleteACopy) {
  ASSERT_EQ(SendFiles(Label(1), {{"log", "xyz"}, {"mark", ""}}), absl::OkStatus());
  ASSERT_EQ(Send(Label(2), files_), absl::OkStatus());
  EXPECT_FALSE(SendEnd(Label(1), 2).ok());
}

}  // namespace
}  // namespace nightjar
