// What the text and Parquet readers have in common with their callers.
#pragma once

#include <string>

namespace nightjar {

enum class Labels {
  kRequired,
  kIgnored,  // For prediction: files may lack labels and weights. Every label reads as 0.
};

// A line of the wrong shape may show its label, but not the weight or the trials that it had.
enum class LostWeight : uint8_t { kNone, kOfOtherRow, kOfClick };

struct DamagedRecord {
  size_t before_row;    // The size that Rows had when this record was passed over.
  std::string message;  // The file, the line or byte offset, and what is wrong.
  LostWeight lost_weight = LostWeight::kNone;
};

}  // namespace nightjar
