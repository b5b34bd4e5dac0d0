// Finds repeated rows by the columns that --id names. An id never recurs by chance, so one id in
// common proves a repeat, and rows with different ids are different however alike they are.
//
// Each night keeps the ids that hash below a bound, which are the same ids in every night. If k of
// the larger night's ids are kept and a share r of it is repeated, that is missed with a chance of
// (1 - r)^k. A whole file or night is never missed, as each also has a digest of all its ids.
#pragma once

#include "data/input/read/tallying_reader.h"
#include "registry/model_io/fingerprint.h"

namespace nightjar {

// Whether both name their rows, and by the same columns.
bool HasSameIds(const pb::TrainedNight& night, const pb::InputSpec& spec);

// Whether the night's ids were stored by their first hash: see data/input/encode/row_id.h.
inline bool HasFirstIdHash(const pb::TrainedNight& night) {
  return night.ids().digest() != 0 && !night.ids().has_second_hash();
}

// The ids of an input and of each of its files, which are named by their indexes.
class IdPrints {
 public:
  // The arguments are those of InputPrints.
  IdPrints(const Tallies& tallies, std::span<const BlobInfo> files, uint64_t bound, uint32_t epochs,
           IdTally id_tally = IdTally::kOwn);

  // Sets all of `ids` but the names of its columns, and which hash it has.
  void StoreIn(pb::RowIds& ids) const;

  // Adds to `shared` what `nights` have of these ids. They must all have the same columns of ids.
  // `tonight` has this input's fingerprint, which tells a copy from a corrected file.
  void FindIn(std::span<const pb::TrainedNight* const> nights, const pb::TrainedNight& tonight,
              InputPrints::Shared& shared) const;

  // Tells the user if some rows of this input have the same id. `files` are the constructor's.
  std::optional<std::string> DescribeDuplicates(std::span<const BlobInfo> files) const;

 private:
  struct Sampled {
    uint64_t id;
    size_t file;
    uint64_t rows;
  };

  uint64_t bound_;
  uint64_t rows_ = 0;
  uint64_t digest_ = 0;
  std::vector<uint64_t> file_digests_;  // 0 for a file without rows.
  std::vector<Sampled> sample_;         // By id, and then by file.
};

}  // namespace nightjar
