#include "model_io/input_history.h"

#include <gmock/gmock.h>

#include <filesystem>

#include "model_io/overlap.h"
#include "model_io/stored_prints.h"

namespace nightjar {
namespace {

pb::TrainedNight NightOf(std::initializer_list<uint64_t> files) {
  pb::TrainedNight night;
  for (const uint64_t file : files) {
    night.set_digest(night.digest() + file * file);
    night.add_contents(file);
    night.add_starts(file);
  }
  return night;
}

Overlap OverlapOf(const pb::InputHistory& history, std::initializer_list<uint64_t> files) {
  NightFiles night{.files = std::vector<BlobInfo>(files.size()), .hashes = NightOf(files)};
  night.hashes.mutable_rows()->Resize(static_cast<int>(files.size()), 1);
  return FindOverlap(history, night).value();
}

TEST(InputHistory, KnowsOldNightsAsAWholeAndNewOnesFileByFile) {
  pb::InputHistory history;
  for (const uint64_t first : {10, 20, 30}) AddNight(NightOf({first, first + 1}), history, 4);
  EXPECT_TRUE(history.nights(0).contents().empty());
  EXPECT_TRUE(OverlapOf(history, {11, 10}).whole);
  EXPECT_TRUE(OverlapOf(history, {21, 30}).whole);
  const Overlap partial = OverlapOf(history, {40, 20});
  EXPECT_FALSE(partial.whole);
  EXPECT_THAT(partial.repeated, testing::ElementsAre(1));
}

TEST(InputHistory, FindsAnEditInANightTooLargeToReadWhole) {
  const std::string folder = testing::TempDir() + "edited-" + std::to_string(getpid());
  const auto write = [&](const char* name, const std::string& text) {
    EXPECT_EQ(WriteBlob(JoinUrl(folder, name), text), absl::OkStatus());
    return StatBlob(JoinUrl(folder, name)).value();
  };
  std::string text(2 << 20, 'a');
  const std::vector files = {write("a", text), write("b", text + "b")};
  pb::InputHistory history;
  AddNight(FingerprintFiles(files, 1 << 20).value(), history);
  ASSERT_EQ(history.nights(0).stride(), 5);

  const auto edited_among = [&](const std::vector<BlobInfo>& later) {
    return FindEdited(history, FingerprintFiles(later).value(), later).value();
  };
  EXPECT_THAT(edited_among({write("copy", text)}), testing::IsEmpty());
  text.replace(1 << 20, 5 << 16, 5 << 16, 'x');
  EXPECT_THAT(edited_among({files[1], write("a", text)}), testing::ElementsAre(1));
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace nightjar
