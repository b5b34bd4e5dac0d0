// Checksums for the small files that a job writes to its model's folder and reads again. A file
// either ends in its own, as a *seal*, or has it in a record that is stored elsewhere.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "base/status.h"

namespace nightjar {

uint64_t FileChecksum(std::string_view bytes);

// `message` is a serialized protobuf message without a field 15. Its parser passes over the seal.
std::string Sealed(std::string_view message);
// Nothing if the seal is wrong or absent.
std::optional<std::string> Unsealed(std::string_view bytes);

// DataLoss unless `is_sound` accepts the file. A reply may be damaged on its way, so it reads twice
// before it says so.
absl::StatusOr<std::string> ReadChecked(const std::string& url,
                                        absl::FunctionRef<bool(const std::string&)> is_sound);

// The message in a sealed file. It asks only once, and so suits a file that its reader can do
// without. DataLoss if the seal is wrong or absent.
absl::StatusOr<std::string> ReadSealed(const std::string& url);

// Writes a file until it reads back the same, since a web server checks no digest. DataLoss after a
// few tries.
absl::Status WriteChecked(const std::string& url, std::string_view bytes);

}  // namespace nightjar
