// Measures how far WeightReplay is off for a weight that only a few other rows share.
//
// The replay takes those rows for an even stream, and knows only their squares. Over several epochs
// it matters whether they were one click or four other rows, since a penalty acts once for each
// row. So rows of the sample are dealt to trial weights, which are trained with and without one
// more row, and the replay is compared with the result. See
// journal/bugs/penalised-epochs-miscalibrate.md.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "learn/models/lr/tonights_shares.h"
#include "learn/models/lr/weight_replay.h"

namespace nightjar {

// For features whose value is 1. Use: Count every entry of the sample, and then ask for Correction.
class ReplayErrors {
 public:
  // All must outlive it.
  ReplayErrors(const Rows& sample, const WeightReplay& replay, const TonightsShares& tonight);

  // `squares` are those of a weight that `row` has trained.
  void Count(size_t row, float squares);
  // What to add to the replay's answer for such a weight.
  float Correction(const Adagrad& rule, size_t row, float squares);

 private:
  // The numbers of other rows that are tried. More are as good as an even stream.
  static constexpr std::array<size_t, 8> kCounts = {1, 2, 3, 4, 6, 10, 16, 32};
  static constexpr size_t kBins = 512;  // Of the other rows' squares: two for each power of two.
  using ByCount = std::array<double, kCounts.size()>;
  using Dealt = std::array<size_t, kCounts.back()>;
  using Corrections = std::map<size_t, std::vector<float>>;  // By kind of row, and by bin.

  std::span<const float> Residuals(size_t row) const {
    return std::span(sample_.residuals).subspan(row * epochs_, epochs_);
  }
  size_t KindOfRow(size_t row) const;
  // Nothing if the row is alone, or among many.
  std::optional<size_t> BinOfOthers(size_t row, float squares) const;
  double Draw();
  Dealt Deal();
  ByCount FindShares();
  std::vector<float> Measure(const Adagrad& rule, std::span<const size_t> rows);

  const Rows& sample_;
  const WeightReplay& replay_;
  const TonightsShares& tonight_;
  const size_t epochs_;
  std::vector<float> squares_;  // By row: of its residuals.
  std::vector<double> ends_;    // By row: the night's rows that it and all before stand for.
  std::map<size_t, std::vector<size_t>> of_kind_;
  std::vector<double> counted_;  // By bin.
  std::optional<ByCount> shares_;
  std::map<std::array<float, 4>, Corrections> by_rule_;  // Most matrices have the same.
  uint64_t draws_ = 0;
};

}  // namespace nightjar
