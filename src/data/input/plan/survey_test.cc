// The schema that a survey resolves, and the rows that are then read under it.
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <charconv>
#include <set>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/durations.h"
#include "data/input/encode/timestamps.h"
#include "data/input/plan/sampler.h"
#include "data/input/plan/summary.h"
#include "data/input/read/row_hasher.h"
#include "data/input/schema/added_features.h"
#include "data/input/test_files.h"
#include "job/schema_upgrade.h"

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
  InputSurvey survey = Read({{"ao\xfbt", "click,ad\n1,a\n0,b\n"}}).value().survey;
  EXPECT_THAT(PlanInput(survey, {}, {}).status().ToString(), HasSubstr("is not UTF-8"));
}

TEST(Schema, TellsMeasurementsFromIds) {
  EXPECT_EQ(TypeOf("x", "%.3f", 5, false), Encoding::NUMBER);
  EXPECT_EQ(TypeOf("x", "%.0f", 1e5, true), Encoding::NUMBER);
  EXPECT_EQ(TypeOf("price_cents", "%.0f", 1e5, false), Encoding::CATEGORY);
  EXPECT_EQ(TypeOf("x", "%.0f", 1e5, false), Encoding::CATEGORY);
  EXPECT_EQ(TypeOf("x", "%.0f", 1e15, true), Encoding::CATEGORY);
  EXPECT_EQ(TypeOf("x", "%.0f.0", 20, true), Encoding::CATEGORY);
  EXPECT_EQ(TypeOf("x", "%06.0f", 1e5, true), Encoding::CATEGORY);
  EXPECT_EQ(TypeOf("adId", "%.0f", 1e5, true), Encoding::NUMBER);
  EXPECT_EQ(TypeOf("created_at", "1700%06.0f", 9e5, false), Encoding::HOUR);
  EXPECT_EQ(TypeOf("user", "17%08.0f", 9e7, false), Encoding::CATEGORY);
  EXPECT_EQ(TypeOf("x", "[tag%.0f]", 500, false), Encoding::LIST);
  const auto micros = [](double x) {
    return std::pair(absl::StrCat(std::llround(1e8 * std::exp(9 * x))), x);
  };
  EXPECT_EQ(Train(Column("x", micros)).spec().encodings(0).type(), Encoding::NUMBER);
}

TEST(Schema, AWholeNumberIsOneIdHoweverItIsWritten) {
  const Reading model = Train("click,ad\n1,7\n1,12345678\n1,-3\n1,\n1,123456789012\n");
  EXPECT_EQ(Score(model, "click,ad\n1,7.0\n1,1.2345678E7\n1,-3.00\n1,\\N\n1,123456789012.0\n"),
            model.records);
  EXPECT_EQ(Score(model, "click,ad\n1,07")[0], model.records[0]);
  for (const char* other : {"70", "7.5", "07.0", "7.0.0", "7e0"}) {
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
  TestRecords again = Score(tuesday, Column("score", between(0.6, 0.3)));
  for (TestRecord& record : again) record.features.resize(1);  // Tuesday has added cuts.
  EXPECT_EQ(again, monday.records);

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
  for (const auto& [text, digits] : std::map<std::string, Encoding::Digits>{
           {"2024-02-29 18:30:00", Encoding::EPOCH},
           {"2024-02-29T18:30:00.000Z", Encoding::EPOCH},
           {"2024-03-01 00:00:00+05:30", Encoding::EPOCH},
           {"2024-02-29 10:30:00.000 -0800", Encoding::EPOCH},
           {"2024/2/29 18:30", Encoding::EPOCH},
           {"2024-02-29 13:30:00.000 America/New_York", Encoding::EPOCH},
           {"2024-03-01 03:30:00 Asia/Tokyo", Encoding::EPOCH},
           {"2024-02-29 19:30:00.5 +0100 CET m=+0.01", Encoding::EPOCH},
           {"2024-02-29T19:30+01:00[Europe/Paris]", Encoding::EPOCH},
           {"2024-02-29T18:30Z[UTC]", Encoding::EPOCH},
           {"2024-02-29 20:30:00 GMT+02:00", Encoding::EPOCH},
           {"2024-02-29 18:30:00 PST", Encoding::EPOCH},
           {"Thu Feb 29 18:30:00 CET 2024", Encoding::EPOCH},
           {"Thu Feb 29 18:30:00 2024", Encoding::EPOCH},
           {"2024-02-29 06:30 PM", Encoding::EPOCH},
           {"29/Feb/2024:19:30:00 +0100", Encoding::EPOCH},
           {"1709231400", Encoding::EPOCH},
           {"1709231400000.0", Encoding::EPOCH},
           {"20240229T183000Z", Encoding::EPOCH},
           {"20240229 18:30:00", Encoding::EPOCH},
           {"2024.02.29 18:30", Encoding::EPOCH},
           {"Feb 29, 2024, 6:30:00 PM", Encoding::EPOCH},
           {"20240229183000", Encoding::YYYYMMDD},
           {"Thu, 29 Feb 2024 18:30:00 GMT", Encoding::EPOCH},
           {"29-FEB-24 18:30", Encoding::EPOCH},
           {"2/29/24 18:30", Encoding::MONTH_FIRST},
           {"29.02.2024 18:30", Encoding::DAY_FIRST},
           {"45351.77", Encoding::SERIAL},
           {"24022918", Encoding::YYMMDDHH}}) {
    const CalendarTime moment = ParseTimestamp(text, digits).value_or(CalendarTime{});
    EXPECT_EQ(std::pair(moment.weekday, moment.hour),
              std::pair(std::optional(4), std::optional(18)))
        << text;
  }
  for (const char* text :
       {"2023-02-29", "2024-01-01 25:00", "2024-01-01 18:30 PM", "x", "a:b", "1.2.24",
        "2024-01-01 18:30 Mars/Olympus", "2024-01-01 18:30 Etc/../UTC"}) {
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

TEST(Schema, ADurationIsItsSecondsInAnySpelling) {
  for (const char* text :
       {"26:03:24.5", "1 days 02:03:24.500000", "1 day, 2:03:24.500000", "1 day 02:03:24.5",
        "P1DT2H3M24.5S", "PT26H3M24.5004S", "INTERVAL '1 02:03:24.5' DAY TO SECOND"}) {
    EXPECT_EQ(ParseDuration(text), 93'804.5) << text;
  }
  EXPECT_EQ(ParseDuration({"\0\0\0\0\1\0\0\0\xe8\3\0\0", 12}), 86'401);
  EXPECT_EQ(ParseDuration("1 year 2 months 3 days"), ParseDuration("P428D"));
  for (const char* text : {"-00:01:30", "-1 days +23:58:30", "-1 day, 23:58:30", "-PT1M30S",
                           "PT-1M-30S", "INTERVAL '-0 00:01:30' DAY TO SECOND"}) {
    EXPECT_EQ(ParseDuration(text), -90) << text;
  }
  for (const char* text : {"", "204", "3:24", "P", "PT", "P12", "PT3S4M", "1:2:3", "0:61:00",
                           "3 days ago", "PTinfS", "nan days", "00:03:24Z"}) {
    EXPECT_FALSE(ParseDuration(text)) << text;
  }

  const auto clocks = [](double most_seconds) {
    return Column("x", [&](double x) {
      const auto all = static_cast<int>(x * most_seconds);
      return std::pair(absl::StrFormat("%02d:%02d:%02d", all / 3600, all / 60 % 60, all % 60), x);
    });
  };
  EXPECT_EQ(Train(clocks(86'400)).spec().encodings(0).type(), Encoding::HOUR);
  EXPECT_EQ(Train(clocks(88'000)).spec().encodings(0).type(), Encoding::DURATION);
  pb::InputSpec declared = Options();
  declared.add_numeric("x");
  EXPECT_EQ(Train(clocks(86'400), declared).spec().encodings(0).type(), Encoding::DURATION);
  const Reading model = Train(clocks(600));
  const TestRecords written = Score(model, "click,x\n1,00:05:00\n1,00:08:00\n");
  EXPECT_NE(written[0].features, written[1].features);
  EXPECT_EQ(Score(model, "click,x\n1,PT5M\n1,0 days 00:08:00\n"), written);
  const std::string ticks = Column("x", [](double x) { return std::pair(absl::StrCat(x), x); });
  EXPECT_THAT(Refusal(ticks, model.spec()), HasSubstr("is not a duration"));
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

TEST(Schema, TheSummaryNamesAListWhoseItemsHardlyRepeat) {
  const auto summary = [](int values) {
    const auto list = [&](int row) {
      return absl::StrCat("\"[", std::sin(row % values), ", ", std::cos(row % values), "]\"");
    };
    return SummarizeInput(Train(Night("x", list)).survey);
  };
  EXPECT_THAT(summary(1'000'000), HasSubstr("The values of x hardly repeat"));
  EXPECT_THAT(summary(50), testing::Not(HasSubstr("hardly repeat")));
}

TEST(Schema, ValuesThatPassWithTimeAreOneFeature) {
  const auto uneven = [](int row) { return absl::StrCat(row * 10 + row * row % 7, ".5"); };
  for (const std::string& text : {
           Night("x", [](int row) { return absl::StrCat(100 + row * 0.25); }),
           Night(
               "x",
               [](int row) { return absl::StrCat(row % 800 * 3 + std::floor(row / 800.0) * 0.5); }),
           Night("x,y",
                 [&](int row) { return absl::StrCat(uneven(row), ",", 1'700'000'000 + row); }),
       }) {
    const Reading model = Train(text);
    EXPECT_TRUE(IsPassing(model)) << text.substr(0, 50);
    EXPECT_EQ(model.records.front().features[0], model.records.back().features[0]);
    EXPECT_THAT(SummarizeInput(model.survey), HasSubstr("Nothing is learnt from"));
  }
  const Reading monday = Train(Night("x", uneven));
  EXPECT_FALSE(IsPassing(monday));
  EXPECT_FALSE(IsPassing(TrainOn(monday, Night("x", uneven))));
  EXPECT_TRUE(IsPassing(TrainOn(monday, Night("x", [&](int row) { return uneven(row + 2400); }))));
}

TEST(Schema, ADateInItsValuesSwitchesNoColumnOff) {
  for (const std::string& text : {
           Night("x", [](int row) { return row % 31 ? "r-2026-08-17" : "r-2026-08-18"; }),
           Night("x", [](int row) { return absl::StrCat("logs/2027-01-05/", row / 1200); }),
       }) {
    Reading model = Train(text);
    EXPECT_FALSE(IsPassing(model));
    model.survey.spec.mutable_encodings(0)->set_passing(true);  // As earlier releases had it.
    EXPECT_FALSE(IsPassing(TrainOn(model, text)));
  }
}

// Numbers that spread evenly over `width` from `low` on.
std::string NightOfNumbers(double low, double width = 10) {
  return Night("x", [=](int row) { return absl::StrCat(low + width * (row * 7 % 101) / 101); });
}

TEST(Schema, ANumberThatLeavesItsCutsGainsNewOnes) {
  const Reading first = Train(NightOfNumbers(80));
  EXPECT_THAT(TrainOn(first, NightOfNumbers(77)).spec().columns(), ElementsAre("x"));
  const Reading fallen = TrainOn(first, NightOfNumbers(40));
  ASSERT_THAT(fallen.spec().columns(), ElementsAre("x", "x.cuts2"));
  EXPECT_THAT(SummarizeInput(fallen.survey), HasSubstr("has gained x.cuts2"));
  const TestRecords rows = Score(fallen, "click,x\n1,42\n1,48\n1,85\n");
  EXPECT_NE(rows[0].features[1], rows[1].features[1]);
  EXPECT_EQ(rows[2].features[0], Score(first, "click,x\n1,85\n")[0].features[0]);
  EXPECT_EQ(RowHasher(fallen.spec()).columns_digest(), RowHasher(first.spec()).columns_digest());
  for (const double known : {40, 80}) {
    EXPECT_EQ(TrainOn(fallen, NightOfNumbers(known)).spec().columns_size(), 2) << known;
  }
  EXPECT_THAT(TrainOn(fallen, NightOfNumbers(52)).spec().columns(),
              ElementsAre("x", "x.cuts2", "x.cuts3"));
}

TEST(Schema, CountsAndDurationsGainCutsButAPopularValueAddsNone) {
  const auto columns = [](auto first, auto later) {
    return TrainOn(Train(Night("x", first)), Night("x", later)).spec().columns();
  };
  const auto tail = [](int row) {
    return absl::StrCat(std::round(std::exp(row * 7 % 501 * 0.02)));
  };
  EXPECT_THAT(columns(tail, tail), ElementsAre("x", "x.value"));
  EXPECT_THAT(columns(tail, [](int row) { return absl::StrCat(1100 + row * 7 % 800); }),
              ElementsAre("x", "x.value", "x.cuts2"));
  const auto seconds = [](int low) {
    return [=](int row) { return absl::StrCat("PT", low + row * 7 % 50, "S"); };
  };
  EXPECT_THAT(columns(seconds(70), seconds(300)), ElementsAre("x", "x.cuts2"));
  const auto mostly_zero = [](int row) { return absl::StrCat(row % 4 ? 0 : 70.5 + row % 50); };
  EXPECT_THAT(columns(mostly_zero, mostly_zero), ElementsAre("x"));
}

TEST(Schema, ACrossFollowsItsNumberToNewCuts) {
  const auto night = [](double low) {
    return Night("x,y,z", [=](int row) {
      return absl::StrCat(low + row * 7 % 101 * 0.1, ",y", row % 3, ",[", row % 5, "]");
    });
  };
  for (const std::string other : {"y", "z"}) {
    pb::InputSpec options = Options();
    options.add_crosses("x:" + other);
    const Reading first = Train(night(80), options);
    const Reading later = TrainOn(TrainOn(TrainOn(first, night(40)), night(20)), night(20));
    EXPECT_THAT(later.spec().columns(),
                ElementsAre("x", "y", "z", "x.cuts2", "x.cuts3", "x:" + other, "x.cuts2:" + other,
                            "x.cuts3:" + other));
    // The cross of the list z changes the rows' hashes, so they cannot be compared as before.
    EXPECT_EQ(RowHasher(later.spec()).columns_digest() == RowHasher(first.spec()).columns_digest(),
              other == "y");
    const Reading uncrossed = Train(night(80));
    const Reading crossed =
        Read({{"file", night(80)}}, options, {}, {.previous = &uncrossed.spec()}).value();
    EXPECT_EQ(
        RowHasher(crossed.spec()).columns_digest() == RowHasher(uncrossed.spec()).columns_digest(),
        other == "y");
  }
}

TEST(Schema, ANumberThatRisesForEverStopsGainingCuts) {
  Reading model = Train(NightOfNumbers(1000));
  for (int night = 1; night <= kMostSetsOfCuts; ++night) {
    model = TrainOn(model, NightOfNumbers(1000 + 20 * night));
  }
  EXPECT_EQ(model.spec().columns_size(), kMostSetsOfCuts);
  EXPECT_THAT(SummarizeInput(model.survey), HasSubstr("No more cuts are added"));
}

TEST(Schema, SortKeysAndCyclesDoNotPass) {
  for (const std::string& text : {
           Night("batch", [](int row) { return absl::StrCat("s", row / 300); }),
           Night("offset", [](int row) { return absl::StrCat(row / 10); }),
           Night("x", [](int row) { return absl::StrCat("sale_2026010", 1 + row / 300); }),
           Night("hour,ts",
                 [](int row) { return absl::StrCat(row / 100, ",", 1'700'000'000 + row); }),
           Night("day", [](int row) { return absl::StrCat(row / 343); }),
           Night("x", [](int row) { return absl::StrCat("sale_20260101_", row * 7 % 50); }),
       }) {
    EXPECT_FALSE(IsPassing(Train(text))) << text.substr(0, 50);
  }
  pb::InputSpec options = Options();
  options.add_numeric("x");
  EXPECT_FALSE(IsPassing(Train(Night("x", [](int row) { return absl::StrCat(row); }), options)));
}

TEST(Schema, AColumnIsTreatedAlikeUnderAnyName) {
  using Type = pb::ColumnEncoding;
  const std::vector<std::pair<std::function<double(int)>, Type::Type>> columns{
      {[](int row) { return row / 600; }, Type::CATEGORY},
      {[](int row) { return row * 7 % 501; }, Type::CATEGORY},
      {[](int row) { return 1'300'000'000 + row * 7 % 500 * 999'983; }, Type::CATEGORY},
      {[](int row) { return row * 7 % 500 * 0.25; }, Type::NUMBER},
      {[](int row) { return std::round(std::exp(row * 7 % 501 * 0.02)); }, Type::NUMBER},
      {[](int row) { return 1'700'000'000 + row * 7919 % 86'400; }, Type::HOUR},
      {[](int row) { return 45'351 + row * 7919 % 1000 * 0.001; }, Type::HOUR},
      {[](int row) { return 14'102'100 + row % 24; }, Type::HOUR}};
  for (const auto& [value, type] : columns) {
    for (const char* name : {"x", "ad_load", "tz_offset", "user_id", "price", "ts", "day"}) {
      const Reading model =
          Train(Night(name, [of = value](int row) { return absl::StrFormat("%.12g", of(row)); }));
      EXPECT_EQ(model.spec().encodings(0).type(), type) << name << " " << value(1);
      EXPECT_FALSE(IsPassing(model)) << name << " " << value(1);
    }
  }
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
  EXPECT_THAT(refusal(column("1", "0"), column("WAHR", "FALSCH")), HasSubstr("plain digits"));
  EXPECT_EQ(refusal(column("1", "0"), column("guest", "")), "OK");
  pb::InputSpec declared = Options();
  declared.add_categorical("x");
  Reading category = Train(column("True", "False"), declared);
  EXPECT_THAT(Refusal(column("true", "false"), category.spec()), HasSubstr("another spelling"));
  EXPECT_EQ(Refusal(column("True", "maybe"), category.spec()), "OK");
  category.survey.spec.mutable_encodings(0)->set_type(Encoding::FLAG);  // As release 0.3.0 had it.
  category.survey.spec.mutable_encodings(0)->set_any_text(true);
  EXPECT_THAT(Refusal(column("WAHR", "FALSCH"), category.spec()), HasSubstr("as true or false"));
  EXPECT_EQ(Refusal(column("true", "maybe"), category.spec()), "OK");
  const std::string midnights = column("2026-01-02 00:00:00.000", "2026-01-03 00:00:00.000");
  for (const char* other : {"2026-01-02", "2026-01-02 00:00:00.120000", "2026-01-02T00:00:00Z"}) {
    const std::string one_row = absl::StrCat("click,x\n1,", other, "\n");
    const std::string half = column(other, "2026-01-02 00:00:00.000");
    for (const std::string& scored : {one_row, half}) {
      EXPECT_THAT(Refusal(scored, Train(midnights, declared).spec()),
                  HasSubstr("another spelling"));
    }
  }
  EXPECT_THAT(Refusal(column("501", "10001"), Train(column("00501", "10001"), declared).spec()),
              HasSubstr("with leading zeros"));
  const std::string bytes = column("z\xf0q", "z\xffq");
  EXPECT_EQ(refusal(bytes, bytes), "OK");
  EXPECT_THAT(refusal(bytes, column("z\\xF0q", "b'z\\xffq'")), HasSubstr("bytes themselves"));
  EXPECT_THAT(refusal(column("1234", "7"), column("\"1,234\"", "7")), HasSubstr("plain digits"));
  Reading zips = Train(column("00501", "10001"));
  EXPECT_TRUE(Score(zips, column("501", "10001.0")) == zips.records);
  EXPECT_TRUE(TrainOn(zips, column("501", "10001")).records == zips.records);
  Reading plain = Train(column("7", "23"));
  EXPECT_TRUE(Score(plain, column("07", "23")) == plain.records);
  for (Reading* model : {&zips, &plain}) {  // As release 0.2.0 wrote them.
    model->survey.spec.mutable_encodings(0)->clear_padded_digits();
    model->survey.spec.mutable_encodings(0)->clear_ignores_zeros();
    model->survey.spec.mutable_encodings(0)->clear_settled();
  }
  EXPECT_THAT(Refusal(column("501", "10001"), zips.spec()), HasSubstr("with leading zeros"));
  EXPECT_THAT(Refusal(column("07", "23"), plain.spec()), HasSubstr("without leading zeros"));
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

TEST(Schema, IdsThatFloatsHaveRoundedAreRefused) {
  const auto ids = [](auto spell) {
    return Night("x", [&](int row) { return spell(123'456'789 + row * 7 % 40 * 1009); });
  };
  const Reading model = Train(ids([](int id) { return absl::StrCat(id); }));
  const std::string rounded =
      ids([](int id) { return absl::StrFormat("%.1f", static_cast<float>(id)); });
  const std::string shortest = ids([](int id) {
    std::array<char, 24> text{};
    std::to_chars(text.begin(), text.end(), static_cast<float>(id), std::chars_format::scientific);
    return std::string(text.data());
  });
  for (const std::string& text : {rounded, shortest}) {
    EXPECT_THAT(Refusal(text, model.spec()), HasSubstr("lost digits"));
    EXPECT_THAT(Refusal(text), HasSubstr("lost digits"));
  }
  EXPECT_EQ(Refusal(ids([](int id) { return absl::StrCat(id >> 12 << 12); })), "OK");
  pb::InputSpec declared = Options();
  declared.add_categorical("x");
  EXPECT_EQ(Refusal(rounded, Train(rounded, declared).spec()), "OK");
}

// A night that has each of the values in turn.
std::string NightOf(const Names& values) {
  return Night("x", [&](int row) { return values[row % values.size()]; });
}

Reading TrainDeclared(const Names& values, const Reading* parent = nullptr) {
  pb::InputSpec options = Options();
  options.add_categorical("x");
  const SchemaHints hints{.previous = parent == nullptr ? nullptr : &parent->spec()};
  return Read({{"file", NightOf(values)}}, options, Labels::kRequired, hints).value();
}

bool TellsApart(const Reading& model, const std::string& one, const std::string& other) {
  const TestRecords rows = Score(model, "click,x\n1," + one + "\n1," + other + "\n");
  return rows[0] != rows[1];
}

TEST(Schema, ADeclaredCategoryIsItsText) {
  const std::vector<Names> pairs{{"4.1", "4.10"},     {"9.6", "9.600000381469727"},
                                 {"10", "010"},       {"02134", "2134"},
                                 {"true", "True"},    {"true", "1"},
                                 {"1e-05", "1.0E-5"}, {"909-01-01", "0909-01-01"}};
  for (const Names& pair : pairs) {
    for (const char* other : {"10001", "false", "web"}) {
      const Reading first = TrainDeclared({pair[0], other});
      const Reading later = TrainDeclared(pair, &first);
      EXPECT_TRUE(TellsApart(first, pair[0], pair[1])) << pair[1] << " " << other;
      EXPECT_TRUE(TellsApart(later, pair[0], pair[1])) << pair[1] << " " << other;
      EXPECT_EQ(Score(later, NightOf({pair[0], other})), first.records) << pair[1] << " " << other;
    }
  }
  const Reading model = TrainDeclared({"7", "x y"});
  EXPECT_FALSE(TellsApart(model, "7", "7.0"));
  EXPECT_FALSE(TellsApart(model, "x y", "\" x y \""));
  EXPECT_TRUE(TellsApart(Train(NightOf({"4.1", "4.1.2"})), "4.1", "4.10"));
}

TEST(Schema, AColumnThatMergesSpellingsGainsItsTextOnceANightHasBoth) {
  Reading released = TrainDeclared({"4.1", "4.10", "10", "909-01-01"});
  Encoding& encoding = *released.survey.spec.mutable_encodings(0);  // As release 0.3.0 had it.
  encoding.clear_keeps_fractions();
  encoding.clear_settled();
  encoding.set_ignores_zeros(true);
  encoding.set_short_years(Encoding::DATES);
  const Reading codes = Train(NightOf({"10", "7"}));
  const Reading flags = Train(NightOf({"true", "false"}));
  const std::vector<std::pair<const Reading*, Names>> cases{
      {&released, {"4.1", "4.10"}},
      {&released, {"10", "010"}},
      {&released, {"909-01-01", "0909-01-01"}},
      {&codes, {"10", "010"}},
      {&flags, {"true", "True"}}};
  for (const auto& [parent, pair] : cases) {
    EXPECT_FALSE(TellsApart(*parent, pair[0], pair[1])) << pair[1];
    EXPECT_THAT(TrainDeclared({pair[1], "5"}, parent).spec().columns(), ElementsAre("x"));
    const Reading next = TrainDeclared(pair, parent);
    const Reading later = TrainDeclared(pair, &next);
    EXPECT_THAT(later.spec().columns(), ElementsAre("x", "x.text")) << pair[1];
    EXPECT_TRUE(TellsApart(later, pair[0], pair[1])) << pair[1];
    EXPECT_EQ(later.records[1].features[0], Score(*parent, NightOf(pair))[1].features[0]);
    EXPECT_EQ(RowHasher(later.spec()).columns_digest(), RowHasher(parent->spec()).columns_digest());
  }
}

TEST(Schema, LaterZerosRefuseOnlyFilesThatHaveLostThem) {
  const Reading first = TrainDeclared({"90", "120"});
  const Reading later = TrainDeclared({"007", "120"}, &first);
  EXPECT_EQ(Refusal(NightOf({"90", "120"}), later.spec()), "OK");
  // The scorer then asks the weights: see tests/cluster/test_category_kinds.py.
  const auto readings = [&](const Names& values) {
    return FindOtherReadings(values, later.spec().encodings(0));
  };
  EXPECT_EQ(readings({"90", "120"}), OtherReadings());
  EXPECT_EQ(readings({"7", "007"}), OtherReadings());
  EXPECT_EQ(readings({"7", "120"}), (OtherReadings{{"7", "007"}}));
}

TEST(Schema, AListThatMergesSpellingsGainsItsTextAsANewColumn) {
  pb::InputSpec options = Options();
  (*options.mutable_lists())["x"] = "|";
  Reading released = Train(NightOf({"1.5|2", "3"}), options);
  released.survey.spec.mutable_encodings(0)->clear_keeps_fractions();  // As release 0.3.0 had it.
  const auto next = [&](const Reading& parent, const Names& values) {
    return Read({{"file", NightOf(values)}}, options, {}, {.previous = &parent.spec()}).value();
  };
  EXPECT_FALSE(TellsApart(released, "1.5|2", "1.50|2"));
  EXPECT_THAT(next(released, {"1.50|2", "3"}).spec().columns(), ElementsAre("x"));
  const Reading parted = next(released, {"1.5|2", "3|1.50"});
  EXPECT_TRUE(TellsApart(parted, "1.5|2", "1.50|2"));
  EXPECT_NE(RowHasher(parted.spec()).columns_digest(), RowHasher(released.spec()).columns_digest());
  (*options.mutable_lists())["x"] = ";";
  EXPECT_FALSE(TellsApart(next(parted, {"1.5;2", "3"}), "1.5;2", "1.5; 2"));
}

TEST(Schema, TheFirstNumbersSettleWhatLeadingZerosMeanInAnInferredColumn) {
  const auto next = [](const Reading& model, const Names& values) {
    return TrainOn(model, NightOf(values));
  };
  const std::vector<std::string> bare{"7", "120", "0", "12345678901", "unknown"};
  const std::vector<std::string> padded{"007", "0120", "000", "0012345678901", "unknown"};
  for (const auto& first : {bare, padded, {"00007", "00120", "10001"}, {"10001", "10002"}}) {
    const Reading model = Train(NightOf(first));
    const TestRecords learnt = Score(model, NightOf(bare));
    const Reading later = next(next(model, {"004", "120"}), {"004", "120"});
    EXPECT_TRUE(Score(later, NightOf(bare)) == learnt) << first[0];
    EXPECT_TRUE(Score(later, NightOf(padded)) == learnt) << first[0];
  }
  EXPECT_TRUE(next(Train(NightOf({"unknown"})), bare).spec().encodings(0).ignores_zeros());

  // Codes whose zeros matter, and ids that are all digits by chance, stay as they are written.
  for (const auto& first : {std::vector<std::string>{"01", "001", "2"}, {"0a", "ff", "01"}}) {
    const Reading later = next(next(Train(NightOf(first)), {"004", "120"}), {"004", "120"});
    EXPECT_FALSE(Score(later, NightOf({"01"})) == Score(later, NightOf({"001"}))) << first[0];
  }
}

TEST(Schema, RatingsIdsKeepTheirSpelling) {
  const Reading model =
      Train("user,item,rating\n1,007,3\n2,120,4\n", Options(pb::InputSpec::RATINGS));
  EXPECT_EQ(Score(model, "user,item,rating\n1,7,3\n2,120,4\n"), model.records);
}

TEST(Schema, ListsAreReadAsTheirWritersMeanThem) {
  const auto items = [](const char* text, bool reads_literals = true) {
    Encoding encoding;
    encoding.set_list_separator(",");
    encoding.set_reads_literals(reads_literals);
    Names found;
    ColumnEncoder("", encoding).VisitItems(text, [&](std::string_view item) {
      found.emplace_back(item);
    });
    return absl::StrJoin(found, "|");
  };
  for (const char* text :
       {"['a, b', 'c']", "['a, b'\n 'c']", R"(["a, b",null,"c"])", R"({"a, b",c})"}) {
    EXPECT_EQ(items(text), "a, b|c") << text;
  }
  EXPECT_EQ(items("[ 1.  20.5  nan]"), "1|20.5");
  EXPECT_EQ(items("[New York, 5 stars]"), "New York|5 stars");
  EXPECT_EQ(items("['tis,None of it]"), "'tis|None of it");
  EXPECT_EQ(items("1 2,None"), "1 2|None");
  EXPECT_EQ(items("['a, b', None]", /*reads_literals=*/false), "'a|b'|None");
}

TEST(Schema, AColumnWithoutValuesHasNoTypeYet) {
  const Reading empty = Train(Night("x", [](int row) { return row % 2 == 0 ? "" : "\\N"; }));
  const std::string filled = Night("x", [](int row) { return absl::StrCat(row * 7 % 90, ".5"); });
  const Reading still_empty = TrainOn(empty, Night("x", [](int) { return ""; }));
  const Reading typed = TrainOn(still_empty, filled);
  EXPECT_EQ(typed.spec().encodings(0).type(), Encoding::NUMBER);
  EXPECT_EQ(TrainOn(typed, Night("x", [](int) { return ""; })).spec().encodings(0).type(),
            Encoding::NUMBER);
}

TEST(Schema, NorHasAColumnWithOneValue) {
  const Reading constant = Train(Night("x", [](int row) { return row % 9 == 0 ? "" : "0"; }));
  const std::string filled = Night("x", [](int row) { return absl::StrCat(row * 7 % 90, ".5"); });
  EXPECT_TRUE(TrainOn(constant, filled).records == Train(filled).records);
  pb::InputSpec declared = Options();
  declared.add_numeric("x");
  const Reading zeros = Train(Night("x", [](int) { return "0"; }), declared);
  EXPECT_TRUE(Read({{"file", filled}}, declared, {}, {.previous = &zeros.spec()})->records ==
              Train(filled).records);
}

TEST(Schema, IdsThatLookLikeTimesKeepTheirValues) {
  std::mt19937 random(1);
  const auto columns = [](absl::FunctionRef<uint64_t(int)> offset) {
    const auto value = [&](int row) { return absl::StrCat(1'700'002'800 + offset(row)); };
    return Train(Night("x", value)).spec().columns();
  };
  const auto with_value = ElementsAre("x", "x.weekday", "x.value");
  EXPECT_THAT(columns([&](int) { return random() % 40; }), with_value);
  EXPECT_THAT(columns([&](int) { return random() % 5000 * 997; }), with_value);
  const auto time = ElementsAre("x", "x.weekday");
  EXPECT_THAT(columns([&](int) { return random() % 86'400; }), time);
  EXPECT_THAT(columns([&](int) { return random() % 24 * 3600; }), time);
  EXPECT_THAT(columns([&](int row) { return row / 5 + random() % 4; }), time);
}

TEST(Schema, DigitsThatNameMoreDaysThanALogHasAlsoGiveTheirValue) {
  std::mt19937 random(1);
  const auto columns = [&](int months) {
    const auto date = [&](int) {
      const uint32_t month = random() % months;
      return absl::StrCat(20'240'101 + 100 * month + random() % 28);
    };
    return Train(Night("x", date)).spec().columns();
  };
  EXPECT_THAT(columns(12), ElementsAre("x", "x.value"));
  EXPECT_THAT(columns(2), ElementsAre("x"));
}

TEST(Schema, APlaceholderAmongTimesIsNoTime) {
  std::mt19937 random(1);
  const auto written = [](int second) {
    return absl::StrFormat("2025-01-06 %02d:%02d:00", second / 3600, second / 60 % 60);
  };
  const auto counted = [](int second) { return absl::StrCat(1'736'121'600 + second); };
  const auto check = [&](const std::string& none, auto time) {
    const Reading model = Train(Night("x", [&](int row) {
      return row % 3 == 0 ? none : time(static_cast<int>(random() % 86'400));
    }));
    ASSERT_THAT(model.spec().columns(), ElementsAre("x", "x.weekday")) << none;
    EXPECT_TRUE(model.spec().encodings(1).one_day()) << none;
    const TestRecords rows = Score(model, "click,x\n1," + none + "\n1," + time(1) + "\n");
    EXPECT_EQ(rows.size(), 2);
    EXPECT_NE(rows[0].features, rows[1].features) << none;
  };
  for (const char* none : {"1970-01-01 00:00:00", "9999-12-31 00:00:00", "0000-00-00", "-"})
    check(none, written);
  for (const char* none : {"0", "-1"}) check(none, counted);
}

TEST(Schema, AWholeNumberIsOneValueWhoeverWroteIt) {
  const Reading spark = Train("click,x\n1,3.0000000000\n0,0E-10\n");
  const Reading plain = Train("click,x\n1,3.0000000000\n0,0.0000000000\n");
  EXPECT_EQ(Score(spark, "click,x\n1,3\n0,0\n"), spark.records);
  EXPECT_EQ(Score(plain, "click,x\n0,0E-10\n"), Score(plain, "click,x\n0,0\n"));

  const Reading amounts = Train(Column(
      "x", [](double x) { return std::pair(absl::StrCat(900 + static_cast<int>(200 * x)), x); }));
  ASSERT_THAT(amounts.spec().columns(), ElementsAre("x", "x.value"));
  const TestRecords expected = Score(amounts, "click;x\n1;950\n1;1050\n");
  for (const char* rows : {"1;950,0\n1;1050,0\n", "1;$950\n1;$1,050\n", "1;950 €\n1;1 050 €\n"}) {
    EXPECT_EQ(Score(amounts, std::string("click;x\n") + rows), expected) << rows;
  }
}

TEST(Schema, ScoredFilesSayWhatTheirOwnCommaIs) {
  const Reading model = Train("click;x\n1;1,234.5\n0;12.5\n");
  ASSERT_EQ(model.spec().encodings(0).comma(), Encoding::THOUSANDS);
  EXPECT_EQ(Score(model, "click;x\n1;1,234\n0;12,5\n"), Score(model, "click;x\n1;1.234\n0;12.5\n"));
}

TEST(Schema, OneStrayValueDoesNotChangeAType) {
  const Reading model = Train(Night("x,y", [](int row) {
    return row == 0 ? "sum,sum" : row % 2 == 0 ? "True,[a]" : "False,[b]";
  }));
  EXPECT_EQ(model.spec().encodings(0).type(), Encoding::FLAG);
  EXPECT_EQ(model.spec().encodings(1).type(), Encoding::LIST);
}

TEST(Schema, AColumnOfAFewRowsHasNoTypeYet) {
  const std::string amounts =
      Column("x", [](double x) { return std::pair(absl::StrCat(static_cast<int>(1e5 * x)), x); });
  for (const char* none : {"", "0"}) {
    const auto first_night = [&](int used) {
      return Train(Night("x", [&](int row) { return row < used ? absl::StrCat(row % 20) : none; }));
    };
    EXPECT_EQ(TrainOn(first_night(30), amounts).spec().encodings(0).type(), Encoding::NUMBER);
    EXPECT_EQ(TrainOn(first_night(900), amounts).spec().encodings(0).type(), Encoding::CATEGORY);
  }
}

TEST(Schema, AFewListsAreListsToo) {
  const Reading model = Train("click;x\n1;['a' 'b']\n0;['c']\n");
  EXPECT_EQ(Score(model, "click;x\n1;[a, b]\n0;[c]\n"), model.records);
}

TEST(Schema, AColumnThatHasGoneMayBeIgnoredButATypoMayNot) {
  pb::InputSpec options = Options();
  options.add_categorical("b");
  pb::InputSpec previous = Train("click,a,b\n1,x,y\n", options).spec();
  const auto next = [&] {
    return Read({{"file", "click,a\n1,x\n"}}, options, {}, {.previous = &previous});
  };
  options.add_ignore("b");
  for (int night = 0; night < 2; ++night) previous = next().value().spec();
  EXPECT_THAT(previous.columns(), ElementsAre("a"));
  options.add_ignore("c");
  EXPECT_THAT(next().status().ToString(), HasSubstr("no column 'c'"));
}

TEST(Schema, ACustomWorkersColumnsKeepTheirPlaces) {
  const Reading first = Train("click,a,b\n1,x,y\n");
  const auto next = [&](const char* text) {
    return Read({{"file", text}}, Options(), {}, {.previous = &first.spec(), .keeps_places = true});
  };
  EXPECT_THAT(next("new,b,click,a\nz,y,1,x\n")->spec().columns(), ElementsAre("a", "b", "new"));
  EXPECT_THAT(next("click,b\n1,y\n").status().ToString(), HasSubstr("'a' would lose its place"));
}

TEST(Schema, ALabelMayEqualItsColumnsName) {
  const TestRecords expected = Train("click,a\n1,x\n0,z\n").records;
  pb::InputSpec options = Options();
  options.add_positive("click");
  EXPECT_EQ(Train("click,a\nclick,x\nview,z\n", options).records, expected);
  EXPECT_THAT(Refusal("click,a\nclick,x\na,click\nz,view\n", options), HasSubstr("header"));
  options = Options();
  options.set_label("y");
  EXPECT_EQ(Train("y,a\ny,x\nn,z\n", options).records, expected);
  EXPECT_EQ(Train("y,a\ny,x\n\"y\",\"a\"\n", options).records, (TestRecords{expected[0], {}}));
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
  EXPECT_EQ(Score(Train("1,c,d\n", options), ",c,d\n", Labels::kIgnored)[0], expected[2]);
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
  for (const char* text :
       {",user_id,anime_id,rating\n0,7,8,3\n1,9,5,4\n", "Id,hotel,stars,UserID\n0,8,3,7\n1,5,4,9\n",
        "nutzer,film,note,zeit\n7,8,3,1\n9,5,4,2\n", "who,what,how\n7,8,3\n9,5,4\n",
        ",0,1,2\n0,7,8,3\n1,9,5,4\n"}) {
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

TEST(Schema, RatingsWhoseRolesAreInDoubtAreRefused) {
  std::string numbered = "nr,nutzer,film,note\n";
  std::string timed;
  std::string rated;
  for (int row = 0; row < 200; ++row) {
    absl::StrAppend(&numbered, row, ",7,8,3\n");
    absl::StrAppend(&timed, 1'700'000'000 + row / 2, ",7,", row % 40, ",3\n");
    absl::StrAppend(&rated, row % 5, ",", row % 50, ",", row % 40, "\n");
  }
  for (const std::string& text :
       Names{numbered, timed, rated, "user,day_trip,rating,remark\n7,8,3,a\n",
             "Id,timestamp,hotel,stars,UserID\n0,1,8,3,7\n",
             "datum,nutzer,film,note\n2024-01-31,7,8,3\n"}) {
    EXPECT_THAT(Refusal(text, Options(pb::InputSpec::RATINGS)), HasSubstr("--features")) << text;
  }
}

TEST(Schema, FoldersOfTimeAreKnownByTheirValues) {
  const std::string rows = "click,site\n1,x\n";
  const Reading model = Read({{"jahr=2024/monat=1/tag=31/stunde=23/a", rows},
                              {"jahr=2024/monat=2/tag=1/stunde=0/a", rows}})
                            .value();
  EXPECT_THAT(model.spec().columns(), ElementsAre("site", "stunde"));
  EXPECT_EQ(Refusal(rows, model.spec()), "OK");
  const Reading slots = Read({{"slot=1/day=1/a", rows}, {"slot=2/day=2/a", rows}}).value();
  EXPECT_THAT(slots.spec().columns(), ElementsAre("site", "slot", "day"));
  EXPECT_THAT(Refusal(rows, slots.spec()), HasSubstr("no column 'slot'"));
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
  EXPECT_THAT(Refusal(Night("a", [](int) { return "x\n-1,y"; })), HasSubstr("0 and -1"));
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

TEST(Sampler, VisitsTheSameFilesOfALargeRemoteParquetNight) {
  InputSurvey survey;
  for (int file = 0; file < 1248; ++file) {
    survey.files.push_back({"http://host/" + std::to_string(file), 90 << 20, "1"});
    survey.texts.push_back({FileText::kParquet, 400 << 20});
  }
  std::set<std::string> visited;
  for (const size_t count : {Sampling().places, kOrderPlaces, kSpreadPlaces}) {
    const std::vector<pb::Piece> places = ChoosePlaces(survey, {.places = count}).value();
    EXPECT_EQ(places.size(), count);
    for (const pb::Piece& place : places) visited.insert(place.url());
    EXPECT_EQ(visited.size(), count);
  }
}

}  // namespace
}  // namespace nightjar::schema_test
