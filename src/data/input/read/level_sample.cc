#include "data/input/read/level_sample.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/numbers.h"
#include "base/vectorize.h"
#include "data/input/encode/column_encoder.h"
#include "job/outputs.h"

namespace nightjar {
namespace {

// On top of those that come anyway. Where a model is sure of its clicks, they hold most of what it
// predicts.
constexpr double kExtraClicksPerRow = 1.0 / 8;

// It is followed by a word for each column's feature and each further label, and then by the
// entries' features, their values, and gradients.
struct StoredRow {
  size_t bytes(size_t columns) const {
    if (empty_column > 0) return sizeof *this;
    return sizeof *this + (columns + entries) * sizeof(Feature) + PadTo8(entries * sizeof(float)) +
           PadTo8(gradients * sizeof(float));
  }

  uint64_t id;
  float label;
  float weight;
  float chance;  // Of being drawn.
  uint32_t entries;
  uint32_t place_or_day;  // Its place in the step that draws it. A kept row has its day here.
  float residual = 0;
  uint32_t gradients = 0;
  uint32_t empty_column = 0;  // From 1. If set, this is no row, but the report of an empty value.
};

size_t WordsOfRow(const pb::InputSpec& input) {
  return input.columns_size() + OutputCount(input) - 1;
}

std::pair<uint32_t, Feature> WithEmptyValue(const pb::InputSpec& input, uint32_t column) {
  return {column, EmptyFeatureOf(input, static_cast<int>(column))};
}

NJ_VECTORIZED bool HoldsFeature(std::span<const Feature> features, Feature wanted) {
  uint64_t found = 0;
  for (const Feature feature : features) found |= feature == wanted ? 1 : 0;
  return found != 0;
}

float WeightOf(const Rows& rows, size_t row) {
  return rows.weights.empty() ? 1 : rows.weights[row];
}

// Of the weights, and of the labels times those.
NJ_VECTORIZED std::pair<double, double> SumLabels(const Rows& rows) {
  double weight = 0;
  double clicks = 0;
#pragma omp simd reduction(+ : weight, clicks)
  for (size_t row = 0; row < rows.size(); ++row) {
    weight += WeightOf(rows, row);
    clicks += WeightOf(rows, row) * rows.labels[row];
  }
  return {weight, clicks};
}

struct Chances {
  double Of(float weight, float label) const { return weight * (by_weight + by_click * label); }

  double by_weight;
  double by_click;
};

// `appeals` has what each row counts as, in clicks.
NJ_VECTORIZED void MarkDrawn(const Rows& rows, std::span<const float> appeals, Rows::Run run,
                             Chances chances, uint64_t seed, char* __restrict drawn) {
  const float* labels = appeals.data() + run.first_row;
  const auto mark = [&](auto weight_of) __attribute__((always_inline)) {
    for (size_t i = 0; i < run.rows; ++i) {
      const auto draw = static_cast<int64_t>(Mix64(seed + run.first_id + i) >> 11);
      drawn[i] = static_cast<double>(draw) * 0x1p-53 < chances.Of(weight_of(i), labels[i]) ? 1 : 0;
    }
  };
  if (rows.weights.empty()) return mark([](size_t) { return 1.0F; });
  mark([weights = rows.weights.data() + run.first_row](size_t i) { return weights[i]; });
}

void Store(const Rows& rows, size_t row, uint64_t id, size_t place, float chance, Bytes& sample) {
  const size_t begin = rows.row_ends.empty() || row == 0 ? 0 : rows.row_ends[row - 1];
  const size_t entries = rows.row_ends.empty() ? 0 : rows.row_ends[row] - begin;
  sample.Put(StoredRow{id, rows.labels[row], WeightOf(rows, row), chance,
                       static_cast<uint32_t>(entries), static_cast<uint32_t>(place)});
  for (const std::vector<Feature>& column : rows.columns) sample.Put(column[row]);
  for (const std::vector<float>& labels : rows.further_labels) sample.Put(double{labels[row]});
  sample.Append(AsBytes(std::span(rows.features).subspan(begin, entries)));
  sample.AppendPadded(AsBytes(std::span(rows.values).subspan(begin, entries)));
}

template <typename T>
void TakeArray(ByteReader& stored, size_t count, std::vector<T>& array) {
  const std::span<const T> taken = AsSpan<T>(stored.TakePadded(count * sizeof(T)).value_or(""));
  std::ranges::copy(taken, std::back_inserter(array));
}

}  // namespace

pb::LevelSample PlanLevelSample(const Rows& typical, uint64_t rows, uint32_t epochs,
                                uint32_t shards, uint32_t gradients_of_feature,
                                size_t gradients_of_row) {
  // The level is off by the predictions' relative deviation, usually 1 to 2, over the root of the
  // sample's rows. A small night's own click rate is off by more than that.
  constexpr double kUsualRows = 65536;
  constexpr double kRowsOfAShard = 4096;  // A job with many shards can afford more.
  constexpr double kBytesOfAShard = 32 << 20;
  const auto size = static_cast<double>(std::max<size_t>(typical.size(), 1));
  const auto entries = static_cast<double>(typical.features.size()) / size;
  const double features = static_cast<double>(typical.columns.size()) + entries;
  const double row_bytes =
      sizeof(StoredRow) + features * sizeof(Feature) +
      (entries + features * gradients_of_feature + static_cast<double>(gradients_of_row)) *
          sizeof(float);
  const double wanted = std::clamp(static_cast<double>(rows) / 16, kFewestLevelRows,
                                   std::max(kUsualRows, kRowsOfAShard * shards));
  const auto [weight, clicks] = SumLabels(typical);
  pb::LevelSample plan;
  plan.set_rows(std::min(wanted * epochs, kBytesOfAShard * shards / row_bytes));
  plan.set_weight(weight / size * static_cast<double>(rows * epochs));
  plan.set_clicks(clicks / size * static_cast<double>(rows * epochs));
  return plan;
}

LevelSampler::LevelSampler(const pb::JobSpec& job)
    : plan_(job.level_sample()), tasks_(job.workers()), seed_(Mix64(job.seed() + 1)) {
  for (int output = 1; output < job.input().outputs_size(); ++output) {
    const double taught = plan_.weight() * job.input().outputs(output).known_share();
    further_appeals_.push_back(taught > 0 ? static_cast<float>(plan_.clicks() / taught) : 0);
  }
  for (int column = 0; column < job.averages().columns_size() && !plan_.reread(); ++column) {
    if (job.averages().columns(column).for_empty() &&
        job.input().encodings(column).type() != pb::ColumnEncoding::CROSS) {
      watched_.push_back(WithEmptyValue(job.input(), column));
    }
  }
}

// The rows that teach a further output get as many extra places in the sample as clicks do.
std::span<const float> LevelSampler::FindAppeals(const Rows& rows) {
  if (further_appeals_.empty()) return rows.labels;
  appeals_ = rows.labels;
  for (size_t i = 0; i < further_appeals_.size(); ++i) {
    for (size_t row = 0; row < rows.size(); ++row) {
      appeals_[row] += std::isnan(rows.further_labels[i][row]) ? 0 : further_appeals_[i];
    }
  }
  return appeals_;
}

void LevelSampler::Draw(const Rows& rows, size_t before, Bytes& sample) {
  if (plan_.rows() == 0 || rows.size() == 0) return;
  std::erase_if(watched_, [&](const auto& watched) {
    const auto [column, empty] = watched;
    if (!HoldsFeature(rows.columns[column], empty)) return false;
    sample.Put(StoredRow{.id = column, .empty_column = column + 1});
    return true;
  });
  const auto [weight, clicks] = SumLabels(rows);
  weight_seen_ += weight;
  clicks_seen_ += clicks;
  constexpr double kTiny = 1e-30;
  const double by_weight = plan_.rows() / std::max({plan_.weight(), tasks_ * weight_seen_, kTiny});
  const double by_click =
      kExtraClicksPerRow * plan_.rows() / std::max({plan_.clicks(), tasks_ * clicks_seen_, kTiny});
  const Chances chances{by_weight, by_click};
  const std::span<const float> appeals = FindAppeals(rows);
  for (const Rows::Run& run : rows.runs) {
    std::string drawn(run.rows, 0);
    MarkDrawn(rows, appeals, run, chances, seed_, drawn.data());
    for (size_t i = drawn.find(1); i != drawn.npos; i = drawn.find(1, i + 1)) {
      const size_t row = run.first_row + i;
      const double chance = std::min(chances.Of(WeightOf(rows, row), appeals[row]), 1.0);
      Store(rows, row, run.first_id + i, before + row, static_cast<float>(chance), sample);
    }
  }
}

void VisitDrawn(const pb::InputSpec& spec, ByteView sample,
                absl::FunctionRef<void(size_t row)> visit) {
  while (const std::optional<StoredRow> row = ByteReader(sample).Take<StoredRow>()) {
    if (row->empty_column == 0) visit(row->place_or_day);
    sample.remove_prefix(row->bytes(WordsOfRow(spec)));
  }
}

void KeepDrawn(const pb::InputSpec& spec, std::span<const float> residuals,
               std::span<const uint32_t> days, ByteView sample,
               absl::FunctionRef<void(size_t row, std::vector<float>&)> add_gradients,
               absl::FunctionRef<void(uint64_t id, ByteView row)> keep) {
  std::vector<float> gradients;
  Bytes whole;
  for (ByteReader reader(sample); std::optional<StoredRow> row = reader.Take<StoredRow>();) {
    if (row->empty_column > 0) {
      keep(row->id, AsBytes(std::span<const StoredRow>(&*row, 1)));
      continue;
    }
    const ByteView features =
        reader.TakePadded(row->bytes(WordsOfRow(spec)) - sizeof *row).value_or("");
    gradients.clear();
    const uint32_t place = row->place_or_day;
    add_gradients(place, gradients);
    row->residual = residuals[place];
    row->place_or_day = days.empty() ? 0 : days[place];
    row->gradients = gradients.size();
    whole.Resize(0);
    whole.Put(*row);
    whole.Append(features);
    whole.AppendPadded(AsBytes<float>(gradients));
    keep(row->id, whole.view());
  }
}

absl::StatusOr<SampledRows> SampledRows::Join(const pb::JobSpec& job, ByteView sample) {
  SampledRows joined;
  joined.columns_ = job.input().columns_size();
  joined.further_labels_ = OutputCount(job.input()) - 1;
  joined.has_residuals_ = !job.level_sample().reread();
  // `deep` draws in its last epoch only, but a job that release 0.5.0 began draws in each.
  const bool last_epoch_only = job.model() == pb::JobSpec::DEEP;
  absl::flat_hash_map<uint64_t, size_t> places;
  while (!sample.empty()) {
    const std::optional<StoredRow> stored = ByteReader(sample).Take<StoredRow>();
    const size_t bytes = stored ? stored->bytes(WordsOfRow(job.input())) : 0;
    if (!stored || bytes > sample.size()) {
      return absl::DataLossError("a row of the level sample is cut short");
    }
    if (stored->empty_column > 0) {
      if (stored->empty_column <= joined.columns_) {
        joined.empties_.push_back(WithEmptyValue(job.input(), stored->empty_column - 1));
      }
      sample.remove_prefix(bytes);
      continue;
    }
    const auto [place, is_new] = places.try_emplace(stored->id, joined.rows_.size());
    if (is_new) joined.rows_.push_back({stored->chance, {}});
    Joined& row = joined.rows_[place->second];
    row.chance = std::min(row.chance, stored->chance);
    if (last_epoch_only) row.stored.clear();
    row.stored.push_back(sample.substr(0, bytes));
    sample.remove_prefix(bytes);
  }
  // Chances fall where the plan's estimate was too low. A row is then complete with its lowest.
  const size_t epochs = joined.has_residuals_ && !last_epoch_only ? std::max(job.epochs(), 1U) : 1;
  std::erase_if(joined.rows_, [&](const Joined& row) { return row.stored.size() != epochs; });
  if (!joined.empties_.empty() && !joined.rows_.empty()) {
    joined.rows_.push_back({1, joined.rows_.front().stored, true});
  }
  return joined;
}

bool SampledRows::Take(size_t most, Rows& rows) {
  rows.clear();
  rows.columns.resize(columns_);
  rows.further_labels.resize(further_labels_);
  for (; rows.size() < most && taken_ < rows_.size(); ++taken_) {
    const Joined& row = rows_[taken_];
    ByteReader reader(row.stored.front());
    const auto stored = reader.Take<StoredRow>().value_or(StoredRow{});
    for (std::vector<Feature>& column : rows.columns) TakeArray(reader, 1, column);
    for (std::vector<float>& labels : rows.further_labels) {
      labels.push_back(static_cast<float>(reader.Take<double>().value_or(NAN)));
    }
    TakeArray(reader, stored.entries, rows.features);
    TakeArray(reader, stored.entries, rows.values);
    rows.row_ends.push_back(rows.features.size());
    rows.runs.push_back({rows.size(), 1, stored.id});
    rows.days.push_back(stored.place_or_day);
    rows.labels.push_back(stored.label);
    constexpr float kNextToNothing = 1e-6F;
    const float scale = row.shows_empties ? kNextToNothing : 1;
    if (row.shows_empties) {
      for (const auto& [column, empty] : empties_) rows.columns[column].back() = empty;
    }
    rows.weights.push_back(scale * stored.weight / row.chance);
    rows.chances.push_back(row.chance);
    for (size_t epoch = 0; has_residuals_ && epoch < row.stored.size(); ++epoch) {
      const ByteView bytes = row.stored[epoch];
      const auto trained = ByteReader(bytes).Take<StoredRow>().value_or(StoredRow{});
      rows.residuals.push_back(scale * trained.residual);
      ByteReader end(bytes.substr(bytes.size() - PadTo8(trained.gradients * sizeof(float))));
      TakeArray(end, trained.gradients, rows.gradients);
    }
  }
  return rows.size() > 0;
}

}  // namespace nightjar
