// What the readers of gzip and zstd share: fetching, truncation, and when to make a restart point.
#pragma once

#include <functional>

#include "base/bytes.h"
#include "io/blob/blob.h"
#include "job/job.pb.h"

namespace nightjar {

// Takes a restart point and the decoder's state there, which is empty between members.
using RestartSink = std::function<absl::Status(pb::RestartPoint point, std::string_view state)>;

// An archive is a series of members (zstd calls them frames), and must end where one does.
// Read fails with kDataLoss on a cut or corrupt one.
class Decompressor : public BlobReader {
 public:
  // `stored` reads the archive from its start, or from the point given to Restart.
  Decompressor(std::unique_ptr<BlobReader> stored, const BlobInfo& blob)
      : stored_(std::move(stored)), url_(blob.url), size_(blob.size) {}

  absl::StatusOr<size_t> Read(std::span<char> buffer) final;
  void Prefetch(size_t bytes) final { stored_->Prefetch(bytes); }

  // Before the first Read: reports restart points about `spacing` bytes of text apart. They are
  // further apart where the archive's window makes each of them large.
  void MarkRestartPoints(uint64_t spacing, RestartSink sink);
  // Before the first Read: goes on from a point that was reported with this state.
  absl::Status Restart(const pb::RestartPoint& point, BlobReader& state);

  uint64_t stored_offset() const { return fetched_ - input_.size(); }
  uint64_t text_offset() const { return text_offset_; }
  // Known while it marks restart points, after the first Read.
  uint64_t window_bytes() const { return window_; }

 protected:
  // Takes bytes off `input_`, and sets `between_members_` if they end a member.
  virtual absl::StatusOr<size_t> Decode(std::span<char> output) = 0;
  virtual absl::Status RestartInMember(const pb::RestartPoint& point, BlobReader& state) = 0;

  // Makes `input_` hold at least this many bytes, unless the archive ends first.
  absl::Status Fetch(size_t bytes);
  absl::Status Damaged(const std::string& how) const;

  uint64_t stored_size() const { return size_; }
  bool marking() const { return sink_ != nullptr; }
  // The decoder should call Mark at the next place where it can, or Postpone.
  bool PointIsDue() const { return marking() && history_.size() >= window_; }
  // All decoded text must have been returned. The state is `prelude`, then the last window of text.
  absl::Status Mark(pb::RestartPoint point, std::string_view prelude);
  void Postpone();

  std::span<char> input_;
  bool between_members_ = true;
  uint64_t window_ = 0;  // How far back the present member may refer.

 private:
  uint64_t Spacing() const;
  absl::Status MarkBetweenMembers();
  void Remember(std::string_view text);

  std::unique_ptr<BlobReader> stored_;
  std::string url_;
  uint64_t size_;
  Bytes block_;
  uint64_t fetched_ = 0;
  uint64_t text_offset_ = 0;

  RestartSink sink_;
  uint64_t spacing_ = 0;
  uint64_t last_point_ = 0;
  uint64_t counted_from_ = 0;  // The last point, or the start of the member if that is later.
  std::string history_;        // The latest text, from a window before the next point is due.
};

std::unique_ptr<Decompressor> MakeGzipReader(std::unique_ptr<BlobReader> stored,
                                             const BlobInfo& blob);
std::unique_ptr<Decompressor> MakeZstdReader(std::unique_ptr<BlobReader> stored,
                                             const BlobInfo& blob);

}  // namespace nightjar
