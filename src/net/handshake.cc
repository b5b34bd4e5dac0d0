#include "net/handshake.h"

#include <absl/strings/str_cat.h>
#include <sodium.h>

namespace nightjar {
namespace {

constexpr ByteView kMagic = "NJAR";
constexpr uint32_t kWireVersion = 1;
constexpr size_t kPreambleBytes = kMagic.size() + sizeof kWireVersion;
constexpr size_t kGreetingBytes = kPreambleBytes + 24;
constexpr size_t kProofBytes = crypto_auth_hmacsha256_BYTES;

const unsigned char* Unsigned(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

absl::Status CheckPreamble(ByteView preamble) {
  if (!preamble.starts_with(kMagic)) return absl::InvalidArgumentError("the peer is not Nightjar");
  uint32_t version = 0;
  std::memcpy(&version, preamble.data() + kMagic.size(), sizeof version);
  if (version == kWireVersion) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("the peer speaks wire version ", version, ", and this build ", kWireVersion));
}

}  // namespace

Handshake::Handshake(Side side, ByteView secret) : side_(side), secret_(secret), greeting_(kMagic) {
  NJ_CHECK(sodium_init() >= 0);
  greeting_.resize(kGreetingBytes);
  std::memcpy(&greeting_[kMagic.size()], &kWireVersion, sizeof kWireVersion);
  randombytes_buf(&greeting_[kPreambleBytes], kGreetingBytes - kPreambleBytes);
  output_ = greeting_;
}

size_t Handshake::wanted() const {
  const size_t goal = kGreetingBytes + (input_.size() < kGreetingBytes ? 0 : kProofBytes);
  return goal - input_.size();
}

absl::Status Handshake::Receive(ByteView bytes) {
  input_.append(bytes);
  if (input_.size() >= kPreambleBytes) NJ_RETURN_IF_ERROR(CheckPreamble(input_));
  const bool dialer = side_ == Side::kDialer;
  if (dialer && input_.size() == kGreetingBytes) output_ += Proof(side_);
  if (wanted() > 0) return absl::OkStatus();

  const bool proved = PeerProved(dialer ? Side::kListener : Side::kDialer);
  if (!dialer) output_ += proved ? Proof(side_) : std::string(kProofBytes, '\0');
  return proved ? absl::OkStatus() : absl::UnauthenticatedError("the peer has a different secret");
}

std::string Handshake::Proof(Side prover) const {
  const std::string theirs = input_.substr(0, kGreetingBytes);
  const std::string message = static_cast<char>(prover) +
                              (side_ == Side::kDialer ? greeting_ + theirs : theirs + greeting_);
  std::string proof(kProofBytes, '\0');
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, Unsigned(secret_), secret_.size());
  crypto_auth_hmacsha256_update(&state, Unsigned(message), message.size());
  crypto_auth_hmacsha256_final(&state, reinterpret_cast<unsigned char*>(proof.data()));
  return proof;
}

bool Handshake::PeerProved(Side peer) const {
  return sodium_memcmp(Proof(peer).data(), &input_[kGreetingBytes], kProofBytes) == 0;
}

}  // namespace nightjar
