#include "learn/models/served_matrix.h"

#include "core/table/arithmetic.h"
#include "core/table/row_block.h"

namespace nightjar {

namespace {

constexpr size_t kAhead = 64;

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
      index_(row_bytes_) {
  while (layout == Layout::kSorted && sorted_.size() < map.shards())
    sorted_.emplace_back(row_bytes_);
}

void ServedMatrix::Add(const RowBatch& rows, ShardId shard) {
  if (layout_ == Layout::kSorted) return sorted_[shard].Add(rows);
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
  for (SortedRows& rows : sorted_) rows.Seal();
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
  std::array<const float*, kAhead> found{};
  for (size_t first = 0; first < keys.size(); first += kAhead) {
    const auto some = keys.subspan(first, std::min(kAhead, keys.size() - first));
    if (std::ranges::all_of(some, is_inside)) {
      Prefetch(some);
      Find(some, found.data());
    } else {
      std::ranges::transform(some, found.begin(), [this](Key key) { return Values(key).data(); });
    }
    for (size_t i = 0; i < some.size(); ++i) {
      const std::span<float> row = out.subspan((first + i) * width(), width());
      WidenValues({reinterpret_cast<const char*>(found[i]), row_bytes_}, row);
      const bool is_absent = found[i] == zeros_.data<float>();
      if (!present.empty()) present[first + i] = is_absent ? 0 : 1;
      if (noise_ && is_absent && is_inside(some[i])) noise_->Fill(some[i], row);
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
  } else if (layout_ == Layout::kSorted) {
    FindSorted(keys, found);
  } else {
    FindIndexed(keys, found);
  }
}

void ServedMatrix::FindSorted(std::span<const Key> keys, const float** found) const {
  // NOLINTBEGIN(*-member-init)
  std::array<const SortedRows*, kAhead> parts;
  std::array<const uint32_t*, kAhead> starts;
  std::array<SortedRows::Stretch, kAhead> stretches;
  // NOLINTEND(*-member-init)
  for (size_t count = 0; !keys.empty(); keys = keys.subspan(count)) {
    count = std::min(keys.size(), kAhead);
    for (size_t i = 0; i < count; ++i) {
      parts[i] = &sorted_[ShardOfSlot(SlotOf(keys[i]), map_.shards())];
      starts[i] = parts[i]->Locate(keys[i]);
    }
    for (size_t i = 0; i < count; ++i) stretches[i] = parts[i]->Narrow(starts[i]);
    for (size_t i = 0; i < count; ++i) {
      *found++ =
          reinterpret_cast<const float*>(parts[i]->Find(keys[i], stretches[i], zeros_.data()));
    }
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
  for (const SortedRows& rows : sorted_)
    keys.insert(keys.end(), rows.keys().begin(), rows.keys().end());
  std::ranges::sort(keys);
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
