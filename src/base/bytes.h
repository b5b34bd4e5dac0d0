// Byte buffers, and flat little-endian records laid out in them on 8-byte boundaries.
#pragma once

#include <bit>
#include <cstring>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

namespace nightjar {

static_assert(std::endian::native == std::endian::little);

using ByteView = std::string_view;

constexpr size_t PadTo8(size_t size) { return (size + 7) & ~size_t{7}; }

// A growable buffer, aligned to 8 bytes, that does not zero what it adds.
class Bytes {
 public:
  Bytes() = default;
  explicit Bytes(ByteView bytes) { Append(bytes); }
  Bytes(Bytes&& other) noexcept { swap(other); }
  Bytes& operator=(Bytes&& other) noexcept {
    Bytes(std::move(other)).swap(*this);
    return *this;
  }

  char* data() { return data_; }
  const char* data() const { return data_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  ByteView view() const { return {data_, size_}; }

  void Reserve(size_t capacity) {
    if (capacity <= capacity_) return;
    auto larger = std::make_unique_for_overwrite<char[]>(capacity);
    if (size_ > 0) std::memcpy(larger.get(), data_, size_);
    memory_ = std::move(larger);
    data_ = memory_.get();
    capacity_ = capacity;
  }
  void Resize(size_t size) {
    if (size > capacity_) Reserve(std::max(size, 2 * capacity_));
    size_ = size;
  }
  // Leaves only `part` of it, which must start on an 8-byte boundary.
  void Narrow(ByteView part) {
    const size_t skipped = part.data() - data_;
    data_ += skipped;
    capacity_ -= skipped;
    size_ = part.size();
  }
  // Adds `size` bytes for the caller to fill. Growth invalidates earlier pointers.
  char* Extend(size_t size) {
    Resize(size_ + size);
    return data_ + size_ - size;
  }
  // Likewise, followed by zeros up to a multiple of 8.
  char* ExtendPadded(size_t size) {
    char* start = Extend(PadTo8(size));
    if (size % 8 != 0) std::memset(start + PadTo8(size) - 8, 0, 8);
    return start;
  }
  void Append(ByteView bytes) {
    if (!bytes.empty()) std::memcpy(Extend(bytes.size()), bytes.data(), bytes.size());
  }
  void AppendPadded(ByteView bytes) {
    if (!bytes.empty()) std::memcpy(ExtendPadded(bytes.size()), bytes.data(), bytes.size());
  }
  template <typename Record>
  void Put(const Record& record) {
    static_assert(std::is_trivially_copyable_v<Record> && sizeof(Record) % 8 == 0);
    std::memcpy(Extend(sizeof record), &record, sizeof record);
  }

 private:
  void swap(Bytes& other) noexcept {
    std::swap(memory_, other.memory_);
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    std::swap(capacity_, other.capacity_);
  }

  std::unique_ptr<char[]> memory_;
  char* data_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

using SharedBytes = std::shared_ptr<const Bytes>;

inline SharedBytes Share(Bytes bytes) { return std::make_shared<const Bytes>(std::move(bytes)); }

template <typename T>
ByteView AsBytes(std::span<const T> items) {
  return {reinterpret_cast<const char*>(items.data()), items.size_bytes()};
}

// `bytes` must be aligned for T.
template <typename T>
std::span<const T> AsSpan(ByteView bytes) {
  return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
}

// Takes records off the front of untrusted bytes. Each call gives nothing if too few remain.
class ByteReader {
 public:
  explicit ByteReader(ByteView bytes) : rest_(bytes) {}

  template <typename Record>
  std::optional<Record> Take() {
    const auto bytes = TakePadded(sizeof(Record));
    if (!bytes) return std::nullopt;
    Record record;
    std::memcpy(static_cast<void*>(&record), bytes->data(), sizeof record);
    return record;
  }
  std::optional<ByteView> TakePadded(size_t size) {
    if (size > rest_.size() || PadTo8(size) > rest_.size()) return std::nullopt;
    const ByteView taken = rest_.substr(0, size);
    rest_.remove_prefix(PadTo8(size));
    return taken;
  }
  ByteView rest() const { return rest_; }
  bool done() const { return rest_.empty(); }

 private:
  ByteView rest_;
};

}  // namespace nightjar
