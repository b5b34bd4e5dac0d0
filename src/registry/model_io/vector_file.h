// A Parquet file that a matrix starts from. Each row has a key or a raw value, and a vector.
#pragma once

#include <functional>
#include <optional>

#include "core/table/weights.h"
#include "data/input/encode/column_encoder.h"
#include "io/blob/blob.h"

namespace nightjar {

// A matrix that starts from files.
struct StartedMatrix {
  using KeyOfValue = std::function<Key(Feature)>;

  // Only its name, size, width, rule and precision count, and its `bias_values`, which a vector may
  // leave out.
  pb::MatrixSpec spec;
  std::vector<KeyOfValue>
      keys;  // By plain column of the input. Null if it has no rows for that one.
};

// Threads may share one. Its errors name the file, and the row if there is one.
class VectorFile {
 public:
  // Gets keys of the whole matrix, their values as it stores them, and the first one's row.
  using Visit = absl::FunctionRef<absl::Status(std::span<const Key>, ByteView, uint64_t)>;

  // Finds the two columns in the footer.
  static absl::StatusOr<VectorFile> Open(const BlobInfo& blob, const StartedMatrix& matrix,
                                         const pb::InputSpec& input);

  // The number of rows up to the end of each row group.
  const std::vector<uint64_t>& group_ends() const { return group_ends_; }
  uint64_t rows() const { return group_ends_.empty() ? 0 : group_ends_.back(); }

  absl::Status Read(uint64_t first, uint64_t end, Visit visit) const;
  std::string Locate(uint64_t row) const;

 private:
  class Decoder;

  VectorFile() = default;

  BlobInfo blob_;
  pb::MatrixSpec matrix_;
  std::vector<uint64_t> group_ends_;
  uint32_t key_field_ = 0;
  uint32_t vector_field_ = 0;
  std::optional<ColumnEncoder> encoder_;  // These two are set if the file has raw values.
  StartedMatrix::KeyOfValue key_of_value_;
};

}  // namespace nightjar
