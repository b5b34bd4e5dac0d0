#include "data/arrow_reader/table_writer.h"

#include <arrow/io/memory.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/column_writer.h>
#include <parquet/file_writer.h>

namespace nightjar::arrow_reader {
namespace {

std::shared_ptr<parquet::schema::GroupNode> SchemaOf(const TableShape& shape) {
  using parquet::Repetition;
  using parquet::schema::GroupNode;
  using parquet::schema::PrimitiveNode;
  const auto key = PrimitiveNode::Make("key", Repetition::REQUIRED,
                                       parquet::LogicalType::Int(64, false), parquet::Type::INT64);
  const auto element =
      PrimitiveNode::Make("element", Repetition::REQUIRED,
                          shape.integers ? parquet::Type::INT64 : parquet::Type::FLOAT);
  const auto values = GroupNode::Make("values", Repetition::REQUIRED,
                                      {GroupNode::Make("list", Repetition::REPEATED, {element})},
                                      parquet::LogicalType::List());
  return std::static_pointer_cast<GroupNode>(
      GroupNode::Make("schema", Repetition::REQUIRED, {key, values}));
}

// Keys are in no order and values hardly repeat, so statistics and dictionaries would only cost.
std::shared_ptr<parquet::WriterProperties> TableProperties() {
  return parquet::WriterProperties::Builder()
      .disable_dictionary()
      ->disable_statistics()
      ->disable_write_page_index()
      ->set_size_statistics_level(parquet::SizeStatisticsLevel::None)
      ->enable_page_checksum()
      ->compression(arrow::Compression::ZSTD)
      ->build();
}

}  // namespace

// Arrow writes row groups only as parts of a file, so this writes one and cuts the group out.
void EncodeGroup(Message& question, Message& answer) {
  const auto shape = question.Take<TableShape>();
  const auto keys = question.TakeArray<int64_t>();
  const ByteView values = question.TakeText();
  const std::vector<int16_t> present(keys.size() * shape.width, 1);
  std::vector<int16_t> continues = present;
  for (size_t row = 0; row < keys.size(); ++row) continues[row * shape.width] = 0;

  PARQUET_ASSIGN_OR_THROW(const auto sink, arrow::io::BufferOutputStream::Create(
                                               std::ssize(AsBytes(keys)) + std::ssize(values)));
  const auto file = parquet::ParquetFileWriter::Open(sink, SchemaOf(shape), TableProperties());
  parquet::RowGroupWriter& group = *file->AppendRowGroup();
  static_cast<parquet::Int64Writer*>(group.NextColumn())
      ->WriteBatch(std::ssize(keys), nullptr, nullptr, keys.data());
  const auto write = [&]<typename Writer>(Writer* writer) {
    writer->WriteBatch(std::ssize(present), present.data(), continues.data(),
                       AsSpan<typename Writer::T>(values).data());
  };
  shape.integers ? write(static_cast<parquet::Int64Writer*>(group.NextColumn()))
                 : write(static_cast<parquet::FloatWriter*>(group.NextColumn()));
  file->Close();

  EncodedGroup encoded{.rows = std::ssize(keys)};
  const auto chunks = file->metadata()->RowGroup(0);
  for (const int column : {0, 1}) {
    encoded.bytes[column] = chunks->ColumnChunk(column)->total_compressed_size();
    encoded.plain_bytes[column] = chunks->ColumnChunk(column)->total_uncompressed_size();
    encoded.pages[column] = chunks->ColumnChunk(column)->encoding_stats().at(0).count;
  }
  PARQUET_ASSIGN_OR_THROW(const auto bytes, sink->Finish());
  answer.Put(encoded);
  answer.PutArray(std::string_view(*bytes).substr(chunks->ColumnChunk(0)->data_page_offset(),
                                                  encoded.bytes[0] + encoded.bytes[1]));
}

void EncodeFooter(Message& question, Message& answer) {
  const auto shape = question.Take<TableShape>();
  parquet::SchemaDescriptor schema;
  schema.Init(SchemaOf(shape));
  const auto footer = parquet::FileMetaDataBuilder::Make(&schema, TableProperties());
  int64_t offset = std::ssize(kParquetFileStart);
  for (const EncodedGroup& encoded : question.TakeArray<EncodedGroup>()) {
    parquet::RowGroupMetaDataBuilder& group = *footer->AppendRowGroup();
    group.set_num_rows(encoded.rows);
    for (const int column : {0, 1}) {
      group.NextColumnChunk()->Finish(encoded.rows * (column == 0 ? 1 : shape.width), 0, -1, offset,
                                      encoded.bytes[column], encoded.plain_bytes[column], false,
                                      false, {},
                                      {{parquet::Encoding::PLAIN, encoded.pages[column]}});
      offset += encoded.bytes[column];
    }
    group.Finish(encoded.plain_bytes[0] + encoded.plain_bytes[1]);
  }
  const auto notes =
      arrow::key_value_metadata({"nightjar.job"}, {std::string(question.TakeText())});
  const auto sink = parquet::CreateOutputStream();
  parquet::WriteFileMetaData(*footer->Finish(notes), sink.get());
  PARQUET_ASSIGN_OR_THROW(const auto bytes, sink->Finish());
  answer.PutArray(std::string_view(*bytes));
}

}  // namespace nightjar::arrow_reader
