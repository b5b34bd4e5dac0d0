#include "registry/model_io/part_file.h"

#include <absl/strings/str_cat.h>

#include <cmath>
#include <future>
#include <numeric>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "core/table/row_block.h"
#include "io/blob/parallel.h"
#include "registry/model_io/features.h"
#include "registry/model_io/manifest.h"
#include "registry/model_io/table_size.h"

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

constexpr size_t kWriteBytes = size_t{256} << 10;
constexpr size_t kBytesAhead = size_t{8} << 20;
constexpr size_t kMaxBlockBytes = size_t{16} << 20;

constexpr uint32_t kPartVersion = 1;

struct PartHeader {
  std::array<char, 8> magic = {'N', 'I', 'G', 'H', 'T', 'J', 'A', 'R'};
  uint32_t version = kPartVersion;
  ShardId shard = 0;
  bool operator==(const PartHeader&) const = default;
};

// Spares rows of one float a call.
void CopyValues(const char* from, size_t bytes, char* to) {
  bytes == sizeof(float) ? std::memcpy(to, from, sizeof(float)) : std::memcpy(to, from, bytes);
}

// Deals a shard's rows to its parts.
class RowDealer {
 public:
  RowDealer(const pb::JobSpec& job, size_t parts) : job_(job), hands_(parts) {}

  // One batch for each part. They last until the next call.
  std::vector<RowBatch> Deal(const RowBatch& rows) {
    if (hands_.size() == 1) return {rows};
    const pb::MatrixSpec& matrix = job_.matrices(static_cast<int>(rows.matrix));
    const auto parts = static_cast<uint32_t>(hands_.size());
    const size_t row_bytes = RowBytes(matrix);
    for (Hand& hand : hands_) {
      hand.count = 0;
      hand.keys.resize(std::max(hand.keys.size(), rows.keys.size()));
      hand.values.Resize(rows.values.size());
    }
    const bool sparse = IsSparse(matrix);
    const uint32_t shards = ShardMap(job_).shards();
    for (const char* values = rows.values.data(); const Key key : rows.keys) {
      const auto row = static_cast<uint32_t>(key);
      Hand& hand = hands_[sparse ? Mix64(key) / shards % parts : row % parts];
      CopyValues(values, row_bytes, hand.values.data() + hand.count * row_bytes);
      hand.keys[hand.count++] = sparse ? key : row / parts;
      values += row_bytes;
    }
    std::vector<RowBatch> batches;
    for (const Hand& hand : hands_) {
      batches.push_back({rows.matrix, std::span(hand.keys).first(hand.count),
                         hand.values.view().substr(0, hand.count * row_bytes)});
    }
    return batches;
  }

 private:
  struct Hand {
    size_t count = 0;
    std::vector<Key> keys;
    Bytes values;
  };

  const pb::JobSpec& job_;
  std::vector<Hand> hands_;
};

// Exports the matrix that holds the bias, which must be in this shard, with `shift` added to that.
absl::Status ExportShifted(const Weights& weights, Plane plane, float shift, size_t width,
                           const RowVisitor& visit) {
  bool found = false;
  NJ_RETURN_IF_ERROR(weights.ExportRows(plane, kBiasMatrix, [&](const RowBatch& rows) {
    if (found) return visit(rows);
    const auto bias = std::ranges::find(rows.keys, kBiasKey);
    found = bias != rows.keys.end();
    if (!found) return visit(rows);
    const std::span<const float> stored = AsSpan<float>(rows.values);
    std::vector<float> values(stored.begin(), stored.end());
    values[(bias - rows.keys.begin()) * width] += shift;
    return visit({rows.matrix, rows.keys, AsBytes<float>(values)});
  }));
  if (found || plane != Plane::kValues) return absl::OkStatus();
  std::vector<float> row(width);  // The bias was exactly 0.
  row[0] = shift;
  return visit({kBiasMatrix, {&kBiasKey, 1}, AsBytes<float>(row)});
}

std::vector<Plane> PlanesIn(PartKind kind) {
  if (kind == PartKind::kWeights) return {Plane::kValues};
  return {Plane::kUnshrunk, Plane::kSquares, Plane::kRowState, Plane::kCounts};
}

struct WrittenFile {
  PartFile file;
  uint64_t rows = 0;         // In kValues or kSquares.
  uint64_t ids = 0;          // Those of embedding tables.
  std::vector<double> used;  // By matrix.
};

// One file of this kind for each part.
absl::StatusOr<std::vector<WrittenFile>> WriteFiles(const pb::JobSpec& job, const Weights& weights,
                                                    std::span<const pb::ModelPart> parts,
                                                    PartKind kind, float bias_shift) {
  std::vector<std::unique_ptr<PartWriter>> writers;
  for (const pb::ModelPart& part : parts) {
    NJ_ASSIGN_OR_RETURN(writers.emplace_back(),
                        PartWriter::Create(FileOf(job.out(), part, kind).url, part.shard()));
  }
  std::vector<WrittenFile> files(parts.size());
  for (WrittenFile& file : files) file.used.resize(job.matrices_size());
  RowDealer dealer(job, parts.size());
  const auto write = [&](Plane plane, MatrixId id) {
    const pb::MatrixSpec& matrix = job.matrices(static_cast<int>(id));
    const auto add = [&](const RowBatch& all) -> absl::Status {
      for (size_t i = 0; const RowBatch& rows : dealer.Deal(all)) {
        if (plane == Plane::kValues || plane == Plane::kSquares) files[i].rows += rows.keys.size();
        if (plane == Plane::kValues && IsEmbedding(matrix)) files[i].ids += rows.keys.size();
        if (plane == Plane::kSquares) files[i].used[id] += UsedWeights(matrix, rows);
        if (!rows.keys.empty()) NJ_RETURN_IF_ERROR(writers[i]->Add(plane, rows));
        ++i;
      }
      return absl::OkStatus();
    };
    const bool shifts = bias_shift != 0 && id == kBiasMatrix && plane <= Plane::kUnshrunk;
    return shifts ? ExportShifted(weights, plane, bias_shift, matrix.width(), add)
                  : weights.ExportRows(plane, id, add);
  };
  const auto write_matrices = [&](bool embeddings) -> absl::Status {
    for (const Plane plane : PlanesIn(kind)) {
      for (MatrixId id = 0; const pb::MatrixSpec& matrix : job.matrices()) {
        if (IsEmbedding(matrix) == embeddings) NJ_RETURN_IF_ERROR(write(plane, id));
        ++id;
      }
    }
    return absl::OkStatus();
  };
  NJ_RETURN_IF_ERROR(write_matrices(/*embeddings=*/false));
  if (std::ranges::any_of(job.matrices(), IsEmbedding)) {
    NJ_RETURN_IF_ERROR(writers[0]->EndHead());
    NJ_RETURN_IF_ERROR(write_matrices(/*embeddings=*/true));
  }
  NJ_RETURN_IF_ERROR(ForEachInParallel(parts.size(), [&](size_t i) -> absl::Status {
    NJ_ASSIGN_OR_RETURN(files[i].file, writers[i]->Commit());
    return absl::OkStatus();
  }));
  return files;
}

absl::Status CheckBlock(const pb::JobSpec& job, ShardId shard, const RowBlock& block) {
  const RowBatch& rows = block.rows;
  if (rows.matrix < static_cast<MatrixId>(job.matrices_size())) {
    const pb::MatrixSpec& matrix = job.matrices(static_cast<int>(rows.matrix));
    const uint64_t limit = ShardMap(job).RowsIn(matrix, shard);
    if (HasPlane(matrix, Plane{block.content}) &&
        rows.values.size() == rows.keys.size() * RowBytes(matrix, Plane{block.content}) &&
        (IsSparse(matrix) ||
         std::ranges::all_of(rows.keys, [&](Key row) { return row < limit; }))) {
      return absl::OkStatus();
    }
  }
  return absl::DataLossError("it holds rows that suit no matrix");
}

absl::Status Damaged(const PartFile& file, const std::string& why) {
  return absl::DataLossError(absl::StrCat("model part ", file.url, " is damaged: ", why));
}

absl::Status NameDamagedFile(const PartFile& file, const absl::Status& status) {
  return absl::IsDataLoss(status) ? Damaged(file, std::string(status.message())) : status;
}

// Reads a file's blocks from wherever its reader stands, and checks that they suit the job.
class BlockReader {
 public:
  BlockReader(BlobReader& reader, const pb::JobSpec& job, ShardId shard)
      : reader_(reader), job_(job), shard_(shard), last_positions_(job.matrices_size()) {}

  // These two give bytes that last until the next call.
  absl::StatusOr<ByteView> Read(size_t size) {
    buffer_.Resize(0);
    return ExtendTo(size);
  }
  absl::StatusOr<ByteView> ReadBlock() {
    NJ_ASSIGN_OR_RETURN(const ByteView header, Read(kBlockHeaderBytes));
    return ExtendTo(RowBlockBytes(header));
  }

  absl::Status Visit(ByteView bytes, const PlaneVisitor& visit) {
    ByteReader reader(bytes);
    NJ_ASSIGN_OR_RETURN(const RowBlock block, TakeRowBlock(reader, keys_));
    NJ_RETURN_IF_ERROR(CheckBlock(job_, shard_, block));
    const Plane plane{block.content};
    if (plane == Plane::kValues && !IsInOrder(block.rows)) {
      return absl::DataLossError("its rows are out of order");
    }
    return visit(plane, block.rows);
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
    const pb::MatrixSpec& matrix = job_.matrices(static_cast<int>(rows.matrix));
    if (!IsEmbedding(matrix) || rows.keys.empty()) return true;
    std::optional<uint64_t> last = last_positions_[rows.matrix];
    for (const Key key : rows.keys) {
      const uint64_t position = PositionOf(key);
      if (std::exchange(last, position) >= position) return false;
    }
    last_positions_[rows.matrix] = last;
    const ShardMap map(job_);
    return map.ShardOf(matrix, rows.keys.front()) == shard_ &&
           map.ShardOf(matrix, rows.keys.back()) == shard_;
  }

  BlobReader& reader_;
  const pb::JobSpec& job_;
  const ShardId shard_;
  Bytes buffer_;
  std::vector<Key> keys_;
  std::vector<std::optional<uint64_t>> last_positions_;  // By matrix.
};

uint64_t ChecksumOfBytes(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

absl::StatusOr<std::vector<ListedBlock>> ReadDirectory(const BlobInfo& blob,
                                                       const pb::FileLayout& layout) {
  if (layout.directory_bytes() == 0) return std::vector<ListedBlock>();
  NJ_ASSIGN_OR_RETURN(const std::string bytes,
                      ReadBlobRange(blob, blob.size - layout.directory_bytes(), blob.size));
  if (ChecksumOfBytes(bytes) != layout.directory_checksum()) {
    return absl::DataLossError("its directory's checksum is wrong");
  }
  const Bytes aligned(bytes);
  const std::span<const ListedBlock> blocks = AsSpan<ListedBlock>(aligned.view());
  return std::vector(blocks.begin(), blocks.end());
}

// With one request, for blocks that lie side by side from `begin` up to `end`.
absl::Status ReadRunOfBlocks(const BlobInfo& blob, uint64_t begin, uint64_t end,
                             std::span<const ListedBlock> run, const pb::JobSpec& job,
                             ShardId shard, const PlaneVisitor& visit) {
  NJ_ASSIGN_OR_RETURN(const auto reader, OpenBlob(blob, begin, end));
  reader->Prefetch(kBytesAhead);  // Importing a block takes about as long as fetching it.
  BlockReader blocks(*reader, job, shard);
  for (const ListedBlock& listed : run) {
    NJ_ASSIGN_OR_RETURN(const ByteView bytes, blocks.Read(listed.bytes));
    if (ChecksumOfBytes(bytes) != listed.checksum) {
      return absl::DataLossError("a block's checksum is wrong");
    }
    NJ_RETURN_IF_ERROR(blocks.Visit(bytes, visit));
  }
  return absl::OkStatus();
}

}  // namespace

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
  AppendRowBlock({rows, static_cast<uint8_t>(plane)}, pending_);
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
  return pending_.size() < kWriteBytes ? absl::OkStatus() : Flush();
}

absl::Status PartWriter::EndHead() {
  NJ_RETURN_IF_ERROR(Flush());
  pb::FileLayout& layout = file_.layout.emplace();
  layout.set_head_bytes(file_.bytes);
  layout.set_head_checksum(checksum_->value());
  return absl::OkStatus();
}

absl::Status PartWriter::Flush() {
  checksum_->Add(pending_.view());
  file_.bytes += pending_.size();
  absl::Status status = blob_->Append(pending_.view());
  pending_.Resize(0);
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
            part.has_layout() ? std::optional(part.layout()) : std::nullopt};
  }
  return {stem + ".state", part.state_bytes(), part.state_checksum(),
          part.has_state_layout() ? std::optional(part.state_layout()) : std::nullopt};
}

absl::Status WriteParts(const pb::JobSpec& job, const Weights& weights,
                        std::span<pb::ModelPart> parts, float bias_shift) {
  NJ_CHECK(parts.size() == 1 || std::ranges::all_of(job.matrices(), IsDealtInTurn));
  auto states_written = std::async(std::launch::async, [&] {
    return WriteFiles(job, weights, parts, PartKind::kState, bias_shift);
  });
  NJ_ASSIGN_OR_RETURN(const auto values,
                      WriteFiles(job, weights, parts, PartKind::kWeights, bias_shift));
  NJ_ASSIGN_OR_RETURN(const auto states, states_written.get());
  for (size_t i = 0; i < parts.size(); ++i) {
    pb::ModelPart& part = parts[i];
    for (const double in_matrix : states[i].used) part.add_used_by_matrix(std::llround(in_matrix));
    part.set_rows(std::max(values[i].rows, states[i].rows));
    part.set_nonzero_rows(values[i].rows);
    part.set_bytes(values[i].file.bytes);
    part.set_checksum(values[i].file.checksum);
    part.set_state_bytes(states[i].file.bytes);
    part.set_state_checksum(states[i].file.checksum);
    if (const auto& layout = values[i].file.layout) *part.mutable_layout() = *layout;
    if (const auto& layout = states[i].file.layout) *part.mutable_state_layout() = *layout;
    if (part.has_layout()) part.set_ids(values[i].ids);
  }
  return absl::OkStatus();
}

absl::StatusOr<BlobInfo> FindPartFile(const PartFile& file) {
  absl::StatusOr<BlobInfo> blob = StatBlob(file.url);
  // One wrong 404 must not make a rollback pass over a sound version.
  if (absl::IsNotFound(blob.status())) blob = StatBlob(file.url);
  if (absl::IsNotFound(blob.status())) {
    return absl::DataLossError(absl::StrCat("model part ", file.url, " is missing"));
  }
  if (blob.ok() && blob->size != file.bytes) {
    return Damaged(file, absl::StrCat("it has ", blob->size, " bytes instead of ", file.bytes));
  }
  return blob;
}

absl::Status VerifyPartFile(const PartFile& file, const BlobInfo& blob) {
  NJ_ASSIGN_OR_RETURN(const auto reader, OpenBlob(blob));
  Checksum checksum;
  for (std::string buffer(kWriteBytes, '\0');;) {
    NJ_ASSIGN_OR_RETURN(const size_t count, reader->Read(buffer));
    if (count == 0) break;
    checksum.Add({buffer.data(), count});
  }
  return checksum.value() == file.checksum ? absl::OkStatus()
                                           : Damaged(file, "its checksum is wrong");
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
  if (!file.layout) return ReadPartFile(file, job, shard, visit);
  const PartFile head{file.url, file.layout->head_bytes(), file.layout->head_checksum()};
  if (head.bytes == sizeof(PartHeader)) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const BlobInfo blob, FindPartFile(file));
  NJ_ASSIGN_OR_RETURN(const auto reader, OpenBlob(blob, 0, head.bytes));
  return NameDamagedFile(file, ParsePart(*reader, head, job, shard, visit));
}

absl::Status ReadListedBlocks(const PartFile& file, const pb::JobSpec& job, ShardId shard,
                              absl::FunctionRef<bool(const ListedBlock&)> wants,
                              const PlaneVisitor& visit) {
  if (!file.layout) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const BlobInfo blob, FindPartFile(file));
  const absl::StatusOr<std::vector<ListedBlock>> directory = ReadDirectory(blob, *file.layout);
  NJ_RETURN_IF_ERROR(NameDamagedFile(file, directory.status()));
  uint64_t offset = file.head_bytes();
  for (auto next = directory->begin(); next != directory->end();) {
    const auto first = next;
    const uint64_t begin = offset;
    const bool wanted = wants(*first);
    for (; next != directory->end() && wants(*next) == wanted; ++next) offset += next->bytes;
    if (offset > file.bytes) return Damaged(file, "its directory lists more than it holds");
    if (!wanted) continue;
    NJ_RETURN_IF_ERROR(NameDamagedFile(
        file, ReadRunOfBlocks(blob, begin, offset, {first, next}, job, shard, visit)));
  }
  return absl::OkStatus();
}

absl::Status ParsePart(BlobReader& reader, const PartFile& file, const pb::JobSpec& job,
                       ShardId shard, const PlaneVisitor& visit) {
  BlockReader blocks(reader, job, shard);
  Checksum checksum;
  uint64_t offset = 0;
  const auto counted = [&](absl::StatusOr<ByteView> bytes) {
    if (bytes.ok()) checksum.Add(*bytes);
    if (bytes.ok()) offset += bytes->size();
    return bytes;
  };

  NJ_ASSIGN_OR_RETURN(const ByteView start, counted(blocks.Read(sizeof(PartHeader))));
  const PartHeader header = ByteReader(start).Take<PartHeader>().value_or(PartHeader{});
  if (header.magic == PartHeader{}.magic && header.version != kPartVersion) {
    return absl::UnimplementedError(absl::StrCat(file.url, " has model format version ",
                                                 header.version, "; this program reads only ",
                                                 kPartVersion));
  }
  if (header != PartHeader{.shard = shard}) {
    return absl::DataLossError(absl::StrCat("it does not start as shard ", shard));
  }
  const uint64_t directory_bytes = file.layout ? file.layout->directory_bytes() : 0;
  while (offset + directory_bytes < file.bytes) {
    NJ_ASSIGN_OR_RETURN(const ByteView block, counted(blocks.ReadBlock()));
    NJ_RETURN_IF_ERROR(blocks.Visit(block, visit));
  }
  while (offset < file.bytes) {
    const size_t size = std::min<uint64_t>(file.bytes - offset, kWriteBytes);
    NJ_RETURN_IF_ERROR(counted(blocks.Read(size)).status());
  }
  return checksum.value() == file.checksum ? absl::OkStatus()
                                           : absl::DataLossError("its checksum is wrong");
}

}  // namespace nightjar
