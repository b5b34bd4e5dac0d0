// Records of several scanners with one layout, copied together. A parser takes nearly as long over
// two records as over a full batch, and the pieces of an interleaved split give only a few at a
// time.
#pragma once

#include "data/input/text/parser.h"

namespace nightjar {

class MixedBatch {
 public:
  size_t size() const { return size_; }
  bool full() const { return size_ == kBatchRecords || text_.size() >= kFullBytes; }

  // At most kBatchRecords in all. `scanner` must last until they are taken.
  void Add(std::span<const Record> records, RecordScanner& scanner) {
    for (const Record& record : records) {
      text_.Append(record.text());
      *text_.Extend(1) = '\n';
      scanners_[size_] = &scanner;
      records_[size_++] = record;
    }
  }

  // Empties the batch. The records are like those of RecordScanner::Next, and last until Add.
  std::span<const Record> Take() {
    text_.Extend(kRecordPadding);
    const std::span<Record> records(records_.data(), std::exchange(size_, 0));
    for (char* at = text_.data(); Record & record : records) {
      record.data = at;
      at += record.size + 1;
    }
    text_.Resize(0);
    return records;
  }

  // Where a record of the last Take came from.
  RecordScanner& scanner(size_t record) const { return *scanners_[record]; }

 private:
  static constexpr size_t kFullBytes = 256 << 10;

  Bytes text_;
  std::array<Record, kBatchRecords> records_{};
  std::array<RecordScanner*, kBatchRecords> scanners_{};
  size_t size_ = 0;
};

}  // namespace nightjar
