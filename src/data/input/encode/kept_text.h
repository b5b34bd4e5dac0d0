// A column of type TEXT carries its values' text through the readers, for reports that name values.
// Each different text is kept until the process ends, unless a TextKeeper takes it. Thread-safe.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/node_hash_set.h>

#include <string_view>

#include "job/job.pb.h"
#include "nightjar/rows.h"

namespace nightjar {

// Equal texts get equal features, but only within this process.
Feature FeatureOfKeptText(std::string_view text);
std::string_view KeptText(Feature feature);

// Keeps the texts of one reader, exactly as they are written, and frees them when it goes. Equal
// texts get equal features only within one keeper. For one thread at a time, but KeptText needs no
// lock.
class TextKeeper {
 public:
  // Returns `read()`, during which this keeper takes the texts that this thread encodes.
  auto During(auto read) {
    current_ = this;
    const absl::Cleanup done = [] { current_ = nullptr; };
    return read();
  }
  static TextKeeper* current() { return current_; }
  Feature Keep(std::string_view text);

 private:
  static inline thread_local TextKeeper* current_ = nullptr;
  absl::node_hash_set<std::string> texts_;
};

// Each adds a TEXT column after the plain ones, since crosses come last, and returns its index.
int AddTextColumn(const std::string& source, bool optional, pb::InputSpec& spec);
int AddTextOfColumn(int column, pb::InputSpec& spec);

}  // namespace nightjar
