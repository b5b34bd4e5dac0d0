#include "data/arrow_reader/footer.h"

#include <arrow/util/base64.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/metadata.h>
#include <parquet/properties.h>
#include <parquet/schema.h>
#include <parquet/statistics.h>

#include "data/arrow_reader/arrow_schema.h"

namespace nightjar::arrow_reader {
namespace {

using parquet::LogicalType;
using Writer = parquet::ApplicationVersion;

static_assert(static_cast<int>(Codec::kSnappy) == arrow::Compression::SNAPPY &&
              static_cast<int>(Codec::kZstd) == arrow::Compression::ZSTD);

int64_t TicksPerSecond(LogicalType::TimeUnit::unit unit) {
  if (unit == LogicalType::TimeUnit::MILLIS) return 1'000;
  return unit == LogicalType::TimeUnit::MICROS ? 1'000'000 : 1'000'000'000;
}

FieldType TypeOfValues(const parquet::ColumnDescriptor& column) {
  using enum ValueKind;
  const LogicalType& logical = *column.logical_type();
  if (logical.is_decimal()) return {kDecimal};
  if (logical.is_date()) return {kDate};
  if (logical.is_float16()) return {kFloat};
  if (const auto* time = dynamic_cast<const parquet::TimestampLogicalType*>(&logical)) {
    return {.kind = kTimestamp, .ticks_per_second = TicksPerSecond(time->time_unit())};
  }
  if (const auto* time = dynamic_cast<const parquet::TimeLogicalType*>(&logical)) {
    return {.kind = kTime, .ticks_per_second = TicksPerSecond(time->time_unit())};
  }
  switch (column.physical_type()) {
    case parquet::Type::BOOLEAN:
      return {kBoolean};
    case parquet::Type::INT32:
    case parquet::Type::INT64:
      return {.kind = column.sort_order() == parquet::SortOrder::UNSIGNED ? kUnsigned : kSigned,
              .all_null = logical.is_null()};
    case parquet::Type::INT96:  // In nanoseconds, the year 9999 would overflow.
      return {.kind = kTimestamp, .ticks_per_second = 1'000'000};
    case parquet::Type::FLOAT:
      return {kFloat};
    case parquet::Type::DOUBLE:
      return {kDouble};
    default:
      return {kText};
  }
}

// A list's path is the field, a repeated group, and the element. In the old form the repeated part
// is itself the element, so a group under one of that form's names is a struct.
bool LeadsToPlainItems(const std::vector<std::string>& path) {
  return path.size() < 3 ||
         (path.size() == 3 && path[1] != "array" && path[1] != path[0] + "_tuple");
}

FieldType TypeOfField(const parquet::FileMetaData& file, const parquet::schema::Node& field,
                      int leaf) {
  const parquet::ColumnDescriptor& column = *file.schema()->Column(leaf);
  const bool is_list = column.max_repetition_level() == 1;
  if (field.is_group() && !(is_list && field.logical_type()->is_list() &&
                            LeadsToPlainItems(column.path()->ToDotVector()))) {
    return {ValueKind::kNested};
  }
  FieldType type = TypeOfValues(column);
  type.is_list = is_list;
  for (int group = 0; group < file.num_row_groups(); ++group) {
    std::unique_ptr<parquet::ColumnChunkMetaData> chunk;
    try {
      chunk = file.RowGroup(group)->ColumnChunk(leaf);
    } catch (const parquet::ParquetException&) {
      if (!file.is_encryption_algorithm_set()) throw;
      return {ValueKind::kEncrypted};
    }
    if (chunk->crypto_metadata()) return {ValueKind::kEncrypted};
    const auto counts = chunk->encoded_statistics();
    if (!counts || !counts->has_null_count || counts->null_count < chunk->num_values()) return type;
  }
  type.all_null = true;
  return type;
}

StoredType StorageOf(const parquet::ColumnDescriptor& column) {
  const parquet::Type::type physical = column.physical_type();
  StoredType stored{.physical = static_cast<StoredType::Physical>(physical),
                    .present_level = static_cast<uint32_t>(column.max_definition_level()),
                    .scale = static_cast<uint32_t>(std::max(column.type_scale(), 0)),
                    .is_uuid = column.logical_type()->is_UUID()};
  if (physical == parquet::Type::FIXED_LEN_BYTE_ARRAY) {
    stored.value_bytes = column.type_length();
  } else if (physical != parquet::Type::BYTE_ARRAY) {
    stored.value_bytes = parquet::GetTypeByteSize(physical);
  }
  return stored;
}

ColumnChunk Locate(const parquet::ColumnChunkMetaData& chunk, const Writer& writer) {
  constexpr uint64_t kPageHeaderBytes = 100;
  ColumnChunk place{
      .begin = static_cast<uint64_t>(chunk.data_page_offset()),
      .bytes = static_cast<uint64_t>(chunk.total_compressed_size()),
      .values = static_cast<uint64_t>(chunk.num_values()),
      .codec = static_cast<Codec>(chunk.compression()),
      // Arrow before 3.0 marked its compressed pages of version 2 as not compressed.
      .always_compressed = writer.VersionLt(Writer::PARQUET_CPP_10353_FIXED_VERSION())};
  if (chunk.has_dictionary_page() && chunk.dictionary_page_offset() > 0) {
    place.begin = std::min<uint64_t>(place.begin, chunk.dictionary_page_offset());
    place.dictionary_bytes = chunk.data_page_offset() - place.begin;
  }
  // Early parquet-mr left the header of the dictionary's page out of the size.
  if (writer.VersionLt(Writer::PARQUET_816_FIXED_VERSION())) place.bytes += kPageHeaderBytes;
  if (!chunk.file_path().empty()) place.begin = UINT64_MAX;  // It is in another file.
  return place;
}

std::vector<uint64_t> RowsOfGroups(const parquet::FileMetaData& file) {
  std::vector<uint64_t> groups;
  int64_t rows_left = file.num_rows();
  for (int group = 0; group < file.num_row_groups(); ++group) {
    const int64_t rows = file.RowGroup(group)->num_rows();
    if (rows < 0 || rows > rows_left) throw std::runtime_error("its footer is corrupt");
    rows_left -= rows;
    groups.push_back(rows);
  }
  if (rows_left != 0) throw std::runtime_error("its footer is corrupt");
  return groups;
}

// Where the last rows end, with their indexes and filters. Usually the footer follows at once.
uint64_t DescribedEnd(const parquet::FileMetaData& file) {
  if (file.is_encryption_algorithm_set()) return UINT64_MAX;  // It is not known.
  uint64_t end = 4;                                           // The magic bytes.
  int last = file.num_row_groups() - 1;
  while (last >= 0 && file.RowGroup(last)->num_rows() == 0) --last;  // Its offsets may be 0.
  if (last < 0) return end;
  const auto cover = [&](uint64_t begin, uint64_t bytes) { end = std::max(end, begin + bytes); };
  const auto group = file.RowGroup(last);
  for (int leaf = 0; leaf < group->num_columns(); ++leaf) {
    const auto chunk = group->ColumnChunk(leaf);
    cover(Locate(*chunk, file.writer_version()).begin, chunk->total_compressed_size());
    cover(chunk->bloom_filter_offset().value_or(0), chunk->bloom_filter_length().value_or(0));
    for (const auto& index : {chunk->GetColumnIndexLocation(), chunk->GetOffsetIndexLocation()}) {
      if (index) cover(index->offset, index->length);
    }
  }
  return end;
}

}  // namespace

void DescribeFooter(Message& question, Message& answer) {
  const std::string_view bytes = question.TakeText();
  auto length = static_cast<uint32_t>(bytes.size());
  const auto file = parquet::FileMetaData::Make(bytes.data(), &length);
  const parquet::SchemaDescriptor& schema = *file->schema();
  answer.PutArray(RowsOfGroups(*file));

  std::vector<int> leaves;  // The first column of each top-level field.
  std::vector<FieldType> types;
  std::vector<StoredType> stored;
  for (int leaf = 0; leaf < schema.num_columns(); ++leaf) {
    const parquet::schema::Node* field = schema.GetColumnRoot(leaf);
    if (leaf > 0 && field == schema.GetColumnRoot(leaf - 1)) {
      types.back() = {ValueKind::kNested};
      continue;
    }
    leaves.push_back(leaf);
    types.push_back(TypeOfField(*file, *field, leaf));
    stored.push_back(StorageOf(*schema.Column(leaf)));
  }
  const auto& notes = file->key_value_metadata();
  if (notes && notes->Contains("ARROW:schema")) {
    const auto message = arrow::util::base64_decode(*notes->Get("ARROW:schema"));
    if (message.ok()) ApplyArrowSchema(*message, types, stored);
  }
  answer.PutArray(types);
  answer.PutArray(stored);

  std::vector<ColumnChunk> chunks;
  for (int group = 0; group < file->num_row_groups(); ++group) {
    const auto columns = file->RowGroup(group);
    for (size_t field = 0; field < leaves.size(); ++field) {
      chunks.push_back(types[field].kind >= ValueKind::kNested
                           ? ColumnChunk{}
                           : Locate(*columns->ColumnChunk(leaves[field]), file->writer_version()));
    }
  }
  answer.PutArray(chunks);
  answer.Put(DescribedEnd(*file));
  for (const int leaf : leaves) answer.PutArray(schema.GetColumnRoot(leaf)->name());
}

}  // namespace nightjar::arrow_reader
