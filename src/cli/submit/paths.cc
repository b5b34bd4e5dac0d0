#include "cli/submit/paths.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include "io/blob/blob.h"
#include "io/blob/final_slash.h"
#include "registry/model_io/manifest.h"

namespace nightjar {
namespace {

namespace fs = std::filesystem;

// As far as the path exists. What cannot be looked at fails later, when it is used.
std::string FollowLinks(const std::string& path) {
  if (HasScheme(path)) return WithoutFinalSlash(path);
  std::error_code error;
  const fs::path real = fs::weakly_canonical(path, error);
  return error ? path : real.string();
}

// The rest of `path` after `folder`, if it is that folder or lies in it.
std::optional<std::string> PartBelow(const std::string& path, const std::string& folder) {
  const std::string outer = JoinUrl(FollowLinks(folder), "");
  const std::string inner = JoinUrl(FollowLinks(path), "");
  if (!inner.starts_with(outer)) return std::nullopt;
  return inner.substr(outer.size() - 1);
}

}  // namespace

std::string ResolvePath(const fs::path& base, const std::string& path) {
  if (path.empty() || HasScheme(path)) return path;
  fs::path whole;
  for (const fs::path& name : base / path) {
    if (name == "..") {
      std::error_code ignored;
      if (fs::is_symlink(whole, ignored)) whole = FollowLinks(whole);
      whole = whole.parent_path();
    } else if (name != "." && !name.empty()) {
      whole /= name;
    }
  }
  return whole;
}

bool IsSameFolder(const std::string& a, const std::string& b) {
  if (IsRemoteUrl(a) || IsRemoteUrl(b)) return JoinUrl(a, "") == JoinUrl(b, "");
  std::error_code error;
  return a == b || std::filesystem::equivalent(a, b, error);
}

absl::Status CheckFoldersAreApart(const JobOptions& job, const std::optional<StateFolder>& state,
                                  const std::string& secret_file) {
  std::vector<std::string> written{job.out, secret_file};
  std::vector<std::string> swept{JoinUrl(job.out, kPartsFolder), JoinUrl(job.out, kVersionsFolder)};
  if (state) {
    if (PartBelow(state->root(), job.out)) {
      return absl::InvalidArgumentError(
          "--state cannot be inside --out, which holds only the model");
    }
    written.insert(written.begin() + 1, state->root());
    for (const fs::path& folder : state->OwnFolders()) {
      swept.push_back(folder);
      if (!PartBelow(job.out, folder)) continue;
      return absl::InvalidArgumentError(absl::StrCat("--out cannot be inside ", folder.string(),
                                                     ", where Nightjar keeps its state"));
    }
  }
  for (const auto* inputs : {&job.data, &job.eval}) {
    for (const std::string& input : *inputs) {
      for (const std::string& ours : written) {
        const std::optional<std::string> below = PartBelow(ours, input);
        // Hidden names are not read.
        if (!below || absl::StrContains(*below, "/.") || absl::StrContains(*below, "/_")) continue;
        return absl::InvalidArgumentError(absl::StrCat(
            ours, " would be read as input, since it is inside ", input, ". Put it elsewhere"));
      }
      for (const std::string& folder : swept) {
        if (!PartBelow(input, folder)) continue;
        return absl::InvalidArgumentError(
            absl::StrCat("the input ", input, " is inside ", folder,
                         ", where Nightjar writes and deletes its own files. Give it another "
                         "--state or --out"));
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace nightjar
