#include <gmock/gmock.h>

#include "core/storage/checkpoint_files.h"
#include "core/storage/log_files.h"
#include "sim/world/disk.h"

namespace nightjar {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

SharedBytes Entry(LogIndex index, uint64_t term = 1, LogIndex commit_index = 0) {
  Bytes entry = StartEntry();
  entry.AppendPadded(std::string(100, 'x'));
  return SealEntry(std::move(entry), {term, index, commit_index});
}

class StorageTest : public testing::Test {
 protected:
  // Segments hold three entries.
  LogFiles OpenLog(const std::string& job = "job") { return {*disk_, {job, 7}, 400}; }

  void Fill(LogIndex from, LogIndex to, uint64_t term = 1) {
    for (LogIndex i = from; i <= to; ++i) ASSERT_TRUE(log_.Append(std::array{Entry(i, term)}).ok());
  }

  // Each recovered entry as 100 * term + index.
  std::vector<uint64_t> Recover(LogIndex after = 0) {
    std::vector<uint64_t> entries;
    damage_ = log_.Recover(after,
                           [&](const SharedBytes& entry) {
                             const EntryHeader header = HeaderOf(entry->view());
                             entries.push_back(100 * header.term + header.index);
                             return absl::OkStatus();
                           })
                  .value();
    return entries;
  }

  void Edit(const std::string& name, const std::function<void(std::string&)>& change) {
    sim::DiskImage image = media_.Image();
    change(image.at(name));
    media_.Restore(image);
  }

  sim::World world_{1};
  sim::SimDisk media_{world_};
  std::unique_ptr<Disk> disk_ = media_.Open();
  LogFiles log_ = OpenLog();
  std::string damage_;
};

TEST_F(StorageTest, AppendedEntriesSurvivePowerLoss) {
  Fill(1, 5);
  media_.LosePower();
  EXPECT_THAT(Recover(), ElementsAre(101, 102, 103, 104, 105));
  EXPECT_THAT(damage_, IsEmpty());
}

TEST_F(StorageTest, TornTailIsCutAndWrittenOver) {
  Fill(1, 5);
  Edit("shard-7.log-000000000004", [](std::string& bytes) { bytes.resize(bytes.size() - 9); });
  EXPECT_THAT(Recover(), ElementsAre(101, 102, 103, 104));
  Fill(5, 5, 2);
  EXPECT_THAT(Recover(), ElementsAre(101, 102, 103, 104, 205));
}

TEST_F(StorageTest, TornAppendSparesTheEntriesBeforeIt) {
  const size_t block = world_.options().disk_block_bytes = 128;
  const std::string name = "shard-7.log-000000000001";
  // Every block that the next append would write holds noise.
  const auto tear = [&](std::string& bytes) {
    bytes.resize(bytes.size() / block * block);
    bytes.append(2 * block, '?');
  };
  Fill(1, 2);
  Edit(name, tear);
  EXPECT_THAT(Recover(), ElementsAre(101, 102));
  // Recovery may keep a whole entry from a torn append, and it too gets acknowledged.
  Edit(name, [](std::string& bytes) { bytes.resize(bytes.rfind('x') + 5); });
  EXPECT_THAT(Recover(), ElementsAre(101, 102));
  Edit(name, tear);
  EXPECT_THAT(Recover(), ElementsAre(101, 102));
  EXPECT_EQ(log_.Open(1, 1000)->Read(1000)->size(), 2);
}

TEST_F(StorageTest, CutInsideABlockLeavesThatBlockAlone) {
  world_.options().disk_block_bytes = 512;
  const std::string name = "shard-7.log-000000000001";
  LogFiles log(*disk_, {"job", 7}, 4000);
  ASSERT_TRUE(log.Append(std::array{Entry(1), Entry(2), Entry(3)}).ok());
  const std::string block = media_.Image().at(name);
  ASSERT_EQ(block.size(), 512);
  ASSERT_TRUE(log.KeepThrough(1).ok());
  media_.LosePower();
  EXPECT_THAT(Recover(), ElementsAre(101));
  Fill(2, 2, 2);
  EXPECT_EQ(media_.Image().at(name), block);
  EXPECT_THAT(Recover(), ElementsAre(101, 202));
  EXPECT_THAT(damage_, IsEmpty());
  EXPECT_EQ(HeaderOf(log_.Open(1, 1000)->Read(1000)->back()->view()).term, 2);
}

TEST_F(StorageTest, UnreadableBlockIsCutOnlyWhenThatIsAsked) {
  world_.options().disk_block_bytes = 4096;
  LogFiles log(*disk_, {"job", 7}, 1 << 20);
  for (LogIndex i = 1; i <= 5; ++i) ASSERT_TRUE(log.Append(std::array{Entry(i, 1, i - 1)}).ok());
  media_.MakeUnreadable("shard-7.log-000000000001", 2 * 4096);
  const sim::DiskImage before = media_.Image();
  EXPECT_EQ(log.Open(1, 200)->Read(200)->size(), 2);
  const auto ignore = [](const auto&) { return absl::OkStatus(); };
  EXPECT_TRUE(IsUnreadable(log.Recover(0, ignore).status()));
  EXPECT_EQ(media_.Image(), before);
  ASSERT_TRUE(log.Recover(0, ignore, BadBlocks::kCountAsDamage).ok());
  EXPECT_EQ(log.lost_through(), 4);
  EXPECT_THAT(Recover(), ElementsAre(101, 102));
}

TEST_F(StorageTest, TrailingZerosAreACleanEnd) {
  Fill(1, 4);
  Edit("shard-7.log-000000000001", [](std::string& bytes) { bytes.append(999, '\0'); });
  EXPECT_THAT(Recover(), ElementsAre(101, 102, 103, 104));
  EXPECT_THAT(damage_, IsEmpty());
}

TEST_F(StorageTest, DamageInTheMiddleEndsTheLogAndIsNamed) {
  Fill(1, 7);
  Edit("shard-7.log-000000000001", [](std::string& bytes) { bytes[250] ^= 1; });
  EXPECT_THAT(Recover(), ElementsAre(101));
  EXPECT_THAT(damage_, HasSubstr("shard-7.log-000000000001"));
  EXPECT_EQ(media_.Image().size(), 1);
}

TEST_F(StorageTest, LossOfCommittedEntriesIsRememberedButATornWriteIsNone) {
  ASSERT_TRUE(log_.Append(std::array{Entry(1)}).ok());
  ASSERT_TRUE(log_.Append(std::array{Entry(2, 1, 1), Entry(3, 1, 1), Entry(4, 1, 1)}).ok());
  const sim::DiskImage uncommitted = media_.Image();
  ASSERT_TRUE(log_.Append(std::array{Entry(5, 1, 4)}).ok());
  const auto spoil_second = [](std::string& bytes) { bytes[bytes.find('x', 250)] ^= 1; };
  Edit("shard-7.log-000000000001", spoil_second);
  for (int restart = 0; restart < 2; ++restart) {
    EXPECT_THAT(Recover(), ElementsAre(101));
    EXPECT_EQ(log_.lost_through(), 4);
    media_.LosePower();
  }
  media_.Restore(uncommitted);
  Edit("shard-7.log-000000000001", spoil_second);
  EXPECT_THAT(Recover(), ElementsAre(101));
  EXPECT_EQ(log_.lost_through(), 0);
}

TEST_F(StorageTest, EntriesBeyondAZeroedOneShowThatItWasCommitted) {
  ASSERT_TRUE(log_.Append(std::array{Entry(1), Entry(2, 1, 1), Entry(3, 1, 2)}).ok());
  Edit("shard-7.log-000000000001", [](std::string& bytes) {
    const std::string second(Entry(2, 1, 1)->view());
    bytes.replace(bytes.find(second), second.size(), second.size(), '\0');
  });
  EXPECT_THAT(Recover(), ElementsAre(101));
  EXPECT_EQ(log_.lost_through(), 2);
}

TEST_F(StorageTest, MissingSegmentEndsTheLog) {
  Fill(1, 8);
  ASSERT_TRUE(disk_->Remove("shard-7.log-000000000004").ok());
  EXPECT_THAT(Recover(), ElementsAre(101, 102, 103));
}

TEST_F(StorageTest, DroppedTailStaysDroppedAfterPowerLoss) {
  Fill(1, 8);
  ASSERT_TRUE(log_.KeepThrough(2).ok());
  Fill(3, 3, 2);
  media_.LosePower();
  EXPECT_THAT(Recover(), ElementsAre(101, 102, 203));
}

TEST_F(StorageTest, TrimmedLogServesOnlyWhatItKept) {
  Fill(1, 8);
  ASSERT_TRUE(log_.DropThrough(5).ok());
  EXPECT_TRUE(absl::IsNotFound(log_.Open(3, 1000).status()));
  EXPECT_EQ(log_.Open(5, 1000)->Read(1000)->size(), 4);
  EXPECT_THAT(Recover(5), ElementsAre(106, 107, 108));
  EXPECT_THAT(Recover(0), IsEmpty());  // Its snapshot is gone, so the rest is of no use.
}

TEST_F(StorageTest, AnOpenStretchOutlastsItsSegmentsAndEndsWhereTheLogDid) {
  Fill(1, 7);
  LogReader reader = log_.Open(2, 10'000).value();
  EXPECT_EQ(reader.Read(1)->size(), 1);
  Fill(8, 12);
  ASSERT_TRUE(log_.DropThrough(12).ok());
  EXPECT_TRUE(reader.IsAt(3));
  EXPECT_EQ(reader.Read(10'000)->size(), 5);
  EXPECT_FALSE(reader.IsAt(8));
}

TEST_F(StorageTest, RecordsOfAnySizeAreReadBackWhole) {
  std::vector<std::string> payloads;
  const auto file = disk_->OpenToAppend("records", 0).value();
  for (const size_t size : {8, 700'000, 3'000'000, 0, 1 << 20, 700'000, 248}) {
    const std::string& payload =
        payloads.emplace_back(size, static_cast<char>('a' + payloads.size()));
    ASSERT_TRUE(file->Append(std::array{RecordHeaderFor(payload).view(), ByteView(payload)}).ok());
  }
  RecordReader reader(disk_->OpenToRead("records").value(), BadBlocks::kFail);
  for (const std::string& payload : payloads) {
    EXPECT_TRUE(reader.Next().value()->view() == MakeRecord(payload).view());
  }
  EXPECT_FALSE(reader.Next().value());
}

TEST_F(StorageTest, RecoveryDropsNoSegmentForASnapshotThatMayYetVanish) {
  Fill(1, 5);
  const sim::DiskImage before = media_.Image();
  for (uint32_t round = 0; round < 100; ++round) {
    media_.Restore(before);
    ASSERT_TRUE(disk_->OpenToAppend("snapshot", 0).ok());  // Killed before it synced the name.
    bool alive = true;
    const auto dying = media_.Open([&] { return alive; });
    media_.CrashBefore(1 + round % 3, [&] { alive = false; });
    const auto ignore = [](const auto&) { return absl::OkStatus(); };
    ASSERT_FALSE(LogFiles(*dying, {"job", 7}, 400).Recover(3, ignore).ok());
    media_.LosePower();
    const sim::DiskImage after = media_.Image();
    ASSERT_TRUE(after.contains("snapshot") || after.contains("shard-7.log-000000000001"));
  }
}

TEST_F(StorageTest, AnotherJobsFilesAreRefusedAndLeftAlone) {
  Fill(1, 2);
  const sim::DiskImage before = media_.Image();
  const auto result = OpenLog("other").Recover(0, [](const auto&) { return absl::OkStatus(); });
  EXPECT_TRUE(absl::IsFailedPrecondition(result.status()));
  EXPECT_EQ(media_.Image(), before);
}

TEST_F(StorageTest, UnknownFormatVersionIsNamed) {
  const FileOwner owner("job", 7);
  std::string header(RecordPayload(owner.HeaderRecord().view()));
  header[0] = 2;
  EXPECT_THAT(std::string(owner.CheckHeader(MakeRecord(header).view()).message()),
              HasSubstr("format version 2"));
}

bool WriteCheckpoint(CheckpointFiles& files, const CheckpointName& name, ByteView payload) {
  return files.Begin().ok() && files.Write(MakeRecord(payload).view()).ok() &&
         files.Write(MakeRecord({}).view()).ok() && files.Finish(name).ok();
}

TEST_F(StorageTest, SnapshotIsReplacedOnlyWhenFinished) {
  CheckpointFiles files(*disk_, {"job", 7});
  EXPECT_TRUE(files.List()->empty());
  ASSERT_TRUE(WriteCheckpoint(files, kTheSnapshot, "old"));
  ASSERT_TRUE(files.Begin().ok() && files.Write(MakeRecord("new").view()).ok());
  media_.LosePower();
  const auto reader = files.Open(*files.List()).value();
  EXPECT_EQ(RecordPayload(reader->Next()->view()), "old");
  EXPECT_TRUE(EndsCheckpoint(reader->Next()->view()));
  EXPECT_TRUE(reader->done());
}

TEST_F(StorageTest, SnapshotCutAtARecordBoundaryIsDamaged) {
  CheckpointFiles files(*disk_, {"job", 7});
  ASSERT_TRUE(files.Begin().ok() && files.Finish(kTheSnapshot).ok());
  EXPECT_TRUE(absl::IsDataLoss(files.Open(*files.List()).value()->Next().status()));
}

TEST_F(StorageTest, ACheckpointRemovesOnlyTheDeltasThatItCovers) {
  CheckpointFiles files(*disk_, {"job", 7});
  CheckpointFiles neighbour(*disk_, {"job", 77});
  ASSERT_TRUE(WriteCheckpoint(neighbour, DeltaSpan{20, 21}, "rows"));
  ASSERT_TRUE(WriteCheckpoint(files, kTheSnapshot, "rows"));
  for (const DeltaSpan span : {DeltaSpan{5, 9}, {9, 20}, {20, 30}, {15, 100}}) {
    ASSERT_TRUE(WriteCheckpoint(files, span, "rows"));
  }
  EXPECT_THAT(*files.List(), testing::ElementsAre(kTheSnapshot, DeltaSpan{5, 9}, DeltaSpan{9, 20},
                                                  DeltaSpan{15, 100}));
  ASSERT_TRUE(WriteCheckpoint(files, kTheSnapshot, "rows"));
  EXPECT_THAT(*files.List(), testing::ElementsAre(kTheSnapshot));
  EXPECT_EQ(neighbour.List()->size(), 1);
}

}  // namespace
}  // namespace nightjar
