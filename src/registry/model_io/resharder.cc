#include "registry/model_io/resharder.h"

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include <numeric>
#include <thread>

#include "base/storage_progress.h"
#include "core/protocol/shard_map.h"
#include "io/blob/parallel.h"
#include "registry/model_io/checked_file.h"
#include "registry/model_io/cleaning.h"
#include "registry/model_io/heirs.h"
#include "registry/model_io/manifest.h"
#include "registry/model_io/parent.h"
#include "registry/model_io/table_size.h"

namespace nightjar {
namespace {

constexpr uint64_t kSlowSortBytesPerMs = 20'000;
constexpr Duration kPieceLookInterval = 100ms;

// By old matrix: how many rows each of its rows becomes.
std::vector<uint64_t> CopiesOfRows(const pb::JobSpec& old, const pb::JobSpec& job) {
  std::vector<uint64_t> copies;
  for (int i = 0; const int heir : Heirs(old, job)) {
    copies.push_back(uint64_t{1} << Doublings(old.matrices(i++), job.matrices(heir)));
  }
  return copies;
}

// Of the rows in the old parts that a shard must read, one in this many is its own: see
// RowImporter::Needs.
uint64_t Dilution(const pb::JobSpec& old, const pb::JobSpec& job) {
  const uint64_t copies = std::ranges::max(CopiesOfRows(old, job));
  return job.servers() / std::max<uint64_t>(std::gcd(old.servers(), job.servers()), copies);
}

// The rows of one old part that go to one new shard, with their old keys.
struct Piece {
  std::vector<Key> keys;  // These two hold the rows of one batch.
  Bytes values;
  std::unique_ptr<PartWriter> writer;
};

void SortRows(const pb::JobSpec& old, const pb::JobSpec& job, ShardId old_shard, Plane plane,
              const RowBatch& rows, uint64_t copies, std::span<Piece> pieces) {
  const pb::MatrixSpec& matrix = old.matrices(static_cast<int>(rows.matrix));
  const pb::MatrixSpec& heir = job.matrices(Heirs(old, job)[rows.matrix]);
  const size_t row_bytes = RowBytes(matrix, plane);
  const ShardMap old_map(old), map(job);
  // Rows that change their keys are few, so every shard gets them all, and picks its own.
  if (!MovedRows(old, job, static_cast<int>(rows.matrix)).empty()) {
    for (Piece& piece : pieces) {
      piece.keys.assign(rows.keys.begin(), rows.keys.end());
      piece.values.Append(rows.values);
    }
    return;
  }
  for (size_t i = 0; i < rows.keys.size(); ++i) {
    const Key key = old_map.GlobalKey(matrix, old_shard, rows.keys[i]);
    const uint64_t shards = key == 0 ? 1 : std::min<uint64_t>(copies, pieces.size());
    for (uint64_t back = 0; back < shards; ++back) {
      Piece& piece = pieces[map.ShardOf(heir, key * copies - back)];
      piece.keys.push_back(rows.keys[i]);
      piece.values.Append(rows.values.substr(i * row_bytes, row_bytes));
    }
  }
}

}  // namespace

// Names are like those of the shard's own parts, so a web server redirects them to the same host,
// and publishing removes them.
std::string Resharder::PieceUrl(ShardId old_shard, ShardId shard) const {
  return JoinUrl(JoinUrl(job_.out(), kPartsFolder),
                 absl::StrFormat("%sshard%d-from%d.piece", JobPrefix(job_), shard, old_shard));
}

// Holds the sizes and checksums of an old part's pieces, and is written after them.
std::string Resharder::ListUrl(ShardId old_shard) const {
  return PieceUrl(old_shard, old_shard % job_.servers()) + "s";
}

absl::Status Resharder::WritePieces(const pb::ModelIndex& old, const pb::ModelPart& part) const {
  std::vector<Piece> pieces(job_.servers());
  const std::vector<uint64_t> copies = CopiesOfRows(old.job(), job_);
  const auto sort = [&](Plane plane, const RowBatch& rows) -> absl::Status {
    SortRows(old.job(), job_, part.shard(), plane, rows, copies[rows.matrix], pieces);
    for (ShardId shard = 0; shard < pieces.size(); ++shard) {
      Piece& piece = pieces[shard];
      if (piece.keys.empty()) continue;
      if (!piece.writer) {
        NJ_ASSIGN_OR_RETURN(piece.writer,
                            PartWriter::Create(PieceUrl(part.shard(), shard), part.shard()));
      }
      NJ_RETURN_IF_ERROR(piece.writer->Add(plane, {rows.matrix, piece.keys, piece.values.view()}));
      piece.keys.clear();
      piece.values.Resize(0);
    }
    return absl::OkStatus();
  };
  NJ_RETURN_IF_ERROR(ReadHeadsOfPart(FilesOfParent(job_), old, part.shard(), sort));
  pb::ModelIndex list;
  for (size_t i = 0; i < pieces.size(); ++i) list.add_parts();
  NJ_RETURN_IF_ERROR(ForEachInParallel(pieces.size(), [&](size_t turn) -> absl::Status {
    const size_t shard = (server_ + turn) % pieces.size();  // Servers start on different hosts.
    if (!pieces[shard].writer) return absl::OkStatus();
    NJ_ASSIGN_OR_RETURN(const PartFile file, pieces[shard].writer->Commit());
    pieces[shard].writer.reset();
    list.mutable_parts(static_cast<int>(shard))->set_bytes(file.bytes);
    list.mutable_parts(static_cast<int>(shard))->set_checksum(file.checksum);
    return absl::OkStatus();
  }));
  return WriteBlob(ListUrl(part.shard()), Sealed(list.SerializeAsString()));
}

void Resharder::DoOwnShare(const pb::ModelIndex& old) {
  uint64_t bytes = 0;
  for (const LayeredPart& at : PartsOfAllLayers(old)) {
    for (const PartKind kind : kPartKinds) bytes += FileOf(job_.init(), at.part, kind).head_bytes();
  }
  if (bytes < limits_.least_model_bytes || Dilution(old.job(), job_) < 3) return;
  const uint64_t share = bytes / std::min(old.job().servers(), job_.servers());
  deadline_ = Time::clock::now() + limits_.patience +
              1ms * static_cast<int64_t>(share / kSlowSortBytesPerMs);
  for (const pb::ModelPart& part : old.parts()) {
    // An earlier attempt may have done it.
    if (part.shard() % job_.servers() != server_ || ReadSealed(ListUrl(part.shard())).ok())
      continue;
    if (const absl::Status status = WritePieces(old, part); !status.ok()) {
      spdlog::warn("old part {} is not sorted: {}", part.shard(), status.ToString());
    }
  }
}

absl::StatusOr<bool> Resharder::ReadPiece(const pb::ModelIndex& old, ShardId old_shard,
                                          ShardId shard, const PlaneVisitor& visit) {
  std::call_once(share_done_, [&] { DoOwnShare(old); });
  if (!deadline_) return false;
  absl::StatusOr<std::string> bytes = ReadSealed(ListUrl(old_shard));
  while (absl::IsNotFound(bytes.status()) && old_shard % job_.servers() != server_ &&
         Time::clock::now() < *deadline_) {
    NoteStorageProgress();  // It waits for another server, and is not hung.
    std::this_thread::sleep_for(kPieceLookInterval);
    bytes = ReadSealed(ListUrl(old_shard));
  }
  pb::ModelIndex list;
  if (!bytes.ok() || !list.ParseFromString(*bytes) ||
      std::cmp_not_equal(list.parts_size(), job_.servers())) {
    return false;
  }
  const pb::ModelPart& piece = list.parts(static_cast<int>(shard));
  if (piece.bytes() == 0) return true;
  NJ_RETURN_IF_ERROR(ReadPartFile({PieceUrl(old_shard, shard), piece.bytes(), piece.checksum()},
                                  old.job(), old_shard, visit));
  return true;
}

}  // namespace nightjar
