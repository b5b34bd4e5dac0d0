// Divides one piece of a file into records. Nothing else decides what a record is, so skipping,
// reading and every way of cutting the file agree.
#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"
#include "data/input/archive/decompress.h"
#include "data/input/text/far_quotes.h"
#include "data/input/text/file_layout.h"
#include "data/input/text/hidden_rows.h"
#include "io/blob/blob.h"

namespace nightjar {

inline constexpr size_t kMaxLineBytes = 16 << 20;
// This many readable bytes follow every record, so that vector loads need no bounds check.
inline constexpr size_t kRecordPadding = 128;

struct Record {
  char* data;       // Without the line's end. The parser may overwrite it.
  size_t size;      // 0 stands for a line over kMaxLineBytes.
  uint64_t offset;  // In the file's text.
  uint64_t line;    // Counted from where the scanner started.

  std::string_view text() const { return {data, size}; }
};

class RecordScanner {
 public:
  // `text` is the file's, from its start, if the caller has opened it.
  static absl::StatusOr<std::unique_ptr<RecordScanner>> Open(const pb::InputSpec& spec,
                                                             Labels labels, const pb::Piece& piece,
                                                             TextStream text = {});

  // Fills a prefix of `records` and returns its length, which is 0 only at the end of the piece.
  // They lie in one buffer, in order, until the next call.
  absl::StatusOr<size_t> Next(std::span<Record> records);

  // For a record that the parser has rejected. Fails if such records have cost the file too much.
  absl::Status WeighDamage(const Record& record);

  // See BlobReader::Prefetch.
  void Prefetch(size_t bytes) { reader_->Prefetch(bytes); }
  // After Prefetch: leaves the rest of an archive to a thread that holds up to `bytes` of its text.
  void DecompressAhead(size_t bytes);

  // The file with the record's line or, if the piece starts mid-file, its byte offset.
  std::string Locate(const Record& record) const;

  const FileLayout& layout() const { return layout_; }
  // The share of the piece's `text_bytes` that lies before the next line.
  double progress() const {
    return static_cast<double>(std::max(offset(), begin_) - begin_) /
           static_cast<double>(text_bytes_);
  }

 private:
  enum class Step {
    kRecord,
    kNoRecord,
    kNeedsLine,
    kNeedsLookahead,
    kFarQuote,
    kOverlong,
    kTwoReadings,
    kNeedsBackslash,
    kNeedsEscaped
  };

  RecordScanner(const pb::Piece& piece, double max_damaged_share);

  absl::Status ReadLayout(const pb::InputSpec& spec, const pb::Dialect& dialect, Labels labels);
  absl::Status SeekInArchive(const pb::Piece& piece);
  absl::StatusOr<size_t> NextBefore(uint64_t end, std::span<Record> records);
  absl::Status MoveTo(uint64_t offset);
  absl::Status Fill(size_t wanted);
  absl::Status FillBatch();
  absl::StatusOr<bool> FillLine();
  absl::Status DiscardLine();
  absl::Status DiscardOverlongLine(const Record& line);
  absl::Status CheckQuoteIsStray(const Record& line);
  absl::Status Refuse(const Record& line, std::string_view what) const;
  absl::Status WeighLongLine(const Record& line, std::string_view text);
  size_t TakeSimpleLines(uint64_t end, std::span<Record> records);
  Step TakeRecord(Record& record);
  Step ExtendRecord(Record& record);
  Step CheckOtherEnd(const Record& record, bool is_open) const;
  bool HasQuoteBefore(size_t end);
  bool IsRecord(Record& record);
  uint64_t offset() const { return buffer_offset_ + cursor_; }
  std::string_view unread() const { return {buffer_.data() + cursor_, filled_ - cursor_}; }

  BlobInfo blob_;
  uint64_t begin_;
  uint64_t end_;
  uint64_t text_bytes_;
  FileLayout layout_;
  HiddenRows hidden_rows_;
  bool has_comments_ = false;
  std::optional<Record> blank_row_;    // In a file of one column, where it may be an empty value.
  std::array<bool, 256> blank_{};      // The bytes that a blank line is made of.
  std::array<bool, 256> odd_start_{};  // Those that begin any line that IsRecord may refuse.

  std::unique_ptr<BlobReader> reader_;
  bool compressed_ = false;
  bool exhausted_ = false;
  Bytes buffer_;
  uint64_t buffer_offset_ = 0;
  size_t cursor_ = 0;
  size_t filled_ = 0;
  size_t batch_bytes_ = 0;      // Of the last full batch.
  size_t quoteless_until_ = 0;  // No quote lies between the cursor and this.
  std::optional<FarQuotes> far_quotes_;
  std::optional<uint64_t> stray_line_;  // Its open quote never closes.
  uint64_t line_ = 1;
  bool counts_lines_ = true;  // Whether `line_` counts from the start of the file.
};

}  // namespace nightjar
