#include "gate/periods.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <map>
#include <regex>
#include <set>

#include "input/encode/column_encoder.h"
#include "input/encode/column_names.h"
#include "input/encode/kept_text.h"
#include "input/encode/timestamps.h"
#include "input/plan/sampler.h"

namespace nightjar {
namespace {

constexpr int64_t kDayHours = 24;
constexpr int64_t kMostHoursOfAPart = 8;

// The hours that one source names. A date stands for its first and its last.
class HourList {
 public:
  void Add(const std::optional<Moment>& moment) {
    if (!moment || !IsPlausible(*moment) || (!moment->day && !moment->hour)) return;
    const int64_t midnight = kDayHours * moment->day.value_or(0);
    hours_.push_back(midnight + moment->hour.value_or(0));
    hours_.push_back(midnight + moment->hour.value_or(kDayHours - 1));
  }

  // Adds nothing unless most of so many files or rows have told their time. A few may be late.
  void AddPeriod(const std::string& source, size_t asked, Periods& periods) {
    if (hours_.size() <= asked) return;
    std::ranges::sort(hours_);
    const size_t strays = hours_.size() / 100;
    pb::Period& period = *periods.Add();
    period.set_source(source);
    period.set_first_hour(hours_[strays]);
    period.set_hours(hours_[hours_.size() - 1 - strays] - hours_[strays] + 1);
  }

 private:
  std::vector<int64_t> hours_;
};

std::optional<Moment> HourOfDay(const std::string& text) {
  int hour = 0;
  if (!absl::SimpleAtoi(text, &hour) || hour < 0 || hour >= kDayHours) return std::nullopt;
  return Moment{.hour = hour};
}

// Such as 2024/01/31/18, 2024013118, year=2024/month=1/day=31 or hour=18. The last comes first.
std::vector<std::optional<Moment>> MomentsInPath(const std::string& url) {
  static const std::regex kDate(R"((?:^|\D)(20\d\d)(?:[-_/.](\d\d?)[-_/.](\d\d?)|(\d\d)(\d\d)))"
                                R"((?:[-_/.T ]?(?:(?:hour|hr|h)[-_=]?)?(\d\d?))?)");
  static const std::regex kHour(R"((?:^|[^a-z])(?:hour|hr)[-_=]?(\d\d?)(?!\d))");
  const std::string path =
      absl::StrReplaceAll(PathAsNamed(url), {{"/month=", "/"}, {"/day=", "/"}});
  std::vector<std::optional<Moment>> moments;
  for (std::sregex_iterator date(path.begin(), path.end(), kDate), end; date != end; ++date) {
    const std::string day =
        absl::StrFormat("%s-%02d-%02d", date->str(1), std::stoi(date->str(2) + date->str(4)),
                        std::stoi(date->str(3) + date->str(5)));
    std::optional<Moment> moment = ParseTimestamp(day, pb::ColumnEncoding::EPOCH);
    if (!moment) continue;
    moment->hour = HourOfDay(date->str(6)).value_or(Moment()).hour;
    moments.insert(moments.begin(), moment);
  }
  if (std::smatch hour; moments.empty() && std::regex_search(path, hour, kHour)) {
    moments.push_back(HourOfDay(hour.str(1)));
  }
  return moments;
}

void FindPeriodsInNames(std::span<const BlobInfo> files, Periods& periods) {
  constexpr size_t kMostNames = 256;
  const size_t count = std::min(files.size(), kMostNames);
  std::map<size_t, HourList> lists;
  for (size_t i = 0; i < count; ++i) {
    const auto moments = MomentsInPath(files[i * files.size() / count].url);
    for (size_t place = 0; place < moments.size(); ++place) lists[place].Add(moments[place]);
  }
  for (auto& [place, list] : lists) list.AddPeriod(absl::StrCat("names ", place), count, periods);
}

bool HoldsTimes(const pb::ColumnEncoding& encoding) {
  return encoding.type() == pb::ColumnEncoding::HOUR ||
         encoding.type() == pb::ColumnEncoding::WEEKDAY;
}

// A column that cannot be read gives no period, which only makes the gate stricter.
void FindPeriodsInColumns(const InputSurvey& input, std::span<const pb::Piece> places,
                          std::span<const int> columns, Periods& periods) {
  InputSurvey with_text{.spec = input.spec};
  for (const int column : columns) AddTextOfColumn(column, with_text.spec);
  const auto read = ReadPlaces(with_text, places, Labels::kRequired);
  if (!read.ok()) return;
  const Rows rows = JoinRows(*read);
  if (rows.size() == 0) return;
  for (int texts = PlainColumns(input.spec); const int column : columns) {
    const pb::ColumnEncoding& encoding = input.spec.encodings(column);
    HourList list;
    for (const Feature feature : rows.columns[texts++]) {
      const std::string_view text = KeptText(feature);
      list.Add(HoldsTimes(encoding) ? ParseTimestamp(text, encoding.digits())
                                    : HourOfDay(std::string(text)));
    }
    list.AddPeriod("column " + encoding.source(), rows.size(), periods);
  }
}

const pb::Period* FindPeriod(const Periods& periods, const std::string& source) {
  const auto found = std::ranges::find(periods, source, &pb::Period::source);
  return found == periods.end() ? nullptr : &*found;
}

// Whether both are parts of a day, and the later began within hours. A daily file that is named
// by the time of its export looks like an hour too, but the next comes a day later.
bool FollowsWithinHours(const pb::Period* earlier, const pb::Period* later) {
  if (earlier == nullptr || later == nullptr) return false;
  int64_t gap = later->first_hour() - earlier->first_hour();
  if (gap < 0 && earlier->first_hour() < kDayHours) gap += kDayHours;  // The source has no dates.
  return gap > 0 && std::max<int64_t>({gap, earlier->hours(), later->hours()}) <= kMostHoursOfAPart;
}

double LeastVolumeOfHour(const pb::GateRecord& parent, int64_t hour) {
  constexpr double kFirstDayFactor = 10;  // Nothing shows yet how quiet the hour should be.
  double least = HUGE_VAL;
  int days = 0;
  for (const pb::HourlyVolume& earlier : parent.hourly()) {
    if (earlier.hour() != hour % kDayHours) continue;
    least = std::min(least, static_cast<double>(earlier.rows()));
    ++days;
  }
  if (days > 0) return least / VolumeFactor(days);
  for (const pb::Night& night : parent.nights()) {
    least = std::min(least, static_cast<double>(Impressions(night)));
  }
  return least / kFirstDayFactor;
}

std::optional<double> LeastVolumeAfterHistory(const pb::Night& history, const Periods& tonight) {
  std::optional<double> least;
  for (const pb::Period& now : tonight) {
    const pb::Period* before = FindPeriod(history.periods(), now.source());
    if (before == nullptr || before->hours() <= 2 * kDayHours) continue;
    // A few hours are a broken day. Times that span years on both nights, as birthdays do, say
    // nothing.
    const double share =
        static_cast<double>(std::max<int64_t>(now.hours(), kDayHours)) / before->hours();
    if (share > 0.5) continue;
    const double volume = share * static_cast<double>(Impressions(history)) / VolumeFactor(1);
    least = std::max(least.value_or(0), volume);
  }
  return least;
}

}  // namespace

Periods FindPeriods(const InputSurvey& input, const SpreadRows& spread, bool is_first) {
  constexpr size_t kMostColumns = 8;
  Periods periods;
  FindPeriodsInNames(input.files, periods);
  std::vector<int> columns;
  std::set<std::string> sources;
  for (int column = 0, plain = PlainColumns(input.spec); column < plain; ++column) {
    const pb::ColumnEncoding& encoding = input.spec.encodings(column);
    const std::string name = FoldName(encoding.source());
    const bool tells_time = HoldsTimes(encoding) || name == "hr" || name.find("hour") != name.npos;
    if (tells_time && columns.size() < kMostColumns && sources.insert(name).second) {
      columns.push_back(column);
    }
  }
  if (columns.empty()) return periods;
  const auto places = is_first ? absl::StatusOr<std::vector<pb::Piece>>(spread.pieces)
                               : ChoosePlaces(input, {.bytes = 8 << 10});
  if (places.ok()) FindPeriodsInColumns(input, *places, columns, periods);
  return periods;
}

const pb::Period* HourlyPeriod(const pb::GatePlan& plan) {
  for (const pb::Period& tonight : plan.periods()) {
    if (tonight.hours() > kMostHoursOfAPart) continue;
    const pb::Period* later = &tonight;
    for (int night = plan.parent().nights_size() - 1; night >= 0; --night) {
      const pb::Period* earlier =
          FindPeriod(plan.parent().nights(night).periods(), tonight.source());
      if (FollowsWithinHours(earlier, later)) return &tonight;
      later = earlier;
    }
  }
  return nullptr;
}

std::optional<double> LeastVolumeOfPeriod(const pb::GatePlan& plan, bool warm) {
  if (const pb::Period* hour = HourlyPeriod(plan)) {
    return LeastVolumeOfHour(plan.parent(), hour->first_hour());
  }
  // After two jobs of many days, a single day is what is left of a broken one.
  if (!warm || plan.parent().nights_size() != 1) return std::nullopt;
  return LeastVolumeAfterHistory(plan.parent().nights(0), plan.periods());
}

void NoteHourlyVolume(const pb::GatePlan& plan, const pb::Night& tonight, pb::GateRecord& record) {
  constexpr int kMostHours = kNightsRemembered * kDayHours;
  auto& hourly = *record.mutable_hourly() = plan.parent().hourly();
  const pb::Period* period = HourlyPeriod(plan);
  if (period == nullptr) return;
  pb::HourlyVolume& volume = *hourly.Add();
  volume.set_hour(period->first_hour() % kDayHours);
  volume.set_rows(Impressions(tonight));
  if (hourly.size() > kMostHours) hourly.DeleteSubrange(0, hourly.size() - kMostHours);
}

}  // namespace nightjar
