#include "data/input/parquet/entry_finder.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_cat.h>

#include <deque>
#include <mutex>

namespace nightjar {
namespace {

struct KeptDictionary {
  std::mutex mutex;  // Samples of one row group start together, and all but one should wait.
  std::shared_ptr<const EntryFinder> finder;
};

// Samples go through the input in order, so the oldest is dropped first.
std::shared_ptr<KeptDictionary> KeepDictionary(const BlobInfo& blob, const Page& page) {
  constexpr size_t kMostKeptBytes = 64 << 20;
  struct Kept {
    std::mutex mutex;
    absl::flat_hash_map<std::string, std::shared_ptr<KeptDictionary>> by_name;
    std::deque<std::pair<std::string, size_t>> sizes;
    size_t bytes = 0;
  };
  static Kept& kept = *new Kept;  // Threads may outlive main.
  const std::string name =
      absl::StrCat(page.offset, " ", blob.size, " ", blob.version, " ", blob.url);
  const std::lock_guard lock(kept.mutex);
  const auto [place, is_new] = kept.by_name.try_emplace(name);
  if (!is_new) return place->second;
  auto dictionary = place->second = std::make_shared<KeptDictionary>();
  kept.bytes += kept.sizes.emplace_back(name, 4096 + page.bytes + 4 * size_t{page.values}).second;
  for (; kept.bytes > kMostKeptBytes; kept.sizes.pop_front()) {
    kept.bytes -= kept.sizes.front().second;
    kept.by_name.erase(kept.sizes.front().first);
  }
  return dictionary;
}

}  // namespace

absl::StatusOr<std::shared_ptr<const EntryFinder>> EntryFinder::Load(PageReader& pages,
                                                                     const Page& page,
                                                                     const StoredType& stored,
                                                                     size_t count) {
  // Writers number entries as they meet them, so a row group's first rows need only a few.
  if (const double share = 2.0 * static_cast<double>(count) / page.values; share < 0.25) {
    auto start = Read(pages, page, stored, share);
    if (!start.ok() || (*start)->size() >= count) return start;
  }
  const std::shared_ptr<KeptDictionary> kept = KeepDictionary(pages.blob(), page);
  const std::lock_guard lock(kept->mutex);
  if (!kept->finder) {
    NJ_ASSIGN_OR_RETURN(kept->finder, Read(pages, page, stored, 1));
  }
  // A corrupt footer may give one page to columns of different types.
  if (kept->finder->size() >= count && kept->finder->value_bytes_ == stored.value_bytes) {
    return kept->finder;
  }
  return absl::DataLossError("its dictionary has too few values");
}

absl::StatusOr<std::shared_ptr<const EntryFinder>> EntryFinder::Read(PageReader& pages,
                                                                     const Page& page,
                                                                     const StoredType& stored,
                                                                     double share) {
  auto finder = std::make_shared<EntryFinder>();
  NJ_ASSIGN_OR_RETURN(const ByteView bytes, pages.Load(page, finder->page_, share));
  finder->value_bytes_ = stored.value_bytes;
  if (stored.value_bytes == 0) finder->bounds_ = BoundsOfByteArrays(bytes, page.values);
  finder->size_ =
      stored.value_bytes == 0 ? finder->bounds_.size() - 1 : bytes.size() / stored.value_bytes;
  return finder;
}

}  // namespace nightjar
