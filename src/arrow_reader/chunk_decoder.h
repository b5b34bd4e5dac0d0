// Decodes one column chunk into the columns of kBatch messages.
#pragma once

#include <parquet/column_reader.h>

#include "arrow_reader/messages.h"

namespace nightjar::arrow_reader {

struct ChunkPages {
  std::unique_ptr<parquet::PageReader> dictionary;  // Null if it has none, or has it among `data`.
  std::unique_ptr<parquet::PageReader> data;
};

// Throws if the chunk is corrupt.
class ChunkDecoder {
 public:
  // Passes over `skipped` rows, and expects to be asked for `wanted`.
  static std::unique_ptr<ChunkDecoder> Make(const parquet::ColumnDescriptor& column,
                                            const FieldType& type, ChunkPages pages,
                                            int64_t skipped, int64_t wanted);
  virtual ~ChunkDecoder() = default;
  virtual void Put(int64_t rows, Message& batch) = 0;
};

inline constexpr int64_t kBatchRows = 4096;

}  // namespace nightjar::arrow_reader
