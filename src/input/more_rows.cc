#include "input/more_rows.h"

namespace nightjar {

void AppendRows(const Rows& from, Rows& to) {
  const auto append = [](const auto& some, auto& all) {
    all.insert(all.end(), some.begin(), some.end());
  };
  append(from.labels, to.labels);
  append(from.weights, to.weights);
  to.columns.resize(std::max(from.columns.size(), to.columns.size()));
  for (size_t i = 0; i < from.columns.size(); ++i) append(from.columns[i], to.columns[i]);
  for (const uint32_t end : from.row_ends) to.row_ends.push_back(to.features.size() + end);
  append(from.features, to.features);
  append(from.values, to.values);
  to.skipped += from.skipped;
  to.skipped_clicks += from.skipped_clicks;
}

}  // namespace nightjar
