#include "data/input/read/row_details.h"

#include <bit>
#include <cmath>

#include "data/input/encode/feature_hash.h"

namespace nightjar {

DetailHasher::DetailHasher(const pb::InputSpec& spec) {
  for (int column = 0; column < spec.encodings_size(); ++column) {
    const pb::ColumnEncoding& encoding = spec.encodings(column);
    const uint64_t seed = ColumnSeed(encoding.source());
    // A dated folder says where a row lies, and the row is the same in another.
    if (!spec.day_column().empty() && spec.columns(column) == spec.day_column() &&
        !encoding.dropout()) {
      has_days_ = true;
      columns_digest_ += seed << 32;
    }
    if (!encoding.raw_number()) continue;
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
      const auto number =
          static_cast<float>(std::bit_cast<double>(rows.columns[column][first + i]));
      hashes[i] += std::isnan(number) ? 0 : Mix64(seed + std::bit_cast<uint32_t>(number + 0.0F));
    }
  }
  const bool adds_days = has_days_ && rows.days.size() == rows.size();
  for (size_t i = 0; i < hashes.size(); ++i) {
    hashes[i] =
        Mix64(hashes[i]) + (adds_days ? Mix64(row_hashes[i] + rows.days[first + i]) << 32 : 0);
  }
}

}  // namespace nightjar
