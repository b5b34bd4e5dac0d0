#include "io/net/tls.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sodium.h>

#include <array>

#include "io/os/secret.h"

namespace nightjar {
namespace {

constexpr char kWireProtocol[] = "nightjar/3";
constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kInboxBytes = 256 << 10;
// A connection whose socket is full keeps up to this much ciphertext.
constexpr size_t kBatchBytes = 128 << 10;

const unsigned char* Unsigned(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

std::string AlpnEntry(const std::string& name) { return static_cast<char>(name.size()) + name; }

}  // namespace

struct Tls::Callbacks {
  static Tls& Of(SSL* ssl) { return *static_cast<Tls*>(SSL_get_app_data(ssl)); }
  static Tls& Of(BIO* bio) { return *static_cast<Tls*>(BIO_get_data(bio)); }

  // OpenSSL takes a pre-shared key in the form of a session, of whose cipher only the hash counts.
  static SSL_SESSION* Session(SSL* ssl, ByteView key) {
    SSL_SESSION* session = SSL_SESSION_new();
    NJ_CHECK(session != nullptr &&
             SSL_SESSION_set1_master_key(session, Unsigned(key), key.size()) &&
             SSL_SESSION_set_cipher(session, sk_SSL_CIPHER_value(SSL_get_ciphers(ssl), 0)) &&
             SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION));
    return session;
  }

  static int OfferKey(SSL* ssl, const EVP_MD*, const unsigned char** identity, size_t* size,
                      SSL_SESSION** session) {
    const TlsContext::Key& key = Of(ssl).context_.key_;
    *identity = Unsigned(key.identity);
    *size = key.identity.size();
    *session = Session(ssl, key.bytes);
    return 1;
  }

  // Without a session the handshake fails, as there is no certificate to fall back on.
  static int FindKey(SSL* ssl, const unsigned char* identity, size_t size, SSL_SESSION** session) {
    Tls& tls = Of(ssl);
    const TlsContext::Key& key = tls.context_.key_;
    const bool known = key.identity == ByteView(reinterpret_cast<const char*>(identity), size);
    *session = known ? Session(ssl, key.bytes) : nullptr;
    tls.unknown_key_ = *session == nullptr;
    return 1;
  }

  static int ChooseProtocol(SSL* ssl, const unsigned char** chosen, unsigned char* size,
                            const unsigned char* offered, unsigned offered_size, void*) {
    const std::string& ours = Of(ssl).protocols_;
    const int result = SSL_select_next_proto(const_cast<unsigned char**>(chosen), size,
                                             Unsigned(ours), ours.size(), offered, offered_size);
    return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
  }

  static int Read(BIO* bio, char* buffer, size_t room, size_t* count) {
    ByteView& input = *Of(bio).input_;
    *count = input.copy(buffer, room);
    input.remove_prefix(*count);
    BIO_clear_retry_flags(bio);
    if (*count == 0) BIO_set_retry_read(bio);
    return *count > 0 ? 1 : 0;
  }

  static int Write(BIO* bio, const char* bytes, size_t size, size_t* count) {
    Of(bio).context_.outbox_.Append({bytes, size});
    *count = size;
    return 1;
  }

  static const BIO_METHOD* Buffers() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "buffers");
      BIO_meth_set_read_ex(made, Read);
      BIO_meth_set_write_ex(made, Write);
      BIO_meth_set_ctrl(
          made, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
      return made;
    }();
    return method;
  }
};

TlsContext::Key::Key(ByteView secret)
    : identity(absl::BytesToHexString(Sign(secret, {"TLS identity"}))),
      bytes(Sign(secret, {"TLS key"})) {}

TlsContext::TlsContext(ByteView secret, uint32_t records_per_key)
    : context_(nullptr, SSL_CTX_free), key_(secret), records_per_key_(records_per_key) {
  inbox_.Resize(kInboxBytes);
  // Other threads may still use OpenSSL while the process exits.
  NJ_CHECK(OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr) && sodium_init() >= 0);
  context_.reset(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = context_.get();
  const char* ciphers = crypto_aead_aes256gcm_is_available() != 0
                            ? "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256"
                            : "TLS_CHACHA20_POLY1305_SHA256:TLS_AES_128_GCM_SHA256";
  NJ_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) &&
           SSL_CTX_set_ciphersuites(context, ciphers) &&
           SSL_CTX_set1_groups_list(context, "X25519") && SSL_CTX_set_num_tickets(context, 0));
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_psk_use_session_callback(context, Tls::Callbacks::OfferKey);
  SSL_CTX_set_psk_find_session_callback(context, Tls::Callbacks::FindKey);
  SSL_CTX_set_alpn_select_cb(context, Tls::Callbacks::ChooseProtocol, nullptr);
}

Tls::Tls(TlsContext& context, Side side, const std::string& local_name)
    : context_(context), ssl_(SSL_new(context.context_.get()), SSL_free) {
  BIO* buffers = BIO_new(Callbacks::Buffers());
  NJ_CHECK(ssl_ && buffers != nullptr);
  BIO_set_data(buffers, this);
  BIO_set_init(buffers, 1);
  SSL_set_bio(ssl_.get(), buffers, buffers);
  SSL_set_app_data(ssl_.get(), this);
  if (!local_name.empty()) protocols_ = AlpnEntry(absl::StrCat(kWireProtocol, " ", local_name));
  protocols_ += AlpnEntry(kWireProtocol);
  if (side == Side::kListener) {
    SSL_set_accept_state(ssl_.get());
    return;
  }
  NJ_CHECK(SSL_set_alpn_protos(ssl_.get(), Unsigned(protocols_), protocols_.size()) == 0);
  // No authority is trusted, so a listener that shows a certificate instead of the key is refused.
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(ssl_.get());
}

absl::Status Tls::Handshake(ByteView& input, ByteView& output) {
  input_ = &input;
  context_.outbox_.Resize(0);
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  output = context_.outbox_.view();
  if (result != 1) return AwaitsInput(result) ? absl::OkStatus() : Failure();
  NJ_CHECK(SSL_session_reused(ssl_.get()) == 1);
  return absl::OkStatus();
}

bool Tls::established() const { return SSL_is_init_finished(ssl_.get()) == 1; }

bool Tls::local() const {
  const unsigned char* chosen = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(ssl_.get(), &chosen, &size);
  const ByteView protocol(reinterpret_cast<const char*>(chosen), size);
  return protocol != kWireProtocol && protocols_.starts_with(AlpnEntry(std::string(protocol)));
}

absl::StatusOr<ByteView> Tls::Encrypt(SendQueue& plain) {
  context_.outbox_.Resize(0);
  while (plain.size() > 0 && context_.outbox_.size() < kBatchBytes) {
    std::array<iovec, 32> slots;
    const std::span parts(slots.data(), plain.Gather(slots));
    ByteView record(static_cast<const char*>(parts[0].iov_base), parts[0].iov_len);
    // Joining short parts costs less than giving each a record.
    std::array<char, kRecordBytes> joined;
    if (record.size() < kRecordBytes && parts.size() > 1) {
      size_t size = 0;
      for (const iovec& part : parts) {
        size += ByteView(static_cast<const char*>(part.iov_base), part.iov_len)
                    .copy(joined.data() + size, joined.size() - size);
      }
      record = {joined.data(), size};
    }
    record = record.substr(0, kRecordBytes);
    NJ_RETURN_IF_ERROR(WriteRecord(record));
    plain.Drop(record.size());
  }
  return context_.outbox_.view();
}

absl::Status Tls::WriteRecord(ByteView plain) {
  if (++records_ > context_.records_per_key_) {
    records_ = 1;
    if (SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) return Failure();
  }
  size_t written = 0;
  return SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &written) == 1 ? absl::OkStatus()
                                                                             : Failure();
}

absl::StatusOr<size_t> Tls::Decrypt(ByteView& input, std::span<char> plain) {
  input_ = &input;
  ERR_clear_error();
  size_t filled = 0;
  while (filled < plain.size() && (!input.empty() || SSL_pending(ssl_.get()) > 0)) {
    size_t count = 0;
    if (SSL_read_ex(ssl_.get(), &plain[filled], plain.size() - filled, &count) == 1) {
      filled += count;
    } else if (!AwaitsInput(0)) {
      return Failure();
    }
  }
  return filled;
}

// Needs the thread's error queue to have been empty before the call that stopped.
bool Tls::AwaitsInput(int result) const {
  return SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ;
}

absl::Status Tls::Failure() const {
  const unsigned long error = ERR_peek_last_error();
  const char* reason = ERR_reason_error_string(error);
  ERR_clear_error();
  if (unknown_key_ || ERR_GET_REASON(error) == SSL_R_SSLV3_ALERT_HANDSHAKE_FAILURE) {
    return absl::UnauthenticatedError("the peer has a different secret, or is of another job");
  }
  switch (ERR_GET_REASON(error)) {
    case SSL_R_NO_APPLICATION_PROTOCOL:
    case SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL:
      return absl::FailedPreconditionError(
          absl::StrCat("the peer does not speak ", kWireProtocol, ": is it another release?"));
    case SSL_R_WRONG_VERSION_NUMBER:
    case SSL_R_HTTP_REQUEST:
      return absl::InvalidArgumentError("the peer is not Nightjar, or is a release without TLS");
    default:
      return absl::InvalidArgumentError(
          absl::StrCat("TLS: ", reason != nullptr ? reason : "ended"));
  }
}

}  // namespace nightjar
