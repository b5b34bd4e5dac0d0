#include "core/table/snapshot_chunk.h"

#include "core/table/id_counts.h"

namespace nightjar {
namespace {

struct DealtRows {
  std::vector<Key> keys;
  Bytes values;
};

// Every block of a snapshot but those of counts has a value of one size for each key, and no value
// depends on the shard.
std::vector<DealtRows> DealRows(const pb::JobShape& job, ShardId shard, const pb::JobShape& resized,
                                const RowBatch& rows) {
  const pb::MatrixSpec& before = job.matrices(static_cast<int>(rows.matrix));
  const pb::MatrixSpec& after = resized.matrices(static_cast<int>(rows.matrix));
  const ShardMap old_map(job);
  const ShardMap map(resized);
  const size_t row_bytes = rows.values.size() / std::max<size_t>(rows.keys.size(), 1);
  std::vector<DealtRows> dealt(map.shards());
  for (size_t i = 0; i < rows.keys.size(); ++i) {
    const Key key = old_map.GlobalKey(before, shard, rows.keys[i]);
    DealtRows& to = dealt[map.ShardOf(after, key)];
    to.keys.push_back(map.LocalKey(after, key));
    to.values.Append(rows.values.substr(i * row_bytes, row_bytes));
  }
  return dealt;
}

}  // namespace

absl::StatusOr<std::vector<Bytes>> DealChunk(const pb::JobShape& job, ShardId shard,
                                             const pb::JobShape& resized, ByteView chunk) {
  const absl::Status malformed = absl::DataLossError("a chunk of a snapshot is malformed");
  ByteReader reader(chunk);
  const auto header = reader.Take<ChunkHeader>();
  if (!header || header->version != ChunkHeader::kVersion) return malformed;
  Bytes start;
  start.Put(ChunkHeader{.number = ChunkHeader::kDealt, .window_fill = header->window_fill});
  if (std::ranges::any_of(job.matrices(), &pb::MatrixSpec::has_schedule)) {
    const auto job_rows = reader.Take<uint64_t>();
    if (!job_rows) return malformed;
    start.Put(*job_rows);
  }
  std::vector<Bytes> chunks(resized.servers());
  // A shard without any row still needs the job's rows.
  for (Bytes& first : std::span(chunks).first(header->number == 0 ? chunks.size() : 0)) {
    first.Append(start.view());
  }
  std::vector<uint8_t> counts;
  for (std::vector<Key> keys; !reader.done();) {
    NJ_ASSIGN_OR_RETURN(RowBlock block, TakeRowBlock(reader, keys));
    const MatrixId matrix = block.rows.matrix;
    if (std::cmp_greater_equal(matrix, job.matrices_size())) return malformed;
    std::vector<Key> counted;
    if (block.content == kCountLines) {
      const Slice slice{job.matrices(static_cast<int>(matrix)), matrix, shard, ShardMap(job)};
      if (!IdCounts::ListLines(slice, block.rows, counted, counts)) return malformed;
      block = {{matrix, counted, AsBytes<uint8_t>(counts)}, kListedCounts};
    }
    const std::vector<DealtRows> dealt = DealRows(job, shard, resized, block.rows);
    for (size_t to = 0; to < chunks.size(); ++to) {
      if (dealt[to].keys.empty()) continue;
      if (chunks[to].empty()) chunks[to].Append(start.view());
      AppendRowBlock({{matrix, dealt[to].keys, dealt[to].values.view()}, block.content},
                     chunks[to]);
    }
  }
  return chunks;
}

}  // namespace nightjar
