#include "gate/column_signal.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <cmath>

#include "base/bytes.h"
#include "blob/parallel.h"
#include "gate/findings.h"
#include "gate/profile.h"
#include "gate/slice_tallies.h"

namespace nightjar {
namespace {

// As in Slices.signals.
struct Signal {
  uint32_t column = 0;  // Its ColumnKey.
  // The variance among the true means of its values: in log odds, or in deviations of a rating.
  float size = 0;
  float noise = 0;   // The variance of that estimate if the size is 0,
  float growth = 0;  // and what each unit of size adds to it.

  double VarianceAt(double true_size) const { return noise + growth * true_size; }
};

// Of the rows that have one value. A residual is a row's weight times its label less the mean.
struct Residuals {
  double count = 0;
  double weight = 0;
  double squared_weights = 0;
  double sum = 0;
  double squares = 0;
  double fourth_powers = 0;

  void Add(const Rows& rows, size_t row, double mean) {
    const double own = rows.weights.empty() ? 1 : rows.weights[row];
    const double residual = own * (rows.labels[row] - mean);
    const double square = residual * residual;
    ++count;
    weight += own;
    squared_weights += own * own;
    sum += residual;
    squares += square;
    fourth_powers += square * square;
  }
};

// The difference between two means that counts as 1.
double UnitOfSignal(const pb::InputSpec& spec, const pb::SampleProfile& sample, double mean) {
  return spec.format() == pb::InputSpec::RATINGS ? sample.label_deviation() : mean * (1 - mean);
}

// It multiplies the residuals of each two rows with one value. Chance adds nothing to that on
// average, however many values there are, so nights of any size can be compared.
Signal SignalOf(const absl::flat_hash_map<Feature, Residuals>& values, const Residuals& all,
                double unit) {
  const double row_weight = all.weight / all.count;
  const double most_of_rare =
      std::max(kSureDeviations * kSureDeviations * all.squares / all.weight, 2 * row_weight);
  double products = 0;
  double pairs = 0;
  double noise = 0;
  for (const auto& [value, own] : values) {
    // Its own weight would not do: where sampling is undone by weights, that tells of its labels.
    const double size = own.count * row_weight;
    const double product = (own.sum * own.sum - own.squares) / size;
    // A small bot is no slice, so nothing would show that it has left.
    const bool is_rare = own.weight < kFrequentShare * all.weight;
    products += is_rare ? std::min(product, most_of_rare) : product;
    pairs += (own.weight * own.weight - own.squared_weights) / size;
    noise += 2 * (own.squares * own.squares - own.fourth_powers) / (size * size);
  }
  if (pairs < all.weight / 100) return {};  // Its values hardly ever recur.
  const double scale = pairs * unit * unit;
  return {.size = static_cast<float>(products / scale),
          .noise = static_cast<float>(noise / (scale * scale)),
          .growth = static_cast<float>(4 * all.squares / all.weight / scale)};
}

std::optional<Signal> FindSignal(const pb::Slices& slices, uint32_t column) {
  for (ByteReader reader(slices.signals()); const auto signal = reader.Take<Signal>();) {
    if (signal->column == column) return signal->growth > 0 ? std::optional(*signal) : std::nullopt;
  }
  return std::nullopt;
}

double ShareOfValue(const ColumnSlices& column, uint32_t value) {
  return column.values.contains(value) ? column.values.at(value).rows / column.all.rows : 0;
}

// Whether the frequent values of `from` have kept most of their rows. One may be just under the
// limit in `to`.
bool KeepsMix(const ColumnSlices& from, const ColumnSlices& to) {
  double moved = 0;
  for (const auto& [value, slice] : from.values) {
    const double left = std::max(ShareOfValue(to, value), kFrequentShare);
    moved += std::max(ShareOfValue(from, value) - left, 0.0);
  }
  return moved < 1.0 / 3;
}

// The part of a night's signal that was due to values which have waned since, as campaigns do.
double SignalOfWaned(const ColumnSlices& before, const ColumnSlices& now, double unit) {
  double share = 0;
  double signal = 0;
  for (const auto& [value, slice] : before.values) {
    const double own = ShareOfValue(before, value);
    if (2 * ShareOfValue(now, value) >= own) continue;
    share += own;
    signal += own * std::pow((slice.mean() - before.all.mean()) / unit, 2);
  }
  return signal / std::max(1 - share, 0.5);  // They drew the mean away from the others, too.
}

// A night that was as weak, such as a weekend or one that was accepted, makes room for its kind.
bool HasVanished(const Signal& tonight, std::span<const Signal> past) {
  constexpr double kLeastSignal = 0.04;  // Values differ by a fifth, as a rule.
  constexpr double kMostLeft = 1.0 / 6;
  const auto nights = static_cast<double>(past.size());
  double usual = 0;
  for (const Signal& night : past) usual += night.size / nights;
  const auto was_weak = [&](const Signal& night) { return night.size < usual / 4; };
  if (usual < kLeastSignal || tonight.size > kMostLeft * usual ||
      std::ranges::any_of(past, was_weak)) {
    return false;
  }
  double variance = tonight.VarianceAt(usual / 2);
  for (const Signal& night : past) variance += night.VarianceAt(usual / 2) / (nights * nights);
  return usual - std::max(tonight.size, 0.0F) > kSureDeviations * std::sqrt(variance);
}

}  // namespace

std::string MeasureSignals(const pb::InputSpec& spec, const Rows& rows,
                           const pb::SampleProfile& profile) {
  Residuals labels;
  for (size_t row = 0; row < rows.size(); ++row) labels.Add(rows, row, 0);
  const double mean = labels.sum / labels.weight;
  const double unit = UnitOfSignal(spec, profile, mean);
  // All the features of libsvm rows are one column, which the loss judges.
  if (!(unit > 0) || spec.format() == pb::InputSpec::LIBSVM) return "";
  Residuals all;
  for (size_t row = 0; row < rows.size(); ++row) all.Add(rows, row, mean);
  std::vector<Signal> signals(SlicedColumns(spec, profile));
  ForEachInParallel(signals.size(), [&](size_t column) {
    absl::flat_hash_map<Feature, Residuals> values;
    VisitValues(spec, rows, column,
                [&](size_t row, Feature value) { values[value].Add(rows, row, mean); });
    signals[column] = SignalOf(values, all, unit);
    signals[column].column = ColumnKey(spec, static_cast<int>(column));
    return absl::OkStatus();
  }).IgnoreError();
  return std::string(AsBytes<Signal>(signals));
}

std::optional<std::string> LostSignals(const pb::InputSpec& spec, const pb::GatePlan& plan) {
  const NightSlices tonight = UnpackSlices(plan.slices());
  std::vector<NightSlices> nights;
  for (const pb::Night& night : plan.parent().nights())
    nights.push_back(UnpackSlices(night.slices()));
  std::vector<std::string> lost;
  for (int column = 0; column < SlicedColumns(spec, plan.sample()); ++column) {
    const bool is_items = column == plan.sample().columns_size();
    const std::string name = is_items ? "" : plan.sample().columns(column).name();
    // What moves with the hour predicts on one day and not on the next.
    const pb::ColumnProfile* before = FindColumn(plan.parent().sample(), name);
    if (!is_items && (before == nullptr || before->grouped())) continue;
    const uint32_t key = ColumnKey(spec, column);
    const std::optional<Signal> signal = FindSignal(plan.slices(), key);
    if (!signal || !tonight.contains(key)) continue;
    const ColumnSlices& now = tonight.at(key);
    std::vector<Signal> past;
    for (int night = 0; night < std::ssize(nights); ++night) {
      std::optional<Signal> earlier = FindSignal(plan.parent().nights(night).slices(), key);
      if (!earlier || !nights[night].contains(key)) continue;
      const ColumnSlices& then = nights[night].at(key);
      if (!KeepsMix(then, now) || !KeepsMix(now, then)) continue;
      const double unit = UnitOfSignal(spec, plan.sample(), then.all.mean());
      earlier->size -= static_cast<float>(SignalOfWaned(then, now, unit));
      past.push_back(*earlier);
    }
    if (HasVanished(*signal, past))
      lost.push_back(is_items ? "the lists' items" : "'" + name + "'");
  }
  if (lost.empty()) return std::nullopt;
  return "the labels no longer depend on " + absl::StrJoin(lost, ", ") +
         ", whose values may be on the wrong rows";
}

}  // namespace nightjar
