// Parsed input, as trainers see it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace nightjar {

// A feature is a 64-bit hash of its column and value.
using Feature = uint64_t;

// Formats with columns (criteo, csv, ratings) fill `columns`. The sparse part holds libsvm's
// entries and the items of list columns.
struct Rows {
  // Where the click rate varies along the input, a built-in trainer's night ends in two stages.
  enum class Stage : uint8_t {
    kOrdinary,
    kLastHours,     // Their click rate is no guide to the next day's.
    kClosing,       // A sample of the whole night, which is.
    kStaleClosing,  // The same, where features' effects have drifted since.
  };

  std::vector<float> labels;   // From 0 to 1, or the rating. One for each row.
  std::vector<float> weights;  // Empty when every row weighs 1.

  std::vector<std::vector<Feature>> columns;  // [column][row]. Ratings: user, then item.

  std::vector<uint32_t> row_ends;  // Row i's entries end at row_ends[i].
  std::vector<Feature> features;
  std::vector<float> values;

  uint32_t skipped = 0;         // Damaged records passed over.
  uint32_t skipped_clicks = 0;  // Those among them whose label shows a click.

  Stage stage = Stage::kOrdinary;  // Of the last row.
  float drift_since = 0;  // How far the log odds of a click have moved since that row's time.

  size_t size() const { return labels.size(); }

  // Empties the rows and keeps their memory.
  void clear() {
    labels.clear();
    weights.clear();
    for (auto& column : columns) column.clear();
    row_ends.clear();
    features.clear();
    values.clear();
    skipped = skipped_clicks = 0;
  }
};

}  // namespace nightjar
