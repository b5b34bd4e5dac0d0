// A parallel merge sort. Each part is read into small blocks of ascending keys. The range of keys
// is then cut into chunks, and each chunk's rows are gathered, sorted and formatted on their own.
#include "serving/predict/dump.h"

#include <spdlog/spdlog.h>

#include <charconv>
#include <future>

#include "core/protocol/shard_map.h"
#include "core/table/noise.h"
#include "core/table/row_block.h"
#include "io/blob/parallel.h"
#include "learn/models/served_matrix.h"
#include "registry/model_io/manifest.h"
#include "registry/model_io/version_rows.h"

namespace nightjar {
namespace {

constexpr size_t kRunBytes = 4 << 20;  // Of a sparse matrix's rows, sorted together.
constexpr size_t kSortedBlockBytes = 16 << 10;
constexpr size_t kBlocksInChunk = 64;
constexpr size_t kChunksAtOnce = 2 * kUsualThreads;

struct SortedBlock {
  ShardId shard;
  Key first;  // These two are keys of the matrix; `coded` has the shard's.
  Key last;
  Bytes coded;
};
using Blocks = std::vector<SortedBlock>;

struct KeyedRow {
  Key key;
  const char* values;
};

// Hashed keys and dense ones are both spread evenly, so one pass deals them nearly into place.
void SortByKey(std::vector<KeyedRow>& rows) {
  if (rows.empty()) return;
  const auto [low, high] = std::ranges::minmax(rows, {}, &KeyedRow::key);
  const int shift = std::max(0, static_cast<int>(std::bit_width(high.key - low.key)) -
                                    static_cast<int>(std::bit_width(rows.size())));
  const auto bucket = [shift, least = low.key](const KeyedRow& row) {
    return (row.key - least) >> shift;
  };
  std::vector<uint32_t> ends(bucket(high) + 1);
  for (const KeyedRow& row : rows) ++ends[bucket(row)];
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), 0U);
  std::vector<KeyedRow> dealt(rows.size());
  for (const KeyedRow& row : rows) dealt[ends[bucket(row)]++] = row;
  for (uint32_t begin = 0; const uint32_t end : ends) {
    if (end > begin + 1)
      std::ranges::sort(dealt.begin() + begin, dealt.begin() + end, {}, &KeyedRow::key);
    begin = end;
  }
  rows.swap(dealt);
}

// Collects one part's rows, by matrix.
class BlockMaker {
 public:
  BlockMaker(const pb::JobSpec& job, ShardId shard)
      : job_(job), shard_(shard), blocks_(job.matrices_size()) {}

  void Add(const RowBatch& rows) {
    if (rows.matrix != matrix_ || keys_.size() * sizeof(Key) + values_.size() >= kRunBytes)
      EndRun();
    matrix_ = rows.matrix;
    keys_.insert(keys_.end(), rows.keys.begin(), rows.keys.end());
    values_.Append(rows.values);
  }

  std::vector<Blocks> Finish() && {
    EndRun();
    return std::move(blocks_);
  }

 private:
  void EndRun() {
    const pb::MatrixSpec& spec = job_.matrices(static_cast<int>(matrix_));
    const size_t row_bytes = RowBytes(spec);
    if (!std::ranges::is_sorted(keys_)) Sort(row_bytes);
    const ShardMap map(job_);
    const size_t most = kSortedBlockBytes / (sizeof(Key) + row_bytes) + 1;
    Bytes coded;
    for (size_t first = 0; first < keys_.size(); first += most) {
      const auto keys = std::span(keys_).subspan(first, std::min(most, keys_.size() - first));
      coded.Resize(0);
      AppendRowBlock(
          {{matrix_, keys, values_.view().substr(first * row_bytes, keys.size() * row_bytes)}},
          coded);
      blocks_[matrix_].push_back({shard_, map.GlobalKey(spec, shard_, keys.front()),
                                  map.GlobalKey(spec, shard_, keys.back()), Bytes(coded.view())});
    }
    keys_.clear();
    values_.Resize(0);
  }

  void Sort(size_t row_bytes) {
    order_.clear();
    for (size_t i = 0; i < keys_.size(); ++i)
      order_.push_back({keys_[i], values_.data() + i * row_bytes});
    SortByKey(order_);
    sorted_.Resize(0);
    for (size_t i = 0; i < order_.size(); ++i) {
      keys_[i] = order_[i].key;
      sorted_.Append({order_[i].values, row_bytes});
    }
    std::swap(values_, sorted_);
  }

  const pb::JobSpec& job_;
  const ShardId shard_;
  std::vector<Blocks> blocks_;
  MatrixId matrix_ = 0;
  std::vector<Key> keys_;
  Bytes values_;
  std::vector<KeyedRow> order_;  // These two are Sort's.
  Bytes sorted_;
};

absl::StatusOr<std::vector<Blocks>> ReadBlocks(const std::string& url,
                                               const pb::ModelIndex& index) {
  std::vector<std::vector<Blocks>> parts(index.parts_size());
  NJ_RETURN_IF_ERROR(ForEachInParallel(parts.size(), [&](size_t i) -> absl::Status {
    const pb::ModelPart& part = index.parts(static_cast<int>(i));
    BlockMaker maker(index.job(), part.shard());
    NJ_RETURN_IF_ERROR(ReadWeightsOfPart(url, index, part.shard(), [&](const RowBatch& rows) {
      maker.Add(rows);
      return absl::OkStatus();
    }));
    parts[i] = std::move(maker).Finish();
    return absl::OkStatus();
  }));
  std::vector<Blocks> matrices(index.job().matrices_size());
  for (std::vector<Blocks>& part : parts) {
    for (size_t i = 0; i < part.size(); ++i)
      std::ranges::move(part[i], std::back_inserter(matrices[i]));
  }
  return matrices;
}

struct Chunk {
  Key first = 0;
  Key last = std::numeric_limits<Key>::max();
  std::vector<const SortedBlock*> blocks;  // All that may have such keys.
};

std::vector<Chunk> CutChunks(Blocks& blocks) {
  std::ranges::sort(blocks, {}, &SortedBlock::first);
  std::vector<Chunk> chunks(1);
  for (size_t i = kBlocksInChunk; i < blocks.size(); i += kBlocksInChunk) {
    if (blocks[i].first == chunks.back().first) continue;
    chunks.back().last = blocks[i].first - 1;
    chunks.push_back({.first = blocks[i].first});
  }
  for (const SortedBlock& block : blocks) {
    auto chunk = std::ranges::lower_bound(chunks, block.first, {}, &Chunk::last);
    for (; chunk != chunks.end() && chunk->first <= block.last; ++chunk)
      chunk->blocks.push_back(&block);
  }
  return chunks;
}

// A float gets the fewest digits that read back as the same float. uint16_t stands for bfloat16.
template <typename Number>
void FormatRows(MatrixId matrix, std::span<const KeyedRow> rows, size_t width, bool with_zeros,
                Bytes& text) {
  constexpr size_t kMostFieldBytes = 24;
  for (const KeyedRow& row : rows) {
    const ByteView values(row.values, width * sizeof(Number));
    if (!with_zeros && AllZero(values)) continue;
    char* out = text.Extend((2 + width) * kMostFieldBytes);
    const auto put = [&](auto number) {
      out = std::to_chars(out, out + kMostFieldBytes, number).ptr;
      *out++ = '\t';
    };
    put(uint32_t{matrix});
    put(row.key);
    for (const Number number : AsSpan<Number>(values)) {
      if constexpr (std::is_same_v<Number, uint16_t>) {
        put(FromBfloat16(number));
      } else {
        put(number);
      }
    }
    out[-1] = '\n';
    text.Resize(out - text.data());
  }
}

absl::Status FormatChunk(const pb::JobSpec& job, MatrixId matrix, const Chunk& chunk, Bytes& text) {
  const pb::MatrixSpec& spec = job.matrices(static_cast<int>(matrix));
  const size_t row_bytes = RowBytes(spec);
  const ShardMap map(job);
  std::vector<KeyedRow> rows;
  std::vector<Key> scratch;
  for (const SortedBlock* block : chunk.blocks) {
    ByteReader reader(block->coded.view());
    NJ_ASSIGN_OR_RETURN(const RowBlock decoded, TakeRowBlock(reader, scratch));
    const std::span<const Key> keys = decoded.rows.keys;
    const auto global = [&](Key key) { return map.GlobalKey(spec, block->shard, key); };
    size_t i = std::ranges::lower_bound(keys, chunk.first, {}, global) - keys.begin();
    for (; i < keys.size() && global(keys[i]) <= chunk.last; ++i) {
      rows.push_back({global(keys[i]), decoded.rows.values.data() + i * row_bytes});
    }
  }
  SortByKey(rows);
  text.Resize(0);
  const bool integers = spec.rule() == pb::MatrixSpec::INTEGER_SUM;
  const auto format_floats = spec.bfloat16() ? FormatRows<uint16_t> : FormatRows<float>;
  const bool with_zeros = IsEmbedding(spec) || NoiseOf(job, matrix).has_value();
  (integers ? FormatRows<int64_t> : format_floats)(matrix, rows, spec.width(), with_zeros, text);
  return absl::OkStatus();
}

using Print = absl::FunctionRef<absl::Status(std::string_view)>;

// One round of chunks is printed while the next is formatted.
absl::Status PrintMatrix(const pb::JobSpec& job, MatrixId matrix, Blocks blocks, Print print) {
  const std::vector<Chunk> chunks = CutChunks(blocks);
  std::vector<Bytes> ready(kChunksAtOnce), next(kChunksAtOnce);
  for (size_t first = 0, count = 0; first < chunks.size() + kChunksAtOnce; first += kChunksAtOnce) {
    const size_t formatted =
        std::min(kChunksAtOnce, chunks.size() - std::min(first, chunks.size()));
    std::future<absl::Status> formatting = std::async(std::launch::async, [&] {
      return ForEachInParallel(formatted, [&](size_t i) {
        return FormatChunk(job, matrix, chunks[first + i], next[i]);
      });
    });
    for (size_t i = 0; i < count; ++i) NJ_RETURN_IF_ERROR(print(ready[i].view()));
    NJ_RETURN_IF_ERROR(formatting.get());
    ready.swap(next);
    count = formatted;
  }
  return absl::OkStatus();
}

}  // namespace

void WarnOfNoise(const pb::JobSpec& job, MatrixId matrix) {
  if (!NoiseOf(job, matrix)) return;
  spdlog::warn("matrix {} ('{}') starts as noise, so the rows that are not listed are not zeros",
               matrix, job.matrices(static_cast<int>(matrix)).name());
}

absl::Status DumpModel(const std::string& url, Print print) {
  pb::JobSpec job;
  std::vector<Blocks> matrices;
  NJ_RETURN_IF_ERROR(ReadCurrentModel(url, [&](const Manifest& manifest) -> absl::Status {
    job = manifest.job();
    NJ_ASSIGN_OR_RETURN(matrices, ReadBlocks(url, manifest.index));
    return absl::OkStatus();
  }));
  for (MatrixId matrix = 0; matrix < matrices.size(); ++matrix) {
    WarnOfNoise(job, matrix);
    NJ_RETURN_IF_ERROR(PrintMatrix(job, matrix, std::move(matrices[matrix]), print));
  }
  return absl::OkStatus();
}

}  // namespace nightjar
