#include "io/os/secret.h"

#include <absl/strings/escaping.h>
#include <sodium.h>

#include "base/status.h"

namespace nightjar {
namespace {

constexpr size_t kNonceBytes = crypto_secretbox_NONCEBYTES;
constexpr size_t kSealBytes = kNonceBytes + crypto_secretbox_MACBYTES;
static_assert(kSignatureBytes == crypto_auth_hmacsha256_BYTES);
static_assert(kSignatureBytes == crypto_secretbox_KEYBYTES);

const unsigned char* In(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}
unsigned char* Out(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

std::string EncryptionKey(std::string_view secret) {
  NJ_CHECK(sodium_init() >= 0);
  return Sign(secret, {"encryption key"});
}

}  // namespace

std::string Sign(std::string_view secret, std::initializer_list<std::string_view> parts) {
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, In(secret), secret.size());
  for (const std::string_view part : parts) {
    crypto_auth_hmacsha256_update(&state, In(part), part.size());
  }
  std::string signature(kSignatureBytes, '\0');
  crypto_auth_hmacsha256_final(&state, Out(signature));
  return signature;
}

bool SameSignature(std::string_view a, std::string_view b) {
  return a.size() == b.size() && sodium_memcmp(a.data(), b.data(), a.size()) == 0;
}

std::string Sha256Hex(std::string_view bytes) {
  std::string hash(crypto_hash_sha256_BYTES, '\0');
  crypto_hash_sha256(Out(hash), In(bytes), bytes.size());
  return absl::BytesToHexString(hash);
}

std::string DeriveJobKey(std::string_view secret, std::string_view job) {
  return absl::BytesToHexString(Sign(secret, {"key of job ", job}));
}

std::string Encrypt(std::string_view secret, std::string_view plain) {
  const std::string key = EncryptionKey(secret);
  std::string sealed(kSealBytes + plain.size(), '\0');
  randombytes_buf(sealed.data(), kNonceBytes);
  crypto_secretbox_easy(Out(sealed) + kNonceBytes, In(plain), plain.size(), In(sealed), In(key));
  return sealed;
}

std::optional<std::string> Decrypt(std::string_view secret, std::string_view sealed) {
  if (sealed.size() < kSealBytes) return std::nullopt;
  const std::string key = EncryptionKey(secret);
  const std::string_view box = sealed.substr(kNonceBytes);
  std::string plain(sealed.size() - kSealBytes, '\0');
  if (crypto_secretbox_open_easy(Out(plain), In(box), box.size(), In(sealed), In(key)) != 0) {
    return std::nullopt;
  }
  return plain;
}

}  // namespace nightjar
