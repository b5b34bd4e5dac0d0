#include "learn/calibration/stretches.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace nightjar {

int PlaceOfColumn(const pb::InputSpec& input, const std::string& name) {
  return static_cast<int>(std::ranges::find(input.columns(), name) - input.columns().begin());
}

const pb::ColumnShares* DatesIn(const pb::Stretch& stretch, const std::string& column) {
  const auto found = std::ranges::find(stretch.columns(), column, &pb::ColumnShares::column);
  return found == stretch.columns().end() ? nullptr : &*found;
}

const pb::ColumnShares* SharesIn(const pb::Stretch& stretch, const std::string& column) {
  const pb::ColumnShares* found = DatesIn(stretch, column);
  return found == nullptr || found->features().empty() ? nullptr : found;
}

double ShareOf(const pb::ColumnShares& column, Feature feature) {
  const auto place = std::ranges::find(column.features(), feature) - column.features().begin();
  return place < column.shares_size() ? column.shares(static_cast<int>(place)) : 0;
}

void AppendStretch(const pb::Stretch& night, Stretches& stretches) {
  const auto has_same_values = [](const pb::ColumnShares& one, const pb::ColumnShares& other) {
    return one.column() == other.column() && std::ranges::equal(one.features(), other.features());
  };
  if (stretches.empty() ||
      !std::ranges::equal(stretches.rbegin()->columns(), night.columns(), has_same_values)) {
    *stretches.Add() = night;
    return;
  }
  pb::Stretch& last = *stretches.rbegin();
  last.set_information(last.information() + night.information());
  const float part = night.information() / last.information();
  last.set_level(std::lerp(last.level(), night.level(), part));
  for (int column = 0; column < night.columns_size(); ++column) {
    last.mutable_columns(column)->set_last_date(night.columns(column).last_date());
    for (int i = 0; float& share : *last.mutable_columns(column)->mutable_shares()) {
      share = std::lerp(share, night.columns(column).shares(i++), part);
    }
  }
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
    const pb::ColumnShares* now = DatesIn(stretch, column);
    if (now == nullptr || now->last_date() == 0 || now->last_date() == last) continue;
    if (last != 0) votes += now->first_date() == last || now->first_date() == last + 1 ? 1 : -1;
    last = now->last_date();
  }
  return votes > 0;
}

}  // namespace nightjar
