// Decodes one column chunk of a Parquet file, a batch at a time. Corruption is kDataLoss.
#pragma once

#include "data/input/parquet/entry_finder.h"
#include "data/input/parquet/parquet_column.h"
#include "data/input/parquet/rle_decoder.h"

namespace nightjar {

// Few enough that the indices of all columns stay in cache.
inline constexpr size_t kParquetBatchRows = 1024;

// Not thread-safe, and of no further use after an error.
class ChunkDecoder {
 public:
  // The chunk has `values`, counting nulls and empty lists. Each batch goes to `column`.
  ChunkDecoder(const FieldType& type, const StoredType& stored, PageReader pages, uint64_t values,
               ParquetColumn& column);

  // Call first. Passes over `skipped` rows, and expects to be asked for `wanted`.
  absl::Status Seek(uint64_t skipped, uint64_t wanted);

  // From 1 to kParquetBatchRows.
  absl::Status Read(size_t rows);

  // Asks for the bytes that Read will begin with. A page leaves the cache while the other columns
  // are read, and a batch takes too little of it for the processor to see a stream.
  void Prefetch() const;

 private:
  enum class Values { kIndices, kPlain, kBooleans };

  absl::StatusOr<Page> NextDataPage();
  absl::Status Begin(const Page& page);
  absl::Status BeginValues(const Page& page, ByteView bytes);
  absl::Status BeginNextPage();

  absl::Status ReadLists(size_t rows);
  absl::Status Append(size_t count);
  absl::Status ReadPresent(size_t count, uint32_t* indices);
  absl::Status CopyFromDictionary(std::span<const uint32_t> indices, uint32_t largest);
  std::optional<ByteView> TakeValues(size_t count, ByteView& bytes) const {
    return TakePlainValues(column_.type_, column_.stored_, count, bytes);
  }

  ParquetColumn& column_;
  const StoredType stored_;  // The column has another for booleans.
  PageReader pages_;
  uint64_t values_in_later_pages_;
  bool seeking_ = false;
  size_t size_ = 0;  // Of the batch's indices.

  // The current page.
  Bytes page_;
  size_t left_ = 0;
  RleDecoder repetitions_;
  RleDecoder definitions_;
  Values values_ = Values::kPlain;
  RleDecoder numbers_;  // Indices or booleans.
  ByteView plain_;
  Bytes converted_;  // Holds `plain_` if the page has a rare encoding.
  // A row of lists ends only where the next begins, so these levels are read ahead.
  std::vector<uint32_t> levels_ahead_;
  std::span<const uint32_t> unread_levels_;

  // The dictionary is loaded only when a row needs it. A column of ids soon outgrows its own.
  std::optional<Page> dictionary_page_;
  Bytes dictionary_;
  ByteView unread_entries_;
  uint32_t needed_entries_ = 0;
  // For a few rows it is less work to copy out their values than to hash the dictionary.
  bool copies_entries_ = true;
  std::shared_ptr<const EntryFinder> finder_;
};

}  // namespace nightjar
