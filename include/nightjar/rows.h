// Parsed input, as trainers see it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace nightjar {

// A feature is a 64-bit hash of its column and value.
using Feature = uint64_t;

// Formats with columns (criteo, csv, ratings) fill `columns`. The sparse part holds libsvm's
// entries, the items of list columns, and the numbers of vectors.
struct Rows {
  std::vector<float> labels;   // From 0 to 1, or the rating. One for each row.
  std::vector<float> weights;  // Empty when every row weighs 1.

  std::vector<std::vector<Feature>> columns;  // [column][row]. Ratings: user, then item.
  // [numeric column][row], after Task::KeepNumbers. NaN where a row has no number.
  std::vector<std::vector<double>> numbers;

  std::vector<uint32_t> row_ends;  // Row i's entries end at row_ends[i].
  std::vector<Feature> features;
  std::vector<float> values;

  uint32_t skipped = 0;         // Damaged records passed over.
  uint32_t skipped_clicks = 0;  // Those among them whose label shows a click.

  // The rest is for the built-in trainers.
  // Consecutive records of the input have consecutive ids, which are the same in every epoch.
  struct Run {
    size_t first_row;
    size_t rows;
    uint64_t first_id;
  };
  std::vector<Run> runs;
  // Each row's date in days since 1970, or 0 if the row has none. Empty if the input has no dates.
  std::vector<uint32_t> days;
  // [output after the first][row]: from 0 to 1, or NaN where the row does not teach that output.
  std::vector<std::vector<float>> further_labels;
  // [output][row]: how far an amount lies beyond the end of its range, which its label stands for.
  // An output's list is empty unless it is an amount that was read from the input.
  std::vector<std::vector<float>> excesses;
  // In a level sample: each row's chance of being drawn, and its gradient in each epoch.
  std::vector<float> chances;
  std::vector<float> residuals;  // [row][epoch]. Empty if the sample was drawn after training.
  std::vector<float> gradients;  // [row][epoch][feature][factor], if the model keeps them.

  size_t size() const { return labels.size(); }

  // Empties the rows and keeps their memory.
  void clear() {
    labels.clear();
    weights.clear();
    for (auto& column : columns) column.clear();
    for (auto& column : numbers) column.clear();
    row_ends.clear();
    features.clear();
    values.clear();
    runs.clear();
    days.clear();
    for (auto& column : further_labels) column.clear();
    for (auto& column : excesses) column.clear();
    chances.clear();
    residuals.clear();
    gradients.clear();
    skipped = skipped_clicks = 0;
  }
};

}  // namespace nightjar
