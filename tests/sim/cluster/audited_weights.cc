#include "sim/cluster/audited_weights.h"

#include <numeric>

#include "core/protocol/numbered_ids.h"

namespace nightjar::sim {
namespace {

struct History {
  uint64_t steps = 0;
  uint64_t digest = 0;
};

class AuditedWeights : public Weights {
 public:
  AuditedWeights(const pb::JobShape& job, ShardId shard, Audit& audit)
      : job_(job),
        real_(*Weights::Create(job, shard)),
        shard_(shard),
        audit_(audit),
        claimed_bytes_(std::min<uint64_t>(job.snapshot_log_bytes() * 3 / 5, 30'000)) {}

  void SetOffload(Offload offload) override { real_->SetOffload(offload); }

  void Apply(std::span<const Section> sections, uint32_t rows) override {
    real_->Apply(sections, rows);
    for (const Section& section : sections) Mix(section.values);
    Mix(Floats().view());
    MixEmbeddings(sections);
    if (history_.steps % 32 == 0)
      MixPlane(Plane::kValues);  // Shows a row that a delta has left out.
    audit_.Applied(shard_, history_.steps++, history_.digest, sections);
  }

  // The history travels as a snapshot's first chunk.
  void BeginSnapshot() override {
    audit_.probes.Hit(Probe::kSnapshotTaken);
    real_->BeginSnapshot();
    empty_chunks_ = Mix64(history_.steps) % 80;
    first_chunk_.emplace().Put(history_);
  }
  Generation StartGeneration() override { return real_->StartGeneration(); }
  void BeginDelta(Generation since) override {
    audit_.probes.Hit(Probe::kDeltaTaken);
    real_->BeginDelta(since);
    first_chunk_.emplace().Put(history_);
  }
  void PrepareForDelta() override {
    audit_.probes.Hit(Probe::kDeltaRestored);
    audit_.probes.Hit(Probe::kDeltasChained, std::exchange(has_delta_, true));
    real_->PrepareForDelta();
    restoring_ = false;
  }
  std::optional<Bytes> NextSnapshotChunk() override {
    if (first_chunk_) return std::exchange(first_chunk_, std::nullopt);
    if (empty_chunks_ == 0) return real_->NextSnapshotChunk();
    --empty_chunks_;
    return Bytes();
  }
  absl::Status Restore(ByteView chunk) override {
    if (std::exchange(restoring_, true)) return real_->Restore(chunk);
    audit_.probes.Hit(Probe::kSnapshotRestored, !has_delta_);
    history_ = ByteReader(chunk).Take<History>().value_or(History());
    return absl::OkStatus();
  }
  // These sizes are made up. The job's threshold alone decides when a checkpoint is due, and most
  // are deltas, although the few rows of these tables all keep changing.
  // Under notice, the master judges a copy by this size, so it must be about right. Most of a
  // simulated snapshot is its ledger.
  uint64_t SnapshotBytes() const override {
    constexpr uint64_t kLedgerBytes = 3000;
    return IsNotice(audit_.scenario().damage) ? real_->SnapshotBytes() + kLedgerBytes
                                              : claimed_bytes_;
  }
  uint64_t DeltaBytes(Generation since) const override {
    return Mix64(since + history_.steps / 8) % 4 == 0 ? 2 * claimed_bytes_ : 0;
  }
  uint64_t UndoBytes() const override { return real_->UndoBytes(); }

  absl::Status Check(std::span<const Section> sections) const override {
    return real_->Check(sections);
  }
  void Number(Section& section, Bytes& numbers) override { real_->Number(section, numbers); }
  void CancelNumbers() override { real_->CancelNumbers(); }
  uint64_t WindowRows() const override { return real_->WindowRows(); }
  void Read(std::span<const Section> sections, Bytes& out) const override {
    real_->Read(sections, out);
  }
  absl::Status ExportRows(Plane plane, std::optional<MatrixId> only,
                          const RowVisitor& visit) const override {
    return real_->ExportRows(plane, only, visit);
  }
  absl::Status Import(Plane plane, const RowBatch& rows) override {
    return real_->Import(plane, rows);
  }
  void EndImport() override { real_->EndImport(); }
  std::vector<TableUsage> Usage() const override {
    constexpr uint64_t kGrowingSteps = 20;
    constexpr uint64_t kBytesInStep = (uint64_t{3} << 30) * 4 / 5 / kGrowingSteps;
    std::vector<TableUsage> usage = real_->Usage();
    if (audit_.scenario().shards_grow) {
      usage[0].bytes += std::min(history_.steps, kGrowingSteps) * kBytesInStep /
                        ShardMap(job_).replicas_per_server();
    }
    if (const uint64_t claimed = audit_.scenario().claimed_shard_bytes; claimed > 0) {
      for (TableUsage& table : usage) table.bytes = 0;
      usage[0].bytes = claimed;
    }
    return usage;
  }
  void ReadImported(MatrixId matrix, std::span<const Key> keys, std::span<float> values) override {
    real_->ReadImported(matrix, keys, values);
  }

 private:
  void Mix(ByteView bytes) {
    history_.digest = Mix64(history_.digest + std::hash<ByteView>()(bytes));
  }

  // The rows that were pushed to, and now and then all sums and counts.
  void MixEmbeddings(std::span<const Section> sections) {
    for (Section section : sections) {
      if (!IsEmbedding(job_.matrices(section.matrix))) continue;
      if (section.form == KeyForm::kNumbered) {
        const NumberedIds ids(section.coded_keys, section.count);
        audit_.probes.Hit(Probe::kIdsNumbered, ids.numbered > 0);
        audit_.probes.Hit(Probe::kIdsNumberedAfterDelta, ids.numbered > 0 && has_delta_);
        MixPlane(Plane::kValues, section.matrix);
      } else {
        section.encoding = Encoding::kFloat32;
        Bytes values;
        real_->Read({&section, 1}, values);
        Mix(values.view());
      }
      if (history_.steps % 32 != 0) continue;
      for (const Plane plane : {Plane::kRowState, Plane::kCounts}) MixPlane(plane, section.matrix);
    }
  }

  void MixPlane(Plane plane, std::optional<MatrixId> only = std::nullopt) {
    const auto mix = [this](const RowBatch& rows) {
      Mix(AsBytes(rows.keys));
      Mix(rows.values);
      return absl::OkStatus();
    };
    NJ_CHECK(real_->ExportRows(plane, only, mix).ok());
  }

  Bytes Floats() const {
    std::array<uint32_t, kFloatRowsPerShard> rows;
    std::iota(rows.begin(), rows.end(), 0);
    const Section all{{.count = kFloatRowsPerShard, .matrix = kFloatMatrix},
                      AsBytes<uint32_t>(rows)};
    Bytes values;
    real_->Read({&all, 1}, values);
    return values;
  }

  const pb::JobShape job_;
  const std::unique_ptr<Weights> real_;
  const ShardId shard_;
  Audit& audit_;
  const uint64_t claimed_bytes_;
  bool has_delta_ = false;
  History history_;
  std::optional<Bytes> first_chunk_;
  uint64_t empty_chunks_ = 0;  // They make a snapshot last, so that a joiner can follow it.
  bool restoring_ = false;
};

}  // namespace

std::unique_ptr<Weights> CreateAuditedWeights(Audit& audit, const pb::JobShape& job,
                                              ShardId shard) {
  return std::make_unique<AuditedWeights>(job, shard, audit);
}

// The new shards begin new histories, which they find at the start of part 0.
absl::StatusOr<std::vector<Bytes>> DealAuditedChunk(const pb::JobShape& job, ShardId shard,
                                                    const pb::JobShape& resized, ByteView chunk) {
  // A real chunk may be as short as a history, but its window holds fewer rows than a digest
  // spells.
  const ChunkHeader header = *ByteReader(chunk).Take<ChunkHeader>();
  if (header.version == ChunkHeader::kVersion && header.window_fill <= UINT32_MAX) {
    return DealChunk(job, shard, resized, chunk);
  }
  std::vector<Bytes> histories(resized.servers());
  for (Bytes& history : histories) {
    if (shard == 0) history.Put(History());
  }
  return histories;
}

}  // namespace nightjar::sim
