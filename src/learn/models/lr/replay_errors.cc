#include "learn/models/lr/replay_errors.h"

#include <algorithm>
#include <bit>

#include "base/numbers.h"

namespace nightjar {
namespace {

size_t HalfOctave(float squares) { return (std::bit_cast<uint32_t>(squares) & INT32_MAX) >> 22; }

// What a row's `residual` becomes if its margin rises by `change`.
float ResidualAfter(const Rows& sample, size_t row, float residual, float change) {
  const float before = PredictionBehind(sample, row, residual);
  const float raised = before * std::exp(Saturate(change, 30));
  return residual + OwnWeight(sample, row) * (raised / (1 - before + raised) - before);
}

struct TrialWeight {
  void Learn(float gradient) {
    rule.shrinks() ? rule.FoldOne<true>(gradient, unshrunk, squares)
                   : rule.FoldOne<false>(gradient, unshrunk, squares);
    value = rule.shrinks() ? unshrunk - Saturate(unshrunk, rule.l1() / rule.Divisor(squares))
                           : unshrunk;
  }

  const Adagrad& rule;
  float value = 0;
  float unshrunk = 0;
  float squares = 0;
};

}  // namespace

ReplayErrors::ReplayErrors(const Rows& sample, const WeightReplay& replay,
                           const TonightsShares& tonight)
    : sample_(sample),
      replay_(replay),
      tonight_(tonight),
      epochs_(sample.residuals.size() / sample.size()),
      counted_(kBins) {
  double rows = 0;
  for (size_t row = 0; row < sample.size(); ++row) {
    squares_.push_back(SumOfSquares(Residuals(row)));
    ends_.push_back(rows += 1 / sample.chances[row]);
    of_kind_[KindOfRow(row)].push_back(row);
  }
}

// Rows of one kind pull a weight the same way, and about as hard.
size_t ReplayErrors::KindOfRow(size_t row) const {
  return HalfOctave(squares_[row]) / 2 * 2 + (Residuals(row)[0] > 0 ? 1 : 0);
}

std::optional<size_t> ReplayErrors::BinOfOthers(size_t row, float squares) const {
  const float rest = squares - squares_[row];
  const bool has_few =
      rest > kLostInRounding * squares && replay_.OthersOf(rest, 0).rows < kCounts.back();
  return has_few ? std::optional(HalfOctave(rest)) : std::nullopt;
}

void ReplayErrors::Count(size_t row, float squares) {
  if (const auto bin = BinOfOthers(row, squares)) counted_[*bin] += 1 / sample_.chances[row];
}

double ReplayErrors::Draw() { return static_cast<double>(Mix64(++draws_) >> 11) * 0x1p-53; }

ReplayErrors::Dealt ReplayErrors::Deal() {
  Dealt dealt{};
  for (size_t& row : dealt) {
    const double place = Draw() * ends_.back();
    row = std::ranges::lower_bound(ends_, place) - ends_.begin();
  }
  return dealt;
}

// How common each number of other rows must be to give the counted squares, by expectation
// maximization.
ReplayErrors::ByCount ReplayErrors::FindShares() {
  constexpr int kDeals = 2048;
  constexpr int kRounds = 30;
  std::vector<ByCount> likelihoods(kBins);
  for (int deal = 0; deal < kDeals; ++deal) {
    const Dealt dealt = Deal();
    float squares = 0;
    for (size_t i = 0, count = 0; i < kCounts.size(); ++i) {
      while (count < kCounts[i]) squares += squares_[dealt[count++]];
      ++likelihoods[HalfOctave(squares)][i];
    }
  }
  ByCount shares{};
  shares.fill(1);
  for (int round = 0; round < kRounds; ++round) {
    ByCount next{};
    for (size_t bin = 0; bin < kBins; ++bin) {
      const ByCount& own = likelihoods[bin];
      const double all = std::inner_product(own.begin(), own.end(), shares.begin(), 0.0);
      for (size_t i = 0; i < next.size() && all > 0; ++i) {
        next[i] += counted_[bin] * shares[i] * own[i] / all;
      }
    }
    shares = next;
  }
  return shares;
}

// The level is a mean of predictions, so it is the mean odds that must agree, not the mean weights.
std::vector<float> ReplayErrors::Measure(const Adagrad& rule, std::span<const size_t> rows) {
  if (!shares_) shares_ = FindShares();
  const ByCount shares = *shares_;
  const size_t deals = std::clamp<size_t>(4096 / epochs_, 16, 512);
  std::vector<double> true_odds(kBins);
  std::vector<double> replayed_odds(kBins);
  for (size_t deal = 0; deal < deals; ++deal) {
    const size_t row = rows[deal * rows.size() / deals];
    const Dealt dealt = Deal();
    for (size_t i = 0; i < kCounts.size(); ++i) {
      TrialWeight with{rule};
      TrialWeight without{rule};
      const auto learn = [&](std::span<const size_t> others, size_t epoch) {
        for (const size_t other : others) {
          const float residual = Residuals(other)[epoch];
          without.Learn(ResidualAfter(sample_, other, residual, without.value - with.value));
          with.Learn(residual);
        }
      };
      std::span others(dealt.data(), kCounts[i]);
      float rest = 0;
      for (const size_t other : others) rest += squares_[other];
      const float tonight = tonight_.Of(rest);
      size_t earlier = 0;
      for (size_t other = 0; other < others.size() && tonight < 1; ++other)
        earlier += Draw() < tonight ? 0 : 1;
      for (size_t epoch = 0; epoch < epochs_; ++epoch) learn(others.first(earlier), epoch);
      others = others.subspan(earlier);
      const size_t place = deal % (others.size() + 1);
      for (size_t epoch = 0; epoch < epochs_; ++epoch) {
        learn(others.first(place), epoch);
        with.Learn(Residuals(row)[epoch]);
        learn(others.subspan(place), epoch);
      }
      const std::optional<size_t> bin = BinOfOthers(row, with.squares);
      if (!bin) continue;
      const double replayed =
          replay_.Without(rule, with.value, with.squares, Residuals(row), 1, 1, tonight);
      true_odds[*bin] += shares[i] * std::exp(double{without.value});
      replayed_odds[*bin] += shares[i] * std::exp(replayed);
    }
  }
  std::vector<float> corrections(kBins);
  for (size_t bin = 0; bin < kBins; ++bin) {
    const double correction = std::log(true_odds[bin]) - std::log(replayed_odds[bin]);
    if (std::isfinite(correction)) corrections[bin] = static_cast<float>(correction);
  }
  return corrections;
}

float ReplayErrors::Correction(const Adagrad& rule, size_t row, float squares) {
  const std::optional<size_t> bin = BinOfOthers(row, squares);
  if (!bin) return 0;
  Corrections& of_rule = by_rule_[{rule.l1(), rule.l2(), rule.Divisor(0), rule.Divisor(1)}];
  std::vector<float>& corrections = of_rule[KindOfRow(row)];
  if (corrections.empty()) corrections = Measure(rule, of_kind_[KindOfRow(row)]);
  return corrections[*bin];
}

}  // namespace nightjar
