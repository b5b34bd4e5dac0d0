#include "weights/zeroed_memory.h"

#include <sys/mman.h>

#include <cstdlib>
#include <cstring>

#include "base/status.h"

namespace nightjar {

constexpr size_t kHugePage = size_t{2} << 20;

ZeroedMemory::ZeroedMemory(size_t size) : size_(size) {
  if (size < kHugePage) {
    data_ = std::calloc(std::max<size_t>(size, 1), 1);
    allocation_ = {data_, Release{0}};
    return;
  }
  const size_t mapped_bytes = size + kHugePage;  // Room to align.
  void* mapping = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) return;
  allocation_ = {mapping, Release{mapped_bytes}};
  size_t space = mapped_bytes;
  data_ = std::align(kHugePage, size, mapping, space);
  madvise(data_, size, MADV_HUGEPAGE);
}

void ZeroedMemory::Touch() const {
  constexpr size_t kPage = 4096;
  for (size_t offset = 0; offset < size_; offset += kPage) data<volatile char>()[offset] = 0;
}

void ZeroedMemory::Release::operator()(void* allocation) const {
  if (mapped_bytes == 0) {
    std::free(allocation);
  } else {
    munmap(allocation, mapped_bytes);
  }
}

void ZeroedMemory::Reallocate(size_t size) {
  ZeroedMemory larger(size);
  if (larger.data_ == nullptr) FailOutOfMemory();
  if (size_ > 0) std::memcpy(larger.data_, data_, size_);
  *this = std::move(larger);
}

}  // namespace nightjar
