#include "learn/calibration/telling_entries.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "data/input/encode/feature_hash.h"

namespace nightjar {
namespace {

size_t FirstEntryOf(const Rows& rows, size_t row) { return row == 0 ? 0 : rows.row_ends[row - 1]; }

// Whether each day's number is a step further from the first. A weekly wave can do that for four.
bool IsTrend(std::span<const double> numbers) {
  constexpr double kLeastShareOfStep = 0.01;
  if (numbers.size() <= 4) return false;
  const double way = numbers.back() - numbers.front();
  const auto stays = [&](double one, double next) {
    return (next - one) * way <= kLeastShareOfStep * way * way;
  };
  return std::ranges::adjacent_find(numbers, stays) == numbers.end();
}

// The variance of some numbers, and how much of it lies within their groups.
class GroupedVariance {
 public:
  void AddGroup(double count, double sum, double squares) {
    if (count < 4) return;  // One odd row would explain itself.
    ++groups_;
    count_ += count;
    sum_ += sum;
    squares_ += squares;
    within_ += squares - sum * sum / count;
  }

  bool IsExplainedByGroups() const {
    constexpr double kMostWithin = 0.1;
    constexpr double kFewestFreeRows = 16;
    const double all = squares_ - sum_ * sum_ / count_;
    return count_ - groups_ >= kFewestFreeRows && all > 1e-9 * squares_ &&
           within_ / (count_ - groups_) < kMostWithin * all / count_;
  }

 private:
  double groups_ = 0;
  double count_ = 0;
  double sum_ = 0;
  double squares_ = 0;
  double within_ = 0;
};

}  // namespace

TellingEntries::TellingEntries(const Rows& rows, std::span<const uint32_t> places,
                               const YoungWeek& week)
    : rows_(rows) {
  if (rows.features.empty()) return;
  absl::flat_hash_set<uint64_t> seen;
  for (size_t row = 0; row < rows.size(); ++row) {
    uint64_t hash = 0;
    for (const auto& column : rows.columns) hash = HashWord(hash, column[row]);
    for (size_t at = FirstEntryOf(rows, row); at < rows.row_ends[row]; ++at)
      hash = HashWord(hash, rows.features[at] ^ std::bit_cast<uint32_t>(rows.values[at]));
    if (seen.insert(hash).second) distinct_.push_back(row);
  }
  for (const uint32_t place : places)
    FindTelling(place, place == week.place ? week.weekdays : std::span<const Feature>());
}

void TellingEntries::FindTelling(uint32_t place, std::span<const Feature> days_in_order) {
  constexpr double kFewestRows = 8;
  struct Sums {
    double rows = 0;
    double numbers = 0;
    double squares = 0;
    size_t last_row = SIZE_MAX;  // A list may repeat an item.
  };
  std::map<Feature, double> sizes;  // By value.
  absl::flat_hash_map<Feature, std::map<Feature, Sums>> entries;
  for (const size_t row : distinct_) {
    const Feature value = rows_.columns[place][row];
    ++sizes[value];
    for (size_t at = FirstEntryOf(rows_, row); at < rows_.row_ends[row]; ++at) {
      Sums& sums = entries[rows_.features[at]][value];
      const double number = rows_.values[at];
      if (sums.last_row != row)
        sums = {sums.rows + 1, sums.numbers + number, sums.squares + number * number, row};
    }
  }
  for (const auto& [entry, by_value] : entries) {
    double rows = 0;
    GroupedVariance numbers;
    for (const auto& [value, sums] : by_value) {
      rows += sums.rows;
      numbers.AddGroup(sums.rows, sums.numbers, sums.squares);
    }
    if (rows < kFewestRows) continue;
    GroupedVariance presence;
    for (const auto& [value, size] : sizes) {
      const double having = by_value.contains(value) ? by_value.at(value).rows : 0;
      presence.AddGroup(size, having, having);
    }
    std::vector<double> means;
    for (const Feature day : days_in_order) {
      if (by_value.contains(day)) means.push_back(by_value.at(day).numbers / by_value.at(day).rows);
    }
    if (presence.IsExplainedByGroups() || (numbers.IsExplainedByGroups() && !IsTrend(means)))
      telling_.try_emplace(entry, Telling{place, presence.IsExplainedByGroups()});
  }
}

bool TellingEntries::Tell(uint32_t place) const {
  return std::ranges::any_of(telling_, [&](const auto& own) { return own.second.place == place; });
}

const TellingEntries::Telling* TellingEntries::Find(Feature entry, uint32_t place) const {
  const auto found = telling_.find(entry);
  return found != telling_.end() && found->second.place == place ? &found->second : nullptr;
}

// A vector's numbers must stay together, so a number is replaced where it stands.
void TellingEntries::GiveValue(uint32_t place, Feature value, Rows& rows) const {
  std::ranges::fill(rows.columns[place], value);
  if (!Tell(place)) return;
  std::vector<size_t> donors = distinct_;
  std::erase_if(donors, [&](size_t row) { return rows_.columns[place][row] != value; });
  if (donors.empty()) return;
  Rows given;
  const auto append = [&](Feature entry, float number) {
    given.features.push_back(entry);
    given.values.push_back(number);
  };
  absl::flat_hash_map<Feature, float> numbers;
  for (size_t row = 0; row < rows.size(); ++row) {
    const size_t donor = donors[row % donors.size()];
    numbers.clear();
    for (size_t at = FirstEntryOf(rows_, donor); at < rows_.row_ends[donor]; ++at) {
      const Telling* telling = Find(rows_.features[at], place);
      if (telling == nullptr) continue;
      if (telling->by_presence) append(rows_.features[at], rows_.values[at]);
      numbers[rows_.features[at]] = rows_.values[at];
    }
    for (size_t at = FirstEntryOf(rows, row); at < rows.row_ends[row]; ++at) {
      const Telling* telling = Find(rows.features[at], place);
      if (telling != nullptr && telling->by_presence) continue;
      const auto number = numbers.find(rows.features[at]);
      append(rows.features[at], number == numbers.end() ? rows.values[at] : number->second);
    }
    given.row_ends.push_back(given.features.size());
  }
  rows.row_ends = std::move(given.row_ends);
  rows.features = std::move(given.features);
  rows.values = std::move(given.values);
}

}  // namespace nightjar
