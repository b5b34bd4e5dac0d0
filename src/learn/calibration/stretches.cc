#include "learn/calibration/stretches.h"

#include <algorithm>
#include <set>

namespace nightjar {

int PlaceOfColumn(const pb::InputSpec& input, const std::string& name) {
  return static_cast<int>(std::ranges::find(input.columns(), name) - input.columns().begin());
}

const pb::ColumnShares* SharesIn(const pb::Stretch& stretch, const std::string& column) {
  const auto found = std::ranges::find(stretch.columns(), column, &pb::ColumnShares::column);
  return found == stretch.columns().end() ? nullptr : &*found;
}

double ShareOf(const pb::ColumnShares& column, Feature feature) {
  const auto place = std::ranges::find(column.features(), feature) - column.features().begin();
  return place < column.shares_size() ? column.shares(static_cast<int>(place)) : 0;
}

std::map<Feature, int> CountTurns(const Stretches& stretches, const std::string& column) {
  std::map<Feature, int> turns;
  std::set<Feature> missed;
  const pb::ColumnShares* before = nullptr;
  for (const pb::Stretch& stretch : stretches) {
    const pb::ColumnShares* now = SharesIn(stretch, column);
    if (now == nullptr) continue;
    for (const Feature feature : now->features()) {
      if (before != nullptr && ShareOf(*before, feature) > 0) continue;
      ++turns[feature];
      if (before != nullptr) missed.insert(feature);
    }
    for (int i = 0; before != nullptr && i < before->features_size(); ++i) {
      if (ShareOf(*now, before->features(i)) == 0) missed.insert(before->features(i));
    }
    before = now;
  }
  if (missed.size() < turns.size()) turns.clear();
  return turns;
}

bool DatesGoOn(const Stretches& stretches, const std::string& column) {
  int votes = 0;
  uint32_t last = 0;
  for (const pb::Stretch& stretch : stretches) {
    const pb::ColumnShares* now = SharesIn(stretch, column);
    if (now == nullptr || now->last_date() == 0 || now->last_date() == last) continue;
    if (last != 0) votes += now->first_date() == last || now->first_date() == last + 1 ? 1 : -1;
    last = now->last_date();
  }
  return votes > 0;
}

}  // namespace nightjar
