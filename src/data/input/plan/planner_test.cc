// From files to splits and back: each row exactly once.
#include <gmock/gmock.h>
#include <zlib.h>
#include <zstd.h>

#include <map>
#include <numeric>
#include <set>

#include "base/numbers.h"
#include "data/input/read/packing.h"
#include "data/input/test_files.h"
#include "data/input/text/record_scanner.h"

namespace nightjar {
namespace {

using testing::HasSubstr;

std::string Gzip(std::string text) {
  z_stream stream{};
  deflateInit2(&stream, 1, Z_DEFLATED, 31, 8, Z_DEFAULT_STRATEGY);
  std::string name = "a long name, so that headers straddle blocks";
  gz_header header{.name = reinterpret_cast<Bytef*>(name.data()), .hcrc = 1};
  deflateSetHeader(&stream, &header);
  std::string out(deflateBound(&stream, text.size()), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(text.data());
  stream.avail_in = text.size();
  stream.next_out = reinterpret_cast<Bytef*>(out.data());
  stream.avail_out = out.size();
  deflate(&stream, Z_FINISH);
  out.resize(stream.total_out);
  deflateEnd(&stream);
  return out;
}

std::string Zstd(std::string text) {
  std::string out(ZSTD_compressBound(text.size()), '\0');
  out.resize(ZSTD_compress(out.data(), out.size(), text.data(), text.size(), 1));
  return out;
}

using Compress = std::string (*)(std::string);

std::string InMembers(const std::string& text, size_t member_bytes, Compress compress) {
  std::string out = compress("");
  for (size_t at = 0; at < text.size(); at += member_bytes) {
    out += compress(text.substr(at, member_bytes));
  }
  return out;
}

std::string Ratings(int first, int count) {
  std::string text;
  for (int i = first; i < first + count; ++i)
    absl::StrAppend(&text, i, ",", i % 97, ",", i % 5, "\n");
  return text;
}

// How many of 50 like archives a survey indexes. Row i of each has `click(i)` and `depth(i)`.
size_t IndexedOfManyArchives(auto click, auto depth) {
  constexpr int kRows = 20'000;
  std::string text = "click,depth,note\n";
  for (int row = 0; row < kRows; ++row) {
    absl::StrAppend(&text, click(row) ? 1 : 0, ",", depth(row), ".5,", std::string(320, 'x'), "\n");
  }
  const TestFolder folder;
  const std::string archive = Zstd(text);
  for (int file = 0; file < 50; ++file) folder.Write(absl::StrCat(file, ".csv.zst"), archive);
  pb::InputSpec spec;
  spec.set_format(pb::InputSpec::CSV);
  spec.set_label("click");
  const InputSurvey survey = SurveyInput({folder.path()}, spec).value();
  EXPECT_NEAR(survey.estimated_rows, 50 * kRows, 10 * kRows);
  return survey.indexes.size();
}

TEST(ManyArchives, AreSampledAtTheirHeadsOnlyIfTheyHaveNoOrderOfTheirOwn) {
  const auto any_click = [](int row) { return Mix64(2 * row) % 10 == 0; };
  const auto any_depth = [](int row) { return Mix64(2 * row + 1) % 20'000; };
  EXPECT_EQ(IndexedOfManyArchives(any_click, any_depth), 0);
  EXPECT_GT(IndexedOfManyArchives(any_click, std::identity()), 24) << "sorted by a number";
  const auto with_a_campaign = [&](int row) { return row / 500 == 30 ? 7 : any_depth(row) % 5; };
  EXPECT_EQ(IndexedOfManyArchives(any_click, with_a_campaign), 0) << "one value comes and goes";
  const auto last_click = [](int row) { return row >= 19'980; };
  EXPECT_GT(IndexedOfManyArchives(last_click, any_depth), 24) << "the clicks come last";
}

class PlannerTest : public testing::Test {
 protected:
  static TestRecords RecordsOf(const std::string& text) {
    const TestFolder folder;
    return ReadInPieces(kRatings, folder.Write("plain", text), text.size(), 512).value();
  }

  absl::StatusOr<TestRecords> PlanAndRead(uint32_t workers, const pb::InputSpec& spec = kRatings) {
    NJ_ASSIGN_OR_RETURN(survey_, SurveyInput({folder_.path()}, spec));
    NJ_ASSIGN_OR_RETURN(plan_, Plan(workers));
    TestRecords records;
    for (const pb::Split& split : plan_.train()) {
      NJ_RETURN_IF_ERROR(ReadRecords(SplitReader(survey_.spec, split), 500, records));
    }
    return records;
  }

  absl::StatusOr<pb::InputPlan> Plan(uint32_t workers) {
    pb::JobSpec job;
    job.set_id("job");
    job.set_out(out_.path());
    job.set_workers(workers);
    job.set_latest_level(latest_level_);
    return PlanInput(survey_, {}, job);
  }

  std::vector<pb::Piece> PlannedPieces() const {
    std::vector<pb::Piece> pieces;
    for (const pb::Split& packed : plan_.train()) {
      const pb::Split split = UnpackSplit(packed).value();
      pieces.insert(pieces.end(), split.pieces().begin(), split.pieces().end());
    }
    return pieces;
  }

  void ExpectSkipResumes(const pb::Split& split, const pb::InputSpec& spec = kRatings) {
    TestRecords all;
    ASSERT_EQ(ReadRecords(SplitReader(spec, split), 512, all), absl::OkStatus());
    for (const size_t skipped : {size_t{0}, size_t{3}, all.size() / 2, all.size()}) {
      SplitReader reader(spec, split);
      ASSERT_EQ(reader.Skip(skipped).value(), skipped);
      TestRecords rest;
      ASSERT_EQ(ReadRecords(std::move(reader), 7, rest), absl::OkStatus());
      EXPECT_TRUE(std::ranges::equal(rest, std::span(all).subspan(skipped)));
    }
  }

  TestFolder folder_;
  TestFolder out_;
  InputSurvey survey_;
  pb::InputPlan plan_;
  bool latest_level_ = false;
};

TEST_F(PlannerTest, CutsOneFileForManyWorkers) {
  const std::string text = Ratings(100'000, 100'000);
  folder_.Write("all", text);
  EXPECT_TRUE(PlanAndRead(16).value() == RecordsOf(text));
  EXPECT_GE(plan_.train_size(), 32);
  EXPECT_NEAR(plan_.estimated_rows(), 100'000, 1000);
  EXPECT_FALSE(survey_.sorted_by_label);
  ExpectSkipResumes(plan_.train(5));
}

TEST_F(PlannerTest, PacksTinyFilesOfEveryKindInOrder) {
  for (int i = 0; i < 900; ++i) {
    const std::string text = "user,item,rating\n" + Ratings(3 * i, 3);
    folder_.Write(absl::StrCat("part-", i), i % 3 == 0   ? text
                                            : i % 3 == 1 ? Gzip(text)
                                                         : Zstd(text));
  }
  folder_.Write("part-900", Gzip(Ratings(2700, 100'000)));  // Large, and not named as an archive.
  folder_.Write("empty", "");
  folder_.Write("empty.gz", Gzip(""));
  folder_.Write("_SUCCESS", "junk");
  EXPECT_TRUE(PlanAndRead(2).value() == RecordsOf(Ratings(0, 102'700)));
  EXPECT_LT(plan_.train_size(), 50);
  ExpectSkipResumes(plan_.train(1));
}

TEST_F(PlannerTest, LeavesMostOfManyArchivesUnopenedAndStillReadsEveryRow) {
  for (int i = 0; i < 80; ++i) {
    const std::string text = Ratings(5000 * i, 5000);
    folder_.Write(absl::StrCat("part-", i, ".zst"), i == 1 ? text : Zstd(text));
  }
  EXPECT_TRUE(PlanAndRead(30).value() == RecordsOf(Ratings(0, 400'000)));
  ExpectSkipResumes(plan_.train(2));
  std::filesystem::remove(survey_.files[2].url);
  EXPECT_EQ(Plan(30).status(), absl::OkStatus());
}

TEST_F(PlannerTest, ReadsArchivesOfManyMembers) {
  const std::string text = Ratings(100'000, 40'000);
  for (const Compress compress : {Gzip, Zstd}) {
    for (const size_t member_bytes : {37, 70'001, 1 << 30}) {
      folder_.Write("archive", InMembers(text, member_bytes, compress));
      EXPECT_TRUE(PlanAndRead(4).value() == RecordsOf(text)) << member_bytes;
      EXPECT_NEAR(plan_.estimated_rows(), 40'000, 400);
    }
    ExpectSkipResumes(plan_.train(0));
  }
}

TEST_F(PlannerTest, FailsOnAnArchiveCutAnywhere) {
  for (const Compress compress : {Gzip, Zstd}) {
    const std::string first = compress(Ratings(0, 20));
    const std::string archive = first + compress(Ratings(20, 20));
    for (size_t size = 4; size < archive.size(); ++size) {
      const BlobInfo file = folder_.Write("archive", archive.substr(0, size));
      const absl::Status status = ReadInPieces(kRatings, file, size, 100).status();
      EXPECT_EQ(absl::IsDataLoss(status), size != first.size()) << size << status;
    }
  }
}

TEST_F(PlannerTest, FailsOnAWrongChecksumOrTrailingJunk) {
  std::string archive = Gzip(Ratings(0, 20));
  folder_.Write("archive", archive + "1,2,3\n4,5,6\n");
  EXPECT_TRUE(absl::IsDataLoss(PlanAndRead(1).status()));
  archive[archive.size() - 6] ^= 1;
  folder_.Write("archive", archive);
  EXPECT_TRUE(absl::IsDataLoss(PlanAndRead(1).status()));
}

TEST_F(PlannerTest, FailsWhenAFileChangesMidRead) {
  const BlobInfo file = folder_.Write("all", Ratings(0, 100'000));
  SplitReader reader(kRatings, WholeFiles({&file, 1}));
  ASSERT_EQ(reader.Skip(10).value(), 10);
  std::ofstream(file.url, std::ios::app) << "1,2,3\n";
  EXPECT_THAT(reader.Skip(100'000).status().ToString(), HasSubstr("changed"));
}

TEST_F(PlannerTest, NeverTakesTheLinesOfAHugeFieldForRows) {
  const std::string row = "1,2,3," + std::string(1017, 'x') + "\n";
  std::string rows;
  while (rows.size() < kMaxLineBytes + (1 << 20)) rows += row;
  const std::string head = Ratings(0, 5) + "1,";
  const std::string long_line(kMaxLineBytes + (1 << 20), 'x');
  for (const Compress compress : {Zstd, +[](std::string text) { return text; }}) {
    const auto read = [&](const std::string& text) {
      const BlobInfo file = folder_.Write("f", compress(head + text));
      return ReadInPieces(kRatings, file, 10 << 20, 512);
    };
    for (const char* close : {"\"\n4,5,1\n", "\"\"x\",more\n", "\""}) {
      EXPECT_THAT(read("\"\n" + rows + close).status().ToString(),
                  HasSubstr("line 6: a quote that opens here is still open after 16 MiB"));
    }
    EXPECT_THAT(read(long_line + ",\"\n1,2,3\n\"\n").status().ToString(),
                HasSubstr("line 6: a line with quotes is over 16 MiB"));
    // Stray quotes cost only their own lines.
    const TestRecords records = read("\"\n" + rows + "1,\"x,3\n" + rows).value();
    EXPECT_EQ(std::ranges::count(records, TestRecord{}), 2);
    EXPECT_EQ(records.size(), 7 + 2 * rows.size() / row.size());
  }
}

TEST_F(PlannerTest, LocatesDamage) {
  const BlobInfo file = folder_.Write("f", "u,i,r\n\n1,2,3,\"\n\"\n1,2,x\n");
  for (const auto& [begin, place] : {std::pair(0, "line 5"), std::pair(17, "byte offset 17")}) {
    pb::Split split;
    *split.add_pieces() = FileText{}.Cut(file, begin, file.size);
    SplitReader reader(kRatings, split);
    Rows rows;
    ASSERT_TRUE(reader.Read(9, rows).ok());
    ASSERT_EQ(reader.damaged().size(), 1);
    EXPECT_THAT(reader.damaged()[0].message,
                HasSubstr(file.url + ", " + place + ": the rating 'x'"));
  }
}

TEST_F(PlannerTest, TakesColumnsFromTheFirstHeader) {
  folder_.Write("0", "\n");
  folder_.Write("1", "id,b,y,a\n1,p,1,q\n");
  folder_.Write("2", "a;y;b;id\nq;1;p;2\n");
  pb::InputSpec spec;
  spec.set_format(pb::InputSpec::CSV);
  spec.set_label("y");
  spec.add_ignore("id");
  const TestRecords records = PlanAndRead(1, spec).value();
  EXPECT_THAT(survey_.spec.columns(), testing::ElementsAre("b", "a"));
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records[0], records[1]);
  spec.add_numeric("price");
  EXPECT_THAT(PlanAndRead(1, spec).status().ToString(), HasSubstr("no column 'price'"));
}

TEST_F(PlannerTest, RefusesTheWrongFormatBeforeTraining) {
  folder_.Write("f", Ratings(0, 5000));
  EXPECT_THAT(PlanAndRead(1, SpecOf(pb::InputSpec::CRITEO)).status().ToString(),
              HasSubstr("line 1: expected 40 fields"));
}

TEST_F(PlannerTest, InterleavesInputSortedByLabel) {
  std::string text;
  for (int i = 0; i < 200'000; ++i) absl::StrAppend(&text, i, ",1,", i < 150'000 ? 0 : 1, "\n");
  TestRecords expected = RecordsOf(text);
  std::ranges::sort(expected);
  for (const std::string& stored : {text, Gzip(text)}) {
    folder_.Write("sorted", stored);
    TestRecords records = PlanAndRead(4).value();
    ASSERT_EQ(records.size(), expected.size());
    for (auto at = records.begin(); at != records.end(); at += 5000) {
      const auto clicks = std::count_if(at, at + 5000, [](auto& row) { return row.label == 1; });
      EXPECT_NEAR(clicks, 1250, 500);
    }
    std::ranges::sort(records);
    EXPECT_TRUE(records == expected);
    ExpectSkipResumes(plan_.train(1));
  }
}

TEST_F(PlannerTest, CutsAnArchiveByItsRealSize) {
  const std::string text = Ratings(0, 100'000);
  survey_.files = {folder_.Write("sorted", Gzip(text))};
  survey_.texts = {{FileText::kCompressed, text.size() / 2}};
  survey_.sorted_by_label = true;
  plan_ = Plan(4).value();
  uint64_t bytes = 0;
  for (const pb::Piece& piece : PlannedPieces()) bytes += piece.text_bytes();
  EXPECT_NEAR(bytes, text.size(), 64);
}

// Most lines are inside quotes, and look like rows.
TEST_F(PlannerTest, SharesAnArchiveFromItsRestartPoints) {
  std::mt19937 random(1);
  std::string text = "user,item,rating\n";
  for (int i = 0; text.size() < 7 << 20; ++i) {
    absl::StrAppend(&text, i, ",", random(), ",", i % 5, ",\"\n1,", random(), ",3\n4,5,1\n\"\n");
    if (i % 50'000 == 0) text += "1,2,x\n";
  }
  pb::InputSpec spec = kRatings;
  spec.mutable_dialect()->set_quote_given(true);
  const TestRecords expected =
      ReadInPieces(spec, out_.Write("plain", text), text.size(), 512).value();
  for (const std::string& archive : {Gzip(text), Zstd(text), InMembers(text, 300'001, Zstd)}) {
    folder_.Write("archive", archive);
    EXPECT_TRUE(PlanAndRead(2, spec).value() == expected);
    EXPECT_GE(plan_.train_size(), 5);
    for (const pb::Piece& piece : PlannedPieces()) {
      EXPECT_LT(piece.begin() - piece.restart().text_offset(), 2 << 20);
    }
    const pb::Split last = plan_.train(plan_.train_size() - 1);
    ExpectSkipResumes(last, spec);
    TestRecords with_states;
    ASSERT_EQ(ReadRecords(SplitReader(spec, last), 512, with_states), absl::OkStatus());

    // The last split needs nothing from the archive's middle.
    const BlobInfo file = survey_.files[0];
    const auto written = std::filesystem::last_write_time(file.url);
    folder_.Write("archive", std::string(archive).replace(archive.size() / 4, 999, 999, 'x'));
    std::filesystem::last_write_time(file.url, written);
    TestRecords again;
    EXPECT_EQ(ReadRecords(SplitReader(spec, last), 512, again), absl::OkStatus());
    EXPECT_TRUE(again == with_states);

    // Nor does it need its restart point.
    folder_.Write("archive", archive);
    std::filesystem::last_write_time(file.url, written);
    std::filesystem::remove_all(out_.path() + "/.restart-points");
    again.clear();
    EXPECT_EQ(ReadRecords(SplitReader(spec, last), 512, again), absl::OkStatus());
    EXPECT_TRUE(again == with_states);
  }
}

class OrderTest : public PlannerTest {
 protected:
  static constexpr int kRows = 24 * 10'000;
  static constexpr int kStretch = kRows / 25;

  // A row's first feature is `prefix` and a number, which goes from 0 to 23 `rounds` times.
  void Write(const std::string& prefix, int files, Compress compress, int rounds = 1) {
    std::mt19937 random(1);
    const std::string header = "y,a,n\n";
    std::string all = header;
    for (int file = 0, row = 0; file < files; ++file) {
      std::string text;
      for (; row < kRows / files * (file + 1); ++row) {
        absl::StrAppend(&text, random() % 3 / 2, ",", prefix, row * rounds / (kRows / 24) % 24, ",",
                        random() % 1000, "\n");
      }
      all += text;
      folder_.Write(absl::StrCat("part-", file), compress(header + text));
    }
    records_ = PlanAndRead(4, SpecOf(pb::InputSpec::CSV)).value();
    TestRecords expected =
        ReadInPieces(survey_.spec, out_.Write("all", all), all.size(), 512).value();
    TestRecords sorted = records_;
    std::ranges::sort(expected);
    std::ranges::sort(sorted);
    EXPECT_TRUE(sorted == expected);
  }

  size_t ValuesAtStart() const { return CountValues(std::span(records_).first(kStretch / 2)); }
  size_t ValuesAtEnd() const { return CountValues(std::span(records_).last(kStretch)); }

  static size_t CountValues(std::span<const TestRecord> rows) {
    std::set<Feature> values;
    for (const TestRecord& row : rows) values.insert(row.features[0]);
    return values.size();
  }
  static std::string Plain(std::string text) { return text; }

  TestRecords records_;
};

TEST_F(OrderTest, ADayEndsInOrderAndBeginsWithItsFirstHours) {
  for (const auto& [files, compress] :
       {std::pair<int, Compress>(1, Plain), {1, Gzip}, {24, Gzip}, {120, Zstd}}) {
    Write("", files, compress);
    EXPECT_GE(ValuesAtStart(), files == 1 ? 2 : 1) << files;
    EXPECT_LE(ValuesAtStart(), 6) << files;
    EXPECT_EQ(ValuesAtEnd(), 1) << files;
  }
}

TEST_F(OrderTest, HoursGoInOrderUnderTheLatestLevel) {
  latest_level_ = true;
  for (const auto& [files, compress] :
       {std::pair<int, Compress>(1, Plain), {1, Gzip}, {24, Gzip}, {120, Zstd}}) {
    Write("", files, compress);
    EXPECT_EQ(ValuesAtStart(), 1) << files;
    EXPECT_EQ(ValuesAtEnd(), 1) << files;
  }
}

TEST_F(OrderTest, DozensOfArchivesAreEachDecompressedOnce) {
  for (const int files : {24, 48}) {
    Write("", files, Zstd);
    for (const uint32_t workers : {4, 24}) {
      plan_ = Plan(workers).value();
      EXPECT_THAT(survey_.indexes, testing::IsEmpty());
      EXPECT_EQ(PlannedPieces().size(), files);
    }
  }
}

TEST_F(OrderTest, RowsThatAreGroupedByAnythingElseAreMixed) {
  for (const auto& [files, compress] :
       {std::pair<int, Compress>(1, Plain), {1, Gzip}, {24, Zstd}}) {
    Write("band", files, compress);
    EXPECT_GE(ValuesAtStart(), 3) << files;
    EXPECT_GE(ValuesAtEnd(), 12) << files;  // A split has up to 16 pieces.
  }
}

TEST_F(OrderTest, TheLatestLevelKeepsGroupsInFileOrder) {
  latest_level_ = true;
  Write("band", 24, Plain);
  EXPECT_EQ(ValuesAtEnd(), 1);
}

TEST_F(PlannerTest, TellsManyArchivesThatAreEachSortedByLabelFromRareClicks) {
  const auto rows = [](const char* label, size_t count) {
    std::string text;
    for (size_t row = 0; row < count; ++row)
      absl::StrAppend(&text, label, std::string(999, 'x'), "\n");
    return Zstd(text);
  };
  std::string start = Zstd("y,n,a\n");
  for (const std::string frame = rows("0,1,", 1000); start.size() < 8 * frame.size();)
    start += frame;
  for (const bool sorted : {true, false}) {
    const std::string archive = start + rows("1,1,", 20) + (sorted ? "" : rows("0,1,", 1000));
    for (int file = 0; file < 70; ++file) folder_.Write(absl::StrCat(file, ".zst"), archive);
    EXPECT_EQ(SurveyInput({folder_.path()}, SpecOf(pb::InputSpec::CSV))->sorted_by_label, sorted);
  }
}

TEST_F(PlannerTest, KeepsThePlanOfManyFilesSmall) {
  constexpr int kFiles = 50'000;
  for (int i = 0; i < kFiles; ++i) {
    survey_.files.push_back({absl::StrCat("/logs/2027-01-05/hour=", i / 2000, "/part-", i, ".tsv"),
                             300U + i % 97, absl::StrCat(1'800'000'000'000 + i * 7919)});
    survey_.texts.push_back({FileText::kPlain, survey_.files.back().size});
  }
  survey_.spec = kRatings;
  plan_ = Plan(4).value();
  EXPECT_LT(plan_.SpaceUsedLong(), 25 * kFiles);
  EXPECT_EQ(PlannedPieces().size(), kFiles);
}

TEST_F(PlannerTest, InterleavesOnlyAsManyArchivesAsCanBeResumedIn) {
  survey_.spec = kRatings;  // Archives of clicks would be indexed.
  survey_.sorted_by_label = true;
  for (int i = 0; i < 64; ++i) {
    survey_.files.push_back({absl::StrCat("part_", i), 100'000'000, "v"});
    survey_.texts.push_back({FileText::kCompressed, kMaxSeekBytes / 4});
  }
  plan_ = Plan(4).value();
  ASSERT_EQ(plan_.train_size(), 16);
  for (const pb::Split& split : plan_.train()) EXPECT_EQ(split.pieces_size(), 4);
}

TEST_F(PlannerTest, KeepsThePlanOfThreeTerabytesSmall) {
  for (int i = 0; i < 24; ++i) {
    survey_.files.push_back({absl::StrCat("day_", i), 125'000'000'000, "v"});
    survey_.texts.push_back({FileText::kPlain, survey_.files.back().size});
  }
  EXPECT_THAT(CutSplits(survey_, 800)->size(),
              testing::AllOf(testing::Gt(80'000), testing::Le(100'000)));
}

}  // namespace
}  // namespace nightjar
