#include "learn/models/served_matrix.h"

#include "base/vectorize.h"
#include "core/table/arithmetic.h"
#include "core/table/row_block.h"

namespace nightjar {

namespace {

constexpr size_t kAhead = 64;
constexpr size_t kCopiedAtOnce = 256;

// WidenValues for many rows of bfloat16. A row's last vector overlaps the one before it.
NJ_VECTORIZED void WidenFoundRows(std::span<const float* const> rows, size_t width, float* out) {
  constexpr size_t kLanes = 16;
  for (const float* row : rows) {
    const auto widen = [&](size_t first, size_t count) __attribute__((always_inline)) {
      const uint16_t* const halves = reinterpret_cast<const uint16_t*>(row) + first;
      float* const to = out + first;
#pragma omp simd simdlen(kLanes)
      for (size_t i = 0; i < count; ++i) to[i] = FromBfloat16(halves[i]);
    };
    for (size_t first = 0; first + kLanes < width; first += kLanes) widen(first, kLanes);
    width < kLanes ? widen(0, width) : widen(width - kLanes, kLanes);
    out += width;
  }
}

}  // namespace

ServedMatrix::ServedMatrix(const pb::MatrixSpec& spec, ShardMap map, Layout layout,
                           std::optional<Noise> noise)
    : spec_(spec),
      map_(map),
      layout_(layout),
      rows_(spec.rows()),
      row_bytes_(RowBytes(spec)),
      noise_(std::move(noise)),
      zeros_(row_bytes_),
      array_(layout == Layout::kArray ? rows_ * row_bytes_ : 0),
      index_(row_bytes_) {}

void ServedMatrix::Add(const RowBatch& rows, ShardId shard) {
  std::vector<Key> keys(rows.keys.begin(), rows.keys.end());
  for (const ShardMap map = map_; Key & key : keys) key = map.GlobalKey(spec_, shard, key);
  if (layout_ == Layout::kThin) {
    const std::span<const float> values = AsSpan<float>(rows.values);
    Waiting more{std::move(keys), {values.begin(), values.end()}};
    const std::lock_guard lock(*adding_);
    waiting_.push_back(std::move(more));
    return;
  }
  std::unique_lock lock(*adding_, std::defer_lock);
  if (layout_ == Layout::kIndexed) lock.lock();
  for (size_t i = 0; i < keys.size(); ++i) {
    if (i + kAhead < keys.size()) Prefetch({&keys[i + kAhead], 1});
    char* row = layout_ == Layout::kArray ? array_.data() + keys[i] * row_bytes_
                                          : index_.RowAt(index_.FindOrAdd(keys[i]));
    std::memcpy(row, rows.values.data() + i * row_bytes_, row_bytes_);
  }
}

void ServedMatrix::Seal() {
  if (layout_ != Layout::kThin) return;
  std::erase_if(waiting_, [](const Waiting& some) { return some.keys.empty(); });
  // The shards' blocks then fill each stretch of the array while it is in cache.
  std::ranges::sort(waiting_, {}, [](const Waiting& some) { return some.keys[0]; });
  size_t count = 0;
  for (const Waiting& some : waiting_) count += some.keys.size();
  if (!thin_.emplace(rows_, count).has_memory()) return;
  for (Waiting& some : waiting_) {
    const auto [keys, values] = std::move(some);
    for (size_t i = 0; i < keys.size(); ++i) {
      if (i + kAhead < keys.size()) thin_->Prefetch(keys[i + kAhead]);
      thin_->Set(keys[i], values[i]);
    }
  }
  waiting_.clear();
}

void ServedMatrix::Copy(std::span<const Key> keys, std::span<float> out,
                        std::span<uint8_t> present) const {
  const auto is_inside = [this](Key key) { return rows_ == 0 || key < rows_; };
  std::array<const float*, kCopiedAtOnce> found{};
  for (size_t first = 0; first < keys.size(); first += kCopiedAtOnce) {
    const auto some = keys.subspan(first, std::min(kCopiedAtOnce, keys.size() - first));
    if (std::ranges::all_of(some, is_inside)) {
      Prefetch(some);
      Find(some, found.data());
    } else {
      std::ranges::transform(some, found.begin(), [this](Key key) { return Values(key).data(); });
    }
    const std::span rows(found.data(), some.size());
    const auto row_at = [&](size_t i) { return out.subspan((first + i) * width(), width()); };
    const float* const zeros = zeros_.data<float>();
    if (spec_.bfloat16()) {
      WidenFoundRows(rows, width(), row_at(0).data());
    } else {
      for (size_t i = 0; i < rows.size(); ++i) std::memcpy(row_at(i).data(), rows[i], row_bytes_);
    }
    for (size_t i = 0; !present.empty() && i < rows.size(); ++i) {
      present[first + i] = rows[i] != zeros ? 1 : 0;
    }
    for (size_t i = 0; noise_ && i < rows.size(); ++i) {
      if (rows[i] == zeros && is_inside(some[i])) noise_->Fill(some[i], row_at(i));
    }
  }
}

ByteView ServedMatrix::Row(Key key) const {
  const float* row = zeros_.data<float>();
  if (rows_ == 0 || key < rows_) Find({&key, 1}, &row);
  return {reinterpret_cast<const char*>(row), row_bytes_};
}

void ServedMatrix::Find(std::span<const Key> keys, const float** found) const {
  if (layout_ == Layout::kArray) {
    const float* const array = array_.data<float>();
    const size_t floats = width();
    for (const Key key : keys) *found++ = array + key * floats;
  } else if (thin_) {
    for (const Key key : keys) *found++ = thin_->Find(key);
  } else if (layout_ == Layout::kRanked) {
    ranked_.Find(keys, zeros_.data<float>(), found);
  } else if (layout_ == Layout::kSorted) {
    sorted_.Find(keys, zeros_.data<float>(), found);
  } else {
    FindIndexed(keys, found);
  }
}

void ServedMatrix::FindIndexed(std::span<const Key> keys, const float** found) const {
  KeyIndex::Search search;  // NOLINT(*-member-init)
  for (; !keys.empty(); keys = keys.subspan(search.count)) {
    search.count = std::min(keys.size(), KeyIndex::Search::kMostKeys);
    std::copy_n(keys.data(), search.count, search.keys);
    KeyIndex::Hash(search);
    index_.Guess(search, row_bytes_, search);
    index_.Find(search);
    for (size_t i = 0; i < search.count; ++i) {
      const char* const choices[] = {index_.RowAt(search.places[i]), zeros_.data()};
      *found++ = reinterpret_cast<const float*>(choices[search.absent >> i & 1]);
    }
  }
}

void ServedMatrix::ForEachRow(const std::function<void(Key, ByteView)>& visit) const {
  std::vector<Key> keys;
  for (size_t place = 0; place < index_.size(); ++place) keys.push_back(index_.KeyAt(place));
  sorted_.AppendKeys(keys);
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  const bool indexed = layout_ == Layout::kIndexed || layout_ == Layout::kSorted;
  for (size_t i = 0; i < (indexed ? keys.size() : rows_); ++i) {
    const Key key = indexed ? keys[i] : i;
    if (const ByteView row = Row(key); !AllZero(row)) visit(key, row);
  }
}

std::optional<Noise> NoiseOf(const pb::JobSpec& job, MatrixId matrix) {
  const pb::MatrixSpec& spec = job.matrices(static_cast<int>(matrix));
  if (spec.init_scale() == 0 || job.model() == pb::JobSpec::MF) return std::nullopt;
  return Noise(spec, NoiseSeed(spec, job.seed(), matrix));
}

}  // namespace nightjar
