#include "io/blob/prefetcher.h"

#include <gtest/gtest.h>

#include <atomic>

namespace nightjar {
namespace {

TEST(PrefetcherTest, KeepsOrderAndItsLimitWhetherBytesAreReadOrBorrowed) {
  constexpr size_t kLimit = 4 * Prefetcher::kBlockBytes;
  constexpr size_t kTotal = 5 * kLimit + 3;
  std::atomic<size_t> given = 0;
  Prefetcher prefetcher(
      [&](std::span<char> buffer, const std::stop_token&) {
        const size_t first = given;
        const size_t count = std::min({buffer.size(), kTotal - first, size_t{99'991}});
        for (size_t i = 0; i < count; ++i) buffer[i] = static_cast<char>((first + i) % 101);
        given += count;
        return count;
      },
      kLimit);
  while (given < kLimit) std::this_thread::yield();
  std::string buffer(70'001, 0);
  size_t taken = 0;
  for (int call = 0;; ++call) {
    ASSERT_LE(given, taken + kLimit);
    std::span<char> bytes = call % 3 == 0 ? prefetcher.Borrow() : std::span<char>();
    if (bytes.empty()) bytes = std::span(buffer).first(prefetcher.Read(buffer).value());
    if (bytes.empty()) break;
    for (const char byte : bytes) ASSERT_EQ(byte, static_cast<char>(taken++ % 101));
  }
  EXPECT_EQ(taken, kTotal);
}

}  // namespace
}  // namespace nightjar
