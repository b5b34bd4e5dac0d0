#include "data/input/read/row_hasher.h"

#include <set>

#include "base/vectorize.h"
#include "data/input/encode/column_encoder.h"
#include "data/input/encode/feature_hash.h"

namespace nightjar {
namespace {

constexpr size_t kMostSummedColumns = 12;

// Which words a column allows, and whether it passes with time, changes from night to night.
ColumnEncoder EncoderOfAnyText(const pb::InputSpec& spec, int column) {
  pb::ColumnEncoding encoding = spec.encodings(column);
  encoding.clear_passing();
  encoding.set_any_text(true);
  return {spec.columns(column), encoding};
}

// 0 for a factor of 1, which is what a missing weight means.
uint64_t FactorBits(float factor) {
  return uint64_t{std::bit_cast<uint32_t>(factor + 0.0F)} ^ std::bit_cast<uint32_t>(1.0F);
}

// Features are hashes of their column and value already, so their sum needs mixing only once.
// `hashes` holds what each sum starts from.
NJ_VECTORIZED void HashRows(const Rows& rows, size_t first, std::span<const uint32_t> columns,
                            bool with_outcome, uint64_t* __restrict hashes) {
  const size_t count = rows.size() - first;
  const float* labels = rows.labels.data() + first;
  const size_t outcomes = with_outcome ? count : 0;
  for (size_t i = 0; i < outcomes; ++i) hashes[i] += labels[i] == 0 ? 0 : FactorBits(labels[i]);
  for (size_t i = 0; i < outcomes && !rows.weights.empty(); ++i) {
    hashes[i] += FactorBits(rows.weights[first + i]) << 32;
  }
  const auto column = [&](size_t index) { return rows.columns[columns[index]].data() + first; };
  // Four at a time, which saves stores. GCC 12 does not vectorize well the loops that it joins.
  for (; columns.size() >= 4; columns = columns.subspan(4)) {
    const std::array four = {column(0), column(1), column(2), column(3)};
    for (size_t i = 0; i < count; ++i)
      hashes[i] += four[0][i] + four[1][i] + four[2][i] + four[3][i];
  }
  for (size_t index = 0; index < columns.size(); ++index) {
    std::transform(hashes, hashes + count, column(index), hashes, std::plus());
  }
  for (size_t row = first; row < rows.row_ends.size(); ++row) {
    for (size_t i = row == 0 ? 0 : rows.row_ends[row - 1]; i < rows.row_ends[row]; ++i) {
      hashes[row - first] += rows.features[i] * (2 * FactorBits(rows.values[i]) + 1);
    }
  }
  for (size_t i = 0; i < count; ++i) {
    hashes[i] = (Mix64(hashes[i]) & ~(kRunBit | kClickedBit)) | (labels[i] > 0 ? kClickedBit : 0);
  }
}

}  // namespace

bool IsHashed(const pb::ColumnEncoding& encoding) {
  // A row's items do not say which list they are from, so an added list counts as a new column.
  const bool is_repeat = encoding.added() && encoding.type() != pb::ColumnEncoding::LIST;
  return encoding.type() != pb::ColumnEncoding::CROSS &&
         encoding.type() != pb::ColumnEncoding::WEEKDAY && !encoding.dropout() &&
         !encoding.raw_number() && !is_repeat;
}

uint64_t HashOfValue(const pb::InputSpec& spec, int column, std::string_view text) {
  uint64_t hash = 0;
  for (int own = 0; own < spec.encodings_size(); ++own) {
    const pb::ColumnEncoding& encoding = spec.encodings(own);
    const bool is_further = encoding.source() == spec.encodings(column).source() &&
                            spec.columns(own).starts_with(spec.columns(column) + ".");
    if ((own != column && !is_further) || !IsHashed(encoding)) continue;
    const ColumnEncoder encoder = EncoderOfAnyText(spec, own);
    hash += encoder.Encode(text).value_or(0) - EmptyFeatureOf(spec, own);
    if (encoding.type() != pb::ColumnEncoding::LIST) continue;
    encoder.VisitItems(
        text, [&](std::string_view item) { hash += encoder.EncodeItem(item).value_or(0); });
  }
  return hash;
}

RowHasher::RowHasher(const pb::InputSpec& spec) {
  for (int column = 0; column < spec.columns_size(); ++column) {
    if (column < spec.encodings_size() && !IsHashed(spec.encodings(column))) continue;
    columns_.push_back(column);
    all_empty_ += EmptyFeatureOf(spec, column);
    if (column < spec.encodings_size() && spec.encodings(column).retypings() > 0) {
      // Its sum would differ from those of earlier nights, which the other columns must recognize.
      retypings_ += HashWord(ColumnSeed(spec.columns(column)), spec.encodings(column).retypings());
      KeepUntypedHashes(spec, column);
    } else if (spec.format() == pb::InputSpec::CSV) {
      summed_.emplace_back(ColumnSeed(spec.columns(column)), column);
    }
  }
  std::ranges::sort(summed_);
  summed_.resize(std::min(summed_.size(), kMostSummedColumns));
}

void RowHasher::KeepUntypedHashes(const pb::InputSpec& spec, int column) {
  const ColumnEncoder encoder = EncoderOfAnyText(spec, column);
  std::set<Feature> taken;  // Two values may share a range of numbers now.
  for (const auto& value : spec.encodings(column).untyped_values()) {
    const Feature feature = encoder.Encode(value.text()).value_or(0);
    const uint64_t shift = value.hash() - HashOfValue(spec, column, value.text());
    if (!taken.insert(feature).second || shift == 0) continue;
    corrections_.push_back({static_cast<uint32_t>(column), feature, shift});
  }
}

void RowHasher::AddClicks(const Rows& rows, size_t first, Tallies& tallies) const {
  if (summed_.empty()) return;
  std::vector<uint32_t> clicked(rows.size() - first);
  size_t count = 0;
  for (size_t row = first; row < rows.size(); ++row) {
    clicked[count] = row;
    count += rows.labels[row] > 0 ? 1 : 0;
  }
  for (const auto& [seed, column] : summed_) {
    Tally tally{.file = seed};
    for (const uint32_t row : std::span(clicked).first(count)) {
      tally.sum += rows.columns[column][row] * (2 * FactorBits(rows.labels[row]) + 1);
    }
    tallies.Add(tally);
  }
}

void RowHasher::Hash(const Rows& rows, size_t first, std::vector<uint64_t>& hashes,
                     bool with_outcome) const {
  // Mix64 keeps 0, which stands for a file's totals, so no plain row may add up to it.
  hashes.assign(rows.size() - first, Mix64(1) - all_empty_);
  for (const auto& [column, feature, shift] : corrections_) {
    for (size_t i = 0; i < hashes.size(); ++i) {
      hashes[i] += rows.columns[column][first + i] == feature ? shift : 0;
    }
  }
  HashRows(rows, first, columns_, with_outcome, hashes.data());
}

}  // namespace nightjar
