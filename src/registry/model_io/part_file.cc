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

// Like Weights::Export, with `shift` added to the bias, which must be in this shard.
absl::Status ExportShifted(const Weights& weights, Plane plane, float shift, size_t width,
                           const RowVisitor& visit) {
  if (shift == 0 || plane == Plane::kSquares) return weights.Export(plane, visit);
  bool found = false;
  NJ_RETURN_IF_ERROR(weights.Export(plane, [&](const RowBatch& rows) {
    if (found || rows.matrix != kBiasMatrix) return visit(rows);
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

struct WrittenFile {
  PartFile file;
  uint64_t rows = 0;         // In its last plane.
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
  const auto write = [&](Plane plane) {
    return ExportShifted(weights, plane, bias_shift, job.matrices(kBiasMatrix).width(),
                         [&](const RowBatch& all) -> absl::Status {
                           const pb::MatrixSpec& matrix =
                               job.matrices(static_cast<int>(all.matrix));
                           for (size_t i = 0; const RowBatch& rows : dealer.Deal(all)) {
                             if (plane != Plane::kUnshrunk) files[i].rows += rows.keys.size();
                             if (plane == Plane::kSquares)
                               files[i].used[rows.matrix] += UsedWeights(matrix, rows);
                             if (!rows.keys.empty())
                               NJ_RETURN_IF_ERROR(writers[i]->Add(plane, rows));
                             ++i;
                           }
                           return absl::OkStatus();
                         });
  };
  if (kind == PartKind::kState) NJ_RETURN_IF_ERROR(write(Plane::kUnshrunk));
  NJ_RETURN_IF_ERROR(write(kind == PartKind::kState ? Plane::kSquares : Plane::kValues));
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
        rows.values.size() == rows.keys.size() * RowBytes(matrix) &&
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
  AppendRowBlock({rows, static_cast<uint8_t>(plane)}, pending_);
  return pending_.size() < kWriteBytes ? absl::OkStatus() : Flush();
}

absl::Status PartWriter::Flush() {
  checksum_->Add(pending_.view());
  file_.bytes += pending_.size();
  absl::Status status = blob_->Append(pending_.view());
  pending_.Resize(0);
  return status;
}

absl::StatusOr<PartFile> PartWriter::Commit() {
  NJ_RETURN_IF_ERROR(Flush());
  NJ_RETURN_IF_ERROR(blob_->Commit());
  file_.checksum = checksum_->value();
  return file_;
}

PartFile FileOf(const std::string& folder, const pb::ModelPart& part, PartKind kind) {
  const std::string stem = JoinUrl(FolderOf(folder), part.name());
  if (kind == PartKind::kWeights) return {stem + ".weights", part.bytes(), part.checksum()};
  return {stem + ".state", part.state_bytes(), part.state_checksum()};
}

absl::Status WriteParts(const pb::JobSpec& job, const Weights& weights,
                        std::span<pb::ModelPart> parts, float bias_shift) {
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

absl::Status VerifyPartFile(const PartFile& file) {
  NJ_ASSIGN_OR_RETURN(const BlobInfo blob, FindPartFile(file));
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

absl::Status ReadPart(const std::string& folder, const pb::JobSpec& job, const pb::ModelPart& part,
                      PartKind kind, const PlaneVisitor& visit) {
  return ReadPartFile(FileOf(folder, part, kind), job, part.shard(), visit);
}

absl::Status ReadPartFile(const PartFile& file, const pb::JobSpec& job, ShardId shard,
                          const PlaneVisitor& visit) {
  NJ_ASSIGN_OR_RETURN(const BlobInfo blob, FindPartFile(file));
  NJ_ASSIGN_OR_RETURN(const auto reader, OpenBlob(blob));
  const absl::Status status = ParsePart(*reader, file, job, shard, visit);
  return absl::IsDataLoss(status) ? Damaged(file, std::string(status.message())) : status;
}

absl::Status ParsePart(BlobReader& reader, const PartFile& file, const pb::JobSpec& job,
                       ShardId shard, const PlaneVisitor& visit) {
  Checksum checksum;
  Bytes buffer;
  uint64_t offset = 0;
  const auto extend_to = [&](size_t size) -> absl::Status {
    if (size > kMaxBlockBytes) return absl::DataLossError("a block of rows is too large");
    const size_t wanted = size - buffer.size();
    char* added = buffer.Extend(wanted);
    NJ_ASSIGN_OR_RETURN(const size_t got, ReadFully(reader, {added, wanted}));
    checksum.Add({added, got});
    offset += got;
    return got == wanted ? absl::OkStatus() : absl::DataLossError("it is cut short");
  };

  NJ_RETURN_IF_ERROR(extend_to(sizeof(PartHeader)));
  const PartHeader header = ByteReader(buffer.view()).Take<PartHeader>().value_or(PartHeader{});
  if (header.magic == PartHeader{}.magic && header.version != kPartVersion) {
    return absl::UnimplementedError(absl::StrCat(file.url, " has model format version ",
                                                 header.version, "; this program reads only ",
                                                 kPartVersion));
  }
  if (header != PartHeader{.shard = shard}) {
    return absl::DataLossError(absl::StrCat("it does not start as shard ", shard));
  }
  for (std::vector<Key> keys; offset < file.bytes;) {
    buffer.Resize(0);
    NJ_RETURN_IF_ERROR(extend_to(kBlockHeaderBytes));
    NJ_RETURN_IF_ERROR(extend_to(RowBlockBytes(buffer.view())));
    ByteReader bytes(buffer.view());
    NJ_ASSIGN_OR_RETURN(const RowBlock block, TakeRowBlock(bytes, keys));
    NJ_RETURN_IF_ERROR(CheckBlock(job, shard, block));
    NJ_RETURN_IF_ERROR(visit(Plane{block.content}, block.rows));
  }
  return checksum.value() == file.checksum ? absl::OkStatus()
                                           : absl::DataLossError("its checksum is wrong");
}

}  // namespace nightjar
