#include "registry/model_io/id_prints.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_cat.h>

#include <cmath>

namespace nightjar {

bool HasSameIds(const pb::TrainedNight& night, const pb::InputSpec& spec) {
  const Names ids = IdColumns(spec);
  if (ids.empty() || std::ssize(ids) != night.ids().columns_size()) return false;
  if (std::ranges::equal(night.ids().columns(), ids)) return true;
  // The columns of criteo and ratings files are not all in the spec, so it may lack those of --id.
  Names names = ColumnsOfInput(spec);
  for (const NameIndex known(names); const std::string& id : ids)
    names.push_back(known.Resolve(id));
  const NameIndex columns(DistinctNames(std::move(names)));
  const auto resolve = [&](const std::string& name) { return columns.Resolve(name); };
  return std::ranges::equal(night.ids().columns(), ids, {}, resolve, resolve);
}

IdPrints::IdPrints(const Tallies& tallies, std::span<const BlobInfo> files, uint64_t bound,
                   uint32_t epochs, IdTally id_tally)
    : bound_(bound), file_digests_(files.size()) {
  absl::flat_hash_map<uint64_t, size_t> indexes;
  for (size_t i = 0; i < files.size(); ++i) indexes[IdFileKey(FileKey(files[i].url), id_tally)] = i;
  uint64_t sum = 0;
  for (const Tally& tally : tallies.Sorted()) {
    const auto index = indexes.find(tally.file);
    if (index == indexes.end()) continue;
    const uint64_t rows = (tally.count + epochs - 1) / epochs;
    if (tally.hash != 0) {
      sample_.push_back({tally.hash, index->second, rows});
      continue;
    }
    const auto file_sum = static_cast<uint64_t>(tally.sum / epochs);
    file_digests_[index->second] = DigestOfRows(rows, file_sum);
    rows_ += rows;
    sum += file_sum;
  }
  digest_ = DigestOfRows(rows_, sum);
  std::ranges::sort(sample_, {}, [](const Sampled& one) { return std::pair(one.id, one.file); });
}

void IdPrints::StoreIn(pb::RowIds& ids) const {
  ids.set_digest(digest_);
  ids.mutable_file_digests()->Assign(file_digests_.begin(), file_digests_.end());
  const size_t stored = std::min(sample_.size(), kMostStoredHashes);
  ids.set_bound(stored < sample_.size() ? sample_[stored].id : bound_);
  for (const Sampled& one : std::span(sample_).first(stored)) ids.add_sample(one.id);
}

void IdPrints::FindIn(std::span<const pb::TrainedNight* const> nights,
                      const pb::TrainedNight& tonight, InputPrints::Shared& shared) const {
  // The digests of each earlier file and night: of its ids, and of its ids and its rows.
  absl::flat_hash_set<uint64_t> known_ids;
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> known_rows;
  std::vector<bool> overlaps(file_digests_.size());
  for (const pb::TrainedNight* night : nights) {
    const pb::RowIds& ids = night->ids();
    known_ids.insert(ids.digest());
    known_ids.insert(ids.file_digests().begin(), ids.file_digests().end());
    known_rows.emplace(ids.digest(), night->rows().digest());
    for (int i = 0; i < std::min(ids.file_digests_size(), night->file_digests_size()); ++i) {
      known_rows.emplace(ids.file_digests(i), night->file_digests(i));
    }
    for (const uint64_t id : ids.sample()) {
      auto same = std::ranges::lower_bound(sample_, id, {}, &Sampled::id);
      for (; same != sample_.end() && same->id == id; ++same) overlaps[same->file] = true;
    }
  }
  bool has_other_file = false;
  for (size_t i = 0; i < file_digests_.size(); ++i) {
    if (file_digests_[i] == 0) continue;
    const bool is_copy =
        known_rows.contains({file_digests_[i], tonight.file_digests(static_cast<int>(i))});
    has_other_file |= !is_copy;
    const bool is_known = overlaps[i] || known_ids.contains(file_digests_[i]);
    if (!is_known || std::ranges::count(shared.files, i) > 0) continue;
    shared.files.push_back(i);
    if (!is_copy) shared.partly.push_back(i);
  }
  shared.regrouped |= known_ids.contains(digest_);
  shared.all |= !has_other_file || known_rows.contains({digest_, tonight.rows().digest()});
}

std::optional<std::string> IdPrints::DescribeDuplicates(std::span<const BlobInfo> files) const {
  const auto describe = [&](size_t a, size_t b) {
    return absl::StrCat("rows of ", PublicUrl(files[a].url),
                        a == b ? "" : " and " + PublicUrl(files[b].url), " have the same id");
  };
  for (size_t i = 0; i < sample_.size(); ++i) {
    if (sample_[i].rows > 1) return describe(sample_[i].file, sample_[i].file);
    if (i > 0 && sample_[i - 1].id == sample_[i].id) {
      return describe(sample_[i - 1].file, sample_[i].file);
    }
  }
  absl::flat_hash_map<uint64_t, size_t> by_digest;
  for (size_t i = 0; i < file_digests_.size(); ++i) {
    const auto [first, is_new] = by_digest.try_emplace(file_digests_[i], i);
    if (!is_new && file_digests_[i] != 0) return describe(first->second, i);
  }
  // An id that many rows share, such as the empty one, is seldom sampled. But the sample is then
  // smaller than so many different ids would make it.
  const double expected = static_cast<double>(rows_) * std::ldexp(static_cast<double>(bound_), -64);
  if (static_cast<double>(sample_.size()) >= expected - 6 * std::sqrt(expected)) {
    return std::nullopt;
  }
  return absl::StrCat("the ", rows_, " rows have far fewer different ids");
}

}  // namespace nightjar
