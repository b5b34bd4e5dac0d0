#include "arrow_reader/file_bytes.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <system_error>

#include "os/descriptor.h"

namespace nightjar::arrow_reader {
namespace {

// Keeps the message that holds its bytes.
class ReceivedBuffer : public arrow::Buffer {
 public:
  explicit ReceivedBuffer(std::shared_ptr<Message> message)
      : Buffer(message->TakeText()), message_(std::move(message)) {}

 private:
  std::shared_ptr<Message> message_;
};

}  // namespace

FileBytes::FileBytes(int socket, const std::string& path, uint64_t size)
    : socket_(socket), size_(size) {
  if (path.empty()) return;
  const Descriptor file(open(path.c_str(), O_RDONLY));
  if (!file) throw std::system_error(errno, std::generic_category());
  mapped_ = mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0);
  if (mapped_ == MAP_FAILED) mapped_ = nullptr;  // Some mounted buckets can only be read.
}

FileBytes::~FileBytes() {
  if (mapped_ != nullptr) munmap(mapped_, size_);
}

Buffers FileBytes::Fetch(std::span<const ByteRange> ranges) const {
  Buffers buffers;
  if (mapped_ != nullptr) {
    for (const auto [begin, end] : ranges) {
      buffers.push_back(
          arrow::Buffer::Wrap(static_cast<const char*>(mapped_) + begin, end - begin));
    }
    return buffers;
  }
  Message request;
  request.Begin(Topic::kFetch);
  request.PutArray(ranges);
  bool connected = request.Send(socket_);
  while (buffers.size() < ranges.size()) {
    auto data = std::make_shared<Message>();
    connected = connected && data->Receive(socket_);
    if (!connected) throw std::runtime_error("the file was closed");
    buffers.push_back(std::make_shared<ReceivedBuffer>(std::move(data)));
  }
  return buffers;
}

int64_t ChunkStream::Hold(int64_t size) {
  size = std::clamp<int64_t>(size, 0, static_cast<int64_t>(unread_.end - unread_.begin));
  if (size <= held_->size()) return size;
  // To fetch a page's first bytes again costs less than to join two buffers.
  const ByteRange range{unread_.begin, std::min(unread_.begin + size + block_bytes_, unread_.end)};
  held_ = file_.Fetch({&range, 1})[0];
  return std::min(size, held_->size());
}

arrow::Result<std::string_view> ChunkStream::Peek(int64_t size) {
  size = Hold(size);
  return std::string_view(*held_).substr(0, size);
}

arrow::Result<std::shared_ptr<arrow::Buffer>> ChunkStream::Read(int64_t size) {
  size = Hold(size);
  unread_.begin += size;
  const std::shared_ptr<arrow::Buffer> all = std::exchange(held_, arrow::SliceBuffer(held_, size));
  return arrow::SliceBuffer(all, 0, size);
}

arrow::Result<int64_t> ChunkStream::Read(int64_t size, void* out) {
  ARROW_ASSIGN_OR_RAISE(const auto bytes, Read(size));
  std::memcpy(out, bytes->data(), bytes->size());
  return bytes->size();
}

}  // namespace nightjar::arrow_reader
