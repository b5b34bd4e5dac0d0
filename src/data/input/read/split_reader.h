// Turns one split's text into rows.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "base/status.h"
#include "data/input/encode/records.h"
#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

class OddNumbers;

// Consecutive records from one piece.
struct Origin {
  const pb::Piece* piece;  // Lasts as long as the reader.
  uint64_t records;
  uint32_t day = 0;  // The date in the piece's path, if the spec has days_in_paths.
};

// A record is a row or a damaged line; headers and blank lines are not records. A split has the
// same records in the same order however Skip and Read divide them. Memory is bounded.
// After an error (see IsTransient in io/blob/blob.h) the reader is of no further use. Not
// thread-safe.
class SplitReader {
 public:
  // Opens nothing yet. `spec.columns` must be filled in: see SurveyInput. If there is an
  // `odd_numbers`, it sees the values that are read, and must outlive the reader.
  SplitReader(const pb::InputSpec& spec, pb::Split split, Labels labels = Labels::kRequired,
              OddNumbers* odd_numbers = nullptr);
  SplitReader(SplitReader&&) noexcept;
  SplitReader& operator=(SplitReader&&) noexcept;
  ~SplitReader();

  // Before the first Read or Skip, for a caller that will read the whole split: remote text is then
  // fetched in the background, about a step ahead, and from 2 to 32 MiB. A step suits the worker's
  // memory. If several threads will compute on the rows, archives are decompressed there too.
  void Prefetch(uint64_t step_rows, uint32_t threads = 1);

  // Consumes up to `records` records, appending the sound ones to `rows` and counting the others
  // in `rows.skipped`. Returns how many it consumed: fewer only at the end of the split.
  // About 512 a call keeps the rows in cache.
  absl::StatusOr<uint64_t> Read(uint64_t records, Rows& rows);

  // Like Read, without parsing. Skip(0) opens the first piece and starts its transfer.
  absl::StatusOr<uint64_t> Skip(uint64_t records);

  // Records consumed so far.
  uint64_t position() const;

  // What the last Read passed over, in order.
  std::span<const DamagedRecord> damaged() const;
  // Where the records of the last Read came from, in order.
  std::span<const Origin> origins() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace nightjar
