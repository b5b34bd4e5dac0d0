#include "model_io/part_file.h"

#include <absl/strings/str_cat.h>

#include <cmath>
#include <future>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "model_io/manifest.h"
#include "model_io/table_size.h"
#include "weights/row_block.h"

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

// Sets the file's size and checksum, and returns how many rows its last plane has.
absl::StatusOr<uint64_t> WritePlanes(
    const Weights& weights, ShardId shard, std::initializer_list<Plane> planes, PartFile& file,
    const std::function<void(Plane, const RowBatch&)>& observe = nullptr) {
  NJ_ASSIGN_OR_RETURN(const auto writer, PartWriter::Create(file.url, shard));
  uint64_t count = 0;
  for (const Plane plane : planes) {
    count = 0;
    NJ_RETURN_IF_ERROR(weights.Export(plane, [&](const RowBatch& rows) {
      count += rows.keys.size();
      if (observe) observe(plane, rows);
      return writer->Add(plane, rows);
    }));
  }
  NJ_ASSIGN_OR_RETURN(file, writer->Commit());
  return count;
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

absl::Status WritePart(const pb::JobSpec& job, const Weights& weights, pb::ModelPart& part) {
  PartFile values = FileOf(job.out(), part, PartKind::kWeights);
  PartFile state = FileOf(job.out(), part, PartKind::kState);
  double used = 0;
  const auto count_used = [&](Plane plane, const RowBatch& rows) {
    if (plane != Plane::kSquares) return;
    used += UsedWeights(job.matrices(static_cast<int>(rows.matrix)), rows);
  };
  auto state_written = std::async(std::launch::async, [&] {
    return WritePlanes(weights, part.shard(), {Plane::kUnshrunk, Plane::kSquares}, state,
                       count_used);
  });
  NJ_ASSIGN_OR_RETURN(const uint64_t nonzero,
                      WritePlanes(weights, part.shard(), {Plane::kValues}, values));
  NJ_ASSIGN_OR_RETURN(const uint64_t trained, state_written.get());
  part.set_used_weights(std::llround(used));
  part.set_rows(std::max(nonzero, trained));
  part.set_nonzero_rows(nonzero);
  part.set_bytes(values.bytes);
  part.set_checksum(values.checksum);
  part.set_state_bytes(state.bytes);
  part.set_state_checksum(state.checksum);
  return absl::OkStatus();
}

absl::StatusOr<BlobInfo> FindPartFile(const PartFile& file) {
  absl::StatusOr<BlobInfo> blob = StatBlob(file.url);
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
