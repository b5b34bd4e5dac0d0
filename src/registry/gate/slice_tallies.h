// Counts the labels of each frequent value in a sample, and keeps them for the following nights.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "job/gate.pb.h"
#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// A week and a day, so that each weekday is there. Older nights keep only their hours' slices.
constexpr int kNightsOfSlices = 8;

// Where no column follows the input's order, this many equal stretches of it stand in for hours.
constexpr uint32_t kStretches = 24;
constexpr uint32_t kStretchesKey = 0;

// Weighted rows are scaled to the number of plain ones that would be as noisy.
struct SliceTally {
  double rows = 0;
  double labels = 0;

  double mean() const { return rows > 0 ? labels / rows : 0; }
};

struct ColumnSlices {
  SliceTally all;
  std::map<uint32_t, SliceTally> values;  // The frequent ones, by the low bits of their features.
};
using NightSlices = std::map<uint32_t, ColumnSlices>;  // By ColumnKey, or kStretchesKey.

// It changes with the column's encoding, as the features of its values do.
// All the features of libsvm rows are column 0. The items of all lists are one more column, after
// the plain ones.
uint32_t ColumnKey(const pb::InputSpec& spec, int column);

// `rows` is a sample in the input's order, and `profile` describes it.
pb::Slices TallySlices(const pb::InputSpec& spec, const Rows& rows,
                       const pb::SampleProfile& profile);

NightSlices UnpackSlices(const pb::Slices& slices);

// The part of Slices.tallies that has the column with this key.
std::string SlicesOfColumn(const std::string& tallies, uint32_t key);

// Slices.tallies without the values whose features have these low bits.
std::string WithoutSlices(const std::string& tallies, const absl::flat_hash_set<uint32_t>& values);

}  // namespace nightjar
