// What a cluster's secret is used for.
#pragma once

#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

namespace nightjar {

inline constexpr size_t kSignatureBytes = 32;

// HMAC-SHA-256 of the parts, joined. Start them with a purpose that no other caller uses.
std::string Sign(std::string_view secret, std::initializer_list<std::string_view> parts);
// Takes the same time wherever the two differ.
bool SameSignature(std::string_view a, std::string_view b);

std::string Sha256Hex(std::string_view bytes);

// Stands in for the secret in a job's workers and servers. It opens only that job's connections.
std::string DeriveJobKey(std::string_view secret, std::string_view job);

std::string Encrypt(std::string_view secret, std::string_view plain);
// Nothing if `sealed` was altered, or was encrypted with another secret.
std::optional<std::string> Decrypt(std::string_view secret, std::string_view sealed);

}  // namespace nightjar
