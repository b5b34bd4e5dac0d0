#include "data/input/read/row_details.h"

#include <bit>
#include <cmath>

#include "data/input/encode/feature_hash.h"

namespace nightjar {

DetailHasher::DetailHasher(const pb::InputSpec& spec) : has_days_(!spec.day_column().empty()) {
  if (has_days_) columns_digest_ = ColumnSeed(spec.day_column());
  for (int column = 0; column < spec.encodings_size(); ++column) {
    if (!spec.encodings(column).raw_number()) continue;
    const uint64_t seed = ColumnSeed(spec.encodings(column).source());
    raw_.emplace_back(column, seed);
    columns_digest_ += Mix64(seed);
  }
}

void DetailHasher::Hash(const Rows& rows, size_t first, const std::vector<uint64_t>& row_hashes,
                        std::vector<uint64_t>& hashes) const {
  hashes = row_hashes;
  for (const auto& [column, seed] : raw_) {
    for (size_t i = 0; i < hashes.size(); ++i) {
      // Text and Parquet may give one number with other last digits, or with another kind of NaN.
      const auto number = static_cast<float>(std::bit_cast<double>(rows.columns[column][first + i]));
      hashes[i] += std::isnan(number) ? 0 : Mix64(seed + std::bit_cast<uint32_t>(number + 0.0F));
    }
  }
  const bool adds_days = has_days_ && rows.days.size() == rows.size();
  for (size_t i = 0; i < hashes.size(); ++i) {
    hashes[i] = Mix64(hashes[i] + (adds_days ? uint64_t{rows.days[first + i]} << 32 : 0));
  }
}

}  // namespace nightjar
