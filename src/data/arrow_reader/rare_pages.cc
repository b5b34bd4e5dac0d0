#include "data/arrow_reader/rare_pages.h"

#include <arrow/memory_pool.h>
#include <arrow/util/compression.h>
#include <parquet/encoding.h>
#include <parquet/schema.h>

namespace nightjar::arrow_reader {
namespace {

const uint8_t* Unsigned(std::string_view bytes) {
  return reinterpret_cast<const uint8_t*>(bytes.data());
}

template <typename Physical>
void Convert(const parquet::ColumnDescriptor& column, parquet::Encoding::type encoding,
             int64_t count, std::string_view bytes, Message& answer) {
  arrow::MemoryPool* const pool = arrow::system_memory_pool();
  std::array<typename Physical::c_type, 256> values{};
  // Arrow believes the counts within a page, and would spend seconds on gigabytes of lengths.
  // The cap applies to all that the pool under it holds, so the decoder needs one of its own.
  arrow::ProxyMemoryPool own(pool);
  arrow::CappedMemoryPool bounded(
      &own, (1 << 20) + 16 * count + 2 * std::ssize(values) * std::ssize(bytes));
  if (std::cmp_greater(4 * count, kMostPageBytes))
    throw std::runtime_error("a page holds over 1 GiB");
  const auto decoder = parquet::MakeTypedDecoder<Physical>(encoding, &column, &bounded);
  const auto encoder =
      parquet::MakeTypedEncoder<Physical>(parquet::Encoding::PLAIN, false, &column, pool);
  decoder->SetData(static_cast<int>(count), Unsigned(bytes), static_cast<int>(bytes.size()));
  for (; count > 0; count -= std::ssize(values)) {
    const auto wanted = static_cast<int>(std::min<int64_t>(count, values.size()));
    if (decoder->Decode(values.data(), wanted) != wanted) {
      throw std::runtime_error("it has too few values");
    }
    encoder->Put(values.data(), wanted);
    if (std::cmp_greater(encoder->EstimatedDataEncodedSize(), kMostPageBytes)) {
      throw std::runtime_error("a page holds over 1 GiB");
    }
  }
  answer.PutArray(std::string_view(*encoder->FlushValues()));
}

}  // namespace

void Decompress(Message& question, Message& answer) {
  const auto codec =
      parquet::GetCodec(static_cast<arrow::Compression::type>(question.Take<Codec>()));
  const std::span<char> out = answer.Extend<char>(question.Take<uint64_t>());
  const std::string_view bytes = question.TakeText();
  PARQUET_ASSIGN_OR_THROW(const int64_t size,
                          codec->Decompress(std::ssize(bytes), Unsigned(bytes), std::ssize(out),
                                            reinterpret_cast<uint8_t*>(out.data())));
  if (size != std::ssize(out)) throw std::runtime_error("a page cannot be decompressed");
}

void ConvertToPlain(Message& question, Message& answer) {
  const auto stored = question.Take<StoredType>();
  const auto encoding = static_cast<parquet::Encoding::type>(question.Take<uint32_t>());
  const auto count = question.Take<int64_t>();
  const std::string_view bytes = question.TakeText();
  const parquet::ColumnDescriptor column(
      parquet::schema::PrimitiveNode::Make(
          "", parquet::Repetition::REQUIRED, static_cast<parquet::Type::type>(stored.physical),
          parquet::ConvertedType::NONE, static_cast<int>(stored.value_bytes)),
      0, 0);
  const auto convert = [&]<typename Physical>(Physical) {
    Convert<Physical>(column, encoding, count, bytes, answer);
  };
  if (stored.physical == StoredType::kInt32) return convert(parquet::Int32Type{});
  if (stored.physical == StoredType::kInt64) return convert(parquet::Int64Type{});
  if (stored.physical == StoredType::kFloat) return convert(parquet::FloatType{});
  if (stored.physical == StoredType::kDouble) return convert(parquet::DoubleType{});
  if (stored.physical == StoredType::kBytes) return convert(parquet::ByteArrayType{});
  if (stored.physical == StoredType::kFixed) return convert(parquet::FLBAType{});
  throw std::runtime_error("its encoding does not suit its type");
}

}  // namespace nightjar::arrow_reader
