#include "registry/model_io/file_details.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>

#include "data/input/read/tallying_reader.h"

namespace nightjar {
namespace {

uint64_t DetailsOfNight(const pb::TrainedNight& night) {
  return std::reduce(night.detail_digests().begin(), night.detail_digests().end(), uint64_t{0});
}

}  // namespace

void StoreFileDetails(const Tallies& tallies, std::span<const BlobInfo> files, uint32_t epochs,
                      pb::TrainedNight& night) {
  pb::TrainedNight found;
  uint64_t rows = 0;
  uint64_t detailed = 0;
  for (const BlobInfo& file : files) {
    const uint64_t key = FileKey(file.url);
    const Tally details = tallies.TotalsOf(DetailFileKey(key));
    rows += tallies.TotalsOf(key).count;
    detailed += details.count;
    found.add_file_rows(tallies.TotalsOf(key).count / epochs);
    found.add_damaged_lines(tallies.TotalsOf(DamagedFileKey(key)).count / epochs);
    found.add_detail_digests(static_cast<uint64_t>(details.sum / epochs));
    found.set_detail_columns(found.detail_columns() | details.variety);
  }
  if (detailed != 0 && detailed != rows) return;
  if (detailed == 0) found.clear_detail_digests();
  if (std::ranges::count(found.damaged_lines(), 0U) == found.damaged_lines_size()) {
    found.clear_damaged_lines();
  }
  night.MergeFrom(found);
}

uint64_t DetailsOfFile(const pb::TrainedNight& night, int file) {
  return file < night.detail_digests_size() ? night.detail_digests(file) : 0;
}

uint64_t DamagedLinesOfFile(const pb::TrainedNight& night, int file) {
  return file < night.damaged_lines_size() ? night.damaged_lines(file) : 0;
}

std::vector<size_t> FindCorrectedFiles(const pb::TrainedNight& tonight, const NightList& earlier) {
  // By the digest of the rows of a file or of a whole night: the digests that their details had,
  // each with the bits of it that can be compared.
  absl::flat_hash_map<uint64_t, std::vector<std::pair<uint64_t, uint64_t>>> known;
  for (const pb::TrainedNight* night : earlier) {
    const uint64_t other_columns = night->detail_columns() ^ tonight.detail_columns();
    if (night->detail_digests().empty() || tonight.detail_digests().empty() ||
        (other_columns & kUndatedDetailBits) != 0) {
      continue;
    }
    const uint64_t bits = other_columns == 0 ? UINT64_MAX : kUndatedDetailBits;
    known[night->rows().digest()].emplace_back(DetailsOfNight(*night), bits);
    for (int file = 0; file < night->file_digests_size(); ++file) {
      known[night->file_digests(file)].emplace_back(DetailsOfFile(*night, file), bits);
    }
  }
  const auto differs = [&](uint64_t rows, uint64_t details) {
    const auto is_equal = [&](const auto& one) {
      return ((one.first ^ details) & one.second) == 0;
    };
    return known.contains(rows) && std::ranges::none_of(known.at(rows), is_equal);
  };
  std::vector<size_t> corrected;
  for (int file = 0; file < tonight.file_digests_size(); ++file) {
    if (differs(tonight.file_digests(file), DetailsOfFile(tonight, file)))
      corrected.push_back(file);
  }
  if (corrected.empty() && differs(tonight.rows().digest(), DetailsOfNight(tonight))) {
    corrected.resize(tonight.file_digests_size());
    std::iota(corrected.begin(), corrected.end(), 0);
  }
  return corrected;
}

}  // namespace nightjar
