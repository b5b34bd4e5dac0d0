#include "data/input/parquet/chunk_bytes.h"

#include "base/time_spent.h"
#include "io/blob/kept_heads.h"
#include "io/blob/parallel.h"

namespace nightjar {
namespace {

constexpr int kMostBlocksComing = 16;  // Each takes a thread and a connection.
constexpr uint64_t kLeastFetchedBytes = 256 << 10;
constexpr uint64_t kRequestBytes = 8 << 20;  // Worth a request, even from S3.

absl::Status ShorterThanListed(const BlobInfo& blob) {
  return absl::FailedPreconditionError(blob.url + " is shorter than when it was listed");
}

// The places of a sample peek at the same pages, so those are kept whatever their size.
absl::Status AppendRange(const BlobInfo& blob, const OpenFile* local, uint64_t offset,
                         uint64_t size, Bytes& to, bool peeks = false) {
  if (size == 0) return absl::OkStatus();
  const std::span<char> out(to.Extend(size), size);
  size_t filled = 0;
  if (local == nullptr && (peeks || size <= kSmallBlockBytes)) {
    NJ_ASSIGN_OR_RETURN(const std::string block, KeptHeads::ReadBlock(blob, offset, offset + size));
    filled = block.copy(out.data(), size);
  } else if (local == nullptr) {
    NJ_ASSIGN_OR_RETURN(const auto reader, OpenBlob(blob, offset, offset + size));
    NJ_ASSIGN_OR_RETURN(filled, ReadFully(*reader, out));
  }
  for (size_t count = 1; local != nullptr && count > 0 && filled < size; filled += count) {
    const Spending spending(Activity::kInput);
    NJ_ASSIGN_OR_RETURN(count, local->ReadAt(offset + filled, out.subspan(filled)));
  }
  return filled == size ? absl::OkStatus() : ShorterThanListed(blob);
}

}  // namespace

absl::Status ChunkBytes::FetchFirstBlocks(std::span<ChunkBytes> chunks) {
  std::vector<ChunkBytes*> in_file_order;
  for (ChunkBytes& chunk : chunks) {
    chunk.held_.Extend(chunk.BlockAt(chunk.held_begin_));
    if (!chunk.held_.empty()) in_file_order.push_back(&chunk);
  }
  std::ranges::sort(in_file_order, {}, &ChunkBytes::held_begin_);
  std::vector<std::vector<ChunkBytes*>> requests;
  for (ChunkBytes* chunk : in_file_order) {
    const bool joins = !requests.empty() &&
                       requests.back().back()->held_end() == chunk->held_begin_ &&
                       chunk->held_begin_ - requests.back().front()->held_begin_ < kRequestBytes;
    (joins ? requests.back() : requests.emplace_back()).push_back(chunk);
  }
  return ForEachInParallel(requests.size(), [&](size_t index) -> absl::Status {
    const std::vector<ChunkBytes*>& request = requests[index];
    const BlobInfo& blob = request.front()->source_->blob;
    NJ_ASSIGN_OR_RETURN(const auto reader,
                        OpenBlob(blob, request.front()->held_begin_, request.back()->held_end()));
    for (ChunkBytes* chunk : request) {
      Bytes& block = chunk->held_;
      NJ_ASSIGN_OR_RETURN(const size_t filled, ReadFully(*reader, {block.data(), block.size()}));
      if (filled < block.size()) return ShorterThanListed(blob);
    }
    return absl::OkStatus();
  });
}

absl::StatusOr<ByteView> ChunkBytes::Read(uint64_t offset, uint64_t size) {
  if (offset - range_.begin + size <= start_.size()) {
    return start_.view().substr(offset - range_.begin, size);
  }
  if (source_->local || offset < held_begin_) {
    thread_local Bytes shared;  // One for all columns stays in cache.
    shared.Resize(0);
    const OpenFile* const local = source_->local ? &*source_->local : nullptr;
    if (local != nullptr) source_->unchecked = true;
    NJ_RETURN_IF_ERROR(
        AppendRange(source_->blob, local, offset, size, shared, block_bytes_ == kSmallBlockBytes));
    return shared.view();
  }
  if (offset + size > held_end()) NJ_RETURN_IF_ERROR(Hold(offset, size));
  if (!coming_.valid() && held_end() < range_.likely_end &&
      source_->blocks_coming < kMostBlocksComing) {
    ++source_->blocks_coming;
    coming_ = std::async(std::launch::async,
                         [&blob = source_->blob, begin = held_end(),
                          size = BlockAt(held_end())]() -> absl::StatusOr<Bytes> {
                           Bytes block;
                           NJ_RETURN_IF_ERROR(AppendRange(blob, nullptr, begin, size, block));
                           return block;
                         });
  }
  return held_.view().substr(offset - held_begin_, size);
}

uint64_t ChunkBytes::BlockAt(uint64_t offset) const {
  const uint64_t likely = std::max(range_.likely_end, offset) - offset;
  return std::min({likely + kLeastFetchedBytes, block_bytes_, range_.end - offset});
}

absl::Status ChunkBytes::Hold(uint64_t offset, uint64_t size) {
  const auto from_offset = [offset](const Bytes& bytes, uint64_t begin) {
    return bytes.view().substr(std::clamp(offset, begin, begin + bytes.size()) - begin);
  };
  Bytes joined(from_offset(held_, held_begin_));
  if (coming_.valid()) {
    const Spending spending(Activity::kInput);
    --source_->blocks_coming;
    NJ_ASSIGN_OR_RETURN(const Bytes next, coming_.get());
    joined.Append(from_offset(next, held_end()));
  }
  if (held_begin_ == range_.begin && held_.size() <= kSmallBlockBytes) start_ = std::move(held_);
  held_ = std::move(joined);
  held_begin_ = offset;
  if (held_.size() >= size) return absl::OkStatus();
  return AppendRange(source_->blob, nullptr, held_end(),
                     std::max(size - held_.size(), BlockAt(held_end())), held_,
                     block_bytes_ == kSmallBlockBytes);
}

}  // namespace nightjar
