#include "input/listing.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <filesystem>

#include "blob/parallel.h"

namespace nightjar {
namespace {

constexpr size_t kFilesAlwaysProbed = 64;
constexpr size_t kArchivesMeasured = 16;  // For each file name extension.

}  // namespace

absl::Status ListFiles(const std::vector<std::string>& paths, InputSurvey& survey) {
  std::vector<std::vector<BlobInfo>> listings(paths.size());
  const auto path = [&](size_t index) -> std::string_view { return paths[index]; };
  NJ_RETURN_IF_ERROR(ForEachUrlInParallel(paths.size(), path, [&](size_t index) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(listings[index], ListBlobs(AbsoluteUrl(paths[index])));
    return absl::OkStatus();
  }));
  for (std::vector<BlobInfo>& listing : listings) {
    for (BlobInfo& file : listing) {
      survey.bytes += file.size;
      if (file.size > 0) survey.files.push_back(std::move(file));
    }
  }
  return absl::OkStatus();
}

absl::Status RefuseRepeatedFiles(const std::vector<BlobInfo>& files) {
  std::vector<std::string> places(files.size());
  NJ_RETURN_IF_ERROR(ForEachInParallel(files.size(), [&](size_t index) {
    const std::string& url = files[index].url;
    std::error_code error;
    if (!IsRemoteUrl(url)) places[index] = std::filesystem::canonical(url, error);
    if (places[index].empty()) places[index] = url;
    return absl::OkStatus();
  }));
  absl::flat_hash_map<std::string_view, size_t> seen;
  for (size_t index = 0; index < files.size(); ++index) {
    const auto [earlier, is_new] = seen.emplace(places[index], index);
    if (is_new) continue;
    return absl::InvalidArgumentError("the input names one file twice, as " +
                                      files[earlier->second].url + " and as " + files[index].url);
  }
  return absl::OkStatus();
}

absl::Status EstimateTexts(InputSurvey& survey) {
  const std::vector<BlobInfo>& files = survey.files;
  absl::flat_hash_map<std::string, std::vector<size_t>> kinds;
  for (size_t index = 0; index < files.size(); ++index) {
    const std::string extension = std::filesystem::path(files[index].url).extension();
    const bool numbered = extension.find_first_of("0123456789") != std::string::npos;
    kinds[numbered ? "" : extension].push_back(index);
  }
  std::vector<size_t> probed;
  for (const auto& [extension, members] : kinds) {
    const size_t count = files.size() <= kFilesAlwaysProbed
                             ? members.size()
                             : std::min(members.size(), kArchivesMeasured);
    for (size_t i = 0; i < count; ++i) probed.push_back(members[i * members.size() / count]);
  }
  std::ranges::sort(probed);
  survey.texts.resize(files.size());
  NJ_RETURN_IF_ERROR(ForEachInParallel(probed.size(), [&](size_t index) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(survey.texts[probed[index]], MeasureText(files[probed[index]]));
    return absl::OkStatus();
  }));
  for (const auto& [extension, members] : kinds) {
    double stored = 0;
    double text = 0;
    bool archives = true;
    for (const size_t index : members) {
      if (survey.texts[index].storage == FileText::kUnknown) continue;
      archives &= survey.texts[index].storage == FileText::kCompressed;
      stored += static_cast<double>(files[index].size);
      text += static_cast<double>(survey.texts[index].bytes);
    }
    for (const size_t index : members) {
      if (survey.texts[index].storage != FileText::kUnknown) continue;
      survey.texts[index].bytes =
          std::ceil(static_cast<double>(files[index].size) * (text / stored));
      survey.texts[index].among_archives = archives;
    }
  }
  return absl::OkStatus();
}

}  // namespace nightjar
