#include "arrow_reader/footer.h"

#include <parquet/schema.h>
#include <parquet/statistics.h>

#include <deque>
#include <mutex>

namespace nightjar::arrow_reader {
namespace {

using parquet::LogicalType;

constexpr uint64_t kTailBytes = 64 << 10;  // Holds most footers.
constexpr size_t kKeptFooters = 16;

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

FieldType TypeOfField(const parquet::FileMetaData& file, const parquet::schema::Node& field,
                      int leaf) {
  constexpr size_t kListDepth = 3;  // The field, a repeated group, and the element.
  const parquet::ColumnDescriptor& column = *file.schema()->Column(leaf);
  const bool is_list = column.max_repetition_level() == 1;
  if (field.is_group() && !(is_list && field.logical_type()->is_list() &&
                            column.path()->ToDotVector().size() <= kListDepth)) {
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

std::shared_ptr<parquet::FileMetaData> ReadMetadata(const FileBytes& file) {
  const uint64_t size = file.size();
  const auto last = [&](uint64_t bytes) {
    const ByteRange range{size - std::min(size, bytes), size};
    return file.Fetch({&range, 1})[0];
  };
  std::shared_ptr<arrow::Buffer> tail = last(kTailBytes);
  if (std::string_view(*tail).ends_with("PARE")) throw std::runtime_error("it is encrypted");
  // The footer's length and the magic bytes end the file.
  if (tail->size() < 12 || !std::string_view(*tail).ends_with("PAR1")) {
    throw std::runtime_error("it has no footer, so it is truncated or still being written");
  }
  uint32_t length = 0;
  std::memcpy(&length, tail->data() + tail->size() - 8, sizeof length);
  const int64_t needed = int64_t{length} + 8;
  if (needed > tail->size()) tail = last(needed);
  if (needed > tail->size()) throw std::runtime_error("its footer is corrupt");
  return parquet::FileMetaData::Make(tail->data() + tail->size() - needed, &length);
}

Footer Describe(std::shared_ptr<parquet::FileMetaData> metadata) {
  Footer footer{std::move(metadata)};
  const parquet::FileMetaData& file = *footer.metadata;
  int64_t rows_left = file.num_rows();
  for (int group = 0; group < file.num_row_groups(); ++group) {
    const int64_t rows = file.RowGroup(group)->num_rows();
    if (rows < 0 || rows > rows_left) throw std::runtime_error("its footer is corrupt");
    rows_left -= rows;
    footer.group_rows.push_back(rows);
  }
  if (rows_left != 0) throw std::runtime_error("its footer is corrupt");
  const parquet::SchemaDescriptor& schema = *file.schema();
  for (int leaf = 0; leaf < schema.num_columns(); ++leaf) {
    const parquet::schema::Node* field = schema.GetColumnRoot(leaf);
    if (leaf > 0 && field == schema.GetColumnRoot(leaf - 1)) {
      footer.types.back() = {ValueKind::kNested};
      continue;
    }
    footer.names.push_back(field->name());
    footer.types.push_back(TypeOfField(file, *field, leaf));
    footer.leaves.push_back(leaf);
  }
  return footer;
}

}  // namespace

std::shared_ptr<const Footer> ReadFooter(const FileBytes& file, const std::string& version) {
  static std::mutex mutex;
  static std::deque<std::pair<std::string, std::shared_ptr<const Footer>>> kept;
  std::unique_lock lock(mutex);
  for (const auto& [known, footer] : kept) {
    if (known == version) return footer;
  }
  lock.unlock();
  auto footer = std::make_shared<const Footer>(Describe(ReadMetadata(file)));
  lock.lock();
  if (kept.size() == kKeptFooters) kept.pop_back();
  kept.emplace_front(version, footer);
  return footer;
}

}  // namespace nightjar::arrow_reader
