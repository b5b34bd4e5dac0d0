// Every byte of the input is read as its writer meant it, counted as damaged, or refused.
#include <gmock/gmock.h>
#include <zlib.h>

#include "data/input/encode/column_encoder.h"
#include "data/input/test_files.h"

namespace nightjar::whole_input_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Files = std::map<std::string, std::string>;

pb::InputSpec Options(pb::InputSpec::Format format = pb::InputSpec::CSV) {
  pb::InputSpec spec;
  spec.set_format(format);
  spec.set_max_damaged_share(0.01);
  if (format == pb::InputSpec::CSV) spec.set_label("click");
  return spec;
}

struct Outcome {
  std::string error;
  pb::InputSpec spec;
  Rows rows;
};

// Under a schema that is settled, as if the sample had missed these files.
Outcome ReadUnsampled(const pb::InputSpec& spec, std::span<const BlobInfo> files,
                      Labels labels = Labels::kRequired) {
  Outcome outcome{.spec = spec};
  SplitReader reader(spec, WholeFiles(files), labels);
  outcome.error = std::string(reader.Read(UINT64_MAX, outcome.rows).status().message());
  return outcome;
}

Outcome ReadUnsampled(const pb::InputSpec& spec, const std::string& text,
                      Labels labels = Labels::kRequired) {
  const TestFolder folder;
  return ReadUnsampled(spec, std::array{folder.Write("file", text)}, labels);
}

Outcome Read(const Files& files, const pb::InputSpec& spec = Options(),
             Labels labels = Labels::kRequired, const SchemaHints& hints = {}) {
  const TestFolder folder;
  for (const auto& [name, text] : files) {
    create_directories((std::filesystem::path(folder.path()) / name).parent_path());
    folder.Write(name, text);
  }
  const auto survey = SurveyInput({folder.path()}, spec, labels, hints);
  if (!survey.ok()) return {std::string(survey.status().message())};
  return ReadUnsampled(survey->spec, survey->files, labels);
}

pb::InputSpec SchemaOf(const std::string& text, const pb::InputSpec& spec = Options()) {
  const Outcome outcome = Read({{"file", text}}, spec);
  EXPECT_EQ(outcome.error, "");
  return outcome.spec;
}

Feature Value(const char* column, const char* text) { return HashText(ColumnSeed(column), text); }

std::string Times(int count, const std::string& text) {
  std::string all;
  while (count-- > 0) all += text;
  return all;
}

std::string Ratings(int count, char end = '\n') {
  std::mt19937 random(1);
  std::string text;
  while (count-- > 0)
    absl::StrAppend(&text, random() % 50, ",", random() % 999, ",3,77", std::string(1, end));
  return text;
}

std::string Gzipped(std::string text) {
  z_stream stream{};
  deflateInit2(&stream, 1, Z_DEFLATED, 31, 8, Z_DEFAULT_STRATEGY);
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

TEST(WholeInput, DamageWithFewLinesIsWeighedByItsBytes) {
  const std::string text = Ratings(5000);
  const std::string packed = Gzipped(text);
  for (const std::string& bytes :
       {Gzipped(packed), packed.substr(10), text + packed, text + std::string(9000, '\0'),
        text + std::string(kMaxLineBytes + 9, '\0') + text, std::string(300, '\0'),
        text + Ratings(5000, '\r') + '\n', Ratings(50, '\r') + '\n'}) {
    EXPECT_THAT(ReadUnsampled(kRatings, bytes).error, HasSubstr("file")) << bytes.size();
  }
}

TEST(WholeInput, OneLostBlockOfALargeFileIsADamagedLine) {
  pb::InputSpec spec = kRatings;
  spec.set_max_damaged_share(0.01);
  const std::string text = Ratings(20'000);
  const std::string hole = std::string(4096, '\0') + '\n';
  EXPECT_EQ(ReadUnsampled(spec, text + hole + text).rows.skipped, 1);
  EXPECT_THAT(ReadUnsampled(spec, text + hole + text + hole).error, HasSubstr("zeros"));
}

TEST(WholeInput, GzipMayHaveZerosOnlyToFillItsLastBlock) {
  const std::string member = Gzipped(Ratings(300));
  for (const size_t block : {512, 10'240}) {
    const std::string padded = member + std::string(block - member.size() % block, '\0');
    EXPECT_EQ(ReadUnsampled(kRatings, padded).rows.size(), 300);
  }
  EXPECT_THAT(ReadUnsampled(kRatings, member + std::string(member.size(), '\0')).error,
              HasSubstr("zeros in place of data"));
}

TEST(WholeInput, StrayQuotesAreSeenAfterADamagedLine) {
  const std::string text = "click,query,site\n1,\"best tv\n" + Times(9, "0,q,s\n") + "0,55\",s\n";
  EXPECT_THAT(Read({{"file", text}}).error, HasSubstr("--quote none"));
}

TEST(WholeInput, LostClicksAreWeighedAsTheirRowsWouldBe) {
  pb::InputSpec options = Options();
  options.set_trials("n");
  options.add_numeric("x");
  const pb::InputSpec totals = SchemaOf("click,n,x\n3,9,1\n0,9,2\n", options);
  EXPECT_EQ(ReadUnsampled(totals, "click,n,x\n500,900,bad\n70,900\n").rows.skipped_clicks, 501);
  EXPECT_EQ(ReadUnsampled(totals, "click,n,x\n500,900,bad\n70,900,1,5\n").rows.skipped_clicks, 501);
  options.clear_trials();
  options.set_weight("n");
  const pb::InputSpec weighted = SchemaOf("click,n,x\n1,9,1\n0,9,2\n", options);
  EXPECT_EQ(ReadUnsampled(weighted, "click,n,x\n1,20,bad\n1,2e6,1\n").rows.skipped_clicks,
            2'000'020);
}

TEST(WholeInput, AMisshapenLineCountsOneClickAtMost) {
  pb::InputSpec totals = Options();
  totals.set_trials("n");
  pb::InputSpec weighted = Options();
  weighted.set_weight("n");
  const auto lost = [&](const pb::InputSpec& options, const std::string& line) {
    const std::string sound = "ad,click,n,site\na,0,9,s\nb,1,9,t\n";
    const Outcome outcome = ReadUnsampled(SchemaOf(sound, options), sound + line + "\n");
    EXPECT_EQ(outcome.rows.skipped, 1) << line;
    return outcome.rows.skipped_clicks;
  };
  for (const std::string end : {"", ",900", ",900,\"a b", ",900,\"a\"b", ",48291,900,s"}) {
    EXPECT_EQ(lost(totals, "a,70" + end), 1) << end;
    EXPECT_EQ(lost(weighted, "a,1" + end), 1) << end;
    EXPECT_EQ(lost(totals, "a,0" + end), 0) << end;
    EXPECT_EQ(lost(weighted, "a,0" + end), 0) << end;
  }
  EXPECT_EQ(lost(totals, "4000"), 0);
}

TEST(WholeInput, LabelsAreAllCountsOrAllRates) {
  pb::InputSpec options = Options();
  options.set_trials("n");
  EXPECT_THAT(Read({{"file", "click,n,a\n0.5,10,x\n2.5,10,y\n"}}, options).rows.labels,
              ElementsAre(0.05F, 0.25F));
  const pb::InputSpec rates = SchemaOf("click,n,a\n0.5,10,x\n0,10,y\n", options);
  EXPECT_THAT(ReadUnsampled(rates, "click,n,a\n2.5,10,x\n").error, HasSubstr("is a count"));
  const pb::InputSpec counts = SchemaOf("click,n,a\n3,10,x\n0,10,y\n", options);
  EXPECT_EQ(ReadUnsampled(counts, "click,n,a\n0.5,10,x\n").rows.skipped_clicks, 5);
  // One damaged rate does not make counts of the others.
  const std::string text = "click,n,a\n" + Times(200, "0.5,10,x\n") + "99,10,y\n1,10,y\n";
  EXPECT_EQ(Read({{"file", text}}, options).rows.labels.back(), 1);
}

TEST(WholeInput, AColumnNeverTakesAnothersField) {
  const pb::InputSpec both = SchemaOf("click,country,user.country\n1,a,b\n0,c,d\n");
  for (const char* header : {"click,country", "CLICK,COUNTRY", "click,user.country"}) {
    EXPECT_THAT(Read({{"file", absl::StrCat(header, "\n1,a\n")}}, both).error,
                HasSubstr("no column"));
  }
  EXPECT_THAT(
      Read({{"file", "USER.COUNTRY,COUNTRY,CLICK\nb,a,1\n"}}, both).rows.columns,
      ElementsAre(ElementsAre(Value("country", "a")), ElementsAre(Value("user.country", "b"))));

  pb::InputSpec options = Options();
  options.add_features("user.country");
  const pb::InputSpec one = SchemaOf("click,country,user.country\n1,a,b\n0,c,d\n", options);
  EXPECT_THAT(Read({{"file", "click,country\n1,a\n"}}, one).error, HasSubstr("no column"));
}

TEST(WholeInput, TheLabelAndTheWeightNeverTakeAFeaturesField) {
  EXPECT_THAT(Read({{"a", "click,last.click\n1,0\n"}, {"b", "site,last.click\ns,0\n"}}).error,
              HasSubstr("no column 'click'"));
  pb::InputSpec options = Options();
  options.set_weight("w");
  EXPECT_THAT(Read({{"a", "click,w,bid.w\n1,1,5\n"}, {"b", "click,bid.w\n1,5\n"}}, options).error,
              HasSubstr("no column 'w'"));
}

TEST(WholeInput, NamesakesInLaterFilesAndInFoldersAreKept) {
  EXPECT_THAT(Read({{"a", "click,x11\n1,a\n"}, {"b", "click,x11,x1_1\n0,a,b\n"}}).spec.columns(),
              ElementsAre("x11", "x1_1"));
  EXPECT_THAT(Read({{"a=1/f", "click,x\n1,a\n"}, {"b", "click,x,a\n0,a,b\n"}}).spec.columns(),
              ElementsAre("x", "a"));
  EXPECT_THAT(Read({{"geo=us/f", "click,user.geo\n1,a\n"}, {"geo=eu/f", "click,user.geo\n0,b\n"}})
                  .spec.columns(),
              ElementsAre("user.geo", "geo"));
}

TEST(WholeInput, ALaterHeaderIsSeenInAnySpellingAndUnderAnyLabels) {
  pb::InputSpec options = Options();
  options.add_positive("yes");
  const std::string first = "click,site,ad\nyes,s,a\nno,t,b\n";
  EXPECT_THAT(Read({{"file", first + "AD,SITE,CLICK\na,s,yes\n"}}, options).error,
              HasSubstr("this header differs"));
  EXPECT_EQ(Read({{"file", first + "CLICK,SITE,AD\n"}}, options).rows.size(), 2);
  EXPECT_THAT(
      ReadUnsampled(SchemaOf(first), "site,ad\ns,a\nAD,SITE\na,s\n", Labels::kIgnored).error,
      HasSubstr("this header differs"));
}

TEST(WholeInput, AFirstRowMayHoldSeveralColumnsNames) {
  pb::InputSpec options = Options();
  options.add_positive("won");
  for (const char* name : {"click", "ad", "query", "site"}) options.add_field_names(name);
  const Files files{{"file", "won,site,click,s1\nlost,a,q,s2\nwon,b,q,s3\nclick,query,ad,s4\n"}};
  EXPECT_THAT(Read(files, options).error, HasSubstr("--header"));
  options.mutable_dialect()->set_header(pb::Dialect::NO);
  EXPECT_THAT(Read(files, options).rows.labels, ElementsAre(1, 0, 1, 0));
}

TEST(WholeInput, AColumnMayHoldItsOwnName) {
  pb::InputSpec options = Options();
  options.add_positive("click");
  const std::string rows = "click,mobile,wifi,a1\nview,mobile,cell,a2\nclick,desktop,wifi,a3\n";
  const std::string text = "click,mobile,wifi,ad\n" + rows;
  EXPECT_EQ(Read({{"file", text}}, options).rows.size(), 3);
  EXPECT_THAT(Read({{"file", text + "click,wifi,mobile,other\n"}}, options).error,
              HasSubstr("this header differs"));
  for (const char* name : {"click", "mobile", "wifi", "ad"}) options.add_field_names(name);
  EXPECT_THAT(Read({{"file", rows}}, options).error, HasSubstr("--header"));
  const Files renamed{{"file", "click,phone,wifi,ad\n" + rows}};
  EXPECT_THAT(Read(renamed, options).error, HasSubstr("--header"));
  options.set_field_names(1, "phone");
  EXPECT_EQ(Read(renamed, options).rows.size(), 3);

  options = Options();
  options.add_positive("yes");
  EXPECT_THAT(Read({{"file", "click,a,b,c\nyes,x,y,z\nno,x,y,z\nclick,a,b,d\n"}}, options).error,
              HasSubstr("this header differs"));
}

TEST(WholeInput, AFirstLineIsAHeaderOrARowOrRefused) {
  pb::InputSpec options = Options();
  for (const char* name : {"click", "mobile", "user"}) options.add_field_names(name);
  options.add_positive("click");
  const auto read = [&](const std::string& first, pb::Dialect::Header header = {}) {
    options.mutable_dialect()->set_header(header);
    return Read({{"file", first + "\nview,mobile,u1\nclick,desktop,u2\n"}}, options);
  };
  for (const char* header : {"click,mobile,user", "CLICK,User,mobile"}) {
    EXPECT_EQ(read(header).rows.size(), 2) << header;
    EXPECT_EQ(read(header, pb::Dialect::NO).rows.size(), 3) << header;
  }
  for (const char* row : {"click,desktop,u0", "click,click,u0", "view,mobile,7"}) {
    EXPECT_EQ(read(row).rows.size(), 3) << row;
  }
  for (const char* doubtful : {"click,mobile,u0", "click,user,kind", "click,mobile,7"}) {
    EXPECT_THAT(read(doubtful).error, HasSubstr("--header yes or --header no")) << doubtful;
    EXPECT_EQ(read(doubtful, pb::Dialect::YES).rows.size(), 2) << doubtful;
    EXPECT_EQ(read(doubtful, pb::Dialect::NO).rows.size(), 3) << doubtful;
  }
  EXPECT_THAT(read("view,a,b", pb::Dialect::YES).error, HasSubstr("no column 'click'"));
  options.mutable_dialect()->clear_header();
  const Files wider{{"file", "click,mobile,id,more\nview,pc,a,b\nclick,tv,c,d\n"}};
  EXPECT_EQ(Read(wider, options).rows.size(), 2);
  options.clear_field_names();
  EXPECT_THAT(read("click,mobile,u0", pb::Dialect::NO).error, HasSubstr("needs --columns"));
}

TEST(WholeInput, HeaderSettlesTheFirstLineOfRatingsToo) {
  pb::InputSpec options = Options(pb::InputSpec::RATINGS);
  options.mutable_dialect()->set_header(pb::Dialect::YES);
  EXPECT_THAT(Read({{"file", "7,8,1\nu,i,4\n"}}, options).rows.labels, ElementsAre(4));
  const pb::InputSpec spec = SchemaOf("user,item,rating\nu,i,4\n", Options(options.format()));
  pb::InputSpec headless = spec;
  headless.mutable_dialect()->set_header(pb::Dialect::NO);
  EXPECT_EQ(ReadUnsampled(spec, "user,book\nu,i\n", Labels::kIgnored).rows.size(), 1);
  EXPECT_EQ(ReadUnsampled(headless, "user,book\nu,i\n", Labels::kIgnored).rows.size(), 2);
}

TEST(WholeInput, ColumnsNameTheFieldThatARatingsHeaderLacks) {
  pb::InputSpec options = Options(pb::InputSpec::RATINGS);
  const Files files{{"file", "user,item,rating\n1,7,8,4\n2,7,9,5\n"}};
  EXPECT_THAT(Read(files, options).error, HasSubstr("--columns"));
  for (const char* name : {"n", "user", "item", "rating"}) options.add_field_names(name);
  EXPECT_THAT(Read(files, options).rows.labels, ElementsAre(4, 5));
}

TEST(WholeInput, PartsWithoutAHeaderNeedColumnsIfAnotherPartHasAnUnusualOrder) {
  pb::InputSpec options = Options(pb::InputSpec::RATINGS);
  EXPECT_EQ(Read({{"a", "user,item,rating\nu,i,4\n"}, {"b", "v,j,5\n"}}, options).error, "");
  const Files files{{"a", "j,v,5\n"}, {"b", "item,user,rating\ni,u,4\n"}};
  EXPECT_THAT(Read(files, options).error, HasSubstr("--columns"));
  for (const char* name : {"item", "user", "rating"}) options.add_field_names(name);
  const Outcome named = Read(files, options);
  ASSERT_EQ(named.error, "");
  EXPECT_THAT(named.rows.columns[0], ElementsAre(Value("user", "v"), Value("user", "u")));
}

TEST(WholeInput, ARowThatContradictsTheGuessedQuotingNamesTheOption) {
  const std::string head = "click,a,b\n1,x,y\n0,z,w\n";
  const pb::InputSpec spec = SchemaOf(head);
  for (const char* row : {"1,x,\"a \\\"\n0,p,q\nb\"\n", "1,\"a\n0,p,q\n\\\"b\\\"\",y\n",
                          "1,x,\"a\nb \\\"\n0,p,q\nc\"\n"}) {
    EXPECT_THAT(ReadUnsampled(spec, head + row).error, HasSubstr("--quote backslash")) << row;
  }
  for (const char* row : {"1,x,a\\\nb\n", "1,a\\\nb,y\n", "1,a\\,b,y\n", "1,x,a\\\n0\\,p\\,q\n"}) {
    EXPECT_THAT(ReadUnsampled(spec, head + row).error, HasSubstr("--quote escaped")) << row;
  }
  const std::string paths = "1,x,C:\\logs\\\n1,x,\"C:\\a,b\\\"\n0,\"p\",D:\\\n";
  EXPECT_EQ(ReadUnsampled(spec, head + paths).rows.size(), 5);
  EXPECT_EQ(ReadUnsampled(spec, head + "1,D:\\,D:\\\n0,D:\\,x\n").rows.size(), 4);
}

TEST(WholeInput, DoubledBackslashesNeedTheUsersWord) {
  const std::string head = "click,a,b\n1,x,y\n0,z,w\n";
  const std::string spark = head + R"(1,"a\\b,c",y)" + "\n";
  const std::string snowflake = head + R"(1,a\\b,y)" + "\n";
  for (const auto& [text, advice] :
       {std::pair(spark, "--quote backslash"), {snowflake, "--quote escaped"}}) {
    EXPECT_THAT(Read({{"file", text}}).error, HasSubstr(advice));
    EXPECT_THAT(ReadUnsampled(SchemaOf(head), text).error, HasSubstr(advice));
    EXPECT_THAT(Read({{"file", text}}, SchemaOf(head), Labels::kIgnored).error, HasSubstr(advice));
  }
  const auto value = [](const std::string& text, pb::Dialect::Quote quote) {
    pb::InputSpec options = Options();
    options.mutable_dialect()->set_quote(quote);
    options.mutable_dialect()->set_quote_given(true);
    return Read({{"file", text}}, options).rows.columns.at(0).at(2);
  };
  EXPECT_EQ(value(spark, pb::Dialect::BACKSLASH), Value("a", R"(a\b,c)"));
  EXPECT_EQ(value(spark, pb::Dialect::DOUBLE), Value("a", R"(a\\b,c)"));
  EXPECT_EQ(value(snowflake, pb::Dialect::ESCAPED), Value("a", R"(a\b)"));

  pb::InputSpec ignoring = Options();
  ignoring.add_ignore("a");
  EXPECT_EQ(Read({{"file", spark}}, ignoring).rows.size(), 3);
  EXPECT_EQ(ReadUnsampled(SchemaOf(head), head + "1,a\\\\b\n").rows.skipped, 1);
}

TEST(WholeInput, OnlyTheBackslashesOfFieldsThatAreReadCount) {
  pb::InputSpec options = Options();
  options.add_ignore("a");
  const std::string head = "click,a,b\n1,x,y\n0,z,w\n";
  const pb::InputSpec spec = SchemaOf(head, options);
  // Short, long, quoted and padded fields are each split in their own way.
  for (const std::string doubled :
       {R"(\\x)", R"(C:\\logs\\monday)", R"("x\\y")", R"("x,""\\y")", R"( x\\y )"}) {
    const auto error = [&](const std::string& a, const std::string& b) {
      return ReadUnsampled(spec, head + Times(200, "1," + a + "," + b + "\n")).error;
    };
    EXPECT_EQ(error(doubled, "y"), "") << doubled;
    EXPECT_EQ(error(doubled, R"(\y)"), "") << doubled;
    EXPECT_THAT(error("x", doubled), HasSubstr("two backslashes")) << doubled;
    EXPECT_THAT(error(doubled, doubled), HasSubstr("two backslashes")) << doubled;
  }
}

TEST(WholeInput, AnOldModelThatLearntTwoBackslashesStillReadsTwo) {
  const std::string head = "click,a,b\n1,x,y\n0,z,w\n";
  pb::InputSpec old = SchemaOf(head);
  old.mutable_dialect()->set_doubled_backslashes(true);
  for (const std::string other_row : {"", "1,\"5\\\", wide\",y\n"}) {
    const Outcome scored = Read({{"file", head + "1,\"a\\\\b,c\",y\n" + other_row}}, old);
    EXPECT_EQ(scored.rows.columns.at(0).at(2), Value("a", R"(a\\b,c)"));
  }
}

TEST(WholeInput, SparksBackslashesAreReadAlikeOnANightWithoutQuotes) {
  const std::string night = "click,a\n1,\"a\\\\b,c\"\n0,x\n";
  const pb::InputSpec first = SchemaOf(night + "0,\"5\\\", wide\"\n");
  const Outcome second =
      Read({{"file", night}}, Options(), Labels::kRequired, {.previous = &first});
  ASSERT_EQ(second.error, "");
  EXPECT_EQ(second.rows.columns[0][0], Value("a", "a\\b,c"));
}

TEST(WholeInput, SnowflakeMayPutTheStringsOfAScoredFileInQuotes) {
  const pb::InputSpec bare = SchemaOf("click,a,b\n1,x,\\\\N\n0,\\\\N,y\n");
  const Outcome quoted = Read({{"file", "click,a,b\n1,\"x\",\\\\N\n"}}, bare);
  ASSERT_EQ(quoted.error, "");
  EXPECT_THAT(quoted.rows.columns[0], ElementsAre(Value("a", "x")));
}

TEST(WholeInput, RefusesMoreColumnsThanReadersCanHold) {
  std::string header = "click";
  for (int column = 0; column <= 50'000; ++column) absl::StrAppend(&header, ",c", column);
  EXPECT_THAT(Read({{"file", header + "\n1" + Times(50'001, ",x") + "\n"}}).error,
              HasSubstr("at most 50000"));
}

TEST(WholeInput, OneRoundedIdIsRefusedWhereverItIs) {
  const std::string head = "click,ad\n" + Times(50, "1,123456789012\n0,4567\n");
  EXPECT_THAT(Read({{"file", head + "1,1.23457E+11\n"}}).error, HasSubstr("lost digits"));
  EXPECT_THAT(ReadUnsampled(SchemaOf(head), head + "1,1.23457E+11\n").error,
              HasSubstr("lost digits"));
}

TEST(WholeInput, ACrlfInsideAValueIsReadAlikeInTextAndOutsideOfIt) {
  const Outcome text = Read({{"file", "click,a\n1,\"x\r\ny\"\n0,z\n"}});
  ASSERT_EQ(text.error, "");
  EXPECT_EQ(MakeEncoders(text.spec)[0].Encode("x\r\ny"), text.rows.columns[0][0]);
}

TEST(WholeInput, AScoredRowOfEmptyValuesKeepsItsPlace) {
  const pb::InputSpec two = SchemaOf("click,a,b\n1,x,y\n0,z,w\n");
  EXPECT_EQ(ReadUnsampled(two, "click,a,b\n,,\n,x,y\n", Labels::kIgnored).rows.size(), 2);
  const pb::InputSpec one = SchemaOf("click,a\n1,x\n0,z\n");
  EXPECT_THAT(ReadUnsampled(one, "a\nx\n\nzz\n", Labels::kIgnored).error, HasSubstr("line 3"));
  EXPECT_EQ(ReadUnsampled(one, "a\nx\n\"\"\nzz\n\n", Labels::kIgnored).rows.size(), 3);
}

}  // namespace
}  // namespace nightjar::whole_input_test
