// Our Snappy decoder must agree with the library's on any bytes, and on their compressed form.
#include <snappy.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "base/status.h"
#include "data/input/parquet/snappy_decoder.h"

namespace nightjar {
namespace {

// Buffers have exact sizes, so that a sanitizer sees any step beyond them.
void Compare(const std::vector<char>& stored) {
  size_t size = 0;
  if (!snappy::GetUncompressedLength(stored.data(), stored.size(), &size) || size > 1 << 20) return;
  std::vector<char> expected(size);
  const bool sound = snappy::RawUncompress(stored.data(), stored.size(), expected.data());
  std::vector<char> out(size);
  const size_t filled = DecompressSnappy({stored.data(), stored.size()}, out);
  if (!sound) {
    NJ_CHECK(filled < std::max<size_t>(size, 1));
    return;
  }
  // The library takes a literal of 2^32 bytes for an empty one.
  if (ByteView(stored.data(), stored.size()).find("\xfc\xff\xff\xff\xff") != ByteView::npos) return;
  NJ_CHECK(filled == size && out == expected);

  const std::vector<char> half(stored.begin(), stored.begin() + std::ssize(stored) / 2);
  std::ranges::fill(out, 0);
  out.resize(DecompressSnappy({half.data(), half.size()}, out));
  NJ_CHECK(std::equal(out.begin(), out.end(), expected.begin()));
  NJ_CHECK(6 * (out.size() + 2) >= half.size());  // An element takes at most 6 bytes for each.
}

std::string Compress(ByteView bytes) {
  std::string stored;
  snappy::Compress(bytes.data(), bytes.size(), &stored);
  return stored;
}

// Literals and repeats of many lengths and distances.
std::string MakeText(uint32_t seed) {
  std::mt19937 random(seed);
  std::string text = "x";
  for (const size_t size = 20 << seed % 9; text.size() < size;) {
    const size_t distance = random() % 2 == 0 ? 0 : 1 + random() % text.size() % (4 << seed % 11);
    for (size_t left = 1 + random() % (8 << seed % 5); left > 0; --left) {
      text += distance == 0 ? static_cast<char>(random()) : text[text.size() - distance];
    }
  }
  return text;
}

}  // namespace
}  // namespace nightjar

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  const char* folder = std::getenv("FUZZER_SEEDS");
  for (uint32_t seed = 0; folder != nullptr && seed < 100; ++seed) {
    std::ofstream(std::filesystem::path(folder) / std::to_string(seed))
        << nightjar::Compress(nightjar::MakeText(seed));
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  nightjar::Compare({data, data + size});
  const std::string stored = nightjar::Compress({reinterpret_cast<const char*>(data), size});
  nightjar::Compare({stored.begin(), stored.end()});
  return 0;
}
