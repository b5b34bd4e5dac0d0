#include "base/time_spent.h"

#include <array>
#include <atomic>
#include <utility>

namespace nightjar {
namespace {

constexpr std::array kActivityNames = {
    "input",     "parsing",       "numbering", "awaiting_turn", "awaiting_read",
    "computing", "awaiting_save", "yielding",  "network",       "serving",
    "reading",   "merging",       "applying",  "disk"};
static_assert(kActivityNames.size() == static_cast<size_t>(Activity::kDisk) + 1);

std::atomic<Time> counting_since;
std::array<std::atomic<Duration::rep>, kActivityNames.size()> totals;
thread_local std::optional<Activity> current;
thread_local Time current_since;
thread_local std::array<Duration, kActivityNames.size()> own_totals;

// Returns the activity that this ends.
std::optional<Activity> SwitchTo(std::optional<Activity> next) {
  if (counting_since.load(std::memory_order_relaxed) == Time()) return std::nullopt;
  const Time now = Time::clock::now();
  const Duration spent = now - std::exchange(current_since, now);
  if (current) {
    totals[static_cast<size_t>(*current)].fetch_add(spent.count(), std::memory_order_relaxed);
    own_totals[static_cast<size_t>(*current)] += spent;
  }
  return std::exchange(current, next);
}

}  // namespace

void StartCountingTime() { counting_since = Time::clock::now(); }

void VisitTimeSpent(absl::FunctionRef<void(const char*, double)> visit) {
  if (counting_since.load() == Time()) return;
  visit("elapsed", (Time::clock::now() - counting_since.load()) / 1.0s);
  for (size_t i = 0; i < totals.size(); ++i) {
    if (const Duration total{totals[i]}; total > 0s) visit(kActivityNames[i], total / 1.0s);
  }
}

Duration TimeSpentOn(Activity activity) { return own_totals[static_cast<size_t>(activity)]; }

Spending::Spending(Activity activity) : outer_(SwitchTo(activity)) {}

Spending::~Spending() { SwitchTo(outer_); }

}  // namespace nightjar
