// What the text and Parquet readers have in common with their callers.
#pragma once

#include <string>

namespace nightjar {

enum class Labels {
  kRequired,
  kIgnored,  // For prediction: files may lack labels and weights. Every label reads as 0.
};

struct DamagedRecord {
  size_t before_row;    // The size that Rows had when this record was passed over.
  std::string message;  // The file, the line or byte offset, and what is wrong.
  // The line may have held clicks, and its weight or trials can no longer be read.
  bool lost_weight = false;
};

}  // namespace nightjar
