// The schema that a survey resolves, and the rows that are then read under it.
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <gmock/gmock.h>
#include <hwy/targets.h>

#include "input/column_encoder.h"
#include "input/summary.h"
#include "input/test_files.h"
#include "input/timestamps.h"
#include "protocol/schema_upgrade.h"

namespace nightjar::schema_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Encoding = pb::ColumnEncoding;
using Files = std::map<std::string, std::string>;

pb::InputSpec Options(pb::InputSpec::Format format = pb::InputSpec::CSV) {
  pb::InputSpec spec;
  spec.set_format(format);
  spec.set_max_damaged_share(0.01);
  if (format == pb::InputSpec::CSV) spec.set_label("click");
  return spec;
}

struct Reading {
  InputSurvey survey;
  TestRecords records;
  const pb::InputSpec& spec() const { return survey.spec; }
};

// As training input, or as held-out input if `spec` is already resolved.
absl::StatusOr<Reading> Read(const Files& files, const pb::InputSpec& spec = Options(),
                             Labels labels = Labels::kRequired, const SchemaHints& hints = {}) {
  const TestFolder folder;
  for (const auto& [name, text] : files) {
    create_directories((std::filesystem::path(folder.path()) / name).parent_path());
    folder.Write(name, text);
  }
  Reading reading;
  NJ_ASSIGN_OR_RETURN(reading.survey, SurveyInput({folder.path()}, spec, labels, hints));
  NJ_RETURN_IF_ERROR(ReadRecords(
      SplitReader(reading.spec(), WholeFiles(reading.survey.files), labels), 100, reading.records));
  return reading;
}

Reading Train(const std::string& text, const pb::InputSpec& spec = Options()) {
  return Read({{"file", text}}, spec).value();
}

TestRecords Score(const Reading& model, const std::string& text, Labels labels = {}) {
  return Read({{"file", text}}, model.spec(), labels).value().records;
}

std::string Refusal(const std::string& text, const pb::InputSpec& spec = Options()) {
  return Read({{"file", text}}, spec).status().ToString();
}

// `row` gives a value, and the chance of a click, from a number between 0 and 1.
std::string Column(const std::string& name,
                   absl::FunctionRef<std::pair<std::string, double>(double)> row) {
  std::mt19937 random(1);
  std::uniform_real_distribution<double> uniform;
  std::string text = "click," + name + "\n";
  for (int i = 0; i < 2000; ++i) {
    const auto [value, chance] = row(uniform(random));
    absl::StrAppend(&text, uniform(random) < chance ? 1 : 0, ",", value, "\n");
  }
  return text;
}

Encoding::Type TypeOf(const std::string& name, const char* format, double scale, bool matters) {
  const auto parsed = absl::ParsedFormat<'f'>::New(format);
  const auto row = [&](double x) {
    return std::pair(absl::StrFormat(*parsed, scale * x), matters ? x : 0.3);
  };
  return Train(Column(name, row)).spec().encodings(0).type();
}

TEST(Schema, AHeaderInLatin1NamesTheSameColumns) {
  pb::InputSpec spec = Options();
  spec.set_label("cliqué");
  const std::string rows = "1,a\n0,b\n";
  const Reading latin1 = Train("cliqu\xe9,r\xe9gion\n" + rows, spec);
  EXPECT_THAT(latin1.spec().columns(), ElementsAre("région"));
  EXPECT_TRUE(latin1.records == Train("cliqué,région\n" + rows, spec).records);
}

TEST(Schema, APathThatCannotBeStoredIsRefusedBeforeTraining) {
  const InputSurvey survey = Read({{"ao\xfbt", "click,ad\n1,a\n0,b\n"}}).value().survey;
  EXPECT_THAT(PlanInput(survey, {}, {}).status().ToString(), HasSubstr("is not UTF-8"));
}

TEST(Schema, TellsMeasurementsFromIds) {
  EXPECT_EQ(TypeOf("x", "%.3f", 5, false), Encoding::NUMBER);
  EXPECT_EQ(TypeOf("x", "%.0f", 1e5, true), Encoding::NUMBER);
  EXPECT_EQ(TypeOf("price_cents", "%.0f", 1e5, false), Encoding::NUMBER);
  EXPECT_EQ(TypeOf("x", "%.0f", 1e5, false), Encoding::CATEGORY);
  EXPECT_EQ(TypeOf("x", "%.0f", 1e15, true), Encoding::CATEGORY);
  EXPECT_EQ(TypeOf("x", "%.0f.0", 20, true), Encoding::CATEGORY);
  EXPECT_EQ(TypeOf("x", "%06.0f", 1e5, true), Encoding::CATEGORY);
  EXPECT_EQ(TypeOf("adId", "%.0f", 1e5, true), Encoding::CATEGORY);
  EXPECT_EQ(TypeOf("created_at", "1700%06.0f", 9e5, false), Encoding::HOUR);
  EXPECT_EQ(TypeOf("user", "1700%06.0f", 9e5, false), Encoding::CATEGORY);
}

TEST(Schema, AWholeNumberIsOneIdHoweverItIsWritten) {
  const Reading model = Train("click,ad\n1,7\n1,12345678\n1,-3\n1,\n1,123456789012\n");
  EXPECT_EQ(Score(model, "click,ad\n1,7.0\n1,1.2345678E7\n1,-3.00\n1,\\N\n1,123456789012.0\n"),
            model.records);
  for (const char* other : {"07", "7.5", "07.0", "7.0.0", "7e0"}) {
    EXPECT_NE(Score(model, absl::StrCat("click,ad\n1,", other))[0], model.records[0]) << other;
  }
}

TEST(Schema, BucketsFollowTheColumnAndOutlastAWarmStart) {
  const auto between = [](double low, double width) {
    return [=](double x) { return std::pair(absl::StrFormat("%.4f", low + width * x), x); };
  };
  const Reading monday = Train(Column("score", between(0.6, 0.3)));
  std::map<Feature, int> rows;
  for (const TestRecord& record : monday.records) ++rows[record.features[0]];
  EXPECT_GE(rows.size(), 10);
  for (const auto& [bucket, count] : rows) EXPECT_LT(count, 300);

  const Reading tuesday = Read({{"file", Column("SCORE", between(0.5, 9))}}, Options(),
                               Labels::kRequired, {.previous = &monday.spec()})
                              .value();
  EXPECT_EQ(Score(tuesday, Column("score", between(0.6, 0.3))), monday.records);

  const auto with_unit = [](double x) { return std::pair(absl::StrCat("USD ", x), x); };
  EXPECT_THAT(Refusal(Column("score", with_unit), monday.spec()), HasSubstr("not a plain number"));

  pb::InputSpec retyped = Options();
  retyped.add_categorical("score");
  EXPECT_THAT(Read({{"file", "click,score\n1,2\n"}}, retyped, {}, {.previous = &monday.spec()})
                  .status()
                  .ToString(),
              HasSubstr("numeric there, but category here"));
}

TEST(Schema, EveryInstructionSetMatchesTheEncoder) {
  std::mt19937 random(3);
  const Names odd{"", "\\N", "NULL", "7.0", "-0.0", "2", "3.5", "1e3", "a.b", "True", "2024-02-29"};
  std::vector<Names> table(700);
  std::string text = "click,id,count,real,flag,time,tags\n";
  for (Names& row : table) {
    row = {absl::StrCat(random() % 50),
           absl::StrCat(static_cast<int>(random() % 900) - 300),
           absl::StrCat((static_cast<int>(random() % 9000) - 3000) / 1000.0),
           random() % 2 == 0 ? "TRUE" : "false",
           absl::StrCat(1'700'000'000 + random() % 99 * 3600),
           absl::StrCat(random() % 9, "|", random() % 9)};
    const size_t column = random() % 60;
    if (column < 3 || column == 5) row[column] = odd[random() % odd.size()];
    absl::StrAppend(&text, "0,", absl::StrJoin(row, ","), "\n");
  }
  pb::InputSpec options = Options();
  (*options.mutable_lists())["tags"] = "|";
  const Reading model = Train(text, options);
  ASSERT_GT(model.spec().encodings(1).cuts_size(), 0);
  ASSERT_EQ(model.spec().columns(6), "time.weekday");
  Rows rows;
  const std::vector<ColumnEncoder> encoders = MakeEncoders(model.spec());
  TestRecords expected;
  for (const Names& row : table) {
    const auto value_of = [&](size_t i) -> std::string_view { return row[i == 6 ? 4 : i]; };
    ASSERT_TRUE(EncodeRow(encoders, value_of, rows).ok());
    expected.push_back(RecordOf(rows, expected.size()));
  }
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_TRUE(Score(model, text) == expected) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Schema, TimestampsGiveTheHourAndTheWeekday) {
  for (const auto& [text, digits] :
       std::map<std::string, Encoding::Digits>{{"2024-02-29 18:30:00", Encoding::EPOCH},
                                               {"2024-02-29T18:30:00.000Z", Encoding::EPOCH},
                                               {"2024-03-01 00:00:00+05:30", Encoding::EPOCH},
                                               {"2024-02-29 10:30:00.000 -0800", Encoding::EPOCH},
                                               {"2024/2/29 18:30", Encoding::EPOCH},
                                               {"2024-02-29 06:30 PM", Encoding::EPOCH},
                                               {"29/Feb/2024:19:30:00 +0100", Encoding::EPOCH},
                                               {"1709231400", Encoding::EPOCH},
                                               {"1709231400000.0", Encoding::EPOCH},
                                               {"20240229183000", Encoding::YYYYMMDD},
                                               {"Thu, 29 Feb 2024 18:30:00 GMT", Encoding::EPOCH},
                                               {"29-FEB-24 18:30", Encoding::EPOCH},
                                               {"2/29/24 18:30", Encoding::MONTH_FIRST},
                                               {"29.02.2024 18:30", Encoding::DAY_FIRST},
                                               {"45351.77", Encoding::SERIAL},
                                               {"24022918", Encoding::YYMMDDHH}}) {
    const Moment moment = ParseTimestamp(text, digits).value_or(Moment{});
    EXPECT_EQ(std::pair(moment.weekday, moment.hour),
              std::pair(std::optional(4), std::optional(18)))
        << text;
  }
  for (const char* text :
       {"2023-02-29", "2024-01-01 25:00", "2024-01-01 18:30 PM", "x", "a:b", "1.2.24"}) {
    EXPECT_FALSE(ParseTimestamp(text, Encoding::EPOCH)) << text;
  }
  const Reading model = Train("click,when\n1,2024-02-29 18:30:00\n0,2024-03-03 18:30:00\n");
  EXPECT_THAT(model.spec().columns(), ElementsAre("when", "when.weekday"));
  EXPECT_EQ(Score(model, "click,when\n1,2024-03-07T18:01:02Z\n0,1709490000\n"), model.records);
  EXPECT_NE(model.records[0].features, model.records[1].features);
  const Reading night = Train("click,when\n1,2024-02-29 18:30:00\n");
  EXPECT_EQ(Score(night, "click,when\n1,2024-03-01 18:30:00\n"), night.records);
}

TEST(Schema, ADateThatCouldBeReadTwoWaysGivesOnlyTheHour) {
  const Reading model = Train("click,seen\n1,3/2/2024 6:30:00 PM\n0,3/2/2024 12:10:00 AM\n");
  EXPECT_THAT(model.spec().columns(), ElementsAre("seen"));
  EXPECT_EQ(Score(model, "click,seen\n1,13.02.2024 18:01\n0,0:59\n"), model.records);
  EXPECT_NE(model.records[0].features, model.records[1].features);
  EXPECT_EQ(Train("click,time\n1,18:30:00\n").spec().encodings(0).type(), Encoding::HOUR);
  EXPECT_EQ(Train("click,aspect\n1,16:10\n").spec().encodings(0).type(), Encoding::CATEGORY);
}

TEST(Schema, AMeasurementMayHaveAWordForItsAbsence) {
  const Reading model =
      Train(Column("x", [](double x) { return std::pair(x < 0.7 ? "-" : absl::StrCat(x), 0.3); }));
  EXPECT_EQ(model.spec().encodings(0).type(), Encoding::NUMBER);
  const std::string words = Column("x", [](double) { return std::pair(std::string("-"), 0.3); });
  EXPECT_THAT(Refusal(words, model.spec()), HasSubstr("no longer have the type"));
}

// Rows in order, of which a fifth are clicks.
std::string Night(const std::string& names, absl::FunctionRef<std::string(int)> values) {
  std::string text = "click," + names + "\n";
  for (int row = 0; row < 2400; ++row) {
    absl::StrAppend(&text, row % 5 == 0 ? 1 : 0, ",", values(row), "\n");
  }
  return text;
}

Reading TrainOn(const Reading& parent, const std::string& text) {
  return Read({{"file", text}}, Options(), {}, {.previous = &parent.spec()}).value();
}

bool IsPassing(const Reading& model) { return model.spec().encodings(0).passing(); }

TEST(Schema, ValuesThatPassWithTimeAreOneFeature) {
  const auto batches = [](int row) { return absl::StrCat("b", row / 300); };
  const auto timed = [&](int row) { return absl::StrCat(batches(row), ",", row / 100); };
  for (const std::string& text : {
           Night("batch_id", batches),
           Night("x,hour", timed),
           Night("day", [](int row) { return row % 3 == 0 ? "05" : "06"; }),
           Night("x", [](int row) { return absl::StrCat("logs/2027-01-05/", row / 1200); }),
           Night("x", [](int row) { return absl::StrCat(100 + row * 0.25); }),
           Night("seq_id", [](int row) { return absl::StrCat(row / 10); }),
           Night("total", [](int row) { return absl::StrCat(row % 800 * 3); }),
       }) {
    const Reading model = Train(text);
    EXPECT_TRUE(IsPassing(model)) << text.substr(0, 50);
    EXPECT_EQ(model.records.front().features[0], model.records.back().features[0]);
    EXPECT_THAT(SummarizeInput(model.survey), HasSubstr("Nothing is learnt from"));
  }
  const Reading monday = Train(Night("x", batches));
  EXPECT_FALSE(IsPassing(monday));
  EXPECT_FALSE(IsPassing(TrainOn(monday, Night("x", batches))));
  EXPECT_TRUE(IsPassing(TrainOn(monday, Night("x", [&](int row) { return batches(row + 2400); }))));
}

TEST(Schema, SortKeysAndCyclesDoNotPass) {
  for (const std::string& text : {
           Night("site", [](int row) { return absl::StrCat("s", row / 300); }),
           Night("price", [](int row) { return absl::StrCat(row * 0.25); }),
           Night("site", [](int row) { return absl::StrCat(row / 10); }),
           Night("hour,ts",
                 [](int row) { return absl::StrCat(row / 100, ",", 1'700'000'000 + row); }),
           Night("day", [](int row) { return absl::StrCat(row / 343); }),
           Night("rare,hour", [](int row) { return absl::StrCat(row % 500 == 0, ",", row / 100); }),
           Night("batch", [](int row) { return absl::StrCat(row % 7); }),
       }) {
    EXPECT_FALSE(IsPassing(Train(text))) << text.substr(0, 50);
  }
  pb::InputSpec options = Options();
  options.add_categorical("batch");
  EXPECT_FALSE(
      IsPassing(Train(Night("batch", [](int row) { return absl::StrCat(row / 300); }), options)));
}

TEST(Schema, AWeekdayThatWasNeverSeenIsReadAsTheLast) {
  const Reading model =
      Train(Night("date", [](int row) { return absl::StrCat("2027-01-0", 1 + row / 600); }));
  const TestRecords days = Score(model, "click,date\n0,2027-01-03\n0,2027-01-04\n0,2027-01-05\n");
  EXPECT_NE(days[0], days[1]);
  EXPECT_EQ(days[1], days[2]);
}

TEST(Schema, TextAmongNumbersIsDamageUnlessTrainingHadIt) {
  const auto prices = [](int row) {
    return row % 9 == 0 ? "free" : absl::StrCat(row * 7 % 500, ".5");
  };
  const Reading model = Train(Night("price", prices));
  const TestRecords records =
      Score(model, "click,price\n,USD\n0,free\n0,inf\n0,#DIV/0!\n0,1.5kg\n", Labels::kIgnored);
  for (size_t row = 0; row < 5; ++row) EXPECT_EQ(records[row].label.has_value(), row % 4 != 0);

  const auto units = [&](int row) { return row % 4 == 0 ? absl::StrCat(row, "kg") : prices(row); };
  EXPECT_EQ(std::ranges::count(TrainOn(model, Night("price", units)).records, TestRecord{}), 600);
}

TEST(Schema, OtherValuesShowWhatACommaIs) {
  const auto views = [](const char* format) {
    return Train(Night("views", [&](int row) {
      const int count = row * 7 % 3000;
      return count < 1000 ? absl::StrCat(count)
                          : absl::StrFormat("\"%d%s%03d\"", count / 1000, format, count % 1000);
    }));
  };
  EXPECT_TRUE(views(",").records == views("").records);
  const Reading german = Train("click;x\n1;0,5\n0;1,125\n0;1,25\n");
  EXPECT_EQ(german.records, Score(german, "click,x\n1,0.5\n0,1.125\n0,1.25\n"));
}

TEST(Schema, RowsAboveAHeaderAreRead) {
  const Reading model = Train("click,a,b\n1,x,y\n0,z,y\n");
  EXPECT_EQ(Train("1,x,y\nclick,a,b\n0,z,y\n").records, model.records);
  EXPECT_EQ(Train("Report,,\nPeriod:,May,\nclick,a,b\n1,x,y\n0,z,y\n").records, model.records);
  EXPECT_EQ(Train("1,x\nclick,a,b\n0,z,y\n").records, (TestRecords{{}, model.records[1]}));
  EXPECT_EQ(Score(model, "x,y\na,b\nz,y\n", Labels::kIgnored).size(), 2);
  const TestFolder folder;
  const BlobInfo file = folder.Write("file", "1,x,y\nclick,a,b\n0,z,y\n");
  EXPECT_EQ(ReadInPieces(model.spec(), file, 3, 10).value(), model.records);
}

TEST(Schema, ValuesThatAnotherWriterRespeltAreReadOrRefused) {
  const auto column = [](const std::string& even, const std::string& odd) {
    return Night("x", [&](int row) { return row % 2 == 0 ? even : odd; });
  };
  const auto refusal = [](const std::string& trained, const std::string& scored) {
    return Refusal(scored, Train(trained).spec());
  };
  const Reading flags = Train(column("True", "False"));
  EXPECT_TRUE(Score(flags, column("t", "f")) == flags.records);
  EXPECT_THAT(Refusal(column("WAHR", "FALSCH"), flags.spec()), HasSubstr("neither true nor"));
  EXPECT_THAT(refusal(column("1", "0"), column("True", "False")), HasSubstr("plain digits"));
  EXPECT_THAT(refusal(column("1234", "7"), column("\"1,234\"", "7")), HasSubstr("plain digits"));
  EXPECT_THAT(refusal(column("00501", "10001"), column("501", "10001")),
              HasSubstr("leading zeros"));
  EXPECT_THAT(refusal(column("café", "bar"), column("caf\xe9", "bar")), HasSubstr("UTF-8"));
  EXPECT_THAT(refusal(column("1", "0"), column("new", "7.0")), "OK");
  EXPECT_THAT(refusal(column("00501", "10001"), column("10002", "10001")), "OK");
  for (const char* rounded : {"1.23457E+11", "1.2345678901234568e+17"}) {
    EXPECT_THAT(Refusal(column(rounded, "7")), HasSubstr("lost digits"));
  }

  const std::string days = column("2027-01-13 10:00", "2027-01-16 11:00");
  const Reading excel = Train(column("1/13/27 10:00", "1/16/27 11:00"));
  EXPECT_TRUE(excel.records == Train(days).records);
  for (const char* time : {"1/13/2027 10:00", "46400.5", "20270113"}) {
    EXPECT_THAT(refusal(days, column(time, time)), HasSubstr("is not a time")) << time;
  }
}

TEST(Schema, SparksQuotesAreReadWhereTheSampleHadNone) {
  const std::string plain = "click,query,site\n0,\"a,b\",c\n";
  const Reading model = Train(plain);
  const TestFolder folder;
  const std::string spark = plain + R"(1,"tv 40\", curved",c)"
                                    "\n"
                                    R"(1,"\"red\"",c)"
                                    "\n"
                                    "0,\"d,e\",c\n";
  const std::string pandas = plain + R"(1,"tv 40"", curved",c)"
                                     "\n"
                                     R"(1,"""red""",c)"
                                     "\n"
                                     "0,\"d,e\",c\n";
  EXPECT_EQ(ReadInPieces(model.spec(), folder.Write("spark", spark), 9, 10).value(),
            Train(pandas).records);
}

TEST(Schema, ReadsWhatEachWriterMeant) {
  pb::InputSpec options = Options();
  for (const char* name : {"click", "query", "site"}) options.add_field_names(name);
  const TestRecords expected =
      Train("click,query,site\n1,\"tv 40\"\", curved\",\n0,\"two\nlines\",b\n0,c,d\n").records;
  for (const char* text : {
           "1,\"tv 40\\\", curved\",\"\"\n0,\"two\nlines\",b\n0,c,d\n",  // Spark.
           "1,tv 40\"\\, curved,\\\\N\n0,two\\\nlines,b\n0,c,d\n",       // Snowflake.
           ",click,query,site\n0,True,\"tv 40\"\", curved\",\n1,False,\"two\nlines\",b\n"
           "2,False,c,d\n",  // pandas.
       }) {
    EXPECT_EQ(Train(text, options).records, expected) << text;
  }
  EXPECT_EQ(Train("1\001tv 40\", curved\001\\N\n", options).records[0], expected[0]);  // Hive.
  EXPECT_EQ(Score(Train("1,c,d\n", options), "c,d\n", Labels::kIgnored)[0], expected[2]);
  EXPECT_THAT(Refusal("1,c,d\n0,e,f\n"), HasSubstr("no header"));
  EXPECT_THAT(Refusal("1,c\n0,e\n", options), HasSubstr("--columns names 3 columns"));
}

TEST(Schema, QuotesThatAreTextHideNoRow) {
  const std::string paired = "click\tquery\n1\t\"red shoes\n0\tlamp\n1\ttv 27\"\n";
  EXPECT_THAT(Refusal(paired), HasSubstr("--quote none"));
  pb::InputSpec options = Options();
  options.mutable_dialect()->set_quote_given(true);
  EXPECT_EQ(Train(paired, options).records.size(), 1);
  options.mutable_dialect()->set_quote(pb::Dialect::NONE);
  EXPECT_EQ(Train(paired, options).records.size(), 3);
  const Reading lone = Train("click\tquery\n1\t\"red\" shoes\n0\tlamp\n");
  EXPECT_EQ(lone.spec().dialect().quote(), pb::Dialect::NONE);
  EXPECT_EQ(Score(lone, "click,query\n1,\"\"\"red\"\" shoes\"\n0,\"lamp\"\n"), lone.records);
}

TEST(Schema, TakesColumnsFromEveryFileAndFolder) {
  const Reading parted = Read({{"dt=2024-02-29/geo=a%20b/part-0", "click,site\n1,x\n"},
                               {"dt=2024-02-29/geo=c/part-0", "Site,ad,click\ny,z,0\n"},
                               {"dt=2024-02-29/_SUCCESS", ""}})
                             .value();
  EXPECT_THAT(parted.spec().columns(), ElementsAre("site", "geo", "ad"));
  EXPECT_EQ(Score(parted, "click,ad,geo,site\n1,,a b,x\n0,z,c,y\n"), parted.records);
  EXPECT_THAT(SummarizeInput(parted.survey), HasSubstr("Some files lack ad"));
  EXPECT_THAT(Refusal("click,ad,site\n1,,x\n", parted.spec()), HasSubstr("no column 'geo'"));
  EXPECT_EQ(Read({{"click=0/a", "s,t\nx,y\n"}, {"click=1/a", "s,t\nz,y\n"}})->records,
            Train("click,s,t\n0,x,y\n1,z,y\n").records);
}

TEST(Schema, FindsRatingsByName) {
  const pb::InputSpec options = Options(pb::InputSpec::RATINGS);
  const TestRecords expected = Train("7,8,3\n9,5,4\n", options).records;
  for (const char* text : {",user_id,anime_id,rating\n0,7,8,3\n1,9,5,4\n",
                           "Id,timestamp,hotel,stars,UserID\n0,1,8,3,7\n1,2,5,4,9\n",
                           "who,what,how\n7,8,3\n9,5,4\n", ",0,1,2\n0,7,8,3\n1,9,5,4\n"}) {
    EXPECT_EQ(Train(text, options).records, expected) << text;
  }
  const Reading model = Train("who,what,how\n7,8,3\n", options);
  const TestRecords pair = Score(model, "7,8\n", Labels::kIgnored);
  for (const char* text : {"what,who\n8,7\n", "Id,user,item\n0,7,8\n", "a,b\n7,8\n"}) {
    EXPECT_EQ(Score(model, text, Labels::kIgnored), pair) << text;
  }
  EXPECT_EQ(Score(model, "sep=,\nuser,item\n7,8\n", Labels::kIgnored), pair);
  EXPECT_EQ(Score(model, "A1,B2\nA3,7\n", Labels::kIgnored).size(), 2);
  EXPECT_THAT(Refusal("user,genre,film,rating\n7,1,8,3\n", options), HasSubstr("--features"));
  EXPECT_THAT(Refusal("u::7,d::8,3\nu::9,d::5,4\n", options), HasSubstr("--separator"));
}

TEST(Schema, FindsCriteoColumnsByName) {
  Names names = FixedColumns(pb::InputSpec::CRITEO);
  Names values;
  for (size_t i = 0; i < names.size(); ++i) values.push_back(absl::StrCat(i * i));
  const Reading model = Train("1\t" + absl::StrJoin(values, "\t"), Options(pb::InputSpec::CRITEO));
  std::ranges::reverse(names);
  std::ranges::reverse(values);
  EXPECT_EQ(Score(model, absl::StrCat("Id,", absl::StrJoin(names, ","), ",Label\n5,",
                                      absl::StrJoin(values, ","), ",1\n")),
            model.records);
}

TEST(Schema, ReadsLabelsOrSaysHow) {
  EXPECT_EQ(Train("click,a\nYes,x\nno,x\n").records, Train("click,a\n1,x\n0,x\n").records);
  EXPECT_THAT(Refusal("click,a\n1,x\n2,x\n"), HasSubstr("--positive 2"));
  EXPECT_THAT(Refusal("click,a\n0,x\n1,x\n2,x\n2,x\n"), HasSubstr("--trials"));
  pb::InputSpec options = Options();
  options.add_positive("2");
  EXPECT_EQ(Train("click,a\n2.0,x\n1,x\n", options).records, Train("click,a\n1,x\n0,x\n").records);
  EXPECT_THAT(Refusal("click,a\n0,x\n1,x\n", options), HasSubstr("no row has the label"));

  options = Options();
  options.set_trials("n");
  const Feature x = HashText(ColumnSeed("a"), "x");
  EXPECT_THAT(Train("click,n,a\n1,4,x\n5,4,x\n", options).records,
              ElementsAre(TestRecord{0.25, {x}, {4}}, TestRecord{}));
  EXPECT_THAT(Train("click,n,a\n0.5,2,x\n1,4,x\n", options).records,
              ElementsAre(TestRecord{0.5, {x}, {2}}, TestRecord{1, {x}, {4}}));
}

TEST(Schema, OnlyTrainingFilesNeedTheWeight) {
  pb::InputSpec options = Options();
  options.set_weight("w");
  EXPECT_THAT(Refusal("click,a\n1,x\n", options), HasSubstr("no column 'w'"));
  EXPECT_THAT(Score(Train("click,a,w\n1,x,3\n", options), "click,a\n1,x\n")[0].values,
              ElementsAre(1));
}

TEST(Schema, CountsTheClicksOfDamagedLines) {
  pb::InputSpec spec = SpecOf(pb::InputSpec::CSV);
  const TestFolder folder;
  const BlobInfo file = folder.Write("file", "y,a,n\n1,x\n0,x\n1,x,bad\n0,x,bad\n1,x,1\n");
  Rows rows;
  ASSERT_TRUE(SplitReader(spec, WholeFiles({&file, 1})).Read(10, rows).ok());
  EXPECT_EQ(std::pair(rows.skipped, rows.skipped_clicks), std::pair(4U, 2U));
}

TEST(Schema, AReleasedModelKeepsItsFeaturesThroughAWarmStart) {
  pb::InputSpec released = Options();
  released.add_columns("a");
  released.add_columns("n");
  released.add_numeric("n");
  UpgradeInputSpec(released);
  const Files files{{"file", "click,a,n\n1,7.0,0.6\n0,0.25,0.9\n"}};
  const Feature bucket = HashWord(ColumnSeed("n"), Bucket(0.5));
  const auto expected = ElementsAre(TestRecord{1, {HashText(ColumnSeed("a"), "7.0"), bucket}},
                                    TestRecord{0, {HashText(ColumnSeed("a"), "0.25"), bucket}});
  EXPECT_THAT(Read(files, released)->records, expected);
  EXPECT_THAT(Read(files, Options(), {}, {.previous = &released})->records, expected);
}

}  // namespace
}  // namespace nightjar::schema_test
