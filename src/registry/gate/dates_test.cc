#include "registry/gate/dates.h"

#include <gmock/gmock.h>

#include "data/input/encode/timestamps.h"
#include "job/level_table.pb.h"

namespace nightjar {
namespace {

using testing::HasSubstr;

struct DatedNight {
  std::vector<std::string> paths = {"/logs/2024-09-09/0.csv"};
  std::vector<std::pair<int, size_t>> rows;  // By days after 2024-09-09.
  std::optional<int> series_ends = {};

  std::string Objection() const {
    const auto day = static_cast<int>(ParseDay("2024-09-09").value_or(0));
    InputSurvey input;
    input.spec.add_columns("time.weekday");
    input.spec.add_encodings()->set_source("time");
    input.spec.set_day_column("time.weekday");
    for (const std::string& path : paths) input.files.push_back({path, 1, ""});
    for (const auto& [after, count] : rows) {
      input.sample.days.resize(input.sample.days.size() + count, day + after);
    }
    pb::LevelTable table;
    if (series_ends) table.add_cells()->set_day(day + *series_ends);
    pb::JobSpec job;
    job.mutable_averages()->add_tables(table.SerializeAsString());
    Findings findings;
    CheckDates(input, job, /*today=*/day + 1000, findings);
    pb::GatePlan plan;
    const std::vector<Refusal> refusals = findings.Settle(plan);
    return refusals.empty() ? "" : refusals[0].reason;
  }
};

TEST(Dates, RefusesRowsFromDaysAfterTheirFolder) {
  EXPECT_THAT(
      (DatedNight{.rows = {{364, 100}}}.Objection()),
      AllOf(HasSubstr("'time', rows happened on 2025-09-08"), HasSubstr("--day 2024-09-09")));
  EXPECT_NE((DatedNight{.rows = {{3, 100}}}.Objection()), "");
  EXPECT_NE((DatedNight{.rows = {{0, 50}, {30, 50}}}.Objection()), "");
  EXPECT_NE((DatedNight{.rows = {{30, 100}}, .series_ends = -1}.Objection()), "");
}

TEST(Dates, PassesTimeZonesLateRowsAndStrays) {
  EXPECT_EQ((DatedNight{.rows = {{-1, 40}, {0, 60}}}.Objection()), "");
  EXPECT_EQ((DatedNight{.rows = {{1, 60}, {2, 40}}}.Objection()), "");
  EXPECT_EQ((DatedNight{.rows = {{-9, 30}, {0, 100}, {400, 5}}}.Objection()), "");
  EXPECT_EQ((DatedNight{.rows = {{0, 50}, {2000, 50}}}.Objection()), "");
}

TEST(Dates, PassesFoldersThatAreNamedForAnotherDay) {
  EXPECT_EQ((DatedNight{.rows = {{-200, 100}}}.Objection()), "");  // The export's.
  EXPECT_EQ((DatedNight{.rows = {{6, 9}, {18, 9}, {30, 9}, {42, 9}}}.Objection()), "");
  EXPECT_EQ((DatedNight{.rows = {{20, 100}}, .series_ends = 19}.Objection()), "");
  EXPECT_EQ((DatedNight{{"/2024-09-09/0.csv", "/rest.csv"}, {{20, 100}}}.Objection()), "");
}

}  // namespace
}  // namespace nightjar
