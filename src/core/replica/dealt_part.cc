#include "core/replica/dealt_part.h"

#include "core/replica/save_part.h"

namespace nightjar {
namespace {

constexpr uint64_t kFooterBytes = kRecordHeaderBytes + sizeof(uint64_t);
constexpr ShardId kPartWithLines = 0;

struct Extent {
  enum Content : uint32_t { kChunks, kLines, kTotals };

  Content content = kChunks;
  uint32_t shard = 0;  // The new one that it is for. The lines are for all.
  uint64_t begin = 0;
  uint64_t end = 0;
};

class PartDealer final : public AppendFile {
 public:
  PartDealer(const ServerSetup& setup, uint32_t servers, ShardId shard,
             std::unique_ptr<AppendFile> file)
      : setup_(setup),
        resized_(WithServers(setup.job, servers)),
        shard_(shard),
        file_(std::move(file)),
        held_(servers) {}

  absl::Status Append(std::span<const ByteView> pieces) override {
    for (ByteView records : pieces) {
      while (const std::optional<ByteView> record = FirstRecord(records)) {
        NJ_RETURN_IF_ERROR(Take(*record));
        records.remove_prefix(record->size());
      }
      NJ_CHECK(records.empty());
    }
    return absl::OkStatus();
  }

  absl::Status Sync() override {
    for (Bytes& chunks : held_) NJ_RETURN_IF_ERROR(WriteHeld(chunks));
    Bytes tail = std::move(header_);
    AppendRecord(AsBytes<Extent>(index_), tail);
    AppendRecord(AsBytes<uint64_t>({&written_, 1}), tail);
    NJ_RETURN_IF_ERROR(file_->Append(std::array{tail.view()}));
    return file_->Sync();
  }

 private:
  absl::Status Take(ByteView record) {
    if (header_.empty()) {
      header_ = Bytes(record);
      return absl::OkStatus();
    }
    if (!std::exchange(has_ledger_, true)) return TakeLedger(RecordPayload(record));
    return EndsCheckpoint(record) ? absl::OkStatus() : TakeChunk(RecordPayload(record));
  }

  absl::Status TakeLedger(ByteView payload) {
    pb::SnapshotHead lines;
    if (!lines.ParseFromString(std::string(payload)))
      return absl::DataLossError("it has no ledger");
    pb::SnapshotHead totals;
    totals.mutable_kept()->swap(*lines.mutable_kept());
    totals.mutable_keyed_counters()->swap(*lines.mutable_keyed_counters());
    if (shard_ == kPartWithLines) {
      NJ_RETURN_IF_ERROR(Write(Extent::kLines, 0, MakeRecord(lines.SerializeAsString())));
    }
    static_assert(kKeyedCounterKeeper == 0, "it must keep them under any number of servers");
    const ShardId heir = KeeperOf(shard_.value(), std::array{resized_.servers()});
    return Write(Extent::kTotals, heir, MakeRecord(totals.SerializeAsString()));
  }

  // Each extent costs its reader a request, so the largest that is held is written first.
  absl::Status TakeChunk(ByteView chunk) {
    NJ_ASSIGN_OR_RETURN(const std::vector<Bytes> dealt,
                        setup_.deal_chunk(setup_.job, shard_, resized_, chunk));
    size_t held_bytes = 0;
    for (size_t to = 0; to < dealt.size(); ++to) {
      if (!dealt[to].empty()) AppendRecord(dealt[to].view(), held_[to]);
      held_bytes += held_[to].size();
    }
    while (held_bytes > setup_.limits.held_dealt_bytes) {
      Bytes& largest = *std::ranges::max_element(held_, {}, &Bytes::size);
      held_bytes -= largest.size();
      NJ_RETURN_IF_ERROR(WriteHeld(largest));
    }
    return absl::OkStatus();
  }

  absl::Status WriteHeld(Bytes& chunks) {
    if (chunks.empty()) return absl::OkStatus();
    const auto to = static_cast<uint32_t>(&chunks - held_.data());
    return Write(Extent::kChunks, to, std::exchange(chunks, {}));
  }

  absl::Status Write(Extent::Content content, ShardId to, const Bytes& records) {
    index_.push_back({content, to.value(), written_, written_ + records.size()});
    written_ += records.size();
    return file_->Append(std::array{records.view()});
  }

  const ServerSetup& setup_;
  const pb::JobShape resized_;
  const ShardId shard_;
  const std::unique_ptr<AppendFile> file_;
  Bytes header_;
  bool has_ledger_ = false;
  std::vector<Bytes> held_;  // By new shard: records that are not yet written.
  std::vector<Extent> index_;
  uint64_t written_ = 0;
};

absl::StatusOr<std::vector<Bytes>> ReadRecordsToEnd(const StoredPart& part, uint64_t begin) {
  std::vector<Bytes> records;
  NJ_RETURN_IF_ERROR(ReadRecordsOfPart(part, begin, part.size, [&](ByteView record) {
    records.emplace_back(record);
    return absl::OkStatus();
  }));
  return records;
}

absl::StatusOr<std::vector<Extent>> ReadIndex(const StoredPart& part, ByteView header) {
  NJ_ASSIGN_OR_RETURN(const std::vector<Bytes> footer,
                      ReadRecordsToEnd(part, part.size - std::min(part.size, kFooterBytes)));
  const auto begin = ByteReader(RecordPayload(footer[0].view())).Take<uint64_t>();
  NJ_ASSIGN_OR_RETURN(const std::vector<Bytes> tail,
                      ReadRecordsToEnd(part, begin.value_or(part.size)));
  if (tail.size() != 3 || tail[0].view() != header) return absl::DataLossError("it is another's");
  const std::span<const Extent> index = AsSpan<Extent>(RecordPayload(tail[1].view()));
  return std::vector(index.begin(), index.end());
}

absl::Status GatherPart(const ServerSetup& setup, ShardId from, ShardId shard,
                        pb::SnapshotHead& head, Weights& weights) {
  const auto take_chunk = [&](ByteView record) {
    const absl::Status restored = weights.Restore(RecordPayload(record));
    return restored.ok() ? restored : absl::DataLossError(restored.message());
  };
  const auto take_head = [&](ByteView record) {
    pb::SnapshotHead more;
    if (!more.ParseFromString(std::string(RecordPayload(record)))) {
      return absl::DataLossError("it has no ledger");
    }
    head.mutable_kept()->append(std::exchange(*more.mutable_kept(), {}));
    head.MergeFrom(more);
    return absl::OkStatus();
  };
  NJ_ASSIGN_OR_RETURN(const StoredPart part, setup.open_part(setup.job.base().number(), from));
  NJ_ASSIGN_OR_RETURN(const std::vector<Extent> index,
                      ReadIndex(part, PartHeaderRecord(setup.job.base(), from).view()));
  for (const Extent& extent : index) {
    if (extent.content != Extent::kLines && extent.shard != shard) continue;
    NJ_RETURN_IF_ERROR(extent.content == Extent::kChunks
                           ? ReadRecordsOfPart(part, extent.begin, extent.end, take_chunk)
                           : ReadRecordsOfPart(part, extent.begin, extent.end, take_head));
  }
  return absl::OkStatus();
}

}  // namespace

std::unique_ptr<AppendFile> DealPart(const ServerSetup& setup, const pb::SavePoint& save_point,
                                     ShardId shard, std::unique_ptr<AppendFile> file) {
  return std::make_unique<PartDealer>(setup, ServersAfter(save_point), shard, std::move(file));
}

absl::Status CheckDealtPart(const StoredPart& part, const pb::SavePoint& save_point, ShardId shard,
                            std::atomic<uint64_t>& bytes_read) {
  NJ_RETURN_IF_ERROR(ReadIndex(part, PartHeaderRecord(save_point, shard).view()).status());
  return ReadRecordsOfPart(part, 0, part.size, [&](ByteView record) {
    bytes_read += record.size();
    return absl::OkStatus();
  });
}

// Every replica reads the parts in the same order, and so gives its rows the same places.
absl::StatusOr<ReplicaState> GatherDealtParts(const ServerSetup& setup, ShardId shard) {
  NJ_ASSIGN_OR_RETURN(std::unique_ptr<Weights> weights, setup.create_weights(setup.job, shard));
  weights->SetOffload(setup.offload);
  pb::SnapshotHead head;
  for (ShardId from = 0; from < ServersBefore(setup.job.base()); ++from) {
    NJ_RETURN_IF_ERROR(
        BlamePart(setup.job.base(), from, GatherPart(setup, from, shard, head, *weights)));
  }
  NJ_ASSIGN_OR_RETURN(Ledger ledger, Ledger::Load(setup.job, head));
  return ReplicaState{.ledger = std::move(ledger), .weights = WeightsQueue(std::move(weights))};
}

}  // namespace nightjar
