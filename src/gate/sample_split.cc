#include "gate/sample_split.h"

#include <map>

#include "blob/parallel.h"

namespace nightjar {

absl::StatusOr<pb::Split> SampleSplit(const InputSurvey& input, uint64_t rows) {
  constexpr uint64_t kPlaces = 32;
  constexpr size_t kMostWholeFiles = 256;  // The split travels with each process's launch.
  if (input.estimated_rows <= rows && input.files.size() <= kMostWholeFiles) {
    return WholeFiles(input.files);
  }
  const uint64_t total = input.text_bytes();
  const double share = static_cast<double>(rows) / static_cast<double>(input.estimated_rows);
  const auto bytes =
      static_cast<uint64_t>(std::min(share, 1.0) * static_cast<double>(total) / kPlaces);

  std::map<size_t, std::vector<uint64_t>> offsets_in_file;
  size_t file = 0;
  uint64_t file_begin = 0;
  for (uint64_t place = 0; place < kPlaces; ++place) {
    const uint64_t offset = total / kPlaces * place;
    while (offset >= file_begin + input.texts[file].bytes) file_begin += input.texts[file++].bytes;
    offsets_in_file[file].push_back(offset - file_begin);
  }
  const std::vector chosen(offsets_in_file.begin(), offsets_in_file.end());
  std::vector<FileText> texts(chosen.size());
  NJ_RETURN_IF_ERROR(ForEachInParallel(chosen.size(), [&](size_t i) -> absl::Status {
    texts[i] = input.texts[chosen[i].first];
    if (texts[i].storage != FileText::kUnknown) return absl::OkStatus();
    NJ_ASSIGN_OR_RETURN(texts[i], MeasureText(input.files[chosen[i].first]));
    return absl::OkStatus();
  }));
  pb::Split split;
  for (size_t i = 0; i < chosen.size(); ++i) {
    const auto& [index, offsets] = chosen[i];
    if (texts[i].storage == FileText::kCompressed) {
      *split.add_pieces() = texts[i].Cut(input.files[index], 0, bytes * offsets.size());
      continue;
    }
    for (uint64_t offset : offsets) {
      if (offset >= texts[i].bytes) break;  // Its size was a guess.
      offset = texts[i].CheapOffsetNear(offset, total / kPlaces - bytes);
      *split.add_pieces() = texts[i].Cut(input.files[index], offset, offset + bytes);
    }
  }
  return split;
}

}  // namespace nightjar
