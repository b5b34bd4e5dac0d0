#include "data/input/plan/managed_folders.h"

#include <absl/strings/str_cat.h>
#include <fnmatch.h>

#include <array>
#include <filesystem>
#include <map>
#include <set>

#include "io/blob/parallel.h"

namespace nightjar {
namespace {

// A subfolder that gives away what the folder around it is.
struct FolderMarker {
  std::string_view name;
  std::string_view holds;  // Part of the name of a file in it, if its own name is too common.
  const char* table;       // Null for unfinished output.
};

constexpr std::array<FolderMarker, 5> kFolderMarkers{{
    {"_delta_log", "", "a Delta Lake table"},
    {"metadata", ".metadata.json", "an Iceberg table"},
    {".hoodie", "", "a Hudi table"},
    {"_spark_metadata", "", "the output of Spark's Structured Streaming"},
    {"_temporary", "", nullptr},
}};

// Some tables and transfers leave no marker, and are known by their files' paths.
struct PathMarker {
  const char* pattern;
  const char* table;  // Null for a file that is still being written.
};

constexpr std::array<PathMarker, 8> kPathMarkers{{
    {"*/base_0[0-9][0-9][0-9][0-9][0-9][0-9][/_]*", "a transactional Hive table"},
    {"*[/_]delta_0[0-9][0-9][0-9][0-9][0-9][0-9]_0*/*", "a transactional Hive table"},
    {"*/ducklake-???????[0-9a-f]-???[0-9a-f]-???[0-9a-f]-???[0-9a-f]-*.parquet",
     "a DuckLake table"},
    {"*.tmp", nullptr},
    {"*.inprogress", nullptr},
    {"*.partial", nullptr},
    {"*.filepart", nullptr},
    {"*.crdownload", nullptr},
}};

// The folder with its final slash, and the name.
std::pair<std::string_view, std::string_view> SplitLastName(std::string_view url) {
  const size_t name = url.rfind('/') + 1;
  return {url.substr(0, name), url.substr(name)};
}

// Empty at the top of a disk, a bucket or a host.
std::string_view FolderAbove(std::string_view url) {
  if (url.ends_with('/')) url.remove_suffix(1);
  const std::string_view above = SplitLastName(url).first;
  return above.ends_with("://") ? "" : above;
}

absl::Status RefuseTable(const std::string& subject, const char* table) {
  return absl::InvalidArgumentError(absl::StrCat(
      subject, table,
      ", which also keeps the files of deleted and replaced rows. Write its rows to a plain "
      "folder, and name that"));
}

absl::Status RefuseMarked(std::string_view folder, const FolderMarker& marker) {
  const std::string url(folder);
  if (marker.table != nullptr) return RefuseTable(url + " is ", marker.table);
  if (StatBlob(url + "_SUCCESS").ok()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      url + " is unfinished: it has _temporary and no _SUCCESS. Wait for the job that writes it");
}

absl::Status RefuseMarkersBelow(const BlobListing& input) {
  // A glob may have been listed with folders that it does not match.
  const auto refuse = [&](std::string_view subfolder, const FolderMarker& marker) {
    const std::string_view folder = FolderAbove(subfolder);
    const auto is_inside = [&](const BlobInfo& file) { return file.url.starts_with(folder); };
    const bool is_input = input.files.empty() || std::ranges::any_of(input.files, is_inside);
    return is_input ? RefuseMarked(folder, marker) : absl::OkStatus();
  };
  std::map<std::string_view, const FolderMarker*> found;
  const auto look = [&](std::string_view url) {
    const auto [folder, name] = SplitLastName(url);
    for (const FolderMarker& marker : kFolderMarkers) {
      if (marker.holds.empty() && name == marker.name) found[url] = &marker;
      if (!marker.holds.empty() && name.find(marker.holds) != name.npos) found[folder] = &marker;
    }
  };
  for (const std::string& url : input.hidden) look(url);
  for (const BlobInfo& file : input.files) look(file.url);
  for (const auto& [subfolder, marker] : found) NJ_RETURN_IF_ERROR(refuse(subfolder, *marker));
  return absl::OkStatus();
}

// Databricks marks each write with _started_ID and then _committed_ID. Returns the IDs that have
// only the first.
std::vector<std::string> UncommittedWrites(const BlobListing& input) {
  constexpr std::string_view kStarted = "_started_";
  const std::set<std::string_view> hidden(input.hidden.begin(), input.hidden.end());
  std::vector<std::string> ids;
  for (const std::string_view url : hidden) {
    const auto [folder, name] = SplitLastName(url);
    if (!name.starts_with(kStarted)) continue;
    const std::string id(name.substr(kStarted.size()));
    if (!hidden.contains(std::string(folder) + "_committed_" + id)) ids.push_back(id);
  }
  return ids;
}

bool IsOfWrite(const std::string& url, const std::string& id) {
  return url.find("-tid-" + id + "-") != std::string::npos;
}

absl::Status RefuseUncommitted(const BlobListing& input) {
  for (const std::string& id : UncommittedWrites(input)) {
    const auto file = std::ranges::find_if(
        input.files, [&](const BlobInfo& each) { return IsOfWrite(each.url, id); });
    if (file == input.files.end()) continue;
    return absl::InvalidArgumentError(absl::StrCat(file->url,
                                                   " is unfinished: its folder has no _committed_",
                                                   id, ". Wait for the job that writes it"));
  }
  return absl::OkStatus();
}

// Whoever names one file knows that it is finished.
absl::Status RefuseMarkedPaths(const BlobListing& input, bool is_one_file) {
  for (const BlobInfo& file : input.files) {
    for (const auto& [pattern, table] : kPathMarkers) {
      if (fnmatch(pattern, file.url.c_str(), 0) != 0) continue;
      if (table != nullptr) return RefuseTable(file.url + " is part of ", table);
      if (is_one_file) continue;
      return absl::InvalidArgumentError(
          file.url + " is unfinished, by its name. Wait for its writer, or remove or rename it");
    }
  }
  return absl::OkStatus();
}

// A message about a file's first line would print the secret.
absl::Status RefuseStateFolders(const BlobListing& input) {
  for (const BlobInfo& file : input.files) {
    const auto [folder, name] = SplitLastName(file.url);
    if (name != "secret" || IsRemoteUrl(file.url)) continue;
    if (!StatBlob(std::string(folder) + "train.lock").ok()) continue;
    return absl::InvalidArgumentError(absl::StrCat(
        std::string(folder), " is a state folder, and would be read as input. Put it elsewhere"));
  }
  return absl::OkStatus();
}

// A link may lead into a table.
std::string WithoutLinks(std::string_view folder) {
  if (IsRemoteUrl(folder)) return JoinUrl(folder, "");
  std::error_code ignored;  // It has just been listed.
  return JoinUrl(std::filesystem::canonical(folder, ignored).native(), "");
}

absl::Status RefuseMarkersAbove(std::span<const ListedRoot> roots) {
  std::set<std::string_view> listed;
  std::set<std::string_view> around_files;
  for (const ListedRoot& root : roots) {
    std::string_view url = root.url;
    if (IsWebUrl(url)) url = url.substr(0, url.find('?'));
    root.is_file ? around_files.insert(FolderAbove(url)) : listed.insert(url);
  }
  std::set<std::pair<std::string, const FolderMarker*>> places;
  // Further up, _temporary may belong to a job that writes another partition.
  const auto add = [&](std::string_view folder, bool holds_input) {
    for (; !folder.empty(); folder = FolderAbove(folder), holds_input = false) {
      for (const FolderMarker& marker : kFolderMarkers) {
        if (marker.table != nullptr || holds_input) places.emplace(folder, &marker);
      }
    }
  };
  for (const std::string_view folder : around_files) add(WithoutLinks(folder), true);
  // A web server may leave hidden names out of its index.
  for (const std::string_view folder : listed) {
    const std::string own = WithoutLinks(folder);
    add(IsWebUrl(own) ? own : FolderAbove(own), false);
  }

  const std::vector probes(places.begin(), places.end());
  const auto url = [&](size_t index) -> std::string_view { return probes[index].first; };
  return ForEachUrlInParallel(probes.size(), url, [&](size_t index) {
    const std::string& folder = probes[index].first;
    const FolderMarker& marker = *probes[index].second;
    auto names = ListNames(JoinUrl(folder, marker.name));
    if (const auto unfollowed = names.status().GetPayload(kUnfollowedNames)) {
      names = std::vector{std::string(*unfollowed)};
    }
    // A reader need have no rights above its input.
    if (!names.ok()) return IsTransient(names.status()) ? names.status() : absl::OkStatus();
    const auto fits = [&](const std::string& name) { return name.find(marker.holds) != name.npos; };
    return std::ranges::any_of(*names, fits) ? RefuseMarked(folder, marker) : absl::OkStatus();
  });
}

}  // namespace

WritersMarks::WritersMarks(const BlobListing& input) : uncommitted_(UncommittedWrites(input)) {
  for (const std::string& url : input.hidden) {
    if (url.ends_with("/_temporary")) temporary_.insert(FolderAbove(url));
  }
  for (const std::string& url : input.hidden) {
    if (url.ends_with("/_SUCCESS")) temporary_.erase(FolderAbove(url));
  }
}

bool WritersMarks::SayUnfinished(const std::string& url) const {
  const auto has_it = [&](std::string_view folder) { return url.starts_with(folder); };
  const auto names_it = [&](const PathMarker& marker) {
    return marker.table == nullptr && fnmatch(marker.pattern, url.c_str(), 0) == 0;
  };
  return std::ranges::any_of(temporary_, has_it) || std::ranges::any_of(kPathMarkers, names_it) ||
         std::ranges::any_of(uncommitted_, std::bind_front(IsOfWrite, url));
}

absl::Status RefuseManagedFolders(const BlobListing& input, std::span<const ListedRoot> roots) {
  NJ_RETURN_IF_ERROR(RefuseMarkersBelow(input));
  NJ_RETURN_IF_ERROR(RefuseUncommitted(input));
  NJ_RETURN_IF_ERROR(RefuseStateFolders(input));
  NJ_RETURN_IF_ERROR(RefuseMarkedPaths(input, roots.size() == 1 && roots[0].is_file));
  return RefuseMarkersAbove(roots);
}

}  // namespace nightjar
