#include "arrow_reader/chunk_decoder.h"

#include <arrow/memory_pool.h>
#include <arrow/util/decimal.h>
#include <arrow/util/float16.h>
#include <parquet/column_page.h>

#include <algorithm>
#include <bit>
#include <numeric>

namespace nightjar::arrow_reader {
namespace {

// Values in the form in which they travel.
class Entries {
 public:
  Entries(const parquet::ColumnDescriptor& column, ValueKind kind)
      : column_(column), kind_(kind), is_uuid_(column.logical_type()->is_UUID()) {}

  size_t size() const { return words_.size(); }
  void clear() {
    words_.clear();
    text_.Resize(0);
  }
  void Put(Message& message) const {
    message.PutArray(words_);
    message.PutArray(text_.view());
  }
  void DropAllButLast() {
    const uint64_t dropped = TravelsAsText(kind_) && size() > 1 ? words_[size() - 2] : 0;
    words_ = {words_.back() - dropped};
    text_ = Bytes(text_.view().substr(dropped));
  }

  template <typename Value>
  void AddAll(std::span<const Value> values) {
    if constexpr (std::is_same_v<Value, parquet::ByteArray>) {
      if (kind_ == ValueKind::kText) return AddTexts(values);
    }
    for (const Value& value : values) Add(value);
  }

 private:
  void AddTexts(std::span<const parquet::ByteArray> values) {
    const size_t begin = text_.size();
    uint64_t end = begin;
    words_.resize(size() + values.size());
    for (uint64_t* word = words_.data() + size() - values.size(); const auto& value : values) {
      *word++ = end += value.len;
    }
    for (char* out = text_.Extend(end - begin); const auto& [size, bytes] : values) {
      // Most ids are short, and two words that overlap are quicker than a call.
      if (size >= 8 && size <= 16) {
        std::memcpy(out, bytes, 8);
        std::memcpy(out + size - 8, bytes + size - 8, 8);
      } else if (size > 0) {
        std::memcpy(out, bytes, size);
      }
      out += size;
    }
  }

  void Add(bool value) { words_.push_back(value ? 1 : 0); }
  void Add(double value) { words_.push_back(std::bit_cast<uint64_t>(value)); }
  void Add(const parquet::Int96& value) { words_.push_back(parquet::Int96GetMicroSeconds(value)); }
  void Add(int32_t value) {
    Add(kind_ == ValueKind::kUnsigned ? int64_t{static_cast<uint32_t>(value)} : int64_t{value});
  }
  void Add(int64_t value) {
    if (kind_ == ValueKind::kDecimal) return AddDecimal(std::to_string(value));
    words_.push_back(value);
  }
  void Add(const parquet::ByteArray& value) {
    if (kind_ != ValueKind::kDecimal) return AddText(std::string_view(value));
    PARQUET_ASSIGN_OR_THROW(const auto number, arrow::Decimal256::FromBigEndian(
                                                   value.ptr, static_cast<int32_t>(value.len)));
    AddDecimal(number.ToIntegerString());
  }
  void Add(const parquet::FixedLenByteArray& value) {
    if (kind_ == ValueKind::kFloat) {
      return Add(arrow::util::Float16::FromLittleEndian(value.ptr).ToDouble());
    }
    if (!is_uuid_) return Add(parquet::ByteArray(column_.type_length(), value.ptr));
    std::string text;
    for (int byte = 0; byte < 16; ++byte) {
      if (byte == 4 || byte == 6 || byte == 8 || byte == 10) text += '-';
      for (const int shift : {4, 0}) text += "0123456789abcdef"[value.ptr[byte] >> shift & 15];
    }
    AddText(text);
  }

  void AddText(std::string_view text) {
    text_.Append(text);
    words_.push_back(text_.size());
  }

  // Arrow's own spelling would give small values an exponent.
  void AddDecimal(std::string digits) {
    const auto scale = static_cast<size_t>(std::max(column_.type_scale(), 0));
    const size_t first = digits.starts_with('-') ? 1 : 0;
    if (digits.size() - first <= scale)
      digits.insert(first, scale + 1 + first - digits.size(), '0');
    if (scale > 0) digits.insert(digits.size() - scale, ".");
    AddText(digits);
  }

  const parquet::ColumnDescriptor& column_;
  ValueKind kind_;
  bool is_uuid_;
  std::vector<uint64_t> words_;
  Bytes text_;
};

// A writer gives up a dictionary that grows too large, so one chunk can have pages of both kinds.
// Arrow's column reader does not tell which kind it is in. The dictionary is decompressed only when
// a page needs it, which for a column of ids is only at the start of the row group.
class WatchedPages : public parquet::PageReader {
 public:
  explicit WatchedPages(ChunkPages pages) : pages_(std::move(pages)) {}

  std::shared_ptr<parquet::Page> NextPage() override {
    if (waiting_) return std::move(waiting_);
    std::shared_ptr<parquet::Page> page = Watch(pages_.data->NextPage());
    if (!has_indices || !pages_.dictionary || dictionary_read_) return page;
    waiting_ = std::move(page);
    dictionary_read_ = true;
    return Watch(pages_.dictionary->NextPage());
  }
  void set_max_page_header_size(uint32_t /*size*/) override {}

  int64_t dictionary_size = 0;
  bool has_indices = false;

 private:
  std::shared_ptr<parquet::Page> Watch(std::shared_ptr<parquet::Page> page) {
    if (page == nullptr) return page;
    if (page->type() == parquet::PageType::DICTIONARY_PAGE) {
      dictionary_size = static_cast<const parquet::DictionaryPage&>(*page).num_values();
    } else {
      const auto encoding = static_cast<const parquet::DataPage&>(*page).encoding();
      has_indices = encoding == parquet::Encoding::RLE_DICTIONARY ||
                    encoding == parquet::Encoding::PLAIN_DICTIONARY;
    }
    return page;
  }

  ChunkPages pages_;
  bool dictionary_read_ = false;
  std::shared_ptr<parquet::Page> waiting_;
};

template <typename Physical>
class TypedDecoder : public ChunkDecoder {
 public:
  TypedDecoder(const parquet::ColumnDescriptor& column, const FieldType& type, ChunkPages pages,
               int64_t skipped, int64_t wanted)
      : is_list_(type.is_list),
        present_level_(column.max_definition_level()),
        new_(column, type.kind),
        own_(column, type.kind),
        unskipped_(skipped) {
    // Whole pages are passed over undecompressed, where their headers tell their rows.
    pages.data->set_data_page_filter([this](const parquet::DataPageStats& page) {
      skips_pages_ &= !is_list_ && page.num_values >= 0 && page.num_values <= unskipped_;
      if (skips_pages_) unskipped_ -= page.num_values;
      return skips_pages_;
    });
    auto watched = std::make_unique<WatchedPages>(std::move(pages));
    pages_ = watched.get();
    reader_ = std::static_pointer_cast<Reader>(
        Reader::Make(&column, std::move(watched), arrow::system_memory_pool()));
    if (!reader_->HasNext()) ThrowEnded();
    // For a few rows, their values are less to hash than the dictionary.
    if (wanted >= pages_->dictionary_size) first_own_ = 1 + pages_->dictionary_size;
    if (!is_list_ && reader_->Skip(unskipped_) != unskipped_) ThrowEnded();
    for (; is_list_ && unskipped_ > 0; unskipped_ -= kBatchRows) {
      ReadLists(std::min(unskipped_, kBatchRows));
    }
  }

  void Put(int64_t rows, Message& batch) override {
    if (is_list_) {
      ReadLists(rows);
    } else {
      ReadValues(rows);
    }
    const size_t entries = first_own_ + own_.size();
    const uint32_t width = entries <= 1 << 8 ? 1 : entries <= 1 << 16 ? 2 : 4;
    batch.Put(ColumnHead{first_new_, first_own_, width});
    new_.clear();
    new_.AddAll(std::span(dictionary_ + (first_new_ - 1), needed_end_ - first_new_));
    first_new_ = needed_end_;
    new_.Put(batch);
    own_.Put(batch);
    if (width == 1) PutIndices<uint8_t>(batch);
    if (width == 2) PutIndices<uint16_t>(batch);
    if (width == 4) PutIndices<uint32_t>(batch);
    if (is_list_) batch.PutArray(row_ends_);
  }

 private:
  using Reader = parquet::TypedColumnReader<Physical>;
  using Value = typename Physical::c_type;

  // Shared by a thread's decoders, so that it stays in cache.
  struct Scratch {
    std::array<int16_t, kBatchRows> definitions;
    std::array<int16_t, kBatchRows> repetitions;
    std::array<int32_t, kBatchRows + 1> numbers;
    std::array<Value, kBatchRows> values;
  };

  static Scratch& scratch() {
    thread_local const auto shared = std::make_unique<Scratch>();
    return *shared;
  }

  [[noreturn]] static void ThrowEnded() { throw std::runtime_error("it has too few values"); }

  template <typename Index>
  void PutIndices(Message& batch) const {
    const std::span<char> bytes = batch.Extend<char>(indices_.size() * sizeof(Index));
    std::ranges::copy(indices_, reinterpret_cast<Index*>(bytes.data()));
  }

  void ReadValues(int64_t rows) {
    own_.clear();
    indices_.clear();
    while (std::ssize(indices_) < rows) {
      if (ReadFromPage(rows - std::ssize(indices_)) == 0) ThrowEnded();
    }
  }

  // A row ends only where the next begins, so one index of the next batch is read ahead.
  void ReadLists(int64_t rows) {
    indices_.clear();
    row_ends_.clear();
    if (ahead_ >= first_own_) {
      own_.DropAllButLast();
      ahead_ = first_own_;
    } else {
      own_.clear();
    }
    if (ahead_) indices_.push_back(*std::exchange(ahead_, std::nullopt));
    while (std::ssize(row_ends_) < rows) {
      const size_t first = indices_.size();
      const int64_t count = ReadFromPage(std::min(rows - std::ssize(row_ends_), kBatchRows));
      if (count == 0) {
        row_ends_.push_back(first);
        if (first == 0 || std::ssize(row_ends_) < rows) ThrowEnded();
        return;
      }
      const auto& repetitions = scratch().repetitions;
      if (first == 0 && repetitions[0] != 0) throw std::runtime_error("it starts inside a list");
      for (int64_t i = first == 0 ? 1 : 0; i < count; ++i) {
        if (repetitions[i] == 0) row_ends_.push_back(first + i);
      }
    }
    ahead_ = indices_.back();
    indices_.pop_back();
  }

  // Appends up to `most` indices, and returns how many: 0 at the end of the chunk.
  int64_t ReadFromPage(int64_t most) {
    if (!reader_->HasNext()) return 0;
    auto& [definitions, repetitions, numbers, values] = scratch();
    int64_t count = 0;
    int64_t present = 0;
    if (pages_->has_indices && first_own_ > 1) {
      int32_t size = 0;
      count = reader_->ReadBatchWithDictionary(most, definitions.data(), repetitions.data(),
                                               numbers.data(), &present, &dictionary_, &size);
      uint32_t largest = 0;
      for (int32_t& number : std::span(numbers).first(present)) {
        largest = std::max(largest, static_cast<uint32_t>(number));
        number = static_cast<int32_t>(static_cast<uint32_t>(number) + 1);
      }
      if (largest >= first_own_ - 1) throw std::runtime_error("an index is beyond the dictionary");
      needed_end_ = std::max(needed_end_, largest + 2);
    } else {
      count =
          reader_->ReadBatch(most, definitions.data(), repetitions.data(), values.data(), &present);
      std::iota(numbers.begin(), numbers.begin() + present, first_own_ + own_.size());
      own_.AddAll(std::span<const Value>(values).first(present));
    }
    const auto* const from = reinterpret_cast<const uint32_t*>(numbers.data());
    indices_.insert(indices_.end(), from, from + count);
    if (present == count) return count;
    if (present_level_ == 0) ThrowEnded();
    // Nulls have no place among the values. No branch, as they come at random.
    const int16_t present_level = present_level_;
    uint32_t* const out = indices_.data() + indices_.size() - count;
    int64_t taken = 0;
    for (int64_t i = 0; i < count; ++i) {
      const uint32_t is_present = definitions[i] == present_level ? 1 : 0;
      out[i] = from[taken] & -is_present;
      taken += is_present;
    }
    if (taken != present) ThrowEnded();
    return count;
  }

  const bool is_list_;
  const int16_t present_level_;
  Entries new_;
  Entries own_;
  int64_t unskipped_;
  bool skips_pages_ = true;
  const WatchedPages* pages_;  // Owned by the reader.
  std::shared_ptr<Reader> reader_;

  const Value* dictionary_ = nullptr;
  uint32_t first_new_ = 1;
  uint32_t needed_end_ = 1;  // Of the dictionary's entries that the rows so far refer to.
  uint32_t first_own_ = 1;
  std::vector<uint32_t> indices_;
  std::vector<uint32_t> row_ends_;
  std::optional<uint32_t> ahead_;
};

}  // namespace

std::unique_ptr<ChunkDecoder> ChunkDecoder::Make(const parquet::ColumnDescriptor& column,
                                                 const FieldType& type, ChunkPages pages,
                                                 int64_t skipped, int64_t wanted) {
  const auto make = [&]<typename Physical>(Physical) -> std::unique_ptr<ChunkDecoder> {
    return std::make_unique<TypedDecoder<Physical>>(column, type, std::move(pages), skipped,
                                                    wanted);
  };
  switch (column.physical_type()) {
    case parquet::Type::BOOLEAN:
      return make(parquet::BooleanType{});
    case parquet::Type::INT32:
      return make(parquet::Int32Type{});
    case parquet::Type::INT64:
      return make(parquet::Int64Type{});
    case parquet::Type::INT96:
      return make(parquet::Int96Type{});
    case parquet::Type::FLOAT:
      return make(parquet::FloatType{});
    case parquet::Type::DOUBLE:
      return make(parquet::DoubleType{});
    case parquet::Type::BYTE_ARRAY:
      return make(parquet::ByteArrayType{});
    case parquet::Type::FIXED_LEN_BYTE_ARRAY:
      return make(parquet::FLBAType{});
    default:
      throw std::runtime_error("its type is unknown");
  }
}

}  // namespace nightjar::arrow_reader
