#include "data/input/read/split_reader.h"

#include <gmock/gmock.h>

#include "data/input/test_files.h"

namespace nightjar {
namespace {

TEST(SplitReaderTest, InterleavesFilesOfUnequalLayoutsAndPlacesTheirDamage) {
  const TestFolder folder;
  const pb::InputSpec spec = SpecOf(pb::InputSpec::CSV);
  pb::Split split;
  TestRecords expected;
  for (int file = 0; file < 5; ++file) {
    const bool swapped = file == 3;
    std::string text = swapped ? "y,n,a\n" : "y,a,n\n";
    for (int row = 0; row < 300 + file; ++row) {
      const std::string word = absl::StrCat(row == 9 ? std::string(300'000, 'w') : "w", file, row);
      absl::StrAppend(&text, row == 50 + file ? "maybe" : "1", ",",
                      swapped ? absl::StrCat(row, ",", word) : absl::StrCat(word, ",", row), "\n");
    }
    const BlobInfo blob = folder.Write(absl::StrCat(file, ".csv"), text);
    pb::Piece& piece = *split.add_pieces() = FileText{}.Cut(blob, 0, UINT64_MAX);
    piece.set_text_bytes(blob.size);
  }
  ASSERT_TRUE(ReadRecords(SplitReader(spec, split), 512, expected).ok());

  split.set_interleaved(true);
  TestRecords singly;
  TestRecords batched;
  ASSERT_TRUE(ReadRecords(SplitReader(spec, split), 1, singly).ok());
  ASSERT_TRUE(ReadRecords(SplitReader(spec, split), 512, batched).ok());
  EXPECT_TRUE(batched == singly);
  EXPECT_FALSE(batched == expected);
  std::sort(batched.begin(), batched.end());
  std::sort(expected.begin(), expected.end());
  EXPECT_TRUE(batched == expected);

  SplitReader reader(spec, split);
  Rows rows;
  ASSERT_EQ(reader.Read(2000, rows).value(), expected.size());
  ASSERT_EQ(reader.damaged().size(), 5);
  for (int file = 0; file < 5; ++file) {
    const auto place = testing::HasSubstr(absl::StrCat(file, ".csv, line ", 52 + file, ":"));
    EXPECT_THAT(reader.damaged(),
                testing::Contains(testing::Field(&DamagedRecord::message, place)));
  }
}

}  // namespace
}  // namespace nightjar
