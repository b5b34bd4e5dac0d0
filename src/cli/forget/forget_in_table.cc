#include "cli/forget/forget_in_table.h"

#include <numeric>
#include <random>

#include "learn/calibration/probe.h"

namespace nightjar {
namespace {

uint32_t FirstEntryOf(const pb::ProbeRows& probe, int row) {
  return row == 0 ? 0 : probe.row_ends(row - 1);
}

bool ProbeRowHas(const pb::ProbeRows& probe, int row,
                 const absl::flat_hash_set<Feature>& features) {
  for (int at = row; at < probe.features_size(); at += probe.row_ends_size()) {
    if (features.contains(probe.features(at))) return true;
  }
  return std::any_of(probe.entries().begin() + FirstEntryOf(probe, row),
                     probe.entries().begin() + probe.row_ends(row),
                     [&](Feature entry) { return features.contains(entry); });
}

// For each row of the probe, the row that is to be in its place. A row's other columns may tell
// whose it is, so all of it goes, and a copy of another keeps the probe's size. Empty if there is
// no other.
std::vector<int> ChooseProbeRows(const pb::ProbeRows& probe,
                                 const absl::flat_hash_set<Feature>& features) {
  std::vector<int> chosen(probe.row_ends_size());
  std::iota(chosen.begin(), chosen.end(), 0);
  const auto is_forgotten = [&](int row) { return ProbeRowHas(probe, row, features); };
  std::vector<int> others = chosen;
  std::erase_if(others,
                [&](int row) { return std::cmp_less(row, probe.leaving()) || is_forgotten(row); });
  if (others.empty()) return {};
  for (size_t copies = 0; int& row : chosen) {
    if (is_forgotten(row)) row = others[copies++ % others.size()];
  }
  return chosen;
}

void ReplaceProbeRows(const std::vector<int>& chosen, pb::ProbeRows& probe) {
  const pb::ProbeRows old = probe;
  const int rows = old.row_ends_size();
  probe.clear_entries();
  probe.clear_values();
  for (int row = 0; row < rows; ++row) {
    const int from = chosen[row];
    for (int column = 0; column + rows <= old.features_size(); column += rows) {
      probe.set_features(column + row, old.features(column + from));
    }
    for (uint32_t at = FirstEntryOf(old, from); at < old.row_ends(from); ++at) {
      probe.add_entries(old.entries(static_cast<int>(at)));
      probe.add_values(old.values(static_cast<int>(at)));
    }
    probe.set_row_ends(row, probe.entries_size());
    for (pb::ProbeRows::Vectors& vectors : *probe.mutable_vectors()) {
      const size_t width = vectors.numbers().size() / rows;
      vectors.mutable_numbers()->replace(row * width, width,
                                         vectors.numbers().substr(from * width, width));
    }
  }
}

// Returns what that adds to the probe's level.
double ReplaceProbeMargins(const std::vector<int>& chosen, pb::ProbeRows& probe) {
  const int first = static_cast<int>(probe.leaving());
  if (first + probe.margins_size() != probe.row_ends_size()) return 0;
  const std::span<const float> margins(probe.margins().data(), probe.margins_size());
  const double before = LevelOfProbe(margins, probe.rate());
  for (int row = first; row < probe.row_ends_size(); ++row) {
    probe.set_margins(row - first, probe.margins(chosen[row] - first));
  }
  return LevelOfProbe(margins, probe.rate()) - before;
}

}  // namespace

Feature FeatureOfNoValue() {
  std::random_device random;
  return uint64_t{random()} << 32 | random();
}

void ForgetInTable(const absl::flat_hash_set<Feature>& features, pb::LevelTable& table) {
  bool is_column_of_table = false;
  for (pb::TableColumn& column : *table.mutable_columns()) {
    for (pb::TableValue& value : *column.mutable_values()) {
      if (!features.contains(value.feature())) continue;
      value.set_feature(FeatureOfNoValue());
      is_column_of_table = true;
    }
  }
  for (pb::FirstShares& first : *table.mutable_first_shares()) {
    auto& shares = *first.mutable_shares();
    for (auto share = shares.begin(); share != shares.end();) {
      share = features.contains(share->first) ? shares.erase(share) : std::next(share);
    }
  }
  if (table.probe().row_ends().empty()) return;
  pb::ProbeRows& probe = *table.mutable_probe();
  const std::vector<int> chosen = ChooseProbeRows(probe, features);
  if (chosen.empty()) return table.Clear();  // Its cells are counted from the probe's level.
  ReplaceProbeRows(chosen, probe);
  // The next job would take the change of the probe's level for one of the model's, and undo it. As
  // in ScoreProbe, the effects of the table's own columns are measured apart, and are no drift.
  const double change = ReplaceProbeMargins(chosen, probe);
  if (!is_column_of_table) probe.set_drift(probe.drift() + change);
}

}  // namespace nightjar
