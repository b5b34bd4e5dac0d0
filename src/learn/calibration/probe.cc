#include "learn/calibration/probe.h"

#include <bit>
#include <numbers>
#include <numeric>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/raw_numbers.h"
#include "data/input/plan/sampler.h"
#include "learn/calibration/cell_times.h"
#include "learn/calibration/cells.h"
#include "learn/calibration/log_odds.h"

namespace nightjar {
namespace {

// The probe travels with the job's settings, and is part of the model's report.
constexpr size_t kProbeBytes = 48 << 10;
constexpr size_t kMostProbeRows = 512;
constexpr size_t kMostEntriesOfRow = 2048;  // Any others are cut off.
// A module may insist on whole vectors and lists, so its probe passes over longer rows instead.
constexpr size_t kMostEntriesOfWholeRow = 2 * kMostMeanEntriesOfModule;

size_t FirstEntry(const Rows& rows, size_t row) { return row == 0 ? 0 : rows.row_ends[row - 1]; }

// The probe stores a module's raw numbers as further columns, under these names.
uint64_t SeedOfNumbers(const std::string& column) { return HashText(ColumnSeed(column), "\n raw"); }

void CopyRow(const Rows& from, size_t row, Rows& to, size_t most_entries = SIZE_MAX) {
  to.labels.push_back(0);
  to.columns.resize(from.columns.size());
  for (size_t column = 0; column < from.columns.size(); ++column) {
    to.columns[column].push_back(from.columns[column][row]);
  }
  to.numbers.resize(from.numbers.size());
  for (size_t column = 0; column < from.numbers.size(); ++column) {
    to.numbers[column].push_back(from.numbers[column][row]);
  }
  if (from.row_ends.empty()) return;
  const size_t first = FirstEntry(from, row);
  for (size_t at = first; at < from.row_ends[row] && at - first < most_entries; ++at) {
    to.features.push_back(from.features[at]);
    to.values.push_back(from.values[at]);
  }
  to.row_ends.push_back(to.features.size());
}

Rows RowsFrom(const Rows& rows, size_t first, size_t end) {
  Rows some;
  for (size_t row = first; row < end; ++row) CopyRow(rows, row, some);
  return some;
}

// A column that is new to the probe is empty in its rows. Items do not say which list they are of,
// so all go when a column does.
Rows UnpackProbe(const pb::ProbeRows& probe, const pb::JobSpec& job) {
  const pb::InputSpec& input = job.input();
  Rows rows;
  rows.labels.resize(probe.row_ends_size());
  const auto size = std::ssize(rows.labels);
  int kept_columns = 0;
  const auto take = [&](uint64_t seed) -> std::span<const Feature> {
    const auto place = std::ranges::find(probe.columns(), seed) - probe.columns().begin();
    if ((place + 1) * size > probe.features_size()) return {};
    ++kept_columns;
    return {probe.features().data() + place * size, rows.size()};
  };
  for (int column = 0; column < input.columns_size(); ++column) {
    auto& features = rows.columns.emplace_back(size, EmptyFeatureOf(input, column));
    const std::span<const Feature> kept = take(ColumnSeed(input.columns(column)));
    if (!input.encodings(column).passing()) std::ranges::copy(kept, features.begin());
  }
  for (const std::string& name : NumbersForModule(job)) {
    std::ranges::transform(take(SeedOfNumbers(name)), rows.numbers.emplace_back(size, NAN).begin(),
                           [](Feature bits) { return std::bit_cast<double>(bits); });
  }
  if (!HasEntries(input)) return rows;
  rows.row_ends.resize(size);
  if (kept_columns < probe.columns_size()) return rows;
  rows.row_ends.assign(probe.row_ends().begin(), probe.row_ends().end());
  rows.features.assign(probe.entries().begin(), probe.entries().end());
  rows.values.assign(probe.values().begin(), probe.values().end());
  return rows;
}

void PackProbe(const Rows& rows, const pb::JobSpec& job, pb::ProbeRows& probe) {
  const pb::InputSpec& input = job.input();
  probe.clear_columns();
  probe.clear_features();
  for (int column = 0; column < input.columns_size(); ++column) {
    probe.add_columns(ColumnSeed(input.columns(column)));
    probe.mutable_features()->Add(rows.columns[column].begin(), rows.columns[column].end());
  }
  for (size_t column = 0; const std::string& name : NumbersForModule(job)) {
    probe.add_columns(SeedOfNumbers(name));
    for (const double number : rows.numbers.at(column++)) {
      probe.add_features(std::bit_cast<Feature>(number));
    }
  }
  probe.mutable_row_ends()->Assign(rows.row_ends.begin(), rows.row_ends.end());
  probe.mutable_row_ends()->Resize(static_cast<int>(rows.size()), 0);
  probe.mutable_entries()->Assign(rows.features.begin(), rows.features.end());
  probe.mutable_values()->Assign(rows.values.begin(), rows.values.end());
}

// The numbers of this sequence are spread evenly from 0 to 1, however many are taken.
double GoldenDraw(size_t number) {
  return std::fmod(static_cast<double>(number + 1) * std::numbers::phi, 1);
}

// Scores sets of rows of the probe's size, and returns the level of each.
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
      std::vector<double> odds_against;
      for (const float margin : margins.first(rows.size()))
        odds_against.push_back(std::exp(-double{margin}));
      margins_.emplace_back(margins.begin(), margins.begin() + std::ssize(odds_against));
      margins = margins.subspan(rows.size());
      levels_.push_back(-FindRoot([&](double shift) {
        double excess = 0;
        for (const double factor = std::exp(-shift); const double odds : odds_against) {
          excess += 1 / (1 + odds * factor) - rate_;
        }
        return excess;
      }));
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

void RenewProbe(const pb::JobSpec& job, const Rows& sample, double share, uint32_t number,
                pb::ProbeRows& probe) {
  std::vector<double> weights(sample.weights.begin(), sample.weights.end());
  weights.resize(sample.size(), 1);
  for (size_t row = 0; job.has_module() && row < sample.row_ends.size(); ++row) {
    if (sample.row_ends[row] - FirstEntry(sample, row) > kMostEntriesOfWholeRow) weights[row] = 0;
  }
  const size_t most_entries = job.has_module() ? kMostEntriesOfWholeRow : kMostEntriesOfRow;
  const double clicks =
      std::transform_reduce(weights.begin(), weights.end(), sample.labels.begin(), 0.0);
  std::partial_sum(weights.begin(), weights.end(), weights.begin());
  const Rows known = UnpackProbe(probe, job);
  Rows rows = RowsFrom(known, probe.leaving(), known.size());
  auto drawn = static_cast<size_t>(share * static_cast<double>(rows.size()) + GoldenDraw(number));
  probe.set_leaving(drawn);
  if (rows.size() == 0) {
    const size_t entries = std::min(sample.features.size() / sample.size(), most_entries);
    const size_t row_bytes =
        (1 + sample.columns.size() + sample.numbers.size() + 2 * entries) * sizeof(Feature);
    drawn = std::clamp<size_t>(kProbeBytes / row_bytes, 1, kMostProbeRows);
    const double of_row = weights.back() / static_cast<double>(sample.size());
    probe.set_rate(of_row > 0 ? (clicks + of_row / 2) / (weights.back() + of_row) : 0.5);
  }
  for (size_t i = 0; i < drawn; ++i) {
    const double draw = GoldenDraw(number * kMostProbeRows + i) * weights.back();
    CopyRow(sample, std::ranges::lower_bound(weights, draw) - weights.begin(), rows, most_entries);
  }
  PackProbe(rows, job, probe);
}

pb::LevelSums ScoreProbe(const pb::JobSpec& job, size_t most_rows,
                         absl::FunctionRef<std::span<const float>(const Rows&)> score) {
  const pb::LevelTable table = TableOf(job);
  const pb::TablePlan& plan = table.plan();
  if (!table.has_plan() || job.latest_level()) return {};
  const Rows all = UnpackProbe(table.probe(), job);
  const size_t leaving = table.probe().leaving();
  const Rows renewed = RowsFrom(all, leaving, all.size());
  // The effects of the table's columns are measured apart, so they must be no part of the renewal.
  Rows before = RowsFrom(all, 0, renewed.size());
  for (const uint32_t place : plan.places()) {
    std::ranges::copy(std::span(all.columns[place]).last(leaving), before.columns[place].begin());
  }
  ProbeScorer scorer(job.input(), table.probe().rate(), most_rows, score);
  scorer.Add(renewed);
  scorer.Add(before);
  const PlannedTimes times = CellTimes(table, plan).planned();
  size_t of_sunday = 0;
  for (int column = 0; column < plan.columns_size(); ++column) {
    const auto add_under = [&](Feature feature) {
      Rows rows = renewed;
      std::ranges::fill(rows.columns[plan.places(column)], feature);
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
  sums.set_renewal(levels[0] - levels[1]);
  for (auto level = levels.begin() + 2; const uint32_t column : plan.columns()) {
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
