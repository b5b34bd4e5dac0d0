#include "core/table/tracked_rows.h"

#include <numeric>

#include "base/numbers.h"

namespace nightjar {

void TrackedRows::AddRows(size_t rows) {
  const size_t known = std::exchange(rows_, rows);
  if (!stamped_) return;
  stamps_.GrowTo(rows);
  if (stamp_ != Stamp::kAsLoaded) std::fill_n(stamps_.data<Stamp>() + known, rows - known, stamp_);
}

void TrackedRows::BeforeChange(std::span<const uint32_t> places, char* const* rows, size_t offset) {
  for (size_t i = 0; !frozen_.done() && i < places.size(); ++i) {
    if (frozen_.Awaits(places[i])) Preserve(places[i], rows[i] + offset);
  }
  if (!stamped_) return;
  auto* const stamps = stamps_.data<Stamp>();
  const Stamp stamp = stamp_;
  for (const uint32_t place : places) __builtin_prefetch(stamps + place, 1);
  for (const uint32_t place : places) stamps[place] = stamp;
}

// The row is about to get a new stamp, so whether the delta wants it must be settled now.
void TrackedRows::Preserve(size_t place, const void* state) {
  if (wanted_) {
    if (!HasStampIn(*wanted_, place)) return frozen_.Forget(place);
    preserved_.data<uint64_t>()[place / 64] |= uint64_t{1} << (place % 64);
  }
  frozen_.BeforeChange(place, state);
}

void TrackedRows::StartGeneration(Generation generation) {
  generation_ = generation;
  stamp_ = StampOf(generation);
}

TrackedRows::StampSet TrackedRows::StampsSince(Generation since) const {
  NJ_CHECK(since > 0 && since + kGenerationsKnown > generation_);
  StampSet set{};
  for (; since <= generation_; ++since) set[static_cast<uint8_t>(StampOf(since))] = true;
  return set;
}

// Otherwise a row that never changes again would seem to, each time that its stamp is reused.
void TrackedRows::RetireOldStamps(size_t first, size_t count) {
  if (!stamped_ || generation_ <= kGenerationsKnown) return;
  StampSet kept = StampsSince(generation_ - kGenerationsKnown + 1);
  kept[static_cast<uint8_t>(Stamp::kAsLoaded)] = true;
  for (Stamp& stamp : std::span(stamps_.data<Stamp>() + first, count)) {
    stamp = kept[static_cast<uint8_t>(stamp)] ? stamp : Stamp::kLongAgo;
  }
}

void TrackedRows::BeginSnapshot() {
  frozen_ = FrozenView(rows_, state_bytes_);
  wanted_.reset();
}

void TrackedRows::BeginDelta(Generation since) {
  BeginSnapshot();
  wanted_ = StampsSince(since);
  preserved_ = {};
  preserved_.GrowTo((rows_ / 64 + 1) * sizeof(uint64_t));
}

bool TrackedRows::ContinueSnapshot(const RowArray& array, RowCollector& collector, Bytes& out) {
  if (frozen_.done()) {
    preserved_ = {};
    block_ = {};
    block_keys_ = std::vector<Key>();
    return false;
  }
  const size_t first = frozen_.first();
  const size_t count = frozen_.count();
  if (!wanted_ && array.keys != nullptr) {
    const RowBlock block{{array.matrix, {array.keys + first, count}}, array.content};
    CopyNextBlock(array, ExtendRowBlock(block, count * state_bytes_, out));
  } else {
    block_.Resize(count * state_bytes_);
    const RowBatch rows = wanted_ ? TakeChangedRows(array) : TakeAllRows(array, collector);
    const auto append = array.pack != nullptr ? array.pack : AppendRowBlock;
    if (!rows.keys.empty()) append({rows, array.content}, out);
  }
  RetireOldStamps(first, count);
  return true;
}

void TrackedRows::CopyNextBlock(const RowArray& array, char* to) {
  const char* const from = array.first + frozen_.first() * array.stride;
  const auto copy = [&, count = frozen_.count()](auto bytes) {
    for (size_t i = 0; i < count; ++i) std::memcpy(to + i * bytes, from + i * array.stride, bytes);
  };
  if (array.stride == state_bytes_) {
    std::memcpy(to, from, frozen_.count() * state_bytes_);
  } else {
    // A call for each of the narrowest rows would cost more than all else here.
    state_bytes_ == 4   ? copy(std::integral_constant<size_t, 4>())
    : state_bytes_ == 8 ? copy(std::integral_constant<size_t, 8>())
                        : copy(state_bytes_);
  }
  frozen_.RewindBlock(to);
}

// For an array without keys.
RowBatch TrackedRows::TakeAllRows(const RowArray& array, RowCollector& collector) {
  const size_t first = frozen_.first();
  CopyNextBlock(array, block_.data());
  if (array.pack == nullptr)
    return collector.Collect(array.matrix, block_.view(), state_bytes_, first);
  block_keys_.resize(block_.size() / state_bytes_);
  std::iota(block_keys_.begin(), block_keys_.end(), first);
  return {array.matrix, block_keys_, block_.view()};
}

RowBatch TrackedRows::TakeChangedRows(const RowArray& array) {
  const size_t first = frozen_.first();
  const size_t end = first + frozen_.count();
  const auto in_block = [&](size_t i) { return block_.data() + i * state_bytes_; };
  block_keys_.clear();
  for (size_t place = first; place < end; ++place) {
    const bool wanted = frozen_.Awaits(place)
                            ? HasStampIn(*wanted_, place)
                            : (preserved_.data<uint64_t>()[place / 64] >> (place % 64) & 1) != 0;
    if (!wanted) continue;
    block_keys_.push_back(place);
    std::memcpy(in_block(place - first), array.first + place * array.stride, state_bytes_);
  }
  frozen_.RewindBlock(block_.data());
  for (size_t i = 0; i < block_keys_.size(); ++i) {
    const size_t place = block_keys_[i];
    std::memmove(in_block(i), in_block(place - first), state_bytes_);
    if (array.keys != nullptr) block_keys_[i] = array.keys[place];
  }
  return {array.matrix, block_keys_, block_.view().substr(0, block_keys_.size() * state_bytes_)};
}

// From a sample, so that the cost does not grow with the table.
uint64_t TrackedRows::DeltaBytes(Generation since) const {
  constexpr size_t kSamples = 2048;
  const StampSet wanted = StampsSince(since);
  const size_t step = rows_ / kSamples + 1;
  uint64_t changed = 0;
  for (size_t first = 0; first + step <= rows_; first += step) {
    changed += HasStampIn(wanted, first + Mix64(first) % step) ? step : 0;
  }
  return changed * (state_bytes_ + sizeof(Key));
}

}  // namespace nightjar
