// The yardstick for quality: AdaGrad that updates after every row, with nothing stale, batched or
// rounded. It shares only the parser with the product. Every combination of the settings is
// trained, and the last line of output is the best one's, as JSON.

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_format.h>

#include <cmath>
#include <deque>
#include <future>
#include <iostream>
#include <random>

#include "base/vectorize.h"
#include "fresh_clicks.h"

namespace nightjar {
namespace {

struct Settings {
  float rate = 0;
  float beta = 0;
  float l2 = 0;  // This and the rank are for factorization.
  int rank = 0;
  float factor_rate = 0;  // The rest is for a factorization machine.
  float factor_beta = 0;
  float pair_rate = 0;
  float pair_weight = 0;  // At the start.
  uint32_t least_count = 0;
};

// Sums over held-out rows.
struct Tally {
  double rows = 0;
  double loss = 0;
  double predicted = 0;
  double real = 0;
  std::vector<float> predictions;

  void Add(double row_loss, double prediction, double label) {
    rows += 1;
    loss += row_loss;
    predicted += prediction;
    real += label;
    predictions.push_back(static_cast<float>(prediction));
  }

  // The log loss, had the bias suited the held-out rows.
  double RecalibratedLoss() const {
    double shift = 0;
    double change = 0;
    for (int round = 0; round < 6; ++round) {  // Newton's method.
      const double factor = std::exp(shift);
      double gradient = -real;
      double curvature = 1e-9;
      change = -shift * real;
      for (const double before : predictions) {
        const double norm = 1 + before * (factor - 1);
        const double chance = before * factor / norm;
        change += std::log(norm);
        gradient += chance;
        curvature += chance * (1 - chance);
      }
      shift -= std::clamp(gradient / curvature, -1.0, 1.0);
    }
    return (loss + change) / rows;
  }
};

struct Weight {
  float value = 0;
  float squares = 0;

  void Update(float gradient, const Settings& settings) {
    squares += gradient * gradient;
    value -= gradient / (settings.beta + std::sqrt(squares) / settings.rate);
  }
};

class Logistic {
 public:
  Logistic(const Settings& settings, uint64_t rows)
      : settings_(settings), table_(std::min<uint64_t>(std::bit_ceil(64 * rows), 1 << 26)) {}

  // Learns from the row, or adds its log loss to `held_out`. `term` is added to its margin.
  // Returns the derivative of its loss.
  float Visit(const Rows& rows, size_t row, Tally* held_out, float term = 0) {
    entries_.assign({{&bias_, 1}});
    for (const auto& column : rows.columns) {
      __builtin_prefetch(At(column[std::min(row + 4, rows.size() - 1)]));
      entries_.emplace_back(At(column[row]), 1);
    }
    if (!rows.row_ends.empty()) {
      for (size_t i = row == 0 ? 0 : rows.row_ends[row - 1]; i < rows.row_ends[row]; ++i) {
        entries_.emplace_back(At(rows.features[i]), rows.values[i]);
      }
    }
    double margin = term;
    for (const auto& [weight, x] : entries_) margin += weight->value * x;
    const double chance = 1 / (1 + std::exp(-margin));
    const float label = rows.labels[row];
    if (held_out != nullptr) {
      held_out->Add(std::log1p(std::exp(label > 0 ? -margin : margin)), chance, label);
      return 0;
    }
    const float error = static_cast<float>(chance) - label;
    const float importance = rows.weights.empty() ? 1 : rows.weights[row];
    for (const auto& [weight, x] : entries_) weight->Update(importance * error * x, settings_);
    return importance * error;
  }

 private:
  Weight* At(Feature feature) { return &table_[feature & (table_.size() - 1)]; }

  Settings settings_;
  std::vector<Weight> table_;
  Weight bias_;
  std::vector<std::pair<Weight*, float>> entries_;
};

// For rows of columns only. With a pair rate of 0 it is the plain form, without field weights.
class Machine {
 public:
  Machine(const Settings& settings, uint64_t rows)
      : linear_(settings, rows),
        settings_(settings),
        of_factors_{.rate = settings.factor_rate, .beta = settings.factor_beta},
        of_pairs_{.rate = settings.pair_rate, .beta = settings.factor_beta} {
    if (settings.rank != kRank) throw std::runtime_error("--model fm needs --rank 8");
  }

  NJ_VECTORIZED void Visit(const Rows& rows, size_t row, Tally* held_out) {
    const size_t fields = rows.columns.size();
    pairs_.resize(fields * fields, {.value = settings_.pair_weight});
    found_.clear();
    for (const auto& column : rows.columns) found_.push_back(At(column[row], held_out == nullptr));
    own_.assign(fields, {});
    for (size_t f = 0; f < fields; ++f) {
      for (int k = 0; found_[f] != nullptr && k < kRank; ++k) own_[f][k] = (*found_[f])[k].value;
    }
    others_.assign(fields, {});
    products_.resize(fields * fields);
    float term = 0;
    for (size_t f = 0; f < fields; ++f) {
      for (size_t g = 0; g < f; ++g) {
        const float weight = pairs_[f * fields + g].value;
        float product = 0;
#pragma omp simd reduction(+ : product)
        for (int k = 0; k < kRank; ++k) {
          product += own_[f][k] * own_[g][k];
          others_[f][k] += weight * own_[g][k];
          others_[g][k] += weight * own_[f][k];
        }
        term += weight * (products_[f * fields + g] = product);
      }
    }
    const float error = linear_.Visit(rows, row, held_out, term);
    for (size_t f = 0; held_out == nullptr && f < fields; ++f) {
      for (int k = 0; found_[f] != nullptr && k < kRank; ++k) {
        (*found_[f])[k].Update(error * others_[f][k] + settings_.l2 * own_[f][k], of_factors_);
      }
      for (size_t g = 0; of_pairs_.rate > 0 && g < f; ++g) {
        pairs_[f * fields + g].Update(error * products_[f * fields + g], of_pairs_);
      }
    }
  }

 private:
  static constexpr int kRank = 8;
  using Vector = std::array<float, kRank>;
  using Factors = std::array<Weight, kRank>;
  struct Seen {
    uint32_t count = 0;
    Factors* factors = nullptr;
  };

  // Null until the feature has been seen often enough.
  Factors* At(Feature feature, bool counts) {
    Seen& seen = seen_[feature];
    if (counts && ++seen.count == settings_.least_count) {
      seen.factors = &factors_.emplace_back();
      for (Weight& factor : *seen.factors) factor.value = noise_(random_);
    }
    return seen.factors;
  }

  Logistic linear_;
  Settings settings_;
  Settings of_factors_;
  Settings of_pairs_;
  absl::flat_hash_map<Feature, Seen> seen_;
  std::deque<Factors> factors_;
  std::vector<Weight> pairs_;
  std::mt19937 random_;
  std::normal_distribution<float> noise_{0, 0.01F};
  std::vector<Factors*> found_;  // The rest is about the row in hand.
  std::vector<Vector> own_;
  std::vector<Vector> others_;
  std::vector<float> products_;
};

class Factorization {
 public:
  Factorization(const Settings& settings, uint64_t /*rows*/) : settings_(settings) {}

  // Learns from the row, or adds its squared error to `held_out`.
  void Visit(const Rows& rows, size_t row, Tally* held_out) {
    Weight* user = At(rows.columns[0][row]);
    Weight* item = At(rows.columns[1][row]);
    const float label = rows.labels[row];
    if (held_out == nullptr) mean_ += (label - mean_) / ++seen_;
    float error = static_cast<float>(mean_) + user[0].value + item[0].value - label;
    for (int k = 1; k <= settings_.rank; ++k) error += user[k].value * item[k].value;
    if (held_out != nullptr) return held_out->Add(error * error, label + error, label);
    user[0].Update(error, settings_);
    item[0].Update(error, settings_);
    for (int k = 1; k <= settings_.rank; ++k) {
      const float user_gradient = error * item[k].value + settings_.l2 * user[k].value;
      item[k].Update(error * user[k].value + settings_.l2 * item[k].value, settings_);
      user[k].Update(user_gradient, settings_);
    }
  }

 private:
  // A bias, then factors.
  Weight* At(Feature id) {
    std::vector<Weight>& row = rows_[id];
    if (row.empty()) row.emplace_back();
    while (std::ssize(row) <= settings_.rank) row.push_back({.value = noise_(random_)});
    return row.data();
  }

  Settings settings_;
  absl::flat_hash_map<Feature, std::vector<Weight>> rows_;
  double mean_ = 0;
  double seen_ = 0;
  std::mt19937 random_;
  std::normal_distribution<float> noise_{0, 0.1F};
};

template <typename Learner>
Tally TrainAndScore(const DataSet& data, const FreshClicks& fresh, const Settings& settings,
                    int epochs) {
  Learner learner(settings, std::max(data.train().estimated_rows, fresh.rows));
  const auto learn = [&](const Rows& rows) {
    for (size_t row = 0; row < rows.size(); ++row) learner.Visit(rows, row, nullptr);
  };
  constexpr uint32_t kFreshRows = 16'384;
  for (uint64_t first = 0; first < fresh.rows; first += kFreshRows) {
    fresh.Read(data.train().spec, first, kFreshRows, learn);
  }
  for (int epoch = 0; fresh.rows == 0 && epoch < epochs; ++epoch) ReadAll(data.train(), learn);
  Tally tally;
  ReadAll(data.test(), [&](const Rows& rows) {
    for (size_t row = 0; row < rows.size(); ++row) learner.Visit(rows, row, &tally);
  });
  return tally;
}

void Tune(const DataSet& data, const FreshClicks& fresh, const std::vector<Settings>& grid,
          int epochs) {
  auto run = data.ratings() ? TrainAndScore<Factorization> : TrainAndScore<Logistic>;
  if (data.model() == pb::JobSpec::FM) run = TrainAndScore<Machine>;
  std::vector<std::future<Tally>> tallies;
  for (const Settings& settings : grid) {
    tallies.push_back(
        std::async(std::launch::async, run, std::cref(data), std::cref(fresh), settings, epochs));
  }
  std::multimap<double, std::string, std::greater<>> lines;
  for (size_t i = 0; i < grid.size(); ++i) {
    const Tally tally = tallies[i].get();
    const double mean = tally.loss / tally.rows;
    const double loss = data.ratings() ? std::sqrt(mean) : mean;
    lines.emplace(
        loss,
        absl::StrFormat(R"({"%s": %.6f, "calibration": %.4f, "rate": %g, "beta": %g, "l2": %g, )"
                        R"("factor_rate": %g, "pair_rate": %g, "recalibrated": %.6f})",
                        data.ratings() ? "rmse" : "logloss", loss, tally.predicted / tally.real,
                        grid[i].rate, grid[i].beta, grid[i].l2, grid[i].factor_rate,
                        grid[i].pair_rate, data.ratings() ? loss : tally.RecalibratedLoss()));
  }
  for (const auto& [loss, line] : lines) std::cout << line << '\n';
}

int Main(int argc, char** argv) {
  CLI::App app("Sequential AdaGrad: factorization for ratings, else --model");
  DataSet data;
  std::vector<float> rates = {0.05F, 0.1F, 0.2F};
  std::vector<float> betas = {5, 15};
  std::vector<float> l2s = {0};
  std::vector<float> factor_rates = {0.1F};
  std::vector<float> pair_rates = {0.1F};
  Settings settings{.rank = 8, .factor_beta = 1, .pair_weight = 0.1F, .least_count = 20};
  int epochs = 1;
  FreshClicks fresh;
  data.AddOptions(app);
  fresh.AddOptions(app);
  app.add_option("--rates", rates)->delimiter(',');
  app.add_option("--betas", betas)->delimiter(',');
  app.add_option("--l2s", l2s)->delimiter(',');
  app.add_option("--rank", settings.rank);
  app.add_option("--factor-rates", factor_rates)->delimiter(',');
  app.add_option("--factor-beta", settings.factor_beta);
  app.add_option("--pair-rates", pair_rates)->delimiter(',');
  app.add_option("--pair-weight", settings.pair_weight);
  app.add_option("--least-count", settings.least_count, "Of a feature that has factors");
  app.add_option("--epochs", epochs);
  CLI11_PARSE(app, argc, argv);
  data.Survey();
  std::vector<Settings> grid = {settings};
  const auto vary = [&](float Settings::*setting, const std::vector<float>& values) {
    for (const Settings& base : std::exchange(grid, {})) {
      for (const float value : values) grid.emplace_back(base).*setting = value;
    }
  };
  vary(&Settings::rate, rates);
  vary(&Settings::beta, betas);
  vary(&Settings::l2, l2s);
  vary(&Settings::factor_rate, factor_rates);
  vary(&Settings::pair_rate, pair_rates);
  Tune(data, fresh, grid, epochs);
  return 0;
}

}  // namespace
}  // namespace nightjar

int main(int argc, char** argv) try {
  return nightjar::Main(argc, argv);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
