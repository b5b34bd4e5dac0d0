#include "registry/gate/dates.h"

#include <absl/strings/str_cat.h>
#include <absl/time/civil_time.h>

#include "data/input/encode/timestamps.h"
#include "data/input/schema/event_time.h"
#include "job/level_table.pb.h"

namespace nightjar {
namespace {

// Time zones, and the rows after midnight, can put a row up to two dates after its path's.
constexpr int64_t kLeastLead = 3;

std::string DateText(int64_t day) { return absl::FormatCivilTime(absl::CivilDay(1970) + day); }

// Nothing unless every path has a date.
std::optional<int64_t> LastDayOfPaths(std::span<const BlobInfo> files) {
  std::optional<uint32_t> last;
  for (const BlobInfo& file : files) {
    const std::optional<uint32_t> day = DayOfPath(file.url);
    if (!day) return std::nullopt;
    last = std::max(last, day);
  }
  return last;
}

int64_t LastDayOfSeries(const pb::JobSpec& job) {
  pb::LevelTable table;
  if (!job.averages().tables().empty()) table.ParseFromString(job.averages().tables(0));
  int64_t last = 0;
  for (const pb::Cell& cell : table.cells()) {
    if (!cell.is_undated()) last = std::max<int64_t>(last, cell.day());
  }
  return last;
}

}  // namespace

void CheckDates(const InputSurvey& input, const pb::JobSpec& job, int64_t today,
                Findings& findings) {
  const std::string& column = input.spec.day_column();
  const std::optional<int64_t> named = LastDayOfPaths(input.files);
  if (column.empty() || !named || job.latest_level()) return;
  findings.Complete({Check::kDates});
  // Rows that go on from the series' last day need no other witness. The level table already keeps
  // dates in the future from holding the level.
  std::vector<int64_t> days{std::max(*named, LastDayOfSeries(job))};
  for (const int day : DaysWithManyRows(input.sample)) {
    if (day > days.back() && day <= today + 1) days.push_back(day);
  }
  // A folder may be named for the first of many days, between which a sample leaves gaps too. So
  // only a gap counts that is longer than all the rest of the span.
  const auto gap = std::ranges::adjacent_find(days, [&](int64_t one, int64_t next) {
    return next - one >= kLeastLead && 2 * (next - one) > days.back() - days.front();
  });
  if (gap == days.end()) return;
  const auto place = std::ranges::find(input.spec.columns(), column) - input.spec.columns().begin();
  findings.Add(
      Check::kDates,
      absl::StrCat(
          "going by the column '", input.spec.encodings(static_cast<int>(place)).source(),
          "', rows happened on ", DateText(*std::next(gap)), ", but no path has a date after ",
          DateText(*named), ". If the paths are right, ",
          input.spec.event_time().empty() ? "give --day " + DateText(*named) : "mend that column"));
}

}  // namespace nightjar
