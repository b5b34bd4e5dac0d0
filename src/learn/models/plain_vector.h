// A vector that leaves new elements unwritten, so that growing it touches no memory. It starts on a
// cache line, so that no vector load spans two.
#pragma once

#include <vector>

namespace nightjar {

template <typename T>
struct UnwrittenAllocator : std::allocator<T> {
  template <typename U>
  struct rebind {  // NOLINT(readability-identifier-naming)
    using other = UnwrittenAllocator<U>;
  };
  static constexpr std::align_val_t kAlignment{64};

  T* allocate(size_t count) { return static_cast<T*>(operator new(count * sizeof(T), kAlignment)); }
  void deallocate(T* values, size_t /*count*/) { operator delete(values, kAlignment); }
  template <typename U>
  void construct(U* element) {
    ::new (element) U;
  }
  template <typename U>
  void construct(U* element, const U& value) {
    ::new (element) U(value);
  }
};

template <typename T>
using PlainVector = std::vector<T, UnwrittenAllocator<T>>;

}  // namespace nightjar
