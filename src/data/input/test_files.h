// For tests and the fuzzer: files on disk, and everything that a reader makes of them.
#pragma once

#include <absl/strings/str_cat.h>

#include <filesystem>
#include <fstream>
#include <optional>
#include <random>

#include "data/input/plan/planner.h"
#include "data/input/text/file_layout.h"

namespace nightjar {

class TestFolder {
 public:
  TestFolder() { std::filesystem::create_directories(path_); }
  TestFolder(const TestFolder&) = delete;
  TestFolder& operator=(const TestFolder&) = delete;
  ~TestFolder() { std::filesystem::remove_all(path_); }

  BlobInfo Write(const std::string& name, std::string_view bytes) const {
    std::ofstream(path_ / name, std::ios::binary) << bytes;
    return StatBlob(path_ / name).value();
  }
  std::string path() const { return path_; }

 private:
  std::filesystem::path path_ =
      std::filesystem::temp_directory_path() / absl::StrCat("input-", std::random_device()());
};

// One record, in a form that compares and prints. A damaged one has no label.
struct TestRecord {
  std::optional<float> label;
  std::vector<Feature> features;
  std::vector<float> values;  // libsvm's values, or the row's weight.
  auto operator<=>(const TestRecord&) const = default;
};
using TestRecords = std::vector<TestRecord>;

inline TestRecord RecordOf(const Rows& rows, size_t row) {
  TestRecord record{.label = rows.labels.at(row)};
  for (const auto& column : rows.columns) record.features.push_back(column.at(row));
  if (!rows.weights.empty()) record.values.push_back(rows.weights.at(row));
  if (rows.row_ends.empty()) return record;
  for (size_t entry = row == 0 ? 0 : rows.row_ends[row - 1]; entry < rows.row_ends[row]; ++entry) {
    record.features.push_back(rows.features.at(entry));
    record.values.push_back(rows.values.at(entry));
  }
  return record;
}

inline absl::Status ReadRecords(SplitReader reader, uint64_t batch, TestRecords& records) {
  for (uint64_t count = batch; count == batch;) {
    Rows rows;
    NJ_ASSIGN_OR_RETURN(count, reader.Read(batch, rows));
    NJ_CHECK(count == rows.size() + rows.skipped && rows.skipped == reader.damaged().size());
    size_t row = 0;
    for (const DamagedRecord& damaged : reader.damaged()) {
      while (row < damaged.before_row) records.push_back(RecordOf(rows, row++));
      records.emplace_back();
    }
    while (row < rows.size()) records.push_back(RecordOf(rows, row++));
  }
  return absl::OkStatus();
}

// The records of a plain file, read in pieces of `piece_bytes`.
inline absl::StatusOr<TestRecords> ReadInPieces(const pb::InputSpec& spec, const BlobInfo& file,
                                                uint64_t piece_bytes, uint64_t batch,
                                                Labels labels = Labels::kRequired) {
  pb::Split split;
  for (uint64_t begin = 0; begin < file.size; begin += piece_bytes) {
    *split.add_pieces() =
        FileText{FileText::kPlain, file.size}.Cut(file, begin, begin + piece_bytes);
  }
  TestRecords records;
  NJ_RETURN_IF_ERROR(ReadRecords(SplitReader(spec, split, labels), batch, records));
  return records;
}

inline pb::InputSpec SpecOf(pb::InputSpec::Format format) {
  pb::InputSpec spec;
  spec.set_format(format);
  if (format == pb::InputSpec::CSV) {
    spec.set_label("y");
    spec.add_columns("a");
    spec.add_columns("n");
    spec.add_numeric("n");
  }
  for (const std::string& name : FixedColumns(format)) spec.add_columns(name);
  for (const std::string& name : spec.columns()) {
    pb::ColumnEncoding& encoding = *spec.add_encodings();
    encoding.set_source(name);
    encoding.set_declared(true);
    if (name == "n" || name[0] == 'I') encoding.set_type(pb::ColumnEncoding::NUMBER);
  }
  return spec;
}

inline const pb::InputSpec kRatings = SpecOf(pb::InputSpec::RATINGS);

}  // namespace nightjar
