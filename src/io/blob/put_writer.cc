#include "io/blob/put_writer.h"

#include <condition_variable>
#include <future>
#include <mutex>

namespace nightjar {
namespace {

constexpr uint64_t kBytesBeforeSending = 24 << 20;
constexpr uint64_t kUnknownSize = UINT64_MAX;  // libcurl's -1, for which it sends chunks.

// A large file is sent in chunks while it is still being written. A server keeps it only on the
// last chunk, which Commit releases. Not all take chunks, so any failure leaves it to a plain PUT.
class PutWriter : public BlobWriter {
 public:
  PutWriter(HttpRequest put, OpenFile spool) : put_(std::move(put)), spool_(std::move(spool)) {}
  PutWriter(const PutWriter&) = delete;
  PutWriter& operator=(const PutWriter&) = delete;
  ~PutWriter() override {
    Change([this] { state_ = kDiscarded; });
  }

  absl::Status Append(std::string_view bytes) override {
    failure_.Update(spool_.Write(bytes));
    NJ_RETURN_IF_ERROR(failure_);
    Change([&] { size_ += bytes.size(); });
    if (size_ >= kBytesBeforeSending && !sent_early_.valid()) {
      sent_early_ = std::async(std::launch::async, &PutWriter::SendInChunks, this);
    }
    return absl::OkStatus();
  }

  absl::Status Commit() override {
    NJ_RETURN_IF_ERROR(failure_);
    Change([this] { state_ = kWhole; });
    if (sent_early_.valid() && sent_early_.get().ok()) {
      // A server that knows nothing of chunks may answer that it has stored an empty body.
      const absl::StatusOr<BlobInfo> stored = StatBlob(put_.url);
      if (stored.ok() && stored->size == size_) return absl::OkStatus();
    }
    return Fetch(MakePut(size_)).status();
  }

 private:
  void Change(absl::FunctionRef<void()> change) {
    const std::scoped_lock lock(mutex_);
    change();
    changed_.notify_one();
  }

  HttpRequest MakePut(uint64_t size) {
    HttpRequest put = put_;
    put.body_size = size;
    put.body = std::bind_front(&PutWriter::ReadBody, this);
    return put;
  }

  absl::Status SendInChunks() {
    HttpTransfer transfer(MakePut(kUnknownSize));
    NJ_RETURN_IF_ERROR(transfer.Start());
    // An answer before the last chunk is not about the whole file.
    const std::scoped_lock lock(mutex_);
    return sent_all_ ? absl::OkStatus() : absl::UnavailableError("answered too early");
  }

  absl::StatusOr<size_t> ReadBody(uint64_t offset, std::span<char> buffer) {
    {
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [&] { return offset < size_ || state_ != kGrowing; });
      if (state_ == kDiscarded) return absl::CancelledError();
      sent_all_ = offset == size_;
      buffer = buffer.first(std::min<uint64_t>(buffer.size(), size_ - offset));
    }
    return spool_.ReadAt(offset, buffer);
  }

  const HttpRequest put_;
  const OpenFile spool_;
  absl::Status failure_;
  std::mutex mutex_;  // For the next three. Only the writing thread changes the first two.
  uint64_t size_ = 0;
  enum : uint8_t { kGrowing, kWhole, kDiscarded } state_ = kGrowing;
  bool sent_all_ = false;
  std::condition_variable changed_;
  std::future<absl::Status> sent_early_;  // Last, as destroying it waits for the sender.
};

}  // namespace

std::unique_ptr<BlobWriter> MakePutWriter(HttpRequest put, OpenFile spool) {
  return std::make_unique<PutWriter>(std::move(put), std::move(spool));
}

}  // namespace nightjar
