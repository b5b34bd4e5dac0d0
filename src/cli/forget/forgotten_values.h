// The values that `forget` is to remove, in each form in which a model may hold them.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "nightjar/rows.h"
#include "registry/model_io/remove_rows.h"

namespace nightjar {

struct ForgottenValues {
  // InvalidArgument if no version has such a column, or if one holds its values under keys that
  // cannot be listed.
  static absl::StatusOr<ForgottenValues> Find(const std::string& folder,
                                              std::span<const Manifest* const> versions,
                                              const std::string& column,
                                              const std::vector<std::string>& values);

  // What each version's input calls the column, by the version's number. Empty if it lacks it.
  std::map<uint32_t, std::string> sources;
  std::vector<std::string> texts;         // In every spelling that the logs may have had.
  absl::flat_hash_set<Feature> features;  // Under the encodings of all versions.
  KeysOfMatrices keys;
  bool has_hashed_keys = false;  // Other values may have those keys too.
  bool has_shared_keys = false;  // Equal values of other columns have them too.
};

}  // namespace nightjar
