#include "registry/model_io/initial_vectors.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <deque>
#include <mutex>

#include "data/input/plan/listing.h"
#include "io/blob/parallel.h"
#include "registry/model_io/job_files.h"
#include "registry/model_io/version_rows.h"

namespace nightjar {
namespace {

absl::Status AboutVectorsOf(const std::string& matrix, const absl::Status& status) {
  if (status.ok()) return status;
  return {status.code(), absl::StrCat("'from' of matrix '", matrix, "': ", status.message())};
}

uint64_t DigestOfVectorFiles(std::span<const BlobInfo> files) {
  uint64_t digest = 0;
  for (const BlobInfo& file : files) {
    digest =
        HashText(digest, absl::StrCat(file.url, " ", file.size, " ", BareVersion(file.version)));
  }
  return digest;
}

int PlaceOfMatrix(const pb::JobSpec& job, const std::string& name) {
  return static_cast<int>(std::ranges::find(job.matrices(), name, &pb::MatrixSpec::name) -
                          job.matrices().begin());
}

// Reads the files again, which spares a sound run the memory for each key's row.
absl::Status RefuseRepeatedKey(const VectorSource& source, Key key) {
  std::vector<std::string> places;
  for (const VectorFile& file : source.files) {
    const auto search = [&](std::span<const Key> keys, ByteView, uint64_t first) {
      for (size_t i = 0; i < keys.size() && places.size() < 2; ++i) {
        if (keys[i] == key) places.push_back(file.Locate(first + i));
      }
      return places.size() < 2 ? absl::OkStatus() : absl::CancelledError();
    };
    if (!file.Read(0, file.rows(), search).ok()) break;
  }
  return absl::InvalidArgumentError(
      absl::StrCat("the key ", key, " is given twice: ", absl::StrJoin(places, " and ")));
}

// Deals the rows of one matrix after another to the shards' files.
class VectorDealer {
 public:
  explicit VectorDealer(const pb::JobSpec& job) : job_(job), map_(job), shares_(map_.shards()) {}

  absl::Status Open() {
    return ForEachInParallel(shares_.size(), [&](size_t shard) -> absl::Status {
      NJ_ASSIGN_OR_RETURN(shares_[shard].writer,
                          PartWriter::Create(InitialVectorsUrl(job_, shard), shard));
      return absl::OkStatus();
    });
  }

  absl::Status Deal(const VectorSource& source) {
    struct Group {
      const VectorFile* file;
      uint64_t first;
      uint64_t end;
    };
    std::vector<Group> groups;
    for (const VectorFile& file : source.files) {
      for (uint64_t first = 0; const uint64_t end : file.group_ends()) {
        groups.push_back({&file, std::exchange(first, end), end});
      }
    }
    const int matrix = PlaceOfMatrix(job_, source.matrix);
    NJ_RETURN_IF_ERROR(ForEachInParallel(groups.size(), [&](size_t i) {
      return DealRows(matrix, *groups[i].file, groups[i].first, groups[i].end);
    }));
    const std::optional<Key> repeated = TakeRepeatedKey();
    return repeated ? RefuseRepeatedKey(source, *repeated) : absl::OkStatus();
  }

  // A model lists an embedding table's rows by slot, so each shard's lie side by side. The counts
  // of ids without a row are left behind, since the new series has its own --min-count.
  absl::Status Copy(const BorrowedTables& tables) {
    if (tables.names.empty()) return absl::OkStatus();
    return ForEachInParallel(shares_.size(), [&](size_t shard) -> absl::Status {
      const auto copy = [&](Plane plane, RowBatch rows) {
        const std::string& name = tables.index.job().matrices(static_cast<int>(rows.matrix)).name();
        if (plane == Plane::kCounts || std::ranges::count(tables.names, name) == 0)
          return absl::OkStatus();
        rows.matrix = PlaceOfMatrix(job_, name);
        return shares_[shard].writer->Add(plane, rows);
      };
      for (const PartKind kind : kPartKinds) {
        VersionRows rows(tables.index, kind, InModelFolder(tables.model));
        NJ_RETURN_IF_ERROR(rows.VisitSlots(SlotRange::Of(shard, map_.shards()), copy));
      }
      return absl::OkStatus();
    });
  }

  absl::StatusOr<std::vector<PartFile>> Commit() {
    std::vector<PartFile> files(shares_.size());
    NJ_RETURN_IF_ERROR(ForEachInParallel(shares_.size(), [&](size_t shard) -> absl::Status {
      NJ_ASSIGN_OR_RETURN(files[shard], shares_[shard].writer->Commit());
      return absl::OkStatus();
    }));
    return files;
  }

 private:
  struct Share {
    std::mutex mutex;  // Guards the rest.
    std::unique_ptr<PartWriter> writer;
    std::deque<Key> keys;  // Of the matrix at hand. A vector could take twice the room.
  };
  // The rows that one thread has yet to hand to a shard.
  struct Block {
    std::vector<Key> keys;
    Bytes values;
  };

  absl::Status DealRows(int matrix, const VectorFile& file, uint64_t first, uint64_t end) {
    constexpr size_t kDealtBlockBytes = 32 << 10;
    const pb::MatrixSpec& spec = job_.matrices(matrix);
    const size_t row_bytes = RowBytes(spec);
    std::vector<Block> blocks(shares_.size());
    const auto hand_over = [&](ShardId shard) {
      Block& block = blocks[shard];
      Share& share = shares_[shard];
      const std::lock_guard lock(share.mutex);
      share.keys.insert(share.keys.end(), block.keys.begin(), block.keys.end());
      for (Key& key : block.keys) key = map_.LocalKey(spec, key);
      absl::Status added =
          share.writer->Add(Plane::kValues, {MatrixId(matrix), block.keys, block.values.view()});
      block.keys.clear();
      block.values.Resize(0);
      return added;
    };
    const auto deal = [&](std::span<const Key> keys, ByteView values, uint64_t) -> absl::Status {
      for (size_t i = 0; i < keys.size(); ++i) {
        const ShardId shard = map_.ShardOf(spec, keys[i]);
        blocks[shard].keys.push_back(keys[i]);
        blocks[shard].values.Append(values.substr(i * row_bytes, row_bytes));
        if (blocks[shard].values.size() >= kDealtBlockBytes) NJ_RETURN_IF_ERROR(hand_over(shard));
      }
      return absl::OkStatus();
    };
    NJ_RETURN_IF_ERROR(file.Read(first, end, deal));
    for (ShardId shard = 0; shard < blocks.size(); ++shard) {
      if (!blocks[shard].keys.empty()) NJ_RETURN_IF_ERROR(hand_over(shard));
    }
    return absl::OkStatus();
  }

  // Equal keys have met in one shard. Leaves the shares without keys.
  std::optional<Key> TakeRepeatedKey() {
    std::vector<std::optional<Key>> repeated(shares_.size());
    ForEachInParallel(shares_.size(), [&](size_t shard) {
      std::deque<Key> keys = std::exchange(shares_[shard].keys, {});
      std::ranges::sort(keys);
      const auto found = std::ranges::adjacent_find(keys);
      if (found != keys.end()) repeated[shard] = *found;
      return absl::OkStatus();
    }).IgnoreError();
    return std::ranges::max(repeated);
  }

  const pb::JobSpec& job_;
  const ShardMap map_;
  std::vector<Share> shares_;
};

// ReadPartFile would refuse an embedding table's rows that are in no order.
absl::Status ImportUnorderedRows(const PartFile& file, const pb::JobSpec& job, ShardId shard,
                                 Weights& weights) {
  NJ_ASSIGN_OR_RETURN(const auto blocks, OpenHead(file, nullptr, shard));
  while (true) {
    NJ_ASSIGN_OR_RETURN(const std::optional<RowBlock> block, blocks->Next());
    if (!block) return absl::OkStatus();
    NJ_RETURN_IF_ERROR(CheckBlock(job, shard, *block, /*is_delta=*/false));
    NJ_RETURN_IF_ERROR(weights.Import(static_cast<Plane>(block->content), block->rows));
  }
}

}  // namespace

absl::StatusOr<VectorSource> VectorSource::Open(const std::string& path,
                                                const StartedMatrix& matrix,
                                                const pb::InputSpec& input) {
  VectorSource source{.matrix = matrix.spec.name()};
  const auto open = [&]() -> absl::Status {
    NJ_ASSIGN_OR_RETURN(const std::vector<BlobInfo> blobs, ListInput({path}, Repeats::kRefused));
    source.digest = DigestOfVectorFiles(blobs);
    std::vector<absl::StatusOr<VectorFile>> files(blobs.size());
    NJ_RETURN_IF_ERROR(ForEachInParallel(blobs.size(), [&](size_t i) {
      files[i] = VectorFile::Open(blobs[i], matrix, input);
      return files[i].status();
    }));
    for (absl::StatusOr<VectorFile>& file : files) {
      source.rows += file->rows();
      if (file->rows() > 0) source.files.push_back(*std::move(file));
    }
    if (source.files.empty()) return absl::OkStatus();
    return source.files[0].Read(0, 1, [](auto...) { return absl::OkStatus(); });
  };
  NJ_RETURN_IF_ERROR(AboutVectorsOf(matrix.spec.name(), open()));
  return source;
}

absl::StatusOr<uint64_t> VectorSource::DigestOf(const std::string& path) {
  NJ_ASSIGN_OR_RETURN(const std::vector<BlobInfo> blobs, ListInput({path}, Repeats::kRefused));
  return DigestOfVectorFiles(blobs);
}

void ExpectVectors(const InitialRows& rows, pb::JobSpec& job) {
  for (const VectorSource& source : rows.files) {
    pb::MatrixSpec& matrix = *job.mutable_matrices(PlaceOfMatrix(job, source.matrix));
    if (IsSparse(matrix)) matrix.set_expected_rows(std::max(matrix.expected_rows(), source.rows));
  }
  const pb::JobSpec& lender = rows.tables.index.job();
  for (const std::string& name : rows.tables.names) {
    const pb::MatrixSpec& old = lender.matrices(PlaceOfMatrix(lender, name));
    pb::MatrixSpec& matrix = *job.mutable_matrices(PlaceOfMatrix(job, name));
    matrix.set_expected_rows(std::max(matrix.expected_rows(), old.expected_rows()));
    matrix.set_age(old.age());  // The rows keep their stamps.
  }
}

absl::Status WriteInitialVectors(const InitialRows& rows, pb::JobSpec& job) {
  if (rows.files.empty() && rows.tables.names.empty()) return absl::OkStatus();
  VectorDealer dealer(job);
  NJ_RETURN_IF_ERROR(dealer.Open());
  pb::InitialVectors& vectors = *job.mutable_vectors();
  for (const VectorSource& source : rows.files) {
    NJ_RETURN_IF_ERROR(AboutVectorsOf(source.matrix, dealer.Deal(source)));
    (*vectors.mutable_sources())[source.matrix] = source.digest;
  }
  NJ_RETURN_IF_ERROR(dealer.Copy(rows.tables));
  vectors.set_tables_job(rows.tables.index.job().id());
  if (rows.tables.lies_in_out) {
    vectors.set_tables_forgotten_at(rows.tables.index.job().series().forgotten_at());
  }
  vectors.mutable_tables()->Add(rows.tables.names.begin(), rows.tables.names.end());
  NJ_ASSIGN_OR_RETURN(const std::vector<PartFile> files, dealer.Commit());
  for (const PartFile& file : files) {
    vectors.add_bytes(file.bytes);
    vectors.add_checksums(file.checksum);
  }
  return absl::OkStatus();
}

absl::Status ImportInitialVectors(const pb::JobSpec& job, ShardId shard, Weights& weights) {
  if (!job.has_vectors()) return absl::OkStatus();
  const auto place = static_cast<int>(shard);
  const PartFile file{InitialVectorsUrl(job, shard), job.vectors().bytes(place),
                      job.vectors().checksums(place)};
  absl::Status read = ImportUnorderedRows(file, job, shard, weights);
  if (!absl::IsDataLoss(read)) return read;
  return absl::DataLossError(absl::StrCat("the job's copy of its vectors is lost: ", read.message(),
                                          "; start the job again with --fresh"));
}

}  // namespace nightjar
