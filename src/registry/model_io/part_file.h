// A shard's two files: its serving weights, and the optimizer state that only warm starts read.
#pragma once

#include <array>
#include <functional>
#include <string>

#include "core/protocol/shard_map.h"
#include "core/table/row_block.h"
#include "io/blob/blob.h"
#include "job/job.pb.h"

namespace nightjar {

// Whether a key's shard is the remainder of the key, or of its hash.
inline bool IsDealtInTurn(const pb::MatrixSpec& matrix) {
  return !IsEmbedding(matrix) && !HasBands(matrix);
}

enum class PartKind { kWeights, kState };
inline constexpr std::array kPartKinds = {PartKind::kWeights, PartKind::kState};

// In a file's order.
inline std::span<const Plane> PlanesIn(PartKind kind) {
  static constexpr std::array kPlanes = {Plane::kValues, Plane::kUnshrunk, Plane::kSquares,
                                         Plane::kRowState, Plane::kCounts};
  const std::span<const Plane> all = kPlanes;
  return kind == PartKind::kWeights ? all.first(1) : all.subspan(1);
}

// Such a part means something only together with its bases: see version_rows.h.
inline bool IsDelta(const pb::ModelPart& part) { return !part.delta_matrices().empty(); }

// A delta's blocks of this plane have no values. They list keys that are gone from `plane`.
constexpr uint8_t kRemovalBit = 128;
constexpr Plane RemovalsFrom(Plane plane) {
  return Plane{static_cast<uint8_t>(static_cast<uint8_t>(plane) | kRemovalBit)};
}

struct PartFile {
  std::string url;
  uint64_t bytes = 0;
  uint64_t checksum = 0;
  std::optional<pb::FileLayout> layout = {};  // Without one, the file is all head.
  bool is_delta = false;

  uint64_t head_bytes() const { return layout ? layout->head_bytes() : bytes; }
};

// What a file's directory says about one block of an embedding table.
struct ListedBlock {
  uint16_t matrix = 0;
  Plane plane = Plane::kValues;
  uint8_t unused = 0;
  uint32_t bytes = 0;
  uint64_t lowest = 0;  // These two are among its keys' positions.
  uint64_t highest = 0;
  uint64_t checksum = 0;
};

PartFile FileOf(const std::string& folder, const pb::ModelPart& part, PartKind kind);

class Checksum;

// Writes one file of rows. Nothing shows under its name before Commit.
class PartWriter {
 public:
  static absl::StatusOr<std::unique_ptr<PartWriter>> Create(const std::string& url, ShardId shard);
  ~PartWriter();

  absl::Status Add(Plane plane, const RowBatch& rows);
  // The rows of embedding tables follow this, and all others precede it.
  absl::Status EndHead();
  absl::StatusOr<PartFile> Commit();

 private:
  PartWriter(std::string url, std::unique_ptr<BlobWriter> blob);
  absl::Status Flush(size_t most_bytes = SIZE_MAX);

  PartFile file_;
  std::unique_ptr<BlobWriter> blob_;
  std::unique_ptr<Checksum> checksum_;
  Bytes pending_;
  Bytes directory_;
};

absl::Status DamagedPart(const std::string& url, const std::string& why);

// A DataLoss error for a model's file that does not exist, and the test for such an error.
absl::Status MissingFile(const std::string& message);
bool IsMissingFile(const absl::Status& status);

// The error names the file if it is missing or has the wrong size.
absl::StatusOr<BlobInfo> FindPartFile(const PartFile& file);

// Reads the whole file, as FindPartFile found it, unless its web server does that and finds the
// right checksum. DataLoss if its checksum is wrong.
absl::Status VerifyPartFile(const PartFile& file, const BlobInfo& blob);

// It sees only rows that suit the job and shard. They are sound only if the whole read succeeds.
using PlaneVisitor = std::function<absl::Status(Plane, const RowBatch&)>;

// For a part that is no delta.
absl::Status ReadPartFile(const PartFile& file, const pb::JobSpec& job, ShardId shard,
                          const PlaneVisitor& visit);

// The same for a file of PartKind::kWeights, which has only Plane::kValues.
absl::Status ReadWeightsFile(const PartFile& file, const pb::JobSpec& job, ShardId shard,
                             const RowVisitor& visit);

// ReadPartFile for the matrices that are not embedding tables.
absl::Status ReadHeadOfPart(const PartFile& file, const pb::JobSpec& job, ShardId shard,
                            const PlaneVisitor& visit);

// ReadPartFile for an open file. Damage is DataLoss.
absl::Status ParsePart(BlobReader& reader, const PartFile& file, const pb::JobSpec& job,
                       ShardId shard, const PlaneVisitor& visit);

// A block lasts until the next call. Nothing follows the last one.
using NextBlock = absl::StatusOr<std::optional<RowBlock>>;

// For a reader of several files at once. The blocks suit the job, which must outlive the stream.
class BlockStream {
 public:
  virtual ~BlockStream() = default;
  virtual NextBlock Next() = 0;
};

// Its blocks are sound only once it has ended without an error. Without a job, the caller
// must use CheckBlock.
absl::StatusOr<std::unique_ptr<BlockStream>> OpenHead(const PartFile& file, const pb::JobSpec* job,
                                                      ShardId shard);

absl::Status CheckBlock(const pb::JobSpec& job, ShardId shard, const RowBlock& block,
                        bool is_delta);

struct PartDirectory {
  PartFile file;
  BlobInfo blob = {};
  std::vector<ListedBlock> blocks = {};  // They follow the head, in this order.
};
absl::StatusOr<PartDirectory> ReadPartDirectory(const PartFile& file);

// The blocks that `wants` picks. The directory must outlive the stream.
std::unique_ptr<BlockStream> OpenListedBlocks(const PartDirectory& directory,
                                              const pb::JobSpec& job, ShardId shard,
                                              absl::FunctionRef<bool(const ListedBlock&)> wants);

}  // namespace nightjar
