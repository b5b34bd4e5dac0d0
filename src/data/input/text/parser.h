// Turns records into rows. Each record's fate depends on its own text and its file's layout alone.
#pragma once

#include "data/input/text/record_scanner.h"

namespace nightjar {

class OddNumbers;

// Few enough that a batch's text and field bounds stay in the first-level cache.
inline constexpr size_t kBatchRecords = 64;

struct Rejection {
  size_t record;  // Its place in the batch.
  std::string reason;
  bool is_fatal = false;     // It shows that other rows are misread, as after a different header.
  bool lost_weight = false;  // As in DamagedRecord.
};

class Parser {
 public:
  virtual ~Parser() = default;
  // Takes from 1 to kBatchRecords records of one RecordScanner::Next. Appends each to `rows`, or
  // to `rejections` in order.
  virtual void Parse(std::span<const Record> records, const FileLayout& layout, Rows& rows,
                     std::vector<Rejection>& rejections) = 0;
};

// For the formats with columns: criteo, csv and ratings. `odd_numbers` may be null.
std::unique_ptr<Parser> MakeTableParser(const pb::InputSpec& spec, OddNumbers* odd_numbers);
std::unique_ptr<Parser> MakeLibsvmParser(const pb::InputSpec& spec, Labels labels);

inline constexpr const char* kOverlongLine = "the line is longer than 16 MiB";

}  // namespace nightjar
