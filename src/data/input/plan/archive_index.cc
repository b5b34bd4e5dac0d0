#include "data/input/plan/archive_index.h"

#include <algorithm>
#include <array>
#include <filesystem>

#include "data/input/archive/decompressor.h"
#include "data/input/read/file_text.h"
#include "data/input/read/packing.h"
#include "data/input/text/record_scanner.h"
#include "io/blob/nameless_file.h"

namespace nightjar {
namespace {

// A piece's last record ends a little beyond the next point.
constexpr uint64_t kStoredOverhangBytes = 256 << 10;
constexpr uint64_t kLargestSharedWindowBytes = 128 << 20;
constexpr uint64_t kLongWindowBytes = 16 << 20;  // Points are then too far apart for samples.

std::string RestartFolder(const pb::JobSpec& job) { return JoinUrl(job.out(), ".restart-points"); }

// Keeps an excerpt for every `spacing` bytes of the records that it is given.
class ExcerptKeeper {
 public:
  ExcerptKeeper(ArchiveIndex& index, RestartFile& states) : index_(index), states_(states) {}

  absl::Status Add(const Record& record) {
    if (text_.empty()) {
      if (record.offset < due_) return absl::OkStatus();
      due_ = record.offset + index_.spacing;
      pb::RestartPoint& excerpt = index_.excerpts.emplace_back();
      excerpt.set_text_offset(record.offset);
      excerpt.set_record_offset(record.offset);
      excerpt.set_record_line(record.line);
    }
    text_.append(record.text()).push_back('\n');
    return text_.size() < kExcerptBytes ? absl::OkStatus() : Flush();
  }

  absl::Status Flush() {
    if (text_.empty()) return absl::OkStatus();
    NJ_ASSIGN_OR_RETURN(*index_.excerpts.back().mutable_state(), states_.Append(PackBytes(text_)));
    text_.clear();
    return absl::OkStatus();
  }

 private:
  ArchiveIndex& index_;
  RestartFile& states_;
  uint64_t due_ = kLongWindowBytes;
  std::string text_;
};

}  // namespace

RestartFile::RestartFile(const pb::JobSpec& job) : url_(JoinUrl(RestartFolder(job), job.id())) {}

absl::StatusOr<pb::Piece> RestartFile::Append(std::string_view packed) {
  const std::lock_guard lock(mutex_);
  if (url_.empty()) {
    NJ_ASSIGN_OR_RETURN(auto file, NamelessFile::Create("an archive's restart points"));
    url_ = file->path();
    writer_ = std::move(file);
  } else if (!writer_) {
    NJ_ASSIGN_OR_RETURN(writer_, CreateBlob(url_));
  }
  NJ_RETURN_IF_ERROR(writer_->Append(packed));
  pb::Piece place;
  place.set_begin(bytes_);
  place.set_end(bytes_ += packed.size());
  return place;
}

absl::Status RestartFile::Commit(std::initializer_list<ArchiveIndexes*> inputs) {
  std::vector<pb::Piece*> states;
  for (ArchiveIndexes* indexes : inputs) {
    for (auto& [file, index] : *indexes) {
      for (pb::RestartPoint& point : index.points) {
        if (point.has_state()) states.push_back(point.mutable_state());
      }
      for (pb::RestartPoint& excerpt : index.excerpts) states.push_back(excerpt.mutable_state());
    }
  }
  for (pb::Piece* state : states) {
    if (state->url().empty()) continue;
    const BlobInfo other{state->url(), state->file_size(), state->file_version()};
    NJ_ASSIGN_OR_RETURN(const std::string packed,
                        ReadBlobRange(other, state->begin(), state->end()));
    NJ_ASSIGN_OR_RETURN(*state, Append(packed));
  }
  if (!writer_) return absl::OkStatus();
  NJ_RETURN_IF_ERROR(writer_->Commit());
  NJ_ASSIGN_OR_RETURN(const BlobInfo file, StatBlob(url_));
  for (pb::Piece* state : states) {
    state->set_url(file.url);
    state->set_file_size(file.size);
    state->set_file_version(file.version);
  }
  return absl::OkStatus();
}

void RemoveRestartFiles(const pb::JobSpec& job) {
  const std::string folder = RestartFolder(job);
  if (!IsRemoteUrl(folder)) {  // A killed submitter leaves a draft, which no listing shows.
    std::error_code ignored;
    std::filesystem::remove_all(folder, ignored);
    return;
  }
  for (const BlobInfo& file : ListBlobs(JoinUrl(folder, "")).value_or(std::vector<BlobInfo>())) {
    RemoveBlob(file.url).IgnoreError();
  }
}

absl::StatusOr<ArchiveIndex> IndexArchive(const pb::InputSpec& spec, const BlobInfo& archive,
                                          uint64_t spacing, RestartFile& states) {
  NJ_ASSIGN_OR_RETURN(TextStream text, OpenText(archive, UINT64_MAX));
  auto* decompressor = dynamic_cast<Decompressor*>(text.reader.get());
  if (decompressor == nullptr) return absl::DataLossError(archive.url + " has changed");
  const bool zstd = text.zstd;
  std::vector<pb::RestartPoint> points;
  decompressor->MarkRestartPoints(
      spacing, [&](pb::RestartPoint point, std::string_view state) -> absl::Status {
        if (!state.empty()) {
          NJ_ASSIGN_OR_RETURN(*point.mutable_state(), states.Append(PackBytes(state)));
        }
        point.set_zstd(zstd);
        points.push_back(std::move(point));
        return absl::OkStatus();
      });

  // Only a reader that comes from the start can tell a record's start from a line inside quotes.
  const pb::Piece whole = FileText{}.Cut(archive, 0, UINT64_MAX);
  NJ_ASSIGN_OR_RETURN(const auto scanner,
                      RecordScanner::Open(spec, Labels::kRequired, whole, std::move(text)));
  // It takes about three windows of memory, and zstd's longest is 2 GiB.
  static std::mutex one_at_a_time;
  std::unique_lock alone(one_at_a_time, std::defer_lock);
  if (decompressor->window_bytes() > kLargestSharedWindowBytes) alone.lock();
  ArchiveIndex index{.spacing = spacing};
  const bool keeps_excerpts = decompressor->window_bytes() >= kLongWindowBytes;
  ExcerptKeeper excerpts(index, states);
  std::array<Record, 512> records{};
  size_t next = 0;  // The first point that no record has reached.
  for (size_t count = 1; count > 0;) {
    NJ_ASSIGN_OR_RETURN(count, scanner->Next(records));
    for (const Record& record : std::span(records).first(count)) {
      if (keeps_excerpts) NJ_RETURN_IF_ERROR(excerpts.Add(record));
      const size_t before = next;
      while (next < points.size() && points[next].text_offset() <= record.offset) ++next;
      if (next == before) continue;
      pb::RestartPoint& point = index.points.emplace_back(std::move(points[next - 1]));
      point.set_record_offset(record.offset);
      point.set_record_line(record.line);
    }
  }
  NJ_RETURN_IF_ERROR(excerpts.Flush());
  uint64_t stored_end = UINT64_MAX;
  for (auto point = index.points.rbegin(); point != index.points.rend(); ++point) {
    point->set_stored_end(stored_end);
    stored_end = point->stored_offset() + kStoredOverhangBytes;
  }
  index.text_bytes = std::max<uint64_t>(decompressor->text_offset(), 1);
  return index;
}

}  // namespace nightjar
