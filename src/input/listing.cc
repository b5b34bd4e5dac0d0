#include "input/listing.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <fnmatch.h>
#include <glob.h>
#include <sys/stat.h>

#include <filesystem>

#include "blob/parallel.h"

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
void ExpandBraces(const std::string& pattern, Names& patterns) {
  const size_t close = pattern.find('}');
  const size_t open = pattern.rfind('{', close);
  if (close == std::string::npos || open == std::string::npos) return patterns.push_back(pattern);
  const Names choices = absl::StrSplit(pattern.substr(open + 1, close - open - 1), ',');
  for (const std::string& choice : choices) {
    ExpandBraces(pattern.substr(0, open) + choice + pattern.substr(close + 1), patterns);
  }
}

// Whether the pattern names this file, or a folder that holds it.
bool Matches(std::span<const std::string> pattern, std::span<const std::string> path) {
  if (pattern.empty()) return true;
  if (path.empty()) return false;
  if (pattern[0] == "**") {
    return Matches(pattern.subspan(1), path) || Matches(pattern, path.subspan(1));
  }
  // As in a folder, names such as _SUCCESS and .part.crc are not data.
  const bool hidden = (path[0][0] == '.' || path[0][0] == '_') && path[0][0] != pattern[0][0];
  return !hidden && fnmatch(pattern[0].c_str(), path[0].c_str(), FNM_NOESCAPE) == 0 &&
         Matches(pattern.subspan(1), path.subspan(1));
}

Names Components(const std::string& path) { return absl::StrSplit(path, '/', absl::SkipEmpty()); }

// What to list in order to find all matches. On a disk, that leaves out the folders of other days.
Names FindCandidates(const std::string& pattern) {
  if (IsRemoteUrl(pattern)) {
    const size_t wildcard = FindWildcard(pattern);
    if (wildcard == std::string::npos) return {pattern};
    return {pattern.substr(0, pattern.rfind('/', wildcard) + 1)};
  }
  const size_t any_depth = pattern.find("/**");
  const std::string start =
      any_depth == std::string::npos ? pattern : pattern.substr(0, any_depth + 1);
  glob_t found{};
  // NOLINTNEXTLINE(concurrency-mt-unsafe): only the expansion of ~ is unsafe.
  glob(start.c_str(), GLOB_NOESCAPE | GLOB_NOSORT, nullptr, &found);
  Names paths(found.gl_pathv, found.gl_pathv + found.gl_pathc);
  globfree(&found);
  return paths;
}

absl::StatusOr<Files> ListGlob(const std::string& url) {
  Names patterns;
  ExpandBraces(url, patterns);
  Files files;
  for (const std::string& pattern : patterns) {
    const Names wanted = Components(pattern);
    for (const std::string& candidate : FindCandidates(pattern)) {
      absl::StatusOr<Files> listed = ListBlobs(candidate);
      if (absl::IsNotFound(listed.status()) && IsRemoteUrl(url)) continue;
      NJ_RETURN_IF_ERROR(listed.status());
      for (BlobInfo& file : *listed) {
        if (Matches(wanted, Components(file.url))) files.push_back(std::move(file));
      }
    }
  }
  if (files.empty()) return absl::NotFoundError("no file matches " + url);
  SortNaturally(files);
  const auto same = [](const BlobInfo& a, const BlobInfo& b) { return a.url == b.url; };
  files.erase(std::unique(files.begin(), files.end(), same), files.end());
  return files;
}

absl::StatusOr<Files> ListPath(const std::string& url) {
  absl::StatusOr<Files> files = ListBlobs(url);
  const bool is_glob = !files.ok() && FindWildcard(url) != std::string::npos;
  return is_glob && !IsTransient(files.status()) ? ListGlob(url) : std::move(files);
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

}  // namespace

absl::StatusOr<Files> ListInput(const Names& paths, Repeats repeats) {
  std::vector<Files> listings(paths.size());
  const auto path = [&](size_t index) -> std::string_view { return paths[index]; };
  NJ_RETURN_IF_ERROR(ForEachUrlInParallel(paths.size(), path, [&](size_t index) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(listings[index], ListPath(AbsoluteUrl(paths[index])));
    return absl::OkStatus();
  }));
  Files files;
  for (Files& listing : listings) {
    std::erase_if(listing, [](const BlobInfo& file) { return file.size == 0; });
    if (files.empty()) files.swap(listing);
    std::ranges::move(listing, std::back_inserter(files));
  }
  if (repeats == Repeats::kRefused) NJ_RETURN_IF_ERROR(RefuseRepeatedFiles(files));
  return files;
}

}  // namespace nightjar
