// Keeps a model's formulas between scorers, so that a caller who makes a scorer for each request
// pays neither for the formula's tables nor for its working memory again.
#pragma once

#include <array>
#include <atomic>

#include "learn/models/formula.h"

namespace nightjar {

// Thread-safe. It has no lock, which a forked child might find held.
class FormulaPool {
 public:
  // The arguments must last until the last Take. A given `first` must be able to Share.
  FormulaPool(const pb::JobSpec& job, std::span<const ServedMatrix> matrices,
              std::unique_ptr<Formula> first = nullptr)
      : job_(job), matrices_(matrices), first_(first ? std::move(first) : Make()) {}
  FormulaPool(const FormulaPool&) = delete;
  FormulaPool& operator=(const FormulaPool&) = delete;
  ~FormulaPool() {
    for (const std::atomic<Formula*>& place : idle_) delete place.load();
  }

  const Formula& first() const { return *first_; }

  std::unique_ptr<Formula> Take() {
    for (std::atomic<Formula*>& place : idle_) {
      if (place == nullptr) continue;
      if (Formula* idle = place.exchange(nullptr)) return std::unique_ptr<Formula>(idle);
    }
    std::unique_ptr<Formula> shared = first_->Share();
    return shared ? std::move(shared) : Make();
  }

  void GiveBack(std::unique_ptr<Formula> formula) {
    for (std::atomic<Formula*>& place : idle_) {
      if (place == nullptr) formula.reset(place.exchange(formula.release()));
      if (!formula) return;
    }
  }

 private:
  std::unique_ptr<Formula> Make() const { return FormulaOf(job_.model())->make(job_, matrices_); }

  const pb::JobSpec& job_;
  const std::span<const ServedMatrix> matrices_;
  const std::unique_ptr<const Formula> first_;
  std::array<std::atomic<Formula*>, 64> idle_{};
};

}  // namespace nightjar
