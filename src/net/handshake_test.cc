#include "net/handshake.h"

#include <gmock/gmock.h>

namespace nightjar {
namespace {

using Side = Handshake::Side;
using testing::HasSubstr;
using testing::Not;

struct End {
  End(Side side, ByteView secret) : handshake(side, secret) {}

  void Hear(ByteView bytes) {
    heard += bytes;
    for (size_t i = 0; i < bytes.size() && status.ok(); ++i)
      status = handshake.Receive(bytes.substr(i, 1));
  }
  bool trusts() const { return status.ok() && handshake.wanted() == 0; }

  Handshake handshake;
  absl::Status status;
  std::string heard;
};

void Converse(End& dialer, End& listener) {
  for (int round = 0; round < 2; ++round) {
    dialer.Hear(listener.handshake.TakeOutput());
    listener.Hear(dialer.handshake.TakeOutput());
  }
}

TEST(Handshake, ProvesTheSecretWithoutSendingIt) {
  End dialer(Side::kDialer, "the secret");
  End listener(Side::kListener, "the secret");
  Converse(dialer, listener);
  EXPECT_TRUE(dialer.trusts() && listener.trusts());
  EXPECT_THAT(dialer.heard + listener.heard, Not(HasSubstr("the secret")));
}

TEST(Handshake, BothEndsNameAWrongSecret) {
  End dialer(Side::kDialer, "one");
  End listener(Side::kListener, "another");
  Converse(dialer, listener);
  EXPECT_TRUE(absl::IsUnauthenticated(dialer.status));
  EXPECT_TRUE(absl::IsUnauthenticated(listener.status));
}

TEST(Handshake, AnEarlierConversationProvesNothing) {
  End dialer(Side::kDialer, "s");
  End listener(Side::kListener, "s");
  Converse(dialer, listener);
  End later(Side::kListener, "s");
  later.Hear(listener.heard);
  EXPECT_TRUE(absl::IsUnauthenticated(later.status));
}

TEST(Handshake, NamesAnUnknownVersion) {
  End listener(Side::kListener, "s");
  listener.Hear(ByteView("NJAR\7\0\0\0", 8));
  EXPECT_THAT(std::string(listener.status.message()), HasSubstr("wire version 7"));
}

}  // namespace
}  // namespace nightjar
