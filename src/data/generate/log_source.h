#pragma once

#include <string_view>

#include "base/bytes.h"
#include "data/generate/draws.h"

namespace nightjar {

// A planted model, and the text of rows drawn from it. Threads may share one.
class LogSource {
 public:
  virtual ~LogSource() = default;

  virtual std::string_view extension() const = 0;
  // What each file starts with.
  virtual std::string_view header() const { return {}; }
  // Appends `rows` lines as logged at `time`, which goes from 0 to 1 over the night. Returns the
  // planted model's summed loss on them: log loss for clicks, squared error for ratings.
  virtual double AppendRows(uint32_t rows, double time, Draws& draws, Bytes& out) const = 0;
};

}  // namespace nightjar
