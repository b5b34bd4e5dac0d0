// What each format's text means. Every example must read the same however it is cut and batched.
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <hwy/targets.h>

#include "data/input/encode/feature_hash.h"
#include "data/input/test_files.h"
#include "data/input/text/quoting.h"
#include "data/input/text/record_scanner.h"

namespace nightjar {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::HasSubstr;

const pb::InputSpec kCriteo = SpecOf(pb::InputSpec::CRITEO);
const pb::InputSpec kCsv = [] {
  pb::InputSpec spec = SpecOf(pb::InputSpec::CSV);
  spec.mutable_dialect()->set_quote_given(true);
  return spec;
}();
const pb::InputSpec kLibsvm = SpecOf(pb::InputSpec::LIBSVM);
const TestRecord kDamaged;

TestRecord Csv(float label, std::string_view a, std::optional<double> n) {
  const uint64_t seed = ColumnSeed("n");
  return {label, {HashText(ColumnSeed("a"), a), n ? HashNumber(seed, *n) : HashText(seed, "")}};
}

TestRecord Rating(std::string_view user, std::string_view item, float rating) {
  return {rating, {HashText(ColumnSeed("user"), user), HashText(ColumnSeed("item"), item)}};
}

Feature Index(uint64_t index) { return HashWord(ColumnSeed(kLibsvmColumn), index); }

TestRecords Parse(const pb::InputSpec& spec, std::string_view text, Labels labels = {}) {
  const TestFolder folder;
  const BlobInfo file = folder.Write("file", text);
  const TestRecords whole = ReadInPieces(spec, file, file.size, 1000, labels).value();
  const uint64_t smallest = text.size() < 1000 ? 1 : text.size() / 7;
  for (const uint64_t bytes : {smallest, smallest + 6}) {
    EXPECT_TRUE(ReadInPieces(spec, file, bytes, 1 + bytes % 3, labels).value() == whole) << bytes;
  }
  return whole;
}

std::string ErrorOf(const pb::InputSpec& spec, std::string_view text) {
  const TestFolder folder;
  return ReadInPieces(spec, folder.Write("file", text), text.size(), 10).status().ToString();
}

TEST(FeatureHash, NeverChanges) {  // From the Python in docs/reference/schema.md.
  EXPECT_EQ(HashText(ColumnSeed("C1"), "05db9164"), 0x29e158c2734035b8U);
  EXPECT_EQ(HashText(ColumnSeed("banner_position"), "longer than eight"), 0x92ead45836f1c735U);
  EXPECT_EQ(HashNumber(ColumnSeed("I2"), -37), 0x5786c1ec47f4560U);
}

TEST(FeatureHash, BucketsBySignAndPowerOfTwo) {
  const std::set<uint64_t> distinct{0,          Bucket(0), Bucket(0.3), Bucket(0.5), Bucket(1),
                                    Bucket(-1), Bucket(2), Bucket(3),   Bucket(4),   Bucket(8)};
  EXPECT_EQ(distinct.size(), 10);
  EXPECT_EQ(Bucket(4), Bucket(7.9));
  EXPECT_EQ(Bucket(0), Bucket(-0.0));
}

TEST(Criteo, EveryInstructionSetMatchesThePlainHash) {
  const std::vector<std::string> columns = FixedColumns(pb::InputSpec::CRITEO);
  std::mt19937_64 random(1);
  std::string text;
  TestRecords expected(1000);
  for (TestRecord& record : expected) {
    record.label = random() % 2;
    absl::StrAppend(&text, *record.label);
    for (const std::string& column : columns) {
      std::string value =
          absl::StrCat(random() % 5 == 0 ? "-" : "", random() >> (24 + random() % 40));
      if (random() % 8 == 0) value.clear();
      const bool number = column[0] == 'I' && !value.empty();
      record.features.push_back(number ? HashNumber(ColumnSeed(column), std::stod(value))
                                       : HashText(ColumnSeed(column), value));
      absl::StrAppend(&text, "\t", value);
    }
    text += '\n';
  }
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_TRUE(Parse(kCriteo, text) == expected) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
  const std::string headed = absl::StrCat("label\t", absl::StrJoin(columns, "\t"), "\n", text);
  EXPECT_TRUE(Parse(kCriteo, absl::StrReplaceAll(headed, {{"\t", ","}})) == expected);
}

TEST(Criteo, RefusesWrongFieldCountsAndNumbers) {
  const std::string rest(38, '\t');
  std::string text = "1\t5" + rest + "\t\n1" + rest + "\n";
  for (const char* number : {"x", "inf", "1e30", "-", "-5-", "--5", "1x", "\xb1", ":", "/"}) {
    absl::StrAppend(&text, "1\t", number, rest, "\n");
  }
  const TestRecords records = Parse(kCriteo, text + "0\t5" + rest);
  ASSERT_EQ(records.size(), 13);
  EXPECT_EQ(std::ranges::count(records, kDamaged), 12);
  EXPECT_EQ(records.back().label, 0);
  EXPECT_EQ(Parse(kCriteo, "5" + rest, Labels::kIgnored)[0], records.back());
}

TEST(Csv, ReadsTheSameRowsHoweverTheyWereSaved) {
  for (const char* text : {
           "y,a,n\n1,x,5\n0,,\n",
           "\xef\xbb\xbfy,a,n\r\n1,x,5\r\n0,,",
           "\n\ny,a,n\n\n1,x,5\n \r\n,,\n0,,\n\n",
           "\"y\",\"a\",\"n\"\n\"1\",\"x\",\"5\"\n\"0\",\"\",\"\"\r\n",
           "n;y;a\n5,5;+1;x\nNA;-1;\n",
           "y\ta\tn\n1.0\tx\t5e0\n0.0\t\t\n",
           "y::a::n\nTRUE::x::5\nfalse::::\n",
           "y, a, n\n1, x , 5\n0, \"\" ,\n",
           "Clicks of y\n,,\ny,a,n\n1,x,5\n0,,\n",
           ",y,extra,a,n\n0,1,e,x,5\n1,0,e,,\n",
           "y,a,n\n1,x,5\n\xef\xbb\xbfy,a,n\r\n0,,\n",
       }) {
    EXPECT_THAT(Parse(kCsv, text), ElementsAre(Csv(1, "x", 5), Csv(0, "", {}))) << text;
  }
}

TEST(Csv, KeepsWhatIsInsideQuotes) {
  EXPECT_THAT(
      Parse(kCsv, "y,a,n\n1,\"x,\"\"y\"\" \",1\n0,\"a\n1,b,2\r\n\n0,c,3\n\",4\n1,5\" nail,1\n"),
      ElementsAre(Csv(1, "x,\"y\" ", 1), Csv(0, "a\n1,b,2\n\n0,c,3\n", 4), Csv(1, "5\" nail", 1)));
}

TEST(Csv, ADamagedLineHurtsNoOther) {
  for (const std::string& line : {"1,\"open,1"s, "1,\"a\"b,1"s, "1,a"s, "1,a,1,"s, "2,a,1"s,
                                  "-0.5,a,1"s, ",a,1"s, "nan,a,1"s, "1,a,-inf"s, "1,a,\"1,234\""s,
                                  "1,a\0,1"s, "1,"s + std::string(kMaxLineBytes, 'a') + ",1"}) {
    EXPECT_THAT(Parse(kCsv, "y,a,n\n" + line + "\n0,b,2\n1,\"c\",3\n" + line),
                ElementsAre(kDamaged, Csv(0, "b", 2), Csv(1, "c", 3), kDamaged))
        << line.substr(0, 20);
  }
}

TEST(Csv, ReadsALineAtTheLimit) {
  const std::string value(kMaxLineBytes - 4, 'a');
  EXPECT_THAT(Parse(kCsv, "y,a,n\n1," + value + ",1\n0,b,2\n"),
              ElementsAre(Csv(1, value, 1), Csv(0, "b", 2)));
}

TEST(Csv, FindsRowsAmongLongQuotesThatLookLikeRows) {
  std::mt19937 random(2);
  std::string text = "y,a,n\n";
  TestRecords expected;
  while (text.size() < 5 * kMaxMultilineBytes) {
    std::string value = "\n";
    for (size_t lines = random() % 4 == 0 ? random() % 100'000 : 0; lines > 0; --lines) {
      value += "1,b,2\n";
    }
    absl::StrAppend(&text, "0,\"", value, "\",1\n");
    expected.push_back(Csv(0, value, 1));
  }
  EXPECT_TRUE(Parse(kCsv, text) == expected);
}

TEST(Csv, RefusesQuotesTooLongToSeeFromAnotherPiece) {
  std::string rows;
  while (rows.size() < 2 * kMaxMultilineBytes) rows += "1,b,2\n";
  EXPECT_THAT(ErrorOf(kCsv, "y,a,n\n0,\"" + rows + "\",1\n"),
              HasSubstr("line 2: a row with newlines inside quotes is longer"));
  const TestRecords unclosed = Parse(kCsv, "y,a,n\n0,\"\n" + rows);
  EXPECT_EQ(std::ranges::count(unclosed, kDamaged), 1);
  EXPECT_EQ(unclosed.size(), 1 + rows.size() / 6);
}

TEST(Csv, ReadsWeights) {
  pb::InputSpec spec = kCsv;
  spec.set_weight("w");
  TestRecord weighted = Csv(0, "x", 1);
  weighted.values = {2.5};
  EXPECT_THAT(Parse(spec, "y,a,n,w\n1,x,1,-1\n0,x,1,2.5\n1,x,1,1e9\n1,x,1,\n"),
              ElementsAre(kDamaged, weighted, kDamaged, kDamaged));
  EXPECT_THAT(Parse(spec, "n,a\n1,x\n,\n", Labels::kIgnored),
              ElementsAre(Csv(0, "x", 1), Csv(0, "", {})));
}

TEST(Csv, NamesWhatIsWrongWithAFile) {
  EXPECT_THAT(ErrorOf(kCsv, "click,a,n\n"), HasSubstr("no column 'y'; it has 'click', 'a', 'n'"));
  EXPECT_THAT(ErrorOf(kCsv, "y,a\n"), HasSubstr("no column 'n'"));
  EXPECT_THAT(ErrorOf(kCsv, "y,a,n,a\n"), HasSubstr("'a' twice"));
  EXPECT_THAT(ErrorOf(kCsv, "y,a,n\r1,x,5\r"), HasSubstr("bare CR"));
  EXPECT_THAT(ErrorOf(kCsv, "\xff\xfey\0,\0"s), HasSubstr("UTF-16"));
}

TEST(Csv, RefusesJoinedFilesWhoseColumnsDiffer) {
  for (const char* header : {"y,n,a", "a,y,n", "\"y\", n, a", "y,a,other"}) {
    EXPECT_THAT(ErrorOf(kCsv, "y,a,n\n1,x,5\n"s + header + "\n1,5,7\n"),
                HasSubstr("line 3: this header differs"));
  }
  const TestFolder folder;
  const BlobInfo unlabelled = folder.Write("file", "n,a\n1,x\na,n\n7,5\n");
  pb::InputSpec categories = kCsv;
  categories.mutable_encodings(1)->set_type(pb::ColumnEncoding::CATEGORY);
  EXPECT_THAT(ReadInPieces(categories, unlabelled, 99, 10, Labels::kIgnored).status().ToString(),
              HasSubstr("line 3: this header differs"));
  EXPECT_THAT(ErrorOf(kRatings, "user,item,rating\n1,2,3\nitem,user,rating\n2,1,3\n"),
              HasSubstr("line 3: this header differs"));
  EXPECT_THAT(Parse(kCsv, "y,a,n\n\"y\",\"a\",\"n\"\ny,x,5\n1,y,5\n"),
              ElementsAre(kDamaged, Csv(1, "x", 5), Csv(1, "y", 5)));
}

TEST(Libsvm, RefusesATarArchive) {
  std::string entry = "logs/day.svm";
  entry.resize(257);
  entry.append("ustar").resize(512);
  EXPECT_THAT(ErrorOf(kLibsvm, entry + "1 1:1\n0 2:1\n"), HasSubstr("tar archive"));
}

TEST(Ratings, ReadsTheSameRowsHoweverTheyWereSaved) {
  for (const char* text : {
           "ann,18446744073709551615,4.5\n7,8,3",
           "userId,movieId,rating,timestamp\r\nann,18446744073709551615,4.5,1\r\n7,8,3.0,2\r\n",
           "ann::18446744073709551615::4.5::Good, bad, 1\n7::8::3::\"Ugly\n",
           "time,Movie ID,rating,user_id\n1,18446744073709551615,4.5,ann\n2,8,3,7\n",
           "u;i;score\nann;18446744073709551615;4,5\n7;8;3\n",
           "ann  18446744073709551615 4.5 \n 7 8 3\n",
           "ann,18446744073709551615,4.5,\"says\n1,2,3\n\"\n7,8,3,a,b,c\n",
       }) {
    EXPECT_THAT(Parse(kRatings, text),
                ElementsAre(Rating("ann", "18446744073709551615", 4.5), Rating("7", "8", 3)))
        << text;
  }
  EXPECT_THAT(Parse(kRatings, "user,item\n7,8\n", Labels::kIgnored),
              ElementsAre(Rating("7", "8", 0)));
}

TEST(Ratings, ADamagedFirstLineIsNoHeader) {
  for (const char* line : {"a,b,nan", "1,2,x", "1,2,1e9", ",2,3", "1,2", "junk"}) {
    EXPECT_THAT(Parse(kRatings, line + "\n7,8,3\n"s), ElementsAre(kDamaged, Rating("7", "8", 3)))
        << line;
  }
}

TEST(Ratings, SeesAHoleFarBeyondTheRating) {
  EXPECT_THAT(Parse(kRatings, "7,8,3\n1,2,3," + std::string(200, 'a') + "\0\0004,5,1\n"s),
              ElementsAre(Rating("7", "8", 3), kDamaged));
}

TEST(Libsvm, ReadsValuesAndSkipsComments) {
  EXPECT_THAT(Parse(kLibsvm, "# top\n+1 3:1 18446744073709551615:-.5 \r\n-1 qid:4\t0:2e1 #c\n0"),
              ElementsAre(TestRecord{1, {Index(3), Index(UINT64_MAX)}, {1, -0.5}},
                          TestRecord{0, {Index(0)}, {20}}, TestRecord{0}));
  EXPECT_THAT(Parse(kLibsvm, "3:1\n", Labels::kIgnored),
              ElementsAre(TestRecord{0, {Index(3)}, {1}}));
}

TEST(Libsvm, SkipsADamagedLineWhole) {
  for (const char* line : {"1 1:1 2:nan", "1 1:1 2", "1 1:1 2:", "1 -2:1", "1 2:1e30", "2 1:1",
                           "1:1", "1 18446744073709551616:1", "1 1:1x", "1 :1"}) {
    EXPECT_THAT(Parse(kLibsvm, line + "\n1 5:1\n"s),
                ElementsAre(kDamaged, TestRecord{1, {Index(5)}, {1}}))
        << line;
  }
}

}  // namespace
}  // namespace nightjar
