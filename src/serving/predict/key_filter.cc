#include "serving/predict/key_filter.h"

#include <bit>
#include <utility>

#include "core/protocol/shard_map.h"
#include "core/table/weights.h"
#include "core/table/zeroed_memory.h"

namespace nightjar {
namespace {

constexpr uint64_t kWordBits = 64;
constexpr uint64_t kMostFilterBits = uint64_t{1} << 33;
constexpr uint64_t kSparseFilterBits = uint64_t{1} << 28;

}  // namespace

KeyFilter::KeyFilter(const pb::JobSpec& job) : job_(job) {
  const uint64_t most_bits = kMostFilterBits / job.matrices_size();
  for (const pb::MatrixSpec& spec : job.matrices()) {
    const uint64_t bits = std::min(IsSparse(spec) ? kSparseFilterBits : spec.rows(), most_bits);
    const uint64_t words = std::bit_ceil(bits / kWordBits);
    const uint64_t shard_rows = IsSparse(spec) ? 0 : ShardMap(job).MostRowsInAShard(spec);
    matrices_.push_back(
        {{shard_rows, words * kWordBits - 1}, std::vector<std::atomic<uint64_t>>(words)});
  }
}

inline uint64_t KeyFilter::BitMap::Of(Key stored, ShardId shard) const {
  return (shard_rows == 0 ? Mix64(stored) : shard * shard_rows + stored) & last_bit;
}

uint64_t KeyFilter::BitOfKey(MatrixId matrix, Key key) const {
  const BitMap& bits = matrices_[matrix].bits;
  if (bits.shard_rows == 0) return bits.Of(key, 0);
  const ShardMap map(job_);
  const pb::MatrixSpec& spec = job_.matrices(static_cast<int>(matrix));
  return bits.Of(map.LocalKey(spec, key), map.ShardOf(spec, key));
}

void KeyFilter::Set(MatrixId matrix, uint64_t bit) {
  std::atomic<uint64_t>& word = matrices_[matrix].words[bit / kWordBits];
  const uint64_t mask = uint64_t{1} << bit % kWordBits;
  if ((word & mask) == 0) word |= mask;  // Most keys repeat, and a read is far cheaper.
}

void KeyFilter::Add(const KeyedValues& part) {
  std::vector<uint64_t> bits;
  bits.reserve(part.keys.size());
  for (const Key key : part.keys) {
    bits.push_back(BitOfKey(part.matrix, key));
    PrefetchFar(&matrices_[part.matrix].words[bits.back() / kWordBits]);
  }
  for (const uint64_t bit : bits) Set(part.matrix, bit);
}

uint64_t KeyFilter::size() const {
  uint64_t count = 0;
  for (const Matrix& matrix : matrices_) {
    for (const std::atomic<uint64_t>& word : matrix.words) count += std::popcount(word.load());
  }
  return count;
}

RowBatch KeyFilter::Select(const RowBatch& rows, ShardId shard, std::vector<Key>& keys,
                           Bytes& values) const {
  const Matrix& matrix = matrices_[rows.matrix];
  const size_t row_bytes = RowBytes(job_.matrices(static_cast<int>(rows.matrix)));
  // This sees every row of the model, so it only notes the places of the few that are wanted.
  keys.resize(rows.keys.size());
  const std::atomic<uint64_t>* const words = matrix.words.data();
  const BitMap bits = matrix.bits;
  size_t count = 0;
  Key* const places = keys.data();
  for (size_t place = 0; const Key key : rows.keys) {
    const uint64_t bit = bits.Of(key, shard);
    places[count] = place++;
    count += words[bit / kWordBits].load(std::memory_order_relaxed) >> bit % kWordBits & 1;
  }
  keys.resize(count);
  values.Resize(0);
  for (Key& key : keys) {
    rows.values.copy(values.Extend(row_bytes), row_bytes, key * row_bytes);
    key = rows.keys[key];
  }
  return {rows.matrix, keys, values.view()};
}

}  // namespace nightjar
