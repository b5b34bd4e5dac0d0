// Any bytes must give the same frames however the stream is cut, and never pass the handshake.
// The first eight bytes are the sizes of the reads.
#include "io/net/framing.h"
#include "io/net/tls.h"

namespace nightjar {
namespace {

struct Reading {
  std::vector<std::pair<FrameType, std::string>> frames;
  bool refused = false;
  bool operator==(const Reading&) const = default;
};

Reading ReadFrames(ByteView stream, std::span<const size_t> sizes) {
  Reading reading;
  FrameReader reader;
  const auto keep = [&](FrameType type, ByteView payload) {
    NJ_CHECK(reinterpret_cast<uintptr_t>(payload.data()) % 8 == 0);
    reading.frames.emplace_back(type, payload);
    return true;
  };
  for (size_t turn = 0; !stream.empty() && !reading.refused; ++turn) {
    const ByteView arrived = stream.substr(0, sizes[turn % sizes.size()]);
    stream.remove_prefix(arrived.size());
    const std::span<char> gap = reader.Gap();
    const Bytes scratch(arrived.substr(gap.empty() ? 0 : arrived.copy(gap.data(), gap.size())));
    reading.refused = !reader.Received(arrived.size(), scratch.data(), keep).ok();
  }
  return reading;
}

void Greet(Tls::Side side, ByteView stream, size_t size) {
  static TlsContext context("the secret");
  Tls tls(context, side, "here");
  while (!stream.empty()) {
    ByteView arrived = stream.substr(0, size);
    stream.remove_prefix(arrived.size());
    if (ByteView output; !tls.Handshake(arrived, output).ok()) return;
    NJ_CHECK(!tls.established() && arrived.empty());
  }
}

}  // namespace
}  // namespace nightjar

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace nightjar;
  std::array<size_t, 8> sizes{};
  if (size < sizes.size()) return 0;
  std::transform(data, data + sizes.size(), sizes.begin(), [](uint8_t byte) { return byte + 1; });
  const ByteView stream(reinterpret_cast<const char*>(data) + sizes.size(), size - sizes.size());
  NJ_CHECK(ReadFrames(stream, sizes) == ReadFrames(stream, std::array{size}));
  Greet(Tls::Side::kDialer, stream, sizes[0]);
  Greet(Tls::Side::kListener, stream, sizes[0]);
  return 0;
}
