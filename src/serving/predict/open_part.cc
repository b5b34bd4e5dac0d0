#include "serving/predict/open_part.h"

#include "serving/predict/key_filter.h"

namespace nightjar {

bool IsSameFile(const PartFile& a, const PartFile& b) {
  const auto name = [](std::string_view url) { return url.substr(url.rfind('/') + 1); };
  return a.checksum == b.checksum && a.bytes == b.bytes && name(a.url) == name(b.url);
}

absl::StatusOr<std::shared_ptr<OpenPart>> OpenPart::Open(const PartFile& file, pb::JobSpec shape,
                                                         ShardId shard, Tables tables, bool maps) {
  std::shared_ptr<OpenPart> part(new OpenPart);
  NJ_ASSIGN_OR_RETURN(part->directory_, ReadPartDirectory(file));
  part->shape_ = std::move(shape);
  part->shard_ = shard;
  part->tables_ = std::move(tables);
  if (maps) part->mapping_ = LeasedMapping::Open(part->directory_.blob);
  return part;
}

bool OpenPart::Serves(const PartFile& file, const Tables& tables) const {
  return IsSameFile(directory_.file, file) && tables_ == tables &&
         (mapping() == nullptr || mapping()->CheckIntact().ok());
}

uint64_t OpenPart::copied_bytes() const {
  return mapping() != nullptr ? 0 : directory_.file.bytes - directory_.file.head_bytes();
}

absl::Status OpenPart::Prepare(const KeyFilter* filter, double share) {
  const PartFile& file = directory_.file;
  const std::vector<ListedBlock>& blocks = directory_.blocks;
  // A remote file takes one request.
  const uint64_t piece_bytes = IsRemoteUrl(file.url) ? file.bytes : uint64_t{16} << 20;
  for (uint64_t end = file.head_bytes(), next_piece = 0; const ListedBlock& block : blocks) {
    if (block.bytes % sizeof(Key) != 0) return DamagedPart(file.url, "it lists a block wrongly");
    if (end >= next_piece) {
      piece_starts_.push_back(places_.size());
      next_piece = end + piece_bytes;
    }
    places_.push_back({end += block.bytes, nullptr, 0});
  }
  piece_starts_.push_back(blocks.size());
  apart_.resize(blocks.size());

  for (const auto& [matrix, value_bytes] : tables_) {
    for (const Plane plane : {Plane::kValues, RemovalsFrom(Plane::kValues)}) {
      const size_t row_bytes = plane == Plane::kValues ? value_bytes : 0;
      std::vector<size_t> own;
      std::vector<SortedRows::Outline> outlines;
      uint64_t count = 0;
      for (size_t i = 0; i < blocks.size(); ++i) {
        if (blocks[i].matrix != matrix || blocks[i].plane != plane) continue;
        own.push_back(i);
        // A key that is stored as a gap takes one byte.
        outlines.push_back(
            {blocks[i].lowest, blocks[i].highest, blocks[i].bytes / (row_bytes + 1)});
        count += blocks[i].bytes / (row_bytes + sizeof(Key));
      }
      count = static_cast<uint64_t>(static_cast<double>(count) * share);
      std::optional<SortedRows> made = SortedRows::Create(std::move(outlines), row_bytes, count);
      if (!made) return DamagedPart(file.url, "its rows are out of order");
      SortedRows& rows = rows_.emplace(std::pair(matrix, plane), *std::move(made)).first->second;
      for (size_t i = 0; i < own.size(); ++i) places_[own[i]] = {places_[own[i]].end, &rows, i};
    }
  }
  if (mapping() != nullptr || filter != nullptr) return absl::OkStatus();
  image_ = ZeroedMemory(file.bytes);
  if (image_.data() != nullptr) return absl::OkStatus();
  return NoMemoryForModel();
}

// This reads the file and not its mapping, where a bad disk would end the process.
absl::Status OpenPart::Check(size_t piece, const KeyFilter* filter) {
  const size_t begin = piece_starts_[piece];
  const size_t end = piece_starts_[piece + 1];
  const auto stream = OpenListedBlocks(directory_, shape_, shard_, [&](const ListedBlock& block) {
    const size_t i = &block - directory_.blocks.data();
    return i >= begin && i < end && places_[i].rows != nullptr;
  });
  for (size_t i = begin; i < end; ++i) {
    if (places_[i].rows == nullptr) continue;
    NJ_ASSIGN_OR_RETURN(const std::optional<RowBlock> block, stream->Next());
    const ListedBlock& listed = directory_.blocks[i];
    if (!block || Plane{block->content} != listed.plane || block->rows.matrix != listed.matrix) {
      return DamagedPart(directory_.file.url, "it lists a block wrongly");
    }
    NJ_RETURN_IF_ERROR(Keep(i, block->rows, filter));
  }
  return absl::OkStatus();
}

absl::Status OpenPart::Keep(size_t block, const RowBatch& rows, const KeyFilter* filter) {
  const Place& place = places_[block];
  const size_t block_bytes = directory_.blocks[block].bytes;
  const uint64_t offset = place.end - block_bytes + kBlockHeaderBytes;
  std::vector<Key> wanted_keys;
  Bytes wanted_values;
  const RowBatch kept = filter != nullptr && !rows.values.empty()
                            ? filter->Select(rows, shard_, wanted_keys, wanted_values)
                            : rows;
  const ByteView keys = AsBytes(kept.keys);
  const char* home = nullptr;  // Of the keys, which the values follow.
  // Keys that were stored as gaps have been decoded to another place.
  if (filter != nullptr || keys.data() + keys.size() != kept.values.data()) {
    apart_[block].Reserve(keys.size() + kept.values.size());
    apart_[block].Append(keys);
    apart_[block].Append(kept.values);
    home = apart_[block].data();
  } else if (mapping() != nullptr) {
    home = mapping()->data() + offset;
  } else {
    home = image_.data() + offset;
    std::memcpy(image_.data() + offset, keys.data(), keys.size() + kept.values.size());
  }
  if (place.rows->SetBlock(place.number, kept.keys, reinterpret_cast<const Key*>(home),
                           home + keys.size())) {
    return absl::OkStatus();
  }
  return DamagedPart(directory_.file.url, "its rows are out of order");
}

absl::Status OpenPart::Finish(bool checks_head) const {
  if (checks_head) {
    NJ_ASSIGN_OR_RETURN(const auto head, OpenHead(directory_.file, nullptr, shard_));
    for (std::optional block = RowBlock(); block;) {
      NJ_ASSIGN_OR_RETURN(block, head->Next());
    }
  }
  // The checks must have read the file that is mapped.
  return mapping() != nullptr ? mapping()->CheckMatchesItsPath() : absl::OkStatus();
}

LayeredRows::Part OpenPart::RowsOf(MatrixId matrix, bool holds_changes) const {
  return {&rows_.at({matrix, Plane::kValues}),
          holds_changes ? &rows_.at({matrix, RemovalsFrom(Plane::kValues)}) : nullptr};
}

}  // namespace nightjar
