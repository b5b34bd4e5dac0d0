#include "data/input/read/split_reader.h"

#include <gmock/gmock.h>
#include <zstd.h>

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

TEST(SplitReaderTest, DecompressingAheadChangesNeitherRecordsNorErrors) {
  constexpr size_t kRows = 60'000;  // Several of the thread's blocks.
  std::string text = "y,a,n\n";
  for (size_t row = 0; row < kRows; ++row)
    absl::StrAppend(&text, row % 2, ",word", row, ",", row, "\n");
  std::string archive(ZSTD_compressBound(text.size()), '\0');
  archive.resize(ZSTD_compress(archive.data(), archive.size(), text.data(), text.size(), 1));
  const TestFolder folder;
  const auto open = [&](const BlobInfo& blob, uint32_t threads) {
    SplitReader reader(SpecOf(pb::InputSpec::CSV), WholeFiles({&blob, 1}));
    reader.Prefetch(/*step_rows=*/1, threads);
    return reader;
  };
  const BlobInfo whole = folder.Write("whole.zst", archive);
  TestRecords expected, found;
  ASSERT_TRUE(ReadRecords(open(whole, 1), 512, expected).ok());
  ASSERT_TRUE(ReadRecords(open(whole, 8), 512, found).ok());
  EXPECT_EQ(found.size(), kRows);
  EXPECT_TRUE(found == expected);
  EXPECT_EQ(open(whole, 8).Skip(10).value(), 10);  // This one ends while its thread works.

  const BlobInfo cut = folder.Write("cut.zst", archive.substr(0, archive.size() - 100));
  EXPECT_TRUE(absl::IsDataLoss(ReadRecords(open(cut, 8), 512, found)));
}

}  // namespace
}  // namespace nightjar
