// One matrix as a Parquet file, with the columns `key` and `values`.
#pragma once

#include <mutex>

#include "core/protocol/shape.pb.h"
#include "data/input/parquet/arrow_client.h"
#include "io/blob/blob.h"
#include "nightjar/types.h"

namespace nightjar {

// What one thread needs to encode row groups.
struct GroupEncoder {
  ArrowClient arrow;
  arrow_reader::Message question;
  arrow_reader::Message answer;
};

// Nothing shows under its name before Commit.
class TableFile {
 public:
  static absl::StatusOr<std::unique_ptr<TableFile>> Create(const std::string& url,
                                                           const pb::MatrixSpec& matrix);

  // How many rows a group should have.
  size_t group_rows() const;
  // `values` are as the model stores them. Threads may call this at once, each with its `encoder`.
  absl::Status AddGroup(std::span<const Key> keys, ByteView values, GroupEncoder& encoder);
  // These two follow the last AddGroup.
  uint64_t rows() const;
  // The footer names the job that trained the rows.
  absl::Status Commit(const std::string& job);

 private:
  TableFile(const pb::MatrixSpec& matrix, std::unique_ptr<BlobWriter> blob);

  const arrow_reader::TableShape shape_;
  const bool bfloat16_;
  std::mutex mutex_;  // Guards the rest.
  std::unique_ptr<BlobWriter> blob_;
  std::vector<arrow_reader::EncodedGroup> groups_;
};

}  // namespace nightjar
