// --repeats once: a libsvm index that a row repeats counts once. Files and callers' sparse rows
// both pass through here, so no model sees the repeats.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "nightjar/rows.h"

namespace nightjar {

class RepeatDropper {
 public:
  // Of the entries after the last row's end, keeps each index's first value that is not 0.
  void DropFromOpenRow(Rows& rows) {
    seen_.clear();
    size_t kept = rows.row_ends.empty() ? 0 : rows.row_ends.back();
    for (size_t at = kept; at < rows.features.size(); ++at) {
      if (rows.values[at] == 0 || !seen_.insert(rows.features[at]).second) continue;
      rows.features[kept] = rows.features[at];
      rows.values[kept++] = rows.values[at];
    }
    rows.features.resize(kept);
    rows.values.resize(kept);
  }

 private:
  absl::flat_hash_set<Feature> seen_;
};

// How many of these libsvm rows have some index more than once.
inline size_t RowsWithRepeats(const Rows& rows) {
  size_t count = 0;
  for (uint32_t begin = 0; const uint32_t end : rows.row_ends) {
    const absl::flat_hash_set<Feature> distinct(rows.features.begin() + begin,
                                                rows.features.begin() + end);
    count += distinct.size() < end - begin ? 1 : 0;
    begin = end;
  }
  return count;
}

}  // namespace nightjar
