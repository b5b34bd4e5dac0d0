#include "core/table/weights.h"
#include "core/protocol/embedding_sections.h"

#include <absl/strings/str_cat.h>

#include <mutex>

#include "core/table/arithmetic.h"
#include "core/table/noise.h"
#include "core/table/rowwise_adagrad.h"
#include "core/table/snapshot_chunk.h"
#include "core/table/snapshot_upgrade.h"
#include "core/table/table.h"
#include "core/table/zeroed_memory.h"

namespace nightjar {
namespace {

constexpr size_t kChunkBytes = size_t{512}
                               << 10;  // With its last block, it fits one message to a joiner.
constexpr int kBlocksPerChunk = 16;    // Bounds the time of a call that finds few rows to write.
constexpr uint64_t kLeastRowsToDefer = 1 << 20;  // Fewer stay in cache anyway.
// In all matrices. A backup that takes over first spends about a tenth of a second on this many.
constexpr uint64_t kMostUnindexedRows = 8 << 20;

Slice SliceOf(const pb::JobShape& job, MatrixId matrix, ShardId shard) {
  const pb::MatrixSpec& spec = job.matrices(static_cast<int>(matrix));
  Slice slice{spec,          matrix, shard, ShardMap(job), NoiseSeed(spec, job.seed(), matrix),
              IsSparse(spec)};
  slice.summed_below = spec.summed_rows();
  slice.most_unindexed = kMostUnindexedRows / job.matrices_size();
  slice.window_steps = StepsInDenseWindow(job);
  if (!slice.sparse) {
    slice.rows = slice.map.RowsIn(spec, shard);
    slice.summed_below = std::min(slice.rows, slice.map.KeysBelow(slice.summed_below, shard));
  }
  return slice;
}

// The more sums a backup applies together, the more of them share a cache line. A large shard can
// spare half a byte a row for them, and a small one 16 MB.
uint64_t RowsPerQueuedSum(uint64_t packed_rows) {
  return std::clamp<uint64_t>(packed_rows >> 22, 2, 8);
}

bool ArePossible(const pb::MatrixSpec& spec, Plane plane, const RowBatch& rows) {
  if (rows.values.size() != rows.keys.size() * RowBytes(spec, plane)) return false;
  if (IsEmbedding(spec)) return ArePossibleEmbeddings(spec, plane, rows);
  return spec.rule() == pb::MatrixSpec::INTEGER_SUM ||
         (plane == Plane::kSquares ? AllSquares : AllValues)(AsSpan<float>(rows.values));
}

class ShardWeights final : public Weights {
 public:
  ShardWeights(const pb::JobShape& job, ShardId shard)
      : counts_rows_(job.window_rows() > 0),
        window_size_(counts_rows_ ? job.window_rows() : job.workers()) {
    for (int i = 0; i < job.matrices_size(); ++i) slices_.push_back(SliceOf(job, i, shard));
  }

  bool Allocate() {
    // One allocation, so that many small matrices still fill huge pages.
    uint64_t packed_rows = 0;
    for (const Slice& slice : slices_) packed_rows += IsPacked(slice.spec) ? slice.rows : 0;
    packed_memory_ = ZeroedMemory(packed_rows * sizeof(uint64_t));
    if (packed_rows >= kLeastRowsToDefer) defer_after_ = packed_rows / 64;
    auto* slots = packed_memory_.data<uint64_t>();
    if (slots == nullptr) return false;
    packed_memory_.TouchIfLarge();
    for (Slice& slice : slices_) {
      slice.most_queued = slice.rows / RowsPerQueuedSum(packed_rows);
      tables_.push_back(IsPacked(slice.spec)      ? MakePackedTable(slice, slots)
                        : IsEmbedding(slice.spec) ? MakeEmbeddingTable(slice)
                        : UsesAdam(slice.spec)    ? MakeDenseTable(slice)
                                                  : MakeRowTable(slice));
      if (tables_.back() == nullptr) return false;
      if (IsPacked(slice.spec)) slots += slice.rows;
      if (slice.spec.has_schedule()) scheduled_.push_back(tables_.back().get());
    }
    snapshot_table_ = tables_.size();
    return true;
  }

  void SetOffload(Offload offload) override {
    for (const auto& table : tables_) table->SetOffload(offload);
  }

  absl::Status Check(std::span<const Section> sections) const override {
    const Section* last_numbered = nullptr;
    for (const Section& section : sections) {
      const Slice& slice = slices_[section.matrix];
      if (section.count == 0) continue;
      // A worker's section that has got numbers from its read still has its keys.
      if (section.form == KeyForm::kNumbered && section.keys.empty()) {
        if (IsEmbedding(slice.spec) ? !NamesKnownRows(section)
                                    : !FollowsOn(section, std::exchange(last_numbered, &section))) {
          return absl::DataLossError("the rows of matrix " + slice.spec.name() +
                                     " were numbered differently");
        }
      } else if (slice.sparse ? !slice.HoldsAll(AsSpan<Key>(section.keys))
                              : HighestRow(AsSpan<uint32_t>(section.keys)) >= slice.rows) {
        return absl::InvalidArgumentError(
            absl::StrCat("a key of matrix ", slice.spec.name(), " is not in shard ", slice.shard));
      }
      // A read has no values, or only a head, which is shorter than any push to an embedding table.
      if (section.values.size() <= (IsEmbedding(slice.spec) ? sizeof(EmbeddingHead) : 0)) continue;
      if (IsEmbedding(slice.spec) ? !IsSoundPush(slice.spec, section)
                                  : !AllFinite(section.encoding, section.values)) {
        return absl::InvalidArgumentError("a value for matrix " + slice.spec.name() +
                                          " is not finite");
      }
    }
    return absl::OkStatus();
  }

  void Number(Section& section, Bytes& numbers) override {
    if (section.count > 0) tables_[section.matrix]->Number(section, numbers);
  }

  void CancelNumbers() override {
    for (const auto& table : tables_) table->CancelNumbers();
  }

  void Apply(std::span<const Section> sections, uint32_t rows) override {
    window_fill_ += counts_rows_ ? rows : 1;
    SetJobRows(job_rows_ + rows);
    const bool closes = window_fill_ >= window_size_;
    const bool last = closes && std::ranges::all_of(sections, &Section::distinct);
    if (unread_keys_ < defer_after_) {
      const auto apply = last ? &Table::ApplyLast : &Table::Apply;
      ForEachSection(sections,
                     [apply](Table& table, const Section& section) { (table.*apply)(section); });
    } else {
      const auto defer = last ? &Table::DeferLast : &Table::Defer;
      for (const Section& section : sections) {
        if (section.count > 0) (*tables_[section.matrix].*defer)(section);
      }
    }
    unread_keys_ += CountKeys(sections);
    if (!closes) return;
    for (const auto& table : tables_) table->CloseWindow();
    window_fill_ = 0;
  }

  uint64_t WindowRows() const override { return window_fill_; }

  void Read(std::span<const Section> sections, Bytes& out) const override {
    Settle();
    CompleteIndexes(sections);
    ForEachSection(sections, [&](const Table& table, const Section& section) {
      const pb::MatrixSpec& spec = slices_[section.matrix].spec;
      const size_t row_bytes = ReplyRowBytes(spec, section.encoding);
      if (!IsEmbedding(spec))
        return table.Read(section, out.ExtendPadded(section.count * row_bytes));
      const size_t start = out.size();
      const size_t mask_bytes = MaskBytes(section.count);
      table.Read(section, out.Extend(mask_bytes + PadTo8(section.count * row_bytes)));
      const size_t rows = CountBits(AsSpan<uint64_t>(out.view().substr(start, mask_bytes)));
      const size_t end = start + mask_bytes + rows * row_bytes;
      out.Resize(PadTo8(end));
      std::fill(out.data() + end, out.data() + out.size(), 0);
    });
  }

  std::vector<TableUsage> Usage() const override {
    std::vector<TableUsage> usage;
    for (const auto& table : tables_) usage.push_back(table->Usage());
    return usage;
  }

  void BeginSnapshot() override {
    Settle();
    for (const auto& table : tables_) table->BeginSnapshot();
    StartChunks();
  }

  Generation StartGeneration() override {
    ++generation_;
    for (const auto& table : tables_) table->StartGeneration(generation_);
    return generation_;
  }

  void BeginDelta(Generation since) override {
    Settle();
    for (const auto& table : tables_) table->BeginDelta(since);
    StartChunks();
  }

  uint64_t DeltaBytes(Generation since) const override {
    uint64_t bytes = sizeof(ChunkHeader);
    for (const auto& table : tables_) bytes += table->DeltaBytes(since);
    return bytes;
  }

  void PrepareForDelta() override {
    Settle();
    CancelNumbers();
    for (const auto& table : tables_) table->PrepareForDelta();
    restored_chunks_ = 0;
  }

  std::optional<Bytes> NextSnapshotChunk() override {
    if (snapshot_table_ == tables_.size()) return std::nullopt;
    Bytes chunk;
    chunk.Put(snapshot_header_);
    if (!scheduled_.empty()) chunk.Put(snapshot_job_rows_);
    ++snapshot_header_.number;
    RowCollector collector;
    for (int blocks = 0; blocks < kBlocksPerChunk && chunk.size() < kChunkBytes;) {
      if (tables_[snapshot_table_]->ContinueSnapshot(collector, chunk)) {
        ++blocks;
        // Or the chunk would be copied each time that it doubles.
        if (chunk.size() > kBlockBytes / 4) chunk.Reserve(kChunkBytes + 2 * kBlockBytes);
      } else if (++snapshot_table_ == tables_.size()) {
        break;
      }
    }
    return chunk;
  }

  absl::Status Restore(ByteView chunk) override {
    ByteReader reader(chunk);
    const auto header = reader.Take<ChunkHeader>();
    if (header && header->version != ChunkHeader::kVersion) {
      return absl::UnimplementedError(
          absl::StrCat("unknown version ", header->version, " of the weights in a snapshot"));
    }
    if (!header ||
        (header->number != ChunkHeader::kDealt && header->number != restored_chunks_++)) {
      return absl::DataLossError("a chunk of a snapshot is missing");
    }
    window_fill_ = header->window_fill;
    if (!scheduled_.empty()) {
      const auto job_rows = reader.Take<uint64_t>();
      if (!job_rows) return absl::DataLossError("a chunk of a snapshot is cut short");
      SetJobRows(*job_rows);
    }
    for (std::vector<Key> keys; !reader.done();) {
      NJ_ASSIGN_OR_RETURN(const RowBlock block, TakeRowBlock(reader, keys));
      NJ_RETURN_IF_ERROR(CheckStoredKeys({block.rows.matrix}));
      const auto restore = [&](const RowBlock& part) -> absl::Status {
        // Lines of counts have numbers in the place of keys.
        if (part.content != kCountLines) NJ_RETURN_IF_ERROR(CheckStoredKeys(part.rows));
        return tables_[part.rows.matrix]->Restore(part);
      };
      NJ_RETURN_IF_ERROR(UpgradeSnapshotBlock(slices_[block.rows.matrix].spec, block, restore));
    }
    return absl::OkStatus();
  }

  uint64_t SnapshotBytes() const override {
    uint64_t bytes = sizeof(ChunkHeader);
    for (const auto& table : tables_) bytes += table->SnapshotBytes();
    return bytes;
  }

  uint64_t UndoBytes() const override {
    uint64_t bytes = 0;
    for (const auto& table : tables_) bytes += table->UndoBytes();
    return bytes;
  }

  absl::Status ExportRows(Plane plane, std::optional<MatrixId> only,
                          const RowVisitor& visit) const override {
    Settle();
    for (const Slice& slice : slices_) {
      if (!HasPlane(slice.spec, plane) || (only && slice.matrix != *only)) continue;
      NJ_RETURN_IF_ERROR(tables_[slice.matrix]->Export(plane, [&](const RowBatch& rows) {
        return rows.keys.empty() ? absl::OkStatus() : visit(rows);
      }));
    }
    return absl::OkStatus();
  }

  absl::Status Import(Plane plane, const RowBatch& rows) override {
    NJ_RETURN_IF_ERROR(CheckStoredKeys(rows));
    const pb::MatrixSpec& spec = slices_[rows.matrix].spec;
    if (!HasPlane(spec, plane)) return absl::OkStatus();
    if (!ArePossible(spec, plane, rows)) {
      return absl::DataLossError("impossible weights for matrix " + spec.name());
    }
    tables_[rows.matrix]->Import(plane, rows);
    return absl::OkStatus();
  }

  void EndImport() override {
    for (const auto& table : tables_) table->EndImport();
  }

  void ReadImported(MatrixId matrix, std::span<const Key> keys, std::span<float> values) override {
    tables_[matrix]->ReadImported(keys, values);
  }

 private:
  void StartChunks() {
    snapshot_table_ = 0;
    snapshot_header_ = {.window_fill = window_fill_};
    snapshot_job_rows_ = job_rows_;
  }

  void SetJobRows(uint64_t rows) {
    job_rows_ = rows;
    for (Table* table : scheduled_) table->SetJobRows(rows);
  }

  // The first const call after a step does this for all the others.
  void Settle() const {
    const std::lock_guard lock(settling_);
    if (std::exchange(unread_keys_, 0) <= defer_after_) return;
    for (const auto& table : tables_) table->Settle();
  }

  void CompleteIndexes(std::span<const Section> sections) const {
    const std::lock_guard lock(settling_);
    for (const Section& section : sections) tables_[section.matrix]->CompleteIndex();
  }

  bool NamesKnownRows(const Section& section) const {
    const NumberedIds ids(section.coded_keys, section.count);
    return ids.IsSound() && slices_[section.matrix].HoldsAll(ids.keys) &&
           tables_[section.matrix]->BeginsWith(ids);
  }

  // `before` is the step's last numbered section before this one, if any.
  bool FollowsOn(const Section& section, const Section* before) const {
    const NumberedRows rows(section.coded_keys);
    if (HighestRow(rows.numbers) >= uint64_t{rows.known} + rows.added ||
        !slices_[section.matrix].HoldsAll(rows.keys)) {
      return false;
    }
    if (before == nullptr || before->matrix != section.matrix) {
      return tables_[section.matrix]->IsNext(rows);
    }
    const NumberedRows earlier(before->coded_keys);
    return rows.known == earlier.known + earlier.added;
  }

  // Asks for memory some way ahead of the work, however many sections that spans.
  template <typename Visit>
  void ForEachSection(std::span<const Section> sections, Visit visit) const {
    size_t prefetched = 0;
    size_t keys_ahead = 0;
    for (const Section& section : sections) {
      while (prefetched < sections.size() && keys_ahead < section.count + kPrefetchKeys) {
        const Section& later = sections[prefetched++];
        tables_[later.matrix]->Prefetch(later);
        keys_ahead += later.count;
      }
      if (section.count > 0) visit(*tables_[section.matrix], section);
      keys_ahead -= section.count;
    }
  }

  absl::Status CheckStoredKeys(const RowBatch& rows) const {
    if (rows.matrix < slices_.size() && slices_[rows.matrix].HoldsAll(rows.keys)) {
      return absl::OkStatus();
    }
    return absl::DataLossError("stored rows do not belong to this shard");
  }

  const bool counts_rows_;  // Else steps.
  const uint64_t window_size_;
  uint64_t window_fill_ = 0;
  uint64_t job_rows_ = 0;  // Only schedules use it.

  // Pushes are deferred once this many keys have come without a read, as they do on a backup.
  uint64_t defer_after_ = std::numeric_limits<uint64_t>::max();
  mutable uint64_t unread_keys_ = 0;
  mutable std::mutex settling_;

  std::vector<Slice> slices_;
  ZeroedMemory packed_memory_;
  std::vector<std::unique_ptr<Table>> tables_;
  std::vector<Table*> scheduled_;

  Generation generation_ = 0;
  size_t snapshot_table_ = 0;  // Past the last table when no snapshot is under way.
  ChunkHeader snapshot_header_;
  uint64_t snapshot_job_rows_ = 0;
  uint32_t restored_chunks_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Weights>> Weights::Create(const pb::JobShape& job, ShardId shard) {
  NJ_RETURN_IF_ERROR(CheckMatrices(job));
  NJ_CHECK(shard < ShardMap(job).shards());
  auto weights = std::make_unique<ShardWeights>(job, shard);
  if (!weights->Allocate()) {
    return absl::ResourceExhaustedError(absl::StrCat("not enough memory for shard ", shard));
  }
  return weights;
}

}  // namespace nightjar
