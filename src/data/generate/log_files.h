// Writes a synthetic data set as <out>/train/part-N and <out>/test/part-N.
#pragma once

#include <filesystem>

#include "base/status.h"
#include "data/generate/log_source.h"

namespace nightjar {

// A file's text depends on its number, the seed, `rows`, `test_rows` and `files`, and on nothing
// else, so machines can each write a range of one data set.
struct LogPlan {
  std::filesystem::path out;
  uint64_t seed = 0;
  uint64_t rows = 0;
  uint64_t test_rows = 0;  // Held out, as logged at the end of the night.
  uint32_t files = 1;      // Of training rows. Test files are no larger, nor more numerous.
  uint32_t first_file = 0;
  uint32_t last_file = UINT32_MAX;
  bool zstd = false;
  uint32_t threads = 1;
};

struct WrittenRows {
  uint64_t rows = 0;
  uint64_t text_bytes = 0;
  double planted_loss = 0;
};

struct WrittenLogs {
  WrittenRows train;
  WrittenRows test;
};

// Each file appears whole or not at all.
absl::StatusOr<WrittenLogs> WriteLogs(const LogSource& source, const LogPlan& files);

}  // namespace nightjar
