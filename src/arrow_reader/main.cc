// parquet-reader: decodes Parquet files for the Nightjar process that started it, with one thread
// for each open file. See messages.h.
#include <arrow/memory_pool.h>
#include <malloc.h>
#include <parquet/properties.h>

#include <algorithm>
#include <thread>

#include "arrow_reader/chunk_decoder.h"
#include "arrow_reader/file_bytes.h"
#include "arrow_reader/footer.h"
#include "os/descriptor.h"

namespace nightjar::arrow_reader {
namespace {

using Writer = parquet::ApplicationVersion;

constexpr uint64_t kPageHeaderBytes = 100;
constexpr int64_t kLeastBlockBytes = 256 << 10;
// Requests are slow, so a remote row group is fetched in blocks of this much for all its columns.
constexpr int64_t kBlocksBytes = 64 << 20;

class Conversation {
 public:
  explicit Conversation(Descriptor socket) : socket_(std::move(socket)) {}

  void Run() {
    try {
      if (Open()) Scan();
    } catch (const std::exception& error) {
      message_.Begin(Topic::kFailure);
      message_.PutArray(place_ + error.what());
      std::ignore = message_.Send(socket_.get());
    }
  }

 private:
  bool Open() {
    if (!message_.Receive(socket_.get())) return false;
    const auto size = message_.Take<uint64_t>();
    file_ = std::make_unique<FileBytes>(socket_.get(), std::string(message_.TakeText()), size);
    footer_ = ReadFooter(*file_, std::string(message_.TakeText()));
    message_.Begin(Topic::kSchema);
    message_.PutArray(footer_->group_rows);
    message_.PutArray(footer_->types);
    for (const std::string& name : footer_->names) message_.PutArray(name);
    return message_.Send(socket_.get());
  }

  void Scan() {
    if (!message_.Receive(socket_.get())) return;
    auto first = message_.Take<int64_t>();
    auto end = message_.Take<int64_t>();
    const std::span<const uint32_t> fields = message_.TakeArray<uint32_t>();
    fields_.assign(fields.begin(), fields.end());
    for (int group = 0; end > 0; ++group) {
      const auto rows = static_cast<int64_t>(footer_->group_rows.at(group));
      if (first < rows && rows > 0 &&
          !ScanGroup(group, std::max<int64_t>(first, 0), std::min(end, rows))) {
        return;
      }
      first -= rows;
      end -= rows;
    }
  }

  bool ScanGroup(int group, int64_t first, int64_t end) {
    const std::vector<std::unique_ptr<ChunkDecoder>> decoders = OpenChunks(group, first, end);
    for (; first < end; first += kBatchRows) {
      const int64_t rows = std::min(end - first, kBatchRows);
      message_.Begin(Topic::kBatch);
      message_.Put(rows);
      for (size_t i = 0; i < decoders.size(); ++i) {
        NotePlace(group, i);
        decoders[i]->Put(rows, message_);
      }
      if (!message_.Send(socket_.get())) return false;
    }
    return true;
  }

  std::vector<std::unique_ptr<ChunkDecoder>> OpenChunks(int group, int64_t first, int64_t end) {
    const std::unique_ptr<parquet::RowGroupMetaData> metadata = footer_->metadata->RowGroup(group);
    const int64_t block = std::max(kLeastBlockBytes, kBlocksBytes / (1 + std::ssize(fields_)));
    const double share = static_cast<double>(end) / static_cast<double>(metadata->num_rows());
    std::vector<ByteRange> chunks;
    std::vector<ByteRange> starts;
    for (size_t i = 0; i < fields_.size(); ++i) {
      NotePlace(group, i);
      const auto chunk = metadata->ColumnChunk(footer_->leaves.at(fields_[i]));
      const ByteRange range = chunks.emplace_back(RangeOf(*chunk));
      const double likely = static_cast<double>(chunk->data_page_offset() - range.begin) +
                            share * static_cast<double>(range.end - range.begin);
      const auto bytes = std::min<double>(likely + kLeastBlockBytes, static_cast<double>(block));
      starts.push_back(
          {range.begin, std::min(range.end, range.begin + static_cast<uint64_t>(bytes))});
    }
    Buffers buffers = file_->Fetch(starts);
    parquet::ReaderProperties properties(arrow::system_memory_pool());
    properties.set_page_checksum_verification(true);
    // Arrow before 3.0 marked its compressed pages of version 2 as not compressed.
    const bool always_compressed = WrittenBefore(Writer::PARQUET_CPP_10353_FIXED_VERSION());
    std::vector<std::unique_ptr<ChunkDecoder>> decoders;
    for (size_t i = 0; i < fields_.size(); ++i) {
      NotePlace(group, i);
      const int leaf = footer_->leaves[fields_[i]];
      const parquet::ColumnDescriptor& column = *footer_->metadata->schema()->Column(leaf);
      const auto chunk = metadata->ColumnChunk(leaf);
      const auto pages_of = [&](ByteRange range) {
        const auto held = std::min<int64_t>(static_cast<int64_t>(range.begin - chunks[i].begin),
                                            buffers[i]->size());
        return parquet::PageReader::Open(
            std::make_shared<ChunkStream>(*file_, range, arrow::SliceBuffer(buffers[i], held),
                                          block),
            chunk->num_values(), chunk->compression(), properties, column, always_compressed);
      };
      const uint64_t data = std::min<uint64_t>(chunk->data_page_offset(), chunks[i].end);
      ChunkPages pages{data > chunks[i].begin ? pages_of({chunks[i].begin, data}) : nullptr,
                       pages_of({data, chunks[i].end})};
      decoders.push_back(ChunkDecoder::Make(column, footer_->types[fields_[i]], std::move(pages),
                                            first, end - first));
    }
    return decoders;
  }

  ByteRange RangeOf(const parquet::ColumnChunkMetaData& chunk) const {
    uint64_t begin = chunk.data_page_offset();
    if (chunk.has_dictionary_page() && chunk.dictionary_page_offset() > 0) {
      begin = std::min<uint64_t>(begin, chunk.dictionary_page_offset());
    }
    const uint64_t bytes = chunk.total_compressed_size();
    if (begin > file_->size() || bytes > file_->size() - begin || !chunk.file_path().empty()) {
      throw std::runtime_error("it lies outside the file");
    }
    // Early parquet-mr left the header of the dictionary's page out of the size.
    const uint64_t more = WrittenBefore(Writer::PARQUET_816_FIXED_VERSION()) ? kPageHeaderBytes : 0;
    return {begin, std::min(begin + bytes + more, file_->size())};
  }

  bool WrittenBefore(const Writer& fixed) const {
    return footer_->metadata->writer_version().VersionLt(fixed);
  }

  void NotePlace(int group, size_t column) {
    place_.assign("column '").append(footer_->names.at(fields_[column]));
    place_.append("' of row group ").append(std::to_string(group + 1)).append(" is corrupt: ");
  }

  Descriptor socket_;
  Message message_;
  std::unique_ptr<FileBytes> file_;
  std::shared_ptr<const Footer> footer_;
  std::vector<uint32_t> fields_;
  std::string place_;  // For an error.
};

}  // namespace
}  // namespace nightjar::arrow_reader

int main() {
  using namespace nightjar;
  // Keeps freed pages, which the next row group would only fault in again.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);   // NOLINT(concurrency-mt-unsafe)
  mallopt(M_TRIM_THRESHOLD, 128 << 20);  // NOLINT(concurrency-mt-unsafe)
  while (true) {
    arrow_reader::Handover handover;
    // Without its starter, nobody is left to read what the threads decode.
    if (TEMP_FAILURE_RETRY(recvmsg(STDIN_FILENO, &handover.header, 0)) <= 0) _exit(0);
    const cmsghdr* rights = CMSG_FIRSTHDR(&handover.header);
    if (rights == nullptr) continue;
    int socket = -1;
    std::memcpy(&socket, CMSG_DATA(rights), sizeof socket);
    std::thread([socket] { arrow_reader::Conversation(Descriptor(socket)).Run(); }).detach();
  }
}
