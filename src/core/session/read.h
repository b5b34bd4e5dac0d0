// One read of several matrices: its share of each shard's request, and the values that came back.
#pragma once

#include "core/session/routing.h"

namespace nightjar {

using ReadId = uint64_t;

struct ReadPart {
  std::shared_ptr<const RoutedKeys> keys;
  TaskClock clock = 0;
  Encoding encoding = Encoding::kFloat32;  // kInt64 for a matrix of integers.
};

// Goes only to shards that hold some of its keys. A part with no keys goes to the `home` shard, so
// that the staleness bound holds it back like any other.
class Read {
 public:
  // `job` must outlive the read.
  static absl::StatusOr<Read> Create(const pb::JobShape& job, std::vector<ReadPart> parts,
                                     ShardId home);

  void SetTurnRows(uint64_t rows) { turn_rows_ = rows; }  // See ReadHeader.
  // For a read of no keys: also asks the `home` shard for all its kept bytes.
  void WantKept() { wants_kept_ = true; }
  // After WantKept: asks for the totals of these keyed counters in place of the kept bytes.
  void WantCounters(uint64_t first_key, uint64_t last_key) { counters_ = {first_key, last_key}; }
  ByteView kept() const { return shards_[home_].reply.view(); }

  bool Awaits(ShardId shard) const { return shards_[shard].awaited; }
  uint32_t shards_asked() const { return asked_; }
  bool answered() const { return unanswered_ == 0; }
  void AppendRequest(ShardId shard, ReadId id, Bytes& frame) const;
  // False if `values` are not of the size that was asked for.
  bool Accept(const ReplyHeader& header, Bytes values);
  // What Accept was given for a shard that is not awaited. Empty if it was not asked.
  const ReplyHeader& HeaderFrom(ShardId shard) const { return shards_[shard].header; }
  ByteView ValuesFrom(ShardId shard) const { return shards_[shard].reply.view(); }
  // The same read, with no replies.
  Read Unanswered() const { return *Create(*job_, parts_, home_); }

  // Once answered: the values of parts[part], in the order in which its keys were given.
  absl::Status Get(size_t part, std::span<float> values) const;
  absl::Status Get(size_t part, std::span<int64_t> values) const;
  // Once answered: spares later pushes to its key sets the gradients of ids that have no row, and
  // whose count in one push would not earn them one, and the counts of ids that have a row.
  void NoteMissingRows() const;

  const std::vector<ReadPart>& parts() const { return parts_; }
  size_t bytes() const { return bytes_; }  // Of all its requests and replies.
  // These come from the replies' headers. Each is the greatest value that any shard sent.
  uint32_t parked_reads() const { return parked_reads_; }
  uint64_t parked_micros() const { return parked_micros_; }
  uint64_t job_rows() const { return job_rows_; }
  StepNumber mean_steps() const { return mean_steps_; }
  uint32_t workers() const { return workers_; }

 private:
  struct Share {
    bool awaited = false;
    bool has_embeddings = false;  // Then the reply may be shorter.
    size_t reply_bytes = 0;
    ReplyHeader header;
    Bytes reply;
  };

  Read(const pb::JobShape& job, std::vector<ReadPart> parts, ShardId home);
  bool GoesTo(const ReadPart& part, ShardId shard) const;
  const pb::MatrixSpec& SpecOf(const ReadPart& part) const;
  bool FindParts(ShardId shard, ByteView reply);
  const char* AnswerTo(size_t part, ShardId shard) const;
  void DecodeEmbeddings(size_t part, float* rows) const;
  absl::Status CheckOutput(size_t part, Encoding encoding, size_t values) const;
  template <typename Wire, typename Value, typename Convert>
  void Scatter(size_t part, std::span<Value> values, Convert convert) const;

  const pb::JobShape* job_;
  std::vector<ReadPart> parts_;
  ShardId home_;
  std::vector<Share> shards_;
  std::vector<uint32_t> offsets_;  // [part][shard]: where that part's values start in the reply.
  size_t bytes_ = 0;
  uint32_t asked_ = 0;
  uint32_t unanswered_ = 0;
  uint32_t parked_reads_ = 0;
  uint64_t parked_micros_ = 0;
  uint64_t job_rows_ = 0;
  uint64_t turn_rows_ = 0;
  StepNumber mean_steps_ = 0;
  uint32_t workers_ = 1;
  bool wants_kept_ = false;
  std::optional<KeyedCounter> counters_;  // The range of keys: see StepTrailer.
};

}  // namespace nightjar
