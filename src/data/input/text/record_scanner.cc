#include "data/input/text/record_scanner.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "base/prefetch.h"
#include "data/input/archive/decompress.h"
#include "data/input/text/line_kernels.h"
#include "data/input/text/quote_checks.h"
#include "data/input/text/quoting.h"
#include "io/blob/prefetcher.h"

namespace nightjar {
namespace {

constexpr size_t kBlockBytes = 128 << 10;  // Still in the second-level cache when it is parsed.
constexpr size_t kHeadBytes = 8 << 10;
constexpr size_t kOverhangBytes = 4 << 10;  // Usually enough to finish a piece's last line.

bool HasTwoLinesOfText(std::string_view head) {
  size_t at = 0;
  for (int line = 0; line < 2; ++line) at = head.find('\n', head.find_first_not_of(" \t\r\n", at));
  return at != kNone;
}

// Whether more text could change where a record ends. It may stop in the middle of a separator.
bool IsUndecided(FieldsEnd end, std::string_view text, const Syntax& syntax) {
  if (end.kind == FieldsEnd::kInsideQuotes) return true;
  return syntax.separator.starts_with(text.substr(end.length)) &&
         text.size() - end.length < syntax.separator.size();
}

}  // namespace

RecordScanner::RecordScanner(const pb::Piece& piece, double max_damaged_share)
    : blob_{piece.url(), piece.file_size(), piece.file_version()},
      begin_(piece.begin()),
      end_(piece.end()),
      text_bytes_(std::max<uint64_t>(piece.text_bytes(), 1)),
      hidden_rows_(piece, max_damaged_share) {}

absl::StatusOr<std::unique_ptr<RecordScanner>> RecordScanner::Open(const pb::InputSpec& spec,
                                                                   Labels labels,
                                                                   const pb::Piece& piece,
                                                                   TextStream text) {
  std::unique_ptr<RecordScanner> scanner(new RecordScanner(piece, spec.max_damaged_share()));
  const bool to_the_end = piece.end() >= piece.file_size();
  const bool from_the_start = piece.begin() == 0 || piece.compressed();
  const uint64_t likely_end = to_the_end ? UINT64_MAX : piece.end() + kOverhangBytes;
  if (!text.reader) {
    const bool reads_on = from_the_start && !piece.has_restart();
    NJ_ASSIGN_OR_RETURN(
        text, OpenText(scanner->blob_, reads_on ? std::max(likely_end, kHeadBytes) : kHeadBytes));
  }
  if (text.compressed && !piece.compressed()) {
    if (piece.begin() > 0 || !to_the_end) {
      return absl::InvalidArgumentError(piece.url() + " is compressed, and cannot be cut by bytes");
    }
    scanner->end_ = UINT64_MAX;
  }
  scanner->reader_ = std::move(text.reader);
  scanner->compressed_ = text.compressed;
  scanner->far_quotes_.emplace(scanner->blob_, text.compressed, piece);
  NJ_RETURN_IF_ERROR(scanner->ReadLayout(
      spec, piece.has_held_out_dialect() ? piece.held_out_dialect() : spec.dialect(), labels));
  if (piece.compressed()) NJ_RETURN_IF_ERROR(scanner->SeekInArchive(piece));

  const FileLayout& layout = scanner->layout_;
  if (from_the_start || piece.begin() <= layout.data_begin) return scanner;
  uint64_t start = piece.begin();
  if (layout.multiline) {
    NJ_ASSIGN_OR_RETURN(
        start, FindOffsetOutsideQuotes(scanner->blob_, layout.data_begin, start, layout.syntax));
  }
  if (start == layout.data_begin) return scanner;
  NJ_ASSIGN_OR_RETURN(scanner->reader_, OpenBlob(scanner->blob_, start - 1, likely_end));
  NJ_RETURN_IF_ERROR(scanner->MoveTo(start - 1));
  return scanner;
}

void RecordScanner::DecompressAhead(size_t bytes) {
  if (compressed_ && !exhausted_) reader_ = ReadOnOwnThread(std::move(reader_), bytes);
}

// The head depends on the file alone, so that all of its pieces see one layout.
absl::Status RecordScanner::ReadLayout(const pb::InputSpec& spec, const pb::Dialect& dialect,
                                       Labels labels) {
  std::string_view head;
  for (size_t size = kHeadBytes;; size *= 2) {
    NJ_RETURN_IF_ERROR(Fill(size));
    head = unread().substr(0, size);
    if (head.size() < size || size > kMaxLineBytes) break;
    if (!HasTwoLinesOfText(head)) continue;
    head = head.substr(0, head.rfind('\n') + 1);
    break;
  }
  absl::StatusOr<FileLayout> layout = DetectLayout(spec, dialect, labels, blob_.url, head);
  if (!layout.ok()) {
    return absl::InvalidArgumentError(absl::StrCat(blob_.url, ": ", layout.status().message()));
  }
  layout_ = *std::move(layout);
  cursor_ += layout_.data_begin;
  line_ += std::ranges::count(head.substr(0, layout_.data_begin), '\n');
  has_comments_ = spec.format() == pb::InputSpec::LIBSVM;
  for (const uint8_t byte : std::string_view(" \r\x1a")) blank_[byte] = true;
  // A spreadsheet's empty row is all separators. Where no label is read, so is a row of empty
  // fields.
  const bool needs_text = has_comments_ || (layout_.label && layout_.label->field);
  blank_['\t'] = needs_text;
  for (const uint8_t byte : layout_.syntax.separator) blank_[byte] |= needs_text;
  odd_start_ = blank_;
  for (const uint8_t byte : {'\n', '#', kByteOrderMark[0], layout_.header[0]})
    odd_start_[byte] = true;
  return absl::OkStatus();
}

// This can take seconds, so it is part of opening, which a worker does in the background.
absl::Status RecordScanner::SeekInArchive(const pb::Piece& piece) {
  if (piece.has_restart()) {
    NJ_ASSIGN_OR_RETURN(reader_, OpenTextAt(blob_, piece.restart()));
    buffer_offset_ = piece.restart().record_offset();
    line_ = piece.restart().record_line();
    cursor_ = filled_ = quoteless_until_ = 0;
    exhausted_ = false;
  }
  Record none{};
  return NextBefore(begin_, {&none, 1}).status();
}

// Starts again, with a reader at `offset`, from the line after the one that holds that byte.
absl::Status RecordScanner::MoveTo(uint64_t offset) {
  buffer_offset_ = offset;
  cursor_ = filled_ = 0;
  exhausted_ = counts_lines_ = false;
  return DiscardLine();
}

// Reads until `wanted` bytes are unread, or the file ends. Moves the buffer.
absl::Status RecordScanner::Fill(size_t wanted) {
  const size_t kept = filled_ - cursor_;
  buffer_.Resize(std::max(buffer_.size(), kCacheLine + std::max(wanted, kept) + kRecordPadding));
  // The kernel copies three times as fast when source and target are equally aligned.
  const size_t start = (offset() - reinterpret_cast<uintptr_t>(buffer_.data())) % kCacheLine;
  std::memmove(buffer_.data() + start, buffer_.data() + cursor_, kept);
  buffer_offset_ = offset() - start;
  cursor_ = start;
  filled_ = start + kept;
  quoteless_until_ = 0;
  if (exhausted_ || kept >= wanted) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const size_t count,
                      ReadFully(*reader_, {buffer_.data() + filled_, wanted - kept}));
  filled_ += count;
  exhausted_ = kept + count < wanted;
  return absl::OkStatus();
}

// Reads on before the buffer would cut a batch short, which takes nearly as long as a full one.
absl::Status RecordScanner::FillBatch() {
  const size_t have = unread().size();
  const uint64_t fetched = buffer_offset_ + filled_;
  if (have >= std::min(batch_bytes_ + batch_bytes_ / 16, kBlockBytes / 4) || fetched >= end_ ||
      exhausted_) {
    return absl::OkStatus();
  }
  return Fill(have + std::min<uint64_t>(kBlockBytes, end_ - fetched));
}

// Reads more of an unfinished line. False if it is over the limit.
absl::StatusOr<bool> RecordScanner::FillLine() {
  const size_t have = unread().size();
  if (have > kMaxLineBytes) return false;
  const uint64_t fetched = buffer_offset_ + filled_;
  const uint64_t block = std::min<uint64_t>(kBlockBytes, end_ - std::min(end_, fetched));
  NJ_RETURN_IF_ERROR(
      Fill(std::min(have + std::max({block, have, kOverhangBytes / 2}), kMaxLineBytes + 1)));
  return true;
}

absl::Status RecordScanner::DiscardLine() {
  size_t newline = kNone;
  for (size_t bytes = kOverhangBytes; (newline = unread().find('\n')) == kNone; bytes *= 2) {
    cursor_ = filled_;
    if (exhausted_ || offset() >= end_) return absl::OkStatus();
    bytes = std::min(bytes, kBlockBytes);
    NJ_RETURN_IF_ERROR(Fill(bytes));
  }
  cursor_ += newline + 1;
  ++line_;
  return absl::OkStatus();
}

absl::Status RecordScanner::Refuse(const Record& line, std::string_view what) const {
  return absl::InvalidArgumentError(Locate(line).append(": ").append(what));
}

// `text` is the line's, or its start if it is overlong.
absl::Status RecordScanner::WeighLongLine(const Record& line, std::string_view text) {
  constexpr size_t kManyLines = 16;
  const bool has_zeros = text.find('\0') != kNone;
  if (!has_zeros && CountBareCrs(text) < kManyLines) return absl::OkStatus();
  if (!has_zeros && layout_.multiline && text.find('"') != kNone &&
      FindRecordEnd(text, layout_.syntax).kind == FieldsEnd::kRecordEnd) {
    return absl::OkStatus();  // The CRs may be a field's own.
  }
  const size_t bytes = has_zeros ? std::ranges::count(text, '\0') : text.size();
  const bool is_endless = text.size() > kMaxLineBytes && bytes >= HiddenRows::kLongLineBytes;
  if (!is_endless && !hidden_rows_.IsTooMuchWith(bytes, line.offset)) return absl::OkStatus();
  return Refuse(line, has_zeros ? kNotText : kBareCr);
}

absl::Status RecordScanner::WeighDamage(const Record& record) {
  constexpr size_t kTextPerPackedByte = 8;
  const auto zeros = static_cast<size_t>(std::ranges::count(record.text(), '\0'));
  const bool is_hole = 3 * zeros > record.size;
  // Next has weighed the zeros of a long line.
  if (!IsBinary(record.text()) || (is_hole && record.size >= HiddenRows::kLongLineBytes) ||
      !hidden_rows_.IsTooMuchWith(is_hole ? zeros : kTextPerPackedByte * record.size,
                                  record.offset)) {
    return absl::OkStatus();
  }
  return Refuse(record, kNotText);
}

// Such a line is never parsed, so a quote in it might open a field that holds the next lines.
absl::Status RecordScanner::DiscardOverlongLine(const Record& line) {
  NJ_RETURN_IF_ERROR(WeighLongLine(line, unread().substr(0, unread().find('\n'))));
  while (layout_.multiline) {
    const std::string_view part = unread().substr(0, unread().find('\n'));
    if (part.find(layout_.syntax.opener()) != kNone)
      return Refuse(line, "a line with quotes is over 16 MiB");
    if (part.size() < unread().size() || exhausted_) break;
    cursor_ = filled_;
    NJ_RETURN_IF_ERROR(Fill(kBlockBytes));
  }
  return DiscardLine();
}

absl::Status RecordScanner::CheckQuoteIsStray(const Record& line) {
  NJ_ASSIGN_OR_RETURN(const bool stray, far_quotes_->IsStray(line.offset + kMaxLineBytes,
                                                             layout_.syntax.separator[0]));
  if (!stray) return Refuse(line, "a quote that opens here is still open after 16 MiB");
  stray_line_ = line.offset;
  return absl::OkStatus();
}

bool RecordScanner::HasQuoteBefore(size_t end) {
  if (quoteless_until_ >= end) return false;
  quoteless_until_ = cursor_ + std::min(unread().find(layout_.syntax.opener()), unread().size());
  return quoteless_until_ < end;
}

// Trims the record, and tells it from blank lines, comments and repeated headers.
inline bool RecordScanner::IsRecord(Record& record) {
  if (record.size > 0 && record.data[record.size - 1] == '\r') --record.size;
  if (record.text().starts_with(kByteOrderMark)) {
    record.data += kByteOrderMark.size();
    record.size -= kByteOrderMark.size();
  }
  const std::string_view text = record.text();
  size_t first = 0;
  while (first < text.size() && blank_[static_cast<uint8_t>(text[first])]) ++first;
  if (first == text.size() && layout_.fields == 1 && !blank_row_) blank_row_ = record;
  if (first == text.size() || (has_comments_ && text[first] == '#')) return false;
  return text[0] != layout_.header[0] || text != layout_.header;
}

// For a line that ends inside quotes: adds the lines up to a proper close, if there is one.
RecordScanner::Step RecordScanner::ExtendRecord(Record& record) {
  const std::string_view text = unread().substr(0, kMaxLineBytes);
  const FieldsEnd end = FindRecordEnd(text, layout_.syntax);
  const bool ends = end.kind == FieldsEnd::kRecordEnd;
  const bool undecided = IsUndecided(end, text, layout_.syntax);
  if (undecided && !exhausted_ && text.size() < kMaxLineBytes) return Step::kNeedsLookahead;
  if (undecided && text.size() == kMaxLineBytes) {
    if (end.kind != FieldsEnd::kInsideQuotes) return Step::kOverlong;
    if (stray_line_ != offset()) return Step::kFarQuote;
  }
  if (!ends) return Step::kRecord;
  if (end.length >= kMaxMultilineBytes) return Step::kOverlong;
  if (MayBeSeveralRows(text.substr(0, end.length), layout_)) return Step::kTwoReadings;
  record.size = end.length;
  return Step::kRecord;
}

// Under another writer's escapes, the next lines may be this record's, and must not pass for rows.
RecordScanner::Step RecordScanner::CheckOtherEnd(const Record& record, bool is_open) const {
  const std::optional<Syntax> other = SyntaxThatContinues(record.text(), is_open, layout_);
  if (!other) return Step::kRecord;
  const std::string_view text = unread().substr(0, kMaxMultilineBytes);
  const FieldsEnd end = FindRecordEnd(text, *other);
  if (IsUndecided(end, text, *other) && !exhausted_ && text.size() < kMaxMultilineBytes) {
    return Step::kNeedsLookahead;
  }
  if (end.kind != FieldsEnd::kRecordEnd ||
      !IsLongerRow(text.substr(0, end.length), record.text(), *other, layout_)) {
    return Step::kRecord;
  }
  return other->has_quotes() ? Step::kNeedsBackslash : Step::kNeedsEscaped;
}

inline RecordScanner::Step RecordScanner::TakeRecord(Record& record) {
  const std::string_view text = unread();
  size_t length = text.find('\n');
  if (length == kNone && !exhausted_) return Step::kNeedsLine;
  length = std::min(length, text.size());
  if (length > kMaxLineBytes) return Step::kNeedsLine;
  record = {buffer_.data() + cursor_, length, offset(), line_};
  const bool has_quote = layout_.multiline && HasQuoteBefore(cursor_ + length);
  const bool opens = has_quote && EndsInsideQuotes(record.text(), layout_.syntax);
  if (opens) {
    if (const Step step = ExtendRecord(record); step != Step::kRecord) return step;
  }
  if (layout_.checks_quote && layout_.multiline && (has_quote || record.text().ends_with('\\'))) {
    const Step step = CheckOtherEnd(record, opens && record.size == length);
    if (step != Step::kRecord) return step;
  }
  cursor_ += std::min(record.size + 1, text.size());
  line_ += 1 + (opens ? std::ranges::count(record.text(), '\n') : 0);
  if (record.offset < begin_) return Step::kNoRecord;
  return IsRecord(record) ? Step::kRecord : Step::kNoRecord;
}

// What TakeRecord would give for the next lines, as far as they are whole and open no quote.
size_t RecordScanner::TakeSimpleLines(uint64_t end, std::span<Record> records) {
  if (offset() < begin_) return 0;
  const std::string_view text = unread().substr(0, kMaxLineBytes);
  const char stop = layout_.multiline ? layout_.syntax.opener() : '\0';
  std::array<uint32_t, kBatchRecords> ends;  // NOLINT(*-member-init)
  const size_t lines =
      FindLineEnds(text, stop, std::span(ends).first(std::min(kBatchRecords, records.size())));
  char* const data = buffer_.data() + cursor_;
  const uint64_t first_offset = offset();
  uint64_t line = line_;
  size_t begin = 0;
  size_t count = 0;
  for (size_t i = 0; i < lines && first_offset + begin < end; begin = ends[i++] + 1) {
    Record& record = records[count];
    record = {data + begin, ends[i] - begin, first_offset + begin, line};
    const bool is_plain = !odd_start_[static_cast<uint8_t>(data[begin])] &&
                          data[ends[i] - 1] != '\r' && data[ends[i] - 1] != '\\';
    if (!is_plain && record.text().ends_with('\\')) break;
    ++line;
    count += is_plain || IsRecord(record) ? 1 : 0;
  }
  if (count == kBatchRecords) batch_bytes_ = begin;
  cursor_ += begin;
  line_ = line;
  return count;
}

absl::StatusOr<size_t> RecordScanner::NextBefore(uint64_t end, std::span<Record> records) {
  NJ_RETURN_IF_ERROR(FillBatch());
  size_t count = TakeSimpleLines(end, records);
  while (count < records.size() && offset() < end && !(exhausted_ && cursor_ == filled_)) {
    const Step step = TakeRecord(records[count]);
    if (step == Step::kRecord) ++count;
    if (step == Step::kRecord || step == Step::kNoRecord) continue;
    if (count > 0) break;  // Filling would move them.
    if (step == Step::kOverlong) {
      return Refuse(records[0], "a row with newlines inside quotes is longer than 1 MiB");
    }
    if (step == Step::kTwoReadings) {
      return Refuse(records[0],
                    "a quote that opens here encloses lines that look like rows. Give "
                    "--quote none if they are rows, or --quote double if they are text");
    }
    if (step == Step::kNeedsBackslash)
      return Refuse(records[0], AskForQuote(pb::Dialect::BACKSLASH));
    if (step == Step::kNeedsEscaped) return Refuse(records[0], AskForQuote(pb::Dialect::ESCAPED));
    if (step == Step::kFarQuote) {
      NJ_RETURN_IF_ERROR(CheckQuoteIsStray(records[0]));
      continue;
    }
    if (step == Step::kNeedsLookahead) {
      NJ_RETURN_IF_ERROR(Fill(std::max(2 * unread().size(), kBlockBytes)));
      continue;
    }
    NJ_ASSIGN_OR_RETURN(const bool within_limit, FillLine());
    if (within_limit) continue;
    records[0] = {nullptr, 0, offset(), line_};
    NJ_RETURN_IF_ERROR(DiscardOverlongLine(records[0]));
    records[0].data = buffer_.data();
    if (records[0].offset >= begin_) return 1;
  }
  return count;
}

absl::StatusOr<size_t> RecordScanner::Next(std::span<Record> records) {
  NJ_ASSIGN_OR_RETURN(const size_t count, NextBefore(end_, records));
  for (const Record& record : records.first(count)) {
    if (record.size < HiddenRows::kLongLineBytes) continue;
    NJ_RETURN_IF_ERROR(WeighLongLine(record, record.text()));
  }
  // Scores are matched to rows by their order, so only a file's last line may be left in doubt.
  constexpr size_t kLineEndBytes = 2;
  if (blank_row_ && !layout_.label &&
      blank_row_->offset + blank_row_->size + kLineEndBytes < buffer_offset_ + filled_) {
    return Refuse(*blank_row_,
                  "in a file of one column, a blank line may be a row. Remove it, or write an "
                  "empty value as \"\"");
  }
  return count;
}

std::string RecordScanner::Locate(const Record& record) const {
  return counts_lines_ ? absl::StrCat(blob_.url, ", line ", record.line)
                       : absl::StrCat(blob_.url, ", byte offset ", record.offset);
}

}  // namespace nightjar
