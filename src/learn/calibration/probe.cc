#include "learn/calibration/probe.h"

#include <map>
#include <numbers>
#include <numeric>

#include "data/input/encode/column_encoder.h"
#include "data/input/plan/sampler.h"
#include "learn/calibration/cell_times.h"
#include "learn/calibration/cells.h"
#include "learn/calibration/log_odds.h"
#include "learn/calibration/probe_rows.h"
#include "learn/calibration/telling_entries.h"

namespace nightjar {
namespace {

// The probe travels with the job's settings, and is part of the model's report, so it is small. But
// what a job learns about the probe's own rows passes for a change of the level. So if the usual
// room holds too few rows, the probe takes what the store can spare.
constexpr size_t kUsualProbeBytes = 48 << 10;
constexpr size_t kEnoughProbeRows = 128;
constexpr size_t kRowsOfWideProbe = 256;
constexpr size_t kMostProbeRows = 512;

// The store takes 1.4 MB for a job. That holds the settings of its columns, and each output's cells
// and probe. A job that replaces all of a probe's rows holds both the old and the new ones.
size_t MostProbeBytes(const pb::InputSpec& input, size_t outputs) {
  constexpr size_t kBytesOfJob = 1 << 20;
  constexpr size_t kBytesOfCells = 128 << 10;
  const size_t of_output =
      (kBytesOfJob - std::min(3 * input.ByteSizeLong(), kBytesOfJob)) / outputs;
  return std::max(kUsualProbeBytes, (of_output - std::min(kBytesOfCells, of_output)) / 2);
}

// A probe keeps its size, unless its rows have become too wide for that, or it is far too small.
size_t NextProbeSize(const pb::InputSpec& input, const Rows& sample, size_t outputs, size_t size) {
  const size_t of_new = RowsOfNewProbe(input, sample, outputs);
  const bool is_too_small = 2 * size <= std::min(of_new, kEnoughProbeRows);
  const bool is_too_large =
      4 * size * BytesOfProbeRow(input, sample) > 5 * MostProbeBytes(input, outputs);
  return is_too_small || is_too_large ? of_new : size;
}

Rows RowsFrom(const Rows& rows, size_t first, size_t end) {
  Rows some;
  for (size_t row = first; row < end; ++row) CopyProbeRow(rows, row, some);
  return some;
}

// The oldest rows leave a probe first. But only a weekday's own rows show which entries tell that
// day, so the newest few of each weekday move to the end. See telling_entries.h.
Rows SpareEachWeekday(const pb::InputSpec& input, Rows rows) {
  const auto place =
      std::ranges::find(input.columns(), input.day_column()) - input.columns().begin();
  if (rows.features.empty() || place == input.columns_size()) return rows;
  const size_t spared = std::min<size_t>(12, rows.size() / 10);
  std::map<Feature, size_t> left;
  for (const Feature weekday : rows.columns[place]) ++left[weekday];
  std::vector<size_t> last;
  Rows ordered;
  for (size_t row = 0; row < rows.size(); ++row) {
    left[rows.columns[place][row]]-- > spared ? CopyProbeRow(rows, row, ordered)
                                              : last.push_back(row);
  }
  for (const size_t row : last) CopyProbeRow(rows, row, ordered);
  return ordered;
}

// The numbers of this sequence are spread evenly from 0 to 1, however many are taken.
double GoldenDraw(size_t number) {
  return std::fmod(static_cast<double>(number + 1) * std::numbers::phi, 1);
}

// From its third week on, a series' probe has several dates of some weekdays.
YoungWeek YoungWeekOf(const pb::LevelTable& table) {
  constexpr int kDaysOfYoungSeries = 13;
  constexpr int kWeekdayOfDayZero = 4;
  const pb::TablePlan& plan = table.plan();
  const std::optional<int> column = CellTimes(table, plan).planned().weekdays;
  const int first = table.cells().empty() ? plan.day() : table.cells(0).day();
  if (!column || plan.day() - first >= kDaysOfYoungSeries) return {};
  YoungWeek week{.place = plan.places(*column)};
  const auto& values = table.columns(static_cast<int>(plan.columns(*column))).values();
  for (int day = plan.day() + 1; week.weekdays.size() < 7; ++day)
    week.weekdays.push_back(values[(day + kWeekdayOfDayZero) % 7].feature());
  return week;
}

// Scores sets of rows, and returns the level of each.
class ProbeScorer {
 public:
  using Score = absl::FunctionRef<std::span<const float>(const Rows&)>;
  ProbeScorer(const pb::InputSpec& input, double rate, size_t most_rows, Score score)
      : encoders_(MakeEncoders(input)), rate_(rate), most_rows_(most_rows), score_(score) {}

  void Add(Rows rows) {
    for (size_t column = 0; column < encoders_.size(); ++column) {
      if (encoders_[column].type() != pb::ColumnEncoding::CROSS) continue;
      rows.columns[column].clear();
      encoders_[column].EncodeCross(rows, rows.columns[column]);
    }
    if ((waiting_.size() + 1) * rows.size() > most_rows_) ScoreWaiting();
    waiting_.push_back(std::move(rows));
  }

  std::vector<double> Levels() {
    ScoreWaiting();
    return levels_;
  }

  // After Levels. Sets are numbered as they were added.
  std::span<const float> MarginsOf(size_t set) const { return margins_[set]; }
  size_t sets() const { return margins_.size() + waiting_.size(); }

 private:
  void ScoreWaiting() {
    if (waiting_.empty()) return;
    std::span<const float> margins = score_(JoinRows(waiting_));
    for (const Rows& rows : std::exchange(waiting_, {})) {
      margins_.emplace_back(margins.begin(), margins.begin() + std::ssize(rows.labels));
      margins = margins.subspan(rows.size());
      levels_.push_back(LevelOfProbe(margins_.back(), rate_));
    }
  }

  const std::vector<ColumnEncoder> encoders_;
  const double rate_;
  const size_t most_rows_;
  const Score score_;
  std::vector<Rows> waiting_;
  std::vector<double> levels_;
  std::vector<std::vector<float>> margins_;
};

// `hours` are the features of the probe's rows. The scorer has them under each weekday, in seven
// sets from `of_sunday` on.
void SumByHour(const pb::TableColumn& column, std::span<const Feature> hours,
               const ProbeScorer& scorer, size_t of_sunday, pb::LevelSums& sums) {
  for (int hour = 0; hour < kHoursOfDay; ++hour) {
    pb::LevelSums::OfHour& own = *sums.add_hours();
    own.mutable_margins()->Resize(7, 0);
    for (size_t row = 0; row < hours.size(); ++row) {
      if (hours[row] != column.values(hour).feature()) continue;
      own.set_rows(own.rows() + 1);
      for (size_t set = of_sunday; double& sum : *own.mutable_margins()) {
        sum += scorer.MarginsOf(set++)[row];
      }
    }
  }
}

}  // namespace

double RateOfSample(const Rows& sample) {
  double weight = 0;
  double clicks = 0;
  for (size_t row = 0; row < sample.size(); ++row) {
    const double own = sample.weights.empty() ? 1 : sample.weights[row];
    weight += own;
    clicks += own * sample.labels[row];
  }
  const double of_row = weight / static_cast<double>(sample.size());
  return of_row > 0 ? (clicks + of_row / 2) / (weight + of_row) : 0.5;
}

double LevelOfProbe(std::span<const float> margins, double rate) {
  std::vector<double> odds_against;
  for (const float margin : margins) odds_against.push_back(std::exp(-double{margin}));
  return -FindRoot([&](double shift) {
    double excess = 0;
    for (const double factor = std::exp(-shift); const double odds : odds_against) {
      excess += 1 / (1 + odds * factor) - rate;
    }
    return excess;
  });
}

size_t RowsOfNewProbe(const pb::InputSpec& input, const Rows& sample, size_t outputs) {
  const size_t row_bytes = BytesOfProbeRow(input, sample);
  const size_t usual = kUsualProbeBytes / row_bytes;
  if (usual >= kEnoughProbeRows) return std::min(usual, kMostProbeRows);
  return std::clamp<size_t>(MostProbeBytes(input, outputs) / row_bytes, 1, kRowsOfWideProbe);
}

void RenewProbe(const pb::InputSpec& input, const Rows& sample, size_t outputs, double share,
                uint32_t job, pb::ProbeRows& probe) {
  std::vector<double> weights(sample.weights.begin(), sample.weights.end());
  weights.resize(sample.size(), 1);
  std::partial_sum(weights.begin(), weights.end(), weights.begin());
  const Rows known = HasSameEntries(probe, input) ? UnpackProbe(probe, input) : Rows();
  Rows rows = SpareEachWeekday(input, RowsFrom(known, probe.leaving(), known.size()));
  const size_t old_size = rows.size();
  const size_t size =
      old_size > 0 && share == 0 ? old_size : NextProbeSize(input, sample, outputs, old_size);
  const auto replaced =
      static_cast<size_t>(share * static_cast<double>(old_size) + GoldenDraw(job));
  const size_t staying = std::min(old_size - replaced, size);
  probe.set_leaving(old_size - staying);
  probe.set_growth(static_cast<int>(size) - static_cast<int>(old_size));
  if (probe.rate() == 0) probe.set_rate(RateOfSample(sample));
  for (size_t i = 0; i < size - staying; ++i) {
    const double draw = GoldenDraw(job * kMostProbeRows + i) * weights.back();
    CopyProbeRow(sample, std::ranges::lower_bound(weights, draw) - weights.begin(), rows);
  }
  probe.clear_margins();
  PackProbe(rows, input, probe);
}

pb::LevelSums ScoreProbe(const pb::JobSpec& job, size_t most_rows,
                         absl::FunctionRef<std::span<const float>(const Rows&)> score) {
  const pb::LevelTable table = TableOf(job);
  const pb::TablePlan& plan = table.plan();
  if (!table.has_plan() || job.latest_level()) return {};
  const Rows all = UnpackProbe(table.probe(), job.input());
  const size_t leaving = table.probe().leaving();
  const Rows renewed = RowsFrom(all, leaving, all.size());
  // The effects of the table's columns are measured apart, so they must be no part of the renewal.
  // The rows before and after it therefore get the same values, or a single one if their numbers
  // differ or their entries tell the value. A new probe has no rows from before.
  const TellingEntries telling(all, {plan.places().data(), static_cast<size_t>(plan.places_size())},
                               YoungWeekOf(table));
  Rows before = RowsFrom(all, 0, std::ssize(renewed.labels) - table.probe().growth());
  if (before.size() == 0) before = renewed;
  Rows after = renewed;
  for (const uint32_t place : plan.places()) {
    if (before.size() == after.size() && !telling.Tell(place)) {
      std::ranges::copy(std::span(all.columns[place]).last(leaving), before.columns[place].begin());
    } else {
      telling.GiveValue(place, all.columns[place].back(), before);
      telling.GiveValue(place, all.columns[place].back(), after);
    }
  }
  ProbeScorer scorer(job.input(), table.probe().rate(), most_rows, score);
  scorer.Add(renewed);
  scorer.Add(std::move(before));
  scorer.Add(std::move(after));
  const PlannedTimes times = CellTimes(table, plan).planned();
  size_t of_sunday = 0;
  for (int column = 0; column < plan.columns_size(); ++column) {
    const auto add_under = [&](Feature feature) {
      Rows rows = renewed;
      telling.GiveValue(plan.places(column), feature, rows);
      scorer.Add(std::move(rows));
    };
    const pb::TableColumn& own = table.columns(static_cast<int>(plan.columns(column)));
    add_under(HashText(ColumnSeed(own.name()), "\n a value that no row has"));
    if (column == times.weekdays) of_sunday = scorer.sets();
    for (const pb::TableValue& value : own.values()) add_under(value.feature());
  }

  const std::vector<double> levels = scorer.Levels();
  pb::LevelSums sums;
  sums.set_probe_level(levels[0]);
  sums.mutable_probe_margins()->Add(scorer.MarginsOf(0).begin(), scorer.MarginsOf(0).end());
  sums.set_renewal(levels[2] - levels[1]);
  for (auto level = levels.begin() + 3; const uint32_t column : plan.columns()) {
    pb::LevelSums::Effects& learnt = *sums.add_learnt();
    learnt.set_of_unseen(*level++ - levels[0]);
    while (learnt.of_values_size() < table.columns(static_cast<int>(column)).values_size()) {
      learnt.add_of_values(*level++ - levels[0]);
    }
  }
  if (times.hours && times.weekdays) {
    SumByHour(table.columns(static_cast<int>(plan.columns(*times.hours))),
              renewed.columns[plan.places(*times.hours)], scorer, of_sunday, sums);
  }
  return sums;
}

}  // namespace nightjar
