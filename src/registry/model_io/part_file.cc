#include "registry/model_io/part_file.h"

#include <absl/strings/str_cat.h>

#include <deque>
#include <map>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "core/table/snapshot_upgrade.h"
#include "registry/model_io/manifest.h"

namespace nightjar {

class Checksum {
 public:
  Checksum() { XXH3_64bits_reset(&state_); }
  void Add(ByteView bytes) { XXH3_64bits_update(&state_, bytes.data(), bytes.size()); }
  uint64_t value() const { return XXH3_64bits_digest(&state_); }

 private:
  XXH3_state_t state_{};
};

namespace {

constexpr char kMissingFilePayload[] = "nightjar/missing-file";
constexpr size_t kWriteBytes = size_t{256} << 10;
constexpr size_t kBytesAhead = size_t{8} << 20;
constexpr size_t kDeltaBytesAhead = size_t{1} << 20;  // A chain's deltas are all read at once.
constexpr size_t kMaxBlockBytes = size_t{16} << 20;

constexpr uint32_t kPartVersion = 1;

struct PartHeader {
  std::array<char, 8> magic = {'N', 'I', 'G', 'H', 'T', 'J', 'A', 'R'};
  uint32_t version = kPartVersion;
  ShardId shard = 0;
  bool operator==(const PartHeader&) const = default;
};

absl::Status NameDamagedFile(const PartFile& file, const absl::Status& status) {
  return absl::IsDataLoss(status) ? DamagedPart(file.url, std::string(status.message())) : status;
}

// Reads a file's blocks from wherever its reader stands, and checks that they suit the job, if any.
class BlockReader {
 public:
  BlockReader(BlobReader& reader, const pb::JobSpec* job, ShardId shard, bool is_delta)
      : reader_(reader), job_(job), shard_(shard), is_delta_(is_delta) {}

  // These two give bytes that last until the next call.
  absl::StatusOr<ByteView> Read(size_t size) {
    buffer_.Resize(0);
    return ExtendTo(size);
  }
  absl::StatusOr<ByteView> ReadBlock() {
    NJ_ASSIGN_OR_RETURN(const ByteView header, Read(kBlockHeaderBytes));
    return ExtendTo(RowBlockBytes(header));
  }

  NextBlock Parse(ByteView bytes) {
    ByteReader reader(bytes);
    NJ_ASSIGN_OR_RETURN(RowBlock block, TakeRowBlock(reader, keys_));
    if (job_ == nullptr) return block;
    if (Plane{block.content} == Plane::kCounts) {
      block.rows = UpgradeExportedCounts(block.rows, keys_, upgraded_values_);
    }
    NJ_RETURN_IF_ERROR(CheckBlock(*job_, shard_, block, is_delta_));
    if (Plane{block.content} == Plane::kValues && !IsInOrder(block.rows)) {
      return absl::DataLossError("its rows are out of order");
    }
    return block;
  }

 private:
  absl::StatusOr<ByteView> ExtendTo(size_t size) {
    if (size > kMaxBlockBytes) return absl::DataLossError("a block of rows is too large");
    const size_t wanted = size - buffer_.size();
    NJ_ASSIGN_OR_RETURN(const size_t got, ReadFully(reader_, {buffer_.Extend(wanted), wanted}));
    if (got != wanted) return absl::DataLossError("it is cut short");
    return buffer_.view();
  }

  // A scorer finds an embedding table's rows by their order.
  bool IsInOrder(const RowBatch& rows) {
    const pb::MatrixSpec& matrix = job_->matrices(static_cast<int>(rows.matrix));
    if (!IsEmbedding(matrix) || rows.keys.empty()) return true;
    std::optional<uint64_t> last = last_positions_[rows.matrix];
    for (const Key key : rows.keys) {
      const uint64_t position = PositionOf(key);
      if (std::exchange(last, position) >= position) return false;
    }
    last_positions_[rows.matrix] = last;
    const ShardMap map(*job_);
    return map.ShardOf(matrix, rows.keys.front()) == shard_ &&
           map.ShardOf(matrix, rows.keys.back()) == shard_;
  }

  BlobReader& reader_;
  const pb::JobSpec* const job_;
  const ShardId shard_;
  const bool is_delta_;
  Bytes buffer_;
  std::vector<Key> keys_;
  Bytes upgraded_values_;
  std::map<MatrixId, std::optional<uint64_t>> last_positions_;
};

uint64_t ChecksumOfBytes(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// Every block of a file, from its start. The checksum is checked after the last.
class AllBlocks final : public BlockStream {
 public:
  AllBlocks(BlobReader& reader, PartFile file, const pb::JobSpec* job, ShardId shard)
      : file_(std::move(file)), shard_(shard), blocks_(reader, job, shard, file_.is_delta) {}

  NextBlock Next() override {
    if (offset_ == 0) NJ_RETURN_IF_ERROR(ReadHeader());
    if (offset_ + (file_.layout ? file_.layout->directory_bytes() : 0) < file_.bytes) {
      NJ_ASSIGN_OR_RETURN(const ByteView block, Counted(blocks_.ReadBlock()));
      return blocks_.Parse(block);
    }
    while (offset_ < file_.bytes) {
      const size_t size = std::min<uint64_t>(file_.bytes - offset_, kWriteBytes);
      NJ_RETURN_IF_ERROR(Counted(blocks_.Read(size)).status());
    }
    if (checksum_.value() != file_.checksum) return absl::DataLossError("its checksum is wrong");
    return std::nullopt;
  }

 private:
  absl::StatusOr<ByteView> Counted(absl::StatusOr<ByteView> bytes) {
    if (bytes.ok()) checksum_.Add(*bytes);
    if (bytes.ok()) offset_ += bytes->size();
    return bytes;
  }

  absl::Status ReadHeader() {
    NJ_ASSIGN_OR_RETURN(const ByteView start, Counted(blocks_.Read(sizeof(PartHeader))));
    const PartHeader header = ByteReader(start).Take<PartHeader>().value_or(PartHeader{});
    if (header.magic == PartHeader{}.magic && header.version != kPartVersion) {
      return absl::UnimplementedError(absl::StrCat(file_.url, " has model format version ",
                                                   header.version, "; this program reads only ",
                                                   kPartVersion));
    }
    if (header == PartHeader{.shard = shard_}) return absl::OkStatus();
    return absl::DataLossError(absl::StrCat("it does not start as shard ", shard_));
  }

  Checksum checksum_;
  const PartFile file_;
  const ShardId shard_;
  BlockReader blocks_;
  uint64_t offset_ = 0;
};

class HeadBlocks final : public BlockStream {
 public:
  HeadBlocks(std::unique_ptr<BlobReader> reader, const PartFile& head, const pb::JobSpec* job,
             ShardId shard)
      : blocks_(*reader, head, job, shard), reader_(std::move(reader)), head_(head) {}

  NextBlock Next() override {
    NextBlock block = blocks_.Next();
    if (!block.ok()) return NameDamagedFile(head_, block.status());
    return block;
  }

 private:
  AllBlocks blocks_;
  const std::unique_ptr<BlobReader> reader_;
  const PartFile head_;
};

// Some of the blocks in a directory. Those that lie side by side take one request.
class PickedBlocks final : public BlockStream {
 public:
  struct Pick {
    ListedBlock block;
    uint64_t begin = 0;
  };

  PickedBlocks(const PartDirectory& directory, std::deque<Pick> picks, const pb::JobSpec& job,
               ShardId shard)
      : directory_(directory), picks_(std::move(picks)), job_(job), shard_(shard) {}

  NextBlock Next() override {
    if (picks_.empty()) return std::nullopt;
    NextBlock block = ReadFirstPick();
    if (!block.ok()) return NameDamagedFile(directory_.file, block.status());
    picks_.pop_front();
    return block;
  }

 private:
  NextBlock ReadFirstPick() {
    const Pick& first = picks_.front();
    if (first.begin >= run_end_) {
      run_end_ = first.begin;
      for (auto pick = picks_.begin(); pick != picks_.end() && pick->begin == run_end_; ++pick) {
        run_end_ += pick->block.bytes;
      }
      NJ_ASSIGN_OR_RETURN(reader_, OpenBlob(directory_.blob, first.begin, run_end_));
      // Importing a block takes about as long as fetching it.
      reader_->Prefetch(directory_.file.is_delta ? kDeltaBytesAhead : kBytesAhead);
      blocks_ = std::make_unique<BlockReader>(*reader_, &job_, shard_, directory_.file.is_delta);
    }
    NJ_ASSIGN_OR_RETURN(const ByteView bytes, blocks_->Read(first.block.bytes));
    if (ChecksumOfBytes(bytes) != first.block.checksum) {
      return absl::DataLossError("a block's checksum is wrong");
    }
    return blocks_->Parse(bytes);
  }

  const PartDirectory& directory_;
  std::deque<Pick> picks_;
  const pb::JobSpec& job_;
  const ShardId shard_;
  uint64_t run_end_ = 0;
  std::unique_ptr<BlobReader> reader_;
  std::unique_ptr<BlockReader> blocks_;
};

absl::Status VisitBlocks(BlockStream& blocks, const PartFile& file, const PlaneVisitor& visit) {
  if (file.is_delta) return absl::InternalError(file.url + " holds only a version's changes");
  while (true) {
    NJ_ASSIGN_OR_RETURN(const std::optional<RowBlock> block, blocks.Next());
    if (!block) return absl::OkStatus();
    NJ_RETURN_IF_ERROR(visit(Plane{block->content}, block->rows));
  }
}

}  // namespace

absl::Status CheckBlock(const pb::JobSpec& job, ShardId shard, const RowBlock& block,
                        bool is_delta) {
  const RowBatch& rows = block.rows;
  if (rows.matrix < static_cast<MatrixId>(job.matrices_size())) {
    const pb::MatrixSpec& matrix = job.matrices(static_cast<int>(rows.matrix));
    const uint64_t limit = ShardMap(job).RowsIn(matrix, shard);
    const bool removes = is_delta && block.content >= kRemovalBit;
    const Plane plane{static_cast<uint8_t>(block.content - (removes ? kRemovalBit : 0))};
    if (HasPlane(matrix, plane) &&
        rows.values.size() == (removes ? 0 : rows.keys.size() * RowBytes(matrix, plane)) &&
        (IsSparse(matrix) ||
         std::ranges::all_of(rows.keys, [&](Key row) { return row < limit; }))) {
      return absl::OkStatus();
    }
  }
  return absl::DataLossError("it holds rows that suit no matrix");
}

PartWriter::PartWriter(std::string url, std::unique_ptr<BlobWriter> blob)
    : file_{std::move(url)}, blob_(std::move(blob)), checksum_(std::make_unique<Checksum>()) {}

PartWriter::~PartWriter() = default;

absl::StatusOr<std::unique_ptr<PartWriter>> PartWriter::Create(const std::string& url,
                                                               ShardId shard) {
  NJ_ASSIGN_OR_RETURN(auto blob, CreateBlob(url));
  std::unique_ptr<PartWriter> writer(new PartWriter(url, std::move(blob)));
  writer->pending_.Put(PartHeader{.shard = shard});
  return writer;
}

absl::Status PartWriter::Add(Plane plane, const RowBatch& rows) {
  const size_t start = pending_.size();
  const bool is_searched = plane == Plane::kValues || plane == RemovalsFrom(Plane::kValues);
  AppendRowBlock({rows, static_cast<uint8_t>(plane), /*by_position=*/file_.layout && !is_searched},
                 pending_);
  if (file_.layout) {
    const ByteView block = pending_.view().substr(start);
    ListedBlock listed{.matrix = static_cast<uint16_t>(rows.matrix),
                       .plane = plane,
                       .bytes = static_cast<uint32_t>(block.size()),
                       .lowest = UINT64_MAX,
                       .checksum = ChecksumOfBytes(block)};
    for (const Key key : rows.keys) {
      listed.lowest = std::min(listed.lowest, PositionOf(key));
      listed.highest = std::max(listed.highest, PositionOf(key));
    }
    directory_.Put(listed);
  }
  // Linux keeps a file in huge pages if it is written in whole ones, which speeds up a mapped
  // table.
  const size_t unit = file_.layout && !IsRemoteUrl(file_.url) ? size_t{2} << 20 : kWriteBytes;
  const uint64_t end = (file_.bytes + pending_.size()) / unit * unit;
  return end <= file_.bytes ? absl::OkStatus() : Flush(end - file_.bytes);
}

absl::Status PartWriter::EndHead() {
  NJ_RETURN_IF_ERROR(Flush());
  pb::FileLayout& layout = file_.layout.emplace();
  layout.set_head_bytes(file_.bytes);
  layout.set_head_checksum(checksum_->value());
  return absl::OkStatus();
}

absl::Status PartWriter::Flush(size_t most_bytes) {
  const ByteView bytes = pending_.view().substr(0, most_bytes);
  checksum_->Add(bytes);
  file_.bytes += bytes.size();
  absl::Status status = blob_->Append(bytes);
  std::ranges::copy(pending_.view().substr(bytes.size()), pending_.data());
  pending_.Resize(pending_.size() - bytes.size());
  return status;
}

absl::StatusOr<PartFile> PartWriter::Commit() {
  if (file_.layout) {
    file_.layout->set_directory_bytes(directory_.size());
    file_.layout->set_directory_checksum(ChecksumOfBytes(directory_.view()));
    pending_.Append(directory_.view());
  }
  NJ_RETURN_IF_ERROR(Flush());
  NJ_RETURN_IF_ERROR(blob_->Commit());
  file_.checksum = checksum_->value();
  return file_;
}

PartFile FileOf(const std::string& folder, const pb::ModelPart& part, PartKind kind) {
  const std::string stem = JoinUrl(FolderOf(folder), part.name());
  if (kind == PartKind::kWeights) {
    return {stem + ".weights", part.bytes(), part.checksum(),
            part.has_layout() ? std::optional(part.layout()) : std::nullopt, IsDelta(part)};
  }
  return {stem + ".state", part.state_bytes(), part.state_checksum(),
          part.has_state_layout() ? std::optional(part.state_layout()) : std::nullopt,
          IsDelta(part)};
}

absl::Status DamagedPart(const std::string& url, const std::string& why) {
  return absl::DataLossError(absl::StrCat("model part ", url, " is damaged: ", why));
}

absl::Status MissingFile(const std::string& message) {
  absl::Status status = absl::DataLossError(message);
  status.SetPayload(kMissingFilePayload, absl::Cord());
  return status;
}

bool IsMissingFile(const absl::Status& status) {
  return status.GetPayload(kMissingFilePayload).has_value();
}

absl::StatusOr<BlobInfo> FindPartFile(const PartFile& file) {
  absl::StatusOr<BlobInfo> blob = StatBlob(file.url);
  // One wrong 404 must not make a rollback pass over a sound version.
  if (absl::IsNotFound(blob.status())) blob = StatBlob(file.url);
  if (absl::IsNotFound(blob.status())) {
    return MissingFile(absl::StrCat("model part ", file.url, " is missing"));
  }
  if (blob.ok() && blob->size != file.bytes) {
    return DamagedPart(file.url,
                       absl::StrCat("it has ", blob->size, " bytes instead of ", file.bytes));
  }
  return blob;
}

absl::Status VerifyPartFile(const PartFile& file, const BlobInfo& blob) {
  constexpr uint64_t kBytesWorthAsking = 4 << 20;
  if (blob.size >= kBytesWorthAsking && AskForChecksum(blob.url) == file.checksum) {
    return absl::OkStatus();
  }
  NJ_ASSIGN_OR_RETURN(const auto reader, OpenBlob(blob));
  Checksum checksum;
  for (std::string buffer(kWriteBytes, '\0');;) {
    NJ_ASSIGN_OR_RETURN(const size_t count, reader->Read(buffer));
    if (count == 0) break;
    checksum.Add({buffer.data(), count});
  }
  return checksum.value() == file.checksum ? absl::OkStatus()
                                           : DamagedPart(file.url, "its checksum is wrong");
}

absl::Status ReadWeightsFile(const PartFile& file, const pb::JobSpec& job, ShardId shard,
                             const RowVisitor& visit) {
  return ReadPartFile(file, job, shard, [&](Plane plane, const RowBatch& rows) {
    return plane == Plane::kValues ? visit(rows) : absl::DataLossError("it holds optimizer state");
  });
}

absl::Status ReadPartFile(const PartFile& file, const pb::JobSpec& job, ShardId shard,
                          const PlaneVisitor& visit) {
  NJ_ASSIGN_OR_RETURN(const BlobInfo blob, FindPartFile(file));
  NJ_ASSIGN_OR_RETURN(const auto reader, OpenBlob(blob));
  return NameDamagedFile(file, ParsePart(*reader, file, job, shard, visit));
}

absl::Status ReadHeadOfPart(const PartFile& file, const pb::JobSpec& job, ShardId shard,
                            const PlaneVisitor& visit) {
  if (file.layout && file.head_bytes() == sizeof(PartHeader)) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const auto blocks, OpenHead(file, &job, shard));
  return VisitBlocks(*blocks, file, visit);
}

absl::Status ParsePart(BlobReader& reader, const PartFile& file, const pb::JobSpec& job,
                       ShardId shard, const PlaneVisitor& visit) {
  AllBlocks blocks(reader, file, &job, shard);
  return VisitBlocks(blocks, file, visit);
}

absl::StatusOr<std::unique_ptr<BlockStream>> OpenHead(const PartFile& file, const pb::JobSpec* job,
                                                      ShardId shard) {
  const uint64_t checksum = file.layout ? file.layout->head_checksum() : file.checksum;
  const PartFile head{file.url, file.head_bytes(), checksum, std::nullopt, file.is_delta};
  NJ_ASSIGN_OR_RETURN(const BlobInfo blob, FindPartFile(file));
  NJ_ASSIGN_OR_RETURN(auto reader, OpenBlob(blob, 0, head.bytes));
  return std::make_unique<HeadBlocks>(std::move(reader), head, job, shard);
}

absl::StatusOr<PartDirectory> ReadPartDirectory(const PartFile& file) {
  PartDirectory directory{file};
  NJ_ASSIGN_OR_RETURN(directory.blob, FindPartFile(file));
  if (!file.layout || file.layout->directory_bytes() == 0) return directory;
  NJ_ASSIGN_OR_RETURN(
      const std::string bytes,
      ReadBlobRange(directory.blob, file.bytes - file.layout->directory_bytes(), file.bytes));
  if (ChecksumOfBytes(bytes) != file.layout->directory_checksum()) {
    return DamagedPart(file.url, "its directory's checksum is wrong");
  }
  const Bytes aligned(bytes);
  uint64_t end = file.head_bytes();
  for (const ListedBlock& block : AsSpan<ListedBlock>(aligned.view())) {
    directory.blocks.push_back(block);
    end += block.bytes;
  }
  if (end > file.bytes) return DamagedPart(file.url, "its directory lists more than it holds");
  return directory;
}

std::unique_ptr<BlockStream> OpenListedBlocks(const PartDirectory& directory,
                                              const pb::JobSpec& job, ShardId shard,
                                              absl::FunctionRef<bool(const ListedBlock&)> wants) {
  std::deque<PickedBlocks::Pick> picks;
  for (uint64_t begin = directory.file.head_bytes(); const ListedBlock& block : directory.blocks) {
    if (wants(block)) picks.push_back({block, begin});
    begin += block.bytes;
  }
  return std::make_unique<PickedBlocks>(directory, std::move(picks), job, shard);
}

}  // namespace nightjar
