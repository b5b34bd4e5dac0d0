// Both ends of a connection prove that they know the secret, without sending it.
//
//   each to the other    magic, version, nonce
//   dialer -> listener   HMAC(secret, 'D' + both greetings)
//   listener -> dialer   HMAC(secret, 'L' + both greetings), or zeros for a refusal
//
// The dialer proves first, so a stranger who connects learns nothing to guess against.
#pragma once

#include <string>

#include "base/bytes.h"
#include "base/status.h"

namespace nightjar {

class Handshake {
 public:
  enum class Side : char { kDialer = 'D', kListener = 'L' };

  // `secret` must outlive the handshake.
  Handshake(Side side, ByteView secret);

  // How many more bytes it needs before it can act; 0 once the peer is proven.
  size_t wanted() const;
  // Takes at most wanted() bytes. After a failure there may still be output to send.
  absl::Status Receive(ByteView bytes);
  std::string TakeOutput() { return std::exchange(output_, {}); }

 private:
  std::string Proof(Side prover) const;
  bool PeerProved(Side peer) const;

  Side side_;
  ByteView secret_;
  std::string greeting_;
  std::string input_;
  std::string output_;
};

}  // namespace nightjar
