#include "gate/held_out_files.h"

#include <absl/container/flat_hash_set.h>

#include "model_io/manifest.h"

namespace nightjar {
namespace {

constexpr uint64_t kMostBytesRead = 64 << 20;

// Of a night that was only sampled, the files most likely to be copies of held-out ones.
std::vector<BlobInfo> Suspects(const InputSurvey& train, const InputSurvey& eval) {
  // Rows of a fixed width can give thousands of files one size, and every hour the same names.
  constexpr size_t kMostOfEachKind = 64;
  absl::flat_hash_set<std::string_view> names;
  absl::flat_hash_set<uint64_t> sizes;
  for (const BlobInfo& file : eval.files) {
    names.insert(BareName(file.url));
    sizes.insert(file.size);
  }
  std::vector<BlobInfo> suspects;
  size_t by_name = 0;
  size_t by_size = 0;
  for (const BlobInfo& file : train.files) {
    if ((sizes.contains(file.size) && by_size++ < kMostOfEachKind) ||
        (names.contains(BareName(file.url)) && by_name++ < kMostOfEachKind)) {
      suspects.push_back(file);
    }
  }
  return suspects;
}

}  // namespace

absl::StatusOr<HeldOutFiles> HeldOutFiles::Read(const InputSurvey& eval) {
  // The middle of a large file matters only if a night has its ends, and is read then.
  const uint64_t most_bytes = eval.text_bytes() <= kMostBytesRead ? kMostBytesRead : 1;
  NJ_ASSIGN_OR_RETURN(NightFiles hashed, NightFiles::Read(eval, most_bytes));
  return HeldOutFiles(eval, std::move(hashed));
}

absl::StatusOr<std::optional<std::string>> HeldOutFiles::FindIn(const InputSurvey& train,
                                                                const NightFiles& hashed) const {
  if (eval_->files.empty()) return std::nullopt;
  absl::flat_hash_set<std::string_view> urls;
  for (const BlobInfo& file : eval_->files) urls.insert(file.url);
  for (const BlobInfo& file : train.files) {
    if (urls.contains(file.url)) {
      return "the held-out file " + PublicUrl(file.url) + " is also in --data";
    }
  }
  NJ_ASSIGN_OR_RETURN(std::optional<std::string> found, FindAmong(hashed));
  if (found || hashed.files.size() == train.files.size()) return found;
  NJ_ASSIGN_OR_RETURN(const auto suspects, NightFiles::Skim(Suspects(train, *eval_), train.spec));
  return FindAmong(suspects);
}

absl::StatusOr<std::optional<std::string>> HeldOutFiles::FindAmong(const NightFiles& train) const {
  pb::InputHistory history;
  pb::TrainedNight& night = *history.add_nights() = hashed_.hashes;
  night.clear_stride();  // A likeness is enough, so nothing need be read to its end.
  NJ_ASSIGN_OR_RETURN(const Overlap overlap, FindOverlap(history, train));
  // A toy's few rows may be the same by chance, or on purpose.
  for (const size_t index : overlap.Files()) {
    const int i = static_cast<int>(index);
    if (train.hashes.heads(i) == 0 && train.files[index].size < 1024) continue;
    return PublicUrl(train.files[index].url) + " in --data has the held-out rows";
  }
  if (overlap.regrouped) return "--data has the held-out rows, in other files or another order";
  return std::nullopt;
}

absl::StatusOr<InputSurvey> HeldOutFiles::NewTo(const pb::InputHistory& history) const {
  NJ_ASSIGN_OR_RETURN(const Overlap overlap, FindOverlap(history, hashed_));
  if (!overlap.any()) return *eval_;
  const std::vector<size_t> seen = overlap.Files();
  InputSurvey rest{.spec = eval_->spec};
  // Then the other files may have been seen too.
  if (seen.empty() || !overlap.alike.empty() || hashed_.files.size() < eval_->files.size()) {
    return rest;
  }
  for (size_t i = 0; i < eval_->files.size(); ++i) {
    if (std::ranges::binary_search(seen, i)) continue;
    rest.files.push_back(eval_->files[i]);
    rest.texts.push_back(eval_->texts[i]);
    rest.bytes += eval_->files[i].size;
  }
  const double share =
      static_cast<double>(rest.text_bytes()) / static_cast<double>(eval_->text_bytes());
  rest.estimated_rows = std::llround(share * static_cast<double>(eval_->estimated_rows));
  return rest;
}

}  // namespace nightjar
