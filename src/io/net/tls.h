// TLS 1.3 with a pre-shared key in place of certificates. It works on buffers, so that the caller
// moves many records with one system call.
#pragma once

#include <openssl/types.h>

#include <string>

#include "base/status.h"
#include "io/net/framing.h"

namespace nightjar {

// What the connections of one thread share.
class TlsContext {
 public:
  // RFC 8446, section 5.5, allows 2^24.5 records for each AES-GCM key.
  static constexpr uint32_t kRecordsPerKey = 1 << 23;

  explicit TlsContext(ByteView secret, uint32_t records_per_key = kRecordsPerKey);

  // Room for bytes on their way from a socket to a Tls.
  std::span<char> inbox() { return {inbox_.data(), inbox_.size()}; }

 private:
  friend class Tls;

  struct Key {
    explicit Key(ByteView secret);

    std::string identity;  // Sent in the clear, to say which key is meant.
    std::string bytes;
  };

  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
  Key key_;
  uint32_t records_per_key_;
  Bytes inbox_;
  Bytes outbox_;
};

// One end of a connection. Output that it returns lasts until the next call to any Tls of the same
// context. Input is taken off the front of `input`.
class Tls {
 public:
  enum class Side { kDialer, kListener };

  // `local_name` is from LocalConnectionName.
  Tls(TlsContext& context, Side side, const std::string& local_name);
  Tls(const Tls&) = delete;
  Tls& operator=(const Tls&) = delete;

  // Leaves in `input` what follows the handshake. There may be output even after a failure.
  // Unauthenticated means that the two ends have different keys.
  absl::Status Handshake(ByteView& input, ByteView& output);
  bool established() const;
  // Both ends gave the same local name, so what follows the handshake is not encrypted.
  bool local() const;

  // Takes bytes off the front of `plain`, enough for one write to a socket.
  absl::StatusOr<ByteView> Encrypt(SendQueue& plain);
  // Returns how much of `plain` it filled. If not all, it has used up `input`.
  absl::StatusOr<size_t> Decrypt(ByteView& input, std::span<char> plain);

 private:
  friend class TlsContext;
  struct Callbacks;

  absl::Status WriteRecord(ByteView plain);
  bool AwaitsInput(int result) const;
  absl::Status Failure() const;

  TlsContext& context_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  std::string protocols_;  // For ALPN, the preferred one first.
  bool unknown_key_ = false;
  ByteView* input_ = nullptr;  // During a call.
  uint32_t records_ = 0;       // Written with the current traffic key.
};

}  // namespace nightjar
