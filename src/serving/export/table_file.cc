#include "serving/export/table_file.h"

#include "core/table/row_block.h"

namespace nightjar {

TableFile::TableFile(const pb::MatrixSpec& matrix, std::unique_ptr<BlobWriter> blob)
    : shape_{matrix.width(), matrix.rule() == pb::MatrixSpec::INTEGER_SUM},
      bfloat16_(matrix.bfloat16()),
      blob_(std::move(blob)) {}

absl::StatusOr<std::unique_ptr<TableFile>> TableFile::Create(const std::string& url,
                                                             const pb::MatrixSpec& matrix) {
  NJ_ASSIGN_OR_RETURN(std::unique_ptr<BlobWriter> blob, CreateBlob(url));
  NJ_RETURN_IF_ERROR(blob->Append(arrow_reader::kParquetFileStart));
  return std::unique_ptr<TableFile>(new TableFile(matrix, std::move(blob)));
}

size_t TableFile::group_rows() const {
  constexpr size_t kGroupValues = 1 << 20;  // A key counts as two.
  return kGroupValues / (2 + shape_.width) + 1;
}

absl::Status TableFile::AddGroup(std::span<const Key> keys, ByteView values,
                                 GroupEncoder& encoder) {
  arrow_reader::Message& question = encoder.question;
  question.Begin(arrow_reader::Topic::kEncodeGroup);
  question.Put(shape_);
  question.PutArray(keys);
  if (bfloat16_) {
    char* const floats = question.Extend<char>(2 * values.size()).data();
    WidenValues(values, {reinterpret_cast<float*>(floats), keys.size() * shape_.width});
  } else {
    question.PutArray(values);
  }
  NJ_RETURN_IF_ERROR(encoder.arrow.Ask(question, encoder.answer));
  const std::lock_guard lock(mutex_);
  groups_.push_back(encoder.answer.Take<arrow_reader::EncodedGroup>());
  return blob_->Append(encoder.answer.TakeText());
}

uint64_t TableFile::rows() const {
  uint64_t rows = 0;
  for (const arrow_reader::EncodedGroup& group : groups_) rows += group.rows;
  return rows;
}

absl::Status TableFile::Commit(const std::string& job) {
  GroupEncoder encoder;
  encoder.question.Begin(arrow_reader::Topic::kEncodeFooter);
  encoder.question.Put(shape_);
  encoder.question.PutArray(groups_);
  encoder.question.PutArray(job);
  NJ_RETURN_IF_ERROR(encoder.arrow.Ask(encoder.question, encoder.answer));
  NJ_RETURN_IF_ERROR(blob_->Append(encoder.answer.TakeText()));
  return blob_->Commit();
}

}  // namespace nightjar
