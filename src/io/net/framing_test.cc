#include "io/net/framing.h"

#include <gtest/gtest.h>

#include <random>

namespace nightjar {
namespace {

std::string Drain(SendQueue& queue, size_t most) {
  std::array<iovec, 3> slots{};
  std::string stream;
  for (const iovec& slot : std::span(slots).first(queue.Gather(slots))) {
    stream.append(static_cast<char*>(slot.iov_base), slot.iov_len);
  }
  stream.resize(std::min(most, stream.size()));
  queue.Drop(stream.size());
  return stream;
}

absl::Status Feed(FrameReader& reader, ByteView bytes, std::vector<std::string>& frames) {
  const std::span<char> gap = reader.Gap();
  const Bytes scratch(bytes.substr(bytes.copy(gap.data(), gap.size())));
  return reader.Received(bytes.size(), scratch.data(), [&](FrameType, ByteView payload) {
    EXPECT_EQ(reinterpret_cast<uintptr_t>(payload.data()) % 8, 0);
    // Every other frame is taken over, without its first word.
    if (frames.size() % 2 == 0 || payload.size() < 8) {
      frames.emplace_back(payload);
    } else {
      frames.emplace_back(payload.substr(0, 8));
      frames.back() += reader.TakeDelivered(payload.substr(8)).view();
    }
    return true;
  });
}

TEST(Framing, FramesSurviveAnyCuts) {
  std::mt19937 random(1);
  const auto text = [&](size_t most) {
    std::string bytes(random() % most, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    return bytes;
  };
  for (const size_t most : {2, 9, 30, 500, 40'000}) {
    SendQueue queue;
    FrameReader reader;
    std::vector<std::string> sent;
    std::vector<std::string> received;
    while (sent.size() < 300 || queue.size() > 0) {
      if (sent.size() < 300 && random() % 3 != 0) {
        const std::string head = text(most);
        const std::string body = random() % 2 == 0 ? text(most) : "";
        queue.Add(FrameType::kEntry, head, body.empty() ? nullptr : Share(Bytes(body)));
        sent.push_back(head + body);
      } else {
        ASSERT_TRUE(Feed(reader, Drain(queue, 1 + random() % (2 * most)), received).ok());
      }
    }
    EXPECT_EQ(received, sent);
    EXPECT_TRUE(reader.Gap().empty());
  }
}

TEST(Framing, BodyIsNotCopied) {
  const SharedBytes body = Share(Bytes("a body"));
  SendQueue queue;
  queue.Add(FrameType::kEntry, "head", body);
  std::array<iovec, 3> slots{};
  ASSERT_EQ(queue.Gather(slots), 3);
  EXPECT_EQ(slots[1].iov_base, body->data());
}

TEST(Framing, OversizedFrameIsRefusedAtItsHeader) {
  const std::array<uint32_t, 2> header{kMaxFrameBytes + 1, 1};
  FrameReader reader;
  std::vector<std::string> frames;
  EXPECT_TRUE(absl::IsInvalidArgument(Feed(reader, AsBytes<uint32_t>(header), frames)));
  EXPECT_TRUE(reader.Gap().empty());
}

}  // namespace
}  // namespace nightjar
