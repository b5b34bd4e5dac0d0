#include "data/input/parquet/chunk_decoder.h"

#include <absl/strings/str_cat.h>

#include "base/vectorize.h"

namespace nightjar {
namespace {

// A few bytes of repeated levels could otherwise ask for any amount of memory.
constexpr size_t kMostBatchItems = 1 << 26;
// To copy out a row's entry takes two cache misses, and to hash entries in order takes none.
constexpr size_t kEntriesHashedForACopy = 8;

using NumberBlock = std::array<uint32_t, kParquetBatchRows + kSpareNumbers>;

absl::Status TooFewValues() { return absl::DataLossError("it has too few values"); }

// A bit for each value of a batch.
using NullBits = std::array<uint64_t, kParquetBatchRows / 64 + 1>;

NJ_VECTORIZED size_t CountBits(const NullBits& words) {
  size_t count = 0;
  for (const uint64_t word : words) count += std::popcount(word);
  return count;
}

// Takes the next `count` definition levels, and marks those below `present_level`.
absl::Status FindNulls(RleDecoder& levels, size_t count, uint32_t present_level, NullBits& nulls) {
  nulls = {};
  if (present_level == 1) {
    return levels.FindZeros(count, nulls.data()) ? absl::OkStatus() : TooFewValues();
  }
  NumberBlock block;  // NOLINT(*-member-init)
  if (!levels.Read(count, block.data())) return TooFewValues();
  for (size_t i = 0; i < count; ++i) {
    if (block[i] > present_level) return absl::DataLossError("a level is too high");
    nulls[i / 64] |= uint64_t{block[i] < present_level} << i % 64;
  }
  return absl::OkStatus();
}

// Adds `offset` to each, and returns the largest as it was.
NJ_VECTORIZED uint32_t ShiftNumbers(uint32_t* numbers, size_t count, uint32_t offset) {
  uint32_t largest = 0;
  for (size_t i = 0; i < count; ++i) {
    largest = std::max(largest, numbers[i]);
    numbers[i] += offset;
  }
  return largest;
}

NJ_VECTORIZED void CountUp(uint32_t* numbers, size_t count, uint32_t first) {
  for (size_t i = 0; i < count; ++i) numbers[i] = first++;
}

// Takes runs off the front: `size` bytes of them, or as many as they say themselves.
absl::StatusOr<RleDecoder> TakeRuns(ByteView& bytes, std::optional<size_t> size, uint32_t largest) {
  const size_t prefix = size ? 0 : sizeof(uint32_t);
  const size_t end = size ? *size : prefix + LoadUnaligned<uint32_t>(bytes.data());
  if (end > bytes.size()) return absl::DataLossError("a page is shorter than its levels");
  const ByteView runs = std::exchange(bytes, bytes.substr(end)).substr(prefix, end - prefix);
  return RleDecoder::OfRuns(runs, std::bit_width(largest));
}

absl::StatusOr<RleDecoder> TakeLevels(const Page& page, ByteView& bytes, uint32_t encoding,
                                      size_t size, uint32_t largest) {
  if (page.type == PageHeader::kDataV2) return TakeRuns(bytes, size, largest);
  if (largest == 0) return RleDecoder();
  if (encoding != PageHeader::kRle) return absl::DataLossError("its levels are not in RLE");
  return TakeRuns(bytes, std::nullopt, largest);
}

absl::StatusOr<uint64_t> CountPresent(RleDecoder levels, size_t count, uint32_t present_level) {
  if (present_level == 0) return count;
  NullBits nulls{};
  uint64_t present = 0;
  for (size_t some = 0; count > 0; count -= some) {
    some = std::min(count, kParquetBatchRows);
    NJ_RETURN_IF_ERROR(FindNulls(levels, some, present_level, nulls));
    present += some - CountBits(nulls);
  }
  return present;
}

// Arrow checks all this in the footer too, but the decoders' memory must not rest on that.
bool IsKnownType(const FieldType& type, const StoredType& stored) {
  constexpr uint32_t kMostScale = 76;
  const uint32_t size = stored.value_bytes;
  if (type.kind == ValueKind::kDecimal)
    return size <= kMostDecimalBytes && stored.scale <= kMostScale;
  if (type.kind == ValueKind::kText) return true;
  return !stored.is_uuid && (size == 2 || size == 4 || size == 8 || size == 12);
}

}  // namespace

ChunkDecoder::ChunkDecoder(const FieldType& type, const StoredType& stored, PageReader pages,
                           uint64_t values, ParquetColumn& column)
    : column_(column), stored_(stored), pages_(std::move(pages)), values_in_later_pages_(values) {
  column.type_ = type;
  column.stored_ = stored;
  if (stored.physical == StoredType::kBoolean) column.stored_.value_bytes = sizeof(uint32_t);
  column.first_new_ = column.first_own_ = 1;
  column.new_count_ = 0;
}

absl::Status ChunkDecoder::Seek(uint64_t skipped, uint64_t wanted) {
  if (!IsKnownType(column_.type_, column_.stored_))
    return absl::DataLossError("its type is unknown");
  // Whole pages are passed over unread, where their headers tell their rows.
  NJ_ASSIGN_OR_RETURN(Page page, NextDataPage());
  while (!column_.is_list() && page.values <= skipped) {
    skipped -= page.values;
    NJ_ASSIGN_OR_RETURN(page, NextDataPage());
  }
  NJ_RETURN_IF_ERROR(Begin(page));
  seeking_ = true;
  for (size_t rows = 0; skipped > 0; skipped -= rows) {
    rows = std::min(skipped, kParquetBatchRows);
    NJ_RETURN_IF_ERROR(Read(rows));
  }
  seeking_ = false;
  if (values_ != Values::kIndices || wanted < dictionary_page_->values / kEntriesHashedForACopy) {
    return absl::OkStatus();
  }
  copies_entries_ = false;
  column_.first_own_ = 1 + dictionary_page_->values;
  NJ_ASSIGN_OR_RETURN(unread_entries_, pages_.Load(*dictionary_page_, dictionary_));
  return absl::OkStatus();
}

absl::Status ChunkDecoder::Read(size_t rows) {
  size_ = 0;
  column_.own_count_ = 0;
  column_.own_.Resize(0);
  if (column_.is_list()) NJ_RETURN_IF_ERROR(ReadLists(rows));
  while (size_ < rows) {
    if (left_ == 0) NJ_RETURN_IF_ERROR(BeginNextPage());
    NJ_RETURN_IF_ERROR(Append(std::min(rows - size_, left_)));
  }
  column_.own_.Extend(kValuePadding);
  column_.first_new_ += column_.new_count_;
  column_.new_count_ = needed_entries_ + 1 - column_.first_new_;
  if (column_.new_count_ == 0) return absl::OkStatus();
  const std::optional<ByteView> entries = TakeValues(column_.new_count_, unread_entries_);
  if (!entries) return absl::DataLossError("its dictionary has too few values");
  column_.new_ = *entries;
  return absl::OkStatus();
}

void ChunkDecoder::Prefetch() const {
  constexpr size_t kLineBytes = 64;
  const auto ask = [](const char* bytes, size_t size) {
    for (size_t at = 0; at < size; at += kLineBytes) __builtin_prefetch(bytes + at, 0, 2);
  };
  const size_t values = std::min(left_, kParquetBatchRows);
  if (stored_.present_level > 0) ask(definitions_.next_byte(), values / 4);
  if (values_ == Values::kPlain) {
    ask(plain_.data(), std::min(plain_.size(), kPrefetchedPageBytes));
  } else {
    ask(numbers_.next_byte(), values * numbers_.width / 8);
    ask(unread_entries_.data(), std::min(column_.new_.size(), kPrefetchedPageBytes));
  }
  asm volatile("");  // Or GCC finds that this does nothing.
}

absl::StatusOr<Page> ChunkDecoder::NextDataPage() {
  while (values_in_later_pages_ > 0) {
    NJ_ASSIGN_OR_RETURN(const Page page, pages_.Next());
    if (page.type == PageHeader::kDictionary) {
      const bool plain = page.encoding == PageHeader::kPlain || page.has_indices();
      if (dictionary_page_ || !plain || stored_.physical == StoredType::kBoolean ||
          page.values > page.bytes / (stored_.value_bytes == 0 ? 4 : stored_.value_bytes)) {
        return absl::DataLossError("its dictionary cannot be read");
      }
      dictionary_page_ = page;
    }
    if (page.type != PageHeader::kData && page.type != PageHeader::kDataV2) continue;
    if (page.values > std::min<uint64_t>(values_in_later_pages_, INT32_MAX)) {
      return absl::DataLossError("it has too many values");
    }
    values_in_later_pages_ -= page.values;
    if (page.values > 0) return page;
  }
  return TooFewValues();
}

absl::Status ChunkDecoder::BeginNextPage() {
  NJ_ASSIGN_OR_RETURN(const Page page, NextDataPage());
  return Begin(page);
}

absl::Status ChunkDecoder::Begin(const Page& page) {
  NJ_ASSIGN_OR_RETURN(ByteView bytes, pages_.Load(page, page_));
  left_ = page.values;
  NJ_ASSIGN_OR_RETURN(repetitions_, TakeLevels(page, bytes, page.repetition_encoding,
                                               page.repetition_bytes, column_.is_list() ? 1 : 0));
  NJ_ASSIGN_OR_RETURN(definitions_, TakeLevels(page, bytes, page.definition_encoding,
                                               page.definition_bytes, stored_.present_level));
  return BeginValues(page, bytes);
}

absl::Status ChunkDecoder::BeginValues(const Page& page, ByteView bytes) {
  const bool booleans = stored_.physical == StoredType::kBoolean;
  values_ = booleans ? Values::kBooleans : Values::kPlain;
  plain_ = bytes;
  numbers_ = RleDecoder::OfBits(bytes);
  if (page.encoding == PageHeader::kPlain || bytes.empty()) return absl::OkStatus();
  if (page.has_indices()) {
    values_ = Values::kIndices;
    numbers_ = RleDecoder::OfRuns(bytes.substr(1), static_cast<uint8_t>(bytes[0]));
    if (!dictionary_page_) return absl::DataLossError("it lacks its dictionary");
    return numbers_.width <= 32 ? absl::OkStatus()
                                : absl::DataLossError("its indices are too wide");
  }
  if (booleans && page.encoding == PageHeader::kRle) {
    NJ_ASSIGN_OR_RETURN(numbers_, TakeRuns(bytes, std::nullopt, 1));
    return absl::OkStatus();
  }
  if (page.encoding < PageHeader::kDeltaBinaryPacked ||
      page.encoding > PageHeader::kByteStreamSplit) {
    return absl::DataLossError(absl::StrCat("a page has the unknown encoding ", page.encoding));
  }
  NJ_ASSIGN_OR_RETURN(const uint64_t present,
                      CountPresent(definitions_, left_, stored_.present_level));
  arrow_reader::Message question;
  question.Begin(arrow_reader::Topic::kToPlain);
  question.Put(stored_);
  question.Put(page.encoding);
  question.Put(present);
  question.PutArray(bytes);
  arrow_reader::Message answer;
  NJ_RETURN_IF_ERROR(pages_.arrow().Ask(question, answer));
  converted_.Resize(0);
  converted_.Append(answer.TakeText());
  converted_.Extend(kValuePadding);
  plain_ = converted_.view().substr(0, converted_.size() - kValuePadding);
  return absl::OkStatus();
}

absl::Status ChunkDecoder::ReadLists(size_t rows) {
  std::vector<uint32_t>& ends = column_.row_ends_;
  ends.clear();
  while (ends.size() < rows && (left_ > 0 || values_in_later_pages_ > 0)) {
    if (left_ == 0) NJ_RETURN_IF_ERROR(BeginNextPage());
    if (unread_levels_.empty()) {
      levels_ahead_.resize(kParquetBatchRows + kSpareNumbers);
      unread_levels_ = std::span(levels_ahead_).first(std::min(left_, kParquetBatchRows));
      if (!repetitions_.Read(unread_levels_.size(), levels_ahead_.data())) return TooFewValues();
    }
    if (size_ == 0 && unread_levels_[0] != 0) return absl::DataLossError("it starts inside a list");
    size_t count = size_ == 0 ? 1 : 0;
    for (; count < unread_levels_.size(); ++count) {
      if (unread_levels_[count] == 0) ends.push_back(size_ + count);
      if (ends.size() == rows) break;
    }
    unread_levels_ = unread_levels_.subspan(count);
    NJ_RETURN_IF_ERROR(Append(count));
    if (size_ > kMostBatchItems) return absl::DataLossError("its lists are too long");
  }
  if (ends.size() < rows && size_ > 0) ends.push_back(size_);
  return ends.size() == rows ? absl::OkStatus() : TooFewValues();
}

// Adds the indices of the page's next values, of which there are at most kParquetBatchRows.
absl::Status ChunkDecoder::Append(size_t count) {
  std::vector<uint32_t>& all = column_.indices_;
  if (all.size() < size_ + count + kSpareNumbers) all.resize(size_ + count + kSpareNumbers);
  uint32_t* const out = all.data() + size_;
  size_ += count;
  left_ -= count;
  const uint32_t level = stored_.present_level;
  if (level == 0 || definitions_.SkipRepeats(level, count)) return ReadPresent(count, out);
  NullBits nulls;                   // NOLINT(*-member-init)
  alignas(64) NumberBlock indices;  // NOLINT(*-member-init)
  NJ_RETURN_IF_ERROR(FindNulls(definitions_, count, level, nulls));
  NJ_RETURN_IF_ERROR(ReadPresent(count - CountBits(nulls), indices.data()));
  if (!seeking_) SpreadAmongNulls(nulls.data(), count, indices.data(), out);
  return absl::OkStatus();
}

absl::Status ChunkDecoder::ReadPresent(size_t count, uint32_t* indices) {
  if (count == 0) return absl::OkStatus();
  std::optional<ByteView> values;
  if (values_ == Values::kPlain) {
    values = TakeValues(count, plain_);
  } else if (numbers_.Read(count, indices)) {
    values = AsBytes<uint32_t>({indices, count});
  }
  if (!values) return TooFewValues();
  if (seeking_) return absl::OkStatus();
  if (values_ == Values::kIndices) {
    const uint32_t largest = ShiftNumbers(indices, count, 1);
    if (largest >= dictionary_page_->values) {
      return absl::DataLossError("an index is beyond the dictionary");
    }
    if (!copies_entries_) {
      needed_entries_ = std::max(needed_entries_, largest + 1);
      return absl::OkStatus();
    }
    NJ_RETURN_IF_ERROR(CopyFromDictionary({indices, count}, largest + 1));
  } else {
    column_.own_.Append(*values);
  }
  if (column_.own_.size() > arrow_reader::kMostPageBytes) {
    return absl::DataLossError("its values are too long");
  }
  CountUp(indices, count, column_.end_of_entries());
  column_.own_count_ += count;
  return absl::OkStatus();
}

// The indices count from 1.
absl::Status ChunkDecoder::CopyFromDictionary(std::span<const uint32_t> indices, uint32_t largest) {
  if (!finder_ || finder_->size() < largest) {
    NJ_ASSIGN_OR_RETURN(finder_, EntryFinder::Load(pages_, *dictionary_page_, stored_, largest));
  }
  for (const uint32_t index : indices) {
    const ByteView entry = (*finder_)[index - 1];
    ByteView checked = entry;
    if (!TakeValues(1, checked)) return absl::DataLossError("its dictionary cannot be read");
    column_.own_.Append(entry);
    if (column_.own_.size() > arrow_reader::kMostPageBytes) break;
  }
  return absl::OkStatus();
}

}  // namespace nightjar
