#include "data/input/plan/listing.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fnmatch.h>
#include <sys/stat.h>

#include <filesystem>
#include <set>

#include "base/percent.h"
#include "data/input/parquet/parquet_file.h"
#include "data/input/plan/managed_folders.h"
#include "io/blob/parallel.h"
#include "io/blob/pipelined_heads.h"
#include "io/os/logins.h"

namespace nightjar {
namespace {

namespace fs = std::filesystem;
using Files = std::vector<BlobInfo>;
using Names = std::vector<std::string>;

// Where the first wildcard is. In a web address, `?` starts a query and `[` may be part of the
// host.
size_t FindWildcard(std::string_view url) {
  if (!IsWebUrl(url)) return url.find_first_of("*?[{");
  return url.substr(0, url.find('?')).find_first_of("*[{", url.find('/', url.find("//") + 2));
}

// From a{b,c}d to abd and acd.
absl::StatusOr<Names> ExpandBraces(const std::string& url) {
  constexpr size_t kMostPatterns = 100'000;
  Names patterns;
  for (Names pending{url}; !pending.empty();) {
    const std::string pattern = std::move(pending.back());
    pending.pop_back();
    const size_t close = pattern.find('}');
    const size_t open = pattern.rfind('{', close);
    if (close == std::string::npos || open == std::string::npos) {
      patterns.push_back(pattern);
      continue;
    }
    const Names choices = absl::StrSplit(pattern.substr(open + 1, close - open - 1), ',');
    if (patterns.size() + pending.size() + choices.size() > kMostPatterns) {
      return absl::InvalidArgumentError(
          absl::StrCat("the braces in ", url, " stand for over ", kMostPatterns, " names"));
    }
    for (auto choice = choices.rbegin(); choice != choices.rend(); ++choice) {
      pending.push_back(pattern.substr(0, open) + *choice + pattern.substr(close + 1));
    }
  }
  return patterns;
}

// Whether the pattern names this file, or a folder that holds it. With `or_below`, it is enough
// that the pattern could name something inside this folder.
bool Matches(std::span<const std::string> pattern, std::span<const std::string> path,
             bool or_below = false) {
  if (pattern.empty()) return true;
  if (path.empty()) return or_below;
  if (pattern[0] == "**") {
    return Matches(pattern.subspan(1), path, or_below) ||
           Matches(pattern, path.subspan(1), or_below);
  }
  // As in a folder, names such as _SUCCESS and .part.crc are not data.
  const bool hidden = IsHiddenName(path[0]) && !IsHiddenName(pattern[0]);
  return !hidden && fnmatch(pattern[0].c_str(), path[0].c_str(), FNM_NOESCAPE) == 0 &&
         Matches(pattern.subspan(1), path.subspan(1), or_below);
}

Names Components(const std::string& path) { return absl::StrSplit(path, '/', absl::SkipEmpty()); }

// A web server may escape any character of a name, so both sides are compared without escapes.
Names PlainComponents(const std::string& url) {
  Names names = Components(url);
  if (IsWebUrl(url)) std::ranges::transform(names, names.begin(), PercentDecoded);
  return names;
}

// An escaped wildcard stands for itself.
Names PatternComponents(const std::string& pattern) {
  if (!IsWebUrl(pattern)) return Components(pattern);
  return PlainComponents(absl::StrReplaceAll(pattern, {{"%2A", "[*]"},
                                                       {"%2a", "[*]"},
                                                       {"%3F", "[?]"},
                                                       {"%3f", "[?]"},
                                                       {"%5B", "[[]"},
                                                       {"%5b", "[[]"}}));
}

// The paths directly in `folder` that one component of a pattern names. Unlike glob(), it fails
// where it cannot tell: in a folder that may not be read, or behind a link to a missing mount.
absl::StatusOr<Names> MatchInFolder(const std::string& folder, const std::string& component) {
  const auto failure = [&](const std::error_code& error) {
    return absl::FailedPreconditionError(
        absl::StrCat("cannot list ", folder, ": ", error.message()));
  };
  std::error_code error;
  const bool is_folder = fs::is_directory(folder, error);
  if (error) return failure(error);
  Names paths;
  if (!is_folder) return paths;
  if (FindWildcard(component) == std::string::npos) {
    const std::string path = JoinUrl(folder, component);
    const fs::file_type type = fs::symlink_status(path, error).type();
    if (type == fs::file_type::not_found) return paths;
    if (error) return failure(error);
    return Names{path};
  }
  NJ_ASSIGN_OR_RETURN(const Names names, ListNames(folder));
  for (const std::string& name : names) {
    if (fnmatch(component.c_str(), name.c_str(), FNM_NOESCAPE | FNM_PERIOD) != 0) continue;
    paths.push_back(JoinUrl(folder, name));
  }
  return paths;
}

bool HasOnlyHiddenNames(const std::string& path) {
  if (std::error_code error; !fs::is_directory(path, error)) return false;
  const absl::StatusOr<Names> names = ListNames(path);
  return names.ok() && std::ranges::all_of(*names, IsHiddenName);
}

// What to list in order to find all matches, which leaves out the folders of other days. For remote
// storage it is the pattern up to its first wildcard.
absl::StatusOr<Names> FindPlaces(const std::string& pattern) {
  const size_t wildcard = FindWildcard(pattern);
  if (IsRemoteUrl(pattern) || wildcard == std::string::npos)
    return Names{pattern.substr(0, wildcard)};
  const size_t fixed = pattern.rfind('/', wildcard) + 1;
  Names paths{pattern.substr(0, fixed)};
  if (std::error_code error; !fs::exists(paths[0], error) && !error) return Names{};
  for (const std::string& component : Components(pattern.substr(fixed))) {
    if (component.starts_with("**")) break;
    Names inner;
    for (const std::string& folder : paths) {
      NJ_ASSIGN_OR_RETURN(Names matches, MatchInFolder(folder, component));
      // An empty folder is listed too, since it may be a share that is not mounted.
      if (matches.empty() && HasOnlyHiddenNames(folder)) inner.push_back(folder);
      std::ranges::move(matches, std::back_inserter(inner));
    }
    paths = std::move(inner);
  }
  if (pattern.ends_with('/') && !absl::StrContains(pattern, "/**")) {
    std::erase_if(paths, [](const std::string& path) {
      std::error_code error;
      return fs::is_regular_file(path, error);
    });
  }
  return paths;
}

// An archive or a Parquet file has a header even if it holds no rows.
absl::Status RefuseEmptiedFile(const BlobInfo& file) {
  for (const char* suffix : {".gz", ".gzip", ".zst", ".zstd", ".parquet", ".bz2", ".xz", ".zip"}) {
    if (!absl::EndsWithIgnoreCase(file.url, suffix)) continue;
    return absl::DataLossError(file.url + " is truncated: it has no bytes");
  }
  return absl::OkStatus();
}

// A share that is not mounted looks like an empty folder, and its rows would be missed unnoticed.
absl::Status RefuseEmptyFolder(const ListedRoot& root, const Files& files) {
  const auto has_bytes = [](const BlobInfo& file) { return file.size > 0; };
  if (root.is_file || std::ranges::any_of(files, has_bytes)) return absl::OkStatus();
  for (const BlobInfo& file : files) NJ_RETURN_IF_ERROR(RefuseEmptiedFile(file));
  return absl::InvalidArgumentError(
      absl::StrCat("the folder ", WithoutLogin(root.url),
                   " is empty, and so holds no rows: it has no files to read, or only empty ones. "
                   "If that is right, "
                   "leave it out, or give it a file with only a header or a blank line"));
}

// Like ListWithHidden, but an inner folder also counts as empty if its files have no bytes. Hive
// and Spark write such files on purpose, under names like 000000_0 and part-00000.
absl::StatusOr<BlobListing> ListWithEmptied(const std::string& url, const std::string& start = "") {
  NJ_ASSIGN_OR_RETURN(BlobListing listing, ListWithHidden(url, start));
  const auto is_emptied = [](const BlobInfo& file) {
    const char* name = file.url.c_str() + file.url.rfind('/') + 1;
    return file.size == 0 && fnmatch("0[0-9][0-9][0-9][0-9][0-9]_[0-9]*", name, 0) != 0 &&
           fnmatch("part-*[0-9][0-9][0-9][0-9][0-9]*", name, 0) != 0;
  };
  std::set<std::string_view> folders;
  for (const BlobInfo& file : listing.files) {
    const size_t slash = file.url.rfind('/');
    if (slash > url.size() && is_emptied(file)) folders.emplace(file.url.data(), slash + 1);
  }
  for (const BlobInfo& file : listing.files) {
    if (folders.empty() || is_emptied(file)) continue;
    for (size_t slash = url.size(); (slash = file.url.find('/', slash + 1)) != std::string::npos;) {
      folders.erase({file.url.data(), slash + 1});
    }
  }
  listing.empty.insert(listing.empty.end(), folders.begin(), folders.end());
  return listing;
}

// The empty folders that their writer has not explained. Spark marks an output without rows by
// _SUCCESS, and Hive makes a folder for each branch of a union, whether or not that gets rows.
Names EmptyFolders(const BlobListing& listing) {
  Names folders = listing.empty;
  std::ranges::sort(folders);
  folders.erase(std::unique(folders.begin(), folders.end()), folders.end());
  const absl::flat_hash_set<std::string_view> hidden(listing.hidden.begin(), listing.hidden.end());
  std::erase_if(folders, [&](const std::string& folder) {
    const Names path = PlainComponents(folder);
    const bool is_branch = !path.empty() && path.back().starts_with("HIVE_UNION_SUBDIR_");
    return hidden.contains(folder + "_SUCCESS") ||
           (is_branch && !hidden.contains(folder + "_temporary"));
  });
  return folders;
}

// For a pattern without braces. `roots` receives what was listed.
absl::StatusOr<BlobListing> ListPattern(const std::string& pattern,
                                        std::vector<ListedRoot>& roots) {
  const bool has_wildcard = FindWildcard(pattern) != std::string::npos;
  const Names wanted = PatternComponents(pattern);
  NJ_ASSIGN_OR_RETURN(const Names places, FindPlaces(pattern));
  BlobListing all;
  for (const std::string& place : places) {
    const bool is_cut = IsRemoteUrl(pattern) && has_wildcard;
    const size_t name = is_cut ? place.rfind('/') + 1 : place.size();
    absl::StatusOr<BlobListing> listed = ListWithEmptied(place.substr(0, name), place.substr(name));
    if (absl::IsNotFound(listed.status()) && is_cut) break;
    NJ_RETURN_IF_ERROR(listed.status());
    // Where names were left out, so were any that mark the folder as a table.
    roots.emplace_back(place, *listed).is_file |= name < place.size();
    if (!has_wildcard) roots.back().refusal = RefuseEmptyFolder(roots.back(), listed->files);
    std::erase_if(listed->files, [&](const BlobInfo& file) {
      if (Matches(wanted, PlainComponents(file.url))) return false;
      listed->hidden.push_back(file.url);
      return true;
    });
    std::erase_if(listed->empty, [&](const std::string& folder) {
      return !Matches(wanted, PlainComponents(folder), /*or_below=*/true);
    });
    // A web server's index may not show the hidden folders between the pattern and its matches.
    for (size_t i = 0; IsWebUrl(pattern) && i < listed->files.size(); ++i) {
      roots.emplace_back(listed->files[i].url, BlobListing{{listed->files[i]}});
    }
    all.Append(*std::move(listed));
  }
  if (all.files.empty() && has_wildcard) return absl::NotFoundError("no file matches " + pattern);
  return all;
}

// Each name that the braces stand for must be there, as if a shell had listed them one by one.
absl::StatusOr<BlobListing> ListGlob(const std::string& url, std::vector<ListedRoot>& roots) {
  NJ_ASSIGN_OR_RETURN(const Names patterns, ExpandBraces(url));
  BlobListing all;
  for (const std::string& pattern : patterns) {
    NJ_ASSIGN_OR_RETURN(BlobListing listed, ListPattern(pattern, roots));
    all.Append(std::move(listed));
  }
  Files& files = all.files;
  SortNaturally(files);
  const auto same = [](const BlobInfo& a, const BlobInfo& b) { return a.url == b.url; };
  files.erase(std::unique(files.begin(), files.end(), same), files.end());
  return all;
}

absl::StatusOr<BlobListing> ListPath(const std::string& url, std::vector<ListedRoot>& roots) {
  NJ_RETURN_IF_ERROR(CheckScheme(url));
  absl::StatusOr<BlobListing> listed = ListWithEmptied(url);
  if (listed.ok()) {
    ListedRoot& root = roots.emplace_back(url, *listed);
    root.refusal = RefuseEmptyFolder(root, listed->files);
  }
  const bool is_glob = !listed.ok() && FindWildcard(url) != std::string::npos;
  return is_glob && !IsTransient(listed.status()) ? ListGlob(url, roots) : std::move(listed);
}

// Overlapping folders, or a link such as `latest`, would have a file's rows counted twice.
absl::Status RefuseRepeatedFiles(const Files& files) {
  // Resolving a path costs a system call for each component, so each folder is resolved once.
  absl::flat_hash_map<std::string_view, fs::path> folders;
  const auto split = [](std::string_view url) {
    return std::pair(url.substr(0, url.rfind('/') + 1), url.substr(url.rfind('/') + 1));
  };
  for (const BlobInfo& file : files) {
    if (IsRemoteUrl(file.url)) continue;
    const auto [folder, is_new] = folders.try_emplace(split(file.url).first);
    std::error_code error;
    if (is_new) folder->second = fs::canonical(folder->first, error);
  }
  const auto resolve = [&](const std::string& url) -> std::string {
    if (IsRemoteUrl(url)) return url;
    std::error_code error;
    struct stat status {};
    if (lstat(url.c_str(), &status) == 0 && S_ISLNK(status.st_mode))
      return fs::canonical(url, error);
    return JoinUrl(folders.at(split(url).first).native(), split(url).second);
  };
  std::vector<std::pair<size_t, size_t>> hashes(files.size());
  NJ_RETURN_IF_ERROR(ForEachInBatches(files.size(), [&](size_t index) {
    hashes[index] = {absl::HashOf(resolve(files[index].url)), index};
    return absl::OkStatus();
  }));
  std::ranges::sort(hashes);
  for (size_t i = 1; i < hashes.size(); ++i) {
    const std::string& first = files[hashes[i - 1].second].url;
    const std::string& second = files[hashes[i].second].url;
    if (hashes[i - 1].first != hashes[i].first || resolve(first) != resolve(second)) continue;
    return absl::InvalidArgumentError(
        absl::StrCat("the input names one file twice, as ", first, " and as ", second));
  }
  return absl::OkStatus();
}

absl::StatusOr<BlobListing> ListPaths(const Names& paths, std::vector<ListedRoot>& all_roots) {
  std::vector<BlobListing> listings(paths.size());
  std::vector<std::vector<ListedRoot>> roots(paths.size());
  const auto path = [&](size_t index) -> std::string_view { return paths[index]; };
  const std::vector<std::optional<BlobInfo>> quick = StatByPipelining(paths.size(), path);
  NJ_RETURN_IF_ERROR(ForEachUrlInParallel(paths.size(), path, [&](size_t index) -> absl::Status {
    if (const std::optional<BlobInfo>& file = quick[index]) {
      listings[index].files.push_back(*file);
      roots[index].emplace_back(paths[index], listings[index]);
      return absl::OkStatus();
    }
    NJ_ASSIGN_OR_RETURN(listings[index], ListPath(AbsoluteUrl(paths[index]), roots[index]));
    return absl::OkStatus();
  }));
  BlobListing all;
  for (size_t index = 0; index < paths.size(); ++index) {
    all.Append(std::move(listings[index]));
    std::ranges::move(roots[index], std::back_inserter(all_roots));
  }
  return all;
}

Files WithoutEmptyFiles(Files files) {
  std::erase_if(files, [](const BlobInfo& file) { return file.size == 0; });
  return files;
}

}  // namespace

absl::StatusOr<Files> ListUnjudged(const Names& paths) {
  std::vector<ListedRoot> roots;
  NJ_ASSIGN_OR_RETURN(BlobListing all, ListPaths(paths, roots));
  return WithoutEmptyFiles(std::move(all.files));
}

absl::StatusOr<BlobListing> ListGrowingInput(const Names& paths) {
  constexpr int kTries = 5;  // A listing fails if a writer renames a file just then.
  for (int tries = 1;; ++tries) {
    std::vector<ListedRoot> roots;
    absl::StatusOr<BlobListing> all = ListPaths(paths, roots);
    if (!absl::IsNotFound(all.status()) || tries == kTries) return all;
  }
}

absl::StatusOr<Files> ListInput(const Names& paths, Repeats repeats, Files* empty,
                                Names* empty_folders) {
  std::vector<ListedRoot> roots;
  NJ_ASSIGN_OR_RETURN(BlobListing all, ListPaths(paths, roots));
  for (const ListedRoot& root : roots) NJ_RETURN_IF_ERROR(root.refusal);
  NJ_RETURN_IF_ERROR(RefuseManagedFolders(all, roots));
  if (empty_folders != nullptr) *empty_folders = EmptyFolders(all);
  Files files = std::move(all.files);
  for (const BlobInfo& file : files) {
    if (file.size > 0) continue;
    NJ_RETURN_IF_ERROR(RefuseEmptiedFile(file));
    if (empty != nullptr) empty->push_back(file);
  }
  files = WithoutEmptyFiles(std::move(files));
  if (repeats == Repeats::kRefused) NJ_RETURN_IF_ERROR(RefuseRepeatedFiles(files));
  return files;
}

bool IsInFolder(const std::string& url, const std::string& pattern) {
  const Names path = PlainComponents(url);
  return std::ranges::any_of(ExpandBraces(pattern).value_or(Names()), [&](const std::string& one) {
    return !Components(one).empty() && Matches(Components("**/" + one), path);
  });
}

absl::StatusOr<bool> IsParquetInput(const std::vector<std::string>& paths, bool grows) {
  if (grows && !paths.empty()) {
    NJ_ASSIGN_OR_RETURN(BlobListing all, ListGrowingInput(paths));
    const Files files = WithoutEmptyFiles(std::move(all.files));
    return files.empty() || files[0].url.ends_with(".parquet") || RequireParquet(files[0]).ok();
  }
  for (const std::string& path : paths) {
    if (path.ends_with(".parquet") || path.ends_with(".parquet/")) return true;
    NJ_ASSIGN_OR_RETURN(const std::vector<BlobInfo> files, ListInput({path}, Repeats::kAllowed));
    if (!files.empty()) return RequireParquet(files.front()).ok();
  }
  if (paths.empty()) return false;
  return absl::InvalidArgumentError("--data holds no rows: " + paths[0] + " is empty");
}

}  // namespace nightjar
