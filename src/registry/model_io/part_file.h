// A shard's two files: its serving weights, and the optimizer state that only warm starts read.
#pragma once

#include <array>
#include <functional>
#include <string>

#include "core/protocol/shard_map.h"
#include "core/table/weights.h"
#include "io/blob/blob.h"
#include "job/job.pb.h"

namespace nightjar {

// Whether a key's shard is the remainder of the key, or of its hash.
inline bool IsDealtInTurn(const pb::MatrixSpec& matrix) {
  return !IsEmbedding(matrix) && !HasBands(matrix);
}

enum class PartKind { kWeights, kState };
inline constexpr std::array kPartKinds = {PartKind::kWeights, PartKind::kState};

struct PartFile {
  std::string url;
  uint64_t bytes = 0;
  uint64_t checksum = 0;
  std::optional<pb::FileLayout> layout = {};  // Without one, the file is all head.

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
  absl::Status Flush();

  PartFile file_;
  std::unique_ptr<BlobWriter> blob_;
  std::unique_ptr<Checksum> checksum_;
  Bytes pending_;
  Bytes directory_;
};

// Writes one shard to job.out as `parts`, whose shards and names are set, and fills in the rest.
// Several parts are laid out as if the job had that many times its shards: for shard s of S, they
// are s, s + S, s + 2S and so on. `bias_shift` is 0 unless the shard holds a click model's bias.
absl::Status WriteParts(const pb::JobSpec& job, const Weights& weights,
                        std::span<pb::ModelPart> parts, float bias_shift = 0);

// The error names the file if it is missing or has the wrong size.
absl::StatusOr<BlobInfo> FindPartFile(const PartFile& file);

// Reads the whole file, as FindPartFile found it. DataLoss if its checksum is wrong.
absl::Status VerifyPartFile(const PartFile& file, const BlobInfo& blob);

// It sees only rows that suit the job and shard. They are sound only if the whole read succeeds.
using PlaneVisitor = std::function<absl::Status(Plane, const RowBatch&)>;

absl::Status ReadPartFile(const PartFile& file, const pb::JobSpec& job, ShardId shard,
                          const PlaneVisitor& visit);

// The same for a file of PartKind::kWeights, which has only Plane::kValues.
absl::Status ReadWeightsFile(const PartFile& file, const pb::JobSpec& job, ShardId shard,
                             const RowVisitor& visit);

// ReadPartFile for the matrices that are not embedding tables.
absl::Status ReadHeadOfPart(const PartFile& file, const pb::JobSpec& job, ShardId shard,
                            const PlaneVisitor& visit);

// The same for those blocks of embedding tables that `wants` picks.
absl::Status ReadListedBlocks(const PartFile& file, const pb::JobSpec& job, ShardId shard,
                              absl::FunctionRef<bool(const ListedBlock&)> wants,
                              const PlaneVisitor& visit);

// ReadPartFile for an open file. Damage is DataLoss.
absl::Status ParsePart(BlobReader& reader, const PartFile& file, const pb::JobSpec& job,
                       ShardId shard, const PlaneVisitor& visit);

}  // namespace nightjar
