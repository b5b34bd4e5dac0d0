// From the user's paths, folders, URLs and globs to files.
#pragma once

#include "io/blob/blob.h"

namespace nightjar {

enum class Repeats { kRefused, kAllowed };

// The files that are not empty, with absolute names: path by path, and in natural order for each.
// A path with `*`, `?`, `[...]`, `{a,b}` or `**` is a glob, unless something has that very name.
// A glob, or a choice in its braces, that matches nothing is an error. So are a named folder
// that holds no input, and what managed_folders.h refuses. `empty` receives the other files.
// `empty_folders` receives the inner folders that have no files, unless their writer marked them
// so.
absl::StatusOr<std::vector<BlobInfo>> ListInput(const std::vector<std::string>& paths,
                                                Repeats repeats,
                                                std::vector<BlobInfo>* empty = nullptr,
                                                std::vector<std::string>* empty_folders = nullptr);

// The same files, without the refusals of folders and of emptied or repeated files. For a job that
// was admitted under an earlier release's rules.
absl::StatusOr<std::vector<BlobInfo>> ListUnjudged(const std::vector<std::string>& paths);

// Likewise for folders that are being written, with their empty files and hidden names.
absl::StatusOr<BlobListing> ListGrowingInput(const std::vector<std::string>& paths);

// Whether the glob `pattern` names `url` or a folder above it, at any depth: region=north names
// /logs/dt=2027-01-31/region=north/hour=05/.
bool IsInFolder(const std::string& url, const std::string& pattern);

// Judges by the first path: by its name, or else by its first file.
// A folder that `grows` may have unfinished files, or none yet, and then passes for Parquet.
absl::StatusOr<bool> IsParquetInput(const std::vector<std::string>& paths, bool grows = false);

}  // namespace nightjar
